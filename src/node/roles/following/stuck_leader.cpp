#include "node/roles/following/stuck_leader.h"

#include "base/logging.h"
#include "node/duties/page_vetting.h"

namespace tideline {
namespace {

constexpr Duration kLongestStuckReplay = 5s;

}  // namespace

void StuckLeaderWatch::relieve_if_stuck(const NodeReport& leader, Lsn timeline_start) {
  if (std::exchange(leader_replayed_, leader.replayed) != leader.replayed) leader_moved_at_ = now();
  const ShardRecord record = *node_.links.records.known();
  if (!leader.lacks_pages || leader.replayed > timeline_start ||
      now() < leader_moved_at_ + kLongestStuckReplay || node_.storage.control().state().lacks_pages() ||
      record.paused || record.is_barred(node_.config.name))
    return;
  // The order below would pass for an operator's.
  if (!require_pages_fit_to_lead(node_.storage, record, node_.config.name, Mandate::kNone)) return;
  report_warning("election.relieving", "{} cannot fetch the pages that it lacks, so this node takes over",
                 leader.name);
  (void)node_.standing.order(Mandate::kTakeOver, {});
}

}  // namespace tideline
