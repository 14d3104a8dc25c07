// A restore to a time or a name gives that place or is refused, whatever a clock says and whichever landmark
// is lost.
#include <gmock/gmock.h>

#include "repo/fixture.h"
#include "repo/upkeep/expire.h"
#include "repo/upkeep/inspection.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

std::string refusal_of(const Shard& shard, const RestoreTarget& target) {
  const auto plan = shard.plan(target);
  return plan ? "none" : plan.error().message;
}

// The backup's node is an hour behind the primary, and the last chunks before the backup have no commit.
class SlowBackupClock : public testing::Test {
 protected:
  SlowBackupClock() {
    commit_at(shard, {noon, noon + 10s, noon + 20s}, false);
    for (const char* name : {"a", "b"}) {
      shard.first.log->append(RecordKind::kRestorePoint, name);
      quiet = shard.archive_all();
    }
    shard.back_up();
    commit_at(shard, {noon + 40s}, false);
    must(expire(*shard.repository, 1, false, {}));
  }

  Shard shard;
  const WallTime noon = wall_now() + 1h;
  Lsn quiet;
};

TEST_F(SlowBackupClock, DoesNotMakeAnExpiredTimeRestorable) {
  EXPECT_THAT(refusal_of(shard, {.time = noon + 5s}), HasSubstr("lacks the log just before"));
  EXPECT_EQ(must(shard.plan({.time = noon + 30s})).target, quiet);
}

TEST_F(SlowBackupClock, DoesNotSetTheFirstRestorableTime) {
  const Inspection seen = must(Inspector().look(*shard.repository, Lsn(), 100, {}));
  const WallTime first = seen.times_of(seen.restorable().at(0)).first.value_or(WallTime());
  EXPECT_EQ(first, noon + 20s);
  EXPECT_TRUE(shard.plan({.time = first}));
}

// The primary's clock is ten minutes behind for a while, in which a backup is taken.
TEST(Times, ABackupHidesNoStepOfTheClock) {
  Shard shard;
  const WallTime began = wall_now();
  commit_at(shard, {began, began - 10min, began - 10min + 1s}, false);
  shard.back_up();
  const WallTime target = wall_now() + 1s;
  commit_at(shard, {began - 10min + 2s, began - 9min, target + 1min}, false);
  EXPECT_THAT(refusal_of(shard, {.time = target}), HasSubstr("clock was stepped"));
  must(remove_tree(shard.root() / "landmarks"));
  EXPECT_THAT(refusal_of(shard, {.time = target}), HasSubstr("clock was stepped"));
}

TEST(Times, NeitherExpiryNorThisMachinesClockExcusesAStep) {
  Shard shard;
  const WallTime behind = wall_now();  // By ten minutes, as the primary is after the step.
  commit_at(shard, {behind + 10min, behind, behind + 1s, behind + 2s, behind + 3s}, false);
  shard.back_up();
  commit_at(shard, {behind + 4s, behind + 1min}, false);
  EXPECT_THAT(refusal_of(shard, {.time = behind + 50s}), HasSubstr("clock was stepped"));
  ASSERT_GT(must(expire(*shard.repository, 1, false, {})).log_objects_removed, 2);
  EXPECT_THAT(refusal_of(shard, {.time = behind + 50s}), HasSubstr("clock was stepped"));
}

TEST(Times, ASlowElectionAfterTheLastCommitIsNoStep) {
  Shard shard;
  shard.back_up();
  shard.archive_all();
  const WallTime noon = wall_now() + 1h;
  shard.archiver.reset();
  shard.commit(kPages, noon);
  shard.first.log->append(RecordKind::kTimelineStart, bytes_of(noon + 10s));
  shard.start_archiver();
  const Lsn quiet = shard.archive_all();
  commit_at(shard, {noon + 20s}, false);
  const auto plan = shard.plan({.time = noon + 15s});
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_EQ(plan->target, quiet);
}

// The primary's clock shows a month later for a while. Nothing says which of its times were true.
class GrossStep : public testing::TestWithParam<bool> {
 protected:
  GrossStep() {
    commit_at(shard, {noon - 1s, noon}, false);
    before_the_leap = shard.archive_all();
    commit_at(shard, {noon + 720h, noon + 721h, noon}, GetParam());
    commit_at(shard, {noon + 1s, noon + 2s}, false);
    shard.back_up();
    commit_at(shard, {noon + 3s}, false);
    after_the_step = shard.archive_all();
    commit_at(shard, {noon + 4h}, false);
  }
  [[nodiscard]] std::string refusal() const { return refusal_of(shard, {.time = noon + 3h}); }
  [[nodiscard]] std::string advice_for_after() const {
    return fmt::format("right after it, use --to-lsn {}.", after_the_step);
  }

  Shard shard;
  const WallTime noon = wall_now();
  Lsn before_the_leap;
  Lsn after_the_step;
};

INSTANTIATE_TEST_SUITE_P(InOneChunkOrMany, GrossStep, testing::Bool());

TEST_P(GrossStep, IsRefusedWithThePositionByEachClock) {
  EXPECT_THAT(refusal(), HasSubstr(fmt::format("right before that step, use --to-lsn {};", before_the_leap)));
  EXPECT_THAT(refusal(), HasSubstr(advice_for_after()));
  EXPECT_THAT(refusal_of(shard, {.time = noon + 1min}), HasSubstr(advice_for_after()));
}

TEST_P(GrossStep, OutlivesExpiryUntilTheLogHasPassedTheTimeThatItLeft) {
  for (int run = 0; run < 2; ++run) {
    must(expire(*shard.repository, 1, false, {}));
    EXPECT_THAT(refusal(), HasSubstr(advice_for_after()));
  }
  commit_at(shard, {noon + 722h, noon + 723h}, false);
  shard.back_up();
  must(expire(*shard.repository, 1, false, {}));
  EXPECT_THAT(keys_in(shard.root(), "landmarks/"), testing::IsEmpty());
}

bool has_landmark(const Shard& shard) {
  return !must(shard.repository->list("landmarks", {})).objects.empty();
}

TEST(Times, APrimarySeesAStepThatNoCommitsSurround) {
  Shard shard;
  std::atomic<bool> ahead = true;
  std::atomic<int> looks = 0;
  Presence::Primary primary = primary_on(shard.first);
  primary.wall_clock = [&] { return wall_now() + (ahead ? 1h : 0h); };
  primary.log_end = [&] { return ++looks, shard.first.log->end(); };
  auto presence = shard.start_presence(primary);
  const WallTime began = wall_now();
  commit_at(shard, {began, began + 1h}, false);
  ASSERT_TRUE(eventually([&] { return looks > 1; }));
  ahead = false;
  ASSERT_TRUE(eventually([&] { return has_landmark(shard); }));
  presence.reset();
  commit_at(shard, {began + 2h}, false);
  must(store_pulse(*shard.repository,
                   {.history = primary.history, .count = 1'000'000, .time = began + 2h, .admitted = true},
                   {}));
  EXPECT_THAT(refusal_of(shard, {.time = began + 30min}), HasSubstr("clock was stepped"));
}

TEST(Times, APrimarySeesThatItsPredecessorWasAhead) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.archive_all();
  must(store_pulse(
      *shard.repository,
      {.history = shard.first.log->history(), .interval = 1ms, .time = wall_now() + 1h, .admitted = true},
      {}));
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  const auto presence = shard.start_presence(primary_on(shard.second));
  EXPECT_TRUE(eventually([&] { return has_landmark(shard); }));
}

TEST(Names, OneInLostLogStillCounts) {
  Shard shard;
  for (int day = 0; day < 2; ++day) {
    shard.commit_many(5);
    shard.archive_all();
    shard.first.log->append(RecordKind::kRestorePoint, "close");
    shard.archive_all();
  }
  const std::string second = chunks_in(shard.root()).back();
  shard.commit_many(5);
  shard.archive_all();
  must(remove_file(shard.root() / second));
  EXPECT_THAT(refusal_of(shard, {.name = "close"}), HasSubstr("lost or damaged"));
}

TEST(Names, AreFoundWithoutTheirLandmarks) {
  Shard shard;
  shard.commit_many(5);
  shard.first.log->append(RecordKind::kRestorePoint, "close");
  shard.archive_all();
  const auto kept = keys_in(shard.root(), "landmarks/");
  shard.commit_many(5);
  shard.first.log->append(RecordKind::kRestorePoint, "close");
  const Lsn audit = shard.first.log->append(RecordKind::kRestorePoint, "audit");
  shard.archive_all();
  for (const std::string& key : keys_in(shard.root(), "landmarks/")) {
    if (key != kept.at(0)) must(remove_file(shard.root() / key));
  }
  EXPECT_THAT(refusal_of(shard, {.name = "close"}), HasSubstr("several"));
  EXPECT_TRUE(shard.restores({.name = "audit"}, audit));
}

}  // namespace
}  // namespace tideline::repo
