#include <gmock/gmock.h>

#include "shard/allegiance.h"
#include "shard/election.h"
#include "shard/sync_set.h"
#include "support/support.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Verdict = Candidacy::Verdict;

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};
constexpr Timeline kThird{3, 33};

History first_history() { return History().branch(kFirst, Lsn()); }

// n1 leads timeline 1, and n2 and n3 save its writes.
ShardRecord five_nodes() {
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}, {"n4"}, {"n5"}});
  record.claimed = record.timeline = kFirst;
  record.claimant = "n1";
  record.sync_set = {"n2", "n3"};
  return record;
}

NodeReport restarted(std::string name, std::uint64_t end, History history = first_history()) {
  return {.name = std::move(name),
          .promised = kFirst,
          .history = std::move(history),
          .end = Lsn(end),
          .sound = true};
}

NodeReport standby(std::string name, std::uint64_t end) {
  NodeReport report = restarted(std::move(name), end);
  report.trusted = report.serving = true;
  return report;
}

Names needed(const std::vector<NodeReport>& reports) { return still_needed(five_nodes(), reports); }

Candidacy candidacy(const std::string& self, const std::vector<NodeReport>& reports,
                    const ShardRecord& record = five_nodes(), Mandate mandate = Mandate::kNone) {
  return consider_claim(record, self, reports, mandate);
}

TEST(Election, NeedsBothSyncStandbysOrATrustedPrimary) {
  EXPECT_THAT(needed({standby("n2", 90), standby("n3", 80)}), IsEmpty());
  EXPECT_THAT(needed({standby("n1", 90)}), IsEmpty());
  EXPECT_THAT(needed({standby("n2", 90), standby("n4", 90), standby("n5", 90)}), ElementsAre("n3"));
}

TEST(Election, ADiskThatIsDeclaredLostCountsAsEmpty) {
  ShardRecord record = five_nodes();
  const std::vector reports{restarted("n2", 90), restarted("n3", 80)};
  EXPECT_THAT(candidacy("n2", reports).reason, HasSubstr("failover --without n1"));
  EXPECT_THAT(still_needed(record, reports, {"n1"}), IsEmpty());
  EXPECT_THAT(still_needed(record, std::vector{restarted("n1", 90), reports[1]}, {"n2"}), IsEmpty());

  // The other copy is unheard, lost too, empty, or was never made.
  EXPECT_THAT(still_needed(record, std::span(reports).first(1), {"n1"}), ElementsAre("n3"));
  EXPECT_THAT(still_needed(record, std::span(reports).first(1), {"n1", "n3"}), ElementsAre("n1", "n3"));
  const std::vector one_empty{reports[0], restarted("n3", 0, {})};
  EXPECT_THAT(still_needed(record, one_empty, {"n1"}), ElementsAre("n1", "n3"));
  EXPECT_THAT(candidacy("n2", one_empty).reason, HasSubstr("--accept-data-loss"));
  record.incarnations["n3"] = kAbsent;
  EXPECT_THAT(still_needed(record, reports, {"n1"}), ElementsAre("n1"));
  record.sync_set.clear();
  EXPECT_THAT(still_needed(record, reports, {"n1"}), ElementsAre("n1"));
}

TEST(Election, ALogOfAnUnclaimedTimelineShowsThatEtcdWentBack) {
  const NodeReport ahead = restarted("n2", 200, first_history().branch(kSecond, Lsn(100)));
  ShardRecord record = five_nodes();
  EXPECT_TRUE(outdates(ahead, record));
  record.claimed = kSecond;
  EXPECT_TRUE(outdates(ahead, record));
  const NodeReport only_started = restarted("n2", 116, ahead.history);
  EXPECT_FALSE(outdates(only_started, record));
  EXPECT_FALSE(outdates(ahead, ShardRecord::fresh("restored", {{"n2"}})));
}

TEST(Election, OnlyTheRecordedIncarnationVouchesAlone) {
  ShardRecord record = five_nodes();
  record.incarnations["n3"] = Incarnation{1};
  std::vector<NodeReport> reports = {standby("n2", 90), standby("n3", 80)};
  reports[1].incarnation = Incarnation{2};
  EXPECT_THAT(still_needed(record, reports), ElementsAre("n1"));
  reports[1].incarnation = Incarnation{1};
  EXPECT_THAT(still_needed(record, reports), IsEmpty());
}

TEST(Election, AStandbyWhoseProcessIsNotRecordedDoesNotVouchAlone) {
  std::vector<NodeReport> reports = {standby("n2", 90), standby("n3", 80)};
  reports[1].incarnation = Incarnation{2};
  EXPECT_THAT(needed(reports), ElementsAre("n1"));
}

TEST(Election, AnIncarnationThatHasReplacedTheRecordedOneVouchesForItOnceItHasCaughtUp) {
  ShardRecord record = five_nodes();
  record.incarnations["n3"] = Incarnation{1};
  std::vector<NodeReport> reports = {standby("n2", 90), standby("n3", 80)};
  reports[1].incarnation = Incarnation{2};
  Allegiance allegiance;
  const auto needed_after_flush = [&](Lsn position) {
    allegiance.flushed(position);
    reports[1].inheritance = allegiance.inheritance();
    return still_needed(record, reports);
  };
  allegiance.connected(Lsn(80), {record.timeline, {Incarnation{1}, Incarnation{2}}});
  EXPECT_THAT(needed_after_flush(Lsn(79)), ElementsAre("n1"));
  EXPECT_THAT(needed_after_flush(Lsn(80)), IsEmpty());
  allegiance.connected(Lsn(80), {{9, 99}, {Incarnation{2}}});
  EXPECT_THAT(needed_after_flush(Lsn(80)), IsEmpty());

  record.incarnations["n3"] = Incarnation{3};
  EXPECT_THAT(still_needed(record, reports), ElementsAre("n1"));
  record.incarnations["n3"] = Incarnation{1};
  ++reports[1].inheritance.timeline.id;
  EXPECT_THAT(still_needed(record, reports), ElementsAre("n1"));
}

TEST(Election, ABequestCountsOnlyFromTheRecordedProcessAndForALogThatHasItAll) {
  ShardRecord record = five_nodes();
  record.incarnations["n3"] = Incarnation{1};
  const auto needed_with = [&](const Bequest& bequest, Lsn owed = {}) {
    std::vector reports{standby("n2", 90), restarted("n3", 80)};
    reports[1].bequest = bequest;
    reports[1].owed = owed;
    return still_needed(record, reports);
  };
  EXPECT_THAT(needed_with({Incarnation{1}, {kFirst, Lsn(80)}}), IsEmpty());
  EXPECT_THAT(needed_with({Incarnation{2}, {kFirst, Lsn(80)}}), ElementsAre("n1"));
  EXPECT_THAT(needed_with({Incarnation{1}, {kFirst, Lsn(81)}}), ElementsAre("n1"));
  EXPECT_THAT(needed_with({Incarnation{1}, {kSecond, Lsn(80)}}), ElementsAre("n1"));
  EXPECT_THAT(needed_with({Incarnation{1}, {kFirst, Lsn(80)}}, Lsn(81)), ElementsAre("n1"));
}

TEST(Election, DoesNotCountARebuiltNodeForLogThatItStillLacks) {
  std::vector<NodeReport> reports = {restarted("n1", 0, {}), standby("n2", 70), restarted("n3", 50)};
  reports[2].owed = Lsn(80);
  EXPECT_THAT(needed(reports), ElementsAre("n1", "n3"));
  reports[1].end = Lsn(80);
  EXPECT_THAT(needed(reports), IsEmpty());
}

TEST(Election, NeedsTheOtherHalfOfARestartedNodesPair) {
  EXPECT_THAT(needed({standby("n2", 90), restarted("n3", 80)}), ElementsAre("n1"));
  EXPECT_THAT(needed({restarted("n1", 90), restarted("n2", 80)}), ElementsAre("n3"));
  EXPECT_THAT(needed({restarted("n1", 0, {}), restarted("n2", 80), restarted("n3", 80)}), IsEmpty());
}

TEST(Election, WaitsWhenBothDisksOfAPairAreVisiblyEmpty) {
  EXPECT_THAT(needed({restarted("n1", 0, {}), restarted("n2", 0, {}), standby("n3", 80)}),
              ElementsAre("n1", "n2"));
  ShardRecord single = five_nodes();
  single.sync_set.clear();
  EXPECT_THAT(still_needed(single, std::vector{restarted("n1", 0, {})}), ElementsAre("n1"));
}

TEST(Election, ARecordedTimelineOutranksALongerLogAndAnUnrecordedOneDoesNot) {
  const std::vector reports = {restarted("n1", 500),
                               restarted("n2", 110, first_history().branch(kSecond, Lsn(100)))};
  ShardRecord record = five_nodes();
  record.claimed = kThird;
  EXPECT_EQ(best_log(record, reports, "n2").name, "n1");
  record.timeline = kSecond;
  EXPECT_EQ(best_log(record, reports, "n1").name, "n2");
}

TEST(Election, AClaimIsAboveARestoredHistory) {
  const std::vector reports = {restarted("n1", 500, first_history().branch(kThird, Lsn(100)))};
  EXPECT_EQ(with_claim(ShardRecord::fresh("main", {{"n1"}}), "n1", reports, 7).claimed, (Timeline{4, 7}));
}

TEST(Election, OnlyTheNewestClaimCanBeRecorded) {
  ShardRecord record = five_nodes();
  record.claimed = kSecond;
  EXPECT_TRUE(fails_with(record_leadership(record, kFirst, {"n1"}, {{"n4"}}), ErrorCode::kConflict));
  EXPECT_TRUE(fails_with(record_leadership(record, kSecond, {"n2"}, {{"n9"}}), ErrorCode::kNotFound));
  must(record_leadership(record, kSecond, {"n2"}, {{"n4"}}));
  EXPECT_FALSE(record.electing());
}

TEST(Election, APartnerInMidCopyCanSaveWrites) {
  std::vector reports = {standby("n2", 90), restarted("n3", 90)};
  reports[1].sound = false;
  EXPECT_TRUE(starts_alone(five_nodes(), "n2", reports, Mandate::kNone));
  reports[1].copying = true;
  EXPECT_FALSE(starts_alone(five_nodes(), "n2", reports, Mandate::kNone));
}

TEST(Candidacy, AmongNearlyEqualLogsTheFirstMemberGoesFirst) {
  const std::vector reports = {standby("n4", 90), standby("n3", 90), standby("n2", 80)};
  EXPECT_EQ(candidacy("n2", reports).rank, 0);
  EXPECT_EQ(candidacy("n4", reports).rank, 2);
}

TEST(Candidacy, ANodeWithAFullDiskGoesAfterAColdOne) {
  std::vector reports = {standby("n2", 90), standby("n3", 80)};
  reports[0].short_of_room = true;
  reports[1].serving = false;
  EXPECT_EQ(candidacy("n3", reports).rank, 0);
  EXPECT_EQ(candidacy("n2", reports).rank, 1);
}

TEST(Candidacy, AWholeNodeGoesBeforeOneThatLacksPages) {
  std::vector reports = {standby("n2", 90), standby("n3", 80)};
  reports[0].lacks_pages = true;
  reports[1].serving = false;
  EXPECT_EQ(candidacy("n3", reports).rank, 0);
  EXPECT_EQ(candidacy("n2", reports).rank, 1);
}

TEST(Candidacy, AMachineThatCouldNotCarryTheLoadGoesLater) {
  std::vector reports = {standby("n2", 90), standby("n3", 80)};
  reports[0].vitals.too_weak = true;
  EXPECT_EQ(candidacy("n3", reports).rank, 0);
  EXPECT_EQ(candidacy("n2", reports).rank, 1);
}

TEST(Candidacy, TheWarmNodeWithTheBestLogGoesFirst) {
  const std::vector reports = {restarted("n1", 99 * kMiB), standby("n2", 80 * kMiB), standby("n3", 90 * kMiB),
                               standby("n4", 90 * kMiB)};
  EXPECT_EQ(candidacy("n3", reports).rank, 0);
  EXPECT_EQ(candidacy("n4", reports).rank, 1);
  EXPECT_EQ(candidacy("n2", reports).rank, 2);
  EXPECT_EQ(candidacy("n1", reports).rank, 3);
}

TEST(Candidacy, ANodeThatNeedsTheArchiveLeavesAmpleTimeToOneThatDoesNot) {
  ShardRecord record = five_nodes();
  record.sync_set = {"n2"};
  std::vector reports = {restarted("n1", 0), standby("n2", 90)};
  reports[1].start = reports[1].archived = Lsn(50);
  reports[1].vitals.symptom.emplace();
  EXPECT_EQ(candidacy("n2", reports, record).rank, 0);
  EXPECT_GT(candidacy("n1", reports, record).rank, record.members.size());

  reports.push_back(restarted("n3", 0));
  record.barred = {"n2"};
  EXPECT_EQ(candidacy("n1", reports, record).verdict, Verdict::kClaim);
  EXPECT_EQ(candidacy("n1", reports, record).rank, 0);
}

TEST(Candidacy, ARestartedNodeStillKnowsThatItsOlderLogIsArchived) {
  ShardRecord record = five_nodes();
  record.sync_set = {"n2"};
  std::vector reports = {restarted("n1", 0, {}), restarted("n2", 90), restarted("n3", 20)};
  reports[1].start = Lsn(50);
  EXPECT_EQ(candidacy("n3", reports, record).verdict, Verdict::kWait);
  reports[1].knows_archive = true;
  EXPECT_EQ(candidacy("n3", reports, record).verdict, Verdict::kClaim);
}

TEST(Candidacy, ANodeFromBeforeARollbackResyncsBeforeItLeads) {
  ShardRecord record = five_nodes();
  record.claimed = record.timeline = kSecond;
  record.breaks.add({.kind = Break::Kind::kRestore, .timeline = kSecond});
  record.sync_set = {"n2"};
  std::vector reports = {standby("n2", 200), restarted("n3", 50)};
  reports[0].history = first_history().branch(kSecond, Lsn(100));
  EXPECT_THAT(candidacy("n3", reports, record, Mandate::kTakeOver).reason, HasSubstr("resynced"));
  EXPECT_EQ(candidacy("n2", reports, record).verdict, Verdict::kClaim);
  reports[1].history = first_history().branch({kSecond.number, kSecond.id + 1}, Lsn(40));
  EXPECT_TRUE(predates_rollback(record, reports[1])) << "its timeline has only the same number";
}

TEST(Election, ALogThatEndsBeforeThePrimarysCleanStopIsAnOlderCopy) {
  ShardRecord single = five_nodes();
  single.sync_set.clear();
  single.stopped_at = Lsn(90);
  EXPECT_THAT(still_needed(single, std::vector{restarted("n1", 80)}), ElementsAre("n1"));
  EXPECT_THAT(still_needed(single, std::vector{restarted("n1", 90)}), IsEmpty());
}

TEST(Candidacy, ANodeWithMuchToReplayGoesLater) {
  std::vector reports = {standby("n2", 3 * kGiB), standby("n3", 3 * kGiB - 1), standby("n4", kGiB)};
  reports[1].replayed = reports[1].end;
  EXPECT_EQ(candidacy("n3", reports).rank, 0);
  EXPECT_EQ(candidacy("n4", reports).rank, 2);
  reports[0].start = Lsn(2 * kGiB);  // n4 could not fetch what it lacks.
  EXPECT_EQ(candidacy("n4", reports).verdict, Verdict::kWait);
}

TEST(Candidacy, NobodyClaimsWhileASyncStandbyHearsThePrimary) {
  std::vector reports = {standby("n2", 80), standby("n3", 80), standby("n4", 90)};
  reports[2].hears_primary = true;
  EXPECT_EQ(candidacy("n2", reports).verdict, Verdict::kClaim);
  reports[1].hears_primary = true;
  EXPECT_EQ(candidacy("n2", reports).verdict, Verdict::kWait);
  EXPECT_EQ(candidacy("n2", reports, five_nodes(), Mandate::kTakeOver).verdict, Verdict::kClaim);
}

TEST(Candidacy, APauseLetsOnlyTheRecordedPrimaryReturn) {
  ShardRecord record = five_nodes();
  record.paused = true;
  const std::vector reports = {restarted("n1", 90), standby("n2", 80), standby("n3", 80)};
  EXPECT_THAT(candidacy("n2", reports, record).reason, HasSubstr("paused"));
  EXPECT_EQ(candidacy("n1", reports, record).verdict, Verdict::kClaim);
  EXPECT_EQ(candidacy("n1", reports, record).rank, 0);
}

TEST(Candidacy, SaysForWhomItWaitsUnlessLossIsAccepted) {
  const std::vector reports = {standby("n2", 80), standby("n4", 80)};
  EXPECT_THAT(candidacy("n2", reports).reason, HasSubstr("log of n3"));
  EXPECT_EQ(candidacy("n2", reports, five_nodes(), Mandate::kTakeOver).verdict, Verdict::kWait);
  EXPECT_EQ(candidacy("n2", reports, five_nodes(), Mandate::kAcceptDataLoss).verdict, Verdict::kClaim);
}

TEST(Candidacy, ARecordFromBeforeTheFirstElectionIsNotTakenToMeanThatNoneHappened) {
  const ShardRecord stale = ShardRecord::fresh("main", five_nodes().members);
  const Candidacy waiting = candidacy("n2", {standby("n2", 80), standby("n3", 80)}, stale);
  EXPECT_EQ(waiting.verdict, Verdict::kWait);
  EXPECT_THAT(waiting.reason, HasSubstr("n1 to start the shard, or for etcd to show that it did"));
}

TEST(Candidacy, TheFirstMemberStartsTheShardUnlessItCannotOrAnOperatorChoosesAnother) {
  const ShardRecord fresh = ShardRecord::fresh("main", five_nodes().members);
  std::vector<NodeReport> reports = {{.name = "n1", .sound = true, .short_of_room = true},
                                     {.name = "n2", .sound = true},
                                     {.name = "n3", .sound = true}};
  EXPECT_EQ(candidacy("n1", reports, fresh).verdict, Verdict::kClaim);
  EXPECT_EQ(candidacy("n1", reports, fresh).rank, 0);
  EXPECT_THAT(candidacy("n2", reports, fresh).reason, HasSubstr("failover --to n2"));
  EXPECT_EQ(candidacy("n2", reports, fresh, Mandate::kTakeOver).verdict, Verdict::kClaim);
  reports[0].sound = false;
  EXPECT_EQ(candidacy("n2", reports, fresh).verdict, Verdict::kClaim);
}

TEST(Candidacy, TheLastNodeLeftDoesNotClaim) {
  ShardRecord record = five_nodes();
  record.sync_set = {"n2"};
  EXPECT_THAT(candidacy("n2", {standby("n2", 80)}, record).reason, HasSubstr("another node"));
}

TEST(Allegiance, FollowsNothingBeforeReadingEtcdAndNothingOlderAfter) {
  Allegiance node;
  EXPECT_TRUE(node.promise(kFirst));
  EXPECT_FALSE(node.may_follow(kFirst));
  node.read_from_etcd(kSecond);
  EXPECT_FALSE(node.promise(kFirst));
  EXPECT_FALSE(node.promise({2, 23}));
  EXPECT_TRUE(node.may_follow(kSecond));
}

TEST(Allegiance, IsTrustedOnlyOnceItHasFlushedThroughItsPrimarysEnd) {
  Allegiance node;
  node.connected(Lsn(100));
  node.flushed(Lsn(99));
  node.disconnected();
  node.flushed(Lsn(200));
  EXPECT_FALSE(node.trusted());
  node.connected(Lsn(300));
  node.flushed(Lsn(300));
  EXPECT_TRUE(node.trusted());
  node.giving_up_log();
  EXPECT_FALSE(node.trusted());
}

Names choose(const ShardRecord& record, const std::vector<StandbyFitness>& standbys) {
  return names_of(choose_sync_set(record, "n1", record.sync_seats(), standbys));
}

TEST(SyncSet, ReplacesOnlyWhoIsLost) {
  using enum Fitness;
  EXPECT_THAT(choose(five_nodes(), {{"n2", kFitToStay}, {"n3", kFitToStay}, {"n4", kFitToJoin}}),
              ElementsAre("n2", "n3"));
  EXPECT_THAT(choose(five_nodes(), {{"n3", kFitToStay}, {"n4", kFitToStay}, {"n5", kFitToJoin}}),
              ElementsAre("n3", "n5"));
  EXPECT_THAT(choose(five_nodes(), {{"n3", kFitToJoin}}), ElementsAre("n3"));
  EXPECT_THAT(choose(five_nodes(), {{"n2", kFar}, {"n3", kFar}, {"n4", kFar}}), ElementsAre("n2", "n3"));
  EXPECT_THAT(choose(five_nodes(), {}), ElementsAre("n2", "n3"));
}

TEST(SyncSet, ASlowStandbyIsBetterThanALostOneOrNone) {
  using enum Fitness;
  EXPECT_THAT(choose(five_nodes(), {{"n4", kFitToStay}}), ElementsAre("n4"));
  EXPECT_THAT(choose(five_nodes(), {{"n3", kFitToStay}}), ElementsAre("n3"));
  ShardRecord record = five_nodes();
  record.sync_set.clear();
  for (const Fitness fitness : {kFar, kLastResort, kFitToStay})
    EXPECT_THAT(choose(record, {{"n4", fitness}, {"n5", fitness}}), ElementsAre("n4", "n5"));
}

TEST(SyncSet, AFarZoneIsBetterThanThePrimarysOwnOrNone) {
  using enum Fitness;
  ShardRecord record = five_nodes();
  record.members = {{"n1", "a"}, {"n2", "a"}, {"n3", ""}, {"n4", "b"}};
  EXPECT_THAT(choose(record, {{"n2", kFitToJoin}, {"n3", kFitToJoin}, {"n4", kFar}}), ElementsAre("n4"));
}

TEST(SyncSet, GivesASeatUpForAFitStandbyOfAnotherZone) {
  using enum Fitness;
  ShardRecord record = five_nodes();
  record.members = {{"n1", "a"}, {"n2", "b"}, {"n3", "b"}, {"n4", "c"}};
  EXPECT_THAT(choose(record, {{"n2", kFitToJoin}, {"n3", kFitToJoin}, {"n4", kFitToJoin}}),
              ElementsAre("n2", "n4"));
  EXPECT_THAT(choose(record, {{"n2", kFitToJoin}, {"n3", kFitToJoin}, {"n4", kFitToStay}}),
              ElementsAre("n2", "n3"));
}

TEST(SyncSet, ANewcomerNeitherSavesWritesNorLeads) {
  ShardRecord record = five_nodes();
  record.newcomers = {"n5"};
  EXPECT_THAT(choose(record, {{"n5", Fitness::kFitToJoin}}), ElementsAre("n2", "n3"));
  EXPECT_FALSE(may_be_sync(record, "n5", "n1"));
  record.growing = true;
  record.sync_set.clear();
  EXPECT_THAT(choose(record, {{"n5", Fitness::kFitToJoin}}), IsEmpty());
}

TEST(SyncSet, ASlowMemberThatRestartedIsRecordedAgain) {
  const std::vector<StandbyFitness> standbys = {{"n2", Fitness::kFitToStay, Incarnation{3}}};
  EXPECT_THAT(choose_sync_set(five_nodes(), "n1", {{"n2", Incarnation{1}}}, standbys),
              ElementsAre(Seat{"n2", Incarnation{3}}));
}

TEST(SyncSet, ASeatThatStandsInForARemovedNodeVouchesForNothing) {
  ShardRecord record = five_nodes();
  std::erase_if(record.members, [](const Member& member) { return member.name == "n2"; });
  must(record_leadership(record, kFirst, {"n1"}, absent_sync_set(record, "n1", record.sync_seats())));
  EXPECT_THAT(record.sync_set, ElementsAre("n3"));
  EXPECT_THAT(still_needed(record, std::vector{standby("n3", 80)}), ElementsAre("n1"));
  EXPECT_THAT(still_needed(record, std::vector{restarted("n1", 0, {}), standby("n3", 80)}),
              ElementsAre("n1"));
  EXPECT_THAT(still_needed(record, std::vector{restarted("n1", 90), standby("n3", 80)}), IsEmpty());
}

TEST(SyncSet, AGrowingShardTakesItsOwnZoneUntilAnotherIsThere) {
  ShardRecord record = five_nodes();
  record.members = {{"n1", "a"}, {"n2", "a"}, {"n3", "b"}};
  record.sync_set.clear();
  EXPECT_THAT(choose(record, {{"n2", Fitness::kFitToJoin}}), IsEmpty());
  record.growing = true;
  EXPECT_THAT(choose(record, {{"n2", Fitness::kFitToJoin}}), ElementsAre("n2"));
}

TEST(SyncSet, StaysOutOfThePrimarysZoneAndSpreadsOverOthers) {
  using enum Fitness;
  ShardRecord record = five_nodes();
  record.members = {{"n1", "a"}, {"n2", "a"}, {"n3", "b"}, {"n4", "b"}, {"n5", "c"}};
  record.sync_set.clear();
  EXPECT_THAT(
      choose(record, {{"n2", kFitToJoin}, {"n3", kFitToJoin}, {"n4", kFitToJoin}, {"n5", kFitToJoin}}),
      ElementsAre("n3", "n5"));
  record.sync_set = {"n3"};
  EXPECT_THAT(choose(record, {{"n2", kFitToJoin}}), ElementsAre("n3"));
}

TEST(SyncSet, AMemberThatRestartedIsNotCountedUntilItIsRecordedAgain) {
  const Seat before{"n2", Incarnation{1}};
  const Seat after{"n2", Incarnation{2}};
  const std::vector<StandbyFitness> standbys = {{"n2", Fitness::kFitToJoin, after.incarnation}};
  SyncSet set({before});
  set.aim_for(choose_sync_set(five_nodes(), "n1", set.recorded(), standbys));
  EXPECT_THAT(set.wanted(), ElementsAre(after));
  EXPECT_THAT(set.counted(), IsEmpty());
}

TEST(SyncSet, CountsOnlyMembersOfBothSetsUntilASwapIsSettled) {
  SyncSet set({{"n2"}, {"n3"}});
  set.aim_for({{"n3"}, {"n4"}});
  set.begin_swap();
  set.aim_for({{"n2"}, {"n3"}});
  EXPECT_THAT(names_of(set.counted()), ElementsAre("n3"));
  set.settle({{"n3"}, {"n4"}});
  EXPECT_THAT(names_of(set.counted()), ElementsAre("n3", "n4"));

  SyncSet single({});
  EXPECT_TRUE(single.alone());
  single.aim_for({{"n2"}});
  EXPECT_FALSE(single.alone());
}

TEST(Election, APrimaryThatLetNoClientInIsNotNeededIfAnotherLogReachesItsStart) {
  const History before = History().branch({1, 11}, Lsn());
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}});
  record.claimed = {2, 22};
  must(record_leadership(record, record.claimed, {"n1"}, {}));
  note_closed(record, before.branch(record.claimed, Lsn(100)));
  std::vector<NodeReport> reports{{.name = "n1"}, {.name = "n2", .history = before, .end = Lsn(100)}};
  EXPECT_FALSE(may_abandon_timeline(record, reports)) << "n3 is unheard";
  reports.push_back({.name = "n3"});
  EXPECT_TRUE(may_abandon_timeline(record, reports));
  reports[1].end = Lsn(99);
  EXPECT_FALSE(may_abandon_timeline(record, reports));

  reports[1].end = Lsn(100);
  ShardRecord opened = record;
  must(record_leadership(opened, record.claimed, {"n1"}, {{"n2"}}));
  EXPECT_FALSE(opened.closed_at);
  must(record.remove_member("n2"));
  must(record.remove_member("n3"));
  EXPECT_FALSE(record.closed_at) << "a single node lets clients in";
}

}  // namespace
}  // namespace tideline
