#include <gtest/gtest.h>

#include "runtime/sanitizers.h"
#include "runtime/task.h"
#include "simulation/runs.h"
#include "simulation/shard.h"

namespace tideline::simulation {
namespace {

constexpr bool kSanitized = TIDELINE_ASAN || TIDELINE_TSAN;

// Gives the seeds' traces.
std::set<std::uint64_t> expect_to_pass(Runs runs) {
  runs.jobs = std::min<std::size_t>(cpu_count(), 4);
  std::set<std::uint64_t> traces;
  runs.run([&](const Verdict& verdict) {
    EXPECT_EQ(verdict.rule, "") << verdict.detail << "\nSee: tideline-simulate --story --seed "
                                << verdict.seed;
    traces.insert(verdict.trace);
    return true;
  });
  return traces;
}

TEST(Simulation, KeepsThePromises) {
  const Runs runs{.count = kSanitized ? 8 : 200};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

TEST(Simulation, RollsARunningShardBack) {
  const Runs runs{.count = kSanitized ? 3 : 40, .play = play_rollbacks};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

TEST(Simulation, KeepsThePromisesWhilePagesAreAbsent) {
  const Runs runs{.count = kSanitized ? 2 : 20, .play = play_on_demand};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

TEST(Simulation, KeepsRivalsApart) {
  const Runs runs{.count = kSanitized ? 2 : 24, .play = play_rivals};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

TEST(Simulation, KeepsWhatThePolicySaysForTwoYears) {
  const Runs runs{.play = [] { play_years(std::chrono::days(kSanitized ? 30 : 12)); }};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

void make_a_restore_point_in_a_stalled_repository() {
  Shard shard;
  const auto make = [&] {
    return shard.primary().ask<Lsn>(20min, [](Node& node) { return node.restore_point("point", {}); });
  };
  if (!eventually(kRecoveryTime, [&] { return !shard.record().primary.empty() && make().has_value(); }))
    broken("stuck", "{}", shard.describe());
  // A stall that begins before the point is stored fails the command in time, and one after its end does
  // nothing.
  for (int attempt = 0; attempt < 40; ++attempt) {
    pass(dice().between(1s, 2s));
    const Time began = true_time();
    const Task stall = start_task("stall", [&](const std::stop_token& stop) {
      if (sleep_for(dice().between(20ms, 400ms), stop)) shard.store->stalled_until = true_time() + 90s;
    });
    const Result<Lsn> made = make();
    stall.request_stop();
    if (made && true_time() > began + 90s) end_run();
    if (!made && made.error().message.contains("was stored")) must("a restore point", made);
    if (!made) pass(60s);
  }
  broken("stuck", "no restore point outlasted a stall");
}

TEST(Simulation, ConfirmsARestorePointThoughThatTakesMinutes) {
  const auto play = [] {
    divert_reports(hear_report);
    direct(make_a_restore_point_in_a_stalled_repository);
  };
  EXPECT_EQ(expect_to_pass({.play = play}).size(), 1);
}

TEST(Simulation, RepeatsASeedExactly) {
  const Runs runs{.first_seed = 1001, .count = kSanitized ? 2 : 20, .twice = true};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

}  // namespace
}  // namespace tideline::simulation
