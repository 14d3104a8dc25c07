#include "shard/rehearsal.h"

#include <gmock/gmock.h>

#include "shard/sync_set.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// n1 leads, and each letter is a member's zone.
ShardRecord shard_in(std::string_view zones) {
  ShardRecord record{.primary = "n1"};
  record.claimant = "n1";
  record.timeline = record.claimed = {1, 7};
  for (const char zone : zones)
    record.members.push_back({.name = fmt::format("n{}", record.members.size() + 1), .zone = {zone}});
  for (const Member& member : record.members) {
    if (record.sync_set.size() < kSyncSetSize && may_be_sync(record, "n1", member.name))
      record.sync_set.push_back(member.name);
  }
  return record;
}

Names losses_of(const ShardRecord& record, bool standbys_reach_each_other = true) {
  std::vector<Rehearsal> all;
  for (const Member& self : record.members) {
    std::vector<NodeReport> reached;
    for (const Member& other : record.members) {
      if (!standbys_reach_each_other && self != other && self.name != "n1" && other.name != "n1") continue;
      reached.push_back({.name = other.name,
                         .promised = record.timeline,
                         .trusted = true,
                         .sound = true,
                         .leading = other.name == "n1",
                         .hears_primary = other.name != "n1",
                         .serving = true});
    }
    all.push_back(rehearse(record, self.name, reached));
  }
  return fatal_losses(all);
}

TEST(Rehearsal, FindsNothingInASoundShard) {
  for (const char* zones : {"abc", "aaa", "abcab", "aabb"})
    EXPECT_THAT(losses_of(shard_in(zones)), IsEmpty());
}

TEST(Rehearsal, NamesTheOneStandbyThatCommitsNeed) {
  EXPECT_THAT(losses_of(shard_in("aaab")), ElementsAre(HasSubstr("If n4 failed")));
}

TEST(Rehearsal, FailsAPrimaryThatReachesNoStandby) {
  const std::array alone{NodeReport{.name = "n1"}};
  EXPECT_THAT(rehearse(shard_in("abc"), "n1", alone).weakness, HasSubstr("No standby"));
  EXPECT_THAT(rehearse(shard_in("a"), "n1", alone).weakness, IsEmpty());
}

TEST(Rehearsal, NamesThePathsThatAnElectionLacks) {
  EXPECT_THAT(losses_of(shard_in("abc"), false), ElementsAre(HasSubstr("n2 cannot reach n3")));
}

TEST(Rehearsal, AdvisesNoLossOfData) {
  EXPECT_THAT(losses_of(shard_in("ab")),
              ElementsAre(HasSubstr("If n2 failed"), testing::Not(HasSubstr("accept-data-loss"))));
}

}  // namespace
}  // namespace tideline
