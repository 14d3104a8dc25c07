#include "repo/archive/second_look.h"

#include <gmock/gmock.h>

#include "repo/archive/refill.h"
#include "repo/fixture.h"

namespace tideline::repo {
namespace {

// A copy of the repository that has the latest count, and lacks the latest log.
class FreshCopy : public testing::Test {
 protected:
  FreshCopy() {
    must(shard.repository->advance_tally({}));
    std::filesystem::copy(shard.root(), copy, std::filesystem::copy_options::recursive);
    shard.commit_many(5);
    end = shard.archive_all();
    shard.archiver.reset();
  }

  void start_looking() {
    look = std::make_unique<SecondLook>(shard.repository, shard.first.log->history(), copied,
                                        [this] { return ++looks, end; });
  }
  void put_copy_in_place() const {
    std::filesystem::rename(shard.root(), shard.dir.path() / "real");
    std::filesystem::rename(copy, shard.root());
  }
  void expect_log_kept_while_archiving_goes_on(const char* reason) {
    const auto archived = [this] { return std::min(end, copied + static_cast<unsigned>(++looks)); };
    look = std::make_unique<SecondLook>(shard.repository, shard.first.log->history(), copied, archived);
    ASSERT_TRUE(eventually([&] { return looks > 12; }));
    EXPECT_EQ(kept_from(), copied);
    EXPECT_THAT(look->trouble().lasting().value_or(Error{}).message, testing::HasSubstr(reason));
  }
  void expect_log_let_go() {
    looks = static_cast<int>(end.bytes_since(copied));  // All of it is now archived.
    EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
    EXPECT_FALSE(look->trouble().lasting());
  }
  [[nodiscard]] Lsn kept_from() const { return look->seen(); }

  Shard shard;
  const Path copy = shard.dir.path() / "copy";
  const Lsn copied = shard.archive_all();
  Lsn end;
  std::atomic<int> looks = 0;
  Running<SecondLook> look;
};

TEST_F(FreshCopy, IsStaleBeforeThatLogMayGo) {
  start_looking();
  ASSERT_TRUE(eventually([&] { return kept_from() == end; }));
  look.reset();
  put_copy_in_place();
  EXPECT_TRUE(fails_with(shard.repository->connect_to_write({}), ErrorCode::kUnavailable));
}

TEST_F(FreshCopy, IsOutdatedByAStoreThatIsTooSlowForTheFirstLooks) {
  const ArmedFault slow("repo.store", []() -> Result<> { return sleep_for(30ms), Result<>(); });
  look = std::make_unique<SecondLook>(
      shard.repository, shard.first.log->history(), copied, [this] { return end; }, nullptr, 100ms);
  EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
  look.reset();
}

TEST_F(FreshCopy, ThatIsInPlaceAlreadyKeepsThatLogUntilItIsPutBack) {
  put_copy_in_place();
  start_looking();
  ASSERT_TRUE(eventually([&] { return looks > 2; }));
  EXPECT_EQ(kept_from(), copied);
  must(refill_archive(*shard.repository, *shard.first.log, Lsn(), end, kSmallChunks, {}));
  EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST_F(FreshCopy, ThatLacksLogIsReportedAndKeepsItForAsLongAsANodeHasIt) {
  put_copy_in_place();
  std::atomic<Lsn> oldest = copied;
  const Running<SecondLook> own = std::make_unique<SecondLook>(
      shard.repository, shard.first.log->history(), copied, [this] { return ++looks, end; },
      [&](const std::stop_token&) { return oldest.load(); });
  ASSERT_TRUE(eventually([&] { return looks > 2; }));
  EXPECT_EQ(own->seen(), copied);
  EXPECT_THAT(own->trouble().lasting().value_or(Error{}).message, testing::HasSubstr("has a gap"));
  oldest = end;
  EXPECT_TRUE(eventually([&] { return own->seen() == end; }));
}

TEST_F(FreshCopy, ThatIsKnownToBeStaleKeepsTheLogThatWentThere) {
  const Path real = shard.dir.path() / "real";
  must(shard.repository->advance_tally({}));
  put_copy_in_place();
  start_looking();
  ASSERT_TRUE(eventually([&] { return looks > 2; }));
  EXPECT_EQ(kept_from(), copied);

  std::filesystem::rename(shard.root(), copy);
  ASSERT_TRUE(eventually([&, before = looks.load()] { return looks > before + 2; }));
  EXPECT_EQ(kept_from(), copied);
  std::filesystem::rename(real, shard.root());
  EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
}

TEST_F(FreshCopy, ThatIsStaleConfirmsNoLog) {
  must(shard.repository->advance_tally({}));
  put_copy_in_place();
  start_looking();
  ASSERT_TRUE(eventually([&] { return looks > 2; }));
  EXPECT_FALSE(look->wait(end, now(), {}));

  std::filesystem::rename(shard.root(), copy);
  std::filesystem::rename(shard.dir.path() / "real", shard.root());
  EXPECT_TRUE(eventually([&] { return look->wait(end, now(), {}); }));
}

TEST_F(FreshCopy, ThatOnlyThePrimarySeesKeepsTheLogWhileOthersArchive) {
  must(shard.repository->advance_tally({}));
  put_copy_in_place();
  expect_log_kept_while_archiving_goes_on("an old copy");
  std::filesystem::rename(shard.root(), copy);
  std::filesystem::rename(shard.dir.path() / "real", shard.root());
  expect_log_let_go();
}

TEST_F(FreshCopy, ThatTookTheManifestLetsNoBackupPassForComplete) {
  const auto leave_behind = [&](const std::stop_token&) -> Result<> {
    std::filesystem::create_directories(copy / "backups/b");
    std::filesystem::rename(shard.root() / "backups/b/outcome", copy / "backups/b/outcome");
    must(shard.repository->advance_tally({}));
    put_copy_in_place();
    return {};
  };
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.first.cache->source(), .outdate_copies = leave_behind},
      kSmallPieces);
  must(runner->start({.id = "b"}));
  EXPECT_EQ(must(runner->wait("b", {})).phase, Phase::kInterrupted);
}

TEST_F(FreshCopy, ThatLacksTheManifestLetsNoBackupPassForComplete) {
  const auto swap = [&](const std::stop_token&) { return remove_file(shard.root() / "backups/b/outcome"); };
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.first.cache->source(), .outdate_copies = swap}, kSmallPieces);
  must(runner->start({.id = "b"}));
  EXPECT_EQ(must(runner->wait("b", {})).phase, Phase::kInterrupted);
}

TEST_F(FreshCopy, ThatNoCountHasOutdatedLetsNoBackupPassForComplete) {
  const auto refuse = [](const std::stop_token&) -> Result<> { return fail(ErrorCode::kDenied, "no count"); };
  const auto runner = BackupRunner::create(
      shard.repository, {.pages = &shard.first.cache->source(), .outdate_copies = refuse}, kSmallPieces);
  must(runner->start({.id = "b"}));
  const BackupProgress backup = must(runner->wait("b", {}));
  EXPECT_EQ(backup.phase, Phase::kInterrupted);
  EXPECT_EQ(backup.failure, "no count");
}

TEST_F(FreshCopy, TakesNoBackupWhileThePulsesCannotBeRead) {
  must(replace_file(shard.root() / "pulses", "a file in place of the folder"));
  const BackupProgress backup = shard.run_backup({.id = "b"});
  EXPECT_NE(backup.phase, Phase::kComplete);
  EXPECT_THAT(backup.failure, testing::HasSubstr("pulses"));
}

TEST_F(FreshCopy, IsNotRuledOutByAPrimaryThatCannotLook) {
  std::filesystem::rename(shard.root(), shard.dir.path() / "away");
  expect_log_kept_while_archiving_goes_on("there is no repository");
  std::filesystem::rename(shard.dir.path() / "away", shard.root());
  expect_log_let_go();
}

TEST_F(FreshCopy, IsNotRuledOutBeforeTheFirstCount) {
  shard.repository = must(Repository::open(shard.options));
  expect_log_kept_while_archiving_goes_on("first pulse");
  must(shard.repository->advance_tally({}));
  expect_log_let_go();
}

TEST_F(FreshCopy, IsNotRuledOutWhileThePulseFails) {
  must(replace_file(shard.root() / "pulses", "a file in place of the folder"));
  std::atomic<bool> archived = false;
  Presence::Primary primary = primary_on(shard.first);
  primary.archived = [&] { return archived ? end : copied; };
  primary.seen_before = copied;
  const auto presence = shard.start_presence(primary);
  ASSERT_TRUE(eventually([&] { return presence->failure({}).has_value(); }));
  EXPECT_THAT(presence->failure({}).value_or(Error{}).message, testing::HasSubstr("pulse"));
  archived = true;
  EXPECT_FALSE(presence->wait_for_second_look(end, now() + 1s, {}));
  must(remove_file(shard.root() / "pulses"));
  EXPECT_TRUE(presence->wait_for_second_look(end, kNever, {}));
}

TEST_F(FreshCopy, ThatFollowsAnOutageFindsTheLastLogKept) {
  std::filesystem::rename(shard.root(), shard.dir.path() / "real");
  start_looking();
  ASSERT_TRUE(eventually([&] { return looks > 2; }));
  EXPECT_EQ(kept_from(), copied);
  EXPECT_FALSE(look->wait(end, now(), {}));

  std::filesystem::rename(copy, shard.root());
  must(refill_archive(*shard.repository, *shard.first.log, Lsn(), end, kSmallChunks, {}));
  EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST_F(FreshCopy, ThatNoCountHasOutdatedFindsTheLastLogKept) {
  {
    const ArmedFault no_room = failing("repo.store.after_put", ErrorCode::kDiskFull);
    start_looking();
    ASSERT_TRUE(eventually([&] { return looks > 2; }));
    EXPECT_EQ(kept_from(), copied);
  }
  EXPECT_TRUE(eventually([&] { return kept_from() == end; }));
}

}  // namespace
}  // namespace tideline::repo
