#include "shard/sites.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tideline {
namespace {

ShardRecord record_of_0_6() {
  const Address address{"127.0.0.1", 1};
  ShardRecord record = ShardRecord::fresh("ledger", {{"n1", "", address, address, address}});
  record.claimed = record.timeline = {7, 1};
  record.level = FeatureLevel::kRelease6;
  return record;
}

nlohmann::json stored(const ShardRecord& record) { return nlohmann::json::parse(record.encode()); }

TEST(Sites, TheLastReleaseRefusesARecordThatIsFencedOrFollows) {
  constexpr int kNewestVersionOf06 = 2;
  const ShardRecord plain = record_of_0_6();
  EXPECT_EQ(stored(plain).at("version"), kNewestVersionOf06);
  EXPECT_FALSE(stored(plain).at("record").contains("site"));
  for (const ShardRecord& record : {with_fence(plain, "/far", 2), as_follower(plain, "/far", 2)}) {
    EXPECT_GT(stored(record).at("version"), kNewestVersionOf06);
    EXPECT_EQ(ShardRecord::decode(record.encode()), record);
  }
}

TEST(Sites, APromotionBeginsALaterTermThanAnyItKnowsOfAndOnlyOnce) {
  ShardRecord record = as_follower(record_of_0_6(), "/far", 2);
  record.breaks.add({.kind = Break::Kind::kRollback, .timeline = {7, 1}});
  record.revoked = {5};
  const History followed = History().branch({first_timeline_of(3), 1}, Lsn());
  ASSERT_TRUE(end_following(record, "n1", followed, Lsn(100), {.term = 2}));
  EXPECT_EQ(record.claimed.number + 1, first_timeline_of(4));
  EXPECT_EQ(record.breaks, Breaks());
  EXPECT_EQ(record.revoked, Serials{5});
  EXPECT_FALSE(end_following(record, "n2", followed, Lsn(100), {}));
}

TEST(Sites, TheLeapOfATermCountsForNoTimelines) {
  EXPECT_EQ(timelines_between(4, 9), 5U);
  EXPECT_EQ(timelines_between(4, first_timeline_of(1) - 1), 0U);
  EXPECT_EQ(timelines_between(4, first_timeline_of(2) + 1), 2U);
}

}  // namespace
}  // namespace tideline
