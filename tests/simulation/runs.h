// Runs each seed in a process of its own.
#pragma once

#include "base/logging.h"
#include "simulation/stage.h"

namespace tideline::simulation {

// The whole of a run, on the stage that is set.
[[noreturn]] void play_scenario();
[[noreturn]] void play_rollbacks();
[[noreturn]] void play_on_demand();
[[noreturn]] void play_rivals();
// Two years of a schedule with two repositories.
[[noreturn]] void play_years(std::chrono::days between_backups);
// Tells what a node logs, and ends the run at a crash that no fault explains.
void hear_report(Severity severity, std::string_view event, std::string_view message);

struct Runs {
  std::uint64_t first_seed = 1;
  std::uint64_t count = 1;
  std::size_t jobs = 1;
  bool tell_story = false;
  bool twice = false;        // A seed must then take the same course, with its memory laid out differently.
  std::uint64_t length = 1;  // In usual runs, for telling an endless loop.
  std::function<void()> play = play_scenario;

  // Until `hear` gives false.
  void run(const std::function<bool(const Verdict&)>& hear) const;
};

// Runs `script` as the first task of the world, on a machine that no fault reaches.
[[noreturn]] void direct(std::function<void()> script);

}  // namespace tideline::simulation
