// Which workers sessions should be on. For this folder. See journal/workers-and-cores.md.
//
// Waking a worker costs as much as a statement, and it may then wait long for a core. One that is awake finds
// its next request for nothing. So only as many are *open* as the load keeps mostly busy.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "runtime/clock.h"

namespace tideline {

// Thread-safe. All its figures are hints, so a lost update costs only time.
class WorkerBalance {
 public:
  // So many stay open, for a burst that begins before more can open.
  static constexpr std::size_t kFewestOpen = 8;

  WorkerBalance(std::size_t workers, Instant time);

  // Each worker calls these two in turn. At first it counts as asleep.
  void note_awake(std::size_t worker, Instant time) { add(worker, -time.time_since_epoch()); }
  void note_asleep(std::size_t worker, Instant time) { add(worker, time.time_since_epoch()); }

  // Call it often. Every few milliseconds it brings the rest up to date.
  void review(Instant time) {
    if (time - reviewed_at_.load(std::memory_order_relaxed) >= kReviewGap) review_now(time);
  }
  // The workers below this number are open.
  [[nodiscard]] std::size_t open() const { return open_.load(std::memory_order_relaxed); }
  // An open worker that should take one of the `tasks` of a much busier one. That then counts as done.
  [[nodiscard]] std::optional<std::size_t> relieve(std::size_t worker, std::size_t tasks);

 private:
  static constexpr Duration kReviewGap = 10ms;

  struct Meter {
    // All its time awake. While it is awake the present time is missing from that, which makes it negative.
    alignas(64) std::atomic<Duration> awake{};
    alignas(64) std::atomic<Duration> awake_at_review{};
    std::atomic<double> busy = 0;  // Its recent share of time awake.
  };

  void add(std::size_t worker, Duration time) {
    std::atomic<Duration>& awake = meters_[worker].awake;
    awake.store(awake.load(std::memory_order_relaxed) + time, std::memory_order_relaxed);
  }
  void review_now(Instant time);

  std::vector<Meter> meters_;
  std::atomic<std::size_t> open_;
  std::atomic<Instant> reviewed_at_;
  std::atomic<Instant> all_needed_at_;
};

}  // namespace tideline
