#include "shard/losses.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "shard/record_monitor.h"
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

NodeReport running(std::string name) { return {.name = std::move(name), .trusted = true}; }

TEST(Losses, TheLossOfOneNodeNeedsNoArchiveWhileTheOthersKeptRunning) {
  const Names hosts{"n1", "n2", "n3"};
  EXPECT_EQ(doubt_about(on(kFirst), std::vector{running("n2"), running("n3"), running("n4")}, hosts),
            Doubt::kNone);
  EXPECT_EQ(doubt_about(on(kFirst), std::vector{running("n2"), running("n3")}, hosts), Doubt::kUnlessWatched);
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  EXPECT_EQ(doubt_about(record, std::vector{running("n1"), running("n2")}, hosts), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, std::vector{running("n1"), running("n3")}, hosts), Doubt::kUnlessWatched);
}

TEST(Losses, TheNodesOfOneZoneSaveNothingBetweenThem) {
  ShardRecord record = on(kFirst);
  record.members = {{"n1", "a"}, {"n2", "b"}, {"n3", "c"}, {"n4", "a"}};
  EXPECT_EQ(doubt_about(record, std::vector{running("n2"), running("n3")}, {}), Doubt::kSlight);
}

TEST(Losses, AMachineThatRestartedMayHaveTakenItsEtcdBack) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  std::vector<NodeReport> reports{{"n1"}, {"n2"}, {"n4"}};
  EXPECT_EQ(doubt_about(record, reports, {"n1", "n2", "n3"}), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, reports, {"n1"}), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, reports, {"n1", "n2", "n4"}), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, reports, {}), Doubt::kNone);
  reports[2].notice = record.generation - 1;
  EXPECT_EQ(doubt_about(record, reports, {"n1", "n2", "n3"}), Doubt::kUnlessWitnessed);
  reports[2].notice = record.generation;
  EXPECT_EQ(doubt_about(record, reports, {"n1", "n2", "n3"}), Doubt::kUntilHeard);
}

TEST(Losses, ThePlaceInEtcdOfANodeThatLeftMayBeAnywhere) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  const Names hosts{"left", "n1", "n2"};
  std::vector<NodeReport> reports{{"n1"}, {"n2"}, {"n4"}};
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, reports, {"e1", "e2", "e3"}), Doubt::kNone);
  reports = {running("n1"), running("n2"), {"n4"}};
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kUnlessWitnessed);
  reports.back() = running("n4");
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kNone);
}

TEST(Losses, OnlyAChangeOfRolesClosesANotice) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  const Names hosts{"n1", "n2", "n3"};
  std::vector<NodeReport> reports{{"n1"}, {"n2"}, {.name = "n4", .notice = record.generation}};
  record.generation += 2;
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kUntilHeard);
  must(record_leadership(record, kFirst, {"n1"}, {{"n2"}}));
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kUnlessWitnessed);
  record.generation = 57;  // As 0.3.0 left it.
  reports[2].notice = 0;
  EXPECT_EQ(doubt_about(record, reports, hosts), Doubt::kUnlessWitnessed);
}

TEST(Losses, WritesThatNeededNoNoticeMayBeOnAnUnheardSaverAndAnOlderDisk) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2", "n3"};
  const Names hosts{"n1", "n2", "n3"};
  EXPECT_EQ(doubt_about(record, std::vector<NodeReport>{{"n1"}, {"n2"}, {"n4"}}, hosts), Doubt::kUntilHeard);
  EXPECT_EQ(doubt_about(record, std::vector{running("n1"), {"n2"}, {"n4"}}, hosts), Doubt::kUnlessWatched);
  record.incarnations["n2"] = Incarnation{5};
  EXPECT_EQ(doubt_about(record, std::vector{running("n1"), {"n2", Incarnation{5}}, {"n4"}}, hosts),
            Doubt::kUnlessWitnessed);
  record.sync_set = {"n3"};
  EXPECT_EQ(doubt_about(record, std::vector{running("n1"), {"n2"}, {"n4"}}, hosts), Doubt::kUnlessWitnessed);
}

TEST(Losses, TwoUnheardMembersAndAnOlderDiskMayBeAllTheWitnessesOfANotice) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  EXPECT_EQ(doubt_about(record, std::vector<NodeReport>{{"n1"}, {"n2"}}, {"n1"}), Doubt::kUntilHeard);
  EXPECT_EQ(doubt_about(record, std::vector{{"n1"}, running("n2")}, {"n1"}), Doubt::kUnlessWatched);
}

TEST(Losses, FollowingAPrimaryThatWasCutOffClearsNoOlderDisk) {
  std::vector reports{running("n2"), running("n3"), running("n4")};
  reports[0].awaits_monitor = true;
  ShardRecord record = on(kFirst);
  record.sync_set = {"n3"};
  EXPECT_EQ(doubt_about(record, reports, {"n1", "n2", "n3"}), Doubt::kUnlessWitnessed);
}

TEST(Losses, AnyMemberMayHaveJoinedAnEmptySyncSetWithoutANotice) {
  const std::vector<NodeReport> reports{{"n1"}, {"n2"}, {"n4"}};
  EXPECT_EQ(doubt_about(on(kFirst), reports, {"n1", "n2", "n3"}), Doubt::kUntilHeard);
  EXPECT_EQ(doubt_about(on(kFirst), reports, {}), Doubt::kNone);
}

TEST(Losses, AFirstElectionMayHaveBeenUndoneByAnOlderDisk) {
  const std::vector<NodeReport> reports{{"n1"}, {"n2"}, {"n4"}};
  EXPECT_EQ(doubt_about(on({}), reports, {"n1", "n2", "n3"}), Doubt::kUntilHeard);
  EXPECT_EQ(doubt_about(on({}), reports, {"n1", "n2", "n3"}, {.members = {"n1", "n2"}}), Doubt::kNone);
}

TEST(Losses, AMemberOfEtcdThatRanOnClearsOnlyItsOwnMachine) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2", "n3"};
  const Names hosts{"n1", "n2", "n3"};
  const std::vector<NodeReport> reports{{"n1"}, {"n2"}, {"n4"}};
  EXPECT_EQ(doubt_about(record, reports, hosts, {.members = {"n2", "n3"}}), Doubt::kUntilHeard);
  EXPECT_EQ(doubt_about(record, reports, hosts, {.members = {"n1", "n2"}}), Doubt::kNone);
}

TEST(Losses, OnlyAllOfEtcdStandsInForTheRepository) {
  ShardRecord record = on(kFirst);
  record.sync_set = {"n2"};
  const std::vector<NodeReport> reports{{"n1"}, {"n2"}};
  EXPECT_EQ(doubt_about(record, reports, {}, {.members = {"e1", "e2"}}), Doubt::kUnlessWitnessed);
  EXPECT_EQ(doubt_about(record, reports, {}, {.all = true}), Doubt::kSlight);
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

TEST(RecordMonitor, EndsWithAGapUntilAPartnerIsHeardAfresh) {
  const Instant start = Instant() + 1h;
  RecordMonitor monitor([] { return Duration(); });
  monitor.read_record(start);
  EXPECT_FALSE(monitor.unbroken(start));
  monitor.heard_partner(start);
  for (int second = 1; second <= 20; ++second) monitor.read_record(start + second * 1s);
  EXPECT_TRUE(monitor.unbroken(start + 21s));
  EXPECT_FALSE(monitor.unbroken(start + 30s));
  monitor.heard_partner(start + 30s);
  monitor.read_record(start + 33s);
  EXPECT_FALSE(monitor.unbroken(start + 33s));
  monitor.heard_partner(start + 34s);
  EXPECT_TRUE(monitor.unbroken(start + 34s));
}

TEST(RecordMonitor, ASuspensionOfTheMachineIsAGap) {
  static Duration suspended;
  suspended = {};
  const Instant start = Instant() + 1h;
  RecordMonitor monitor([] { return suspended; });
  monitor.heard_partner(start);
  suspended = 1min;
  EXPECT_FALSE(monitor.unbroken(start));
  monitor.heard_partner(start + 1s);
  EXPECT_FALSE(monitor.unbroken(start + 1s));
  monitor.heard_partner(start + 4s);
  EXPECT_TRUE(monitor.unbroken(start + 4s));
}

TEST(RecordMonitor, ANewPrimaryBelievesItsNewStreamsAtOnceButNotAfterALaterGap) {
  const Instant start = Instant() + 1h;
  RecordMonitor monitor([] { return Duration(); });
  monitor.heard_partner(start);
  monitor.read_record(start + 10s);
  monitor.streams_begin(start + 10100ms);
  EXPECT_FALSE(monitor.unbroken(start + 10100ms));
  monitor.heard_partner(start + 10200ms);
  EXPECT_TRUE(monitor.unbroken(start + 10300ms));
  monitor.heard_partner(start + 20s);
  EXPECT_FALSE(monitor.unbroken(start + 20s));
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
