// The order of a checkpoint's steps, which only a power cut or an unlucky crash would show otherwise.
#include <future>
#include <latch>
#include <numeric>

#include "pages/patches.h"
#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 1000;
constexpr PageRange kAll{PageId{0}, kPages};
constexpr PageOptions kOnRequest{.cache_bytes = 64 * kMiB, .redo_time = 24h};

Lsn change_page(PageCache& cache, std::uint64_t id) {
  const PagePin pin = must(cache.pin(PageId{id}));
  const WriteLatch page(pin);
  Change change(cache);
  change.set(page, 0, load<std::uint64_t>(page.body()) + 1);
  return change.commit();
}

TEST(Checkpoint, EachStepOfTheSweepRecordsOnlyWhatIsOnDisk) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 200ms});
  node.lead();
  (void)must(node.cache->pin_new(PageId{kPages}));
  std::vector<std::atomic<Lsn>> changed_at(kPages);
  std::atomic<int> passed_over = 0;
  Watermark checked;
  const ArmedFault check("checkpoint.recorded", [&]() -> Result<> {
    const Lsn redo = node.control->state().redo;
    const Bytes file = TRY(read_file(first_page_file(node)));
    std::vector<PageId> patched;
    TRY(add_patched_pages(*node.control, patched));
    std::vector<Lsn> patched_to(kPages);
    TRY(for_each_patch(*node.control, patched,
                       [&](const Edit& edit, Lsn position) { patched_to[number_of(edit.page)] = position; }));
    for (std::uint64_t id = 0; id < kPages; ++id) {
      const Lsn changed = changed_at[id];
      if (changed <= redo && std::max(page_position(&file[id * kPageBytes]), patched_to[id]) < changed)
        ++passed_over;
    }
    checked.raise(redo);
    return {};
  });
  std::vector<std::uint64_t> order(kPages);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64(1));
  for (const std::uint64_t id : order) changed_at[id] = change_page(*node.cache, id);
  ASSERT_TRUE(checked.wait(node.log->end()));
  node.close();
  EXPECT_EQ(passed_over, 0);
}

TEST(Checkpoint, SyncsThePagesBeforeItMovesTheRedoPointer) {
  static thread_local int syncs = 0;
  const ArmedFault count("file.sync", []() -> Result<> { return ++syncs, Result<>(); });
  const ArmedFault reset("checkpoint.before_sync", []() -> Result<> { return syncs = 0, Result<>(); });
  const ArmedFault check("checkpoint.before_record", []() -> Result<> {
    return syncs >= 2 ? Result<>() : fail(ErrorCode::kIo, "the pages or their positions were not synced");
  });
  TestStorage node(kOnRequest);
  node.lead();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(node.log->saved().wait(change_page(*node.cache, 0)));
    EXPECT_TRUE(node.cache->checkpoint());
  }
}

TEST(Checkpoint, HoldsNoLatchWhileItWaitsForAStandby) {
  TestStorage node(kOnRequest);
  node.lead();
  ASSERT_TRUE(node.log->saved().wait(change_page(*node.cache, 0)));
  node.stop_saving();
  change_page(*node.cache, 0);
  auto checkpoint = std::async(std::launch::async, [&] { return node.cache->checkpoint(); });
  EXPECT_EQ(checkpoint.wait_for(100ms), std::future_status::timeout);
  auto writer = std::async(std::launch::async, [&] { return change_page(*node.cache, 0); });
  EXPECT_EQ(writer.wait_for(60s), std::future_status::ready);
  node.cache->interrupt();
}

TEST(Checkpoint, OfAStandbyMayEndAfterItsPromotion) {
  for (const char* step : {"checkpoint.planned", "checkpoint.before_record"}) {
    TestStorage primary(kOnRequest);
    TestStorage standby(kOnRequest);
    primary.lead();
    standby.follow(primary);
    std::mt19937_64 random(2);
    change_pages(*primary.cache, random, kAll, 2000);
    standby.catch_up_with(primary);

    std::latch reached(1);
    std::latch promoted(1);
    const ArmedFault hold(step,
                          [&]() -> Result<> { return reached.count_down(), promoted.wait(), Result<>(); });
    auto checkpoint = std::async(std::launch::async, [&] { return standby.cache->checkpoint(); });
    reached.wait();
    standby.lead();
    change_pages(*standby.cache, random, kAll, 2000);
    promoted.count_down();
    must(checkpoint.get());
    EXPECT_EQ(standby.control->state().redo, primary.log->end());

    const auto expected = contents_of(*standby.cache, kPages);
    standby.crash();
    standby.lead();
    EXPECT_EQ(contents_of(*standby.cache, kPages), expected) << step;
  }
}

TEST(Eviction, WritesNoPageBeforeItsLogIsDurable) {
  TestStorage node({.cache_bytes = 2 * kMiB, .redo_time = 24h});
  node.lead();
  Watermark disk_answers;
  const ArmedFault hung_log("log.sync",
                            [&]() -> Result<> { return (void)disk_answers.wait(Lsn(1)), Result<>(); });
  auto writer = std::async(std::launch::async, [&] {
    // Small changes can leave the cache without a write. The large ones cannot, and must wait.
    for (std::uint64_t id = 0; id < kPages; ++id) change_page(*node.cache, id);
    for (std::uint64_t id = 0; id < kPages; ++id) must(start_page(*node.cache, PageId{id}, "new"));
  });
  EXPECT_EQ(writer.wait_for(300ms), std::future_status::timeout);
  EXPECT_EQ(node.cache->statistics().pages_written, 0);
  disk_answers.raise(Lsn(1));
  writer.get();
  node.close();
}

}  // namespace
}  // namespace tideline
