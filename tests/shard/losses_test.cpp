#include "shard/losses.h"

#include <gmock/gmock.h>

#include "support/support.h"

namespace tideline {
namespace {

using testing::HasSubstr;

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};

History first() { return History().branch(kFirst, Lsn()); }
History second_from(std::uint64_t start) { return first().branch(kSecond, Lsn(start)); }

ShardRecord on(Timeline timeline) {
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}, {"n4"}});
  record.claimed = record.timeline = timeline;
  return record;
}

std::vector<NodeReport> one_log(const History& history, std::uint64_t end) {
  return {{.name = "n2", .history = history, .end = Lsn(end)}};
}

TEST(Losses, EachUnheardMemberMustBeNamed) {
  const Names unheard = unheard_members(on(kFirst), one_log(first(), 100));
  EXPECT_THAT(account_for_members(unheard, {{"n1", "n4"}}).error().message, HasSubstr("--without n3"));
  EXPECT_FALSE(account_for_members(unheard, {.repository = true}));
  EXPECT_TRUE(account_for_members(unheard, {unheard}));
}

TEST(Losses, TheArchiveIsAheadOfLogsThatLackItsBytes) {
  EXPECT_TRUE((ArchivedLog{first(), Lsn(101)}).is_ahead_of(on(kFirst), one_log(first(), 100)));
  EXPECT_FALSE((ArchivedLog{first(), Lsn(100)}).is_ahead_of(on(kFirst), one_log(first(), 100)));
  EXPECT_FALSE(ArchivedLog().is_ahead_of(on(kFirst), one_log({}, 0)));
  // A longer log of an older timeline lacks them too.
  EXPECT_TRUE((ArchivedLog{second_from(50), Lsn(60)}).is_ahead_of(on(kFirst), one_log(first(), 100)));
}

TEST(Losses, AnAbandonedArchiveDoesNotDisplaceTheTimelineThatAbandonedIt) {
  const ArchivedLog abandoned{first(), Lsn(500)};
  EXPECT_FALSE(abandoned.is_ahead_of(on(kSecond), one_log(second_from(50), 100)));
  // An unrecorded one has abandoned nothing.
  EXPECT_TRUE(abandoned.is_ahead_of(on(kFirst), one_log(second_from(50), 100)));
}

TEST(Losses, TheLossOfOneNodeNeverNeedsTheArchive) {
  EXPECT_FALSE(rests_on_the_record(on(kFirst), std::vector<NodeReport>{{"n2"}, {"n3"}, {"n4"}}));
  EXPECT_TRUE(rests_on_the_record(on(kFirst), std::vector<NodeReport>{{"n2"}, {"n3"}}));
}

TEST(Losses, OnlyTheLastPrimarysStopShowsThatAllIsArchived) {
  ShardRecord record = on(kFirst);
  EXPECT_FALSE(require_all_archived(record, {first(), Lsn(100)}));
  record.stopped_at = Lsn(100);
  record.members.clear();  // They have no addresses.
  record = must(ShardRecord::decode(record.encode()));
  EXPECT_TRUE(require_all_archived(record, {first(), Lsn(100)}));
  EXPECT_FALSE(require_all_archived(record, {first(), Lsn(99)}));
  EXPECT_FALSE(require_all_archived(record, {second_from(100), Lsn(200)}));

  record.claimed = kSecond;
  ASSERT_TRUE(record_leadership(record, kSecond, {"n2"}, {}));
  EXPECT_FALSE(require_all_archived(record, {second_from(100), Lsn(200)}));
}

}  // namespace
}  // namespace tideline
