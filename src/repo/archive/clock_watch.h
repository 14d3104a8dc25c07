// The log shows a step of the clock only if commits surround it. A primary can see every one.
#pragma once

#include <functional>

#include "repo/archive/landmarks.h"
#include "runtime/task.h"

namespace tideline::repo {

// Compares the wall clock with the steady one, and keeps each step back until it is stored. Thread-safe.
class ClockWatch {
 public:
  // `log_end` gives where the next record of the history's newest timeline will begin.
  ClockWatch(History history, std::function<Lsn()> log_end, std::function<WallTime()> wall_clock);

  // Takes the last time that an earlier primary has told. One that is still to come is a step too.
  void follow(WallTime predecessors_time);
  [[nodiscard]] Result<> store_steps(Repository& repository, const std::stop_token& stop);

 private:
  void watch(const std::stop_token& stop);
  void keep(const Landmarks::ClockStep& step);

  const History history_;
  const std::function<Lsn()> log_end_;
  const std::function<WallTime()> wall_clock_;
  const WallTime began_at_ = wall_clock_();
  Mutex mutex_;
  std::vector<Landmarks::ClockStep> steps_;  // Guarded by mutex_.
  Task task_;
};

}  // namespace tideline::repo
