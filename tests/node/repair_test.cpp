#include "node/repair.h"

#include "support/support.h"

namespace tideline {
namespace {

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};

// The node wrote timeline 1, and the primary left it at 100.
class ChoosingARepair : public testing::Test {
 protected:
  Repair with_log_to(std::uint64_t end, std::uint64_t lossy_timeline = 0) const {
    return choose_repair(state_, Lsn(end), primary_, lossy_timeline);
  }

  ControlState state_{.history = History().branch(kFirst, Lsn())};
  PrimaryGreeting primary_{.history = state_.history.branch(kSecond, Lsn(100)), .log_end = Lsn(500)};
};

TEST_F(ChoosingARepair, DoesTheLeastThatWillDo) {
  EXPECT_EQ(with_log_to(100), Repair::kNone);
  EXPECT_EQ(with_log_to(101), Repair::kCut);
  state_.ceiling = Lsn(101);
  EXPECT_EQ(with_log_to(101), Repair::kRewind);
  EXPECT_EQ(choose_repair(state_, std::nullopt, primary_, 0), Repair::kResync);
}

TEST_F(ChoosingARepair, AnEmptyFolderClonesOnceTheFirstLogIsGone) {
  state_ = {};
  EXPECT_EQ(with_log_to(0), Repair::kNone);
  primary_.log_start = Lsn(1);
  EXPECT_EQ(with_log_to(0), Repair::kResync);
}

TEST_F(ChoosingARepair, ARewindResumesUnlessItsPagesMayHaveBeenGivenUp) {
  state_.condition = Condition::kRewinding;
  state_.promised = kSecond;
  EXPECT_EQ(with_log_to(200, 2), Repair::kRewind);
  EXPECT_EQ(with_log_to(200, 3), Repair::kResync);
}

TEST_F(ChoosingARepair, AnAcceptedLossResyncsANodeWithoutItsLogFromTheFork) {
  state_.log_start = state_.redo = state_.ceiling = Lsn(150);
  EXPECT_EQ(with_log_to(200, 2), Repair::kResync);
  EXPECT_EQ(with_log_to(200, 0), Repair::kRewind);  // Which refuses, since this is damage.
}

TEST_F(ChoosingARepair, ATimelineIsRecordedOnceItsStartIsSaved) {
  primary_.saved = Lsn(100);
  EXPECT_FALSE(is_recorded(primary_));
  primary_.saved = Lsn(130);
  EXPECT_TRUE(is_recorded(primary_));
}

}  // namespace
}  // namespace tideline
