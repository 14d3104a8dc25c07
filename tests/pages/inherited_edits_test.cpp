// A cache that works while its patch files are still being read.
#include "pages/parts.h"
#include "pages/patch_reader.h"
#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 4000;
constexpr PageRange kAll{PageId{0}, kPages};

class PatchesInParts : public testing::Test {
 protected:
  PatchesInParts() {
    node_.lead();
    for (int spill = 0; spill < 6; ++spill) touch_and_spill(spill == 0 ? 20'000 : 1500);
    expected_ = contents_of(*node_.cache, kPages);
  }
  ~PatchesInParts() override { go_on_.raise(Lsn(1)); }

  void spill() {
    ASSERT_TRUE(node_.log->saved().wait(node_.log->end()));
    must(node_.cache->move_redo_pointer());
  }
  void touch_and_spill(int records) {
    touch_pages(*node_.cache, random_, kAll, records);
    spill();
  }
  // The first part that is read gets stuck, until go_on_ is raised.
  void restart_with_a_stuck_part() {
    node_.close();
    sticks_ = true;
    node_.open();
    ASSERT_TRUE(stuck_.wait(Lsn(1)));
    node_.lead();
  }
  InheritedEdits& inheritance() { return node_.cache->parts().pending.inheritance(); }
  bool is_inherited(std::uint64_t page) { return inheritance().has(class_of(group_of(PageId{page}))); }
  // Gives the pages of the stuck part, once all others are read.
  std::vector<PageId> await_other_parts() {
    constexpr std::size_t kClassesOfAPart = kGroupClasses / 16;
    for (std::size_t lacking = kGroupClasses; lacking > kClassesOfAPart; sleep_for(1ms)) {
      lacking = 0;
      for (std::size_t one = 0; one < kGroupClasses; ++one) {
        inheritance().want(one);
        lacking += inheritance().has(one) ? 0 : 1;
      }
    }
    std::vector<PageId> pages;
    for (std::uint64_t page = 0; page < kPages; ++page) {
      if (!is_inherited(page)) pages.push_back(PageId{page});
    }
    return pages;
  }
  Path path_of(const PatchFile& file) const {
    return node_.dir.path() / "patches" / patch_format::name_of(file.number);
  }

  Watermark stuck_;
  Watermark go_on_;
  std::atomic<bool> sticks_ = false;
  const ArmedFault in_parts_{"pages.patches_by_size",
                             []() -> Result<> { return fail(ErrorCode::kIo, "in parts"); }};
  const ArmedFault slow_{"pages.read_patch_part", [this]() -> Result<> {
                           if (!sticks_.exchange(false)) return {};
                           stuck_.raise(Lsn(1));
                           return (void)go_on_.wait(Lsn(1)), Result<>();
                         }};
  std::mt19937_64 random_{1};
  TestStorage node_{{.cache_bytes = 128 * kMiB, .redo_time = 1h}};
  std::vector<PageSource::Digest> expected_;
};

TEST_F(PatchesInParts, APageWaitsOnlyForItsOwn) {
  restart_with_a_stuck_part();
  const std::vector<PageId> waiting = await_other_parts();
  ASSERT_FALSE(waiting.empty());
  for (std::uint64_t page = 0; page < kPages; ++page) {
    if (!is_inherited(page)) continue;
    const PagePin pin = must(node_.cache->pin(PageId{page}));
    ASSERT_EQ(PageSource::Digest::of(pin.frame().page), expected_[page]);
  }
  const Task reader = start_task(
      "reader", [&](const std::stop_token&) { EXPECT_EQ(contents_of(*node_.cache, kPages), expected_); });
  go_on_.raise(Lsn(1));
}

// Pages of the stuck part are started anew, written, changed and shelved, before and after a spill.
TEST_F(PatchesInParts, CheckpointsGoOnMeanwhileAndLoseNothing) {
  restart_with_a_stuck_part();
  const std::vector<PageId> waiting = await_other_parts();
  ASSERT_GE(waiting.size(), 32);
  const std::vector<PatchFile> before = node_.control->state().patches;
  for (std::size_t round = 0; round < 4; ++round) {
    const PageId page = waiting[5 * round];
    must(start_page(*node_.cache, page, Bytes(100, 'x')));
    spill();
    touch_pages(*node_.cache, random_, {page, 1}, 3);
    if (round % 2 == 0) spill();
    touch_pages(*node_.cache, random_, {page, 1}, 3);
    ASSERT_TRUE(node_.cache->parts().pending.shelve(must(node_.cache->pin(page))));
  }
  EXPECT_GT(node_.control->state().redo, before.back().goal);
  EXPECT_EQ(node_.control->state().patches.size(), before.size());

  go_on_.raise(Lsn(1));
  must(inheritance().await_all());
  expected_ = contents_of(*node_.cache, kPages);
  spill();
  node_.crash();
  node_.lead();
  EXPECT_EQ(contents_of(*node_.cache, kPages), expected_);
  // A stale edit would be passed over at a load, but would spoil the mending of a torn page.
  std::size_t edits = 0;
  must(for_each_patch(*node_.control, std::array{waiting[0], waiting[5], waiting[10], waiting[15]},
                      [&](const Edit&, Lsn position) {
                        EXPECT_GT(position, before.back().goal);
                        ++edits;
                      }));
  EXPECT_EQ(edits, 6);
}

// Its pages are cleared, changed and spilled, and no start ever reads all the patches but the last.
TEST_F(PatchesInParts, AStandbyLosesNothingIfItsStartsAreCutShort) {
  TestStorage standby({.cache_bytes = 16 * kMiB, .redo_time = 1h});
  const auto replay_and_spill = [&] {
    standby.follow(node_);
    standby.catch_up_with(node_);
    must(standby.cache->move_redo_pointer());
  };
  replay_and_spill();
  for (std::uint64_t start = 1; start <= 6; ++start) {
    standby.close();
    Watermark stuck;
    Watermark go_on;
    std::atomic<std::uint64_t> parts = 0;
    {
      const ArmedFault slow("pages.read_patch_part", [&]() -> Result<> {
        if (++parts != start) return {};
        stuck.raise(Lsn(1));
        return (void)go_on.wait(Lsn(1)), Result<>();
      });
      standby.open();
      ASSERT_TRUE(stuck.wait(Lsn(1)));
      for (int step = 0; step < 3; ++step) {
        touch_pages(*node_.cache, random_, kAll, 500);
        for (int count = 0; count < 40; ++count)
          must(start_page(*node_.cache, PageId{random_() % kPages}, Bytes(100, 'x')));
        if (step < 2) replay_and_spill();
      }
      standby.catch_up_with(node_);
      EXPECT_FALSE(standby.cache->parts().pending.inheritance().is_complete());
      standby.cache->interrupt();
      go_on.raise(Lsn(1));
      standby.close();
    }
  }
  standby.open();
  replay_and_spill();
  EXPECT_EQ(contents_of(*standby.cache, kPages), contents_of(*node_.cache, kPages));
}

TEST_F(PatchesInParts, ACloseEndsTheWaitForThem) {
  restart_with_a_stuck_part();
  node_.cache->interrupt();
  go_on_.raise(Lsn(1));
  const Result<> all = inheritance().await_all();
  EXPECT_TRUE(all || all.error().code == ErrorCode::kStopped);
  EXPECT_FALSE(node_.cache->damage());
}

TEST_F(PatchesInParts, DamageInASliceOrInTheContentsIsNoticed) {
  node_.close();
  node_.open_log();
  const PatchFile last = node_.control->state().patches.back();
  const Bytes whole = must(read_file(path_of(last)));
  const std::size_t contents = whole.rfind("TLPATCHS", last.bytes - 1);
  for (const std::size_t at : {whole.rfind("TLPATCHS", contents - 1) + 40, contents + 50}) {
    Bytes flipped = whole;
    flipped[at] ^= 1;
    must(replace_file(path_of(last), flipped));
    const auto cache = must(PageCache::open(*node_.control, *node_.log, {.cache_bytes = 128 * kMiB}));
    EXPECT_TRUE(fails_with(cache->source().begin({}), ErrorCode::kCorrupt));
    EXPECT_TRUE(cache->damage());
  }
}

// As 0.6.0 wrote them. A spill of this release then follows in the same file.
TEST_F(PatchesInParts, SpillsWithoutContentsAreReadToo) {
  node_.close();
  node_.open_log();
  std::vector<PatchFile> files = node_.control->state().patches;
  for (PatchFile& file : files) {
    const Bytes whole = must(read_file(path_of(file))).substr(0, file.bytes);
    Bytes kept;
    file.checksum = 0;
    for (ByteView rest = whole; !rest.empty();) {
      const ByteView sealed = rest.substr(0, patch_format::sealed_bytes(rest));
      if (!patch_format::Contents::decode(must(patch_format::kFormat.open(sealed)))) {
        kept += rest.substr(0, round_up_to_block(sealed.size()));
        file.checksum = patch_format::add_checksum(sealed, file.checksum);
      }
      rest.remove_prefix(round_up_to_block(sealed.size()));
    }
    ASSERT_LT(kept.size(), file.bytes);
    file.bytes = kept.size();
    must(replace_file(path_of(file), kept));
  }
  must(node_.control->update([&](ControlState& state) { state.patches = files; }));
  node_.open_cache();
  node_.lead();
  EXPECT_EQ(contents_of(*node_.cache, kPages), expected_);
  touch_and_spill(5);
  expected_ = contents_of(*node_.cache, kPages);
  node_.crash();
  node_.lead();
  EXPECT_EQ(contents_of(*node_.cache, kPages), expected_);
}

TEST_F(PatchesInParts, OpeningThemReadsOnlyTheirContents) {
  node_.close();
  node_.open_log();
  const std::vector<PatchFile> files = node_.control->state().patches;
  Bytes spoilt = must(read_file(path_of(files.front())));
  spoilt[100] ^= 1;
  must(replace_file(path_of(files.front()), spoilt));
  EXPECT_TRUE(PatchReader::open(node_.dir.path() / "patches", files));
  EXPECT_TRUE(fails_with(check_patch_file(*node_.control, files.front()), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace tideline
