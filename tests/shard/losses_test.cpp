#include "shard/losses.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "shard/sync_set.h"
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
  record.generation = 7 * kGenerationsAnEpoch;
  return record;
}

std::vector<NodeReport> one_log(const History& history, std::uint64_t end) {
  return {{.name = "n2", .history = history, .end = Lsn(end)}};
}

TEST(WayPast, TwoSilentMembersNeedTheLossAccepted) {
  EXPECT_THAT(way_past_doubt({"n4"}), HasSubstr("--without n4"));
  EXPECT_THAT(way_past_doubt({"n1", "n4"}), HasSubstr("--accept-data-loss"));
}

TEST(Losses, EachUnheardMemberMustBeNamed) {
  const Names unheard = unheard_members(on(kFirst), one_log(first(), 100));
  EXPECT_THAT(account_for_members(unheard, {{"n1", "n4"}}).error().message, HasSubstr("--without n3"));
  EXPECT_FALSE(account_for_members(unheard, {.repository = true}));
  EXPECT_TRUE(account_for_members(unheard, {unheard}));
}

TEST(Losses, APrimaryIsSupersededByANewerHistoryButNotByAChangeThatItHasYetToRead) {
  const ShardRecord record = on(kFirst);
  const std::uint64_t later = record.generation + kGenerationsAnEpoch;
  EXPECT_FALSE(supersedes({.history = first(), .record_generation = later}, record));
  EXPECT_TRUE(supersedes({.history = second_from(50), .led_generation = later}, record));
  // A folder that was restored from another shard, and is to be resynced.
  EXPECT_FALSE(supersedes({.history = second_from(50), .record_generation = record.generation}, record));

  ShardRecord after_many_elections = on({900, 1});
  after_many_elections.generation += 2000 * kGenerationsAnEpoch;
  EXPECT_TRUE(supersedes({.history = second_from(50), .record_generation = later + kRecoveryLeap},
                         after_many_elections));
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

TEST(Losses, ASeatThatStandsInHoldsNoSecondCopy) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  EXPECT_TRUE(require_no_sole_holder(record, one_log(first(), 100), first()));
  record.incarnations["n2"] = kAbsent;
  EXPECT_FALSE(require_no_sole_holder(record, one_log(first(), 100), first()));
}

TEST(Continuity, NeedsTheSameProcessesForMostMembersOfBothTimes) {
  const EtcdProcesses noted{3, {"a1", "b1", "c1"}};
  const auto ran_on = [](const EtcdProcesses& before, EtcdProcesses present) {
    for (const std::string& process : present.running) present.by_member[process.substr(0, 1)] = process;
    const RanOn found = ran_on_between(before, present);
    return found.all ? "all" : fmt::format("{}", fmt::join(found.members, " "));
  };
  EXPECT_EQ(ran_on(noted, noted), "all");
  EXPECT_EQ(ran_on(noted, {3, {"a2", "b1", "c1"}}), "b c");
  EXPECT_EQ(ran_on(noted, {3, {"a1", "c1"}}), "a c");
  EXPECT_EQ(ran_on(noted, {3, {"a2", "b1"}}), "");
  EXPECT_EQ(ran_on(noted, {1, {"a1"}}), "");
  EXPECT_EQ(ran_on({1, {"a1"}}, noted), "");
  EXPECT_EQ(ran_on({}, {}), "");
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
