// The table of each standby's progress, and the one answer to "does it keep up?". The sync set, the routes,
// the archiver, copy sources, the successor and the admitted rate all follow from it. It decides nothing that
// safety rests on.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>

#include "log/log.h"
#include "replication/peer.h"
#include "runtime/position_trail.h"
#include "runtime/sync.h"

namespace tideline {

// How long ago the primary was where a standby is: at most a quarter of the limit, at most the limit, or
// more. It must be prompt to be given a job, and loses that when it is far, so that nothing flaps.
enum class Lag : std::uint8_t { kPrompt, kNear, kFar };

// It is kept after the standby disconnects.
struct StandbyProgress {
  // What it last said.
  std::string name;
  Incarnation incarnation{};
  bool connected = false;
  Instant last_heard;
  Lsn flushed;    // Under this primary's history. It can fall, if the standby returns on an older disk.
  Lsn joined_at;  // The primary's log ended there when the stream began.
  Lsn replayed;
  Lsn oldest_snapshot;
  LogRoom room;  // Without limit until it says otherwise.
  bool serving = false;
  bool unread = false;  // It serves, but has no snapshot and has had none lately.

  // What ProgressTable makes of that.
  bool present = false;  // It was heard within half of the limit. If not, both lags are far.
  Lag flush_lag = Lag::kFar;
  Lag replay_lag = Lag::kFar;
  bool keeps_up = false;  // Its flushes were prompt, and have not been far since.
  bool limps = false;     // By its own account it is much slower than its peers, for whatever cause.

  // What the routes ask of it.
  std::string feeder;     // The standby that it is told to draw its log from; empty for the primary.
  std::size_t feeds = 0;  // How many are told to draw from it.

  // Not away, not rejoining, and not limping.
  [[nodiscard]] bool sound() const { return present && serving && !limps; }
  // It could lead, or hand out pages, within the limit.
  [[nodiscard]] bool current() const { return sound() && replay_lag != Lag::kFar; }
};

// Thread-safe.
class ProgressTable {
 public:
  // `limps` is optional.
  ProgressTable(Duration limit, std::function<bool(const std::string& name)> limps)
      : limit_(limit), limps_(std::move(limps)), written_(limit), saved_(limit) {}

  // Call it several times within a quarter of the limit.
  void judge(std::span<StandbyProgress> standbys, Lsn written, Lsn saved, Instant at);

 private:
  const Duration limit_;
  const std::function<bool(const std::string&)> limps_;

  Mutex mutex_;  // Guards the rest.
  PositionTrail written_;
  PositionTrail saved_;
  std::set<std::string> keeping_up_;
};

}  // namespace tideline
