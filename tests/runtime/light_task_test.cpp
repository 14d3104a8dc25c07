#include <stdexcept>

#include "runtime/fixture.h"
#include "runtime/net.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "runtime/task_local.h"
#include "support/support.h"

namespace tideline {
namespace {

TEST(LightTask, AMutexMayBeHeldAcrossAWaitOrAMove) {
  Mutex mutex;
  int count = 0;
  on_light_tasks(200, [&](std::size_t index) {
    for (int round = 0; round < 20; ++round) {
      const std::lock_guard lock(mutex);
      const int seen = count;
      index % 2 == 0 ? yield_task() : run_aside([] {});
      count = seen + 1;
    }
  });
  EXPECT_EQ(count, 200 * 20);
}

TEST(LightTask, KeepsItsOwnLocalsAndExceptions) {
  struct Name {
    std::string text;
  };
  on_light_tasks(200, [&](std::size_t index) {
    task_local<Name>().text = std::to_string(index);
    try {
      try {
        throw std::runtime_error(std::to_string(index));
      } catch (...) {
        sleep_for(1ms);
        step_aside();
        throw;
      }
    } catch (const std::runtime_error& error) {
      EXPECT_EQ(error.what(), std::to_string(index));
    }
    EXPECT_EQ(task_local<Name>().text, std::to_string(index));
  });
}

TEST(LightTask, HasAnyNumberOfKindsOfLocal) {
  on_light_tasks(1, [](std::size_t) {
    []<std::size_t... Kinds>(std::index_sequence<Kinds...>) {
      ((task_local<std::array<std::size_t, Kinds + 1>>()[0] = Kinds), ...);
      EXPECT_TRUE(((task_local<std::array<std::size_t, Kinds + 1>>()[0] == Kinds) && ...));
    }(std::make_index_sequence<40>());
  });
}

TEST(LightTask, LongWorkDoesNotKeepOthersFromRunning) {
  const std::size_t hogs = 3 * cpu_count();
  std::atomic<std::size_t> started = 0;
  on_light_tasks(hogs, [&](std::size_t) {
    begin_request(false);
    for (++started; started < hogs;) share_processor();
  });
  EXPECT_EQ(started, hogs);
}

TEST(LightTask, ReadsTimeOutAndThenGoOn) {
  const auto listener = must(Listener::listen({"127.0.0.1", 0}));
  const auto near = must(Stream::connect(listener->address(), kNever));
  const auto far = must(listener->accept());
  on_light_tasks(1, [&](std::size_t) {
    Bytes got(2, '\0');
    EXPECT_TRUE(fails_with(near->read_some(got, now() + 5ms), ErrorCode::kTimeout));
    const Task writer = start_task("writer", [&](const std::stop_token&) { must(far->write("hi")); });
    must(near->read_exactly(got));
    EXPECT_EQ(got, "hi");
    const Task closer = start_task("closer", [&](const std::stop_token&) { near->shutdown_reads(); });
    EXPECT_TRUE(fails_with(near->read_some(got), ErrorCode::kUnavailable));
  });
}

TEST(Task, RunsToItsEndWhetherItIsDetachedBeforeOrAfter) {
  constexpr int kTasks = 500;
  const auto ended = std::make_shared<std::atomic<int>>(0);
  for (int i = 0; i < kTasks; ++i) {
    Task task = start_task("short", [ended](const std::stop_token&) { ++*ended; });
    while (i % 2 == 0 && *ended <= i) yield_task();
    task.detach();
    EXPECT_FALSE(task.joinable());
  }
  while (ended.use_count() > 1) yield_task();
  EXPECT_EQ(*ended, kTasks);
}

}  // namespace
}  // namespace tideline
