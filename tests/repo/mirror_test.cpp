// A second repository, with an archiver of its own and copies of the backups.
#include "repo/upkeep/mirror.h"

#include <gmock/gmock.h>

#include "repo/archive/claim.h"
#include "repo/archive/landmarks.h"
#include "repo/archive/refill.h"
#include "repo/backup/manifest.h"
#include "repo/fixture.h"
#include "repo/minio.h"
#include "repo/store/names.h"
#include "repo/upkeep/expire.h"
#include "repo/upkeep/inspection.h"
#include "repo/upkeep/long_keep.h"
#include "repo/upkeep/object_copy.h"
#include "repo/upkeep/scheduler.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TwoRepositories : public testing::Test {
 protected:
  void add_second(RepositoryOptions options = {}) {
    if (options.url.empty()) options.url = far;
    options.shard_id = shard.options.shard_id;
    options.key = "the second one's own key";
    options.compression_level = 0;
    second = must(Repository::open(options));
    must(found_second(*first, *second, shard.primary->log->history(), {}));
    start_archiver();
  }
  void start_archiver() {
    archiver = Archiver::start(second, *shard.primary->log, kSmallChunks, Archiver::IfAbsent::kWait, nullptr,
                               nullptr, {first, true});
  }
  Result<> catch_up() {
    CHECK(!archiver || archiver->drain(kNever));
    return Mirror(first, second, shard.primary->log->history()).catch_up({.months = 0}, {});
  }
  [[nodiscard]] std::vector<std::string> in_second() const {
    std::vector<BackupInfo> backups = must(list_backups(*second, {}));
    std::erase_if(backups, [](const BackupInfo& backup) { return backup.state != BackupState::kComplete; });
    return ids_of(backups);
  }
  testing::AssertionResult second_restores(const std::string& backup) {
    const Lsn end = shard.archive_all();
    shard.repository = second;
    testing::AssertionResult restored = shard.restores({.backup = backup}, end);
    shard.repository = first;
    return restored;
  }
  void restart() {
    shard.archiver.reset();
    shard.first.crash();
    shard.lead(shard.first);
  }
  // Another node then leads, from before all that `meanwhile` logs.
  void abandon(const std::function<void()>& meanwhile) {
    shard.second.follow(shard.first);
    const Lsn fork = shard.commit_many(5);
    shard.second.catch_up_with(shard.first);
    shard.second.stop_following();
    meanwhile();
    archiver.reset();
    shard.forget_commits_past(fork);
    shard.lead(shard.second);
    must(claim(*first, shard.primary->log->history(), {}));
  }

  Shard shard;
  const Path far = shard.dir.path() / "far";
  const std::shared_ptr<Repository> first = shard.repository;
  std::shared_ptr<Repository> second;
  Running<Archiver> archiver;
};

TEST_F(TwoRepositories, ExpiryWaitsForTheOtherAndWhatExpiresThereStaysGone) {
  add_second();
  take(shard, "a");
  must(catch_up());
  archiver.reset();
  take(shard, "b", true);
  take(shard, "c");
  must(catch_up());
  EXPECT_THAT(in_second(), ElementsAre("a"));  // The others wait for their log.
  EXPECT_THAT(must(expire(*first, 1, false, {})).removed, IsEmpty());

  start_archiver();
  must(catch_up());
  EXPECT_THAT(ids_of(must(expire(*first, 1, true, {})).removed), ElementsAre("a", "b"));
  EXPECT_TRUE(second_restores("b"));
  must(expire(*second, 1, false, {}));
  must(catch_up());
  EXPECT_THAT(in_second(), ElementsAre("c"));

  must(keep_backup(*first, "b", {}));
  must(catch_up());
  must(expire(*second, 1, false, {}));
  shard.repository = second;
  EXPECT_TRUE(shard.restores({.backup = "b"}, shard.listed("b").end));
}

TEST_F(TwoRepositories, ACopyThatIsCutShortIsNoBackupAndIsCarriedOn) {
  add_second();
  take(shard, "a");
  {
    std::atomic<int> left = 3;
    const ArmedFault cut("copy.object", [&]() -> Result<> {
      return left-- > 0 ? Result<>() : fail(ErrorCode::kUnavailable, "injected");
    });
    EXPECT_FALSE(catch_up());
  }
  {
    const ArmedFault cut = failing("copy.before_manifest");
    EXPECT_FALSE(catch_up());
  }
  EXPECT_THAT(in_second(), IsEmpty());
  const ArmedFault no_more_pieces = failing("copy.object");
  must(catch_up());
  EXPECT_TRUE(second_restores("a"));
}

TEST_F(TwoRepositories, ABackupThatWasJustStartingIsNotForgotten) {
  add_second();
  CHECK(archiver->drain(kNever));
  Mirror mirror(first, second, shard.primary->log->history());
  must(first->put("backups/a/" + LeaseName{wall_now(), wall_now()}.to_string(), {}, {}));
  must(mirror.catch_up({}, {}));
  take(shard, "a");
  EXPECT_TRUE(eventually([&] { return mirror.catch_up({}, {}) && in_second().size() == 1; }));
}

TEST_F(TwoRepositories, ADamagedBackupIsNotCopiedAndHoldsUpNoOther) {
  add_second();
  take(shard, "a");
  take(shard, "b");
  turn_a_bit(shard.root() / keys_in(shard.root(), "backups/a/pages/").front());
  EXPECT_THAT(catch_up().error().message, HasSubstr("damaged"));
  EXPECT_THAT(in_second(), ElementsAre("b"));
}

TEST_F(TwoRepositories, AHoleIsFilledBeforeThePinPassesIt) {
  add_second();
  take(shard, "a");
  must(catch_up());
  const Lsn lost = shard.commit_many(5);
  take(shard, "b");
  CHECK(archiver->drain(kNever));
  must(second->remove(must(must(ArchiveIndex::open_timeline(*second, 0, {})).covering(lost))->key, {}));
  must(catch_up());
  EXPECT_TRUE(second_restores("a"));
}

TEST_F(TwoRepositories, ANewOneGetsTheBackupsThatOutliveTheLogOnce) {
  for (const char* id : {"a", "b", "c"}) take(shard, id);
  Keep keep(3);
  keep.log = {Duration(), 1};
  must(expire(*first, keep, false, {}));
  ASSERT_TRUE(shard.listed("a").outlives_log);
  add_second();
  must(catch_up());
  EXPECT_THAT(in_second(), ElementsAre("a", "b", "c"));

  must(expire(*second, 1, false, {}));
  must(catch_up());
  EXPECT_THAT(in_second(), ElementsAre("c"));
}

TEST_F(TwoRepositories, AKeptBackupOfAnAbandonedHistoryIsCopied) {
  take(shard, "a");
  abandon([&] {
    take(shard, "kept", true);
    must(keep_backup(*first, "kept", {}));
  });
  take(shard, "b");
  add_second();
  must(catch_up());
  EXPECT_TRUE(second_restores("a"));
  shard.repository = second;
  const Result<RestorePlan> plan = shard.plan({.backup = "kept", .timeline = {1}});
  ASSERT_TRUE(plan);
  EXPECT_EQ(plan->target, shard.listed("kept").end);
  EXPECT_TRUE(shard.restore_into(shard.dir.path() / "restored", *plan));
  Progress progress;
  const VerifyRequest request{.target = {.backup = "kept", .timeline = {1}},
                              .restore = {.cache_bytes = 2 * kMiB},
                              .work_dir = shard.dir.path() / "work"};
  EXPECT_THAT(must(verify(second, request, progress, {})).problems, IsEmpty());
}

TEST_F(TwoRepositories, APinOnAnAbandonedHistorySparesTheNewOne) {
  add_second();
  take(shard, "a");
  abandon([&] {
    take(shard, "abandoned");
    take(shard, "pinned");
    must(catch_up());
  });
  take(shard, "b");
  Keep keep(1);
  keep.grace = {};
  EXPECT_EQ(must(expire(*first, keep, true, {})).log_kept_from, shard.listed("a").start);
}

TEST_F(TwoRepositories, AnOldCopyGetsItsBackupsAgainAtOnce) {
  add_second();
  take(shard, "a");
  take(shard, "b");
  must(catch_up());
  Mirror mirror(first, second, shard.primary->log->history());
  must(mirror.catch_up({}, {}));
  must(remove_tree(far / "backups/b"));
  must(mirror.catch_up({}, {}));
  EXPECT_THAT(in_second(), ElementsAre("a", "b"));
}

TEST_F(TwoRepositories, AnEmptyPlaceIsNotBegunTwice) {
  add_second();
  archiver.reset();
  must(remove_tree(far));
  EXPECT_THAT(found_second(*first, *second, shard.primary->log->history(), {}).error().message,
              HasSubstr("backup init --second"));
  EXPECT_FALSE(path_exists(far));
}

TEST_F(TwoRepositories, ARollbackPastTheSecondsExpiryLeavesItAbleToRestore) {
  add_second();
  take(shard, "a");
  abandon([&] {
    for (const char* id : {"x", "y", "z"}) take(shard, id);
    must(catch_up());
    must(expire(*second, 1, false, {}));
  });
  must(claim(*second, shard.primary->log->history(), {}));
  shard.archive_all();
  start_archiver();
  must(catch_up());
  EXPECT_TRUE(second_restores("a"));
  take(shard, "b");
  must(catch_up());
  EXPECT_TRUE(second_restores("b"));
}

TEST_F(TwoRepositories, TheCutOfAnAbandonedHistoryExcusesNoLostLog) {
  abandon([&] {
    for (const char* id : {"x", "y", "z"}) take(shard, id);
    must(expire(*first, 1, false, {}));
  });
  const Lsn lost = shard.archive_all();
  shard.commit_many(5);
  const Lsn end = shard.archive_all();
  const auto archive = [&] { return must(ArchiveIndex::open_timeline(*first, 0, {})); };
  for (const bool of_earlier_release : {false, true}) {
    for (const Listing listing = must(first->list(kLogFolder, {})); const auto& object : listing.objects) {
      if (!of_earlier_release || !numbers_in<2>(object.name)) continue;
      must(first->remove("log/" + object.name, {}));
      must(first->put("log/" + object.name.substr(0, object.name.find('-')), {},
                      {}));  // It names no timeline.
    }
    EXPECT_EQ(must(archive().expired_before()), shard.primary->log->history().entries().back().start);
    must(first->remove(must(archive().covering(lost))->key, {}));
    EXPECT_GT(must(refill_archive(*first, *shard.primary->log, Lsn(), end, kSmallChunks, {})), 0U);
  }
}

TEST_F(TwoRepositories, APinAtNoKnownBackupSparesAll) {
  add_second();
  take(shard, "a");
  take(shard, "b");
  must(move_pin_for_other(*first, shard.archive_all() + kMiB, second->url(), {}));
  EXPECT_THAT(must(expire(*first, 1, true, {})).removed, IsEmpty());
}

TEST_F(TwoRepositories, ThePinOfALostOtherSparesAllUntilANewOneIsBegun) {
  add_second();
  take(shard, "a");
  take(shard, "b");
  must(catch_up());
  const auto removed_beside = [&](const std::string& other) {
    Keep keep(1);
    keep.other = other;
    return ids_of(must(expire(*first, keep, true, {})).removed);
  };
  EXPECT_THAT(removed_beside(second->url()), ElementsAre("a"));
  EXPECT_THAT(removed_beside("/a/new/place"), IsEmpty());
  EXPECT_THAT(removed_beside(""), IsEmpty());
  must(release_pin(*first, must(list_pins(*first, {})).front().id, {}));
  EXPECT_THAT(removed_beside("/a/new/place"), IsEmpty());
  EXPECT_THAT(removed_beside(""), ElementsAre("a"));
}

TEST_F(TwoRepositories, AReleasedPinComesBackOnlyOnceTheOtherHasCaughtUp) {
  add_second();
  take(shard, "a");
  must(catch_up());
  archiver.reset();
  take(shard, "b");
  must(release_pin(*first, must(list_pins(*first, {})).front().id, {}));
  must(catch_up());
  EXPECT_THAT(ids_of(must(expire(*first, 1, false, {})).removed), ElementsAre("a"));
  start_archiver();
  must(catch_up());
  EXPECT_EQ(must(list_pins(*first, {})).at(0).from, shard.listed("b").start);
}

TEST_F(TwoRepositories, AnEmptyPlaceIsNotBegunAgainAfterItsPinIsReleased) {
  add_second();
  archiver.reset();
  must(remove_tree(far));
  must(release_pin(*first, must(list_pins(*first, {})).front().id, {}));
  EXPECT_FALSE(found_second(*first, *second, shard.primary->log->history(), {}));
  EXPECT_FALSE(path_exists(far));
}

TEST_F(TwoRepositories, ANewOneLearnsOfEarlierStepsOfTheClock) {
  const History history = shard.primary->log->history();
  must(first->put(Landmarks::ClockStep{shard.archive_all(), wall_now() + 1h, wall_now()}.key(history), {},
                  {}));
  add_second();
  must(catch_up());
  EXPECT_EQ(must(Landmarks::read(*second, history, {})).clock_steps.size(), 1U);
}

TEST_F(TwoRepositories, TheLossOfAnAbandonedBackupsLogIsNoticed) {
  BackupInfo busy;
  abandon([&] {
    const std::jthread load = shard.start_load();
    for (int tries = 0; busy.end == busy.start.value_or(Lsn()); ++tries)
      busy = shard.back_up({.id = fmt::format("busy-{}", tries)});
  });
  shard.archive_all();
  const auto is_broken = [&] { return must(Inspector().look(*first, Lsn(), 1000, {})).why_broken(busy); };
  EXPECT_FALSE(is_broken());
  must(first->remove(
      must(must(ArchiveIndex::open_timeline(*first, 1, {})).covering(Lsn(busy.end.offset() - 1)))->key, {}));
  EXPECT_TRUE(is_broken());
}

TEST_F(TwoRepositories, ATurnThatIsTakenAgainGetsAnotherId) {
  add_second();
  const auto runner = shard.runner_on(shard.first);
  const ScheduleOptions yearly{.every = 24h * 365, .at = (wall_now() - 24h).time_since_epoch()};
  for (const char* by_hand : {"a", "b"}) {
    {
      const Running<Scheduler> scheduler = Scheduler::start(
          first, *runner,
          {[&] { return yearly; }, [](const std::stop_token&) { return std::optional<Keep>(); }, second});
      ASSERT_TRUE(eventually([&] {
        return std::ranges::any_of(must(list_backups(*first, {})), [](const BackupInfo& backup) {
          return backup.scheduled() && backup.state == BackupState::kComplete;
        });
      }));
    }
    take(shard, by_hand);
    EXPECT_TRUE(catch_up());
    must(expire(*first, 1, false, {}));
  }
  EXPECT_EQ(in_second().size(), 4U);
}

TEST_F(TwoRepositories, ACopyTakesOverNoPieceOfANamesake) {
  add_second();
  take(shard, "a");
  {
    const ArmedFault cut = failing("copy.before_manifest");
    EXPECT_FALSE(catch_up());
  }
  for (const std::string& key : keys_in(far, "backups/a/")) {
    if (!key.contains("/pages/") && !key.ends_with(BackupFolder::kCopyOf)) must(second->remove(key, {}));
  }
  must(remove_tree(shard.root() / "backups/a"));
  take(shard, "a");
  EXPECT_TRUE(fails_with(catch_up(), ErrorCode::kConflict));
  must(expire(*second, 1, false, {}));
  must(catch_up());
  EXPECT_TRUE(second_restores("a"));
}

TEST_F(TwoRepositories, ACopyPutsNoPieceBesideThoseOfARunningNamesake) {
  add_second();
  take(shard, "a");
  must(catch_up());
  must(remove_tree(shard.root() / "backups/a"));
  const auto runner = shard.runner_on(shard.first);
  const Gate planned("backup.after_plan");
  must(runner->start({.id = "a"}));
  planned.await_visitor();
  EXPECT_FALSE(ObjectCopy(*second, *first, nullptr, {}).copy_backup("a"));
  EXPECT_THAT(keys_in(shard.root(), "backups/a/pages/"), IsEmpty());
}

TEST_F(TwoRepositories, AnExpiryThatStalledThroughARollbackTakesNothing) {
  take(shard, "a");
  const Gate decided("expire.before_marks");
  std::jthread expiry;
  abandon([&] {
    take(shard, "abandoned");
    expiry =
        std::jthread([&] { EXPECT_TRUE(fails_with(expire(*first, 1, false, {}), ErrorCode::kConflict)); });
    decided.await_visitor();
  });
  shard.commit_many(5);
  const Lsn end = shard.archive_all();
  decided.open();
  expiry.join();
  EXPECT_TRUE(shard.restores({.backup = "a"}, end));
}

TEST_F(TwoRepositories, ANewOneRefusesATimeThatWasGivenUp) {
  take(shard, "a");
  WallTime given_up;
  abandon([&] {
    shard.commit_many(5);
    shard.archive_all();
    given_up = wall_now();
  });
  take(shard, "b");
  add_second();
  must(catch_up());
  shard.repository = second;
  EXPECT_TRUE(fails_with(shard.plan({.time = given_up}), ErrorCode::kInvalid));
  EXPECT_TRUE(shard.plan({.time = given_up, .timeline = {2}}));
}

TEST_F(TwoRepositories, TheSecondMayBeUnderObjectLock) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  add_second(versioned_place("second-" + random_hex(4), true));
  take(shard, "a");
  take(shard, "b");
  must(catch_up());
  EXPECT_TRUE(must(expire(*second, 1, false, {})).versions_retained);
  take(shard, "c", true);
  must(catch_up());
  EXPECT_THAT(in_second(), ElementsAre("b", "c"));
  EXPECT_TRUE(second_restores("c"));
}

TEST_F(TwoRepositories, AKeptBackupThatIsLostIsCopiedAgainButNotAColdOne) {
  add_second();
  for (const char* id : {"a", "b", "c"}) take(shard, id);
  must(catch_up());
  for (const char* id : {"a", "b"}) must(keep_backup(*second, id, {}));
  must(expire(*second, 1, false, {}));
  must(set_cold(*second, "b", true, {}));
  for (const char* id : {"a", "b"}) must(remove_tree(far / "backups" / id));
  must(catch_up());
  EXPECT_FALSE(path_exists(far / "backups/b"));
  shard.repository = second;
  EXPECT_TRUE(shard.restores({.backup = "a"}, shard.listed("a").end));
}

TEST_F(TwoRepositories, APinThatWaitsForANewOtherShowsAndCanBeReleased) {
  add_second();
  take(shard, "a");
  take(shard, "b");
  const auto unpin = [&] { must(release_pin(*first, must(list_pins(*first, {})).at(0).id, {})); };
  unpin();
  Keep keep(1);
  keep.other = shard.root() / kIdentityKey / "in-no-folder";
  const auto away = must(Repository::open({.url = *keep.other, .shard_id = shard.options.shard_id}));
  EXPECT_FALSE(found_second(*first, *away, shard.primary->log->history(), {}));
  EXPECT_THAT(must(expire(*first, keep, true, {})).removed, IsEmpty());
  unpin();
  EXPECT_FALSE(found_second(*first, *away, shard.primary->log->history(), {}));
  EXPECT_THAT(ids_of(must(expire(*first, keep, true, {})).removed), ElementsAre("a"));
}

TEST_F(TwoRepositories, AReleasedPinComesBackWithTheLogAlone) {
  add_second();
  take(shard, "a");
  must(catch_up());
  Mirror mirror(first, second, shard.primary->log->history());
  const auto is_pinned = [&] {
    must(mirror.catch_up({}, {}));
    return !must(list_pins(*first, {})).empty();
  };
  ASSERT_TRUE(is_pinned());
  archiver.reset();
  shard.commit_many(5);
  shard.archive_all();
  must(release_pin(*first, must(list_pins(*first, {})).front().id, {}));
  EXPECT_FALSE(is_pinned());
  start_archiver();
  EXPECT_TRUE(eventually(is_pinned));
}

TEST_F(TwoRepositories, BothSpareAPossibleOriginalAndExpireTheRest) {
  add_second();
  const Lsn early = shard.commit_many(5);
  take(shard, "a");
  const Lsn last = shard.commit_many(5);
  shard.archive_all();
  must(catch_up());
  archiver.reset();
  restart();
  must(pin_for_original(*first, shard.primary->log->history().newest().number, {}));
  start_archiver();
  for (const char* id : {"b", "c", "d"}) take(shard, id);
  must(catch_up());
  for (const auto& repository : {second, first}) {
    shard.repository = repository;
    const Expiry expiry = must(expire(*repository, 1, false, {}));
    EXPECT_THAT(ids_of(expiry.removed), ElementsAre("b", "c"));
    EXPECT_GT(expiry.log_objects_removed, 0U);
    for (const Lsn target : {early, last}) EXPECT_TRUE(shard.restores({.lsn = target}, target));
    EXPECT_THAT(must(Inspector().look(*repository, Lsn(), 1000, {})).losses.describe(), IsEmpty());
  }
  must(release_pin(*first, must(list_pins(*first, {})).front().id, {}));
  must(catch_up());
  for (const auto& repository : {second, first})
    EXPECT_THAT(ids_of(must(expire(*repository, 1, false, {})).removed), ElementsAre("a"));
}

TEST_F(TwoRepositories, PinnedLogIsListedAndSearchedButNotWhatALaterPinCameTooLateFor) {
  take(shard, "a");
  shard.commit_many(5);
  shard.archive_all();
  const Lsn last = shard.commit_many(5);
  shard.archive_all();
  const auto boot = [&] {
    restart();
    must(pin_for_original(*first, shard.primary->log->history().newest().number, {}));
    shard.commit_many(1);
    shard.archive_all();
    return shard.primary->log->history().entries().back().start;
  };
  const Lsn pinned_end = boot();
  for (const char* id : {"b", "c", "d"}) take(shard, id);
  EXPECT_GT(must(expire(*first, 1, false, {})).log_objects_removed, 0U);
  boot();
  const Inspection seen = must(Inspector().look(*first, Lsn(), 1000, {}));
  EXPECT_THAT(seen.losses.describe(), IsEmpty());
  EXPECT_EQ(seen.seen_restorable().at(0).to, pinned_end);
  EXPECT_EQ(must(plan_restore(*first, {.backup = "a"}, {})).target, pinned_end);

  ArchiveIndex archive = must(ArchiveIndex::open_timeline(*first, 0, {}));
  must(first->remove(must(archive.covering(Lsn(last.offset() - 1))).value().key, {}));
  EXPECT_FALSE(must(Inspector().look(*first, Lsn(), 1000, {})).losses.gaps.empty());
  EXPECT_FALSE(plan_restore(*first, {.backup = "a"}, {}));
}

TEST_F(TwoRepositories, TheFirstLogOfAPossibleOriginalMakesNoFalseGap) {
  const Lsn last = shard.commit_many(5);
  shard.archive_all();
  restart();
  must(pin_for_original(*first, shard.primary->log->history().newest().number, {}));
  for (const char* id : {"a", "b", "c", "d"}) take(shard, id);
  EXPECT_GT(must(expire(*first, 1, false, {})).log_objects_removed, 0U);
  EXPECT_TRUE(shard.restores({.lsn = last}, last));
  EXPECT_THAT(must(Inspector().look(*first, Lsn(), 1000, {})).losses.describe(), IsEmpty());
}

TEST_F(TwoRepositories, AnExpiryThatIsCutShortLeavesNoVersionBehind) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  const std::string bucket = "cut-" + random_hex(4);
  RepositoryOptions options = versioned_place(bucket, false);
  add_second(options);
  take(shard, "a");
  take(shard, "b");
  must(catch_up());
  archiver.reset();
  options.key = "the second one's own key";
  {
    // From the moment at which the plan is out of sight, no request gets through.
    const ArmedFault killed("repo.s3.request", [&]() -> Result<> {
      static thread_local bool looks = false;
      if (std::exchange(looks, true)) return {};
      const bool has_plan = must(second->store().has("backups/a/plan", {}));
      looks = false;
      return has_plan ? Result<>() : fail(ErrorCode::kStopped, "injected");
    });
    EXPECT_FALSE(expire(*must(Repository::open(options)), 1, false, {}));
  }
  must(expire(*second, 1, false, {}));
  Blob versions;
  must(must(S3Client::open(bucket, options.s3))
           ->send({"GET", "", {{"versions", ""}, {"prefix", "backups/a/"}}}, versions, {}));
  EXPECT_FALSE(versions.view().contains("<Version>"));
}

TEST_F(TwoRepositories, ATimelineFromBeforeTheSecondRestoresFromIt) {
  take(shard, "a");
  const Lsn last = shard.commit_many(5);
  shard.archive_all();
  restart();
  shard.archive_all();
  add_second();
  must(catch_up());
  shard.repository = second;
  EXPECT_TRUE(shard.restores({.lsn = last, .backup = "a", .timeline = {1}}, last));
}

}  // namespace
}  // namespace tideline::repo
