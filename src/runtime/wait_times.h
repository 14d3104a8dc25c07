// What sessions wait for inside the node: each one at this moment, and all of them since the process began.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "runtime/clock.h"

namespace tideline {

enum class Wait : std::uint8_t {
  kRead,     // A page from the disk.
  kFrame,    // Room for it in the cache.
  kWorker,   // A processor: the session could go on, but its worker runs others.
  kFlush,    // This node's log.
  kStandby,  // A standby's, after that.
  kTurn,     // Flow control.
};
inline constexpr std::array kWaits{Wait::kRead,  Wait::kFrame,   Wait::kWorker,
                                   Wait::kFlush, Wait::kStandby, Wait::kTurn};

[[nodiscard]] std::string_view name_of(Wait wait);

// No moment counts for two kinds.
[[nodiscard]] Duration total_waited(Wait wait);

struct TimeWaited {
  std::array<Duration, kWaits.size()> by_kind{};
  Duration for_locks{};
};

// The waits of one task. Only tasks that have one count in the totals.
class TaskWaits {
 public:
  [[nodiscard]] static std::shared_ptr<const TaskWaits> watch_this_task();

  // For any thread.
  [[nodiscard]] std::optional<Wait> current() const;

  // For the task itself.
  [[nodiscard]] const TimeWaited& so_far() const { return so_far_; }
  static void add_lock_wait(Duration time);

  // For the task's worker.
  void lined_up(Instant time) { in_line_since_.store(time, std::memory_order_relaxed); }
  void resumed(Instant time);

 private:
  friend class Waiting;

  std::atomic<std::optional<Wait>> awaited_;
  std::atomic<Instant> in_line_since_ = kNever;
  Duration in_line_{};
  TimeWaited so_far_;
};

// This task waits while one lives. An inner one has no effect.
class Waiting {
 public:
  // A wait that is one of a sample stands for `weight` of them.
  explicit Waiting(Wait wait, int weight = 1);
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting();

 private:
  TaskWaits* task_;
  const Wait wait_;
  const int weight_;
  Instant began_;  // By a clock that stands still while the task is in line.
};

}  // namespace tideline
