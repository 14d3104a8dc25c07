#include "node/roles/level_raise.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr Duration kTryGap = 500ms;
constexpr Duration kPatience = 5s;

// A node stops serving when it reads of its removal. One of an earlier release could never read that from a
// record with the new level, and would go on answering queries.
bool former_member_serves(Links& links, const ShardRecord& record, std::vector<Member> former,
                          const std::stop_token& stop) {
  std::erase_if(former, [&](const Member& member) { return record.has(member.name, member.peer); });
  return std::ranges::any_of(links.peers->canvass(former, {.patience = kPatience}, stop).reports,
                             [](const NodeReport& node) { return node.serving && node.level < kOwnLevel; });
}

// The members are asked after the record is read, and the swap fails if that has changed. So no member can
// join unasked. `seen` gathers the members of every try.
Result<> try_to_raise(Links& links, Timeline timeline, std::vector<Member>& seen,
                      const std::stop_token& stop) {
  const auto raise = [&](ShardRecord& record) -> Result<> {
    if (record.claimed != timeline) return fail(ErrorCode::kConflict, "a newer timeline was claimed");
    for (const Member& member : record.members) {
      if (std::ranges::count(seen, member) == 0) seen.push_back(member);
    }
    const std::vector<NodeReport> others =
        links.peers->canvass(record.members, {.patience = kPatience}, stop).reports;
    const auto supports = [](const NodeReport& other) { return other.level >= kOwnLevel; };
    if (std::cmp_less(std::ranges::count_if(others, supports) + 1, record.members.size()))
      return fail(ErrorCode::kUnavailable, "a member is silent, or runs an earlier release");
    if (former_member_serves(links, record, seen, stop))
      return fail(ErrorCode::kUnavailable, "a node has yet to read of its removal");
    record.level = kOwnLevel;
    return {};
  };
  TRY(links.records.update(raise, stop));
  report_info("level.raised", "every member supports the features of {}, so earlier releases are now refused",
              name_of(kOwnLevel));
  return {};
}

}  // namespace

void raise_feature_level(Links& links, Timeline timeline, const std::stop_token& stop) {
  std::vector<Member> seen = links.records.known()->members;
  while (links.records.known()->level < kOwnLevel && !try_to_raise(links, timeline, seen, stop) &&
         sleep_for(kTryGap, stop))
    continue;
}

}  // namespace tideline
