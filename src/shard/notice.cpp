#include "shard/notice.h"

#include <algorithm>

#include "shard/sync_set.h"

namespace tideline {
namespace {

// 0.5.0 gives the record's generation, which stays far below these.
constexpr std::uint64_t kFirstGiver = kGenerationsAnEpoch / 10;
constexpr std::uint64_t kSeveralGivers = kGenerationsAnEpoch - 1;

// Then a plain failover can need a member from outside the sync set, and must not wait for the repository.
bool is_three_in_two_zones(ShardRecord record) {
  record.barred.clear();
  return record.members.size() == kNoticeWitnesses &&
         std::ranges::any_of(record.members, [&](const Member& one) {
           return std::ranges::any_of(record.members, [&](const Member& other) {
             return &one != &other && !may_be_sync(record, one.name, other.name);
           });
         });
}

// Nobody relies on notices of a record without a sync set. After an accepted loss, the witnesses may be what
// was lost.
bool is_exempt(const ShardRecord& record) {
  return record.sync_set.empty() || record.lossy_timeline > record.timeline.number;
}

}  // namespace

std::uint64_t notice_by(Incarnation giver, const ShardRecord& record) {
  return record.epoch_start() + kFirstGiver + std::to_underlying(giver) % (kSeveralGivers - kFirstGiver);
}

std::uint64_t merge_notices(std::uint64_t held, std::uint64_t given) {
  return held != given && epoch_of(held) == epoch_of(given) && held != 0 ? epoch_of(held) + kSeveralGivers
                                                                         : std::max(held, given);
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

bool is_open(std::uint64_t notice, const ShardRecord& record) {
  return notice != 0 && notice >= record.epoch_start();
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

}  // namespace tideline
