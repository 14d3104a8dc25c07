#include <future>
#include <latch>

#include "base/checksum.h"
#include "pages/edit.h"
#include "pages/parts.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageOptions kTinyCache{.cache_bytes = 2 * kMiB, .redo_time = 24h};

TEST(Page, PatchingKeepsTheChecksumOfTheWholeBody) {
  std::mt19937_64 random(1);
  Bytes page(kPageBytes, 0);
  for (int i = 0; i < 5000; ++i) {
    Bytes bytes(random() % (i % 50 == 0 ? kPageBodyBytes : 40) + 1, 0);
    for (char& byte : bytes) byte = static_cast<char>(random());
    const std::size_t last = kPageBodyBytes - bytes.size();
    patch_body(page.data(), i % 7 == 0 ? last : random() % (last + 1), bytes);
    ASSERT_EQ(stated_body_crc(page.data()), compute_body_crc(page.data()));
  }
}

TEST(Page, EveryFlippedByteAndAWrongPlaceAreNoticed) {
  Bytes page(kPageBytes, 0);
  for (const bool written : {false, true}) {
    if (written) {
      patch_body(page.data(), 100, "contents");
      store(page.data(), Lsn(7));
      seal_page(PageId{3}, page.data());
      EXPECT_FALSE(page_is_intact(PageId{4}, page.data()));
    }
    EXPECT_TRUE(page_is_intact(PageId{3}, page.data()));
    for (char& byte : page) {
      byte ^= 1;
      ASSERT_FALSE(page_is_intact(PageId{3}, page.data()));
      byte ^= 1;
    }
  }
}

TEST(Page, ATearIsNoticedThoughTheStaleBytesCarryTheirOwnCrc) {
  constexpr Format kFormat{"TIDETEST", 1};
  constexpr std::size_t kSectorBytes = 512;
  const auto version = [&](Lsn position, ByteView value) {
    Bytes page(kPageBytes, 0);
    patch_body(page.data(), 3000, kFormat.seal(value));
    store(page.data(), position);
    seal_page(PageId{3}, page.data());
    return page;
  };
  const Bytes older = version(Lsn(7), "tree 457");
  const Bytes newer = version(Lsn(9), "tree 458");
  ASSERT_EQ(compute_body_crc(older.data()), compute_body_crc(newer.data()));
  const Bytes torn = newer.substr(0, kSectorBytes) + older.substr(kSectorBytes);
  EXPECT_TRUE(page_is_intact(PageId{3}, newer.data()));
  EXPECT_FALSE(page_is_intact(PageId{3}, torn.data()));
}

TEST(Edit, RandomBytesNeverEscapeThePage) {
  std::mt19937_64 random(2);
  int applied = 0;
  for (int i = 0; i < 100'000; ++i) {
    Bytes bytes(random() % 40, 0);
    for (char& byte : bytes) byte = static_cast<char>(random() % 2 == 0 ? random() % 8 : random());
    (void)for_each_edit(bytes, [&](const Edit& edit) {
      std::vector<char> page(kPageBytes);
      if (apply_edit(page.data(), i % 2 == 0, edit, Lsn(1))) {
        EXPECT_EQ(compute_body_crc(page.data()), edit.body_crc);
      }
      ++applied;
    });
  }
  EXPECT_GT(applied, 100);
}

TEST(Edit, APageThatIsAheadKeepsItsLaterBytes) {
  Bytes page(kPageBytes, 0);
  patch_body(page.data(), 0, "later");
  store(page.data(), Lsn(9));
  const Bytes before = page;
  EXPECT_TRUE(apply_edit(page.data(), false, {PageId{0}, 0, true, {}}, Lsn(9)));
  EXPECT_EQ(page, before);
}

TEST(ChangeDeathTest, AnEditThatBypassedTheLogNeverReachesTheDisk) {
  const ScratchDir dir;
  const auto bypass = [&] {
    setenv("TMPDIR", dir.path().c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    TestStorage node;
    node.lead();
    std::mt19937_64 random(8);
    change_pages(*node.cache, random, {PageId{0}, 1}, 10);
    page_body(must(node.cache->pin(PageId{0})).frame().page)[100] ^= 1;
    CHECK(node.log->saved().wait(node.log->end()));
    must(node.cache->checkpoint());
  };
  EXPECT_DEATH(bypass(), "without a log record");
}

TEST(Change, LogsOnlyTheBytesThatDiffer) {
  TestStorage node;
  node.lead();
  const PagePin pin = must(node.cache->pin(PageId{0}));
  const WriteLatch page(pin);
  Bytes body(kPageBodyBytes, 'x');
  Change change(*node.cache);
  change.write(page, 0, body);
  const Lsn first = change.commit();
  body[10] = body[8000] = 'y';
  change.write(page, 0, body);
  EXPECT_LT(change.commit().bytes_since(first), 48);
  EXPECT_EQ(ByteView(page.body(), kPageBodyBytes), body);
}

// A checkpoint under pressure: many more dirty pages than frames, writers that hold latches,
// a slow disk and checkpoints that overlap.
TEST(PageCache, WritersCheckpointsAndASlowDiskNeverDeadlock) {
  TestStorage node({.cache_bytes = 2 * kMiB, .redo_bytes = kMiB});
  node.lead();
  const ArmedFault slow("pages.write", []() -> Result<> { return sleep_for(200us), Result<>(); });
  must(parallel_for("test", 10, 10, [&](std::size_t index) -> Result<> {
    std::mt19937_64 random(index);
    for (int i = 0; i < 10; ++i) {
      if (index < 2) TRY(node.cache->checkpoint());
      change_pages(*node.cache, random, {PageId{0}, 5000}, 150);
    }
    return {};
  }));
  const auto before = contents_of(*node.cache, 5000);
  EXPECT_LE(node.cache->statistics().cached_pages, 256);
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 5000), before);
}

TEST(PageCache, NoPageOnDiskIsPastTheCeilingAndRedoStaysBehindSaved) {
  TestStorage node(kTinyCache);
  node.lead();
  std::mt19937_64 random(3);
  change_pages(*node.cache, random, {PageId{0}, 1000}, 2000);
  node.stop_saving();
  const Lsn saved = node.log->saved().get();
  change_pages(*node.cache, random, {PageId{0}, 1000}, 2000);
  std::jthread stopped([&](const std::stop_token& stop) { (void)node.cache->checkpoint({}, stop); });
  stopped.request_stop();
  stopped.join();
  const Lsn flushed_at_most = node.log->end();
  node.close();

  const ControlState state = must(Control::peek(node.dir.path()));
  EXPECT_LE(state.redo, saved);
  EXPECT_GT(state.ceiling, saved);
  EXPECT_LE(state.ceiling, flushed_at_most);
  const Bytes file = must(read_file(first_page_file(node)));
  for (std::size_t at = 0; at < file.size(); at += kPageBytes)
    ASSERT_LE(page_position(&file[at]), state.ceiling);
}

TEST(PageCache, AStopOrAnInterruptEndsACheckpointThatQueuesBehindTheSweep) {
  std::latch changed(1);
  const ArmedFault hold_sweep("checkpoint.planned", [&]() -> Result<> {
    changed.wait();
    return {};
  });
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 10ms});
  node.lead();
  std::mt19937_64 random(5);
  change_pages(*node.cache, random, {PageId{0}, 50}, 500);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  node.stop_saving();
  change_pages(*node.cache, random, {PageId{0}, 50}, 500);
  changed.count_down();
  sleep_for(100ms);  // The sweep takes its pages, and waits for them to be saved.

  std::stop_source stop;
  auto stopped = std::async(std::launch::async, [&] { return node.cache->checkpoint({}, stop.get_token()); });
  auto requested = std::async(std::launch::async, [&] { return node.cache->checkpoint({}, {}); });
  sleep_for(100ms);
  stop.request_stop();
  EXPECT_TRUE(fails_with(stopped.get(), ErrorCode::kStopped));
  node.cache->interrupt();
  EXPECT_EQ(requested.get().error().code, ErrorCode::kStopped);
}

TEST(PageCache, UnsavedPagesStayOffTheDiskAndOnTheNode) {
  TestStorage node;
  node.lead();
  std::mt19937_64 random(4);
  change_pages(*node.cache, random, {PageId{0}, 1}, 10);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  node.stop_saving();
  change_pages(*node.cache, random, {PageId{0}, 1}, 10);

  std::jthread interrupter([&] {
    sleep_for(100ms);
    node.cache->interrupt();
  });
  std::jthread checkpointer([&] { EXPECT_TRUE(fails_with(node.cache->checkpoint(), ErrorCode::kStopped)); });
  const AlignedBuffer page(kPageBytes);
  EXPECT_TRUE(fails_with(node.cache->source().read(std::array{PageId{0}}, page.span()), ErrorCode::kStopped));
  checkpointer.join();
  EXPECT_LE(node.control->state().ceiling, node.log->saved().get());
}

// Whoever loads it writes there under no latch.
TEST(PageCache, ALatchReadsNothingOfAPageThatIsBeingLoaded) {
  Bytes page(kPageBytes, 'x');
  Frame frame{.pins = 1, .page = page.data(), .state = Frame::kLoading};
  Reading::of_this_task().newest_position = Lsn();
  ReadLatch(PagePin(&frame)).release();
  EXPECT_EQ(Reading::of_this_task().newest_position, Lsn());
}

TEST(PageCache, ItsFramesAndTheirIndexFitInItsSize) {
  constexpr std::uint64_t kSize = 64 * kMiB;
  const TestStorage node({.cache_bytes = kSize});
  EXPECT_LE(node.cache->capacity_pages() * (kPageBytes + sizeof(Frame) + 16), kSize);
  EXPECT_GT(node.cache->capacity_pages() * kPageBytes, kSize / 100 * 97);
}

TEST(PageCache, AFullDiskRefusesNewPagesAndRecovers) {
  TestStorage node;
  node.lead();
  {
    const ArmedFault full("pages.grow", []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
    EXPECT_TRUE(fails_with(node.cache->pin_new(PageId{100'000}), ErrorCode::kDiskFull));
  }
  EXPECT_TRUE(node.cache->pin_new(PageId{1000}));
}

TEST(PageCache, AShortenedPageFileIsRefused) {
  TestStorage node;
  node.lead();
  std::mt19937_64 random(5);
  change_pages(*node.cache, random, {PageId{0}, 100}, 100);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  node.close();
  must(must(File::open(first_page_file(node), {.write = true})).truncate(kPageBytes));
  node.open_log();
  EXPECT_TRUE(fails_with(PageCache::open(*node.control, *node.log, {}), ErrorCode::kCorrupt));
}

TEST(PageSource, ChangedSinceCoversWrittenAndCachedChangesAndNothingElse) {
  TestStorage node(kTinyCache);
  node.lead();
  std::mt19937_64 random(6);
  change_pages(*node.cache, random, {PageId{0}, 2000}, 4000);
  const Lsn since = node.log->end();
  change_pages(*node.cache, random, {PageId{640}, 640}, 600);
  const auto named = [&] {
    std::vector<PageId> pages;
    for (const PageRange range : must(node.cache->source().changed_since(since))) {
      for (std::uint64_t i = 0; i < range.count; ++i) pages.push_back(range.first + i);
    }
    return pages;
  };
  const std::vector<PageId> while_cached = named();
  std::vector<PageId> changed;
  for (PageId page{0}; page < PageId{2000}; page = page + 1) {
    if (ReadLatch(must(node.cache->pin(page))).position() > since) changed.push_back(page);
  }
  EXPECT_EQ(while_cached, changed);
  EXPECT_EQ(named(), changed);
}

TEST(PageSource, ChangedSinceLoadsNoVersionsOfPagesThatWereNotWrittenSinceTheCacheOpened) {
  TestStorage node;
  node.lead();
  PageFiles& files = *node.cache->parts().files;
  must(files.grow(1 << 18, PageFiles::Growth::kSparse));
  const Lsn since = node.log->end();
  std::mt19937_64 random(6);
  change_pages(*node.cache, random, {PageId{700}, 1}, 1);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  const std::size_t memory = files.positions().memory();
  EXPECT_EQ(must(node.cache->source().changed_since(since)), (std::vector<PageRange>{{PageId{700}, 1}}));
  EXPECT_EQ(files.positions().memory(), memory);
}

TEST(PageSource, DigestsNoticeDamageOnDiskBehindAGoodCachedCopy) {
  TestStorage node;
  node.lead();
  std::mt19937_64 random(7);
  change_pages(*node.cache, random, {PageId{0}, 10}, 100);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  EXPECT_EQ(must(node.cache->source().digest({PageId{0}, 10})), contents_of(*node.cache, 10));
  damage_page_on_disk(node, PageId{4});
  EXPECT_TRUE(fails_with(node.cache->source().digest({PageId{0}, 10}), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace tideline
