// A disk that loses notes of pages in all their copies.
#include <gtest/gtest-spi.h>

#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

class LostNotes : public testing::Test {
 protected:
  using Files = std::map<std::string, Bytes>;
  static constexpr std::uint64_t kPages = 20'000;

  LostNotes() {
    reopen();
    must(notes_->grow(kPages));
  }

  void reopen() {
    notes_.reset();
    notes_ = must(PositionFile::open(dir_.path(), control_.get()));
  }
  void sync() {
    must(notes_->sync());
    must(notes_->raise_floors());
  }
  void note_and_sync(std::initializer_list<std::uint64_t> pages, std::uint64_t position) {
    for (const std::uint64_t page : pages) must(notes_->note(PageId{page}, Lsn(position)));
    sync();
  }
  Result<Lsn> note_of(std::uint64_t page) {
    PositionFile::Note note;
    TRY(notes_->read(PageId{page}, {&note, 1}));
    return note.position;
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
    EXPECT_TRUE(fails_with(note_of(page), ErrorCode::kCorrupt));
    EXPECT_TRUE(notes_->loss());
  }
  void expect_no_loss_wherever_a_sync_ends() {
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
      reopen_with(left);
      EXPECT_TRUE(note_of(3));
    }
  }

  ScratchDir dir_;
  std::unique_ptr<Control> control_ = must(Control::open(dir_.path()));
  std::unique_ptr<PositionFile> notes_;
};

TEST_F(LostNotes, AreNoticedWithOrWithoutTheirSeal) {
  for (const bool seal_too : {false, true}) {
    note_and_sync({3}, seal_too ? 300 : 100);
    Files older = files();
    if (!seal_too) older.erase("position-seals.1");
    note_and_sync({3}, seal_too ? 400 : 200);
    const Files current = files();
    reopen_with(older);
    expect_a_loss_at(3);
    reopen_with(current);
  }
}

TEST_F(LostNotes, AreNoticedInTheJournal) {
  note_and_sync({3, 10'000}, 100);
  const Files older = files("position-changes");
  note_and_sync({10'000, 10'100}, 200);
  reopen_with(older);
  EXPECT_EQ(must(note_of(3)), Lsn(100));
  expect_a_loss_at(10'000);
}

TEST_F(LostNotes, AreNotMadeUpForByLaterOnes) {
  const Files empty = files();
  note_and_sync({3}, 100);
  reopen_with(empty);
  note_and_sync({4}, 1000);
  reopen();
  expect_a_loss_at(3);
}

TEST_F(LostNotes, AreNoticedInChunksThatShareAFloor) {
  constexpr std::uint64_t kFar = 2048 * 8192 + 3;
  for (const char* name : {"positions.1", "position-twins.1", "position-seals.1"})
    must(must(File::open(dir_.path() / name, {.write = true})).truncate((kFar + 61) * sizeof(Lsn)));
  reopen();
  note_and_sync({3}, 100);
  note_and_sync({kFar}, 200);
  reopen();
  EXPECT_EQ(must(note_of(3)), Lsn(100));
  EXPECT_EQ(control_->state().note_floors.size(), 1);
  for (const char* name : {"positions.1", "position-twins.1"})
    must(must(File::open(dir_.path() / name, {.write = true})).truncate(kPages * sizeof(Lsn)));
  reopen();
  expect_a_loss_at(kFar);
}

// As after a rewind.
TEST_F(LostNotes, AreNotSuspectedWhereverTheSyncOfALowerOneEnds) {
  for (const bool journaled : {false, true}) {
    note_and_sync({3}, 1000);
    must(notes_->note(PageId{3}, Lsn(10)));
    if (journaled) must(notes_->note(PageId{10'000}, Lsn(10)));
    expect_no_loss_wherever_a_sync_ends();
  }
}

TEST_F(LostNotes, AreNoticedThoughTheyWereLowerAsInARewind) {
  note_and_sync({3}, 1000);
  const Files older = files();
  note_and_sync({3}, 10);
  reopen_with(older);
  expect_a_loss_at(3);
  sync();
  reopen();
  expect_a_loss_at(3);
}

TEST_F(LostNotes, OfARewindAreNoticedLongAfterIt) {
  for (int rewind = 0; rewind < 3; ++rewind) {
    note_and_sync({3}, 1000);
    const Files older = files();
    note_and_sync({3}, 10);
    reopen();
    EXPECT_EQ(must(note_of(3)), Lsn(10));
    note_and_sync({4}, 20 + rewind);
    const Files current = files();
    reopen_with(older);
    expect_a_loss_at(3);
    reopen_with(current);
  }
}

TEST_F(LostNotes, AreNotSuspectedHoweverOftenOneFalls) {
  for (int rewind = 0; rewind < 130; ++rewind) {
    must(notes_->note(PageId{3}, Lsn(1000)));
    must(notes_->note(PageId{3}, Lsn(10)));
    if (rewind < 125) continue;
    expect_no_loss_wherever_a_sync_ends();
    sync();
  }
  note_and_sync({3}, 5);
  reopen();
  EXPECT_EQ(must(note_of(3)), Lsn(5));
}

// A known issue, and so expected to fail: the count of falls wraps, and the older note has the higher sum.
TEST_F(LostNotes, AreNoticedAtThe128thFall) {
  for (int rewind = 1; rewind < 128; ++rewind) {
    must(notes_->note(PageId{3}, Lsn(1000)));
    must(notes_->note(PageId{3}, Lsn(10)));
  }
  note_and_sync({3}, 1000);
  const Files older = files();
  note_and_sync({3}, 10);
  reopen_with(older);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fails_with(note_of(3), ErrorCode::kCorrupt)), "note_of(3)");
}

TEST_F(LostNotes, AreNotSuspectedOfOneCopyThatHasCutOnesBack) {
  note_and_sync({3}, 100);
  note_and_sync({1000}, 100);
  const Files older = files("positions.1");
  must(notes_->shrink(512));
  sync();
  reopen_with(older);
  EXPECT_EQ(must(note_of(3)), Lsn(100));
  must(notes_->grow(kPages));
  must(notes_->sync());
  reopen();
  EXPECT_EQ(must(note_of(3)), Lsn(100));
}

TEST_F(LostNotes, AreNotSuspectedWhereverTheFirstSyncAfterARewindEnds) {
  for (const bool journaled : {false, true}) {
    note_and_sync({3, 10'000}, 1000);
    note_and_sync({3, 10'000}, 10);
    reopen();
    must(notes_->note(PageId{3}, Lsn(20)));
    if (journaled) must(notes_->note(PageId{10'000}, Lsn(20)));
    expect_no_loss_wherever_a_sync_ends();
  }
}

TEST_F(LostNotes, AreNotSuspectedOfOneThatCameDuringTheSyncOfALowerOne) {
  note_and_sync({3}, 1000);
  must(notes_->note(PageId{3}, Lsn(10)));
  must(notes_->sync());
  must(notes_->note(PageId{4}, Lsn(20)));
  must(notes_->raise_floors());
  must(notes_->sync());
  reopen();
  EXPECT_EQ(must(note_of(4)), Lsn(20));
}

TEST_F(LostNotes, AreNotSuspectedOfOneCopyAfterACrashBetweenTheTwo) {
  note_and_sync({3}, 100);
  const Files older = files();
  const ControlState before = control_->state();
  note_and_sync({3}, 200);
  must(control_->update([&](ControlState& state) { state = before; }));
  reopen_with({*older.find("position-twins.1")});
  EXPECT_EQ(must(note_of(3)), Lsn(200));
  sync();
  reopen_with({*older.find("positions.1")});
  EXPECT_EQ(must(note_of(3)), Lsn(200));
}

TEST(NotesWithoutRoom, FailACheckpointAndAreStoredByTheNext) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  node.lead();
  std::mt19937_64 random(1);
  change_pages(*node.cache, random, {PageId{0}, 200}, 300);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  const auto expected = contents_of(*node.cache, 200);
  {
    const auto full = []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); };
    const ArmedFault appending("pages.journal_appended", full);
    const ArmedFault storing("pages.notes_stored", full);
    EXPECT_TRUE(fails_with(node.cache->checkpoint(), ErrorCode::kDiskFull));
    EXPECT_EQ(node.control->state().redo, Lsn());
  }
  must(node.cache->checkpoint());
  node.crash();
  node.lead();
  EXPECT_EQ(contents_of(*node.cache, 200), expected);
}

TEST(LostNotesOfANode, CountAsDamageWhenThePageIsNeeded) {
  TestStorage node({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  node.lead();
  must(start_page(*node.cache, PageId{3}, "near"));
  must(start_page(*node.cache, PageId{9000}, "in the last chunk, which opening reads"));
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
  node.close();
  node.open_log();
  must(node.control->update([](ControlState& state) { ++state.note_floors.at(0); }));
  node.open_cache();
  EXPECT_TRUE(fails_with(node.cache->pin(PageId{3}), ErrorCode::kCorrupt));
  EXPECT_TRUE(node.cache->damage());
}

}  // namespace
}  // namespace tideline
