#include "node/parts/standing.h"
#include "support/fuzz.h"

#include <future>

#include "node/common/lender.h"
#include "node/peers/messages.h"
#include "runtime/task.h"
#include "support/support.h"

namespace tideline {
namespace {

constexpr Timeline kFirst{1, 11};
constexpr Timeline kSecond{2, 22};

TEST(Standing, ANewerPromiseStopsTheTurnBeforeItReturns) {
  Standing standing("n2", [](NodeReport&) {});
  standing.promise(kFirst, "n1");
  const Turn turn = *standing.begin_turn();
  bool acknowledging = true;
  const std::stop_callback fence(turn.stop, [&] { acknowledging = false; });
  standing.promise(kFirst, "n1");
  EXPECT_TRUE(acknowledging);
  standing.promise(kSecond, "n3");
  EXPECT_FALSE(acknowledging);
  standing.promise(kFirst, "n1");
  EXPECT_EQ(standing.begin_turn()->leader, "n3");
  EXPECT_TRUE(fails_with(standing.begin_own_turn(kFirst), ErrorCode::kConflict));
}

TEST(Standing, IsTrustedByWhatItFlushedOnTheSameConnection) {
  Standing standing("n2", [](NodeReport&) {});
  Watermark flushed(Lsn(50));
  standing.set_following(flushed, Lsn(100));
  standing.set_activity(Standing::Activity::kIdle);
  flushed.raise(Lsn(100));
  EXPECT_FALSE(standing.report().trusted);
  standing.set_following(flushed, Lsn(200));
  flushed.raise(Lsn(200));
  standing.set_activity(Standing::Activity::kIdle);
  EXPECT_TRUE(standing.report().trusted);
}

TEST(Standing, AnOrderIsAnsweredWhenTheNodeStops) {
  Standing standing("n2", [](NodeReport&) {});
  auto outcome = must(standing.order(Mandate::kTakeOver));
  EXPECT_TRUE(fails_with(standing.order(Mandate::kTakeOver), ErrorCode::kConflict));
  standing.close();
  EXPECT_TRUE(fails_with(outcome.get(), ErrorCode::kStopped));
  EXPECT_FALSE(standing.begin_turn());
}

TEST(Standing, AnAcceptedLossEndsACampaignButNotAReign) {
  Standing standing("n2", [](NodeReport&) {});
  const Turn turn = *standing.begin_turn();
  standing.set_activity(Standing::Activity::kLeading);
  EXPECT_TRUE(fails_with(standing.order(Mandate::kAcceptDataLoss), ErrorCode::kConflict));
  standing.set_activity(Standing::Activity::kCampaigning);
  EXPECT_TRUE(fails_with(standing.order(Mandate::kTakeOver), ErrorCode::kConflict));
  EXPECT_FALSE(turn.stop.stop_requested());
  EXPECT_TRUE(standing.order(Mandate::kAcceptDataLoss));
  EXPECT_TRUE(turn.stop.stop_requested());
}

TEST(Lender, WithdrawingRecallsLoansAndWaitsForThem) {
  int item = 0;
  Lender<int> lender;
  EXPECT_FALSE(lender.borrow());
  lender.offer(item);
  std::promise<void> borrowed;
  const Task borrower = start_task("borrower", [&](const std::stop_token&) {
    const auto loan = lender.borrow();
    borrowed.set_value();
    sleep_for(1h, loan.recalled());
    *loan = 1;
  });
  borrowed.get_future().wait();
  lender.withdraw();
  EXPECT_EQ(item, 1);
  EXPECT_FALSE(lender.borrow());
}

TEST(Messages, AReportSurvivesEncodingAndNoPrefixOfItDecodes) {
  const NodeReport report{.name = "n1",
                          .promised = kSecond,
                          .history = History().branch(kFirst, Lsn()),
                          .end = Lsn(9),
                          .ceiling = Lsn(5),
                          .trusted = true,
                          .serving = true,
                          .start = Lsn(1),
                          .replayed = Lsn(2),
                          .archived = Lsn(3),
                          .record_generation = 8};
  for (const FeatureLevel reader : {FeatureLevel::kRelease6, kOwnLevel}) {
    const Bytes bytes = encode(report, reader);
    EXPECT_EQ(must(decode_report(bytes)), report);
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(decode_report(bytes.substr(0, size)));
  }
}

// A field that one form forgot would decide elections differently in a shard of two releases.
TEST(Messages, BothFormsOfAReportCarryTheSameFields) {
  const Bytes old = encode(NodeReport{.name = "n1"}, FeatureLevel::kRelease6);
  int tried = 0;
  for (std::size_t place = 0; place < old.size(); ++place) {
    Bytes changed = old;
    changed[place] = static_cast<char>(changed[place] + 1);
    const auto report = decode_report(changed);
    if (!report) continue;
    ++tried;
    EXPECT_EQ(must(decode_report(encode(*report))), *report) << place;
  }
  EXPECT_GT(tried, 150);
  const NodeReport with_lists{.name = "n1",
                              .withdrawn = {"n2"},
                              .needs = {{"n3", Lsn(4)}},
                              .behind = {"n4"},
                              .vitals = {.symptom = Symptom{Resource::kNetwork, 2s, 1s, {}, true, true}},
                              .inheritance = {kFirst, {Incarnation{5}}},
                              .level = kOwnLevel};
  EXPECT_EQ(must(decode_report(encode(with_lists))), with_lists);
}

TEST(Messages, WhateverDecodesSurvivesAnotherTrip) {
  const NodeReport plain{.name = "n1", .history = History().branch(kFirst, Lsn()).branch(kSecond, Lsn(9))};
  const std::array reports{encode(plain), encode(plain, FeatureLevel::kRelease6)};
  const Bytes fence = encode(Fence{kSecond, "n2"});
  const Bytes range = encode(LogRequest{Lsn(1), Lsn(2)});
  std::mt19937_64 random(1);
  for (int round = 0; round < 50'000; ++round) {
    for (const Bytes& report : reports) {
      if (const auto decoded = decode_report(mutate(report, random))) {
        ASSERT_EQ(must(decode_report(encode(*decoded))), *decoded);
      }
    }
    if (const auto decoded = decode_fence(mutate(fence, random))) {
      ASSERT_EQ(must(decode_fence(encode(*decoded))).claimant, decoded->claimant);
    }
    const Bytes damaged = mutate(range, random);
    ASSERT_EQ(decode_log_request(damaged).has_value(), damaged.size() == range.size());
  }
}

}  // namespace
}  // namespace tideline
