// When a log is flushed and shipped, in simulated time.
#include <gtest/gtest.h>

#include "log/log.h"
#include "runtime/simulated/machine.h"
#include "simulation/runs.h"

namespace tideline::simulation {
namespace {

constexpr std::uint64_t kPipelines = 200;

void commit_in_pipelines() {
  const auto control = must("open", Control::open("/node/data"));
  const auto log = must("open", Log::open(*control, {.buffer_bytes = 0}));
  must("start", log->start_timeline({1, 11}));
  const std::uint64_t before = log->statistics().flushes;
  for (std::uint64_t round = 0; round < kPipelines; ++round) {
    pass(20ms);
    for (int commit = 0; commit < 4; ++commit) {
      pass(20us);
      log->append(RecordKind::kCommit, "payment");
    }
    (void)log->saved().wait(log->end(), now());
    if (log->written().get() == log->end()) count("shipped at once");
    CHECK(log->flushed().wait(log->end()));
  }
  count("flushes", log->statistics().flushes - before);
  end_run();
}

TEST(Flush, APipelinesCommitsShareOneThatBeginsWhenTheyAreAwaited) {
  const auto play = [] {
    direct([] {
      Process& process = world().start_process(world().add_machine("node", "127.0.1.1"));
      world().scheduler.start(process, "node", commit_in_pipelines);
      pass(1h);
      broken("progress", "the commits were never flushed");
    });
  };
  Runs{.count = 4, .jobs = 1, .play = play}.run([](Verdict verdict) {
    EXPECT_EQ(verdict.rule, "") << verdict.detail;
    EXPECT_LT(verdict.counts["flushes"], kPipelines * 3 / 2);
    EXPECT_GT(verdict.counts["shipped at once"], kPipelines / 2);
    return true;
  });
}

}  // namespace
}  // namespace tideline::simulation
