// Makes a test of a scripted scenario.
#pragma once

#include <gtest/gtest.h>

#include "runtime/sanitizers.h"
#include "simulation/runs.h"
#include "simulation/script.h"

namespace tideline::simulation {

// Plays `steps` with a few seeds. Each runs in a process of its own, so the steps check with broken(), must()
// and the script's own waits: a failed EXPECT there would go unseen. TIDELINE_STORY=3 plays only that seed,
// and tells its story. TIDELINE_SEEDS=100 plays so many.
inline void play_script(const Shape& shape, const std::function<void(Script&)>& steps) {
  const auto from_environment = [](const char* name, std::uint64_t otherwise) {
    const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoull(text) : otherwise;
  };
  const std::uint64_t told = from_environment("TIDELINE_STORY", 0);
  const std::uint64_t seeds = from_environment("TIDELINE_SEEDS", TIDELINE_ASAN || TIDELINE_TSAN ? 1 : 4);
  const auto play = [&] {
    divert_reports(hear_report);
    direct([&] {
      Script script(shape);
      steps(script);
      end_run();
    });
  };
  const Runs runs{.first_seed = std::max<std::uint64_t>(told, 1),
                  .count = told != 0 ? 1 : seeds,
                  .jobs = 2,
                  .tell_story = told != 0,
                  .play = play};
  runs.run([](const Verdict& verdict) {
    EXPECT_EQ(verdict.rule, "") << verdict.detail << "\nSee it with TIDELINE_STORY=" << verdict.seed;
    return true;
  });
}

}  // namespace tideline::simulation
