#include "node/roles/sites/site_members.h"

namespace tideline {
namespace {

// The swap fails if a promotion comes in between, whose primary must then do it.
Result<> change_members(Links& links, const std::function<Result<>(ShardRecord&)>& change,
                        const std::stop_token& stop) {
  const auto while_following = [&](ShardRecord& record) -> Result<> {
    if (record.follows.empty()) return fail(ErrorCode::kConflict, "the shard was promoted meanwhile; retry");
    return change(record);
  };
  TRY(links.records.update(while_following, stop));
  return {};
}

}  // namespace

Result<> add_to_followers(Links& links, const Member& member, bool barred, const std::stop_token& stop) {
  const auto add = [&](ShardRecord& record) -> Result<> {
    TRY(record.add_member(member));
    if (barred) (void)record.set_barred(member.name, true);  // Unless it would be needed to save writes.
    return {};
  };
  return change_members(links, add, stop);
}

Result<> remove_from_followers(Links& links, const std::string& name, const std::stop_token& stop) {
  const auto remove = [&](ShardRecord& record) -> Result<> {
    if (record.primary != name) return record.remove_member(name);
    if (record.members.size() == 1) return fail(ErrorCode::kInvalid, "{} is the shard's only node", name);
    record.primary = record.members[record.members.front().name == name ? 1 : 0].name;
    return record.remove_member(name);
  };
  return change_members(links, remove, stop);
}

}  // namespace tideline
