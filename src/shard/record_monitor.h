#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/suspension.h"

namespace tideline {

// Whether a node would have noticed etcd going back in time. It would, if it has read the record again and
// again since it last heard its primary, or as a primary its sync set. Thread-safe.
class RecordMonitor {
 public:
  // A change of the record, and then a restart of etcd on older data, do not fit into this.
  static constexpr Duration kLongestGap = 5s;
  // After a gap, what is heard at first may have waited in a buffer.
  static constexpr Duration kStaleFor = 2s;

  // The times that it is given stand still while the machine is suspended.
  explicit RecordMonitor(Duration (*suspended)() = time_suspended) : suspended_(suspended) {}

  void read_record(Instant at) { touch(at + suspended_()); }
  void heard_partner(Instant at) {
    at += suspended_();
    touch(at);
    heard_ = at;
  }
  // A new primary's streams all begin after this, so nothing on them has waited in a buffer.
  void streams_begin(Instant at) {
    at += suspended_();
    touch(at);
    doubtful_until_ = std::min(doubtful_until_.load(), at);
  }
  // Since this process started. Until then, it may run on an older disk.
  [[nodiscard]] bool has_begun() const { return heard_.load() != Instant(); }
  [[nodiscard]] bool unbroken(Instant at) const {
    return at + suspended_() <= touched_.load() + kLongestGap && heard_.load() > doubtful_until_.load();
  }
  // A primary in that state may have been deposed, so hearing it shows nothing.
  [[nodiscard]] bool broken(Instant at) const { return has_begun() && !unbroken(at); }

 private:
  void touch(Instant at) {
    const Instant before = touched_;
    if (before != Instant() && at > before + kLongestGap) doubtful_until_ = at + kStaleFor;
    if (at > before) touched_ = at;
  }

  Duration (*const suspended_)();
  std::atomic<Instant> touched_{};
  std::atomic<Instant> heard_{};
  std::atomic<Instant> doubtful_until_{};
};

}  // namespace tideline
