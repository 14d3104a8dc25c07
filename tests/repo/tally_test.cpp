#include "repo/store/tally.h"

#include <gmock/gmock.h>
#include <fstream>

#include "repo/archive/refill.h"
#include "repo/fixture.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

// A shard whose node keeps a tally, and a copy of its repository that can take the real one's place.
class StaleCopy : public testing::Test {
 protected:
  StaleCopy() {
    shard_.archiver.reset();
    shard_.repository = must(Repository::open(shard_.options, tally_));
    must(shard_.repository->advance_tally({}));
    std::filesystem::copy(shard_.root(), other_, std::filesystem::copy_options::recursive);
    must(shard_.repository->advance_tally({}));
  }

  void swap_places() {
    const Path aside = shard_.dir.path() / "aside";
    std::filesystem::rename(shard_.root(), aside);
    std::filesystem::rename(other_, shard_.root());
    std::filesystem::rename(aside, other_);
  }

  // Runs `call` once for each of its requests to the store, and swaps the places just before that request.
  // It begins with the other place mounted, or with the real one.
  void swap_at_each_request(bool begin_with_other, const std::function<void()>& call) {
    for (int moment = 0, requests = 0; moment <= requests; ++moment) {
      SCOPED_TRACE(moment);
      if (begin_with_other) swap_places();
      requests = 0;
      const ArmedFault fault("repo.store", [&]() -> Result<> {
        if (requests++ == moment) swap_places();
        return {};
      });
      call();
      if (begin_with_other != (moment < requests)) swap_places();
    }
  }

  void expect_no_false_absence(Repository& repository) {
    must(repository.put("new/object", "text", {}));
    for (const bool begin_with_other : {true, false}) {
      swap_at_each_request(begin_with_other, [&] {
        const auto listing = repository.list("new", {});
        EXPECT_TRUE(listing ? listing->objects.size() == 1 : listing.error().code == ErrorCode::kUnavailable);
      });
      swap_at_each_request(begin_with_other, [&] {
        const auto found = repository.get("new/object", {});
        EXPECT_TRUE(found || found.error().code == ErrorCode::kUnavailable);
      });
    }
  }

  // The copy is swapped in before each request of a count in turn, and again once that count is the shard's.
  void expect_no_stray_count_to_pass() {
    bool swapped = true;
    for (int round = 0; swapped; ++round) {
      SCOPED_TRACE(round);
      swapped = false;
      {
        int requests = 0;
        const ArmedFault fault("repo.store", [&]() -> Result<> {
          if (requests++ != round / 2) return {};  // Both an odd and an even count stray.
          swap_places();
          swapped = true;
          return {};
        });
        (void)shard_.repository->advance_tally({});
      }
      if (!swapped) swap_places();
      ASSERT_TRUE(fails_with(shard_.repository->connect_to_write({}), ErrorCode::kUnavailable));
      swap_places();
      must(shard_.repository->advance_tally({}));
      swap_places();
      ASSERT_TRUE(fails_with(shard_.repository->connect_to_write({}), ErrorCode::kUnavailable));
      swap_places();
    }
  }

  Shard shard_;
  const std::shared_ptr<Tally> tally_ = std::make_shared<Tally>();
  const Path other_ = shard_.dir.path() / "other";
};

TEST_F(StaleCopy, TakesNoLogUntilTheRealOneIsBack) {
  shard_.start_archiver();
  const Lsn archived = shard_.archive_all();
  swap_places();
  const auto before = keys_in(shard_.root());
  const Lsn end = shard_.commit_many(5);
  ASSERT_TRUE(eventually([&] { return shard_.archiver->status().failure.has_value(); }));
  EXPECT_EQ(shard_.archiver->archived().get(), archived);
  EXPECT_EQ(keys_in(shard_.root()), before);
  swap_places();
  shard_.archive_all();
  EXPECT_TRUE(shard_.restores({}, end));
}

TEST_F(StaleCopy, APutThatLandsThereDoesNotCount) {
  std::atomic<bool> swapped = false;
  const ArmedFault fault("repo.store.after_put", [&]() -> Result<> {
    if (!swapped.exchange(true)) swap_places();
    return {};
  });
  EXPECT_TRUE(fails_with(shard_.repository->put("log/any", "text", {}), ErrorCode::kUnavailable));
}

TEST_F(StaleCopy, WhatItLacksIsNeverCalledAbsent) { expect_no_false_absence(*shard_.repository); }

TEST_F(StaleCopy, WhatAnEmptyMountPointLacksIsNeverCalledAbsentEvenWithoutATally) {
  std::filesystem::remove_all(other_);
  std::filesystem::create_directory(other_);
  expect_no_false_absence(*must(Repository::open(shard_.options)));
}

TEST_F(StaleCopy, AnObjectThatOnlyItHoldsDoesNotCountAsStored) {
  must(shard_.repository->put("object", "text", {}));
  std::filesystem::rename(shard_.root() / "object", other_ / "object");
  int stored = 0;
  swap_at_each_request(false, [&] {
    if (!shard_.repository->put("object", "text", {})) return;
    ++stored;
    ASSERT_TRUE(path_exists(shard_.root() / "object") && path_exists(other_ / "object"));
  });
  EXPECT_GT(stored, 0);
}

TEST_F(StaleCopy, ARemovalThatLandsThereDoesNotCount) {
  must(shard_.repository->put("object", "text", {}));
  swap_at_each_request(false, [&] {
    if (!shard_.repository->remove("object", {})) return;
    EXPECT_FALSE(path_exists(shard_.root() / "object") || path_exists(other_ / "object"));
  });
}

TEST_F(StaleCopy, TakesNoBackupRefillOrExpiry) {
  shard_.start_archiver();
  shard_.commit_many(5);
  const Lsn archived = shard_.archive_all();
  shard_.archiver.reset();
  swap_places();
  const auto before = keys_in(shard_.root());
  const BackupProgress backup = shard_.run_backup({.id = new_backup_id()});
  EXPECT_EQ(backup.phase, Phase::kInterrupted);
  EXPECT_THAT(backup.failure, testing::HasSubstr("an old copy"));
  EXPECT_TRUE(
      fails_with(refill_archive(*shard_.repository, *shard_.first.log, Lsn(), archived, kSmallChunks, {}),
                 ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(expire(*shard_.repository, 1, false, {}), ErrorCode::kUnavailable));
  EXPECT_TRUE(fails_with(shard_.repository->advance_tally({}), ErrorCode::kUnavailable));
  EXPECT_EQ(keys_in(shard_.root()), before);
}

TEST_F(StaleCopy, AnOperatorCanAdoptItAndTheOtherIsThenStale) {
  swap_places();
  must(must(Repository::open(shard_.options))->adopt({}));
  must(shard_.repository->connect_to_write({}));
  must(shard_.repository->advance_tally({}));
  must(shard_.repository->connect_to_write({}));
  EXPECT_THAT(keys_in(shard_.root(), "adopted"), testing::IsEmpty());
  swap_places();
  EXPECT_TRUE(fails_with(shard_.repository->connect_to_write({}), ErrorCode::kUnavailable));
}

TEST_F(StaleCopy, ACountThatStraysThereNeverMakesItCurrent) { expect_no_stray_count_to_pass(); }

TEST_F(StaleCopy, ACountThatStraysThereNeverMakesItCurrentThoughItIsFromBeforeTheTally) {
  std::filesystem::remove_all(other_ / "tally");
  expect_no_stray_count_to_pass();
}

TEST_F(StaleCopy, GetsNoCountThoughTheRealOneIsInPlaceForJustTheCheck) {
  const auto before = keys_in(other_, "tally/");
  const auto swap = [&]() -> Result<> { return swap_places(), Result<>(); };
  swap_places();
  const ArmedFault real_one("repo.store.before_holding", swap);
  const ArmedFault copy("repo.store.before_rename", swap);
  EXPECT_FALSE(shard_.repository->store().put_beside("tally/0000000000000002", "tally/0000000000000003",
                                                     Blob("\n"), {}));
  EXPECT_EQ(keys_in(shard_.root(), "tally/"), before);
}

TEST_F(StaleCopy, GetsNoCountWhereverTwoMountsFall) {
  const auto before = keys_in(other_, "tally/");
  constexpr int kRequests = 8;
  for (unsigned moments = 0; moments < 1U << kRequests; ++moments) {
    if (std::popcount(moments) != 2) continue;
    must(shard_.repository->advance_tally({}));
    bool mounted = false;
    int request = 0;
    {
      const ArmedFault fault("repo.store", [&]() -> Result<> {
        const bool wanted = request < kRequests && (moments >> request++) % 2 == 1;
        if (std::exchange(mounted, wanted) != wanted) swap_places();
        return {};
      });
      (void)shard_.repository->advance_tally({});
    }
    if (mounted) swap_places();
    for (const auto& key : keys_in(other_, "tally/")) ASSERT_THAT(before, testing::Contains(key));
  }
}

TEST_F(StaleCopy, ThatWasFreshWhenItTookACountIsOutdatedByTheNext) {
  std::filesystem::remove_all(other_);
  std::filesystem::copy(shard_.root(), other_, std::filesystem::copy_options::recursive);
  {
    const ArmedFault stray("repo.store.after_put", [&]() -> Result<> { return swap_places(), Result<>(); });
    EXPECT_FALSE(shard_.repository->advance_tally({}));
  }
  must(shard_.repository->advance_tally({}));
  swap_places();
  EXPECT_TRUE(fails_with(shard_.repository->connect_to_write({}), ErrorCode::kUnavailable));
}

TEST_F(StaleCopy, DoesNotPassWithANodeThatHasLostItsCount) {
  swap_places();
  const auto lost = std::make_shared<Tally>();
  lost->lose();
  const auto repository = must(Repository::open(shard_.options, lost));
  EXPECT_TRUE(fails_with(repository->connect_to_write({}), ErrorCode::kUnavailable));
  must(must(Repository::open(shard_.options))->adopt({}));
  must(repository->advance_tally({}));
  must(repository->connect_to_write({}));
}

TEST_F(StaleCopy, NoRepositoryIsFoundedOnTheMountPoint) {
  std::filesystem::remove_all(shard_.root());
  std::filesystem::create_directory(shard_.root());
  EXPECT_TRUE(fails_with(shard_.repository->create({}), ErrorCode::kNotFound));
  EXPECT_TRUE(std::filesystem::is_empty(shard_.root()));
}

TEST(Tally, EveryEarlierCountPassesAndNoLaterOne) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  std::array<Tally, 2> primaries;
  for (std::uint64_t count = 1; count <= 40; ++count) {
    Tally& primary = primaries[count / 7 % 2];
    ASSERT_TRUE(must(primary.advance(*store, {})));
    ASSERT_EQ(primary.known(), count);
    ASSERT_EQ(std::ssize(keys_in(dir.path(), "tally/")), std::popcount(count));
    for (std::uint64_t known = 0; known <= 42; ++known) {
      Tally node;
      node.learn(known);
      ASSERT_EQ(must(node.is_current(*store, {})), known <= count) << known << " of " << count;
    }
  }
}

TEST(Tally, CountsTakeTurns) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  Tally primary;
  must(parallel_for("count", 4, 20, [&](std::size_t) -> Result<> {
    EXPECT_TRUE(TRY(primary.advance(*store, {})));
    return {};
  }));
  EXPECT_EQ(primary.known(), 20);
}

TEST(Tally, ACountWithAHeraldHoldsOnlyBesideItAndIsCarriedOn) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  must(store->put("tally/0000000000000002", Blob(ByteView("heralded\n")), {}));
  Tally primary;
  primary.learn(2);
  EXPECT_FALSE(must(primary.advance(*store, {})));
  must(store->put("tally/herald-0000000000000002", Blob(ByteView("\n")), {}));
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(must(primary.advance(*store, {})));
  EXPECT_EQ(keys_in(dir.path(), "tally/").size(), 1);
  EXPECT_EQ(must(read_file(dir.path() / "tally/0000000000000004")), "\n");  // So 0.4.0 asks for no herald.
}

TEST(Tally, ASweepLeavesWhatEveryEarlierCountNeeds) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(make_directories(dir.path() / "tally"));
  must(store->create({}));
  constexpr std::uint64_t kCount = 3 * 1024 + 5;
  for (std::uint64_t count = 1; count <= kCount; ++count)
    std::ofstream(dir.path() / fmt::format("tally/{:016x}", count)) << '\n';
  must(Tally::sweep(*store, {}));
  EXPECT_EQ(keys_in(dir.path(), "tally/").size(), 2 + 5);
  for (std::uint64_t known = 1; known <= kCount + 1; ++known) {
    Tally node;
    node.learn(known);
    ASSERT_EQ(must(node.is_current(*store, {})), known <= kCount) << known;
  }
}

TEST(Tally, ACountFromBeforeHeraldsPassesAndIsCarriedOn) {
  const ScratchDir dir;
  const auto store = must(Store::open({.url = dir.path()}));
  must(store->create({}));
  must(store->put("tally/0000000000000004", Blob(ByteView("\n")), {}));
  Tally primary;
  Tally standby;
  primary.learn(4);
  standby.learn(3);
  ASSERT_TRUE(must(primary.advance(*store, {})));
  EXPECT_EQ(primary.known(), 5);
  EXPECT_TRUE(must(standby.is_current(*store, {})));
}

}  // namespace
}  // namespace tideline::repo
