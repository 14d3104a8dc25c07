#include <gmock/gmock.h>

#include "repo/archive/claim.h"
#include "repo/fixture.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

std::string refusal(const Result<RestorePlan>& plan) { return plan ? "it succeeded" : plan.error().message; }

TEST(Restore, FromTheArchiveAlone) {
  Shard shard;
  const Lsn middle = shard.commit_many(200);
  const Lsn end = shard.commit_many(200);
  shard.archive_all();
  EXPECT_TRUE(must(shard.plan()).backups.empty());
  EXPECT_TRUE(shard.restores({}, end));
  EXPECT_TRUE(shard.restores({.lsn = middle}, middle));
  EXPECT_EQ(must(shard.plan({.lsn = middle + 1})).target, middle);
  EXPECT_THAT(refusal(shard.plan({.lsn = end + 1})), HasSubstr("the archive ends at"));
}

TEST(Restore, ToATimeInclusive) {
  Shard shard;
  shard.commit_many(100);
  shard.back_up();
  const WallTime noon = wall_now() + 1h;
  const Lsn before = shard.commit(kPages, noon - 1us);
  shard.commit(kPages, noon);
  const Lsn at = shard.commit(kPages, noon);
  shard.commit(kPages, noon + 1s);
  shard.commit(kPages, noon - 1ms);  // It took its time earlier, but its place in the log later.
  shard.archive_all();
  EXPECT_TRUE(shard.restores({.time = noon}, at));
  EXPECT_TRUE(shard.restores({.time = noon - 1us}, before));
  EXPECT_THAT(refusal(shard.plan({.time = noon + 1s})), HasSubstr("no commit later than"));
  EXPECT_THAT(refusal(shard.plan({.time = noon - 24h})), HasSubstr("before the shard began"));
}

// As 0.2.1 left it: without landmarks, and with no sign in its streams' names that there should be any.
void remove_index(Shard& shard) {
  shard.archiver.reset();
  const ArchiveIndex archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
  for (const ArchiveIndex::Stream& stream : archive.streams()) {
    StreamName plain = stream.name;
    plain.nonce &= 0xFFFFFFFF;
    for (const std::string& key : keys_in(shard.root(), stream.name.folder())) {
      const std::string moved = plain.folder() + key.substr(plain.folder().size());
      must(shard.repository->put(moved, must(shard.repository->get(key, {})), {}));
      must(shard.repository->remove(key, {}));
    }
  }
  must(remove_tree(shard.root() / "landmarks"));
}

TEST(Restore, FindsNamesAndClockStepsInAnArchiveWithoutLandmarks) {
  Shard shard;
  const WallTime noon = wall_now() + 1h;
  commit_at(shard, {noon, noon + 720h}, false);
  const Lsn point = shard.first.log->append(RecordKind::kRestorePoint, "point");
  commit_at(shard, {noon + 20s, noon + 30s}, false);
  remove_index(shard);
  EXPECT_TRUE(shard.restores({.name = "point"}, point));
  EXPECT_THAT(refusal(shard.plan({.time = noon + 25s})), HasSubstr("clock was stepped"));
}

TEST(Restore, PassesOverABackupThatHasLostAPiece) {
  Shard shard;
  shard.commit_many(50);
  shard.back_up({.id = "whole"});
  const Lsn end = shard.commit_many(50);
  shard.back_up({.id = "broken"});
  must(remove_file(shard.root() / keys_in(shard.root(), "broken/pages").at(0)));
  EXPECT_THAT(must(shard.plan()).warnings, testing::ElementsAre(HasSubstr("passed over backup broken")));
  EXPECT_TRUE(shard.restores({}, end));
  EXPECT_THAT(refusal(shard.plan({.backup = "broken"})), HasSubstr("is missing"));
}

TEST(Restore, RefusesATimeThatAClockStepLeftInDoubt) {
  const WallTime noon = wall_now() + 1h;
  for (const auto step : {720h, -720h}) {
    for (const bool in_one_chunk : {false, true}) {
      Shard shard;
      commit_at(shard, {noon, noon + 5s + step, noon + 20s, noon + 30s}, in_one_chunk);
      EXPECT_THAT(refusal(shard.plan({.time = noon + 10s})), HasSubstr("clock was stepped"));
      if (step > 0h) {
        EXPECT_THAT(refusal(shard.plan({.time = noon + 25s})), HasSubstr("clock was stepped"));
      }
    }
  }
}

TEST(Restore, ToATimeInAnIdleSpell) {
  Shard shard;
  const Lsn last = shard.commit_many(3);
  shard.archive_all();
  const WallTime idle = wall_now();
  EXPECT_THAT(refusal(shard.plan({.time = idle})), HasSubstr("no commit later than"));
  const auto presence = shard.start_presence(primary_on(shard.first));
  ASSERT_TRUE(eventually([&] { return shard.plan({.time = idle}).has_value(); }));
  EXPECT_TRUE(shard.restores({.time = idle}, last));
  EXPECT_THAT(refusal(shard.plan({.time = idle + 24h})), HasSubstr("no commit later than"));

  shard.archiver.reset();
  const Lsn unarchived = shard.commit_many(1);
  const WallTime later = wall_now();
  ASSERT_TRUE(eventually([&] {
    const Pulse pulse = must(read_pulses(*shard.repository, {})).at(0);
    return pulse.saved == unarchived && pulse.time > later;
  }));
  EXPECT_THAT(refusal(shard.plan({.time = later})), HasSubstr("no commit later than"));
}

TEST(Restore, ToATimeGoesByTheLogWhateverTheClockOfABackupsNodeSaid) {
  Shard shard;
  const WallTime noon = wall_now() + 1h;  // The primary's clock is an hour ahead.
  const Lsn at = shard.commit(kPages, noon);
  for (int i = 0; i < 3; ++i) {
    shard.commit(kPages, noon + 1s);
    shard.archive_all();
  }
  shard.back_up();
  shard.commit(kPages, noon + 2s);
  shard.archive_all();
  EXPECT_TRUE(shard.restores({.time = noon}, at));
}

TEST(Restore, WaitsOutARepositoryThatIsBrieflyAway) {
  Shard shard;
  shard.commit_many(200);
  shard.back_up();
  const Lsn end = shard.commit_many(200);
  shard.archive_all();
  shard.archiver.reset();
  std::atomic<int> failures_left = 0;
  std::atomic<int> outages = 0;
  const ArmedFault store("repo.store", [&]() -> Result<> {
    return failures_left.fetch_sub(1) > 0 ? fail(ErrorCode::kUnavailable, "away") : Result<>();
  });
  const auto begin_outage = [&]() -> Result<> {
    if (++outages < 8) failures_left = 2;
    return {};
  };
  const ArmedFault in_log("replay.batch", begin_outage);
  const ArmedFault in_pages("restore.piece", begin_outage);
  EXPECT_TRUE(shard.restores({}, end));
}

TEST(Restore, RefusesATimeInExpiredLog) {
  Shard shard;
  shard.commit_many(10);
  const WallTime early = wall_now();
  for (int i = 0; i < 4; ++i) {
    shard.commit_many(10);
    shard.archive_all();
  }
  shard.back_up();
  shard.commit_many(10);
  shard.archive_all();
  must(expire(*shard.repository, 1, false, {}));
  EXPECT_THAT(refusal(shard.plan({.time = early})), HasSubstr("lacks the log just before"));
  EXPECT_THAT(refusal(shard.plan({.lsn = Lsn(100)})), HasSubstr("earliest restorable position"));
}

TEST(Restore, ToAName) {
  Shard shard;
  shard.commit_many(50);
  const Lsn point = shard.first.log->append(RecordKind::kRestorePoint, "before 'x'/..");
  shard.commit_many(50);
  shard.back_up();
  shard.first.log->append(RecordKind::kRestorePoint, "twice");
  shard.first.log->append(RecordKind::kRestorePoint, "twice");
  shard.archive_all();
  EXPECT_TRUE(shard.restores({.name = "before 'x'/.."}, point));
  EXPECT_TRUE(fails_with(shard.plan({.name = "never"}), ErrorCode::kNotFound));
  EXPECT_THAT(refusal(shard.plan({.name = "twice"})), HasSubstr("several restore points"));
  EXPECT_TRUE(fails_with(shard.plan({.lsn = point, .name = "twice"}), ErrorCode::kInvalid));
}

TEST(Restore, RefusesAGapAndReachesWhatLiesBeforeIt) {
  Shard shard;
  const Lsn before = shard.commit_many(20);
  shard.back_up();
  shard.archive_all();
  const std::size_t had = chunks_in(shard.root()).size();
  for (int i = 0; i < 2; ++i) {
    shard.commit_many(20);
    shard.archive_all();
  }
  must(remove_file(shard.root() / chunks_in(shard.root()).at(had)));
  EXPECT_THAT(refusal(shard.plan()), HasSubstr("gap from " + before.to_string()));
  EXPECT_TRUE(shard.restores({.lsn = before}, before));
}

TEST(Restore, DoesNotMistakeLostObjectsForTheArchivesEnd) {
  Shard shard;
  shard.commit_many(20);
  shard.back_up();
  shard.archiver.reset();
  // As after a crash: only the backup says how far the archive went.
  for (const std::string& marker : keys_in(shard.root(), "/end-")) must(remove_file(shard.root() / marker));
  const Path last = shard.root() / chunks_in(shard.root()).back();
  must(rename_file(last, shard.dir.path() / "chunk"));
  EXPECT_THAT(refusal(shard.plan()), HasSubstr("gap"));
  must(rename_file(shard.dir.path() / "chunk", last));

  shard.first.crash();
  shard.lead(shard.first);
  shard.archive_all();
  must(remove_file(shard.root() / keys_in(shard.root(), "history").back()));
  EXPECT_THAT(refusal(shard.plan()), HasSubstr("history is missing"));
}

TEST(Restore, PassesOverABackupOnAnAbandonedTimeline) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.commit_many(100);
  const BackupInfo shared = shard.back_up();
  const Lsn fork = shard.commit_many(10);
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  const Lsn old_end = shard.commit_many(30);
  const BackupInfo abandoned = shard.back_up();
  shard.archiver.reset();
  shard.second.lead();
  must(claim(*shard.repository, shard.second.log->history(), {}));
  const auto archiver = Archiver::start(shard.repository, *shard.second.log, kSmallChunks);
  ASSERT_TRUE(archiver->drain(kNever));
  EXPECT_TRUE(shard.restores({.backup = abandoned.id, .timeline = {1}}, old_end));

  shard.forget_commits_past(fork);
  shard.archiver.reset();
  const Lsn new_start = shard.second.log->end();
  EXPECT_EQ(must(shard.plan()).backups.at(0).id, shared.id);
  EXPECT_TRUE(shard.restores({}, new_start));
  EXPECT_THAT(refusal(shard.plan({.backup = abandoned.id})), HasSubstr("abandoned timeline"));
}

class RestoreCutShort : public testing::TestWithParam<const char*> {};

TEST_P(RestoreCutShort, LeavesAFolderThatCannotServeAndCanBeRestoredInto) {
  Shard shard;
  shard.commit_many(200);
  shard.back_up();
  shard.commit_many(200);
  shard.archive_all();
  const RestorePlan plan = must(shard.plan());
  const Path data = shard.dir.path() / "data";
  {
    const ArmedFault cut = failing(GetParam());
    EXPECT_FALSE(shard.restore_into(data, plan));
  }
  EXPECT_EQ(must(Control::peek(data)).condition, Condition::kUnusable);
  must(shard.restore_into(data, plan));
  EXPECT_EQ(must(Control::peek(data)).condition, Condition::kSound);
  EXPECT_TRUE(fails_with(shard.restore_into(data, plan), ErrorCode::kExists));
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, RestoreCutShort,
                         testing::Values("restore.begun", "restore.piece", "restore.after_pages",
                                         "replay.batch", "restore.after_replay", "restore.before_finish"));

TEST(Restore, LeavesOtherPeoplesFilesAlone) {
  Shard shard;
  shard.commit_many(5);
  shard.archive_all();
  const ScratchDir home;
  must(replace_file(home.path() / "notes", "mine"));
  EXPECT_TRUE(fails_with(shard.restore_into(home.path(), must(shard.plan())), ErrorCode::kExists));
  EXPECT_THAT(keys_in(home.path()), testing::ElementsAre("notes"));
}

TEST(Restore, TakesAFolderWithEmptyDisksForItsLogAndPages) {
  Shard shard;
  shard.commit_many(5);
  shard.archive_all();
  const ScratchDir data;
  must(make_directories(data.path() / "pages"));
  must(make_directories(data.path() / "log/lost+found"));
  must(replace_file(data.path() / "log/notes", "mine"));
  EXPECT_TRUE(fails_with(shard.restore_into(data.path(), must(shard.plan())), ErrorCode::kExists));
  must(remove_file(data.path() / "log/notes"));
  must(shard.restore_into(data.path(), must(shard.plan())));
  EXPECT_EQ(must(Control::peek(data.path())).condition, Condition::kSound);
}

TEST(Restore, FailsIfTheLogVanishesAfterThePlan) {
  Shard shard;
  shard.commit_many(5);
  shard.archive_all();
  const RestorePlan plan = must(shard.plan());
  must(remove_file(shard.root() / chunks_in(shard.root()).back()));
  EXPECT_TRUE(fails_with(shard.restore_into(shard.dir.path() / "data", plan), ErrorCode::kNotFound));
  for (const std::string& marker : keys_in(shard.root(), "/end-")) must(remove_file(shard.root() / marker));
  EXPECT_TRUE(fails_with(shard.restore_into(shard.dir.path() / "data", plan), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace tideline::repo
