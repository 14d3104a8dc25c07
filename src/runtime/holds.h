// Finds light tasks that keep a shared worker from the others. Each is reported as `worker.held`, which fails
// the tests. Only what the task itself does counts, so a busy machine causes none.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/sanitizers.h"

namespace tideline {

// Of processor time in one turn. A sanitizer slows all work down.
inline constexpr Duration kLongHold = 100ms * (TIDELINE_ASAN || TIDELINE_TSAN ? 20 : 1);

// In this process so far.
[[nodiscard]] std::uint64_t worker_holds();

// Call it before a system call that may wait for a disk.
void note_blocking_call();

// A worker's own. It reads the thread's clock, which takes a system call, only a few times a second.
class HoldMeter {
 public:
  void turn_ended(Instant began, Instant ended) {
    if (ended >= next_reading_) [[unlikely]]
      read(ended - began, ended);
  }

 private:
  void read(Duration turn, Instant time);

  Instant next_reading_;
  Duration used_{};
};

}  // namespace tideline
