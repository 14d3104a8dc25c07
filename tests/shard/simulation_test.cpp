// TIDELINE_SCHEDULES sets how many schedules run, and TIDELINE_FIRST_SEED where they start.
#include "shard/simulation.h"

#include <atomic>
#include <cstdlib>

#include "runtime/task.h"
#include "support/support.h"

namespace tideline::model {
namespace {

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : otherwise;
}

void run_schedules(Bequests bequests) {
  const std::uint64_t schedules = from_environment("TIDELINE_SCHEDULES", 3000);
  const std::uint64_t first = from_environment("TIDELINE_FIRST_SEED", 0);
  std::atomic<std::uint64_t> elections = 0;
  std::atomic<std::uint64_t> changes = 0;
  std::atomic<std::uint64_t> lost_disks = 0;
  std::atomic<std::uint64_t> twins = 0;
  const Result<> all = parallel_for("simulation", cpu_count(), schedules, [&](std::size_t index) -> Result<> {
    const Outcome outcome = run(first + index, Omission::kNone, bequests);
    if (outcome.violation) return fail(ErrorCode::kInvalid, "seed {}: {}", first + index, *outcome.violation);
    elections += outcome.elections;
    changes += outcome.sync_set_changes;
    lost_disks += outcome.lost_disks;
    twins += outcome.twins;
    return {};
  });
  ASSERT_TRUE(all) << all.error().message;
  fmt::print("{} schedules: {} elections, {} sync-set changes, {} lost disks, {} twins\n", schedules,
             elections.load(), changes.load(), lost_disks.load(), twins.load());
  EXPECT_GT(elections, 2 * schedules);
  EXPECT_GT(changes, schedules);
  EXPECT_GT(lost_disks, schedules / 8);
  EXPECT_GT(twins, schedules / 20);
}

TEST(Simulation, LosesNoSavedWriteAndAlwaysRecovers) { run_schedules(Bequests::kNone); }

TEST(Simulation, DoesSoWithBequestsToo) { run_schedules(Bequests::kLeft); }

struct Case {
  const char* name;
  Omission omission;
  std::uint64_t first_seed = 0;  // Spares the search where few schedules notice.
  Bequests bequests = Bequests::kNone;
};

class Omitting : public testing::TestWithParam<Case> {};

TEST_P(Omitting, IsCaught) {
  for (std::uint64_t seed = GetParam().first_seed; seed < 200'000; ++seed) {
    if (const Outcome outcome = run(seed, GetParam().omission, GetParam().bequests); outcome.violation) {
      fmt::print("seed {}: {}\n", seed, *outcome.violation);
      return;
    }
  }
  FAIL() << "no schedule noticed";
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, Omitting,
    testing::Values(Case{"RecordingBeforeCounting", Omission::kRecordingBeforeCounting},
                    Case{"WaitingBeforeDropping", Omission::kWaitingBeforeDropping},
                    Case{"CountingBothSetsInDoubt", Omission::kCountingBothSetsInDoubt},
                    Case{"StoppingAtAFence", Omission::kStoppingAtAFence},
                    Case{"ReportingInEveryState", Omission::kReportingInEveryState},
                    Case{"DistrustAfterRestart", Omission::kDistrustAfterRestart},
                    Case{"FlushingBeforeTrust", Omission::kFlushingBeforeTrust},
                    Case{"ReadingEtcdBeforeFollowing", Omission::kReadingEtcdBeforeFollowing},
                    Case{"PromisingByFollowing", Omission::kPromisingByFollowing, 35000},
                    Case{"RankingByTimeline", Omission::kRankingByTimeline},
                    Case{"RecordingBeforeSaving", Omission::kRecordingBeforeSaving},
                    Case{"ConfirmingReads", Omission::kConfirmingReads},
                    Case{"RecordingIncarnations", Omission::kRecordingIncarnations},
                    Case{"KeepingLogInAResync", Omission::kKeepingLogInAResync},
                    Case{"ReportingOwedLog", Omission::kReportingOwedLog},
                    Case{"BequeathingTheLastFlush", Omission::kBequeathingTheLastFlush, 0, Bequests::kLeft},
                    Case{"BequeathingOnlyWhenDead", Omission::kBequeathingOnlyWhenDead, 0, Bequests::kLeft}),
    [](const testing::TestParamInfo<Case>& test) { return test.param.name; });

}  // namespace
}  // namespace tideline::model
