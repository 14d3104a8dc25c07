// A disk that loses versions of pages in all their copies.
#include <fstream>

#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

class LostVersions : public testing::Test {
 protected:
  using Files = std::map<std::string, Bytes>;
  static constexpr std::uint64_t kPages = 20'000;

  LostVersions() {
    reopen();
    must(versions_->grow(kPages));
  }

  void reopen() {
    versions_.reset();
    versions_ = must(PositionFile::open(dir_.path(), control_.get()));
  }
  void sync() {
    must(versions_->sync());
    must(versions_->confirm());
  }
  void record_and_sync(std::initializer_list<std::uint64_t> pages, std::uint64_t position) {
    for (const std::uint64_t page : pages) must(versions_->record(PageId{page}, Lsn(position)));
    sync();
  }
  Result<Lsn> version_of(std::uint64_t page) {
    PageVersion version;
    TRY(versions_->read(PageId{page}, {&version, 1}));
    return version.position;
  }
  Files files(std::string_view prefix = "position") const {
    Files found;
    for (const std::string& name : must(list_directory(dir_.path()))) {
      if (name.starts_with(prefix)) found[name] = must(read_file(dir_.path() / name));
    }
    return found;
  }
  void reopen_with(const Files& older) {
    for (const auto& [name, bytes] : older) must(replace_file(dir_.path() / name, bytes));
    reopen();
  }
  void expect_a_loss_at(std::uint64_t page) {
    EXPECT_TRUE(fails_with(version_of(page), ErrorCode::kCorrupt));
    EXPECT_TRUE(versions_->loss());
  }
  // Calls `check` with what each crash during a sync would leave, once the control file is as it was then.
  void for_each_crash_in_a_sync(const std::function<void(const Files&)>& check) {
    std::vector<std::pair<Files, ControlState>> crashes;
    {
      const ArmedFault watch("file.sync", [&]() -> Result<> {
        crashes.emplace_back(files(), control_->state());
        return {};
      });
      sync();
    }
    ASSERT_FALSE(crashes.empty());
    for (const auto& [left, state] : crashes) {
      must(control_->update([&](ControlState& stored) { stored = state; }));
      check(left);
    }
  }
  void expect_no_loss_wherever_a_sync_ends() {
    for_each_crash_in_a_sync([&](const Files& left) {
      reopen_with(left);
      EXPECT_TRUE(version_of(3));
    });
  }
  // The control file as release 0.4.0 leaves it.
  void keep_only_a_floor(PositionSum sum) {
    must(control_->update([&](ControlState& state) { state.version_digests = {sum}; }));
  }

  ScratchDir dir_;
  std::unique_ptr<Control> control_ = must(Control::open(dir_.path()));
  std::unique_ptr<PositionFile> versions_;
};

TEST_F(LostVersions, AreNoticedWithOrWithoutTheirSeal) {
  for (const bool seal_too : {false, true}) {
    record_and_sync({3}, seal_too ? 300 : 100);
    Files older = files();
    if (!seal_too) older.erase("position-seals.1");
    record_and_sync({3}, seal_too ? 400 : 200);
    const Files current = files();
    reopen_with(older);
    expect_a_loss_at(3);
    reopen_with(current);
  }
}

TEST_F(LostVersions, AreNoticedInTheJournal) {
  record_and_sync({3, 10'000}, 100);
  const Files older = files("position-changes");
  record_and_sync({10'000, 10'100}, 200);
  reopen_with(older);
  EXPECT_EQ(must(version_of(3)), Lsn(100));
  expect_a_loss_at(10'000);
}

TEST_F(LostVersions, AreNotMadeUpForByLaterOnes) {
  const Files empty = files();
  record_and_sync({3}, 100);
  reopen_with(empty);
  record_and_sync({4}, 1000);
  reopen();
  expect_a_loss_at(3);
}

TEST_F(LostVersions, AreNotMadeUpForByThoseOfASyncThatACrashEnds) {
  record_and_sync({3}, 100);
  const Files older = files();
  record_and_sync({3}, 200);
  for (std::uint64_t page = 100; page < 2400; ++page) must(versions_->record(PageId{page}, Lsn(1000)));
  for_each_crash_in_a_sync([&](Files left) {
    for (const char* name : {"positions.1", "position-twins.1"})
      left[name].replace(0, 512, older.at(name).substr(0, 512));
    reopen_with(left);
    expect_a_loss_at(3);
  });
}

// Enough of them for two batches, and a pass that ends a generation.
TEST_F(LostVersions, AreNotSuspectedOfOneFileWhereverACrashEndsASync) {
  record_and_sync({3, 10'000}, 100);
  const Files older = files();
  for (std::uint64_t page = 0; page < kPages; page += 8) must(versions_->record(PageId{page}, Lsn(1000)));
  for_each_crash_in_a_sync([&](const Files& left) {
    for (const auto& [name, bytes] : older) {
      Files damaged = left;
      damaged[name] = bytes;
      reopen_with(damaged);
      EXPECT_TRUE(version_of(3) && version_of(10'000) && version_of(kPages - 1)) << name;
    }
  });
}

TEST_F(LostVersions, AreNotSuspectedAfterABatchThatFoundNoRoom) {
  must(versions_->record(PageId{3}, Lsn(100)));
  record_and_sync({10'000}, 100);
  {
    const ArmedFault full("pages.journal_appended",
                          [] { return Result<>(fail(ErrorCode::kDiskFull, "full")); });
    must(versions_->record(PageId{3}, Lsn(200)));
    EXPECT_TRUE(fails_with(versions_->sync(), ErrorCode::kDiskFull));
  }
  must(versions_->record(PageId{3}, Lsn(300)));
  expect_no_loss_wherever_a_sync_ends();
  EXPECT_EQ(must(version_of(3)), Lsn(300));
}

TEST_F(LostVersions, AreNoticedByTheFloorsOfAnEarlierRelease) {
  record_and_sync({3}, 100);
  keep_only_a_floor(101);
  reopen();
  expect_a_loss_at(3);
}

TEST_F(LostVersions, AreNoticedInChunksThatShareADigest) {
  constexpr std::uint64_t kFar = 2048 * 8192 + 3;
  for (const char* name : {"positions.1", "position-twins.1", "position-seals.1"})
    must(must(File::open(dir_.path() / name, {.write = true})).truncate((kFar + 61) * sizeof(Lsn)));
  reopen();
  record_and_sync({3}, 100);
  record_and_sync({kFar}, 200);
  reopen();
  EXPECT_EQ(must(version_of(3)), Lsn(100));
  EXPECT_EQ(control_->state().version_digests.size(), 1);
  for (const char* name : {"positions.1", "position-twins.1"})
    must(must(File::open(dir_.path() / name, {.write = true})).truncate(kPages * sizeof(Lsn)));
  reopen();
  expect_a_loss_at(kFar);
}

// As after a rewind.
TEST_F(LostVersions, AreNotSuspectedWhereverTheSyncOfALowerOneEnds) {
  for (const bool journaled : {false, true}) {
    record_and_sync({3}, 1000);
    must(versions_->record(PageId{3}, Lsn(10)));
    if (journaled) must(versions_->record(PageId{10'000}, Lsn(10)));
    expect_no_loss_wherever_a_sync_ends();
  }
}

TEST_F(LostVersions, AreNoticedThoughTheyWereLowerAsInARewind) {
  record_and_sync({3}, 1000);
  const Files older = files();
  record_and_sync({3}, 10);
  reopen_with(older);
  expect_a_loss_at(3);
  sync();
  reopen();
  expect_a_loss_at(3);
}

TEST_F(LostVersions, OfARewindAreNoticedLongAfterIt) {
  for (int rewind = 0; rewind < 3; ++rewind) {
    record_and_sync({3}, 1000);
    const Files older = files();
    record_and_sync({3}, 10);
    reopen();
    EXPECT_EQ(must(version_of(3)), Lsn(10));
    record_and_sync({4}, 20 + rewind);
    const Files current = files();
    reopen_with(older);
    expect_a_loss_at(3);
    reopen_with(current);
  }
}

TEST_F(LostVersions, AreNotSuspectedHoweverOftenOneFalls) {
  for (int rewind = 0; rewind < 130; ++rewind) {
    must(versions_->record(PageId{3}, Lsn(1000)));
    must(versions_->record(PageId{3}, Lsn(10)));
    if (rewind < 125) continue;
    expect_no_loss_wherever_a_sync_ends();
    sync();
  }
  record_and_sync({3}, 5);
  reopen();
  EXPECT_EQ(must(version_of(3)), Lsn(5));
}

// The count of falls wraps, so the older version has the higher rank.
TEST_F(LostVersions, AreNoticedAtThe128thFall) {
  for (int rewind = 1; rewind < 128; ++rewind) {
    must(versions_->record(PageId{3}, Lsn(1000)));
    must(versions_->record(PageId{3}, Lsn(10)));
  }
  record_and_sync({3}, 1000);
  const Files older = files();
  record_and_sync({3}, 10);
  reopen_with(older);
  expect_a_loss_at(3);
}

TEST_F(LostVersions, AreNotSuspectedOfOneCopyThatHasCutOnesBack) {
  record_and_sync({3}, 100);
  record_and_sync({1000}, 100);
  const Files older = files("positions.1");
  must(versions_->shrink(512));
  sync();
  reopen_with(older);
  EXPECT_EQ(must(version_of(3)), Lsn(100));
  must(versions_->grow(kPages));
  must(versions_->sync());
  reopen();
  EXPECT_EQ(must(version_of(3)), Lsn(100));
}

TEST_F(LostVersions, AreNotSuspectedWhereverTheFirstSyncAfterARewindEnds) {
  for (const bool journaled : {false, true}) {
    record_and_sync({3, 10'000}, 1000);
    record_and_sync({3, 10'000}, 10);
    reopen();
    must(versions_->record(PageId{3}, Lsn(20)));
    if (journaled) must(versions_->record(PageId{10'000}, Lsn(20)));
    expect_no_loss_wherever_a_sync_ends();
  }
}

TEST_F(LostVersions, AreNotSuspectedOfOnesThatCameDuringASync) {
  record_and_sync({3}, 1000);
  must(versions_->record(PageId{3}, Lsn(10)));
  {
    const ArmedFault meanwhile("pages.journal_appended", [&]() -> Result<> {
      TRY(versions_->record(PageId{3}, Lsn(30)));
      return versions_->record(PageId{4}, Lsn(20));
    });
    sync();
  }
  expect_no_loss_wherever_a_sync_ends();
  EXPECT_EQ(must(version_of(3)), Lsn(30));
  EXPECT_EQ(must(version_of(4)), Lsn(20));
}

TEST_F(LostVersions, AreNotSuspectedOfOneCopyAfterAnEarlierReleaseCrashedBetweenTheTwo) {
  record_and_sync({3}, 100);
  const Files older = files();
  record_and_sync({3}, 200);
  keep_only_a_floor(100);
  reopen_with({*older.find("position-twins.1")});
  EXPECT_EQ(must(version_of(3)), Lsn(200));
  sync();
  reopen_with({*older.find("positions.1")});
  EXPECT_EQ(must(version_of(3)), Lsn(200));
}

// Every page has a version, and none is in memory or in the journal.
class SummarizedVersions : public LostVersions {
 protected:
  static constexpr std::uint64_t kBlockPages = 512;
  static constexpr std::uint64_t kChunkBytes = 64 * kKiB;
  static constexpr const char* kSummaries = "position-summaries.1";

  SummarizedVersions() {
    must(versions_->grow(kPages + 1));
    for (std::uint64_t page = 0; page <= kPages; ++page) must(versions_->record(PageId{page}, Lsn(100)));
    must(versions_->shrink(kPages));  // That empties the journal.
    sync();
    reopen();
  }

  static std::uint64_t bytes_read() {
    std::string name;
    std::uint64_t bytes = 0;
    std::ifstream("/proc/thread-self/io") >> name >> bytes;
    return bytes;
  }
  Result<std::vector<Lsn>> logged() {
    std::vector<Lsn> all;
    TRY(versions_->list_logged(
        [&](std::span<const Lsn> some) { all.insert(all.end(), some.begin(), some.end()); }, {}));
    return all;
  }
  // Makes both copies of a block what they were.
  Files with_older_block(const Files& older, std::uint64_t page) const {
    Files mixed = files();
    const std::uint64_t offset = page / kBlockPages * 4096;
    for (const char* name : {"positions.1", "position-twins.1"})
      mixed[name].replace(offset, 4096, older.at(name).substr(offset, 4096));
    return mixed;
  }
};

TEST_F(SummarizedVersions, AreReadABlockAtATime) {
  const std::uint64_t before = bytes_read();
  EXPECT_EQ(must(version_of(600)), Lsn(100));
  record_and_sync({3, 9000}, 200);
  EXPECT_LT(bytes_read() - before, kChunkBytes / 4);
}

TEST_F(SummarizedVersions, AreReadForACensusOnlyWhereSomeAreLogged) {
  ASSERT_TRUE(versions_->record_logged(PageId{9000}, Lsn(200)));
  sync();
  reopen();
  const std::uint64_t before = bytes_read();
  EXPECT_EQ(must(logged()), std::vector{Lsn(200)});
  EXPECT_EQ(std::ranges::count(must(versions_->durably_logged(PageId{0}, kPages)), true), 1);
  EXPECT_LT(bytes_read() - before, kChunkBytes / 4);
}

TEST_F(SummarizedVersions, ThatAreLostFailACensus) {
  const Files older = files();
  ASSERT_TRUE(versions_->record_logged(PageId{9000}, Lsn(200)));
  sync();
  reopen_with(with_older_block(older, 9000));
  EXPECT_TRUE(fails_with(logged(), ErrorCode::kCorrupt));
}

TEST_F(SummarizedVersions, ThatAreLostAreNoticedHoweverLongTheirNeighboursServed) {
  const Files older = files();
  record_and_sync({3}, 200);
  reopen_with(with_older_block(older, 3));
  record_and_sync({600}, 300);
  reopen();
  EXPECT_EQ(must(version_of(600)), Lsn(300));
  expect_a_loss_at(3);
  for (const Bytes& summaries : {older.at(kSummaries), Bytes()}) {
    reopen_with({{kSummaries, summaries}});
    expect_a_loss_at(3);
  }
}

TEST_F(SummarizedVersions, OutliveAnyDamageToTheirSummaries) {
  ASSERT_TRUE(versions_->record_logged(PageId{3}, Lsn(200)));
  sync();
  const Bytes sound = files().at(kSummaries);
  for (std::size_t at = 0; at < 168; at += 4) {
    Bytes damaged = sound;
    damaged[at] ^= 1;
    reopen_with({{kSummaries, damaged}});
    EXPECT_EQ(must(logged()), std::vector{Lsn(200)}) << at;
  }
  sync();
  EXPECT_EQ(files().at(kSummaries), sound);
}

TEST_F(SummarizedVersions, MendAnOlderSecondCopyOnceMostOfAChunkIsRead) {
  const Files older = files("position-twins.1");
  record_and_sync({3}, 200);
  reopen_with(older);
  for (std::uint64_t page = 0; page < kPages; page += kBlockPages) must(version_of(page));
  sync();
  EXPECT_EQ(files().at("position-twins.1"), files().at("positions.1"));
}

TEST_F(SummarizedVersions, StayExactBesideBlocksThatAreStoredWhicheverFileGoesBack) {
  std::vector<PageVersion> expected(kPages, {Lsn(100), true});
  std::mt19937_64 random(1);
  for (std::uint64_t round = 0; round < 24; ++round) {
    const char* const name = std::array{"none", kSummaries, "positions.1", "position-twins.1"}[round % 4];
    const Files older = files(name);
    for (int block = 0; block < 5; ++block) {
      const std::uint64_t first = random() % (kPages - 100);
      for (std::uint64_t page = first; page < first + 100; ++page) {
        expected[page].position = Lsn(1 + random() % 1000);
        must(versions_->record(PageId{page}, expected[page].position));
      }
      sync();
    }
    reopen_with(older);
    std::vector<PageVersion> found(kPages);
    for (std::uint64_t page = 0; page < kPages; ++page)
      must(versions_->read(PageId{page}, {&found[page], 1}));
    ASSERT_TRUE(found == expected) << round;
    sync();
    reopen();
  }
}

TEST(VersionsWithoutRoom, FailACheckpointAndAreStoredByTheNext) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  node.lead();
  std::mt19937_64 random(1);
  change_pages(*node.cache, random, {PageId{0}, 200}, 300);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  const auto expected = contents_of(*node.cache, 200);
  {
    const auto full = []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); };
    const ArmedFault appending("pages.journal_appended", full);
    const ArmedFault storing("pages.versions_stored", full);
    EXPECT_TRUE(fails_with(node.cache->checkpoint(), ErrorCode::kDiskFull));
    EXPECT_EQ(node.control->state().redo, Lsn());
  }
  must(node.cache->checkpoint());
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 200), expected);
}

TEST(LostVersionsOfANode, AreNoticedAfterAStartOnAFullDisk) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  node.lead();
  must(start_page(*node.cache, PageId{3}, "paid"));
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  node.close();
  node.open_log();
  {
    const ArmedFault full("pages.journal_least_space",
                          []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
    EXPECT_TRUE(fails_with(PageFiles::open(*node.control, 0), ErrorCode::kDiskFull));
  }
  for (const std::string& name : must(list_directory(node.control->data_dir()))) {
    if (name.starts_with("position")) must(remove_file(node.control->data_dir() / name));
  }
  EXPECT_TRUE(fails_with(PageFiles::open(*node.control, 0), ErrorCode::kCorrupt));
}

TEST(LostVersionsOfANode, CountAsDamageWhenThePageIsNeeded) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  node.lead();
  must(start_page(*node.cache, PageId{3}, "near"));
  must(start_page(*node.cache, PageId{9000}, "in the last chunk, which opening reads"));
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  node.close();
  node.open_log();
  must(node.control->update(
      [](ControlState& state) { state.version_digests.at(0) ^= PositionSum{1} << 63 | 1; }));
  node.open_cache();
  EXPECT_TRUE(fails_with(node.cache->pin(PageId{3}), ErrorCode::kCorrupt));
  EXPECT_TRUE(node.cache->damage());
}

}  // namespace
}  // namespace tideline
