#include "shard/rollback.h"

#include "shard/sync_set.h"

namespace tideline {
namespace {

Lsn start_of(const History& history, const Break& rollback) {
  for (const auto& [timeline, start] : history.entries()) {
    if (rollback.began(timeline)) return start;
  }
  return {};
}

}  // namespace

Result<ShardRecord> with_rollback(ShardRecord record, const std::string& leader, const Break& rollback,
                                  const Names& lost, bool all_archived) {
  record.claimed = record.timeline = rollback.timeline;
  record.claimant = record.primary = leader;
  record.sync_set.clear();
  for (const std::string& name : lost) {
    if (record.member(name) != nullptr) TRY(record.remove_member(name));
  }
  record.forget_departed();
  record.awaits_archive = record.lost_repository = record.lost_second_repository = record.growing = false;
  record.closed_at.reset();
  // No node may run that could lift a bar, and it takes two to save a write.
  std::erase(record.barred, leader);
  if (record.members.size() < record.barred.size() + 2) record.barred.clear();
  record.stopped_at.reset();
  if (all_archived) record.stopped_at = Lsn();  // The new timeline has acknowledged nothing.
  record.breaks.add(rollback);
  record.begin_epoch();
  return record;
}

bool another_rewinds_first(const ShardRecord& record, const std::string& self, Reports others, bool early) {
  const NodeReport* leader = report_of(others, record.claimant);
  const Lsn target = leader == nullptr ? Lsn() : start_of(leader->history, record.breaks.last_rollback());
  for (const Member& member : record.members) {
    if (!may_be_sync(record, record.claimant, member.name)) continue;
    if (member.name == self) return false;
    const NodeReport* other = report_of(others, member.name);
    // One that has yet to reach the target, or that resyncs, may need hours for that.
    if (other == nullptr || other->vitals.symptom || other->copying || other->end < target) continue;
    if (other->preparing || (other->sound && (early || (other->hears_primary && !other->serving))))
      return true;
  }
  return false;
}

}  // namespace tideline
