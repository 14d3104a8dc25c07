#include "node/roles/level_raise.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr Duration kTryGap = 500ms;
constexpr Duration kPatience = 5s;

// The members are asked after the record is read, and the swap fails if that has changed. So no member can
// join unasked.
Result<> try_to_raise(Links& links, Timeline timeline, const std::stop_token& stop) {
  const auto raise = [&](ShardRecord& record) -> Result<> {
    if (record.claimed != timeline) return fail(ErrorCode::kConflict, "a newer timeline was claimed");
    const std::vector<NodeReport> others =
        links.peers->canvass(record.members, {.patience = kPatience}, stop).reports;
    const auto supports = [](const NodeReport& other) { return other.level >= kOwnLevel; };
    if (std::cmp_less(std::ranges::count_if(others, supports) + 1, record.members.size()))
      return fail(ErrorCode::kUnavailable, "a member is silent, or runs an earlier release");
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
  while (links.records.known()->level < kOwnLevel && !try_to_raise(links, timeline, stop) &&
         sleep_for(kTryGap, stop))
    continue;
}

}  // namespace tideline
