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
  record.lossy_timeline = 2;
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

TEST(Notice, TwoOfOneEpochAreNeitherGiversOwn) {
  ShardRecord record = led("n1", {"n2"});
  record.begin_epoch();
  const std::uint64_t one = notice_by(Incarnation{1}, record);
  const std::uint64_t other = notice_by(Incarnation{3}, record);
  EXPECT_EQ(merge_notices(one, one), one);
  const std::uint64_t both = merge_notices(one, other);
  EXPECT_TRUE(is_open(both, record) && both != one && both != other);
  EXPECT_TRUE(is_open(both, with_claim(record, "n2", {}, 7)));
  record.begin_epoch();
  EXPECT_EQ(merge_notices(both, notice_by(Incarnation{1}, record)), notice_by(Incarnation{1}, record));
}

}  // namespace
}  // namespace tideline
