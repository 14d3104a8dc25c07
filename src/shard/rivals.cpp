#include "shard/rivals.h"

#include "shard/losses.h"
#include "shard/notice.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

// Every election fences one of each recorded pair, and the primary itself if a seat has no process.
bool still_leads(const ShardRecord& record, const Seat& asker, Reports reports) {
  if (!record.confirmed || record.electing() || record.seat(record.primary) != asker) return false;
  const auto is_loyal = [&](const Seat& seat) {
    const NodeReport* node = report_of(reports, seat.name);
    return seat.incarnation == kAbsent ||
           (node != nullptr && node->incarnation == seat.incarnation && node->promised == record.timeline);
  };
  return is_loyal(asker) && (record.sync_set.empty() || std::ranges::any_of(record.sync_seats(), is_loyal));
}

bool can_rely_on_notices(const ShardRecord& record) {
  return record.confirmed && record.uses_notices && !record.sync_set.empty();
}

// The silent ones among `members`, the departed, and one more for all that may have an older disk, since only
// one has.
std::uint64_t count_suspects(const ShardRecord& record, const Names& members, Reports reports,
                             Restarts restarts) {
  std::uint64_t silent = record.departed;
  bool may_be_older = false;
  for (const std::string& name : members) {
    const NodeReport* node = report_of(reports, name);
    if (node == nullptr) {
      ++silent;
    } else if (restarts == Restarts::kSuspect && !is_named(record, *node)) {
      may_be_older = true;
    }
  }
  return silent + (may_be_older && !record.departed_lost ? 1 : 0);
}

// A later process of a sync standby joins without a notice. It may have run on another machine, and saved
// more with the primary than the bequest says.
bool may_have_run_elsewhere(const ShardRecord& record, Reports reports) {
  return report_of(reports, record.primary) == nullptr &&
         std::ranges::any_of(record.sync_set, [&](const std::string& name) {
           return vouches_only_by_bequest(record, report_of(reports, name));
         });
}

}  // namespace

bool is_named(const ShardRecord& record, const NodeReport& report) {
  const Incarnation named = record.seat(report.name).incarnation;
  // A record of 0.5.0 or earlier names no spare standby, and a failover must not wait for that.
  return named == Incarnation::kNone ? !record.confirmed && !record.uses_notices && report.trusted
                                     : named == report.incarnation;
}

bool members_have_rivals_notice(const ShardRecord& record, Reports reports) {
  return std::ranges::any_of(
      reports, [&](const NodeReport& node) { return has_rivals_notice(node.notices, record, reports); });
}

bool may_be_left_behind(const ShardRecord& record, Reports reports) {
  const NodeReport* primary = report_of(reports, record.primary);
  return primary == nullptr || !is_named(record, *primary) || primary->promised != record.timeline;
}

bool may_have_forgotten_members(const ShardRecord& record, Reports reports) {
  if (std::ranges::all_of(reports, [&](const NodeReport& node) { return is_named(record, node); }))
    return false;
  return may_be_left_behind(record, reports) || !still_leads(record, record.seat(record.primary), reports);
}

Doubt doubt_about(const ShardRecord& record, const Seat& asker, Reports reports, Restarts restarts) {
  Names members;
  for (const Member& member : record.members) members.push_back(member.name);
  const std::uint64_t suspects = count_suspects(record, members, reports, restarts);
  if (suspects <= 1 || members.size() == 1 || still_leads(record, asker, reports)) return Doubt::kNone;
  if (suspects >= kNoticeWitnesses || !can_rely_on_notices(record)) return Doubt::kUntilHeard;
  if (restarts == Restarts::kSuspect && may_have_run_elsewhere(record, reports)) return Doubt::kUntilHeard;

  const bool savers_may_have_elected =
      members.size() <= kNoticeWitnesses && count_suspects(record, savers_of(record), reports, restarts) > 1;
  const bool is_noticed = members_have_rivals_notice(record, reports);
  // While all of these were off, `recover-etcd` may have let a silent member go on, with another repository.
  const bool may_be_left_out =
      restarts == Restarts::kSuspect &&
      std::ranges::none_of(reports, [&](const NodeReport& node) { return is_named(record, node); });
  return savers_may_have_elected || is_noticed || may_be_left_out ? Doubt::kUntilHeard
                                                                  : Doubt::kUnlessWitnessed;
}

Restarts restarts_beside(const Names& lost, Reports reports) {
  const auto is_silent = [&](const std::string& name) { return report_of(reports, name) == nullptr; };
  return std::ranges::any_of(lost, is_silent) ? Restarts::kExcused : Restarts::kSuspect;
}

Restarts restarts_beside(const RanOn& ran_on, bool own_etcd, const ShardRecord& record, Reports reports) {
  const auto is_elsewhere = [&](const NodeReport& node) {
    return !own_etcd || is_named(record, node) || ran_on.members.contains(node.name);
  };
  return !ran_on.members.empty() && std::ranges::all_of(reports, is_elsewhere) ? Restarts::kExcused
                                                                               : Restarts::kSuspect;
}

}  // namespace tideline
