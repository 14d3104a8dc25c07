// Replay that starts before the stored edits end, and work that overlaps on one page.
#include "base/checksum.h"
#include "pages/applier.h"
#include "pages/parts.h"
#include "runtime/fault.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageOptions kNoSteps{.cache_bytes = 8 * kMiB, .redo_time = 1h};

void await_saved(const TestStorage& node) { ASSERT_TRUE(node.log->saved().wait(node.log->end())); }

// As when a page that the last step did not take held the pointer back.
void restart_with_redo_at(TestStorage& node, Lsn redo) {
  node.close();
  must(must(Control::open(node.dir.path()))->update([&](ControlState& state) { state.redo = redo; }));
  node.open();
}

TEST(Overlap, EditsThatReplayRepeatedInPartDoNotSpoilALaterMending) {
  constexpr PageRange kAll{PageId{0}, 100};
  TestStorage node(kNoSteps);
  node.lead();
  std::mt19937_64 random(1);
  const auto touch_and_spill = [&] {
    touch_pages(*node.cache, random, kAll, 1000);
    await_saved(node);
    must(node.cache->move_redo_pointer());
  };
  touch_pages(*node.cache, random, kAll, 1000);
  await_saved(node);
  must(node.cache->checkpoint());
  const Lsn redo = node.log->end();
  touch_pages(*node.cache, random, kAll, 1000);
  const Lsn halfway = node.log->end();
  touch_and_spill();

  restart_with_redo_at(node, redo);
  node.log->saved().raise(halfway);
  ASSERT_TRUE(node.replayer->replayed().wait(halfway));
  (void)contents_of(*node.cache, kAll.count);
  node.lead();
  touch_and_spill();

  const auto expected = contents_of(*node.cache, kAll.count);
  {
    // The pages are then ahead of their versions, and count as torn.
    const ArmedFault cut("checkpoint.before_sync", []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    ASSERT_FALSE(node.cache->checkpoint());
  }
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, kAll.count), expected);
}

// The pointer moves, and pages are read, shelved and merged, before replay has reached what the disk holds.
TEST(Overlap, PowerCutsDuringRecoveryLoseNothing) {
  constexpr PageRange kAll{PageId{0}, 400};
  std::mt19937_64 random(3);
  TestStorage primary({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  primary.lead();
  std::vector<Lsn> marks;
  for (int i = 0; i < 200; ++i) {
    touch_pages(*primary.cache, random, kAll, 100);
    change_pages(*primary.cache, random, kAll, 10);
    marks.push_back(primary.log->end());
  }
  await_saved(primary);

  Bytes syncing;
  Bytes synced;
  TestStorage node({.cache_bytes = kMiB, .redo_time = 1h, .edit_bytes = 128 * kKiB});
  (void)must(node.cache->pin_new(kAll.first + kAll.count));
  must(node.log->adopt(primary.log->history()));
  for (Bytes records(kMiB, '\0'); node.log->end() < marks.back();) {
    const std::size_t size = must(primary.log->read(node.log->end(), marks.back(), records));
    must(node.log->receive(node.log->end(), {records.data(), size}));
  }
  ASSERT_TRUE(node.log->flushed().wait(marks.back()));
  const ArmedFault copy("checkpoint.before_sync", [&]() -> Result<> {
    syncing = TRY(read_file(first_page_file(node)));
    return {};
  });
  for (int life = 0; life < 12; ++life) {
    const Lsn redo = node.control->state().redo;
    auto mark = std::ranges::lower_bound(marks, redo);
    const auto replay_some = [&] {
      mark = std::min(mark + static_cast<int>(random() % 12), marks.end() - 1);
      node.log->saved().raise(*mark);
      for (std::uint64_t n = random() % 200; n > 0; --n)
        node.cache->prefetch(std::array{kAll.first + random() % kAll.count});
      ASSERT_TRUE(node.replayer->replayed().wait(*mark)) << node.replayer->failure()->message;
    };
    replay_some();
    replay_some();
    {
      // Replay runs on between a step's goal and its spill.
      const ArmedFault late("checkpoint.planned", [&]() -> Result<> { return replay_some(), Result<>(); });
      syncing.clear();
      must(node.cache->move_redo_pointer());
      if (!syncing.empty()) synced = syncing;
    }
    for (std::uint64_t n = random() % 3; n > 0; --n) replay_some();
    node.close();
    Bytes torn = must(read_file(first_page_file(node)));
    for (std::size_t at = 0; at < synced.size(); at += 512) {
      if (random() % 2 == 0) torn.replace(at, 512, synced, at, 512);
    }
    must(replace_file(first_page_file(node), torn));
    synced = torn;
    node.open();
  }
  node.log->saved().raise(marks.back());
  ASSERT_TRUE(node.replayer->replayed().wait(marks.back())) << node.replayer->failure()->message;
  EXPECT_TRUE(node.cache->source().digest(kAll));
  EXPECT_EQ(contents_of(*node.cache, kAll.count), contents_of(*primary.cache, kAll.count));
}

TEST(Overlap, AnEditMendsAPageThatWasFoundTornWhileItWaited) {
  constexpr PageId kPage{7};
  TestStorage node(kNoSteps);
  PageCache::Parts& parts = node.cache->parts();
  must(parts.pending.await_inherited());
  const PagePin unloaded = must(parts.table.find_or_add(kPage));
  std::optional<PendingEdits::Slot> loading(std::in_place, parts.pending, kPage);
  std::jthread replay([&] {
    must(Applier(*node.cache).apply(std::array{LoggedEdit{{kPage, 0, false, {}}, Lsn(), Lsn(1)}}));
  });
  sleep_for(20ms);  // An edit that comes later would hide the fault.
  Frame evicted_at_once;
  evicted_at_once.id = kPage;
  parts.loader.set_torn(evicted_at_once, true);
  loading.reset();
  replay.join();
  EXPECT_FALSE(parts.pending.holds(kPage));
  EXPECT_FALSE(parts.loader.torn(kPage));
}

TEST(Overlap, AStopEndsAReplayThatWaitsForRoomAmongTheEdits) {
  TestStorage node({.cache_bytes = kMiB, .redo_time = 1h, .edit_bytes = 128 * kKiB});
  Bytes runs;
  append_run(runs, 0, Bytes(100, '\0'));
  const ArmedFault full("pages.merge", [&]() -> Result<> {
    if (node.cache->parts().pending.full()) node.cache->parts().interruption.request_stop();
    return fail(ErrorCode::kDiskFull, "full");
  });
  Applier applier(*node.cache);
  Result<> applied;
  for (std::uint64_t page = 0; applied; ++page)
    applied = applier.apply(std::array{LoggedEdit{{PageId{page}, 0, false, runs}, Lsn(), Lsn(1)}});
  EXPECT_TRUE(fails_with(applied, ErrorCode::kDiskFull));
}

TEST(Overlap, APageThatIsMendedWhileItsTornCopyIsWrittenStaysDirty) {
  constexpr PageId kPage{0};
  TestStorage node(kNoSteps);
  node.lead();
  std::mt19937_64 random(2);
  const Lsn redo = node.log->end();
  must(start_page(*node.cache, kPage, Bytes(7000, 'x')));
  await_saved(node);
  must(node.cache->checkpoint());
  touch_pages(*node.cache, random, {kPage, 1}, 1);
  await_saved(node);
  must(node.cache->move_redo_pointer());
  const auto expected = contents_of(*node.cache, 1);

  damage_page_on_disk(node, kPage);
  restart_with_redo_at(node, redo);
  must(node.cache->parts().pending.await_inherited());
  {
    const ArmedFault replay("pages.write", [&]() -> Result<> {
      node.log->saved().raise(node.log->end());
      EXPECT_TRUE(node.replayer->replayed().wait(node.log->end()));
      return {};
    });
    must(node.cache->parts().merger.write({&kPage, 1}, Lsn(), Merger::Frames::kKept, {}));
  }
  node.lead();
  must(node.cache->move_redo_pointer());
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 1), expected);
}

// Its stored edit is for a later version, and the checksum of the edit does not tell.
void expect_rebuilding_restores_a_checksummed_value(bool during_a_write) {
  constexpr PageId kPage{0};
  const auto checksummed = [](char letter) {
    const Bytes value(100, letter);
    const std::uint32_t checksum = crc32c(value);
    return value + Bytes(bytes_of(checksum));
  };
  TestStorage node(kNoSteps);
  const auto overwrite = [&](std::size_t offset, ByteView bytes) {
    const PagePin pin = must(node.cache->pin(kPage));
    const WriteLatch page(pin);
    Change change(*node.cache);
    change.write(page, offset, bytes);
    change.commit();
  };
  const auto replay_to = [&](Lsn position) {
    node.log->saved().raise(position);
    EXPECT_TRUE(node.replayer->replayed().wait(position));
  };
  const auto write_page = [&] {
    must(node.cache->parts().merger.write({&kPage, 1}, Lsn::max(), Merger::Frames::kKept, {}));
  };
  node.lead();
  const Lsn redo = node.log->end();
  must(start_page(*node.cache, kPage, checksummed('a')));
  const Lsn started = node.log->end();
  overwrite(0, checksummed('b'));
  await_saved(node);
  must(node.cache->checkpoint());
  overwrite(4000, "shelved");
  await_saved(node);
  must(node.cache->move_redo_pointer());
  const auto expected = contents_of(*node.cache, 1);

  restart_with_redo_at(node, redo);
  replay_to(started);
  write_page();
  node.crash();
  (void)node.cache->pin(kPage);
  if (during_a_write) {
    const ArmedFault replay("pages.write",
                            [&]() -> Result<> { return replay_to(node.log->end()), Result<>(); });
    write_page();
  }
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 1), expected);
  must(node.cache->move_redo_pointer());
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 1), expected);
}

TEST(Overlap, APageThatReplayTookBackIsRebuiltAgainAfterACrash) {
  expect_rebuilding_restores_a_checksummed_value(false);
  expect_rebuilding_restores_a_checksummed_value(true);
}

TEST(Overlap, AnEvictionThatFailsHidesNoChangeFromABackup) {
  constexpr PageId kPage{5};
  TestStorage node(kNoSteps);
  node.lead();
  const Lsn since = node.log->end();
  must(start_page(*node.cache, kPage, "changed"));
  Frame& frame = must(node.cache->pin(kPage)).frame();
  const Task evictor = start_task("evictor", [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_FALSE(node.cache->parts().table.evict(frame));
  });
  for (int i = 0; i < 300; ++i)
    ASSERT_EQ(must(node.cache->source().changed_since(since)), (std::vector<PageRange>{{kPage, 1}}));
}

TEST(Overlap, PagesThatReplayRebuiltAndThatWereNeverWrittenDoNotCountAsChanged) {
  constexpr PageRange kOld{PageId{0}, 100};
  TestStorage node(kNoSteps);
  node.lead();
  for (std::uint64_t page = 0; page < kOld.count; ++page) must(start_page(*node.cache, PageId{page}, "old"));
  const Lsn since = node.log->end();
  must(start_page(*node.cache, PageId{kOld.count}, "new"));
  must(node.cache->parts().writer.cover(node.log->end(), PageWriter::Unsaved::kWait, {}));
  node.crash();
  node.lead();
  EXPECT_EQ(must(node.cache->source().changed_since(since)).front().first, PageId{kOld.count});
}

}  // namespace
}  // namespace tideline
