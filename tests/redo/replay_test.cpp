#include "runtime/fault.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 1000;
constexpr PageRange kAll{PageId{0}, kPages};
// No checkpoint but those that a test asks for, however slow the machine.
constexpr PageOptions kTinyCache{.cache_bytes = 2 * kMiB, .redo_time = 24h};

void checkpoint_everything(TestStorage& node) {
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
}

TEST(Replay, ParallelEqualsSerialEqualsThePrimary) {
  TestStorage primary;
  primary.lead();
  std::mt19937_64 random(1);
  change_pages(*primary.cache, random, kAll, 30'000);
  for (const std::size_t threads : {1, 3, 8}) {
    for (const PageOptions& options : {kTinyCache, PageOptions{}}) {
      TestStorage standby(options);
      standby.replay_threads = threads;
      standby.crash();
      standby.follow(primary);
      standby.catch_up_with(primary);
      EXPECT_EQ(contents_of(*standby.cache, kPages), contents_of(*primary.cache, kPages));
    }
  }
}

// One small edit to each of many more pages than the cache has frames.
void touch_every_page(PageCache& cache, std::uint64_t value) {
  for (std::uint64_t id = 0; id < kPages; ++id) {
    const PagePin pin = must(cache.pin(PageId{id}));
    const WriteLatch page(pin);
    Change change(cache);
    change.set(page, 8 * (value % 100), value);
    change.commit();
  }
}

TEST(Replay, EditsToColdPagesWaitForACheckpointButShowEverywhere) {
  TestStorage primary;
  TestStorage standby(kTinyCache);
  primary.lead();
  standby.follow(primary);
  touch_every_page(*primary.cache, 1);
  standby.catch_up_with(primary);
  must(standby.cache->checkpoint());
  // A cache that has unused frames rightly reads cold pages into them.
  for (std::uint64_t id = 0; id < kPages; ++id) must(standby.cache->pin(PageId{id}));

  const Lsn since = primary.log->end();
  const std::uint64_t had_read = standby.cache->statistics().pages_read;
  for (std::uint64_t value = 2; value < 6; ++value) touch_every_page(*primary.cache, value);
  standby.catch_up_with(primary);
  EXPECT_EQ(standby.cache->statistics().pages_read, had_read);

  const auto expected = contents_of(*primary.cache, kPages);
  PageSource& source = standby.cache->source();
  const std::vector<PageRange> changed = must(source.changed_since(since));
  ASSERT_EQ(changed.size(), 1);
  EXPECT_GE(changed[0].count, kPages);
  EXPECT_EQ(must(source.digest(kAll)), expected);
  const AlignedBuffer copy(kPageBytes);
  for (PageId id{0}; number_of(id) < kPages; id = id + 1) {
    must(source.read({&id, 1}, copy.span()));
    ASSERT_TRUE(page_is_intact(id, copy.data()));
    ASSERT_EQ(PageSource::Digest::of(copy.data()), expected[number_of(id)]);
  }

  must(standby.cache->checkpoint());
  standby.crash();
  EXPECT_EQ(standby.control->state().redo, primary.log->end());
  EXPECT_EQ(contents_of(*standby.cache, kPages), expected);
}

TEST(Replay, DeferredEditsSurviveReadersCheckpointsAndCopiesAtOnce) {
  TestStorage primary;
  TestStorage standby(kTinyCache);
  primary.lead();
  standby.follow(primary);
  const auto meanwhile = [](auto work) {
    return std::jthread([work](const std::stop_token& stop) {
      while (!stop.stop_requested()) work();
    });
  };
  {
    const std::jthread reader = meanwhile([&] { contents_of(*standby.cache, kPages); });
    const std::jthread checkpoints = meanwhile([&] { must(standby.cache->checkpoint()); });
    std::mt19937_64 random(4);
    for (int round = 0; round < 10; ++round) {
      change_pages(*primary.cache, random, kAll, 2000);
      standby.catch_up_with(primary);
      ASSERT_EQ(must(standby.cache->source().digest(kAll)), contents_of(*primary.cache, kPages));
    }
  }
  standby.crash();
  standby.lead();
  EXPECT_EQ(contents_of(*standby.cache, kPages), contents_of(*primary.cache, kPages));
}

// Every sector of the file is from any one of several moments since the last checkpoint.
TEST(Replay, MendsPagesTornBetweenAnyVersions) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    TestStorage node(kTinyCache);
    node.lead();
    std::mt19937_64 random(seed);
    (void)must(node.cache->pin_new(PageId{kPages}));
    change_pages(*node.cache, random, kAll, 2000);
    checkpoint_everything(node);
    std::vector<Bytes> moments{must(read_file(first_page_file(node)))};
    for (int i = 0; i < 4; ++i) {
      change_pages(*node.cache, random, kAll, 1500);
      moments.push_back(must(read_file(first_page_file(node))));
    }
    const auto expected = contents_of(*node.cache, kPages);
    node.close();

    Bytes torn;
    while (torn.size() < moments[0].size())
      torn += moments[random() % moments.size()].substr(torn.size(), 512);
    must(replace_file(first_page_file(node), torn));
    node.open();
    // A second crash while they are half mended.
    node.log->saved().raise(Lsn((node.log->end().offset() + node.control->state().redo.offset()) / 2));
    ASSERT_TRUE(node.replayer->replayed().wait(node.control->state().redo + 1));
    EXPECT_FALSE(node.replayer->consistent());
    must(node.cache->checkpoint());
    node.crash();
    node.lead();
    EXPECT_EQ(contents_of(*node.cache, kPages), expected);
    EXPECT_FALSE(node.cache->damage());
  }
}

TEST(Replay, DamageThatTheLogDoesNotCoverIsNeverServed) {
  TestStorage node;
  node.lead();
  std::mt19937_64 random(2);
  change_pages(*node.cache, random, {PageId{0}, 10}, 100);
  checkpoint_everything(node);
  {
    const PagePin pin = must(node.cache->pin(PageId{3}));
    const WriteLatch page(pin);
    Change change(*node.cache);
    change.write(page, 0, "one more change");
    change.commit();
  }
  node.close();
  damage_page_on_disk(node, PageId{3});
  node.open();
  node.log->saved().raise(node.log->end());
  ASSERT_TRUE(node.replayer->replayed().wait(node.log->end()));
  EXPECT_TRUE(fails_with(node.cache->pin(PageId{3}), ErrorCode::kCorrupt));
  EXPECT_FALSE(node.replayer->consistent());
  EXPECT_EQ(node.replayer->failure().value_or(Error{}).code, ErrorCode::kCorrupt);
}

TEST(Replay, ACrashAtEachStepOfACheckpointLosesNothing) {
  for (const char* step : {"checkpoint.planned", "pages.ceiling_raised", "checkpoint.before_sync",
                           "checkpoint.before_record", "checkpoint.recorded"}) {
    TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 24h});
    node.lead();
    std::mt19937_64 random(3);
    change_pages(*node.cache, random, kAll, 2000);
    const auto expected = contents_of(*node.cache, kPages);
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    {
      const ArmedFault stop(step, []() -> Result<> { return fail(ErrorCode::kIo, "stopped here"); });
      EXPECT_FALSE(node.cache->checkpoint()) << step;
    }
    node.crash();
    node.lead();
    EXPECT_EQ(contents_of(*node.cache, kPages), expected) << step;
  }
}

// One record raises a counter on every page, so a reader who saw n must never see less afterwards.
TEST(Replay, TimeOnlyMovesForwardsForAReader) {
  constexpr std::uint64_t kCounters = 12;
  constexpr std::uint64_t kRounds = 40'000;
  TestStorage primary;
  TestStorage standby;
  primary.lead();
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    std::vector<PagePin> pins;
    for (std::uint64_t page = 0; page < kCounters; ++page)
      pins.push_back(must(primary.cache->pin(PageId{page})));
    const std::vector<WriteLatch> latches(pins.begin(), pins.end());
    Change change(*primary.cache);
    for (const WriteLatch& page : latches) change.set(page, 0, round);
    change.commit();
  }
  standby.follow(primary);
  for (std::uint64_t seen = 0, page = 0; seen < kRounds; ++page) {
    const PagePin pin = must(standby.cache->pin(PageId{page % kCounters}));
    const ReadLatch latch(pin);
    const auto counter = load<std::uint64_t>(latch.body());
    ASSERT_GE(counter, seen);
    seen = counter;
  }
}

}  // namespace
}  // namespace tideline
