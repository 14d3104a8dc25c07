#pragma once

#include <atomic>

#include "runtime/clock.h"

namespace tideline {

// Whether a node would have noticed etcd going back in time. It would, if it has read the record again and
// again since it last heard its primary, or as a primary its sync set. Thread-safe.
class Vigil {
 public:
  // A change of the record, and then a restart of etcd on older data, do not fit into this.
  static constexpr Duration kLongestGap = 5s;
  // After a gap, what is heard at first may have waited in a buffer.
  static constexpr Duration kStaleFor = 2s;

  void read_record(Instant at) { touch(at); }
  void heard_partner(Instant at) {
    touch(at);
    heard_ = at;
  }
  [[nodiscard]] bool unbroken(Instant at) const {
    return at <= touched_.load() + kLongestGap && heard_.load() > doubtful_until_.load();
  }

 private:
  void touch(Instant at) {
    const Instant before = touched_;
    if (before != Instant() && at > before + kLongestGap) doubtful_until_ = at + kStaleFor;
    if (at > before) touched_ = at;
  }

  std::atomic<Instant> touched_{};
  std::atomic<Instant> heard_{};
  std::atomic<Instant> doubtful_until_{};
};

}  // namespace tideline
