#include "runtime/wait_times.h"

#include <gtest/gtest.h>

#include "runtime/task.h"

namespace tideline {
namespace {

TEST(WaitTimes, CountOnlyForWatchedTasks) {
  const Task task = start_task("session", [](const std::stop_token&) {
    const Duration before = total_waited(Wait::kRead);
    {
      const Waiting unwatched(Wait::kRead);
      sleep_for(1ms);
    }
    EXPECT_EQ(total_waited(Wait::kRead), before);

    const auto waits = TaskWaits::watch_this_task();
    {
      const Waiting outer(Wait::kRead, 3);
      const Waiting inner(Wait::kFrame);
      sleep_for(1ms);
      EXPECT_EQ(waits->current(), Wait::kRead);
    }
    EXPECT_EQ(waits->current(), std::nullopt);
    EXPECT_GE(total_waited(Wait::kRead) - before, 3ms);
  });
}

TEST(WaitTimes, TimeInLineIsTheWorkersAlone) {
  TaskWaits waits;
  const Duration before = total_waited(Wait::kWorker);
  const Instant began = now();
  waits.lined_up(began);
  EXPECT_EQ(waits.current(), Wait::kWorker);
  waits.resumed(began + 5ms);
  EXPECT_EQ(waits.current(), std::nullopt);
  EXPECT_EQ(total_waited(Wait::kWorker) - before, 5ms);
}

}  // namespace
}  // namespace tideline
