// Nothing is deleted, or called absent or damaged, on one doubtful answer.
#include <gmock/gmock.h>

#include "repo/backup/manifest.h"
#include "repo/fixture.h"
#include "repo/restore/reader_lease.h"
#include "repo/restore/verify.h"
#include "repo/store/names.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void write_file(const Path& path, ByteView contents) {
  must(make_directories(path.parent_path()));
  must(replace_file(path, contents));
}

VerifyReport verify_all(const Shard& shard) {
  Progress progress;
  return must(verify(shard.repository, {.work_dir = shard.dir.path() / "copy"}, progress, {}));
}

class Remount : public testing::Test {
 protected:
  Remount() {
    must(repository->create({}));
    for (const char* key : {"a/1", "a/2", "a/3"}) must(repository->put(key, "x", {}));
  }

  ScratchDir dir;
  const Path root = dir.path() / "repo";
  const Path away = dir.path() / "away";
  std::shared_ptr<Repository> repository = must(Repository::open({.url = root, .shard_id = "shard"}));
};

TEST_F(Remount, DoesNotShortenAListing) {
  int visits = 0;
  const ArmedFault remount("repo.store.listed_name", [&]() -> Result<> {
    ++visits;
    return visits == 2 ? rename_file(root, away) : visits == 3 ? rename_file(away, root) : Result<>();
  });
  EXPECT_EQ(must(repository->list("a", {})).objects.size(), 3);
}

TEST_F(Remount, DoesNotPassForARemoval) {
  must(rename_file(root, away));
  EXPECT_TRUE(fails_with(repository->remove("a/1", {}), ErrorCode::kUnavailable));
  const ArmedFault back("repo.store.after_remove", [&] { return rename_file(away, root); });
  must(repository->remove("a/1", {}));
  EXPECT_FALSE(path_exists(root / "a/1"));
}

TEST(Proof, OneBadReadIsNoDamage) {
  Shard shard;
  shard.archiver.reset();
  must(shard.repository->put("key", "x", {}));
  int reads = 0;
  const ArmedFault once("repo.store.read", [&]() -> Result<> {
    return ++reads == 1 ? fail(ErrorCode::kIo, "EIO") : Result<>();
  });
  EXPECT_EQ(must(shard.repository->get("key", {})), "x");
  const ArmedFault always = failing("repo.store.read", ErrorCode::kIo);
  EXPECT_TRUE(fails_with(shard.repository->get("key", {}), ErrorCode::kUnavailable));
}

TEST(Proof, AnUnreadableObjectIsDamaged) {
  Shard shard;
  shard.archiver.reset();
  must(shard.repository->put("key", "x", {}));
  int reads = 0;  // The second is of the identity.
  const ArmedFault sector("repo.store.read", [&]() -> Result<> {
    return ++reads != 2 ? fail(ErrorCode::kIo, "EIO") : Result<>();
  });
  EXPECT_TRUE(fails_with(shard.repository->get("key", {}), ErrorCode::kCorrupt));
}

TEST(Proof, ExpiryStopsIfItsTwoListingsDisagree) {
  Shard shard;
  take(shard, "full");
  take(shard, "child", true);
  const Path child = shard.root() / "backups/child";
  {
    const ArmedFault hide("expire.between_listings",
                          [&] { return rename_file(child, shard.dir.path() / "away"); });
    EXPECT_TRUE(fails_with(expire(*shard.repository, 1, false, {}), ErrorCode::kConflict));
  }
  must(rename_file(shard.dir.path() / "away", child));
  EXPECT_TRUE(shard.restores({.backup = "child"}, shard.archive_all()));
}

TEST(Proof, ExpiryKeepsAllWhileFewerCountThanWereAskedFor) {
  Shard shard;
  take(shard, "old");
  take(shard, "new");
  const Path piece = shard.root() / keys_in(shard.root(), "old/pages").at(0);
  must(rename_file(piece, shard.dir.path() / "away"));
  EXPECT_THAT(must(expire(*shard.repository, 2, false, {})).removed, IsEmpty());
  must(rename_file(shard.dir.path() / "away", piece));
  EXPECT_TRUE(shard.restores({.backup = "old"}, shard.archive_all()));
}

TEST(Proof, ExpiryAndVerificationLeaveOthersFilesAlone) {
  Shard shard;
  take(shard, "old");
  take(shard, "new");
  const Shard neighbour({.url = shard.root() / "backups/neighbour"});
  const std::vector<std::string> foreign = {"backups/photos/holiday.jpg", "backups/photos/pages/1",
                                            "backups/old/notes.txt", "incoming/2020-report"};
  for (const std::string& key : foreign) write_file(shard.root() / key, "theirs");
  EXPECT_THAT(verify_all(shard).problems, IsEmpty());
  write_file(shard.root() / "backups/tickets/expired", "theirs");
  const auto before = keys_in(shard.root(), "backups/neighbour");
  for (int run = 0; run < 2; ++run) must(expire(*shard.repository, 1, false, {}));
  EXPECT_THAT(ids_of(must(list_backups(*shard.repository, {}))), ElementsAre("new"));
  EXPECT_EQ(keys_in(shard.root(), "backups/neighbour"), before);
  for (const std::string& key : foreign) EXPECT_TRUE(path_exists(shard.root() / key)) << key;
  EXPECT_TRUE(path_exists(shard.root() / "backups/tickets/expired"));
}

TEST(Proof, NothingBuildsOnABackupThatIsKnownToBeDamaged) {
  Shard shard;
  take(shard, "sound");
  take(shard, "damaged");
  turn_a_bit(shard.root() / keys_in(shard.root(), "damaged/pages").at(0));
  ASSERT_FALSE(verify_all(shard).problems.empty());
  take(shard, "next", true);
  EXPECT_EQ(shard.listed("next").parent, "");
  EXPECT_THAT(must(expire(*shard.repository, 2, false, {})).removed, IsEmpty());
}

TEST(Proof, AScheduledVerificationNamesTheObjectThatSpoiledItsRestore) {
  Shard shard;
  take(shard, "sound");
  take(shard, "damaged");
  shard.commit_many(1, 2);
  shard.back_up({.id = "child", .incremental = true});
  const std::string piece = keys_in(shard.root(), "damaged/pages").back();
  turn_a_bit(shard.root() / piece);
  Progress progress;
  const VerifyRequest request{.work_dir = shard.dir.path() / "copy", .scheduled = true};
  const auto report = verify(shard.repository, request, progress, {});
  if (fails_with(report, ErrorCode::kDiskFull)) GTEST_SKIP() << "under a tenth of the disk is free";
  ASSERT_FALSE(must(report).problems.empty());
  EXPECT_THAT(damaged_objects(must(read_findings(*shard.repository, {}))), ElementsAre(piece));
  EXPECT_THAT(must(expire(*shard.repository, 1, false, {})).removed, IsEmpty());
}

TEST(Proof, DamageStandsThoughTheVerificationsRestoreCannotRun) {
  Shard shard;
  take(shard, "damaged");
  take(shard, "sound");
  const std::string piece = keys_in(shard.root(), "damaged/pages").at(0);
  turn_a_bit(shard.root() / piece);
  const ArmedFault full = failing("restore.begun", ErrorCode::kDiskFull);
  EXPECT_THAT(verify_all(shard).problems, ElementsAre(HasSubstr(piece), HasSubstr("did not finish")));
  EXPECT_THAT(damaged_objects(must(read_findings(*shard.repository, {}))), ElementsAre(piece));
}

TEST(Proof, AMistypedTargetCondemnsNothing) {
  Shard shard;
  take(shard, "full");
  Progress progress;
  for (const RestoreTarget& target : {RestoreTarget{.name = "clsoe"}, RestoreTarget{.backup = "flul"}}) {
    const VerifyRequest request{.target = target, .work_dir = shard.dir.path() / "copy"};
    EXPECT_TRUE(fails_with(verify(shard.repository, request, progress, {}), ErrorCode::kInvalid));
  }
  EXPECT_THAT(must(read_findings(*shard.repository, {})), IsEmpty());
}

TEST(Proof, NoIncrementalReachesPastADamagedManifest) {
  Shard shard;
  take(shard, "older");
  take(shard, "damaged");
  turn_a_bit(shard.root() / "backups/damaged/outcome");
  take(shard, "next", true);
  EXPECT_EQ(shard.listed("next").parent, "");
}

TEST(Proof, AnIncrementalThatAnOlderReleaseCarriedOnIsNotExact) {
  Shard shard;
  take(shard, "full");
  for (const std::string id : {"resumed", "mixed"}) {
    shard.commit_many(20);
    {
      const ArmedFault cut = failing("backup.after_pieces");
      shard.run_backup({.id = id, .incremental = true});
    }
    const std::string lease = "backups/mixed/" + LeaseName{wall_now(), wall_now()}.to_string();
    if (id == "mixed") must(shard.repository->put(lease, bytes_of(std::uint64_t{0}), {}));
    EXPECT_EQ(shard.back_up({.id = id}).exact, id == "resumed");
  }
}

TEST(Proof, AReaderThatWasKilledHoldsExpiryButNoVerification) {
  Shard shard;
  must(shard.repository->put("readers/" + numbered_name<3>({0, 1, micros_of(wall_now() + 10min)}), {}, {}));
  EXPECT_TRUE(must(held_by_readers(*shard.repository, false, {})));
  EXPECT_FALSE(must(is_being_read(*shard.repository, {})));
  const auto lease = must(ReaderLease::take(shard.repository, Lsn(), {}));
  EXPECT_TRUE(eventually([&] { return must(is_being_read(*shard.repository, {})); }));
}

TEST(Proof, ExpiryTakesNoLogWhileThePulseIsMissing) {
  Shard shard;
  take(shard, "old");
  must(shard.repository->advance_tally({}));
  take(shard, "new");
  const Expiry expiry = must(expire(*shard.repository, 1, false, {}));
  EXPECT_EQ(expiry.log_objects_removed, 0);
  EXPECT_THAT(expiry.spared, ElementsAre(HasSubstr("pulse")));
}

TEST(Proof, APredecessorsPulseStaysUntilTheNextIsStored) {
  Shard shard;
  shard.second.follow(shard.first);
  shard.archive_all();
  must(store_pulse(*shard.repository,
                   {.history = shard.first.log->history(), .interval = 1ms, .admitted = true}, {}));
  shard.second.catch_up_with(shard.first);
  shard.lead(shard.second);
  shard.archive_all();
  std::atomic<int> refused = 0;
  const ArmedFault full("repo.store.before_rename", [&]() -> Result<> {
    ++refused;
    return fail(ErrorCode::kDiskFull, "full");
  });
  const auto presence = shard.start_presence(primary_on(shard.second));
  ASSERT_TRUE(eventually([&] { return refused > 4; }));
  EXPECT_EQ(must(read_pulses(*shard.repository, {})).size(), 1);
}

TEST(Proof, ALeaseFromThePastCountsWhileItIsRenewed) {
  Shard shard;
  take(shard, "kept");
  ASSERT_EQ(
      [&] {
        const ArmedFault cut = failing("backup.after_plan");
        return shard.run_backup({.id = "behind"}).phase;
      }(),
      Phase::kInterrupted);
  for (const std::string& lease : keys_in(shard.root(), "lease-")) must(remove_file(shard.root() / lease));
  const auto renew = [&] {
    must(shard.repository->put("backups/behind/" + LeaseName{wall_now() - 1h, wall_now()}.to_string(), "",
                               {}));
  };
  renew();
  const ArmedFault node("expire.watches_leases", [&]() -> Result<> { return renew(), Result<>(); });
  EXPECT_THAT(must(expire(*shard.repository, 1, false, {})).removed, IsEmpty());
}

TEST(Proof, ANodeThatIsBehindThePrimaryLeasesByThatClockToo) {
  Shard shard;
  const WallTime primarys = wall_now() + 24h;
  must(store_pulse(*shard.repository,
                   {.history = shard.first.log->history(), .time = primarys, .admitted = true}, {}));
  const ArmedFault cut = failing("backup.after_plan");
  shard.run_backup({.id = "behind"});
  const auto leases = keys_in(shard.root(), "lease-");
  EXPECT_LT(LeaseName::parse(Path(leases.front()).filename().string()).value_or(LeaseName()).until, primarys);
  EXPECT_GT(LeaseName::parse(Path(leases.back()).filename().string()).value_or(LeaseName()).until, primarys);
}

TEST(Proof, AVerificationBesideAnExpiryPasses) {
  Shard shard;
  take(shard, "old");
  take(shard, "new");
  std::optional<Gate> stall(std::in_place, "expire.before_log");
  std::jthread expiring(
      [&] { EXPECT_GT(must(expire(*shard.repository, 1, false, {})).log_objects_removed, 0); });
  stall->await_visitor();
  const ArmedFault meanwhile("verify.before_log", [&]() -> Result<> {
    stall->open();
    expiring.join();
    return {};
  });
  EXPECT_THAT(verify_all(shard).problems, IsEmpty());
}

TEST(Proof, ARestoreFailsIfItsBackupGoesMeanwhile) {
  Shard shard;
  take(shard, "old");
  const RestorePlan plan = must(shard.plan({.lsn = shard.listed("old").end}));
  take(shard, "new");
  const ArmedFault meanwhile("restore.begun", [&]() -> Result<> {
    for (const std::string& key : keys_in(shard.root(), "old/pages")) TRY(remove_file(shard.root() / key));
    return {};
  });
  EXPECT_FALSE(shard.restore_into(shard.dir.path() / "copy", plan));
  EXPECT_TRUE(is_unfinished_restore(must(Control::peek(shard.dir.path() / "copy"))));
}

TEST(Proof, AFailureStandsThoughItsReportIsDamaged) {
  Shard shard;
  take(shard, "only");
  ASSERT_THAT(verify_all(shard).problems, IsEmpty());
  turn_a_bit(shard.root() / keys_in(shard.root(), "only/pages").at(0));
  turn_a_bit(shard.root() / verify_all(shard).stored_as);
  EXPECT_FALSE(must(read_findings(*shard.repository, {})).empty());
  EXPECT_FALSE(must(last_verification(*shard.repository, {})).value_or(Verification{.passed = true}).passed);
}

TEST(Proof, AVerificationSaysWhyItsReportWasNotStored) {
  Shard shard;
  take(shard, "only");
  VerifyRequest request{.work_dir = shard.dir.path() / "copy"};
  request.check = [&](const Path&) { return replace_file(shard.root() / kReportsFolder, "not a folder"); };
  Progress progress;
  const VerifyReport report = must(verify(shard.repository, request, progress, {}));
  EXPECT_THAT(report.stored_as, IsEmpty());
  EXPECT_THAT(report.unstored_because, HasSubstr(kReportsFolder));
}

TEST(FailedBackup, GivesItsRoomBackEvenInAFullRepository) {
  Shard shard;
  shard.commit_many(50);
  shard.archive_all();
  std::atomic<bool> filled = false;
  const ArmedFault fill("backup.after_pieces", [&]() -> Result<> {
    filled = true;
    return {};
  });
  const ArmedFault full("repo.store.before_rename", [&]() -> Result<> {
    return filled && path_exists(shard.root() / "backups/big/pages") ? fail(ErrorCode::kDiskFull, "full")
                                                                     : Result<>();
  });
  EXPECT_EQ(shard.run_backup({.id = "big"}).phase, Phase::kFailed);
  EXPECT_THAT(keys_in(shard.root(), "big/pages"), IsEmpty());
  EXPECT_THAT(shard.listed("big").failure, HasSubstr("full"));
}

TEST(FailedBackup, IsNotWhatACompleteOneBecomesInAFullRepository) {
  Shard shard;
  take(shard, "done");
  const Lsn end = shard.archive_all();
  {
    const ArmedFault full = failing("repo.store.before_rename", ErrorCode::kDiskFull);
    EXPECT_TRUE(must(BackupFolder(*shard.repository, "done", {}).give_up("late")).complete());
  }
  EXPECT_TRUE(shard.restores({.backup = "done"}, end));
}

TEST(FailedBackup, LendsNoPieceToANewPlan) {
  Shard shard;
  shard.commit_many(50);
  {
    const ArmedFault cut = failing("backup.after_pieces");
    shard.run_backup({.id = "again"});
  }
  must(remove_file(shard.root() / "backups/again/plan"));
  shard.commit_many(50);
  EXPECT_EQ(shard.run_backup({.id = "again"}).phase, Phase::kFailed);
}

class LostEnd : public testing::Test {
 protected:
  LostEnd() {
    shard.second.follow(shard.first);
    take(shard, "first");
    kept = shard.archive_all();
  }

  void leave_pulse() {
    const Lsn end = shard.archive_all();
    must(store_pulse(
        *shard.repository,
        {.history = shard.primary->log->history(), .saved = end, .admitted = true, .archived = end}, {}));
  }

  void lose_log_since(const std::vector<std::string>& before) {
    shard.archiver.reset();
    for (const std::string& key : keys_in(shard.root(), "log/")) {
      if (std::ranges::count(before, key) == 0) must(shard.repository->remove(key, {}));
    }
  }

  void expect_refusal() {
    EXPECT_TRUE(fails_with(shard.plan(), ErrorCode::kCorrupt));
    EXPECT_THAT(verify_all(shard).problems, Contains(HasSubstr("the newest log is missing")));
    EXPECT_TRUE(shard.restores({.lsn = kept}, kept));
  }

  void fail_over() {
    shard.second.catch_up_with(shard.first);
    shard.lead(shard.second);
  }

  Shard shard;
  Lsn kept;
};

TEST_F(LostEnd, IsNotHiddenByADamagedPulse) {
  const std::vector<std::string> before = keys_in(shard.root(), "log/");
  shard.commit_many(5);
  leave_pulse();
  lose_log_since(before);
  turn_a_bit(shard.root() / keys_in(shard.root(), "pulses/").at(0));
  EXPECT_TRUE(fails_with(shard.plan(), ErrorCode::kCorrupt));
  EXPECT_THAT(verify_all(shard).problems, Contains(HasSubstr("the last pulse")));
  EXPECT_TRUE(shard.restores({.lsn = kept}, kept));
}

TEST_F(LostEnd, IsNotSuspectedForAPredecessorsDamagedPulse) {
  leave_pulse();
  turn_a_bit(shard.root() / keys_in(shard.root(), "pulses/").at(0));
  fail_over();
  shard.commit_many(5);
  EXPECT_TRUE(shard.restores({}, shard.archive_all()));
}

TEST_F(LostEnd, IsShownByThePulse) {
  const auto before = keys_in(shard.root(), "log/");
  shard.commit_many(20);
  leave_pulse();
  lose_log_since(before);
  expect_refusal();
}

TEST_F(LostEnd, OfAWholeTimelineIsShownByThePulse) {
  const auto before = keys_in(shard.root(), "log/");
  fail_over();
  shard.commit_many(20);
  leave_pulse();
  lose_log_since(before);
  expect_refusal();
}

TEST_F(LostEnd, OfAWholeTimelineIsShownByABackup) {
  const auto before = keys_in(shard.root(), "log/");
  fail_over();
  take(shard, "second");
  lose_log_since(before);
  expect_refusal();
}

}  // namespace
}  // namespace tideline::repo
