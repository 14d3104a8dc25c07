#pragma once

#include <atomic>
#include <cstdint>

#include "base/ids.h"
#include "runtime/clock.h"

namespace tideline::txn {

// Holds writers to a rate of log. They pass in the order in which they came, evenly spaced, so each waits a
// little and none long. What a write will log is not known in advance, so each costs the recent average.
class Turnstile {
 public:
  // A long transaction comes again after this many writes, so that short ones do not pay for it.
  static constexpr std::uint64_t kMostWritesInTurn = 256;

  // Zero lifts the limit. Call it often, from one task, also then.
  void limit(double bytes_per_second, Lsn log_end);
  [[nodiscard]] bool limits() const { return seconds_per_write_ > 0; }
  // For the session's writes since its last turn. Thread-safe.
  void wait_for_turn(std::uint64_t writes);

 private:
  std::atomic<double> seconds_per_write_ = 0;
  std::atomic<std::uint64_t> writes_ = 0;
  std::atomic<Instant> next_turn_{};
  std::atomic<std::uint32_t> lifts_ = 0;  // Of the limit. Each lets all who wait go.

  Instant measured_at_;  // The rest is limit()'s.
  Lsn measured_end_;
  double recent_bytes_ = 0;
  double recent_writes_ = 0;
};

}  // namespace tideline::txn
