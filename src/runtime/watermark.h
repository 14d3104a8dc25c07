#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <stop_token>
#include <vector>

#include "base/ids.h"
#include "runtime/clock.h"
#include "runtime/sync.h"

namespace tideline {

// A log position that only rises, and that threads wait for. A rise wakes only the waiters that it
// satisfies. Thread-safe.
class Watermark {
 public:
  // `hurry` hears of each target that is not reached yet, on the task that is about to wait for it.
  explicit Watermark(Lsn start = {}, std::function<void(Lsn)> hurry = {})
      : value_(start), hurry_(std::move(hurry)) {}

  [[nodiscard]] Lsn get() const { return value_.load(); }
  void raise(Lsn to);
  // The one way down, for a log that is cut. Nobody may raise the mark meanwhile.
  void reset(Lsn to) {
    if (to < get()) value_.store(to);
    raise(to);
  }

  // True once the mark is at or past `target`; false on the deadline, a stop request or close().
  [[nodiscard]] bool wait(Lsn target, Instant deadline = kNever, const std::stop_token& stop = {}) const;

  // Fails every wait, now and later, that the mark does not already satisfy.
  void close();
  [[nodiscard]] bool closed() const { return closed_.load(); }

 private:
  struct Waiter;
  void wake_satisfied() const;

  std::atomic<Lsn> value_;
  std::atomic<bool> closed_ = false;
  mutable std::atomic<Lsn> lowest_awaited_ = Lsn::max();
  const std::function<void(Lsn)> hurry_;
  mutable Mutex mutex_;
  mutable std::vector<Waiter*> waiters_;  // Guarded by mutex_.
};

}  // namespace tideline
