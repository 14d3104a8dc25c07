#include "repair/plan.h"

#include "support/support.h"

namespace tideline {
namespace {

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};

using enum PagesToCopy;

// The node wrote timeline 1, and the primary left it at 100.
class Planning : public testing::Test {
 protected:
  RepairPlan with_log_to(std::uint64_t end, std::uint64_t lossy_timeline = 0) {
    facts_.log_end = Lsn(end);
    RepairFacts facts = facts_;
    if (lossy_timeline != 0) facts.breaks.add({.kind = Break::Kind::kLoss, .timeline = {lossy_timeline}});
    return plan_repair(facts);
  }

  History first_ = History().branch(kFirst, Lsn());
  RepairFacts facts_{
      .state = {.history = first_},
      .primary = {.history = first_.branch(kSecond, Lsn(100)), .log_end = Lsn(500), .saved = Lsn(400)}};
  ControlState& state_ = facts_.state;
  PrimaryFacts& primary_ = facts_.primary;
};

TEST_F(Planning, DoesTheLeastThatWillDo) {
  EXPECT_EQ(plan_repair(facts_).pages, kDiffering);
  EXPECT_FALSE(with_log_to(100).cuts);
  EXPECT_TRUE(with_log_to(101).cuts);
  EXPECT_EQ(with_log_to(101).pages, kNone);
  state_.ceiling = Lsn(101);
  EXPECT_EQ(with_log_to(101).pages, kDiverged);
}

TEST_F(Planning, ANodeFromBeforeARollbackResyncsThoughItsLogHasNotDiverged) {
  facts_.breaks.add({.kind = Break::Kind::kRestore, .timeline = kSecond});
  EXPECT_EQ(with_log_to(90).pages, kDiffering);
  EXPECT_FALSE(with_log_to(90).waits_for_record);
  state_.history = primary_.history;
  EXPECT_EQ(with_log_to(200).pages, kNone);
}

TEST_F(Planning, EveryNodeRewindsAfterTheRollbackOfARunningShard) {
  facts_.breaks.add({.kind = Break::Kind::kRollback, .timeline = kSecond});
  EXPECT_EQ(with_log_to(90, kSecond.number).pages, kDiverged)
      << "or it could lead before sequences have moved";
  state_.log_start = state_.redo = state_.ceiling = Lsn(200);
  state_.consistency_point = Lsn(300);
  EXPECT_EQ(with_log_to(300, kSecond.number).pages, kDiverged);
  EXPECT_TRUE(with_log_to(300, kSecond.number).follows_rollback);
  EXPECT_EQ(with_log_to(299, kSecond.number).pages, kDiffering) << "nothing names the pages that it copied";
}

TEST_F(Planning, ARestoredNodeResyncsIfItsRollbackWasUndone) {
  const Timeline restored{kSecond.number + 1, 77};
  state_.history = primary_.history.branch(restored, Lsn(200));
  primary_.history = primary_.history.branch({restored.number + 1, 78}, Lsn(300));
  EXPECT_EQ(with_log_to(200).pages, kNone);
  facts_.breaks.add({.kind = Break::Kind::kRestore, .timeline = restored});
  EXPECT_EQ(with_log_to(200).pages, kDiffering);
  state_.history = state_.history.branch({restored.number + 1, 79}, Lsn(210));
  EXPECT_EQ(with_log_to(220).pages, kDiffering) << "it has led since";
}

TEST_F(Planning, ATimelineWithTheNumberOfARollbackIsNotThatRollback) {
  state_.history = first_.branch({kSecond.number, 99}, Lsn(80));
  facts_.breaks.add({.kind = Break::Kind::kRollback, .timeline = kSecond});
  EXPECT_TRUE(with_log_to(90).follows_rollback);
  facts_.breaks.add({.kind = Break::Kind::kRestore, .timeline = kSecond});
  EXPECT_EQ(with_log_to(90).pages, kDiffering);
}

TEST_F(Planning, PagesThatWereCopiedFromALostTimelineOfTheSameNumberAreNotKept) {
  state_.condition = Condition::kRewinding;
  state_.promised = kSecond;
  EXPECT_EQ(with_log_to(120, kSecond.number).pages, kDiverged);
  state_.promised = {kSecond.number, 99};
  EXPECT_EQ(with_log_to(120, kSecond.number).pages, kDiffering);
}

TEST_F(Planning, AResyncResumesOnlyWhileItsPagesAreValid) {
  state_.condition = Condition::kResyncing;
  state_.resync_mark = {.pages = 5, .timeline = kFirst, .replay_start = Lsn(50), .newest = Lsn(100)};
  EXPECT_TRUE(with_log_to(90).resumes);
  state_.resync_mark->newest = Lsn(101);
  EXPECT_FALSE(with_log_to(90).resumes) << "a loss was accepted";
  state_.resync_mark->newest = Lsn(100);
  state_.condition = Condition::kUnusable;
  EXPECT_FALSE(with_log_to(90).resumes);
  state_.condition = Condition::kResyncing;
  state_.history = primary_.history;
  facts_.breaks.add({.kind = Break::Kind::kRestore, .timeline = kSecond});
  EXPECT_FALSE(with_log_to(90).resumes) << "the shard was rolled back";
}

TEST_F(Planning, AResumedResyncKeepsItsLogWhileThePrimaryCanContinueIt) {
  state_.condition = Condition::kResyncing;
  state_.resync_mark = {.pages = 5, .timeline = kFirst, .replay_start = Lsn(50), .newest = Lsn(100)};
  primary_.needed_by_others = Lsn(300);
  primary_.log_start = Lsn(40);
  EXPECT_EQ(with_log_to(90).log_from, Lsn(90));
  EXPECT_EQ(with_log_to(20).log_from, Lsn(50));
  primary_.log_start = Lsn(91);
  EXPECT_EQ(with_log_to(90).log_from, Lsn(300));
}

TEST_F(Planning, AnEmptyFolderClonesOnceTheFirstLogIsGone) {
  state_ = {};
  EXPECT_EQ(with_log_to(0).pages, kNone);
  primary_.log_start = Lsn(1);
  EXPECT_EQ(with_log_to(0).pages, kDiffering);
}

TEST_F(Planning, ARewindResumesUnlessItsPagesMayHaveBeenGivenUp) {
  state_.condition = Condition::kRewinding;
  state_.promised = kSecond;
  EXPECT_EQ(with_log_to(200, 2).pages, kDiverged);
  EXPECT_EQ(with_log_to(200, 3).pages, kDiffering);
}

TEST_F(Planning, AnAcceptedLossResyncsANodeWithoutItsLogFromTheFork) {
  state_.log_start = state_.redo = state_.ceiling = Lsn(150);
  EXPECT_EQ(with_log_to(200, 2).pages, kDiffering);
  EXPECT_EQ(with_log_to(200, 0).pages, kDiverged);  // Which refuses, since this is damage.
}

TEST_F(Planning, OnlyANodeWithNothingToLoseActsBeforeTheTimelineIsRecorded) {
  primary_.saved = Lsn(100);
  primary_.log_start = Lsn(50);
  EXPECT_FALSE(with_log_to(0).waits_for_record);
  state_.ceiling = Lsn(101);
  EXPECT_TRUE(with_log_to(101).waits_for_record);
  primary_.saved = Lsn(130);
  EXPECT_FALSE(with_log_to(101).waits_for_record);
}

TEST_F(Planning, AResyncNeverHoldsUpAnElectionThatCountsOnItsNode) {
  primary_.saved = Lsn(100);
  const auto waits = [&](ResyncCause cause) {
    return plan_repair({.state = state_, .log_end = Lsn(101), .primary = primary_, .resync = cause})
        .waits_for_record;
  };
  EXPECT_FALSE(waits(ResyncCause::kAsked));
  EXPECT_FALSE(waits(ResyncCause::kLogGone));
  state_.ceiling = Lsn(101);
  EXPECT_TRUE(waits(ResyncCause::kAsked));
}

TEST_F(Planning, AResyncThatWasAskedForFollowsARewindThatIsDue) {
  const auto first_step = [&] {
    return plan_repair(
               {.state = state_, .log_end = Lsn(101), .primary = primary_, .resync = ResyncCause::kAsked})
        .pages;
  };
  EXPECT_EQ(first_step(), kDiffering);
  state_.ceiling = Lsn(101);
  EXPECT_EQ(first_step(), kDiverged);
}

TEST_F(Planning, NoPlanMakesAStarvedPrimaryWaitForPages) {
  facts_.absence.emplace();
  primary_.needed_by_others = Lsn(400);
  EXPECT_EQ(with_log_to(100).pages, kChanged);
  primary_.starved = true;
  EXPECT_EQ(with_log_to(100).pages, kNone);
  state_.ceiling = Lsn(101);
  EXPECT_TRUE(with_log_to(101).log_first);
  facts_.resync = ResyncCause::kAsked;
  EXPECT_TRUE(with_log_to(101).log_first);
}

TEST_F(Planning, ASoundNodeThatLagsKeepsItsLogThroughAResync) {
  facts_.resync = ResyncCause::kAsked;
  primary_.needed_by_others = Lsn(300);
  EXPECT_EQ(with_log_to(100).log_from, Lsn(100));
  state_.condition = Condition::kUnusable;
  EXPECT_EQ(with_log_to(100).log_from, Lsn(300));
}

TEST_F(Planning, ANewLogStartsWhereTheOthersNeedItUnlessTheArchiveServesThem) {
  facts_.resync = ResyncCause::kAsked;
  primary_.needed_by_others = Lsn(40);
  EXPECT_EQ(with_log_to(0).log_from, Lsn(40));
  primary_.archived = Lsn(300);
  EXPECT_EQ(with_log_to(0).log_from, Lsn(300));
  EXPECT_EQ(with_log_to(100).log_from, Lsn(40));
}

}  // namespace
}  // namespace tideline
