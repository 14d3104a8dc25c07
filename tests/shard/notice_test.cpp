#include "shard/notice.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

ShardRecord led(std::string primary, Names sync_set, const std::string& third_zone = "c") {
  ShardRecord record = ShardRecord::fresh("main", {{"n1", "a"}, {"n2", "b"}, {"n3", third_zone}});
  record.claimed = record.timeline = {1, 11};
  record.primary = std::move(primary);
  record.sync_set = std::move(sync_set);
  return record;
}

TEST(Notice, IsNeededOnlyForANodeThatCouldNotSaveBefore) {
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n1", {"n3"})));
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n3", {"n2"})));
  EXPECT_FALSE(needs_notice(led("n1", {"n2", "n3"}), led("n2", {"n3"})));
  EXPECT_FALSE(needs_notice(led("n1", {"n2"}), led("n2", {"n1"})));
}

TEST(Notice, ComesBeforeASetIsEmptiedAndNotBeforeItIsFilled) {
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n1", {})));
  EXPECT_FALSE(needs_notice(led("n1", {}), led("n1", {"n3"})));
}

TEST(Notice, IsNotNeededAfterAnAcceptedLoss) {
  ShardRecord record = led("n1", {"n2"});
  record.breaks.add({.kind = Break::Kind::kLoss, .timeline = {2}});
  EXPECT_FALSE(needs_notice(record, led("n3", {})));
}

TEST(Notice, AFailoverOfThreeNodesInTwoZonesNeedsNone) {
  EXPECT_FALSE(needs_notice(led("n1", {"n2"}, "a"), led("n2", {"n3"}, "a")));
  EXPECT_EQ(savers_of(led("n2", {"n1"}, "a")), (Names{"n1", "n2", "n3"}));
}

TEST(Notice, ComesBeforeAFourthMember) {
  const ShardRecord record = led("n1", {"n2", "n3"});
  ShardRecord grown = record;
  grown.members.push_back({"n4", "a"});
  EXPECT_TRUE(needs_notice(record, grown));
  EXPECT_TRUE(needs_notice(grown, record));
}

TEST(Notice, OnlyTheSaversOfThreeMembersElectWithoutOne) {
  ShardRecord record = led("n1", {"n2"});
  const std::vector<NodeReport> savers{{"n1"}, {"n2"}};
  EXPECT_FALSE(election_needs_notice(record, savers));
  EXPECT_TRUE(election_needs_notice(record, std::vector<NodeReport>{{"n2"}, {"n3"}}));
  record.members.push_back({"n4", "a"});
  EXPECT_TRUE(election_needs_notice(record, savers));
}

TEST(Notice, IsARivalsUnlessItsGiverAnswers) {
  ShardRecord record = led("n1", {"n2"});
  record.begin_epoch();
  const std::vector<NodeReport> givers{{"n1", Incarnation{1}}, {"n3", Incarnation{3}}};
  const Notices both = merge_notices({notice_by(Incarnation{1}, record)}, notice_by(Incarnation{3}, record));
  EXPECT_FALSE(has_rivals_notice(both, record, givers));
  for (const NodeReport& one : givers)
    EXPECT_TRUE(has_rivals_notice(both, with_claim(record, "n2", {}, 7), std::vector{one}));

  ShardRecord later = record;
  later.begin_epoch();
  EXPECT_FALSE(has_rivals_notice(both, later, {}));
  const Notices replaced = merge_notices(both, notice_by(Incarnation{1}, later));
  EXPECT_EQ(replaced, Notices{notice_by(Incarnation{1}, later)});
  EXPECT_TRUE(has_rivals_notice(replaced, record, givers));
}

TEST(Notice, VeryManyStayOpenInLittleRoom) {
  const ShardRecord record = led("n1", {"n2"});
  Notices held{notice_by(Incarnation{1}, record)};
  for (std::uint64_t giver = 2; giver < 300; ++giver) {
    held = merge_notices(held, notice_by(Incarnation{giver}, record));
    ASSERT_TRUE(has_rivals_notice(held, record, std::vector<NodeReport>{{"n2", Incarnation{giver}}}));
    ASSERT_LE(held.size(), UINT8_MAX);
  }
}

TEST(Notice, EveryShardGivesOneBeforeItsPrimaryCanDoWithoutTwoMembers) {
  ShardRecord three = led("n1", {"n2"});
  ShardRecord four = three;
  four.members.push_back({"n4", "a"});
  ShardRecord two = three;
  two.members.pop_back();
  EXPECT_TRUE(may_leave_voters_behind(three, four) && may_leave_voters_behind(three, two));
  EXPECT_FALSE(may_leave_voters_behind(four, three) || may_leave_voters_behind(two, three));
  three.sync_set.clear();
  EXPECT_TRUE(may_leave_voters_behind(three, two));
  three.breaks.add({.kind = Break::Kind::kLoss, .timeline = three.timeline});
  EXPECT_FALSE(may_leave_voters_behind(three, two));
}

}  // namespace
}  // namespace tideline
