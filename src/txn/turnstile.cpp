#include "txn/turnstile.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/futex.h"
#include "runtime/wait_times.h"

namespace tideline::txn {
namespace {

constexpr Duration kHalfLife = 200ms;
constexpr Duration kBurst = 10ms;  // Turns that nobody took stay open this long.
constexpr Duration kLongestWait = 1s;

}  // namespace

void Turnstile::limit(double bytes_per_second, Lsn log_end) {
  const Instant at = now();
  const double kept = std::exp2(-to_seconds(at - std::exchange(measured_at_, at)) / to_seconds(kHalfLife));
  const Lsn before = std::exchange(measured_end_, log_end);
  recent_bytes_ =
      recent_bytes_ * kept + static_cast<double>(before == Lsn() ? 0 : log_end.bytes_since(before));
  recent_writes_ = recent_writes_ * kept + static_cast<double>(writes_.exchange(0));
  const double cost =
      bytes_per_second > 0 ? recent_bytes_ / std::max(recent_writes_, 1.0) / bytes_per_second : 0;
  if (seconds_per_write_.exchange(cost) == 0 || cost > 0) return;
  next_turn_ = Instant();
  ++lifts_;
  futex_wake(&lifts_);
}

void Turnstile::wait_for_turn(std::uint64_t writes) {
  writes_.fetch_add(writes, std::memory_order_relaxed);
  const std::uint32_t lifts = lifts_.load();
  const double seconds = seconds_per_write_.load(std::memory_order_relaxed) * static_cast<double>(writes);
  if (seconds == 0) return;
  const auto cost = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(seconds, to_seconds(kLongestWait))));
  const Instant at = now();
  Instant turn;
  for (Instant next = next_turn_.load();;) {
    turn = std::max(next, at - kBurst);
    if (next_turn_.compare_exchange_weak(next, std::min(turn + cost, at + kLongestWait))) break;
  }
  if (turn <= at) return;
  const Waiting waiting(Wait::kTurn);
  while (now() < turn && lifts_.load() == lifts) futex_wait(lifts_, lifts, turn);
}

}  // namespace tideline::txn
