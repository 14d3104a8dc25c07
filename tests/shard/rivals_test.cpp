#include "shard/rivals.h"

#include "shard/notice.h"
#include "support/support.h"

namespace tideline {
namespace {

using enum Doubt;

constexpr Timeline kFirst{1, 11};

std::string name_of(std::uint64_t node) { return "n" + std::to_string(node); }

NodeReport named(std::uint64_t node) {
  return {.name = name_of(node), .incarnation = Incarnation{node}, .promised = kFirst};
}
NodeReport restarted(std::uint64_t node) {
  return {.name = name_of(node), .incarnation = Incarnation{node + 100}, .promised = kFirst, .trusted = true};
}

ShardRecord shard_of(std::uint64_t members, Names sync_set) {
  ShardRecord record{.claimed = kFirst, .timeline = kFirst, .primary = "n1", .sync_set = std::move(sync_set)};
  for (std::uint64_t node = 1; node <= members; ++node) {
    record.members.push_back({name_of(node)});
    record.incarnations[name_of(node)] = Incarnation{node};
  }
  record.begin_epoch();
  record.confirmed = record.uses_notices = true;
  return record;
}

// The first one asks.
Doubt doubt(const ShardRecord& record, const std::vector<NodeReport>& reports, const Names& lost = {}) {
  return doubt_about(record, {reports[0].name, reports[0].incarnation}, reports,
                     restarts_beside(lost, reports));
}

TEST(Rivals, OneSuspectHidesNoWrite) {
  const ShardRecord record = shard_of(3, {"n2", "n3"});
  EXPECT_EQ(doubt(record, {named(2), named(3)}), kNone);
  EXPECT_EQ(doubt(record, {restarted(1), restarted(2), restarted(3)}), kNone);
  EXPECT_EQ(doubt(record, {named(2), restarted(3)}), kUntilHeard);
  EXPECT_EQ(doubt(record, {named(2), restarted(3)}, {"n1"}), kNone);
  EXPECT_EQ(doubt(record, {named(2), restarted(3)}, {"n3"}), kUntilHeard);
}

TEST(Rivals, OnlyTheRecordedPrimaryShowsThatNobodyWentOnAlone) {
  const ShardRecord record = shard_of(3, {"n2", "n3"});
  EXPECT_TRUE(may_be_left_behind(record, std::vector{named(2), named(3)}));
  EXPECT_TRUE(may_be_left_behind(record, std::vector{restarted(1), named(2), named(3)}));
  EXPECT_FALSE(may_be_left_behind(record, std::vector{named(1), named(2)}));
}

TEST(Rivals, OnlyProcessesThatRanOnShowThatNoChangeOfMembersIsForgotten) {
  ShardRecord record = shard_of(3, {"n2", "n3"});
  EXPECT_FALSE(may_have_forgotten_members(record, std::vector{named(1), named(2), restarted(3)}));
  EXPECT_TRUE(may_have_forgotten_members(record, std::vector{restarted(1), named(2), named(3)}));
  // The standby of a pair can be elected without the primary hearing of it.
  EXPECT_TRUE(may_have_forgotten_members(shard_of(2, {"n2"}), std::vector{named(1), restarted(2)}));
  EXPECT_FALSE(may_have_forgotten_members(shard_of(2, {}), std::vector{named(1), restarted(2)}));
  record.claimed = {2, 22};
  EXPECT_TRUE(may_have_forgotten_members(record, std::vector{named(1), named(2), restarted(3)}));
  EXPECT_FALSE(may_have_forgotten_members(record, std::vector{named(1), named(2), named(3)}));
}

TEST(Rivals, TwoSuspectsNeedTheRepositoryAndNoRivalsNotice) {
  ShardRecord record = shard_of(5, {"n2", "n3"});
  std::vector reports{named(2), named(3), named(4)};
  reports[2].notices = {notice_of_epoch(record), notice_by(Incarnation{2}, record),
                        notice_by(Incarnation{3}, record)};
  EXPECT_EQ(doubt(record, reports), kUnlessWitnessed);
  reports[2].notices.insert(notice_by(Incarnation{1}, record));
  EXPECT_EQ(doubt(record, reports), kUntilHeard);
  record.begin_epoch();
  EXPECT_EQ(doubt(record, reports), kUntilHeard);
  record.confirmed = true;
  EXPECT_EQ(doubt(record, reports), kUnlessWitnessed);
  EXPECT_EQ(doubt(record, {named(2), named(3)}), kUntilHeard);
  EXPECT_EQ(doubt(record, {named(2), named(3), restarted(4)}), kUntilHeard);
}

TEST(Rivals, APrimaryNeedsOnlyOneSeatedProcessThatPromisedNobodyElse) {
  const ShardRecord record = shard_of(5, {"n2", "n3"});
  EXPECT_EQ(doubt(record, {named(1), named(2)}), kNone);
  EXPECT_EQ(doubt(record, {named(1), restarted(2)}), kUntilHeard);
  EXPECT_EQ(doubt(record, {named(1), named(4)}), kUntilHeard);
  NodeReport fenced = named(2);
  fenced.promised = {2, 22};
  EXPECT_EQ(doubt(record, {named(1), fenced}), kUntilHeard);
}

TEST(Rivals, ARemovedMemberIsASuspectUntilThePrimaryConfirmsTheRecord) {
  ShardRecord record = shard_of(4, {"n2", "n3"});
  must(record.remove_member("n4"));
  EXPECT_EQ(doubt(record, {named(2), named(3)}), kUntilHeard);
}

TEST(Rivals, ARemovalExcusesRestartsOnlyIfItDeclaredADiskLost) {
  ShardRecord record = shard_of(3, {"n2"});
  must(record.remove_member("n3"));
  EXPECT_EQ(doubt(record, {named(2), named(1)}), kNone);
  EXPECT_EQ(doubt(record, {named(2), restarted(1)}), kUntilHeard);
  record.departed_lost = true;
  EXPECT_EQ(doubt(record, {named(2), restarted(1)}), kNone);
}

TEST(Rivals, NodesThatAllRestartedMayHaveBeenLeftOut) {
  const ShardRecord record = shard_of(4, {"n2", "n3"});
  EXPECT_EQ(doubt(record, {restarted(1), restarted(2), named(3)}), kUnlessWitnessed);
  EXPECT_EQ(doubt(record, {restarted(1), restarted(2), restarted(3)}), kUntilHeard);
  EXPECT_EQ(doubt(record, {restarted(1), restarted(2), restarted(3)}, {"n4"}), kNone);
}

TEST(Rivals, AMemberOfEtcdThatRanOnClearsOnlyItsOwnMachine) {
  const ShardRecord record = shard_of(3, {"n2"});
  const std::vector reports{named(1), restarted(2)};
  EXPECT_EQ(restarts_beside({.members = {"n1", "n2"}}, true, record, reports), Restarts::kExcused);
  EXPECT_EQ(restarts_beside({.members = {"n1", "n3"}}, true, record, reports), Restarts::kSuspect);
  EXPECT_EQ(restarts_beside({}, false, record, reports), Restarts::kSuspect);
}

TEST(Rivals, TheLastReleasesRecordAllowsOneSuspectAndNoMore) {
  ShardRecord record = shard_of(4, {"n2", "n3"});
  record.confirmed = record.uses_notices = false;
  record.incarnations.erase("n4");
  EXPECT_EQ(doubt(record, {named(2), named(3), restarted(4)}), kNone);
  EXPECT_EQ(doubt(record, {named(2), named(3)}), kUntilHeard);
}

TEST(Rivals, WritesOnATimelineThatIsOnlyClaimedShowANewerRecord) {
  ShardRecord record = shard_of(3, {"n2"});
  record.claimed = {2, 22};
  const History first = History().branch(kFirst, Lsn());
  NodeReport node{.history = first.branch(record.claimed, Lsn(500)), .end = Lsn(501), .sound = true};
  EXPECT_FALSE(outdates(node, record) || has_forgotten_timeline(node, first, record));
  node.end = Lsn(900);
  EXPECT_TRUE(outdates(node, record) && has_forgotten_timeline(node, first, record));
}

}  // namespace
}  // namespace tideline
