#include "replication/progress.h"

namespace tideline {

void ProgressTable::judge(std::span<StandbyProgress> standbys, Lsn written, Lsn saved, Instant at) {
  for (StandbyProgress& standby : standbys) standby.limps = limps_ && limps_(standby.name);
  const std::lock_guard lock(mutex_);
  written_.note(at, written);
  saved_.note(at, saved);
  for (StandbyProgress& standby : standbys) {
    const Duration silence = at - standby.last_heard;
    standby.present = standby.connected && silence < limit_ / 2;
    const auto lag = [&](Lsn position, const PositionTrail& primary) {
      if (!standby.present || position < primary.since(at - limit_)) return Lag::kFar;
      return silence < limit_ / 4 && position >= primary.since(at - limit_ / 4) ? Lag::kPrompt : Lag::kNear;
    };
    standby.flush_lag = lag(standby.flushed, written_);
    standby.replay_lag = lag(standby.replayed, saved_);
    if (standby.flush_lag == Lag::kPrompt) keeping_up_.insert(standby.name);
    if (standby.flush_lag == Lag::kFar) keeping_up_.erase(standby.name);
    standby.keeps_up = keeping_up_.contains(standby.name);
  }
}

}  // namespace tideline
