#include "repo/upkeep/expire.h"

#include <gmock/gmock.h>

#include "repo/archive/archive_index.h"
#include "repo/backup/manifest.h"
#include "repo/fixture.h"
#include "repo/restore/verify.h"
#include "repo/store/names.h"
#include "repo/upkeep/scheduler.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;

void expect_complete_backups_restore(Shard& shard) {
  const Lsn end = shard.archive_all();
  for (const BackupInfo& backup : must(list_backups(*shard.repository, {}))) {
    if (backup.state == BackupState::kComplete) {
      EXPECT_TRUE(shard.restores({.backup = backup.id}, end)) << backup.id;
    }
  }
}

TEST(Expire, KeepsTheNewestWithWhatTheyBuildOn) {
  Shard shard;
  take(shard, "old");
  take(shard, "old-child", true);
  take(shard, "full");
  take(shard, "child", true);
  const auto before = keys_in(shard.root());
  const Expiry rehearsed = must(expire(*shard.repository, 1, true, {}));
  EXPECT_EQ(keys_in(shard.root()), before);

  const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
  EXPECT_THAT(ids_of(expiry.removed), ElementsAre("old", "old-child"));
  EXPECT_EQ(expiry.bytes_removed, rehearsed.bytes_removed);
  EXPECT_GT(expiry.log_objects_removed, 0);
  EXPECT_THAT(keys_in(shard.root(), "old"), ElementsAre());
  EXPECT_THAT(ids_of(must(list_backups(*shard.repository, {}))), ElementsAre("full", "child"));
  expect_complete_backups_restore(shard);
  EXPECT_TRUE(fails_with(expire(*shard.repository, 0, false, {}), ErrorCode::kInvalid));
}

TEST(Expire, MakesRoomInAFullRepository) {
  Shard shard;
  take(shard, "old");
  take(shard, "old-child", true);
  take(shard, "new");
  for (const auto& [id, code] : {std::pair("failed", ErrorCode::kIo), {"stalled", ErrorCode::kStopped}}) {
    const ArmedFault cut = failing("backup.after_pieces", code);
    shard.run_backup({.id = id});
  }
  for (const std::string& lease : keys_in(shard.root(), "/lease-")) must(remove_file(shard.root() / lease));
  shard.archiver.reset();
  {
    const ArmedFault full("repo.store.before_rename", [&]() -> Result<> {
      return path_exists(shard.root() / "backups/old") ? fail(ErrorCode::kDiskFull, "full") : Result<>();
    });
    const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
    EXPECT_THAT(ids_of(expiry.removed),
                testing::UnorderedElementsAre("old", "old-child", "failed", "stalled"));
    EXPECT_GT(expiry.log_objects_removed, 0);
  }
  EXPECT_THAT(ids_of(must(list_backups(*shard.repository, {}))), ElementsAre("new"));
  Progress progress;
  const VerifyRequest request{.work_dir = shard.dir.path() / "copy"};
  EXPECT_THAT(must(verify(shard.repository, request, progress, {})).problems, ElementsAre());
}

TEST(Expire, TakesNoLogWithoutABackup) {
  Shard shard;
  const Lsn end = shard.commit_many(600);
  shard.archive_all();
  EXPECT_EQ(must(expire(*shard.repository, 1, false, {})).bytes_removed, 0);
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Expire, LeavesEnoughForTheNextPrimaryToFindTheEnd) {
  Shard shard;
  take(shard, "first");
  shard.archiver.reset();
  shard.first.crash();
  shard.lead(shard.first);
  take(shard, "second");
  must(expire(*shard.repository, 1, false, {}));
  EXPECT_EQ(keys_in(shard.root(), "history").size(), 1);
  const std::size_t chunks = chunks_in(shard.root()).size();
  shard.start_archiver();
  shard.archive_all();
  EXPECT_EQ(chunks_in(shard.root()).size(), chunks);
  expect_complete_backups_restore(shard);
}

TEST(Expire, HonoursARunningBackupsLease) {
  Shard shard;
  take(shard, "parent");
  shard.commit_many(20);
  const auto run_until = [&](const char* step) {
    const auto runner = shard.runner_on(shard.first, {.lease = 40s});
    const ArmedFault cut = failing(step);
    must(runner->start({.id = "slow", .incremental = true}));
    must(runner->wait("slow", {}));
  };
  run_until("backup.after_plan");
  take(shard, "newer");
  run_until("backup.after_lease");  // So that the lease has not lapsed on a slow machine.
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), ElementsAre());
  shard.back_up({.id = "slow"});
  expect_complete_backups_restore(shard);
}

TEST(Expire, AStalledBackupThatItRemovedNeverCompletes) {
  Shard shard;
  take(shard, "kept");
  const auto runner = shard.runner_on(shard.first);
  const Gate stall("backup.before_manifest");
  must(runner->start({.id = "stalled"}));
  stall.await_visitor();
  for (const std::string& lease : keys_in(shard.root(), "lease-")) must(remove_file(shard.root() / lease));
  must(shard.repository->put("backups/stalled/lease-0000000000000001-0000000000000001", "", {}));
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), ElementsAre("stalled"));
  stall.open();
  EXPECT_EQ(must(runner->wait("stalled", {})).phase, Phase::kFailed);
  EXPECT_EQ(shard.listed("stalled").state, BackupState::kFailed);
}

TEST(Expire, ALeaseFromTheFutureCountsOnlyWhileItIsRenewed) {
  Shard shard;
  take(shard, "kept");
  const auto runner = shard.runner_on(shard.first);
  {
    const ArmedFault cut = failing("backup.after_plan");
    must(runner->start({.id = "ahead"}));
    must(runner->wait("ahead", {}));
  }
  for (const std::string& lease : keys_in(shard.root(), "lease-")) must(remove_file(shard.root() / lease));
  const auto renew = [&] {
    must(
        shard.repository->put("backups/ahead/" + LeaseName{wall_now() + 5h, wall_now()}.to_string(), "", {}));
  };
  renew();
  EXPECT_EQ(shard.listed("ahead").state, BackupState::kFailed);
  const ArmedFault node("expire.watches_leases", [&]() -> Result<> { return renew(), Result<>(); });
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), ElementsAre());
}

TEST(Expire, ABrokenBackupDoesNotPushOutAWholeOne) {
  Shard shard;
  take(shard, "whole");
  take(shard, "broken");
  must(remove_file(shard.root() / keys_in(shard.root(), "broken/pages").at(0)));
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), ElementsAre());
  EXPECT_TRUE(shard.restores({.backup = "whole"}, shard.archive_all()));
}

TEST(Expire, CutShortAnywhereItLeavesOnlyWholeBackupsListed) {
  Shard shard;
  take(shard, "old");
  take(shard, "old-child", true);
  take(shard, "new");
  for (int allowed = 1;; allowed += 6) {
    std::atomic<int> calls = 0;
    const auto count = [&]() -> Result<> {
      if (++calls > allowed) return fail(ErrorCode::kUnavailable, "injected");
      return {};
    };
    const bool finished = [&] {
      const ArmedFault marks("repo.store.before_rename", count);
      const ArmedFault removals("expire.object", count);
      return expire(*shard.repository, 1, false, {}).has_value();
    }();
    expect_complete_backups_restore(shard);
    if (finished) break;
  }
  EXPECT_THAT(keys_in(shard.root(), "old"), ElementsAre());
}

TEST(Expire, SparesWhatARunningRestoreReads) {
  Shard shard;
  take(shard, "older");
  take(shard, "old");
  take(shard, "old-child", true);
  const Lsn target = shard.commit_many(20);
  take(shard, "new");
  {
    const Gate slow("restore.begun");
    const std::jthread restoring([&] { EXPECT_TRUE(shard.restores({.lsn = target}, target)); });
    slow.await_visitor();
    const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
    EXPECT_THAT(ids_of(expiry.removed), ElementsAre("older"));
    EXPECT_THAT(expiry.spared, ElementsAre(testing::HasSubstr("running restore")));
    slow.open();
  }
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), ElementsAre("old", "old-child"));
}

TEST(Expire, SparesARestoreThatBeginsWhileItDecides) {
  Shard shard;
  take(shard, "old");
  const Lsn target = shard.commit_many(20);
  take(shard, "new");
  const Gate slow("restore.begun");
  std::jthread restoring;
  {
    const ArmedFault late("expire.before_marks", [&]() -> Result<> {
      restoring = std::jthread([&] { EXPECT_TRUE(shard.restores({.lsn = target}, target)); });
      slow.await_visitor();
      return {};
    });
    EXPECT_TRUE(fails_with(expire(*shard.repository, 1, false, {}), ErrorCode::kConflict));
  }
  must(expire(*shard.repository, 1, false, {}));
  slow.open();
}

TEST(Expire, SparesAllForARunningVerification) {
  Shard shard;
  take(shard, "old");
  take(shard, "new");
  const auto expect_nothing_taken = [&]() -> Result<> {
    const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
    EXPECT_THAT(ids_of(expiry.removed), ElementsAre());
    EXPECT_LE(expiry.log_kept_from, shard.listed("old").start);
    return {};
  };
  const ArmedFault while_it_looks("verify.after_objects", [&]() -> Result<> {
    EXPECT_EQ(must(expire(*shard.repository, 1, false, {})).bytes_removed, 0);
    return {};
  });
  const ArmedFault while_it_restores("restore.begun", expect_nothing_taken);
  Progress progress;
  const VerifyRequest request{.target = {.backup = "old"}, .work_dir = shard.dir.path() / "copy"};
  EXPECT_THAT(must(verify(shard.repository, request, progress, {})).problems, ElementsAre());
}

TEST(Expire, SparesTheLogThatAReplicaNeeds) {
  Shard shard;
  take(shard, "old");
  const Lsn needed = shard.archive_all();
  Presence::Primary primary = primary_on(shard.first);
  primary.members_need = [needed] { return needed; };
  const auto presence = shard.start_presence(primary);
  ASSERT_TRUE(eventually([&] { return !must(read_pulses(*shard.repository, {})).empty(); }));
  take(shard, "new");
  const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
  EXPECT_THAT(ids_of(expiry.removed), ElementsAre("old"));
  EXPECT_EQ(expiry.log_kept_from, needed);
  EXPECT_TRUE(
      must(ArchiveIndex::open_timeline(*shard.repository, 0, {})).require(needed, shard.archive_all()));
}

TEST(Expire, OnScheduleKeepsItsWindowWhateverElseWasTaken) {
  Shard shard;
  for (const char* id : {"early", "1-scheduled", "manual-a", "2-scheduled", "manual-b", "manual-c"})
    take(shard, id);
  EXPECT_EQ(must(expire(*shard.repository, {2, 1h}, false, {})).bytes_removed, 0);
  EXPECT_THAT(ids_of(must(expire(*shard.repository, {2, 0s}, false, {})).removed), ElementsAre("early"));
}

// Both backups before the restart may be those of an original, and this shard its copy.
class Restarted : public testing::Test {
 protected:
  Restarted() {
    early = shard.commit_many(20);
    take(shard, "old");
    take(shard, "old-child", true);
    last = shard.commit_many(20);
    shard.archiver.reset();
    shard.first.crash();
    shard.lead(shard.first);
    take(shard, "own");
    take(shard, "newest");
  }

  [[nodiscard]] std::vector<std::string> removed_with(Duration grace, std::size_t backups = 1) const {
    Keep keep(backups);
    keep.grace = grace;
    return ids_of(must(expire(*shard.repository, keep, false, {})).removed);
  }
  void move_notes_to(WallTime time) const {
    for (const std::string& key : keys_in(shard.root(), "outdated/")) {
      const std::string moved = "outdated/" + numbered_name<1>({micros_of(time)}) + key.substr(key.find('-'));
      std::filesystem::rename(shard.root() / key, shard.root() / moved);
    }
  }

  Shard shard;
  Lsn early;
  Lsn last;
};

TEST_F(Restarted, KeepsWhatEarlierTimelinesLeftUntilTheGraceHasPassed) {
  EXPECT_THAT(removed_with(72h), ElementsAre("own"));
  move_notes_to(wall_now() - 71h);
  EXPECT_THAT(removed_with(72h), ElementsAre());
  EXPECT_TRUE(shard.restores({.lsn = last, .backup = "old-child"}, last));
  EXPECT_TRUE(shard.restores({.lsn = early}, early));

  move_notes_to(wall_now() - 73h);
  EXPECT_THAT(removed_with(72h), ElementsAre("old", "old-child"));
  EXPECT_FALSE(shard.plan({.lsn = early}));
  EXPECT_THAT(removed_with(72h), ElementsAre());
  EXPECT_THAT(keys_in(shard.root(), "outdated/"), ElementsAre());
}

TEST_F(Restarted, GivesAWholeGraceAgainToABackupThatWasWantedMeanwhile) {
  EXPECT_THAT(removed_with(72h, 2), ElementsAre());
  move_notes_to(wall_now() - 73h);
  EXPECT_THAT(removed_with(72h, 4), ElementsAre());
  EXPECT_THAT(removed_with(72h, 2), ElementsAre());
}

TEST_F(Restarted, CountsTheSchedulesWindowTowardsTheGrace) {
  take(shard, "0-scheduled");
  Keep keep(1, 1us);
  keep.grace = 1us;
  EXPECT_THAT(ids_of(must(expire(*shard.repository, keep, false, {})).removed), testing::Contains("old"));
}

TEST_F(Restarted, IsNotHeldUpByANoteFromTheFuture) {
  EXPECT_THAT(removed_with(72h), ElementsAre("own"));
  move_notes_to(wall_now() + 10'000h);
  EXPECT_THAT(removed_with(1us), ElementsAre());
  EXPECT_THAT(removed_with(1us), ElementsAre("old", "old-child"));
}

TEST_F(Restarted, ExpiriesThatKeepFailingTakeNoMoreRoom) {
  const auto fail_to_expire = [&] {
    const ArmedFault refused = failing("expire.before_marks", ErrorCode::kDenied);
    Keep keep(1);
    keep.grace = 72h;
    EXPECT_TRUE(fails_with(expire(*shard.repository, keep, false, {}), ErrorCode::kDenied));
    return keys_in(shard.root(), "outdated/");
  };
  const std::vector<std::string> first = fail_to_expire();
  EXPECT_EQ(fail_to_expire(), first);
  EXPECT_THAT(removed_with(72h), ElementsAre("own"));
  EXPECT_EQ(keys_in(shard.root(), "outdated/").size(), first.size() - 1);
}

TEST_F(Restarted, GivesNoGraceInAFullRepository) {
  EXPECT_THAT(removed_with(72h), ElementsAre("own"));
  shard.archiver.reset();
  const ArmedFault full = failing("repo.store.before_rename", ErrorCode::kDiskFull);
  EXPECT_THAT(removed_with(72h), ElementsAre("old", "old-child"));
}

// No turn falls due while the test runs.
ScheduleOptions yearly() { return {.every = 24h * 365, .at = wall_now().time_since_epoch() - 1h}; }

bool has_only_a_scheduled_backup(const Shard& shard) {
  const auto ids = must(list_backup_ids(*shard.repository, {}));
  const auto backups = must(list_backups(*shard.repository, {}));
  return ids.size() == 1 && backups.size() == 1 && backups[0].state == BackupState::kComplete &&
         backups[0].scheduled();
}

Scheduler::Policy fixed(const ScheduleOptions& schedule, std::optional<Keep> keep = {}) {
  return {[=] { return schedule; }, [=](const std::stop_token&) { return keep; }};
}

TEST(Schedule, TakesOneBackupATurnAcrossFailoversAndExpires) {
  Shard shard;
  shard.second.follow(shard.first);
  take(shard, "manual");
  const Scheduler::Policy schedule = fixed(yearly(), Keep(1, {}));
  {
    const ArmedFault cut = failing("backup.after_pieces");
    const auto runner = shard.runner_on(shard.first);
    const auto scheduler = Scheduler::start(shard.repository, *runner, schedule);
    ASSERT_TRUE(eventually([&] {
      return path_exists(shard.root() / "backups") && must(list_backups(*shard.repository, {})).size() == 2;
    }));
  }
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  const auto runner = shard.runner_on(shard.second);
  auto scheduler = Scheduler::start(shard.repository, *runner, schedule);
  ASSERT_TRUE(eventually([&] { return has_only_a_scheduled_backup(shard); }));

  const auto before = keys_in(shard.root(), "backups");
  scheduler.reset();
  {
    const Gate turn_ends("expire.after_log");
    scheduler = Scheduler::start(shard.repository, *runner, schedule);
    turn_ends.await_visitor();
  }
  scheduler.reset();
  EXPECT_EQ(keys_in(shard.root(), "backups"), before);
  expect_complete_backups_restore(shard);
}

TEST_F(Restarted, GivesTheGraceUpForAScheduledBackupThatHasNoRoom) {
  take(shard, "0-scheduled");
  Keep keep(1, {});
  keep.grace = 72h;
  const ArmedFault full("backup.after_pieces", [&]() -> Result<> {
    return path_exists(shard.root() / "backups/old") ? fail(ErrorCode::kDiskFull, "full") : Result<>();
  });
  const auto runner = shard.runner_on(shard.first);
  const auto scheduler = Scheduler::start(shard.repository, *runner, fixed(yearly(), keep));
  EXPECT_TRUE(eventually([&] {
    return has_only_a_scheduled_backup(shard) && !path_exists(shard.root() / "backups/0-scheduled");
  }));
}

TEST(Schedule, TakesATurnAgainThatAWrongClockTookEarly) {
  Shard shard;
  const ScheduleOptions schedule{.every = yearly().every, .at = yearly().at};
  const WallTime turn(std::chrono::floor<std::chrono::seconds>(schedule.at));
  take(shard, time_name(turn) + kScheduledSuffix);
  take(shard, time_name(turn - 24h * 365) + kScheduledSuffix);
  const auto runner = shard.runner_on(shard.first);
  const auto scheduler = Scheduler::start(shard.repository, *runner, fixed(schedule));
  EXPECT_TRUE(eventually([&] { return must(list_backups(*shard.repository, {})).size() == 3; }));
}

TEST(Schedule, DoesNotRepeatABackupThatWasCancelled) {
  Shard shard;
  shard.commit_many(20);
  const auto runner = shard.runner_on(shard.first);
  ScheduleOptions schedule = yearly();
  schedule.max_rate = 1;
  std::atomic<int> looks = 0;
  const auto scheduler =
      Scheduler::start(shard.repository, *runner, {.schedule = [&] { return ++looks, schedule; }});
  ASSERT_TRUE(eventually([&] { return !runner->running().empty(); }));
  const std::string id = runner->running().begin()->first;
  ASSERT_TRUE(eventually([&] { return must(runner->progress(id)).phase == Phase::kCopying; }));
  const int before = looks;
  runner->cancel(id);
  ASSERT_TRUE(eventually(
      [&] { return looks > before + 1 || must(list_backup_ids(*shard.repository, {})).size() > 1; }));
  EXPECT_THAT(must(list_backup_ids(*shard.repository, {})), ElementsAre(id));
}

TEST(Schedule, SpendsNoAttemptWhileItsCredentialsAreRefused) {
  Shard shard;
  shard.commit_many(20);
  shard.archive_all();
  std::atomic<bool> refused = false;
  std::atomic<bool> changed = false;
  const ArmedFault change("backup.after_plan", [&]() -> Result<> {
    if (!changed.exchange(true)) refused = true;
    return {};
  });
  const ArmedFault refusal("repo.store", [&]() -> Result<> {
    return refused ? fail(ErrorCode::kDenied, "wrong secret") : Result<>();
  });
  const auto runner = shard.runner_on(shard.first);
  Scheduler::Policy policy = fixed(yearly());
  policy.schedule = [&, schedule = yearly()] { return refused = false, schedule; };
  const Running<Scheduler> scheduler = Scheduler::start(shard.repository, *runner, policy);
  EXPECT_TRUE(eventually([&] {
    const auto backups = list_backups(*shard.repository, {});
    return backups && std::ranges::count(*backups, BackupState::kComplete, &BackupInfo::state) == 1;
  }));
}

TEST(Schedule, MakesEveryNthBackupFull) {
  Shard shard;
  shard.commit_many(20);
  const auto runner = shard.runner_on(shard.first);
  std::vector<bool> full;
  for (std::size_t turn = 1; turn <= 4; ++turn) {
    const auto scheduler =
        Scheduler::start(shard.repository, *runner,
                         fixed({.every = yearly().every, .at = yearly().at + turn * 1min, .full_every = 3}));
    ASSERT_TRUE(eventually([&] {
      return std::ranges::count(must(list_backups(*shard.repository, {})), BackupState::kComplete,
                                &BackupInfo::state) == std::ssize(full) + 1;
    }));
    full.push_back(must(list_backups(*shard.repository, {})).back().parent.empty());
  }
  EXPECT_THAT(full, ElementsAre(true, false, false, true));
}

}  // namespace
}  // namespace tideline::repo
