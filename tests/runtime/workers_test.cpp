#include "runtime/workers.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "runtime/fixture.h"
#include "runtime/strand.h"

namespace tideline {
namespace {

void compute_for(Duration duration) {
  for (const Instant until = now() + duration; now() < until;) spin_pause();
}

// Runs `body` on eight or more tasks of one worker, numbered from 0. A worker on which an earlier test's
// tasks are still ending may get none.
void on_one_worker(const std::function<void(std::size_t)>& body) {
  const std::size_t tasks = 8 * cpu_count();
  std::atomic<std::size_t> started = 0;
  std::atomic<std::size_t> chosen = 0;
  std::vector<std::atomic<std::size_t>> counts(cpu_count());
  on_light_tasks(tasks, [&](std::size_t) {
    ++counts[worker_number()];
    for (++started; started < tasks;) sleep_for(1ms);
    const auto fullest = std::ranges::max_element(counts, {}, [](const auto& count) { return count.load(); });
    if (&*fullest == &counts[worker_number()]) body(chosen++);
  });
}

TEST(Workers, OneWithAQueueHandsTasksToOneThatIsIdle) {
  if (cpu_count() < 2 || !has_workers()) GTEST_SKIP() << "needs two workers";
  std::atomic<bool> moved = false;
  const Instant gives_up = now() + 60s;
  on_one_worker([&](std::size_t) {
    for (const std::size_t first = worker_number(); !moved && now() < gives_up;) {
      compute_for(1ms);
      begin_request(false);
      if (worker_number() != first) moved = true;
    }
  });
  EXPECT_TRUE(moved);
  while (queueing_delay() != Duration() && now() < gives_up) sleep_for(1ms);
  EXPECT_EQ(queueing_delay(), Duration());
}

TEST(Workers, AHolderOfRowsGoesBeforeNewRequestsButNotForEver) {
  if (!has_workers()) GTEST_SKIP() << "needs io_uring";
  std::atomic<std::size_t> turns_of_others = 0;
  std::atomic<bool> done = false;
  on_one_worker([&](std::size_t index) {
    // Only turns that follow a yield are those of new requests.
    for (; index > 0 && !done; ++turns_of_others) yield_task();
    if (index > 0) return;
    while (turns_of_others == 0) yield_task();
    // An attempt that lost its processor shows nothing.
    for (bool undisturbed = false; !undisturbed;) {
      const Instant began = now();
      yield_task();
      const std::size_t before = turns_of_others;
      compute_for(1500us);
      begin_request(true);
      undisturbed = now() - began < 7ms;
      EXPECT_TRUE(!undisturbed || turns_of_others == before);
    }
    for (const std::size_t before = turns_of_others; turns_of_others == before; begin_request(true))
      compute_for(1ms);
    done = true;
  });
}

}  // namespace
}  // namespace tideline
