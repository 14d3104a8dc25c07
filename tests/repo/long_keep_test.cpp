// Backups that outlive the log.
#include "repo/upkeep/long_keep.h"

#include <gmock/gmock.h>

#include "repo/backup/kept_marks.h"
#include "repo/fixture.h"
#include "repo/upkeep/expire.h"
#include "repo/upkeep/inspection.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LongKeep : public testing::Test {
 protected:
  void SetUp() override {
    for (const std::string id : {"a", "b", "c", "d", "e"}) {
      must(shard.first.cache->checkpoint({}, {}));
      take(shard, id, id == "b");
    }
  }
  std::vector<std::string> expire_to(const Keep& keep) {
    must(expire(*shard.repository, keep, false, {}));
    return ids_of(must(list_backups(*shard.repository, {})));
  }
  [[nodiscard]] Inspection inspect() const {
    return must(Inspector().look(*shard.repository, Lsn(), 1000, {}));
  }
  [[nodiscard]] std::vector<std::string> problems() const {
    Progress progress;
    const VerifyRequest request{.restore = {.cache_bytes = 2 * kMiB}, .work_dir = shard.dir.path() / "work"};
    return must(verify(shard.repository, request, progress, {})).problems;
  }

  Shard shard;
};

TEST_F(LongKeep, AKeptIncrementalRestoresToItsEndMarkUntilItIsReleased) {
  const Lsn in_expired_log = shard.listed("c").end;
  must(keep_backup(*shard.repository, "b", {}));
  EXPECT_THAT(expire_to(1), ElementsAre("a", "b", "e"));
  EXPECT_THAT(expire_to(1), ElementsAre("a", "b", "e"));
  for (const std::string id : {"a", "b"}) {
    EXPECT_TRUE(shard.listed(id).outlives_log);
    EXPECT_TRUE(shard.restores({.backup = id}, shard.listed(id).end));
  }
  EXPECT_THAT(shard.plan({.lsn = in_expired_log}).error().message,
              HasSubstr("give --backup b and no target"));
  EXPECT_THAT(inspect().losses.describe(), IsEmpty());
  EXPECT_THAT(inspect().restorable(),
              ElementsAre(Inspection::Range{shard.listed("e").end, shard.archive_all()}));
  EXPECT_THAT(problems(), IsEmpty());

  must(release_backup(*shard.repository, "b", {}));
  EXPECT_THAT(expire_to(1), ElementsAre("e"));
  EXPECT_THAT(keys_in(shard.root(), "kept/"), IsEmpty());
  EXPECT_GT(ChunkName::parse(Path(chunks_in(shard.root()).front()).filename().string())->start,
            in_expired_log);
}

TEST_F(LongKeep, TheLossOfItsOwnLogIsNoticed) {
  {
    const std::jthread load = shard.start_load();
    for (int tries = 0; true; ++tries) {
      const BackupInfo backup = shard.back_up({.id = fmt::format("busy-{}", tries)});
      if (backup.end == backup.start) continue;
      must(keep_backup(*shard.repository, backup.id, {}));
      break;
    }
  }
  take(shard, "last");
  const BackupInfo kept = shard.listed(expire_to(1).front());
  EXPECT_TRUE(shard.restores({.backup = kept.id}, kept.end));
  ArchiveIndex archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
  must(shard.repository->remove(must(archive.covering(*kept.start))->key, {}));
  EXPECT_TRUE(inspect().why_broken(kept));
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("gap")));
}

TEST_F(LongKeep, OneThatIsMovedAwayListsAsColdAndKeepsItsLog) {
  must(keep_backup(*shard.repository, "b", {}));
  expire_to(1);
  for (const std::string id : {"a", "b"}) {
    std::filesystem::rename(shard.root() / "backups" / id, shard.dir.path() / id);
    must(set_cold(*shard.repository, id, true, {}));
    EXPECT_THAT(expire_to(1), ElementsAre("a", "b", "e"));
    EXPECT_TRUE(inspect().is_cold(shard.listed("b")));
    EXPECT_THAT(shard.plan({.backup = "b"}).error().message, HasSubstr("cold storage"));
  }
  EXPECT_THAT(inspect().losses.describe(), IsEmpty());
  EXPECT_THAT(problems(), IsEmpty());
  for (const std::string id : {"a", "b"})
    std::filesystem::rename(shard.dir.path() / id, shard.root() / "backups" / id);
  EXPECT_TRUE(shard.restores({.backup = "b"}, shard.listed("b").end));
}

TEST_F(LongKeep, AMonthlyOneSurvivesExpiryWhileItIsFetchedBack) {
  Keep keep(1);
  keep.months = 84;
  expire_to(keep);
  const Path warm = shard.root() / "backups/a";
  const Path cold = shard.dir.path() / "cold";
  std::filesystem::rename(warm, cold);
  for (const std::string& name : must(list_directory(cold))) {
    EXPECT_THAT(expire_to(keep), testing::Contains("a"));
    std::filesystem::create_directories(warm);
    std::filesystem::rename(cold / name, warm / name);
  }
  EXPECT_TRUE(shard.restores({.backup = "a"}, shard.listed("a").end));
}

TEST_F(LongKeep, TheLossOfItsMarkDoesNotReleaseIt) {
  must(keep_backup(*shard.repository, "c", {}));
  must(remove_tree(shard.root() / "kept"));
  EXPECT_THAT(expire_to(1), ElementsAre("c", "e"));
}

TEST_F(LongKeep, AMonthlyOneOutlivesTheLossOfItsMark) {
  Keep keep(1);
  keep.months = 84;
  EXPECT_THAT(expire_to(keep), testing::Contains("a"));
  must(remove_tree(shard.root() / "kept"));
  EXPECT_THAT(expire_to(keep), testing::Contains("a"));
  EXPECT_TRUE(shard.listed("a").outlives_log);
  EXPECT_TRUE(shard.restores({.backup = "a"}, shard.listed("a").end));
}

TEST_F(LongKeep, ABrokenBackupIsRefused) {
  must(shard.repository->remove(keys_in(shard.root(), "backups/a/pages/").front(), {}));
  EXPECT_THAT(keep_backup(*shard.repository, "b", {}).error().message, HasSubstr("missing"));
  EXPECT_FALSE(keep_backup(*shard.repository, "../c", {}));
  EXPECT_THAT(keys_in(shard.root(), "kept/"), IsEmpty());
}

TEST_F(LongKeep, LogKeepCutsTheLogAndLeavesTheBackups) {
  Keep keep(3);
  keep.log = {.span = 24h};
  EXPECT_THAT(expire_to(keep), ElementsAre("a", "b", "c", "d", "e"));
  keep.log = {.span = 1us, .backups = 2};
  EXPECT_THAT(expire_to(keep), ElementsAre("c", "d", "e"));
  EXPECT_TRUE(shard.restores({.backup = "c"}, shard.listed("c").end));
  EXPECT_TRUE(shard.restores({.backup = "d"}, shard.archive_all()));
}

TEST_F(LongKeep, ExpirySeesABackupThatIsKeptAfterItHasChosen) {
  const ArmedFault late("expire.before_marks", [&]() -> Result<> {
    must(keep_backup(*shard.repository, "b", {}));
    return {};
  });
  EXPECT_EQ(expire(*shard.repository, 1, false, {}).error().code, ErrorCode::kConflict);
  EXPECT_THAT(expire_to(1), ElementsAre("a", "b", "e"));
}

TEST_F(LongKeep, AFolderThatIsGoneWithoutAWordIsLost) {
  must(keep_backup(*shard.repository, "c", {}));
  EXPECT_TRUE(fails_with(set_cold(*shard.repository, "c", true, {}), ErrorCode::kInvalid));
  expire_to(1);
  std::filesystem::rename(shard.root() / "backups/c", shard.dir.path() / "c");
  EXPECT_THAT(expire_to(1), ElementsAre("c", "e"));
  EXPECT_THAT(inspect().losses.describe(), ElementsAre(HasSubstr("backups/c is missing")));
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("backups/c is missing")));
  std::filesystem::rename(shard.dir.path() / "c", shard.root() / "backups/c");
  EXPECT_TRUE(shard.restores({.backup = "c"}, shard.listed("c").end));
}

TEST_F(LongKeep, OnlyAMarkThatTheLastReleaseLeftPassesForAnExpiry) {
  Keep keep(1);
  keep.months = 84;
  expire_to(keep);
  const BackupInfo monthly = shard.listed("a");
  must(remove_tree(shard.root() / "backups/a"));
  ArchiveIndex archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
  must(shard.repository->remove(must(archive.covering(Lsn(monthly.end.offset() - 1)))->key, {}));
  EXPECT_TRUE(inspect().why_broken(monthly));
  must(remove_mark(*shard.repository, KeptMark::kWillOutliveLog, monthly, {}));
  EXPECT_THAT(ids_of(must(list_backups(*shard.repository, {}))), testing::Not(testing::Contains("a")));
}

}  // namespace
}  // namespace tideline::repo
