#include <gtest/gtest.h>

#include "runtime/sanitizers.h"
#include "runtime/task.h"
#include "simulation/runs.h"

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

TEST(Simulation, RepeatsASeedExactly) {
  const Runs runs{.first_seed = 1001, .count = kSanitized ? 2 : 20, .twice = true};
  EXPECT_EQ(expect_to_pass(runs).size(), runs.count);
}

}  // namespace
}  // namespace tideline::simulation
