// A disk that gives back a whole page as it was before its last write.
#include "base/checksum.h"
#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageRange kHot{PageId{0}, 10};
constexpr PageId kVictim{3};

// The victim is on disk in its second version, and a checkpoint has passed it.
class LostWrite : public testing::Test {
 protected:
  LostWrite() {
    node_.lead();
    change_and_checkpoint();
    older_ = victim_on_disk();
    change_and_checkpoint();
  }

  void change_and_checkpoint() {
    change_pages(*node_.cache, random_, kHot, 100);
    CHECK(node_.log->saved().wait(node_.log->end()));
    must(node_.cache->checkpoint());
  }

  void evict_the_victim() {
    for (std::uint64_t page = 100; node_.cache->holds(kVictim); ++page) {
      for (std::uint64_t i = 0; i < 1000; ++i) (void)must(node_.cache->pin(PageId{page * 1000 + i}));
    }
  }

  Bytes victim_on_disk() const {
    return must(read_file(first_page_file(node_))).substr(number_of(kVictim) * kPageBytes, kPageBytes);
  }
  void put_on_disk(ByteView page) const {
    const File file = must(File::open(first_page_file(node_), {.write = true}));
    must(file.write_at(number_of(kVictim) * kPageBytes, page));
    must(file.sync());
  }
  bool victim_changed_since(Lsn since) {
    return std::ranges::any_of(must(node_.cache->source().changed_since(since)), [](PageRange range) {
      return range.first <= kVictim && kVictim < range.first + range.count;
    });
  }
  Path positions() const { return node_.dir.path() / "positions.1"; }

  void restart() {
    node_.crash();
    node_.lead();
  }

  void expect_it_is_refused() {
    EXPECT_TRUE(fails_with(node_.cache->pin(kVictim), ErrorCode::kCorrupt));
    EXPECT_TRUE(node_.cache->damage());
  }

  std::mt19937_64 random_{1};
  TestStorage node_{{.cache_bytes = 2 * kMiB, .redo_time = 24h}};
  Bytes older_;
};

TEST_F(LostWrite, IsNeitherReadNorBuiltOn) {
  evict_the_victim();
  put_on_disk(older_);
  expect_it_is_refused();
}

TEST_F(LostWrite, IsNoticedAfterARestart) {
  put_on_disk(older_);
  restart();
  expect_it_is_refused();
}

TEST_F(LostWrite, ZerosDoNotPassForAPageThatWasNeverWritten) {
  put_on_disk(Bytes(kPageBytes, 0));
  restart();
  expect_it_is_refused();
}

TEST_F(LostWrite, NeverLeavesTheNode) {
  for (const Bytes& page : {older_, Bytes(kPageBytes, 0)}) {
    put_on_disk(page);
    restart();
    const AlignedBuffer copy(kPageBytes);
    EXPECT_TRUE(fails_with(node_.cache->source().digest(kHot), ErrorCode::kCorrupt));
    EXPECT_TRUE(fails_with(node_.cache->source().read({&kVictim, 1}, copy.span()), ErrorCode::kCorrupt));
  }
}

// The position reached the disk before the power went, and the page did not.
TEST_F(LostWrite, ThatWasNeverSyncedIsMendedByReplay) {
  const Bytes synced = victim_on_disk();
  change_pages(*node_.cache, random_, kHot, 100);
  const auto expected = contents_of(*node_.cache, kHot.count);
  evict_the_victim();
  node_.close();
  ASSERT_NE(victim_on_disk(), synced);
  put_on_disk(synced);
  restart();
  EXPECT_EQ(contents_of(*node_.cache, kHot.count), expected);
  EXPECT_FALSE(node_.cache->damage());
}

// As in a folder of a release that kept no versions.
TEST_F(LostWrite, PositionsThatAreMissingAreLearntFromThePages) {
  node_.close();
  must(must(Control::open(node_.dir.path()))->update([](ControlState& state) {
    state.version_digests.clear();
  }));
  must(remove_file(positions()));
  must(remove_file(node_.dir.path() / "position-twins.1"));
  restart();
  (void)must(node_.cache->pin(kVictim));
  must(node_.cache->checkpoint());
  put_on_disk(older_);
  restart();
  expect_it_is_refused();
}

TEST_F(LostWrite, IsNoticedThoughAFileOfVersionsLostItsWriteToo) {
  for (const char* name : {"positions.1", "position-twins.1", "position-seals.1"}) {
    const Bytes older_page = victim_on_disk();
    const Bytes older_versions = must(read_file(node_.dir.path() / name));
    change_and_checkpoint();
    const Bytes page = victim_on_disk();
    node_.close();
    put_on_disk(older_page);
    must(replace_file(node_.dir.path() / name, older_versions));
    restart();
    expect_it_is_refused();
    node_.close();
    put_on_disk(page);
    restart();
  }
}

TEST_F(LostWrite, IsNotTakenForMendedWhenTheChecksumComesOutRight) {
  const auto write = [&](std::size_t offset, Bytes message) {
    message += bytes_of(crc32c(message));
    const PagePin pin = must(node_.cache->pin(kVictim));
    const WriteLatch page(pin);
    Change change(*node_.cache);
    change.write(page, offset, message);
    return change.commit();
  };
  Bytes older;
  for (const char* message : {"pay 100 to alice", "pay 999 to bobby"}) {
    older = victim_on_disk();
    ASSERT_TRUE(node_.log->saved().wait(write(0, message)));
    must(node_.cache->checkpoint());
  }
  write(100, "another column");
  node_.close();
  put_on_disk(older);
  restart();
  expect_it_is_refused();
}

TEST_F(LostWrite, OfOneBlockIsNotMendedByAnEditThatNoCrashCanHaveTorn) {
  const auto write = [&](std::size_t offset, Bytes message) {
    message += bytes_of(crc32c(message));
    const PagePin pin = must(node_.cache->pin(kVictim));
    const WriteLatch page(pin);
    Change change(*node_.cache);
    change.write(page, offset, message);
    return change.commit();
  };
  Bytes older;
  for (const char* message : {"pay 100 to alice", "pay 999 to bobby"}) {
    older = victim_on_disk();
    ASSERT_TRUE(node_.log->saved().wait(write(5000, message)));
    must(node_.cache->checkpoint());
  }
  ASSERT_TRUE(node_.log->saved().wait(write(100, "another row")));
  node_.close();
  put_on_disk(victim_on_disk().substr(0, kPageBytes / 2) + older.substr(kPageBytes / 2));
  restart();
  expect_it_is_refused();
}

TEST_F(LostWrite, IsNotSuspectedOfATornPageThatIsReadAheadOfReplay) {
  const auto write = [&](Bytes message) {
    message += bytes_of(crc32c(message));
    const PagePin pin = must(node_.cache->pin(kVictim));
    const WriteLatch page(pin);
    Change change(*node_.cache);
    change.write(page, 5000, message);
    return change.commit();
  };
  ASSERT_TRUE(node_.log->saved().wait(write("pay 100 to alice")));
  must(node_.cache->checkpoint());
  const Bytes older = victim_on_disk();
  ASSERT_TRUE(node_.log->saved().wait(write("pay 999 to bobby")));
  const auto expected = contents_of(*node_.cache, kHot.count);
  {
    const ArmedFault cut("checkpoint.before_sync", []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    ASSERT_FALSE(node_.cache->checkpoint());
  }
  node_.close();
  put_on_disk(older.substr(0, kPageBytes / 2) + victim_on_disk().substr(kPageBytes / 2));
  node_.open();
  ASSERT_TRUE(fails_with(node_.cache->pin(kVictim), ErrorCode::kCorrupt));
  node_.lead();
  EXPECT_EQ(contents_of(*node_.cache, kHot.count), expected);
}

TEST_F(LostWrite, IsNotSuspectedOfABatchThatAFullDiskCutShort) {
  change_pages(*node_.cache, random_, kHot, 100);
  ASSERT_TRUE(node_.log->saved().wait(node_.log->end()));
  const ArmedFault full("pages.before_versions", [] { return Result<>(fail(ErrorCode::kDiskFull, "full")); });
  EXPECT_TRUE(fails_with(node_.cache->checkpoint(), ErrorCode::kDiskFull));
  must(node_.cache->source().digest(kHot));
}

TEST_F(LostWrite, PositionsAreSyncedWithThePages) {
  node_.close();
  const auto files = must(PageFiles::open(node_.dir.path(), 0));
  must(files->sync());
  const AlignedBuffer page(kPageBytes);
  const PageBuffer victim{kVictim, page.data()};
  must(files->read({&victim, 1}));
  store(victim.page, page_position(victim.page) + 1);
  must(files->write({&victim, 1}));
  int syncs = 0;
  const ArmedFault count("file.sync", [&]() -> Result<> { return ++syncs, Result<>(); });
  must(files->sync());
  // The page's file, a batch in both journals, the three files of versions, and the journals' clearing.
  EXPECT_EQ(syncs, 1 + 2 + 3 + 2);
}

TEST_F(LostWrite, OfAVersionHidesNoChange) {
  for (const Path& file : {positions(), node_.dir.path() / "position-seals.1"}) {
    const Bytes older = read_file(file).value_or("");
    const Lsn since = node_.log->end();
    change_and_checkpoint();
    node_.close();
    must(replace_file(file, older));
    restart();
    EXPECT_TRUE(victim_changed_since(since));
    // Nor once a neighbour's version has been stored beside it.
    change_pages(*node_.cache, random_, {PageId{20}, 1}, 1);
    ASSERT_TRUE(node_.log->saved().wait(node_.log->end()));
    must(node_.cache->checkpoint());
    restart();
    EXPECT_TRUE(victim_changed_since(since));
  }
}

TEST_F(LostWrite, VersionsWithoutSealsBecomeExactWhenThePagesAreRead) {
  const Lsn since = node_.log->end();
  node_.close();
  must(remove_file(node_.dir.path() / "position-seals.1"));
  restart();
  ASSERT_TRUE(node_.log->saved().wait(node_.log->end()));
  must(node_.cache->checkpoint());
  restart();
  EXPECT_TRUE(victim_changed_since(since));
  must(node_.cache->source().digest(kHot));
  must(node_.cache->checkpoint());
  restart();
  EXPECT_FALSE(victim_changed_since(since));
}

// As a rewind does. If that write is lost, the page is too new.
TEST_F(LostWrite, OfAnOlderVersionIsNoticedToo) {
  const Bytes diverged = victim_on_disk();
  node_.close();
  {
    const auto control = must(Control::open(node_.dir.path()));
    const auto files = must(PageFiles::open(*control, 0));
    const AlignedBuffer page(kPageBytes);
    store_raw(page.data(), older_);
    const PageBuffer victim{kVictim, page.data()};
    must(files->write({&victim, 1}));
    must(files->sync());
  }
  put_on_disk(diverged);
  restart();
  expect_it_is_refused();
}

TEST(PositionFile, GivesBackWhatWasRecordedAndSyncedAndForgetsWhatWasCut) {
  const ScratchDir dir;
  std::mt19937_64 random(2);
  std::vector<PageVersion> model(20'000);
  for (int round = 0; round < 20; ++round) {
    const auto positions = must(PositionFile::open(dir.path()));
    std::vector<PageVersion> versions(model.size());
    must(positions->read(PageId{0}, versions));
    ASSERT_EQ(versions, model);
    const std::size_t kept = random() % model.size();
    must(positions->shrink(kept));
    std::ranges::fill(std::span(model).subspan(kept), PageVersion());
    must(positions->grow(model.size()));
    for (int i = 0; i < 50; ++i) {
      const std::size_t page = random() % model.size();
      model[page] = {Lsn(random() >> 8), true, i % 2 == 0};
      must(model[page].hole ? positions->record_hole(PageId{page}, model[page].position)
                            : positions->record(PageId{page}, model[page].position));
      must(positions->learn(PageId{page}, Lsn(1)));
    }
    must(positions->sync());
  }
}

TEST(PositionFile, ForgetsWhatIsCutBeforeItWasEverRead) {
  constexpr std::uint64_t kCount = 20'000;
  for (const std::uint64_t kept : {0, 100, 8192, 10'000, 19'500}) {
    const ScratchDir dir;
    for (const std::uint64_t step : {1, 1000}) {  // Into the files, and then into the journal.
      const auto positions = must(PositionFile::open(dir.path()));
      must(positions->grow(kCount));
      for (std::uint64_t page = 0; page < kCount; page += step) must(positions->record(PageId{page}, Lsn(7)));
      must(positions->sync());
    }
    const auto positions = must(PositionFile::open(dir.path()));
    must(positions->shrink(kept));
    must(positions->grow(kCount));
    std::vector<PageVersion> versions(kCount);
    must(positions->read(PageId{0}, versions));
    for (std::uint64_t page = 0; page < kCount; ++page)
      ASSERT_EQ(versions[page].position, page < kept ? Lsn(7) : Lsn()) << page << " of " << kept;
  }
}

}  // namespace
}  // namespace tideline
