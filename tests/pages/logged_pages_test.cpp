// Pages of large values, for which their records stand.
#include "log/data_folder.h"
#include "log/kept/files.h"
#include "pages/parts.h"
#include "pages/stored_version.h"
#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageRange kAll{PageId{0}, 1024};
constexpr PageId kVictim{3};
constexpr PageOptions kOnlyAskedCheckpoints{.cache_bytes = 64 * kMiB, .redo_time = 24h};

Bytes value_of(std::uint64_t page, char filler) {
  return kLargeValueMark + fmt::format("value {} of page {};", filler, page) + Bytes(7000, filler);
}

void checkpoint(TestStorage& node) {
  CHECK(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
}

PageFiles& files_of(const TestStorage& node) { return *node.cache->parts().files; }

class Logged : public testing::Test {
 protected:
  Logged() { node_.lead(); }

  void put(PageId id, ByteView contents) const {
    const PagePin pin = must(node_.cache->pin_new_value(id));
    const WriteLatch page(pin);
    Change change(*node_.cache);
    change.clear(page);
    change.write(page, 0, contents);
    change.commit();
  }
  void fill(char filler) const {
    for (std::uint64_t page = 0; page < kAll.count; ++page) put(PageId{page}, value_of(page, filler));
  }
  void restart() {
    node_.crash();
    node_.lead();
  }
  [[nodiscard]] auto contents() const { return contents_of(*node_.cache, kAll.count); }
  [[nodiscard]] PageVersion victim() const { return must(files_of(node_).version_of(kVictim)); }
  [[nodiscard]] std::set<Lsn> needed() const {
    std::set<Lsn> ends;
    must(files_of(node_).positions().list_logged([&](auto some) { ends.insert(some.begin(), some.end()); },
                                                 {}));
    return ends;
  }

  TestStorage node_{kOnlyAskedCheckpoints};
};

TEST_F(Logged, ValuesAreNeverWrittenAndAStandbyTakesNoFrameForThem) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  fill('a');
  const auto expected = contents();
  standby.catch_up_with(node_);
  standby.stop_following();
  EXPECT_EQ(standby.cache->statistics().cached_pages, 0);
  for (TestStorage* node : {&standby, &node_}) {
    checkpoint(*node);
    EXPECT_EQ(node->cache->statistics().pages_written, 0);
    EXPECT_EQ(node->cache->statistics().pages_logged, kAll.count);
    EXPECT_GE(node->control->state().ceiling, expected.back().position);
    node->crash();
    EXPECT_EQ(contents_of(*node->cache, kAll.count), expected);
  }
}

TEST_F(Logged, AReplacedValueIsNeededUntilItsSuccessorIsDurable) {
  put(kVictim, value_of(0, 'a'));
  checkpoint(node_);
  const Lsn first = victim().position;
  put(kVictim, value_of(0, 'b'));
  CHECK(node_.log->saved().wait(node_.log->end()));
  ASSERT_TRUE(node_.cache->parts().logged.clean(must(node_.cache->pin(kVictim))));
  EXPECT_EQ(needed(), (std::set{first, node_.log->end()}));
  checkpoint(node_);
  EXPECT_EQ(needed(), std::set{node_.log->end()});
}

TEST_F(Logged, AnUnsavedValueIsNotLogged) {
  node_.stop_saving();
  put(kVictim, value_of(0, 'a'));
  CHECK(node_.log->flushed().wait(node_.log->end()));
  EXPECT_FALSE(node_.cache->parts().logged.clean(must(node_.cache->pin(kVictim))));
}

TEST_F(Logged, APageThatIsChangedAfterwardsIsWrittenInItsPlace) {
  std::mt19937_64 random(1);
  fill('a');
  touch_pages(*node_.cache, random, kAll, 300);
  checkpoint(node_);
  touch_pages(*node_.cache, random, kAll, 300);
  touch_pages(*node_.cache, random, {kVictim, 1}, 1);
  const auto expected = contents();
  for (int life = 0; life < 2; ++life) {
    restart();
    EXPECT_EQ(contents(), expected);
    checkpoint(node_);
    EXPECT_FALSE(victim().logged);
  }
}

TEST_F(Logged, AValueThatEndsWithAForgedRecordIsWrittenInItsPlace) {
  Bytes value = value_of(0, 'a');
  const Lsn start = node_.log->end();
  put(kVictim, value);
  const Lsn end = node_.log->end() + node_.log->end().bytes_since(start);
  const ByteSpan forged = ByteSpan(value).last(record_bytes(0, 1000));
  encode_record(forged, Lsn(end.offset() - forged.size()), node_.log->history().newest(), RecordKind::kPages,
                {}, [](char*) {});
  put(kVictim, value);
  ASSERT_EQ(node_.log->end(), end);
  const auto expected = contents();
  checkpoint(node_);
  EXPECT_FALSE(victim().logged);

  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  standby.catch_up_with(node_);
  checkpoint(standby);
  EXPECT_FALSE(must(files_of(standby).version_of(kVictim)).logged);
  standby.crash();
  EXPECT_EQ(contents_of(*standby.cache, kAll.count), expected);
  restart();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Logged, ReplayReplacesValuesThatAStandbyHasInFrames) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  for (const char filler : {'a', 'b', 'c'}) {
    fill(filler);
    standby.catch_up_with(node_);
    EXPECT_EQ(contents_of(*standby.cache, kAll.count), contents());
  }
}

TEST_F(Logged, OnlyReceivedValuesAreLeftOutOfASkim) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  const Lsn start = node_.log->end();
  for (const char filler : {'a', 'b', 'c'}) put(kVictim, value_of(0, filler));
  standby.catch_up_with(node_);
  for (TestStorage* node : {&standby, &node_}) {
    Bytes bytes(kMaxRecordBytes, '\0');
    const auto omits = [](const Record& record) { return record.edits.ends_with('b'); };
    EXPECT_EQ(start + must(node->log->skim(start, Lsn::max(), bytes, omits)), node_.log->end());
    EXPECT_TRUE(bytes.contains(value_of(0, 'a')) && bytes.contains(value_of(0, 'c')));
    EXPECT_EQ(bytes.contains(Bytes(100, 'b')), node == &node_);
  }
}

TEST_F(Logged, ADamagedRecordIsNeverServedAndItsPageIsMendedInPlace) {
  TestStorage standby(kOnlyAskedCheckpoints);
  put(kVictim, value_of(0, 'a'));
  put(kVictim + 1, value_of(1, 'b'));
  const auto expected = contents();
  standby.follow(node_);
  standby.catch_up_with(node_);
  standby.stop_following();
  checkpoint(node_);
  const Path segment = node_.dir.path() / "log" / "0000000000000000.log";
  must(must(File::open(segment, {.write = true})).write_at(must(read_file(segment)).find("aaaa"), "!"));
  restart();
  EXPECT_TRUE(fails_with(node_.cache->pin(kVictim), ErrorCode::kCorrupt));
  standby.follow(node_);
  must(node_.cache->mend_in_place(kVictim, standby.cache->source(), {}));
  standby.stop_following();
  checkpoint(node_);
  restart();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Logged, AnEditedPageIsWholeOnceItsKeptFileIsPutBack) {
  put(kVictim, value_of(0, 'a'));
  checkpoint(node_);
  std::mt19937_64 random(1);
  touch_pages(*node_.cache, random, {kVictim, 1}, 1);
  KeptFiles& kept = node_.control->kept().files();
  while (!kept.ending_at(victim().position)->kept) {
    for (int i = 0; i < 32; ++i) put(kVictim + 1, value_of(1, 'b'));
    CHECK(node_.log->saved().wait(node_.log->end()));
    must(node_.cache->parts().checkpointer.move_redo_pointer({}));
    node_.log->retention().set_archived(node_.log->end());
    sleep_for(10ms);
  }
  ASSERT_TRUE(victim().logged);
  const auto expected = contents();
  const Path file = kept.folder() / kept.ending_at(victim().position)->name();
  node_.crash();
  must(rename_file(file, node_.dir.path() / "away"));
  restart();
  EXPECT_TRUE(fails_with(node_.cache->checkpoint(), ErrorCode::kCorrupt));
  must(rename_file(node_.dir.path() / "away", file));
  restart();
  ASSERT_TRUE(node_.cache->pin(kVictim));
  EXPECT_EQ(contents(), expected);
}

TEST_F(Logged, ARecordThatAResyncAffirmsIsKeptInAFolderThatKeptNone) {
  put(kVictim, value_of(0, 'a'));
  checkpoint(node_);
  const Lsn position = victim().position;
  node_.close();
  must(remove_file(node_.dir.path() / data_folder::kLog / data_folder::kKeepsRecords));
  const auto control = must(Control::open(node_.dir.path()));
  const auto files = must(PageFiles::open(*control, control->state().page_count));
  must(files->affirm(kVictim, position));
  must(Log::restart_closed(*control, Lsn(kGiB), control->state().history));
  const AlignedBuffer page(kPageBytes);
  must(files->read(std::array{PageBuffer{kVictim, page.data()}}));
  EXPECT_TRUE(page_is_intact(kVictim, page.data()));
}

TEST_F(Logged, PlacesOfOlderCopiesAreGivenBack) {
  for (std::uint64_t page = 0; page < kAll.count; ++page) must(start_page(*node_.cache, PageId{page}, "old"));
  checkpoint(node_);
  const std::uint64_t before = files_of(node_).occupied_bytes();
  fill('a');
  const auto expected = contents();
  checkpoint(node_);
  while (files_of(node_).occupied_bytes() > before - kAll.count * kPageBytes / 8 * 7) sleep_for(1ms);
  restart();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Logged, NewValuesTakeNoPlacesButAPageAmongThemDoes) {
  const std::uint64_t before = files_of(node_).occupied_bytes();
  fill('a');
  EXPECT_EQ(files_of(node_).occupied_bytes(), before);
  const PageId next{kAll.count};
  put(next, value_of(0, 'a'));
  ASSERT_GT(files_of(node_).page_count(), number_of(next) + 40);
  ASSERT_TRUE(files_of(node_).may_lack_place(next + 40, {}));
  (void)must(node_.cache->pin_new(next + 40));
  EXPECT_GE(files_of(node_).occupied_bytes(), before + kPageBytes);
  EXPECT_FALSE(files_of(node_).may_lack_place(next + 40, {}));
}

TEST_F(Logged, APageTakesItsPlaceFromAValueThatARestartFoundBlank) {
  fill('a');
  CHECK(node_.log->saved().wait(node_.log->end()));
  must(files_of(node_).sync());  // The files' growth is durable, and no value's version is.
  restart();
  checkpoint(node_);
  ASSERT_TRUE(victim().logged);
  const std::uint64_t before = files_of(node_).occupied_bytes();
  (void)must(node_.cache->pin_new(kVictim));
  EXPECT_GE(files_of(node_).occupied_bytes(), before + kPageBytes);
}

TEST_F(Logged, APlaceThatIsBeingWrittenIsNotGivenBack) {
  fill('a');
  checkpoint(node_);
  std::mt19937_64 random(1);
  touch_pages(*node_.cache, random, {kVictim, 1}, 1);
  const auto expected = contents();
  {
    const ArmedFault meanwhile("pages.before_versions",
                               [&] { return files_of(node_).give_back_places(kAll); });
    checkpoint(node_);
  }
  restart();
  EXPECT_EQ(contents(), expected);
}

TEST(StoredVersion, NoNumberOfFallsPassesForAMark) {
  using namespace stored_version;
  for (std::uint64_t falls = 0; falls < 128; ++falls) {
    const Lsn stored(falls * kOneFall + 500);
    for (const Lsn position : {Lsn(400), Lsn(600)}) {
      for (const std::uint64_t mark : {std::uint64_t{0}, kHoleMark, kLoggedMark}) {
        const Lsn next = succeed(stored, position + mark);
        ASSERT_EQ(position_in(next), position);
        ASSERT_EQ(is_hole(next), mark == kHoleMark);
        ASSERT_EQ(is_logged(next), mark == kLoggedMark);
        ASSERT_EQ(falls_of(next) > 0, falls > 0 || position < Lsn(500));
      }
    }
  }
}

}  // namespace
}  // namespace tideline
