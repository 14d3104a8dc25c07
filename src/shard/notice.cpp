#include "shard/notice.h"

#include <algorithm>

#include "shard/sync_set.h"

namespace tideline {
namespace {

// 0.5.0 gives the record's generation, which stays far below these.
constexpr std::uint64_t kFirstGiver = kGenerationsAnEpoch / 10;
constexpr std::uint64_t kNobody = kGenerationsAnEpoch - 1;
constexpr std::size_t kMostNotices = 64;

// Then a plain failover can need a member from outside the sync set, and must not wait for the repository.
bool is_three_in_two_zones(ShardRecord record) {
  record.barred.clear();
  record.newcomers.clear();
  return record.members.size() == kNoticeWitnesses &&
         std::ranges::any_of(record.members, [&](const Member& one) {
           return std::ranges::any_of(record.members, [&](const Member& other) {
             return &one != &other && !may_be_sync(record, one.name, other.name);
           });
         });
}

// Nobody relies on notices of a record without a sync set. After an accepted loss, the witnesses may be what
// was lost.
bool is_exempt(const ShardRecord& record) { return record.sync_set.empty() || record.cut_is_pending(); }

}  // namespace

std::uint64_t notice_by(Incarnation giver, const ShardRecord& record) {
  return record.epoch_start() + kFirstGiver + std::to_underlying(giver) % (kNobody - kFirstGiver);
}

std::uint64_t notice_by_nobody(const ShardRecord& record) { return record.epoch_start() + kNobody; }

Notices merge_notices(Notices held, std::uint64_t given) {
  held.insert(given);
  const std::uint64_t epoch = epoch_of(newest_of(held));
  held.erase(held.begin(), held.lower_bound(epoch));
  if (held.size() > kMostNotices) return {epoch + kNobody};
  return held;
}

Names savers_of(const ShardRecord& record) {
  const bool all = record.sync_set.empty() || is_three_in_two_zones(record);
  Names savers;
  for (const Member& member : record.members) {
    if (all || member.name == record.primary || record.is_sync(member.name)) savers.push_back(member.name);
  }
  std::ranges::sort(savers);
  return savers;
}

bool is_open(std::uint64_t notice, const ShardRecord& record) { return notice > notice_of_epoch(record); }

bool has_rivals_notice(const Notices& notices, const ShardRecord& record, Reports reports) {
  return std::ranges::any_of(notices, [&](std::uint64_t notice) {
    const auto gave_it = [&](const NodeReport& node) {
      return notice == notice_by(node.incarnation, record);
    };
    return is_open(notice, record) && std::ranges::none_of(reports, gave_it);
  });
}

bool election_needs_notice(const ShardRecord& record, Reports reports) {
  const auto takes_part = [&](const std::string& name) { return report_of(reports, name) != nullptr; };
  return !is_exempt(record) && (record.members.size() + record.departed > kNoticeWitnesses ||
                                std::ranges::count_if(savers_of(record), takes_part) < 2);
}

bool needs_notice(const ShardRecord& record, const ShardRecord& next) {
  if (is_exempt(record)) return false;
  // One that is added could be a later notice's witness, whom no reader of this record would ask.
  if (next.members.size() > record.members.size()) return record.members.size() >= kNoticeWitnesses;
  // A reader of this record takes every election to have given one.
  if (next.members.size() < record.members.size() && next.members.size() == kNoticeWitnesses) return true;
  if (record.electing() && record.members.size() > kNoticeWitnesses) return false;  // The claimant has.
  return !std::ranges::includes(savers_of(record), savers_of(next));
}

bool has_given_up_witnesses(const ShardRecord& record) {
  return record.cut_is_pending() || (record.last_cut() == record.timeline.number && record.sync_set.empty());
}

bool may_leave_voters_behind(const ShardRecord& record, const ShardRecord& next) {
  if (has_given_up_witnesses(record) || record.growing || record.members.size() <= 2) return false;
  return next.members.size() > record.members.size() || next.members.size() <= 2;
}

}  // namespace tideline
