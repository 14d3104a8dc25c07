#pragma once

#include <map>

#include "node/common/waiting.h"
#include "node/peers/standbys.h"

namespace tideline {

// How far back a primary's standbys hold its clean-up. A report outlasts its connection for a moment, so that
// a standby's queries survive a reconnection. Time in which this process stood still does not count, since no
// standby could reconnect then.
class StandbyHolds {
 public:
  static constexpr Duration kReconnectGrace = 1s;

  // Call it several times a second.
  [[nodiscard]] Lsn horizon(std::span<const StandbyProgress> standbys, Lsn saved, Instant at) {
    running_time_ = running_.observe(true, at);
    saved_.note(at, saved);
    Lsn least = Lsn::max();
    for (const StandbyProgress& standby : standbys) {
      const Lsn held = held_back_to(standby, saved_, at);
      if (standby.connected) reports_[standby.name] = {held, running_time_};
      const auto last = reports_.find(standby.name);
      if (standby.unread && last != reports_.end()) last->second.held = held;
    }
    for (const auto& [name, report] : reports_) {
      if (running_time_ < report.heard_after + kReconnectGrace) least = std::min(least, report.held);
    }
    return least;
  }
  [[nodiscard]] bool has_heard(const std::string& name) const { return reports_.contains(name); }
  [[nodiscard]] Duration running_time() const { return running_time_; }

 private:
  struct Report {
    Lsn held;
    Duration heard_after;
  };

  Spell running_;
  Duration running_time_{};
  PositionTrail saved_{kLongestUsualLag};
  std::map<std::string, Report> reports_;
};

}  // namespace tideline
