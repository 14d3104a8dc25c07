// Restores into a folder that has part of the result already.
#include <gmock/gmock.h>

#include "repo/fixture.h"
#include "support/page_load.h"

namespace tideline::repo {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kSlicePages = kSmallPieces.piece_bytes / kPageBytes;
constexpr RestoreOptions kOptions{.cache_bytes = 2 * kMiB, .threads = 3, .noting_bytes = 64 * kKiB};

Bytes pages_in(const Path& data_dir) {
  Bytes pages = must(read_file(data_dir / "pages" / "000000.pages"));
  pages.resize(2 * kPages * kPageBytes);
  return pages;
}

class Resume : public testing::Test {
 protected:
  void SetUp() override {
    shard.commit_many(1500);
    shard.back_up();
    middle = shard.commit_many(200);
    shard.archive_all();
    must(shard.primary->cache->checkpoint());  // Faults hit the whole process, so only a restore may write.
  }

  Result<> restore_to(const RestoreTarget& target, const Path& into,
                      const RestoreOptions& options = kOptions) {
    pieces = 0;
    Progress progress;
    return restore(shard.repository, must(shard.plan(target)), into, options, progress, {});
  }

  // Gives the number of pieces that it fetched.
  std::size_t expect_same_as_afresh(const RestoreTarget& target, const Path& into,
                                    const RestoreOptions& options = kOptions) {
    const ScratchDir fresh;
    must(restore_to(target, fresh.path()));
    must(restore_to(target, into, options));
    EXPECT_TRUE(pages_in(into) == pages_in(fresh.path()));
    const ControlState state = must(Control::peek(into));
    const auto files = must(PageFiles::open(into, state.page_count));
    const AlignedBuffer memory(kPageBytes);
    for (std::uint64_t page = 0; page < state.page_count; ++page) {
      const PageBuffer read{PageId{page}, memory.data()};
      must(files->read({&read, 1}));
      EXPECT_TRUE(page_is_intact(read.id, read.page)) << "page " << page << " does not fit its note";
    }
    EXPECT_TRUE(state.condition == Condition::kSound && state.shard_id.empty() && state.patches.empty());
    return pieces;
  }

  Shard shard;
  Lsn middle;
  const Path folder = shard.dir.path() / "data";
  std::atomic<std::size_t> pieces = 0;
  const ArmedFault count_pieces{"restore.piece", [this]() -> Result<> {
                                  ++pieces;
                                  return {};
                                }};
};

TEST_F(Resume, FromEveryStepGivesTheSamePages) {
  std::set<std::size_t> fetched;
  for (const char* point : {"restore.begun", "replay.batch", "pages.write", "restore.before_note",
                            "restore.after_pages", "restore.after_replay", "restore.before_finish"}) {
    for (int nth = 1;; nth *= 3) {
      must(remove_tree(folder));
      std::atomic<int> passes = 0;
      {
        const ArmedFault cut(point,
                             [&] { return ++passes < nth ? Result<>() : fail(ErrorCode::kIo, "cut"); });
        if (restore_to({}, folder)) break;
      }
      EXPECT_EQ(must(Control::peek(folder)).condition, Condition::kUnusable);
      fetched.insert(expect_same_as_afresh({}, folder));
    }
  }
  EXPECT_EQ(*fetched.begin(), 0);
  EXPECT_GT(fetched.size(), 2);
}

TEST_F(Resume, GoesOnToALaterTargetAndStartsOverForAnEarlierOne) {
  shard.commit_many(50);
  shard.archive_all();
  const auto leave_unfinished = [&](const RestoreTarget& target) {
    must(remove_tree(folder));
    const ArmedFault cut = failing("restore.before_finish");
    EXPECT_FALSE(restore_to(target, folder));
  };
  leave_unfinished({.lsn = middle});
  EXPECT_EQ(expect_same_as_afresh({}, folder), 0);
  leave_unfinished({});
  EXPECT_GT(expect_same_as_afresh({.lsn = middle}, folder), 0);
  leave_unfinished({});
  must(remove_file(folder / "pages" / "restored"));  // As after a crash in the last step.
  EXPECT_GT(expect_same_as_afresh({}, folder), 0);
  leave_unfinished({});
  must(remove_file(folder / "pages" / "000000.pages"));
  EXPECT_GT(expect_same_as_afresh({}, folder), 0);
}

TEST_F(Resume, BelievesNoNotesOfARunBeforeTheLast) {
  const Path notes = folder / "pages" / "restored";
  Bytes of_first_run;
  {
    const ArmedFault cut = failing("restore.before_finish");
    EXPECT_FALSE(restore_to({.lsn = middle}, folder));
    of_first_run = must(read_file(notes));
    shard.commit_many(50);
    shard.archive_all();
    EXPECT_FALSE(restore_to({}, folder));
  }
  must(replace_file(notes, of_first_run));
  expect_same_as_afresh({.lsn = middle}, folder);
}

class Reuse : public Resume {
 protected:
  // The primary's folder, as after a clean stop.
  void copy_node(const Path& to) const {
    must(shard.first.cache->checkpoint());
    must(remove_tree(to));
    must(make_directories(to / "log"));
    shard.archive_all();
    copy_each_file(shard.first.dir.path(), to);
  }
  // A recursive copy would leave out all that follows a file which has gone.
  static void copy_each_file(const Path& from, const Path& to) {
    for (const std::string& name : must(list_directory(from))) {
      std::error_code renamed;  // A spare segment may be.
      if (std::filesystem::is_directory(from / name, renamed)) {
        must(make_directories(to / name));
        copy_each_file(from / name, to / name);
      } else {
        std::filesystem::copy(from / name, to / name, renamed);
      }
    }
  }
  std::size_t expect_reused(const RestoreTarget& target) {
    return expect_same_as_afresh(target, folder, reusing);
  }

  void back_up_with_free_page(std::uint64_t page) const {
    const auto one_is_free = [page](PageSource&, std::uint64_t count) {
      FreePages free{std::vector<bool>(count)};
      free.by_number[page] = true;
      return free;
    };
    const auto runner = BackupRunner::create(
        shard.repository, {.pages = &shard.first.cache->source(), .free_pages = one_is_free}, kSmallPieces);
    must(runner->start({.id = "later"}));
    ASSERT_EQ(must(runner->wait("later", {})).phase, Phase::kComplete);
  }

  // Closes a standby whose last edits of these pages are only in its patches.
  void stop_with_patches(TestStorage& standby, PageRange pages) {
    standby.catch_up_with(shard.first);
    must(standby.cache->checkpoint());
    ASSERT_TRUE(eventually([&] {
      touch_pages(*shard.first.cache, random, pages, static_cast<int>((pages.count + 1) / 2));
      await_redo(standby, shard.archive_all());
      return !standby.control->state().patches.empty();
    }));
    standby.close();
    ASSERT_FALSE(must(Control::peek(standby.dir.path())).patches.empty());
  }

  std::mt19937_64 random;
  RestoreOptions reusing{.cache_bytes = 2 * kMiB, .threads = 3, .reuse = true};
};

TEST_F(Reuse, OfANewerStateFetchesOnlyTheSlicesThatChanged) {
  shard.commit_many(100, 2 * kSlicePages);
  change_pages(*shard.first.cache, random, {PageId{kPages + 100}, 50}, 20);
  copy_node(folder);
  EXPECT_THAT(restore_to({.lsn = middle}, folder).error().message, HasSubstr("--reuse"));
  std::set<std::uint64_t> wanted{0, 1, kPages / kSlicePages};  // And any other with a blank page.
  const auto pages = must(shard.first.cache->source().digest({PageId{0}, kPages}));
  for (std::uint64_t page = 0; page < kPages; ++page) {
    if (pages[page].position == Lsn()) wanted.insert(page / kSlicePages);
  }
  EXPECT_EQ(expect_reused({.lsn = middle}), wanted.size());
  EXPECT_LT(wanted.size(), kPages / kSlicePages / 2);
}

TEST_F(Reuse, TakesNoBlankPageOfANewerStateForOneThatWasNeverWritten) {
  shard.commit_many(1, 2);
  back_up_with_free_page(100);
  must(restore_to({}, folder));
  expect_reused({.lsn = middle});
}

TEST_F(Reuse, OfAnOlderStateNeedsOnlyTheLog) {
  copy_node(folder);
  shard.commit_many(50);
  shard.back_up();
  shard.commit_many(50);
  shard.archive_all();
  EXPECT_EQ(expect_reused({}), 0);
}

TEST_F(Reuse, BringsPagesOnWhoseEditsWereInPatches) {
  TestStorage standby(patching(2 * kMiB));
  standby.follow(shard.first);
  stop_with_patches(standby, {PageId{0}, kPages});
  EXPECT_LT(expect_same_as_afresh({}, standby.dir.path(), reusing), kPages / kSlicePages);
}

TEST_F(Reuse, BringsAPageOnThatHasPatchesAndLiesPastTheEndOfTheFiles) {
  constexpr PageId kFar{2 * kPages - 1};
  const auto runner = shard.runner_on(shard.first, {.piece_bytes = 1024 * kPageBytes});
  must(runner->start({.id = "one-slice"}));
  ASSERT_EQ(must(runner->wait("one-slice", {})).phase, Phase::kComplete);
  TestStorage standby(patching(2 * kMiB));
  standby.follow(shard.first);
  stop_with_patches(standby, {kFar, 1});
  ASSERT_LE(must(read_file(first_page_file(standby))).size(), number_of(kFar) * kPageBytes);
  expect_same_as_afresh({}, standby.dir.path(), reusing);
}

TEST_F(Reuse, GivesABlankPageNoLogFromBeforeItWasLeftOut) {
  touch_pages(*shard.first.cache, random, {PageId{101}, 1}, 1);
  touch_pages(*shard.first.cache, random, {PageId{100}, 1}, 1);
  shard.archive_all();
  back_up_with_free_page(100);
  TestStorage standby(patching(2 * kMiB));
  standby.close();
  must(remove_tree(standby.dir.path()));
  must(restore_to({}, standby.dir.path()));
  standby.open();
  standby.follow(shard.first);
  stop_with_patches(standby, {PageId{101}, 1});
  expect_same_as_afresh({}, standby.dir.path(), reusing);
}

TEST_F(Reuse, ThatIsCutShortCarriesOn) {
  shard.commit_many(100, 2 * kSlicePages);
  for (const char* point : {"restore.before_note", "restore.begun", "pages.write", "restore.before_finish"}) {
    copy_node(folder);
    {
      const ArmedFault cut = failing(point, ErrorCode::kIo);
      EXPECT_FALSE(restore_to({.lsn = middle}, folder, reusing));
    }
    EXPECT_EQ(must(Control::peek(folder)).condition, Condition::kUnusable);
    expect_reused({.lsn = middle});
  }
}

TEST_F(Reuse, RefusesToDestroyCommitsThatTheArchiveLacks) {
  shard.archiver.reset();
  shard.commit_many(1);
  shard.first.close();
  const Path node = shard.first.dir.path();
  const Bytes before = pages_in(node);
  EXPECT_THAT(restore_to({}, node, reusing).error().message, HasSubstr("--accept-data-loss"));
  EXPECT_TRUE(pages_in(node) == before);
  shard.first.open_log();
  EXPECT_GT(shard.first.log->end(), middle);
  shard.first.close();
  reusing.accept_data_loss = true;
  expect_same_as_afresh({}, node, reusing);
}

TEST_F(Reuse, GivesUpCommitsPastTheRecordedStop) {
  shard.archiver.reset();
  const Lsn unarchived = shard.commit_many(1);
  reusing.stopped_timeline = shard.first.log->history().newest();
  shard.first.close();
  reusing.stopped_at = unarchived;
  EXPECT_TRUE(fails_with(restore_to({}, shard.first.dir.path(), reusing), ErrorCode::kConflict));
  reusing.stopped_at = middle;
  expect_same_as_afresh({}, shard.first.dir.path(), reusing);
}

TEST_F(Reuse, RefusesToDestroyCommitsThatTheArchiveHasLost) {
  const std::vector<std::string> earlier = chunks_in(shard.root());
  shard.commit_many(1);
  shard.archive_all();
  std::vector<std::string> lost;
  std::ranges::set_difference(chunks_in(shard.root()), earlier, std::back_inserter(lost));
  shard.commit_many(1);
  copy_node(folder);
  for (const std::string& key : lost) must(remove_file(shard.root() / key));
  ASSERT_FALSE(shard.plan()) << "the folder is the only way past the gap";
  ASSERT_TRUE(fails_with(restore_to({.lsn = middle}, folder, reusing), ErrorCode::kConflict));
  reusing.accept_data_loss = true;
  expect_reused({.lsn = middle});
}

TEST_F(Reuse, GivesUpUnarchivedLogThatHoldsNoCommit) {
  shard.archiver.reset();
  touch_pages(*shard.first.cache, random, {PageId{0}, kPages}, 3);
  shard.first.close();
  expect_same_as_afresh({}, shard.first.dir.path(), reusing);
}

TEST_F(Reuse, BelievesNoPartOfTheFolderThatWentBackInTime) {
  const Path earlier = shard.dir.path() / "earlier";
  copy_node(earlier);
  shard.commit_many(5);
  reusing.accept_data_loss = true;
  const std::vector<std::vector<std::string_view>> parts = {
      {"pages"},           {"position"}, {"control"}, {"pages", "position"}, {"control", "position"},
      {"control", "pages"}};
  for (const auto& prefixes : parts) {
    copy_node(folder);
    for (const std::string& name : must(list_directory(earlier))) {
      if (std::ranges::none_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); }))
        continue;
      must(remove_tree(folder / name));
      std::filesystem::copy(earlier / name, folder / name, std::filesystem::copy_options::recursive);
    }
    SCOPED_TRACE(testing::PrintToString(prefixes));
    expect_reused({});
  }
  copy_node(folder);
  must(must(File::open(folder / "pages" / "000000.pages", {.write = true})).write_at(5000, "damage"));
  EXPECT_EQ(expect_reused({}), 1);
}

TEST_F(Reuse, KeepsNoPageOfAnotherShard) {
  Shard other;
  other.commit_many(20);
  must(other.first.cache->checkpoint());
  other.archiver.reset();
  other.first.close();
  EXPECT_TRUE(fails_with(restore_to({}, other.first.dir.path(), reusing), ErrorCode::kConflict));
  copy_node(folder);
  for (const std::string& name : must(list_directory(other.first.dir.path()))) {
    if (!name.starts_with("pages") && !name.starts_with("position")) continue;
    must(remove_tree(folder / name));
    must(rename_file(other.first.dir.path() / name, folder / name));
  }
  expect_reused({});
}

}  // namespace
}  // namespace tideline::repo
