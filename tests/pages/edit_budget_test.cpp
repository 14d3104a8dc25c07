// How a node divides its cache between frames and pending edits, and which way edits leave.
#include "pages/edit_budget.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

constexpr std::size_t kCache = kGiB;
constexpr std::size_t kMost = kCache / 4 * 3;

class ANodesEdits : public testing::Test {
 protected:
  // Edits of 100 bytes fall evenly on so many pages, and the merger holds them at the mark.
  void run(double pages, double reads_a_byte_and_edit) {
    for (int round = 0; round < 200; ++round) {
      const std::size_t memory = budget_.merge_above();
      const std::size_t edits = budget_.step() / 100;
      const double chain = 1 + 2 * static_cast<double>(memory) / 100 / pages;
      const auto chains = static_cast<std::uint64_t>(static_cast<double>(edits) / chain);
      budget_.rebalance({budget_.step(), edits, chains, edits / 2 * stub_bytes_ / (all_stub_bytes_ + 1)},
                        reads_a_byte_and_edit * static_cast<double>(edits), memory);
    }
  }

  std::size_t stub_bytes_ = 0;
  std::size_t all_stub_bytes_ = 0;  // With those, half of all edits would need no read.
  EditBudget budget_{kCache,
                     kMost,
                     {[this] { return stub_bytes_; },
                      [this](std::size_t limit) { stub_bytes_ = std::min(limit, all_stub_bytes_); }}};
};

class APrimarysEdits : public ANodesEdits {
 protected:
  APrimarysEdits() { budget_.assume(EditBudget::Role::kPrimary, 0); }
};

class AStandbysEdits : public ANodesEdits {
 protected:
  AStandbysEdits() { budget_.assume(EditBudget::Role::kStandby, kMost); }
};

TEST_F(APrimarysEdits, TakeTheFramesThatSpareNoReads) {
  run(1e6, 0);
  EXPECT_GT(budget_.merge_above(), kMost / 8 * 7);
  EXPECT_LT(budget_.merge_above(), kMost);
}

TEST_F(APrimarysEdits, GiveThemBackWhenReadsCostMore) {
  run(1e6, 0);
  run(1e6, 10.0 / kCache);
  EXPECT_LT(budget_.merge_above(), kMost / 4);
}

TEST_F(APrimarysEdits, StopWhereAByteSparesAsManyWritesAsReads) {
  // An edit costs 1 / (1 + kM) writes, which falls by k / (1 + kM)² for a byte.
  constexpr double kK = 2 / 100.0 / 1e6;
  constexpr double kBest = 500e6;
  run(1e6, kK / (1 + kK * kBest) / (1 + kK * kBest));
  EXPECT_NEAR(static_cast<double>(budget_.merge_above()), kBest, kBest / 5);
}

TEST_F(APrimarysEdits, GainNothingFromMemoryWhereHardlyTwoMeet) {
  run(1e11, 0.01 / kCache);
  EXPECT_LT(budget_.merge_above(), kMost / 4);
}

TEST_F(APrimarysEdits, MakeWayForStubs) {
  run(1e6, 0);
  stub_bytes_ = kMost / 2;
  EXPECT_LT(budget_.merge_above(), kMost / 2);
  EXPECT_FALSE(budget_.has_room(kMost / 2));
}

TEST_F(APrimarysEdits, TakeTheMemoryOfStubsOnlyWhileThoseSpareLess) {
  all_stub_bytes_ = stub_bytes_ = kMost / 3;
  run(1e6, 0);
  EXPECT_EQ(stub_bytes_, all_stub_bytes_);
  run(1e6, 10.0 / kCache);
  EXPECT_EQ(stub_bytes_, kMost / 16);
  run(1e6, 0);
  EXPECT_EQ(stub_bytes_, all_stub_bytes_);
}

TEST_F(AStandbysEdits, LeaveRoomForAllStubsWhereThatCostsFewMerges) {
  all_stub_bytes_ = stub_bytes_ = kMost / 5;
  run(1.5e6, 0);
  EXPECT_EQ(stub_bytes_, all_stub_bytes_);
}

// With twice the data, they would add half to its merges.
TEST_F(AStandbysEdits, TakeTheMemoryOfStubsWhereItIsSmall) {
  all_stub_bytes_ = stub_bytes_ = kMost / 5 * 2;
  run(3e6, 0);
  EXPECT_EQ(stub_bytes_, kMost / 16);
}

TEST_F(AStandbysEdits, MakeWayForStubsAgainOnceItLeads) {
  all_stub_bytes_ = stub_bytes_ = kMost / 5 * 2;
  run(3e6, 0);
  budget_.assume(EditBudget::Role::kPrimary, budget_.merge_above());
  run(3e6, 0);
  EXPECT_EQ(stub_bytes_, all_stub_bytes_);
}

TEST_F(APrimarysEdits, AreShelvedWhileFullGroupsAreMerged) {
  const std::size_t memory = budget_.merge_above() + budget_.step();
  EXPECT_TRUE(budget_.approve({.bytes = 32 * 500, .pages = 32, .cost = 66}, memory));
  EXPECT_GT(budget_.shelving_limit(memory), 500);
  EXPECT_EQ(budget_.urgency(memory), Urgency::kBulk);
  EXPECT_EQ(budget_.urgency(memory + budget_.step()), Urgency::kCatchingUp);
  EXPECT_EQ(budget_.urgency(memory + 2 * budget_.step()), Urgency::kMiss);
}

TEST_F(APrimarysEdits, WaitForSpareTimeOnlyWhileTheyHaveRoom) {
  const std::size_t mark = budget_.merge_above();
  EXPECT_TRUE(budget_.may_wait(mark + budget_.step()));
  for (std::size_t memory = mark; budget_.may_wait(memory); memory += budget_.step() / 16) {
    ASSERT_TRUE(budget_.has_room(memory));
    ASSERT_NE(budget_.urgency(memory), Urgency::kMiss);
  }
}

TEST_F(APrimarysEdits, LeaveByWritesThatNeedNoReadWhereGroupsAreSparse) {
  const EditBudget::Merge sparse{.bytes = 3 * 100, .pages = 3, .cost = 12};
  EXPECT_FALSE(budget_.approve(sparse, budget_.merge_above() + 1));
  const std::size_t forced = budget_.merge_above();
  EXPECT_LT(budget_.shelving_limit(forced - 1), 50);
  EXPECT_TRUE(budget_.approve(sparse, forced + 1));
}

TEST(EditBudget, APromotionForcesNoMergeOnALargeCache) {
  EditBudget budget(kCache, kMost, {});
  budget.assume(EditBudget::Role::kStandby, kMost / 4 * 3);
  budget.assume(EditBudget::Role::kPrimary, kMost / 4 * 3);
  EXPECT_GE(budget.merge_above(), kMost / 4 * 3);
}

}  // namespace
}  // namespace tideline
