// Dirty pages that leave the cache unwritten.
#include "pages/parts.h"
#include "runtime/device.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 3000;
constexpr PageRange kAll{PageId{0}, kPages};

void make_files_hold_all(TestStorage& node) { (void)must(node.cache->pin_new(PageId{kPages})); }

TEST(Shelving, SparesTheWritesOfSmallChangesThatLieClose) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 1h});
  node.lead();
  make_files_hold_all(node);
  std::mt19937_64 random(1);
  touch_pages(*node.cache, random, kAll, 4 * kPages);
  EXPECT_GT(node.cache->statistics().pages_read, 2 * kPages);
  EXPECT_LT(node.cache->statistics().pages_written, kPages);

  const auto expected = contents_of(*node.cache, kPages);
  EXPECT_EQ(must(node.cache->source().digest(kAll)), expected);
  must(node.cache->checkpoint());
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}

TEST(Shelving, GivesWayToWritesAsItsMemoryRunsOut) {
  const PageOptions options{.cache_bytes = 2 * kMiB, .redo_time = 1h};
  TestStorage node(options);
  node.lead();
  std::mt19937_64 random(2);
  touch_pages(*node.cache, random, kAll, 10 * kPages);
  EXPECT_LE(node.cache->statistics().pending_bytes, options.pending_bytes());
  EXPECT_GT(node.cache->statistics().pages_written, 0);
  EXPECT_LT(node.cache->statistics().pages_written, 5 * kPages);
}

TEST(Merging, TakesAPrimarysEditsWhereItsGroupsAreFull) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 1h});
  node.lead();
  make_files_hold_all(node);
  std::mt19937_64 random(5);
  for (int round = 0; round < 100; ++round) {
    touch_pages(*node.cache, random, kAll, 500);
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    while (node.cache->statistics().merge_backlog_bytes > 0) sleep_for(1ms);
  }
  const PageStatistics counts = node.cache->statistics();
  EXPECT_GT(counts.pages_written, 0);
  EXPECT_GT(counts.pages_merged, counts.pages_written / 3 * 2);
  const auto expected = contents_of(*node.cache, kPages);
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}

TEST(Merging, GoesOnThoughTheLogIsAlwaysHeldUp) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 1h});
  node.lead();
  make_files_hold_all(node);
  const Task slow_flushes = start_task("flusher", [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Device::Turn flush(node.cache->parts().files->device(), Urgency::kCommit, kMiB);
      sleep_for(50ms, stop);
    }
  });
  const auto counts = [&] { return node.cache->statistics(); };
  for (std::mt19937_64 random(7); counts().pages_merged == 0;) {
    touch_pages(*node.cache, random, kAll, 10);
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    for (const Instant end = now() + 60s; counts().merge_backlog_bytes > 0; sleep_for(1ms))
      ASSERT_LT(now(), end);
  }
}

// Of the pages between those with edits, some were written before and some never.
TEST(Merging, FillsOnlyShortGapsOfPagesThatAreInTheirPlace) {
  const PageOptions options{.cache_bytes = 64 * kMiB, .redo_time = 1h};
  TestStorage node(options);
  node.lead();
  std::mt19937_64 random(6);
  for (const std::uint64_t page : {0, 1, 2, 4, 5, 6, 7, 8})
    touch_pages(*node.cache, random, {PageId{page}, 1}, 1);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  const std::uint64_t written = node.cache->statistics().pages_written;
  PendingEdits& pending = node.cache->parts().pending;
  for (const std::uint64_t page : {0, 2, 4, 8}) {
    touch_pages(*node.cache, random, {PageId{page}, 1}, 1);
    ASSERT_TRUE(pending.shelve(must(node.cache->pin(PageId{page}))));
  }
  const auto expected = contents_of(*node.cache, 9);
  must(node.cache->parts().merger.merge(std::array{PageId{0}, PageId{2}, PageId{4}, PageId{8}}, {}));
  EXPECT_EQ(node.cache->statistics().pages_written - written, 5);
  EXPECT_EQ(must(node.cache->source().digest({PageId{0}, 9})), expected);
}

TEST(Merging, KeepsAStandbysEditsWithinTheirMemoryWithSeveralForEachWrite) {
  const PageOptions options{.cache_bytes = 2 * kMiB, .redo_time = 1h};
  TestStorage primary;
  TestStorage standby(options);
  primary.lead();
  standby.follow(primary);
  std::mt19937_64 random(3);
  touch_pages(*primary.cache, random, kAll, 30 * kPages);
  standby.catch_up_with(primary);
  EXPECT_LE(standby.cache->statistics().pending_bytes, options.pending_bytes() / 8 * 9);
  EXPECT_GT(standby.cache->statistics().pages_written, 0);
  EXPECT_LT(standby.cache->statistics().pages_written, 6 * kPages);
  EXPECT_EQ(contents_of(*standby.cache, kPages), contents_of(*primary.cache, kPages));
  standby.stop_following();
}

TEST(Merging, WaitsWhileAStandbyCanGiveUpFramesInstead) {
  const PageOptions options{.cache_bytes = 8 * kMiB, .redo_time = 1h};
  TestStorage primary;
  TestStorage standby(options);
  primary.lead();
  std::mt19937_64 random(4);
  touch_pages(*primary.cache, random, {PageId{0}, 6000}, 100'000);
  for (std::uint64_t page = 6000; page < 8000; ++page) (void)must(standby.cache->pin(PageId{page}));
  standby.follow(primary);
  standby.catch_up_with(primary);
  const auto memory = [&] {
    std::uint64_t held = 0;
    for (std::uint64_t page = 0; page < 8000; ++page) held += standby.cache->holds(PageId{page}) ? 1 : 0;
    return held * kPageBytes + standby.cache->statistics().pending_bytes;
  };
  EXPECT_GT(standby.cache->statistics().pending_bytes, options.cache_bytes / 4);
  EXPECT_EQ(standby.cache->statistics().pages_read, 2000);
  for (const Instant end = now() + 20s; memory() > options.cache_bytes && now() < end;) sleep_for(1ms);
  EXPECT_LE(memory(), options.cache_bytes);
  standby.stop_following();
}

TEST(RedoDistance, HoldsReplayBackUntilACheckpointHasMovedThePointer) {
  constexpr std::uint64_t kDistance = kMiB;
  TestStorage primary({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  TestStorage standby({.cache_bytes = 64 * kMiB, .redo_bytes = kDistance});
  const PageCache& cache = *standby.cache;
  const ArmedFault check("checkpoint.before_record", [&]() -> Result<> {
    sleep_for(5ms);
    EXPECT_LE(cache.applied().bytes_since(standby.control->state().redo), kDistance);
    return {};
  });
  primary.lead();
  for (std::uint64_t page = 0; page < 1000; ++page)
    must(start_page(*primary.cache, PageId{page}, Bytes(7000, 'x')));
  standby.follow(primary);
  standby.catch_up_with(primary);
  EXPECT_LE(primary.log->end().bytes_since(standby.control->state().redo), kDistance);
  standby.stop_following();
  standby.cache->interrupt();
  standby.replayer.reset();
  standby.cache.reset();
}
TEST(Shelving, HidesNoPageFromCheckpointsCopiesOrComparisons) {
  for (const std::uint64_t cache_bytes : {1 * kMiB, 4 * kMiB}) {
    TestStorage primary(patching(cache_bytes));
    TestStorage standby(patching(cache_bytes));
    primary.lead();
    standby.follow(primary);
    make_files_hold_all(primary);
    for (int round = 0; round < 4; ++round) {
      must(parallel_for("test", 4, 4, [&](std::size_t index) -> Result<> {
        std::mt19937_64 random(4 * round + index);
        touch_pages(*primary.cache, random, kAll, 3000);
        return {};
      }));
      standby.catch_up_with(primary);
      const auto expected = contents_of(*primary.cache, kPages);
      for (TestStorage* node : {&primary, &standby}) {
        // Readers keep pages moving between frames and pending edits.
        const Task reader = start_task("reader", [&](const std::stop_token& stop) {
          for (std::uint64_t page = 0; !stop.stop_requested(); page += 7)
            (void)must(node->cache->pin(PageId{page % kPages}));
        });
        EXPECT_EQ(must(node->cache->source().digest(kAll)), expected);
        await_redo(*node, primary.log->end());
      }
      standby.crash();
      primary.crash();
      primary.lead();
      standby.follow(primary);
      standby.catch_up_with(primary);
      EXPECT_EQ(contents_of(*primary.cache, kPages), expected);
      EXPECT_EQ(contents_of(*standby.cache, kPages), expected);
    }
    standby.stop_following();
  }
}

TEST(Eviction, PagesThatAreFilledAtOnceLeaveBeforeOthers) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 1h});
  node.lead();
  constexpr std::uint64_t kKept = 500;
  (void)contents_of(*node.cache, kKept);
  for (std::uint64_t page = kKept; page < 6 * kKept; ++page) {
    must(start_page(*node.cache, PageId{page}, Bytes(7000, 'x')));
    CHECK(page % 16 != 0 || node.log->saved().wait(node.log->end()));
  }
  std::uint64_t held = 0;
  for (std::uint64_t page = 0; page < kKept; ++page) held += node.cache->holds(PageId{page}) ? 1 : 0;
  EXPECT_GT(held, kKept / 2);
}

}  // namespace
}  // namespace tideline
