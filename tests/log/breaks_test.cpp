#include "log/breaks.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using enum Break::Kind;

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};
constexpr Timeline kThird{3, 33};

TEST(Breaks, StayFewAndKeepTheNewestOfEachKind) {
  Breaks breaks;
  breaks.add({.kind = kRestore, .timeline = kSecond});
  for (std::uint64_t number = 3; number <= 100; ++number)
    breaks.add({.kind = kLoss, .timeline = {number, 1}});
  EXPECT_EQ(breaks.entries().size(), Breaks::kMostEntries);
  EXPECT_EQ(breaks.last_restore().timeline, kSecond);
  EXPECT_EQ(breaks.last_loss().timeline.number, 100);
}

TEST(Breaks, AHistoryWithALaterNumberCanStillHaveMissedARollback) {
  const History first = History().branch(kFirst, Lsn());
  const Break rollback{.kind = kRollback, .timeline = kSecond, .fork = Lsn(100)};
  EXPECT_TRUE(rollback.is_missed_by(first));
  EXPECT_TRUE(rollback.is_missed_by(first.branch({kSecond.number, 99}, Lsn(100))));
  EXPECT_TRUE(rollback.is_missed_by(first.branch(kThird, Lsn(200))));
  EXPECT_FALSE(rollback.is_missed_by(first.branch(kSecond, Lsn(100)).branch(kThird, Lsn(200))));
  EXPECT_FALSE(rollback.is_missed_by(first.branch(kThird, Lsn(100)))) << "it took the rollback's place";
  EXPECT_FALSE(Break().is_missed_by(first));
  EXPECT_FALSE(Break().is_missed_by(History()));
}

TEST(Breaks, TellWhetherALogWasGivenUpUnread) {
  Breaks breaks;
  EXPECT_FALSE(breaks.left_unread(kFirst, kFirst));
  breaks.add({.kind = kRollback, .timeline = kSecond, .all_read_of = kFirst});
  EXPECT_FALSE(breaks.left_unread(kFirst, kFirst));
  EXPECT_TRUE(breaks.left_unread(kFirst, {kSecond.number, 99})) << "the shard never knew that timeline";
  breaks.add({.kind = kAbandonment, .timeline = kThird});
  EXPECT_FALSE(breaks.left_unread(kSecond, kSecond));
  breaks.add({.kind = kLoss, .timeline = {4, 44}});
  EXPECT_TRUE(breaks.left_unread(kSecond, kSecond));
  EXPECT_TRUE(breaks.left_unread(kSecond, {5, 99})) << "a later number proves nothing";
  EXPECT_FALSE(breaks.left_unread({4, 44}, {4, 44}));
}

TEST(Breaks, ALossGetsItsForkFromTheNextRecordedTimeline) {
  Breaks breaks;
  breaks.add({.kind = kLoss, .timeline = kSecond});
  breaks.add({.kind = kLoss, .timeline = {4, 44}});
  breaks.note_fork(kThird, Lsn(100));
  EXPECT_EQ(breaks.entries().front().fork, std::nullopt);
  EXPECT_EQ(breaks.last_loss().fork, Lsn(100));
  EXPECT_EQ(breaks.count_losses(2, 4), 1);
}

TEST(Breaks, CountTheLossesThatAFullListMayHaveDropped) {
  Breaks breaks;
  breaks.add({.kind = Break::Kind::kRollback, .timeline = {2, 1}});
  for (std::uint64_t number = 3; number <= 100; ++number) breaks.add({.timeline = {number, 1}});
  EXPECT_EQ(breaks.count_losses(10, 100), 90);
  EXPECT_EQ(breaks.count_losses(10, 20), 10);
  EXPECT_EQ(breaks.count_losses(95, 100), 5);
  EXPECT_GE(breaks.count_losses(0, 100), 99);
}

}  // namespace
}  // namespace tideline
