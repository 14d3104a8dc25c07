// Checkpoints that store patches, through crashes, torn pages and damage.
#include "base/checksum.h"
#include "pages/patches.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 600;
constexpr PageRange kAll{PageId{0}, kPages};

Path patch_file(const TestStorage& node, const PatchFile& file) {
  return node.dir.path() / "patches" / fmt::format("{:02}.patches", file.number);
}

void touch_all_and_await_sweep(TestStorage& node, std::mt19937_64& random) {
  touch_pages(*node.cache, random, kAll, 3000);
  await_redo(node, node.log->end());
}

void touch_and_spill(TestStorage& node, std::mt19937_64& random, PageRange pages, int records) {
  touch_pages(*node.cache, random, pages, records);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->move_redo_pointer());
}

// As a power cut may leave them: each sector is as it is now, or as it was.
void tear_pages(const TestStorage& node, Bytes older, std::mt19937_64& random) {
  const Bytes newer = must(read_file(first_page_file(node)));
  ASSERT_NE(older, newer);
  for (std::size_t at = 0; at < older.size(); at += 512) {
    if (random() % 2 == 0) older.replace(at, 512, newer, at, 512);
  }
  must(replace_file(first_page_file(node), older));
}

void expect_a_crash_loses_nothing(TestStorage& node) {
  const auto expected = contents_of(*node.cache, kPages);
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}

// Starts again with all of its changes still to replay, as if any of their pages might have been written.
void crash_before_any_checkpoint(TestStorage& node, PageRange pages) {
  {
    const ArmedFault cut("checkpoint.planned", []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    node.lead();
    std::mt19937_64 random(12);
    (void)must(node.cache->pin_new(pages.first + pages.count));
    touch_pages(*node.cache, random, pages, 3000);
    node.close();
  }
  node.open_log();
  must(node.control->update([&](ControlState& state) { state.ceiling = node.log->end(); }));
  node.open_cache();
}

TEST(Patches, SmallChangesMoveTheRedoPointerWithoutWritingPages) {
  TestStorage node(patching(64 * kMiB));
  node.lead();
  std::mt19937_64 random(1);
  touch_all_and_await_sweep(node, random);
  EXPECT_EQ(node.cache->statistics().pages_written, 0);

  expect_a_crash_loses_nothing(node);
}

TEST(Patches, APageThatNoLongerChangesIsWrittenAndItsPatchDropped) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  std::mt19937_64 random(2);
  const PageRange idle{PageId{1000}, 8};
  touch_and_spill(node, random, idle, 300);
  std::vector<PageId> patched;
  do {
    touch_and_spill(node, random, kAll, 3000);
    patched.clear();
    must(add_patched_pages(*node.control, patched));
  } while (!patched.empty() && patched.back() >= idle.first);
}
TEST(Patches, SpareAStandbyReadingThePagesThatItDoesNotHold) {
  constexpr PageRange kMany{PageId{0}, 3000};
  TestStorage primary;
  TestStorage standby(patching(8 * kMiB));
  primary.lead();
  standby.follow(primary);
  standby.catch_up_with(primary);
  (void)contents_of(*standby.cache, 2 * standby.cache->capacity_pages());  // Leaves no frame unused.
  const std::uint64_t reads = standby.cache->statistics().pages_read;
  std::mt19937_64 random(7);
  for (int round = 0; round < 3; ++round) {
    touch_pages(*primary.cache, random, {PageId{2500}, 500}, 500);
    await_redo(standby, primary.log->end());
  }
  EXPECT_EQ(standby.cache->statistics().pages_read, reads);

  standby.crash();
  standby.lead();
  EXPECT_EQ(contents_of(*standby.cache, kMany.count), contents_of(*primary.cache, kMany.count));
}

TEST(Patches, StayWithinAFewTimesTheirMemory) {
  const PageOptions options = patching(4 * kMiB);
  TestStorage node(options);
  node.lead();
  std::mt19937_64 random(3);
  for (int round = 0; round < 30; ++round) {
    touch_all_and_await_sweep(node, random);
    EXPECT_LE(node.cache->statistics().pending_bytes, options.pending_bytes());
    std::uint64_t bytes = 0;
    for (const PatchFile& file : node.control->state().patches) bytes += file.bytes;
    EXPECT_LE(bytes, 3 * options.pending_bytes());
  }
  EXPECT_GT(node.cache->statistics().pages_written, 0);
  EXPECT_LE(must(list_directory(node.dir.path() / "patches")).size(), PatchFiles::kUsualFiles + 3);
}

TEST(Patches, HoldLittleMoreThanWhatIsNew) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  std::mt19937_64 random(15);
  touch_and_spill(node, random, {PageId{0}, 5000}, 20'000);
  const auto stored_bytes = [&] {
    std::uint64_t bytes = 0;
    for (const PatchFile& file : node.control->state().patches) bytes += file.bytes;
    return bytes;
  };
  const std::uint64_t before = stored_bytes();
  touch_and_spill(node, random, {PageId{0}, 5000}, 100);
  EXPECT_GT(stored_bytes(), before);
  EXPECT_LT(stored_bytes() - before, before / 20);
  expect_a_crash_loses_nothing(node);
}

TEST(Patches, ReplayDoesNotWaitForThemButReadersDo) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  std::mt19937_64 random(16);
  touch_and_spill(node, random, kAll, 3000);
  touch_pages(*node.cache, random, kAll, 1000);
  for (std::uint64_t page = 0; page < 300; ++page)
    must(start_page(*node.cache, PageId{page}, Bytes(7000, 'x')));
  touch_pages(*node.cache, random, kAll, 1000);
  const auto expected = contents_of(*node.cache, kPages);
  node.close();
  Watermark opened;
  const ArmedFault slow("pages.read_patches",
                        [&]() -> Result<> { return (void)opened.wait(Lsn(1)), Result<>(); });
  node.open();
  node.lead();
  {
    const Task reader = start_task(
        "reader", [&](const std::stop_token&) { EXPECT_EQ(contents_of(*node.cache, kPages), expected); });
    sleep_for(10ms);
    opened.raise(Lsn(1));
  }
  must(node.cache->move_redo_pointer());
  expect_a_crash_loses_nothing(node);
}
// Only a checkpoint frees log, so it must not need the space that is missing.
TEST(Patches, GiveWayToWholePagesOnAFullDisk) {
  std::atomic<int> refused = 0;
  const ArmedFault full("checkpoint.patches_written", [&]() -> Result<> {
    ++refused;
    return fail(ErrorCode::kDiskFull, "no space left");
  });
  TestStorage node(patching(64 * kMiB));
  node.lead();
  std::mt19937_64 random(10);
  touch_pages(*node.cache, random, kAll, 3000);
  const Lsn end = node.log->end();
  ASSERT_TRUE(node.log->saved().wait(end));
  const int two_rounds_on = refused + 16;
  while (node.control->state().redo < end && refused <= two_rounds_on) sleep_for(1ms);
  EXPECT_GT(refused, 0);
  ASSERT_GE(node.control->state().redo, end);

  expect_a_crash_loses_nothing(node);
}

// The log needs that space while the pages are written instead.
TEST(Patches, ASpillThatFillsTheDiskGivesItsSpaceBack) {
  for (const int records : {10, 20'000}) {  // It is appended to the last file, or begins one.
    TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
    node.lead();
    std::mt19937_64 random(18);
    touch_and_spill(node, random, {PageId{0}, 5000}, 20'000);
    const auto stored_bytes = [&] {
      std::uint64_t bytes = 0;
      for (const std::string& name : must(list_directory(node.dir.path() / "patches")))
        bytes += must(read_file(node.dir.path() / "patches" / name)).size();
      return bytes;
    };
    const std::uint64_t before = stored_bytes();
    touch_pages(*node.cache, random, {PageId{0}, 5000}, records);
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    {
      const ArmedFault full("checkpoint.patches_written",
                            []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
      const ArmedFault cut("checkpoint.before_sync",
                           []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
      ASSERT_FALSE(node.cache->move_redo_pointer());
    }
    EXPECT_EQ(stored_bytes(), before);
    expect_a_crash_loses_nothing(node);
  }
}

TEST(Patches, LeaveTheLogsReserveAlone) {
  const ArmedFault low("log.disk_space", []() -> Result<> { return fail(ErrorCode::kDiskFull, "low"); });
  TestStorage node(patching(64 * kMiB));
  while (node.log->admit()) sleep_for(1ms);
  node.lead();
  std::mt19937_64 random(11);
  touch_all_and_await_sweep(node, random);
  EXPECT_FALSE(path_exists(node.dir.path() / "patches"));
}

// Evictions, requested checkpoints and the sweep race, and some crashes come in mid-replay.
TEST(Patches, AnyCrashLosesNothingOnAPrimaryOrAStandby) {
  for (const std::uint64_t cache_bytes : {2 * kMiB, 4 * kMiB, 64 * kMiB}) {
    TestStorage primary(patching(cache_bytes));
    TestStorage standby(patching(cache_bytes));
    std::mt19937_64 random(cache_bytes);
    for (int life = 0; life < 12; ++life) {
      primary.lead();
      standby.follow(primary);
      for (std::uint64_t bursts = random() % 6 + 1; bursts > 0; --bursts) {
        touch_pages(*primary.cache, random, kAll, 500);
        change_pages(*primary.cache, random, kAll, 100);
        await_redo(primary, primary.control->state().redo + 1);
        if (random() % 8 == 0) must(standby.cache->checkpoint());
      }
      touch_pages(*primary.cache, random, kAll, 500);
      const auto expected = contents_of(*primary.cache, kPages);
      standby.catch_up_with(primary);
      ASSERT_EQ(contents_of(*standby.cache, kPages), expected) << life;

      standby.crash();
      primary.crash();
      const Lsn redo = primary.control->state().redo;
      primary.log->saved().raise(redo + primary.log->end().bytes_since(redo) / 2);
      sleep_for(std::chrono::milliseconds(random() % 20));
      must(primary.cache->checkpoint());
      primary.crash();
      primary.log->saved().raise(primary.log->end());
      ASSERT_TRUE(primary.replayer->replayed().wait(primary.log->end()));
      ASSERT_EQ(contents_of(*primary.cache, kPages), expected) << life;
    }
  }
}

// Pages are written after their patches, and a power cut leaves each sector old or new.
TEST(Patches, AndTheLogMendTornPages) {
  TestStorage node(patching(64 * kMiB));
  node.lead();
  std::mt19937_64 random(4);
  change_pages(*node.cache, random, kAll, 3000);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  touch_all_and_await_sweep(node, random);
  ASSERT_FALSE(node.control->state().patches.empty());

  const Bytes torn = must(read_file(first_page_file(node)));
  std::vector<PageSource::Digest> expected;
  {
    const ArmedFault cut("checkpoint.before_sync", []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    touch_pages(*node.cache, random, kAll, 3000);
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    ASSERT_FALSE(node.cache->checkpoint());
    expected = contents_of(*node.cache, kPages);
    node.close();
  }
  tear_pages(node, torn, random);
  node.open();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}

// With no log left to replay, only its patch mends a page whose write a power cut undid.
TEST(Patches, AComparisonExcusesATornPageThatAPatchWillMend) {
  TestStorage node(patching(64 * kMiB));
  node.lead();
  (void)must(node.cache->pin_new(PageId{kPages}));
  std::mt19937_64 random(8);
  touch_all_and_await_sweep(node, random);
  const auto expected = contents_of(*node.cache, kPages);
  const PageId victim{7};
  const AlignedBuffer newest(kPageBytes);
  must(node.cache->source().read({&victim, 1}, newest.span()));
  node.close();
  const File file = must(File::open(first_page_file(node), {.write = true}));
  must(file.write_at(number_of(victim) * kPageBytes, {newest.data(), sizeof(PageHeader)}));

  node.open();
  ASSERT_EQ(node.control->state().redo, node.control->state().ceiling);
  EXPECT_EQ(must(node.cache->source().digest(kAll)), expected);
}

TEST(Patches, AreSyncedAndUnderTheCeilingBeforeTheyCount) {
  static thread_local int syncs = -1;
  std::atomic<int> checked = 0;
  const ArmedFault count("file.sync", []() -> Result<> { return syncs += syncs >= 0 ? 1 : 0, Result<>(); });
  const ArmedFault written("checkpoint.patches_written", []() -> Result<> { return syncs = 0, Result<>(); });
  const ArmedFault check("checkpoint.before_sync", [&]() -> Result<> {
    checked += syncs >= 0 ? 1 : 0;
    EXPECT_NE(std::exchange(syncs, -1), 0);
    return {};
  });
  TestStorage node(patching(64 * kMiB));
  node.lead();
  std::mt19937_64 random(9);
  touch_all_and_await_sweep(node, random);
  EXPECT_GT(checked, 0);
  const ControlState state = node.control->state();
  for (const PatchFile& file : state.patches) EXPECT_LE(file.reach, state.ceiling);
}

// A rewind trusts the reach, and a patch counts only once that is saved.
TEST(Patches, StateAReachThatCoversChangesPastTheirGoal) {
  constexpr PageRange kEveryStripe{PageId{0}, 1024};
  TestStorage node(patching(64 * kMiB));
  node.lead();
  node.stop_saving();
  await_redo(node, node.log->saved().get());
  std::mt19937_64 random(14);
  touch_pages(*node.cache, random, kEveryStripe, 2000);
  const Lsn goal = node.log->end();
  touch_pages(*node.cache, random, kEveryStripe, 2000);
  ASSERT_TRUE(node.log->flushed().wait(node.log->end()));
  {
    const ArmedFault save("checkpoint.planned",
                          [&]() -> Result<> { return node.log->saved().raise(node.log->end()), Result<>(); });
    const ArmedFault pause("checkpoint.recorded", []() -> Result<> { return fail(ErrorCode::kIo, "pause"); });
    node.log->saved().raise(goal);
    while (node.control->state().patches.empty()) sleep_for(1ms);
    node.cache->interrupt();
    node.cache.reset();
  }
  std::vector<PageId> patched;
  must(add_patched_pages(*node.control, patched));
  Lsn newest;
  must(for_each_patch(*node.control, patched,
                      [&](const Edit&, Lsn position) { newest = std::max(newest, position); }));
  EXPECT_GT(newest, goal);
  EXPECT_LE(newest, node.control->state().patches.back().reach);
}

// The pages were written, but the crash came before any file said so. Replay passes over what they have.
TEST(Patches, ThatAWrittenPageHasOutdatedDoNotSpoilItsMending) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  std::mt19937_64 random(5);
  const auto write_pages_and_crash = [&] {
    const ArmedFault cut("checkpoint.before_record",
                         []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    ASSERT_TRUE(node.log->saved().wait(node.log->end()));
    ASSERT_FALSE(node.cache->checkpoint());
    node.close();
  };
  touch_and_spill(node, random, kAll, 6000);
  touch_pages(*node.cache, random, kAll, 6000);
  write_pages_and_crash();
  node.open();
  for (std::uint64_t page = 0; page < kPages; ++page) node.cache->prefetch(std::array{PageId{page}});
  node.lead();
  touch_and_spill(node, random, kAll, 3000);

  const Bytes older = must(read_file(first_page_file(node)));
  const auto expected = contents_of(*node.cache, kPages);
  write_pages_and_crash();
  tear_pages(node, older, random);
  node.open();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}
// A comparison reads the files.
TEST(Patches, LeaveNoPageTornThatTheyCannotMend) {
  constexpr PageRange kCold{PageId{2500}, 10};
  TestStorage node(patching(8 * kMiB));
  crash_before_any_checkpoint(node, {kCold.first, 30 * kCold.count});
  (void)contents_of(*node.cache, 2 * node.cache->capacity_pages());  // Leaves no frame unused.
  const File file = must(File::open(first_page_file(node), {.write = true}));
  for (std::uint64_t i = 0; i < kCold.count; ++i)
    must(file.write_at(number_of(kCold.first + i) * kPageBytes, bytes_of(node.log->end())));
  EXPECT_FALSE(node.cache->pin(kCold.first));  // Replay mends this one in its frame.
  node.lead();
  await_redo(node, node.log->end());
  EXPECT_TRUE(node.cache->source().digest(kCold));
}

TEST(Patches, StillOweTheirPagesToARequestedCheckpointUntilTheyCount) {
  std::atomic<bool> stored = false;
  const ArmedFault note("checkpoint.patches_written",
                        [&]() -> Result<> { return stored = true, Result<>(); });
  TestStorage node(patching(64 * kMiB));
  node.lead();
  node.stop_saving();
  await_redo(node, node.log->saved().get());
  std::mt19937_64 random(13);
  touch_pages(*node.cache, random, kAll, 3000);
  ASSERT_TRUE(node.log->flushed().wait(node.log->end()));
  std::vector<PageSource::Digest> expected;
  {
    const ArmedFault cut("checkpoint.before_record", [main = std::this_thread::get_id()]() -> Result<> {
      return std::this_thread::get_id() == main ? Result<>() : fail(ErrorCode::kIo, "cut");
    });
    node.log->saved().raise(node.log->end());
    while (!stored) sleep_for(1ms);
    must(node.cache->checkpoint());
    expected = contents_of(*node.cache, kPages);
    node.close();
  }
  node.open();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
}

// 0.3.0 stored all of a page's edits at each turn, so two files may overlap.
TEST(Patches, OfVersion1AreReadAndThenReplaced) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  std::mt19937_64 random(17);
  Bytes edits;
  std::vector<Bytes> payloads;
  for (int turn = 0; turn < 2; ++turn) {
    touch_and_spill(node, random, kAll, 2000);
    std::vector<PageId> patched;
    must(add_patched_pages(*node.control, patched));
    must(for_each_patch(*node.control, patched, [&](const Edit& edit, Lsn position) {
      Encoder(edits).put(position);
      edit.encode(edits);
    }));
    payloads.push_back(std::exchange(edits, {}));
  }
  const auto expected = contents_of(*node.cache, kPages);
  node.close();
  node.open_log();
  std::vector<PatchFile> files;
  for (const Bytes& payload : payloads) {
    Bytes sealed = Format{"TLPATCHS", 1}.seal(payload);
    sealed.resize(round_up_to_block(sealed.size()));
    const Lsn goal = node.control->state().redo;
    files.push_back(
        {goal, goal, sealed.size(), 12'345, static_cast<std::uint32_t>(files.size()), crc32c(payload)});
    must(replace_file(patch_file(node, files.back()), sealed));
  }
  must(node.control->update([&](ControlState& state) { state.patches = files; }));
  node.open_cache();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kPages), expected);
  touch_and_spill(node, random, kAll, 10);
  EXPECT_EQ(node.control->state().patches.size(), 1);
  expect_a_crash_loses_nothing(node);
}

TEST(Patches, AFileThatIsMissingDamagedOrAnotherIsNoticed) {
  TestStorage node(patching(64 * kMiB));
  node.lead();
  std::mt19937_64 random(6);
  touch_all_and_await_sweep(node, random);
  node.close();
  node.open_log();
  const std::vector<PatchFile> files = node.control->state().patches;
  ASSERT_GE(files.size(), 2);
  const Path path = patch_file(node, files[0]);
  const Bytes whole = must(read_file(path));
  Bytes flipped = whole;
  flipped[100] ^= 1;
  const auto refused = [&] {
    const auto cache = must(PageCache::open(*node.control, *node.log, patching(64 * kMiB)));
    return fails_with(cache->pin(PageId{0}), ErrorCode::kCorrupt) && cache->damage().has_value() &&
           fails_with(cache->source().begin({}), ErrorCode::kCorrupt);
  };
  for (const Bytes& wrong : {flipped, whole.substr(0, 100), must(read_file(patch_file(node, files[1])))}) {
    must(replace_file(path, wrong));
    EXPECT_TRUE(refused());
  }
  must(remove_file(path));
  EXPECT_TRUE(refused());
}

}  // namespace
}  // namespace tideline
