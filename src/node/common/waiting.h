// Small tools for waiting on events instead of polling.
#pragma once

#include <algorithm>
#include <mutex>
#include <stop_token>
#include <utility>

#include "base/ids.h"
#include "runtime/clock.h"
#include "runtime/either_stop.h"
#include "runtime/position_trail.h"
#include "runtime/sync.h"

namespace tideline {

// Wakes one sleeping thread early. A ring while nobody sleeps is kept for the next sleep.
class Doorbell {
 public:
  void ring() {
    const std::scoped_lock lock(mutex_);
    rung_ = true;
    changed_.notify_one();
  }
  // Whether it rang.
  bool sleep(Duration at_most, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, at_most, [&] { return rung_; });
    return std::exchange(rung_, false);
  }

 private:
  Mutex mutex_;
  CondVar changed_;
  bool rung_ = false;  // Guarded by mutex_.
};

// How long a condition has been seen to hold. Time in which the process was frozen does not count.
class Spell {
 public:
  Duration observe(bool holds, Instant at = now()) {
    const Instant before = std::exchange(last_look_, at);
    length_ = holds ? length_ + std::min(last_look_ - before, kLongestGap) : Duration();
    return length_;
  }

 private:
  static constexpr Duration kLongestGap = 250ms;
  Instant last_look_ = now();
  Duration length_{};
};

}  // namespace tideline
