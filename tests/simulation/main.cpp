#include <CLI/CLI.hpp>

#include "runtime/task.h"
#include "simulation/runs.h"

int main(int count, char** arguments) {
  using namespace tideline;  // NOLINT(google-build-using-namespace)
  simulation::Runs runs{.jobs = cpu_count()};
  std::uint64_t most_failures = 10;
  double seconds = 1e9;
  CLI::App program(
      "Runs shards of real nodes on simulated time, disks and network, and checks the five promises");
  program.add_option("--seed", runs.first_seed, "The first seed");
  program.add_option("--count", runs.count, "How many seeds");
  program.add_option("--jobs", runs.jobs, "How many at once")->check(CLI::PositiveNumber);
  program.add_option("--seconds", seconds, "Start no seed after this long");
  program.add_option("--failures", most_failures, "Start no seed after this many failures");
  program.add_flag("--story", runs.tell_story, "Print each fault, and each node's log");
  program.add_flag("--twice", runs.twice, "Check that each seed repeats exactly");
  program.add_flag_callback(
      "--rollbacks", [&] { runs.play = simulation::play_rollbacks; },
      "Roll each shard back, in place of the usual acts");
  program.add_flag_callback(
      "--on-demand", [&] { runs.play = simulation::play_on_demand; },
      "Restore each shard on demand before the usual acts");
  program.add_flag_callback(
      "--rivals", [&] { runs.play = simulation::play_rivals; },
      "Give each shard cause to doubt etcd, in place of the usual acts");
  program
      .add_option_function<int>(
          "--years",
          [&](int days) {
            runs.length = 30 / days;
            runs.play = [days] { simulation::play_years(std::chrono::days(days)); };
          },
          "Two years of a schedule, with so many days between backups")
      ->check(CLI::Range(1, 30));
  CLI11_PARSE(program, count, arguments);

  const Instant began = now();
  std::uint64_t seeds = 0;
  std::uint64_t failures = 0;
  std::map<std::string, std::uint64_t> totals;
  runs.run([&](const simulation::Verdict& verdict) {
    ++seeds;
    for (const auto& [what, times] : verdict.counts) totals[what] += times;
    if (!verdict.rule.empty()) {
      ++failures;
      fmt::print("seed {}: {}: {}\n", verdict.seed, verdict.rule, verdict.detail);
      std::fflush(stdout);
    }
    return failures < most_failures && to_seconds(now() - began) < seconds;
  });
  for (const auto& [what, times] : totals) fmt::print("{:>14} {}\n", times, what);
  fmt::print("{} of {} seeds failed, in {:.0f} s\n", failures, seeds, to_seconds(now() - began));
  return failures == 0 ? 0 : 1;
}
