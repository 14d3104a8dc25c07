#include "shard/flow.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace tideline {
namespace {

using enum Consumer::Kind;
constexpr double kMB = 1e6;

// A primary whose clients write all that they may, and consumers that each do a fixed rate.
class Flowing : public testing::Test {
 protected:
  struct Worker {
    Consumer consumer;
    double speed = 1000 * kMB;
    std::uint64_t step = 1;  // It shows its progress in these.
    double done = 0;
  };
  struct Outcome {
    double slowest = 1e18;  // The rates of single ticks.
    double fastest = 0;
  };

  Flowing() { run(5s); }

  Outcome run(Duration time) {
    constexpr Duration kTick = 5ms;
    Outcome outcome;
    for (const Instant end = at_ + time; at_ < end; at_ += kTick) {
      std::vector<Consumer> consumers;
      for (Worker* worker : workers_) {
        worker->done = std::min(saved_, worker->done + worker->speed * to_seconds(kTick));
        worker->consumer.position =
            Lsn(static_cast<std::uint64_t>(worker->done) / worker->step * worker->step);
        consumers.push_back(worker->consumer);
      }
      const auto limit = flow_.judge(at_, Lsn(static_cast<std::uint64_t>(saved_)), consumers);
      const double rate = std::min(offered_, limit ? limit->bytes_per_second : offered_);
      saved_ += rate * to_seconds(kTick);
      outcome = {std::min(outcome.slowest, rate), std::max(outcome.fastest, rate)};
    }
    return outcome;
  }
  [[nodiscard]] double seconds_behind(const Worker& worker) const {
    return (saved_ - worker.done) / worker.speed;
  }

  // The rate settles at the worker's, and stays level.
  void expect_held_to(const Worker& worker, double most_seconds_behind, double tolerance = 0.1) {
    run(60s);
    const Outcome later = run(60s);
    EXPECT_GT(later.slowest, worker.speed * (1 - tolerance));
    EXPECT_LT(later.fastest, worker.speed * (1 + tolerance));
    EXPECT_LT(seconds_behind(worker), most_seconds_behind);
  }

  Flow flow_{1s};
  Instant at_{1h};
  double offered_ = 300 * kMB;
  double saved_ = 0;
  Worker first_{{kReplay, "n2", {}, 2 * kMiB}};
  Worker second_{{kReplay, "n3", {}, 2 * kMiB}};
  Worker archive_{.consumer = {kArchive, "", {}, 256 * kMiB}, .step = 32 * kMiB};
  Worker checkpoints_{.consumer = {kCheckpoints, "n1", {}, 2560 * kMiB}, .step = 228 * kMiB};
  std::vector<Worker*> workers_{&first_, &second_, &archive_, &checkpoints_};
};

TEST_F(Flowing, KeepsASuccessorCloseHoweverSlowAllStandbysAre) {
  first_.speed = 20 * kMB;
  second_.speed = 5 * kMB;
  expect_held_to(first_, 1);
}

TEST_F(Flowing, ABarredStandbyIsNoSuccessor) {
  first_.speed = 20 * kMB;
  second_.consumer.may_lead = false;
  expect_held_to(first_, 1);
}

TEST_F(Flowing, ABarredStandbyHoldsNothingBack) {
  second_.speed = 250 * kMB;
  second_.consumer.may_lead = false;
  EXPECT_EQ(run(60s).slowest, offered_);
}

TEST_F(Flowing, AStandbyThatHasReturnedCountsAsSoonAsItIsCurrent) {
  second_.consumer.sound = false;
  second_.speed = 0;
  run(10s);
  second_.consumer.sound = true;
  second_.speed = 250 * kMB;
  offered_ = 150 * kMB;  // As for the deadline of its rejoin.
  while (saved_ - second_.done > 0.9 * offered_) run(10ms);
  offered_ = 300 * kMB;
  second_.consumer.current = true;
  run(10ms);
  second_.consumer.current = false;
  expect_held_to(second_, 6);
}

class FlowingToFour : public Flowing {
 protected:
  FlowingToFour() {
    workers_.insert(workers_.end(), {&third_, &fourth_});
    run(5s);
  }

  Worker third_{.consumer = {kReplay, "n4", {}, 2 * kMiB}, .done = saved_};
  Worker fourth_{.consumer = {kReplay, "n5", {}, 2 * kMiB}, .done = saved_};
};

TEST_F(FlowingToFour, WaitsForThreeThatFallBehindTogetherHoweverSlow) {
  second_.speed = third_.speed = fourth_.speed = 50 * kMB;
  expect_held_to(fourth_, 1.5);
}

TEST_F(FlowingToFour, NeverWaitsForTwoThatAreFarSlower) {
  third_.speed = fourth_.speed = 50 * kMB;
  EXPECT_EQ(run(60s).slowest, offered_);
}

TEST_F(FlowingToFour, NeverWaitsForThreeThatWereAway) {
  for (const bool back : {false, true}) {
    for (Worker* worker : {&second_, &third_, &fourth_}) {
      worker->consumer.sound = back;
      worker->speed = back ? 200 * kMB : 0;
    }
    EXPECT_EQ(run(10s).slowest, offered_);
  }
}

TEST_F(Flowing, WaitsForAStandbyThatIsSomewhatSlower) {
  second_.speed = 200 * kMB;
  expect_held_to(second_, 5);
}

TEST_F(Flowing, WaitsForAnArchiveThatIsSomewhatSlower) {
  archive_.speed = 200 * kMB;
  expect_held_to(archive_, 3, 0.15);
}

TEST_F(Flowing, WaitsForItsOwnCheckpoints) {
  checkpoints_.speed = 100 * kMB;
  expect_held_to(checkpoints_, 35, 0.4);
}

TEST_F(Flowing, NeverWaitsForOneThatIsFarSlowerOrStuck) {
  for (const double speed : {0.0, 10 * kMB, 120 * kMB}) {
    second_.speed = archive_.speed = speed;
    checkpoints_.speed = 0;
    EXPECT_EQ(run(60s).slowest, offered_) << speed;
    second_.speed = archive_.speed = 400 * kMB;
    EXPECT_EQ(run(200s).slowest, offered_) << "catching up after " << speed;
    EXPECT_LT(seconds_behind(second_), 0.1);
  }
}

TEST_F(Flowing, CountsAStandbyThatWasAwayOnlyOnceItHasCaughtUp) {
  second_.consumer.sound = false;
  second_.speed = 0;
  run(10s);
  second_.consumer.sound = true;
  second_.speed = 250 * kMB;
  EXPECT_EQ(run(10s).slowest, offered_);
  second_.speed = 600 * kMB;
  EXPECT_EQ(run(20s).slowest, offered_);
  second_.speed = 250 * kMB;
  expect_held_to(second_, 5);
}

TEST_F(Flowing, LetsAnArchiveThatChangedHandsCatchUpUnaided) {
  archive_.speed = 0;
  EXPECT_EQ(run(1900ms).slowest, offered_);
  archive_.speed = 380 * kMB;
  EXPECT_EQ(run(20s).slowest, offered_);
}

TEST_F(Flowing, LetsAShortStallPass) {
  second_.speed = archive_.speed = 0;
  EXPECT_EQ(run(1200ms).slowest, offered_);
  second_.speed = archive_.speed = 1000 * kMB;
  EXPECT_EQ(run(5s).slowest, offered_);
}

}  // namespace
}  // namespace tideline
