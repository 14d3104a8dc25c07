#include "runtime/worker_balance.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

class Balance : public testing::Test {
 protected:
  static constexpr std::size_t kWorkers = 32;

  // Each worker is awake for its share of that time.
  void pass(Duration duration, const std::function<double(std::size_t)>& share_of) {
    for (const Instant end = time_ + duration; time_ < end; balance_.review(time_ += 10ms)) {
      for (std::size_t worker = 0; worker < kWorkers; ++worker) {
        balance_.note_awake(worker, time_);
        balance_.note_asleep(worker, time_ + std::chrono::duration_cast<Duration>(10ms * share_of(worker)));
      }
    }
  }
  void offer(double processors, Duration duration) {
    pass(duration, [&](std::size_t worker) {
      return worker < balance_.open() ? std::min(processors / static_cast<double>(balance_.open()), 1.0) : 0;
    });
  }

  Instant time_{1h};
  WorkerBalance balance_{kWorkers, time_};
};

TEST_F(Balance, OpensAllWorkersSoonIfTheLoadNeedsThemAndClosesThemLater) {
  offer(1, 1s);
  EXPECT_EQ(balance_.open(), WorkerBalance::kFewestOpen);
  offer(100, 250ms);
  EXPECT_EQ(balance_.open(), kWorkers);
  offer(0, 50ms);
  EXPECT_EQ(balance_.open(), kWorkers);
  offer(10, 1s);
  EXPECT_GT(balance_.open(), 11);
  EXPECT_LE(balance_.open(), 20);
  balance_.review(time_ += 1min);
  EXPECT_EQ(balance_.open(), WorkerBalance::kFewestOpen);
}

TEST_F(Balance, CountsWorkersThatNeverSleep) {
  for (std::size_t worker = 0; worker < balance_.open(); ++worker) balance_.note_awake(worker, time_);
  balance_.review(time_ + 1s);
  EXPECT_GT(balance_.open(), WorkerBalance::kFewestOpen);
}

TEST_F(Balance, MovesTasksToAnOpenWorkerUntilTheTwoAreAlike) {
  pass(1s, [](std::size_t worker) { return worker == 0 ? 1 : worker == 5 || worker >= 8 ? 0 : 0.5; });
  const std::size_t open = balance_.open();
  EXPECT_EQ(balance_.relieve(1, 4), std::nullopt);
  EXPECT_EQ(balance_.relieve(0, 4), 5);
  EXPECT_LT(balance_.relieve(0, 4).value_or(open), open);
  EXPECT_EQ(balance_.relieve(0, 4), std::nullopt);
}

TEST_F(Balance, OpensNoMoreWorkersThanThereAre) { EXPECT_EQ(WorkerBalance(2, time_).open(), 2); }

}  // namespace
}  // namespace tideline
