#include "shard/notice.h"

#include <algorithm>

#include "shard/sync_set.h"

namespace tideline {
namespace {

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

}  // namespace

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

bool needs_notice(const ShardRecord& record, const ShardRecord& next, const Names& etcd_hosts) {
  const auto is_member = [&](const std::string& name) { return record.member(name) != nullptr; };
  if (record.sync_set.empty() || std::ranges::none_of(etcd_hosts, is_member)) return false;
  if (record.lossy_timeline > record.timeline.number) return false;  // The witnesses may be what was lost.
  // One that is added could be a later notice's witness, whom no reader of this record would ask.
  if (next.members.size() > record.members.size()) return record.members.size() >= kNoticeWitnesses;
  return !std::ranges::includes(savers_of(record), savers_of(next));
}

}  // namespace tideline
