#include "shard/notice.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

Names hosts() { return {"n1", "n2", "n3"}; }

ShardRecord led(std::string primary, Names sync_set, const std::string& third_zone = "c") {
  ShardRecord record = ShardRecord::fresh("main", {{"n1", "a"}, {"n2", "b"}, {"n3", third_zone}});
  record.claimed = record.timeline = {1, 11};
  record.primary = std::move(primary);
  record.sync_set = std::move(sync_set);
  return record;
}

TEST(Notice, IsNeededOnlyForANodeThatCouldNotSaveBefore) {
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n1", {"n3"}), hosts()));
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n3", {"n2"}), hosts()));
  EXPECT_FALSE(needs_notice(led("n1", {"n2", "n3"}), led("n2", {"n3"}), hosts()));
  EXPECT_FALSE(needs_notice(led("n1", {"n2"}), led("n2", {"n1"}), hosts()));
}

TEST(Notice, ComesBeforeASetIsEmptiedAndNotBeforeItIsFilled) {
  EXPECT_TRUE(needs_notice(led("n1", {"n2"}), led("n1", {}), hosts()));
  EXPECT_FALSE(needs_notice(led("n1", {}), led("n1", {"n3"}), hosts()));
}

TEST(Notice, IsNotNeededWithAnEtcdOnOtherMachinesNorAfterAnAcceptedLoss) {
  ShardRecord record = led("n1", {"n2"});
  EXPECT_FALSE(needs_notice(record, led("n1", {"n3"}), {}));
  EXPECT_FALSE(needs_notice(record, led("n1", {"n3"}), {"etcd"}));
  record.lossy_timeline = 2;
  EXPECT_FALSE(needs_notice(record, led("n3", {}), hosts()));
}

TEST(Notice, AFailoverOfThreeNodesInTwoZonesNeedsNone) {
  EXPECT_FALSE(needs_notice(led("n1", {"n2"}, "a"), led("n2", {"n3"}, "a"), hosts()));
  EXPECT_EQ(savers_of(led("n2", {"n1"}, "a")), hosts());
}

TEST(Notice, ComesBeforeAFourthMember) {
  const ShardRecord record = led("n1", {"n2", "n3"});
  ShardRecord grown = record;
  grown.members.push_back({"n4", "a"});
  EXPECT_TRUE(needs_notice(record, grown, hosts()));
}

}  // namespace
}  // namespace tideline
