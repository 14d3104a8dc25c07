#pragma once

#include "node/common/waiting.h"
#include "node/peers/standbys.h"
#include "node/roles/following/admission.h"

namespace tideline {

// What a standby tells its primary, and how far it lets log arrive ahead of replay. For the receiver's
// threads.
class StreamLimits {
 public:
  StreamLimits(const FollowingNode& node, const LeaderLink& link, const Admission& admission)
      : node_(node), link_(link), admission_(admission) {}

  // `redo` is the redo pointer when the stream began. It stands in while the cache is closed.
  [[nodiscard]] StandbyReport report(Lsn redo);
  [[nodiscard]] Lsn horizon(Lsn own_end) const;
  // It ends the `stream` of a node that only another leap can help.
  [[nodiscard]] Lsn disk_limit(Lsn redo, Lsn timeline_start, bool has_gap, const std::stop_source& stream);

 private:
  [[nodiscard]] bool both_stand_still(Lsn saved, Lsn replayed);
  [[nodiscard]] Lsn oldest_snapshot(txn::Database& database);

  const FollowingNode& node_;
  const LeaderLink& link_;
  const Admission& admission_;
  PositionTrail saved_trail_{kLongestUsualLag};

  Mutex mutex_;
  std::pair<Lsn, Lsn> last_seen_ GUARDED_BY(mutex_);
  Spell standstill_ GUARDED_BY(mutex_);
};

}  // namespace tideline
