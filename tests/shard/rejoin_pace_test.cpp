#include "shard/rejoin_pace.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>

namespace tideline {
namespace {

constexpr double kMB = 1e6;
constexpr Duration kDeadline = 300s;

// A primary whose clients write all that they may, and a standby that returns far behind.
class Rejoining : public testing::Test {
 protected:
  struct Outcome {
    std::optional<Duration> took;
    double slowest = 1e18;
    Duration held{};
    bool was_late = false;
  };

  Outcome run(double gap, Duration longest = 4 * kDeadline) {
    constexpr Duration kTick = 20ms;
    double saved = gap;
    double replayed = 0;
    Outcome outcome;
    for (Duration time{}; time < longest; time += kTick) {
      const double work = intake_(time) * to_seconds(kTick);
      const double on_log = std::min(saved - replayed, work);
      replayed += on_log;
      standby_.lacking_bytes -= std::min(standby_.lacking_bytes, static_cast<std::uint64_t>(work - on_log));
      standby_.replayed = Lsn(static_cast<std::uint64_t>(replayed));
      standby_.current = saved - replayed < 0.75 * offered_(time);
      const RejoinOutlooks outlooks =
          pace_.judge(Instant(1h) + time, Lsn(static_cast<std::uint64_t>(saved)), std::array{standby_});
      if (outlooks.empty()) {
        outcome.took = time;
        break;
      }
      last_ = outlooks.at("n2");
      const double rate = std::min(offered_(time), last_.most_bytes_per_second.value_or(1e18));
      if (rate < offered_(time)) outcome.held += kTick;
      outcome.slowest = std::min(outcome.slowest, rate);
      outcome.was_late |= last_.late;
      saved += rate * to_seconds(kTick);
    }
    return outcome;
  }

  using Rate = std::function<double(Duration)>;
  static Rate steady(double megabytes) {
    return [=](Duration) { return megabytes * kMB; };
  }

  RejoinPace pace_{{kDeadline, 0.5}};
  Returner standby_{.node = "n2", .stream = 1};
  Rate offered_ = steady(300);
  Rate intake_ = steady(600);
  RejoinOutlook last_;
};

TEST_F(Rejoining, OneThatIsInTimeAnywayHoldsNothingBack) {
  const Outcome outcome = run(60'000 * kMB);
  EXPECT_LT(outcome.took.value_or(1h), kDeadline);
  EXPECT_EQ(outcome.held, Duration());
}

TEST_F(Rejoining, OneThatIsSlowerThanTheLogMeetsTheDeadlineAndCostsNoMoreThanThatTakes) {
  intake_ = steady(280);
  const Outcome outcome = run(3000 * kMB);
  EXPECT_LT(outcome.took.value_or(1h), kDeadline);
  EXPECT_GT(outcome.slowest, 255 * kMB);
  EXPECT_FALSE(outcome.was_late);
}

TEST_F(Rejoining, OneThatIsCurrentButLacksPagesIsWholeInTime) {
  intake_ = steady(310);
  standby_.lacking_bytes = 20'000'000'000;
  const Outcome outcome = run(0);
  EXPECT_EQ(standby_.lacking_bytes, 0U);
  EXPECT_LT(outcome.took.value_or(1h), kDeadline);
  EXPECT_GT(outcome.slowest, 200 * kMB);
}

TEST_F(Rejoining, TheDeadlineHoldsThoughReplayStallsAndSlowsDown) {
  intake_ = [](Duration time) { return time % 10s < 3s ? 0 : (time < 100s ? 450 : 380) * kMB; };
  const Outcome outcome = run(6000 * kMB);
  EXPECT_LT(outcome.took.value_or(1h), kDeadline);
  EXPECT_GE(outcome.slowest, 149 * kMB);
}

TEST_F(Rejoining, TheFloorComesBeforeTheDeadlineAndDoesNotSinkWithTheHeldRate) {
  intake_ = steady(250);
  const Outcome outcome = run(40'000 * kMB);
  EXPECT_GT(outcome.took.value_or(1h), kDeadline);
  EXPECT_LT(outcome.took.value_or(1h), 2 * kDeadline);
  EXPECT_NEAR(outcome.slowest, 150 * kMB, kMB);
  EXPECT_TRUE(outcome.was_late);
}

TEST_F(Rejoining, OneThatTheFloorCannotHelpSoonHoldsNothingBackAndIsCalledLate) {
  intake_ = steady(155);
  const Outcome outcome = run(10'000 * kMB);
  EXPECT_EQ(outcome.held, Duration());
  EXPECT_TRUE(last_.late);
  EXPECT_FALSE(last_.left);
}

TEST_F(Rejoining, OneIsNoLongerCalledLateOnceALowerLoadLetsItMeetTheDeadline) {
  intake_ = steady(155);
  offered_ = [](Duration time) { return (time < 40s ? 300 : 10) * kMB; };
  EXPECT_TRUE(run(20'000 * kMB, 120s).was_late);
  EXPECT_LT(120s + last_.left.value_or(1h), kDeadline);
  EXPECT_FALSE(last_.late);
}

TEST_F(Rejoining, OneThatStopsReleasesTheClients) {
  intake_ = [](Duration time) { return time < 100s ? 280 * kMB : 0; };
  EXPECT_LT(run(3000 * kMB).held, 100s);
}

TEST_F(Rejoining, OneThatLimpsOrIsBarredHoldsNothingBack) {
  intake_ = steady(280);
  standby_.may_hold_back = false;
  EXPECT_EQ(run(3000 * kMB).held, Duration());
}

TEST_F(Rejoining, ALightLoadIsNotHeldBackForAHugeGap) {
  offered_ = steady(10);
  const Outcome outcome = run(240'000 * kMB);
  EXPECT_EQ(outcome.held, Duration());
  EXPECT_TRUE(outcome.was_late);
}

TEST_F(Rejoining, TheTimeLeftIsForecast) {
  (void)run(30'000 * kMB, 10s);
  EXPECT_NEAR(to_seconds(last_.left.value_or(0s)), 90, 1);
}

TEST_F(Rejoining, AnotherRejoinBeginsOnlyWhereFlowControlCannotHelp) {
  const auto is_rejoining = [this] {
    return !pace_.judge(Instant(1h), Lsn(9), std::array{standby_}).empty();
  };
  standby_.current = true;
  EXPECT_FALSE(is_rejoining());
  standby_.current = false;
  EXPECT_FALSE(is_rejoining());
  const Returner lagging = standby_;
  for (const auto begin : {+[](Returner& standby) { standby.excused = true; },
                           +[](Returner& standby) { standby.lacking_bytes = 1; },
                           +[](Returner& standby) { ++standby.stream; }}) {
    begin(standby_);
    EXPECT_TRUE(is_rejoining());
    (standby_ = lagging).current = true;
    EXPECT_FALSE(is_rejoining());
    standby_.current = false;
  }
}

}  // namespace
}  // namespace tideline
