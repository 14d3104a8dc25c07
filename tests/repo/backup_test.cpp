#include <gmock/gmock.h>

#include "repo/archive/claim.h"
#include "repo/fixture.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

TEST(Backup, TakenUnderLoadItRestoresToEveryLaterPoint) {
  Shard shard;
  shard.commit_many(1000);
  std::jthread load = shard.start_load();
  const BackupInfo backup = shard.back_up({.max_rate = 20 * kMiB, .checkpoint_spread = 50ms});
  load = {};
  const Lsn end = shard.commit_many(100);
  shard.archive_all();
  ASSERT_EQ(must(shard.plan({.lsn = backup.end})).backups.at(0).id, backup.id);
  for (std::uint64_t step = 0; step <= 4; ++step) {
    const Lsn target = backup.end + end.bytes_since(backup.end) * step / 4;
    EXPECT_TRUE(shard.restores({.lsn = target}, target));
  }
}

TEST(Backup, FromAStandby) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(300);
  std::jthread load = shard.start_load();
  const BackupInfo backup = shard.back_up({.max_rate = 40 * kMiB}, &shard.second);
  load = {};
  const Lsn end = shard.archive_all();
  EXPECT_TRUE(shard.restores({.backup = backup.id}, end));
}

TEST(Backup, ALaggingStandbyFirstCatchesUpWithWhatItMustCover) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(10);
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  const Lsn saved = shard.commit_many(10);
  const auto runner = shard.runner_on(shard.second);
  must(runner->start(must(BackupRequest::from_json(BackupRequest{.id = "b", .at_least = saved}.to_json()))));
  sleep_for(200ms);
  shard.second.follow(shard.first);
  EXPECT_EQ(must(runner->wait("b", {})).phase, Phase::kComplete);
  EXPECT_GE(shard.listed("b").end, saved);
}

TEST(Backup, AnIncrementalReadsAndStoresLittle) {
  Shard shard;
  shard.commit_many(2000);
  const BackupInfo full = shard.back_up();
  shard.commit_many(20, 4);
  const BackupInfo first = shard.back_up({.incremental = true});
  EXPECT_EQ(first.parent, full.id);
  EXPECT_LT(first.bytes * 20, full.bytes);
  EXPECT_LT(first.bytes_read * 5, full.bytes_read);

  std::jthread load = shard.start_load();
  shard.commit_many(50);
  const BackupInfo second = shard.back_up({.incremental = true, .max_rate = 40 * kMiB});
  load = {};
  const Lsn end = shard.archive_all();
  EXPECT_EQ(must(shard.plan()).backups.size(), 3);
  EXPECT_TRUE(shard.restores({}, end));
  EXPECT_TRUE(shard.restores({.lsn = second.end}, second.end));
}

TEST(Backup, AnIncrementalAfterACrashHasThePagesThatWereAlreadyOnDisk) {
  Shard shard;
  shard.commit_many(500);
  shard.back_up();
  const Lsn end = shard.commit_many(500);  // The small cache writes many out, with no checkpoint.
  shard.archiver.reset();
  shard.first.crash();
  shard.primary->lead();
  shard.start_archiver();
  shard.back_up({.incremental = true});
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Backup, BuildsOnNoChainThatHasLostAPiece) {
  for (const bool cut_short : {false, true}) {
    Shard shard;
    shard.commit_many(1000);
    const BackupInfo full = shard.back_up();
    shard.commit_many(5, 4);
    shard.back_up({.incremental = true});
    const Path piece = shard.root() / keys_in(shard.root(), full.id + "/pages/").back();
    must(cut_short ? replace_file(piece, "short") : remove_file(piece));
    const Lsn end = shard.commit_many(5, 4);
    EXPECT_EQ(shard.back_up({.incremental = true}).parent, "");
    EXPECT_TRUE(shard.restores({}, end));
  }
}

TEST(Backup, IsNotCompleteIfItsParentLostAPieceMeanwhile) {
  Shard shard;
  shard.commit_many(100);
  const BackupInfo full = shard.back_up();
  const ArmedFault lose_one("backup.after_pieces", [&] {
    return remove_file(shard.root() / keys_in(shard.root(), full.id + "/pages/").at(0));
  });
  EXPECT_EQ(shard.run_backup({.id = "b", .incremental = true}).phase, Phase::kFailed);
}

TEST(Backup, IsNotCompleteUntilItsLogIsArchived) {
  Shard shard;
  shard.archiver.reset();
  const Lsn end = shard.commit_many(100);
  const auto runner = shard.runner_on(shard.first, {.archive_patience = 20ms});
  must(runner->start({.id = "b"}));
  const BackupProgress stuck = must(runner->wait("b", {}));
  EXPECT_EQ(stuck.phase, Phase::kInterrupted);
  EXPECT_THAT(stuck.failure, HasSubstr("short of the end mark"));
  EXPECT_NE(shard.listed("b").state, BackupState::kComplete);

  shard.start_archiver();
  shard.back_up({.id = "b"});
  EXPECT_TRUE(shard.restores({.backup = "b"}, end));
}

TEST(Backup, FailsOverAGapInTheArchive) {
  Shard shard;
  shard.commit_many(50);
  const auto runner = shard.runner_on(shard.first);
  const Gate gate("backup.after_plan");
  must(runner->start({.id = "b"}));
  gate.await_visitor();
  shard.commit_many(5);
  shard.archive_all();
  const std::string lost = chunks_in(shard.root()).back();
  shard.commit_many(5);
  shard.archive_all();
  must(remove_file(shard.root() / lost));
  gate.open();
  EXPECT_THAT(must(runner->wait("b", {})).failure, HasSubstr("gap"));
  EXPECT_EQ(shard.listed("b").state, BackupState::kFailed);
}

TEST(Backup, CarriesOnFromAnotherNodeAfterAFailover) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(1500);
  {
    std::atomic<int> pieces = 0;
    const ArmedFault lost("backup.before_piece", [&]() -> Result<> {
      if (++pieces > 5) return fail(ErrorCode::kStopped, "deposed");
      return {};
    });
    EXPECT_EQ(shard.run_backup({.id = "b"}).phase, Phase::kInterrupted);
  }
  const auto kept = keys_in(shard.root(), "/pages/");
  EXPECT_EQ(kept.size(), 5);
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  shard.commit_many(300);
  const BackupInfo backup = shard.back_up({.id = "b"});
  EXPECT_EQ(backup.timeline.number, 2);
  EXPECT_EQ(keys_in(shard.root(), "/pages/").size(), (kPages + 31) / 32);
  EXPECT_TRUE(shard.restores({.lsn = backup.end, .backup = "b"}, backup.end));
}

TEST(Backup, DropsPiecesThatAForcedFailoverDiscarded) {
  Shard shard;
  shard.second.follow(shard.first);
  const Lsn fork = shard.commit_many(500);
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  {
    const ArmedFault lost = failing("backup.after_plan");
    shard.run_backup({.id = "b"});
  }
  shard.commit_many(100);
  {
    const ArmedFault lost = failing("backup.after_pieces");
    shard.run_backup({.id = "b"});
    shard.run_backup({.id = "wholly-past-the-fork"});
  }
  shard.forget_commits_past(fork);
  shard.lead(shard.second);
  must(claim(*shard.repository, shard.second.log->history(), {}));
  shard.commit_many(200);
  shard.back_up({.id = "b"});
  EXPECT_TRUE(shard.restores({.backup = "b"}, shard.archive_all()));
  EXPECT_THAT(shard.run_backup({.id = "wholly-past-the-fork"}).failure, HasSubstr("forced failover"));
}

void expect_no_backup_past_timeline_2(std::uint64_t restored_timeline) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(20);
  {
    const ArmedFault lost = failing("backup.after_plan");
    shard.run_backup({.id = "earlier"});
  }
  shard.commit_many(20);
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  const auto runner = BackupRunner::create(
      shard.repository,
      {.pages = &shard.second.cache->source(), .restored_timeline = [=] { return restored_timeline; }},
      kSmallPieces);
  for (const char* id : {"earlier", "later"})
    must(runner->start({.id = id, .at_least = shard.archive_all()}));
  EXPECT_THAT(must(runner->wait("earlier", {})).failure, HasSubstr("rolled back"));
  EXPECT_EQ(must(runner->wait("later", {})).phase, Phase::kComplete);
}

TEST(Backup, IsNotCarriedOnPastARollback) { expect_no_backup_past_timeline_2(2); }

TEST(Backup, IsNotCarriedOnPastARollbackThoughALaterOneWasUndone) { expect_no_backup_past_timeline_2(3); }

TEST(Backup, IsCarriedOnPastARollbackToItsOwnStartOnlyIfItIsFull) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(20);
  shard.back_up();
  const Lsn target = shard.commit_many(20);
  {
    const ArmedFault lost = failing("backup.after_plan");
    shard.run_backup({.id = "incremental", .incremental = true, .at_least = target});
    shard.run_backup({.id = "full", .at_least = target});
  }
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  ASSERT_EQ(shard.listed("incremental").start, shard.second.log->history().entries().back().start);
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.second.cache->source(), .restored_timeline = [] { return 2; }},
      kSmallPieces);
  for (const char* id : {"incremental", "full"}) must(runner->start({.id = id}));
  EXPECT_THAT(must(runner->wait("incremental", {})).failure, HasSubstr("rolled back"));
  EXPECT_EQ(must(runner->wait("full", {})).phase, Phase::kComplete);
}

TEST(Backup, WaitsOutARepositoryThatIsAway) {
  Shard shard;
  const Lsn end = shard.commit_many(200);
  shard.archive_all();
  const auto runner = shard.runner_on(shard.first);
  const Gate midway("backup.before_piece");
  must(runner->start({.id = "b"}));
  midway.await_visitor();
  must(rename_file(shard.root(), shard.dir.path() / "away"));
  midway.open();
  sleep_for(300ms);
  EXPECT_FALSE(must(runner->progress("b")).finished());
  must(rename_file(shard.dir.path() / "away", shard.root()));
  EXPECT_EQ(must(runner->wait("b", {})).phase, Phase::kComplete);
  EXPECT_TRUE(shard.restores({.backup = "b"}, end));
}

class BackupCutShort : public testing::TestWithParam<const char*> {};

TEST_P(BackupCutShort, IsCompleteOnlyIfItRestores) {
  Shard shard;
  const Lsn end = shard.commit_many(300);
  shard.archive_all();
  {
    const ArmedFault cut = failing(GetParam(), ErrorCode::kStopped);
    shard.run_backup({.id = "b"});
  }
  const auto backups = must(list_backups(*shard.repository, {}));
  const bool complete = !backups.empty() && backups[0].state == BackupState::kComplete;
  EXPECT_EQ(complete, GetParam() == std::string_view("backup.after_manifest"));
  EXPECT_EQ(shard.plan({.backup = "b"}).has_value(), complete);
  shard.back_up({.id = "b"});
  EXPECT_TRUE(shard.restores({.backup = "b"}, end));
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, BackupCutShort,
                         testing::Values("repo.store.before_rename", "repo.store.after_put",
                                         "backup.after_lease", "backup.after_plan", "backup.before_piece",
                                         "backup.after_pieces", "backup.before_manifest",
                                         "backup.after_manifest"));

TEST(Backup, AnAbandonedOneListsAsFailed) {
  Shard shard;
  shard.commit_many(100);
  auto runner = shard.runner_on(shard.first, {.lease = 200ms});
  must(runner->start({.id = "b", .max_rate = 1}));
  ASSERT_TRUE(eventually([&] { return must(runner->progress("b")).phase == Phase::kCopying; }));
  const auto first_leases = keys_in(shard.root(), "b/lease-");
  EXPECT_TRUE(eventually([&] { return keys_in(shard.root(), "b/lease-") > first_leases; }));
  runner.reset();
  EXPECT_TRUE(eventually([&] { return shard.listed("b").state == BackupState::kFailed; }));

  runner = shard.runner_on(shard.first, {});
  must(runner->start({.id = "b", .max_rate = 1}));
  EXPECT_TRUE(eventually([&] { return shard.listed("b").state == BackupState::kRunning; }));
}

TEST(Backup, ACancelledOneFailsForGood) {
  Shard shard;
  shard.commit_many(100);
  const auto runner = shard.runner_on(shard.first);
  must(runner->start({.id = "b", .max_rate = 1, .checkpoint_spread = 1h}));
  ASSERT_TRUE(eventually([&] { return must(runner->progress("b")).phase == Phase::kCopying; }));
  runner->cancel("b");
  EXPECT_EQ(must(runner->wait("b", {})).phase, Phase::kFailed);
  EXPECT_EQ(shard.listed("b").failure, "it was cancelled");
  EXPECT_EQ(shard.run_backup({.id = "b"}).phase, Phase::kFailed);
}

TEST(Backup, AFullRepositoryFailsIt) {
  Shard shard;
  shard.commit_many(100);
  const ArmedFault full = failing("backup.before_piece", ErrorCode::kDiskFull);
  EXPECT_EQ(shard.run_backup({.id = "b"}).phase, Phase::kFailed);
  EXPECT_EQ(shard.listed("b").state, BackupState::kFailed);
}

TEST(Backup, StopsWhileTheRepositoryHangs) {
  Shard shard;
  shard.archiver.reset();
  const Gate hang("repo.store");
  std::unique_ptr<BackupRunner> runner(shard.runner_on(shard.first).release());
  must(runner->start({.id = "b"}));
  hang.await_visitor();
  EXPECT_FALSE(must(runner->progress("b")).finished());
  runner.reset();
}

TEST(Backup, RefusesBadRequests) {
  Shard shard;
  const auto runner = shard.runner_on(shard.first);
  EXPECT_TRUE(fails_with(runner->start({.id = "../b"}), ErrorCode::kInvalid));
  for (const char* text : {"", "[]", R"({"id": 1})", R"({"id": "b", "checkpoint_spread_ns": -1})"}) {
    EXPECT_TRUE(fails_with(BackupRequest::from_json(text), ErrorCode::kInvalid)) << text;
  }
  shard.commit_many(10);
  for (const char* id : {"a", "b", "c"}) must(runner->start({.id = id, .max_rate = 1}));
  EXPECT_TRUE(fails_with(runner->start({.id = "d"}), ErrorCode::kConflict));
}

TEST(Backup, IsNotCompleteIfAPieceVanishedMeanwhile) {
  Shard shard;
  shard.commit_many(100);
  const ArmedFault lose_one("backup.after_pieces", [&] {
    return remove_file(shard.root() / keys_in(shard.root(), "/pages/").at(0));
  });
  EXPECT_NE(shard.run_backup({.id = "b"}).phase, Phase::kComplete);
  EXPECT_NE(shard.listed("b").state, BackupState::kComplete);
}

TEST(Backup, AHelperWhoseTaskStartsLateStillGetsAShare) {
  Shard shard;
  shard.commit_many(400);
  const auto helper = shard.runner_on(shard.first);
  std::atomic<int> shares = 0;
  const auto ask = [&](const std::string&, ByteView share, const std::stop_token& stop) {
    ++shares;
    return helper->help(share, stop);
  };
  const ArmedFault late("backup.helper_begins", [&]() -> Result<> {
    sleep_for(1s);  // The runner needs less for all the rest.
    return {};
  });
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.first.cache->source(), .ask_helper = ask}, kSmallPieces);
  must(runner->start({.id = "shared", .helpers = {"helper"}}));
  EXPECT_EQ(must(runner->wait("shared", {})).phase, Phase::kComplete);
  EXPECT_GT(shares, 0);
}

TEST(Backup, AHelperWhoseMountIsAwayLeavesItsShareToTheRunner) {
  Shard shard;
  shard.commit_many(400);
  shard.archive_all();
  const Path mount = shard.dir.path() / "mount";
  std::filesystem::create_directory_symlink(shard.root(), mount);
  RepositoryOptions place = shard.options;
  place.url = mount;
  BackupOptions options = kSmallPieces;
  options.lease = 10ms;
  options.patience = 24h;
  const auto helper =
      BackupRunner::create(must(Repository::open(place)), {.pages = &shard.first.cache->source()}, options);
  (void)helper->help({}, {});  // It connects.
  std::filesystem::remove(mount);
  std::atomic<int> given_back = 0;
  const auto ask = [&](const std::string&, ByteView share, const std::stop_token& stop) {
    Result<Bytes> stored = helper->help(share, stop);
    given_back += fails_with(stored, ErrorCode::kUnavailable) ? 1 : 0;
    return stored;
  };
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.first.cache->source(), .ask_helper = ask}, kSmallPieces);
  must(runner->start({.id = "shared", .helpers = {"helper"}}));
  EXPECT_TRUE(eventually([&] { return must(runner->progress("shared")).phase == Phase::kComplete; }));
  EXPECT_GT(given_back, 0);
}

}  // namespace
}  // namespace tideline::repo
