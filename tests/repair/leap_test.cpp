// A standby leaps over the log that it missed, and takes the pages that changed from its primary.
#include "repair/leap.h"

#include "log/old_log.h"
#include "pages/gap_fill.h"
#include "pages/parts.h"
#include "pages/patches.h"
#include "repair/missed_log.h"
#include "repair/spread_pages.h"
#include "runtime/fault.h"
#include "runtime/promise.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageRange kEveryPage{PageId{0}, 600};
constexpr PageRange kMoving{PageId{0}, 400};
constexpr PageId kMoved{7};

class OpenFolder final : public DataFolder {
 public:
  explicit OpenFolder(TestStorage& storage) : storage_(storage) {}
  Control& control() const override { return *storage_.control; }
  bool has_log() const override { return true; }
  Log& log() const override { return *storage_.log; }
  Result<> open_log() override { return {}; }
  void close_log() override {}
  Result<> reshaping(const std::function<Result<>()>& work) override { return work(); }

 private:
  TestStorage& storage_;
};

// Its list also names a page that its successor finds unchanged, as one with a change that is never saved.
class ListsOneMore final : public PageSource {
 public:
  explicit ListsOneMore(PageSource& source) : source_(source) {}
  Result<CopyStart> begin(Lsn at_least) override { return source_.begin(at_least); }
  Result<std::vector<PageRange>> changed_since(Lsn /*since*/) override {
    return std::vector{PageRange{kMoving.first, kMoving.count + 1}};
  }
  Result<Lsn> read(std::span<const PageId> /*pages*/, ByteSpan /*into*/) override {
    return fail(ErrorCode::kUnavailable, "it has crashed");
  }
  Result<std::vector<Digest>> digest(PageRange range) override { return source_.digest(range); }

 private:
  PageSource& source_;
};

// Its first edits come so often that the rest would take longer than the pages.
class DenseLog final : public MissedLog {
 public:
  explicit DenseLog(std::unique_ptr<MissedLog> log) : log_(std::move(log)) {}
  Lsn from() const override { return log_->from(); }
  Lsn to() const override { return log_->to(); }
  Result<> read(const Take& take, const std::stop_token& stop) override {
    return log_->read(
        [&](std::span<const Bytes> lists) {
          return lists.empty() ? Result<>() : take(std::vector<Bytes>(30, lists.front()));
        },
        stop);
  }
  void release(const std::stop_token& stop) override { log_->release(stop); }

 private:
  std::unique_ptr<MissedLog> log_;
};

class Leaping : public testing::Test {
 protected:
  // Every page has a patch, unless fewer are named. Most change again in the gap, in the same places.
  explicit Leaping(bool reserves_log = false, PageRange patched = kEveryPage) {
    primary_.lead();
    node_.follow(primary_);
    change(kEveryPage);
    node_.catch_up_with(primary_);
    must(node_.cache->checkpoint());
    change(patched);
    await_redo(node_, primary_.log->end());
    node_.close();
    change(kMoving);
    node_.open_log();
    CHECK(!node_.control->state().patches.empty());
    if (reserves_log) {
      missed_ = must(reserve_missed_log(*node_.control, *node_.log, primary_.log->end(),
                                        std::bind_front(&Leaping::ask, this), {}));
    }
    OpenFolder folder(node_);
    must(leap(folder, primary_.log->end()));
    node_.open_cache();
  }

  void change(PageRange range) {
    touch_pages(*primary_.cache, random_, range, static_cast<int>(range.count) * 8);
    CHECK(primary_.log->saved().wait(primary_.log->end()));
  }

  Result<std::uint64_t> fill(const std::stop_token& stop = {}) {
    return fill_gap(*node_.control, *node_.cache, primary_.cache->source(), Lsn::max, stop);
  }

  Result<Bytes> ask(ByteView request, const std::stop_token& /*stop*/) {
    if (++requests_ == answer_to_lose_) return Bytes();
    return answer_about_missed_log(*primary_.log, request, [](std::optional<Lsn>) { return Result<>(); });
  }

  // Gives the bytes that were copied all the same.
  std::uint64_t fill_with_edits() {
    return must(fill_gap(*node_.control, *node_.cache, primary_.cache->source(), Lsn::max, {},
                         {.after_listing = [this](std::span<const PageRange> changed) {
                           spared_ = take_missed_edits(*node_.cache, changed, *missed_, {});
                           missed_.reset();  // It must not outlive the control file, which a crash closes.
                         }}));
  }

  // Readers then get copies, and nobody else does.
  Task supply_readers() {
    return start_task("filler", [this](const std::stop_token& stop) {
      const ArmedFault held("gap.batch", [] { return fail(ErrorCode::kDiskFull, "held back"); });
      const ArmedFault open("gap.before_sync", [] { return fail(ErrorCode::kIo, "held back"); });
      (void)fill(stop);
    });
  }

  void expect_the_primarys_pages() {
    node_.follow(primary_);
    node_.catch_up_with(primary_);
    EXPECT_EQ(contents_of(*node_.cache, kEveryPage.count), contents_of(*primary_.cache, kEveryPage.count));
  }

  std::mt19937_64 random_{1};
  TestStorage primary_;
  TestStorage node_{patching(16 * kMiB)};
  std::unique_ptr<MissedLog> missed_;
  std::atomic<int> requests_ = 0;
  int answer_to_lose_ = 0;
  Result<std::uint64_t> spared_;
};

class LeapingWithEdits : public Leaping {
 protected:
  LeapingWithEdits() : Leaping(true) {}
};

TEST_F(Leaping, ReadersGetEveryPageBeforeTheNodeIsWhole) {
  const Task filler = supply_readers();
  change(kMoving);
  expect_the_primarys_pages();
  EXPECT_TRUE(node_.control->state().gap_from);
}

TEST_F(Leaping, OnlyThePagesThatChangedAreCopiedAndTheOthersKeepTheirPatches) {
  EXPECT_LE(must(fill()), kMoving.count * kPageBytes);
  EXPECT_FALSE(node_.control->state().gap_from);
  node_.crash();
  expect_the_primarys_pages();
}

TEST_F(LeapingWithEdits, TheMissedEditsGoBetweenThePatchesAndTheLiveOnesInPlaceOfCopies) {
  change(kMoving);
  node_.follow(primary_);
  node_.catch_up_with(primary_);
  EXPECT_LT(fill_with_edits(), kMoving.count / 10 * kPageBytes);
  EXPECT_GT(must(spared_), kMoving.count * 9 / 10);
  EXPECT_FALSE(node_.control->state().gap_from);
  node_.crash();
  expect_the_primarys_pages();
}

TEST_F(LeapingWithEdits, WithoutOneSliceOfTheMissedLogEveryPageIsCopied) {
  answer_to_lose_ = 3;
  EXPECT_GT(fill_with_edits(), kMoving.count * 9 / 10 * kPageBytes);
  EXPECT_TRUE(fails_with(spared_, ErrorCode::kUnavailable));
  expect_the_primarys_pages();
}

TEST_F(LeapingWithEdits, PagesAreCopiedOnceTheirEditsProveSlower) {
  missed_ = std::make_unique<DenseLog>(std::move(missed_));
  EXPECT_GT(fill_with_edits(), kMoving.count * 9 / 10 * kPageBytes);
  ASSERT_FALSE(spared_);
  EXPECT_TRUE(spared_.error().message.contains("less time")) << spared_.error().message;
  expect_the_primarys_pages();
}

TEST_F(LeapingWithEdits, LargeValuesAreNoReasonToTakeTheEdits) {
  const auto as_if_most_were_values = [this](std::span<const PageRange> changed) {
    node_.cache->parts().base.gap()->note_tree_pages(1);
    spared_ = take_missed_edits(*node_.cache, changed, *missed_, {});
  };
  must(fill_gap(*node_.control, *node_.cache, primary_.cache->source(), Lsn::max, {},
                {.after_listing = as_if_most_were_values}));
  EXPECT_EQ(must(spared_), 0U);
}

class LeapingOverUnpatchedPages : public Leaping {
 protected:
  LeapingOverUnpatchedPages() : Leaping(true, {PageId{kMoving.count}, kEveryPage.count - kMoving.count}) {}
};

TEST_F(LeapingOverUnpatchedPages, ACheckpointThatWasUnderWayKeepsTheMissedEdits) {
  {
    const ArmedFault meanwhile("checkpoint.planned", [this, asker = std::this_thread::get_id()] {
      if (std::this_thread::get_id() == asker && missed_) fill_with_edits();
      return Result<>();
    });
    must(node_.cache->checkpoint());
  }
  EXPECT_GT(must(spared_), kMoving.count * 9 / 10);
  EXPECT_FALSE(node_.control->state().gap_from);
  node_.crash();
  expect_the_primarys_pages();
}

TEST_F(Leaping, NobodyReadsACopyBeforeReplayHasPassedIt) {
  change({kMoved, 1});
  const Task filler = supply_readers();
  const Promise<Lsn> replayed_then;
  const Task reader = start_task("reader", [&](const std::stop_token&) {
    const PagePin pin = must(node_.cache->pin(kMoved));
    replayed_then.keep(node_.cache->applied());
  });
  while (!node_.cache->holds(kMoved)) sleep_for(1ms);
  EXPECT_FALSE(replayed_then.wait_until(now() + 100ms));
  node_.follow(primary_);
  EXPECT_EQ(replayed_then.get(), primary_.log->end());
}

TEST_F(Leaping, ACopyThatACrashToreIsCopiedAgain) {
  {
    const ArmedFault crash("gap.before_whole", [] { return fail(ErrorCode::kIo, "it crashes"); });
    ASSERT_FALSE(fill());
  }
  node_.close();
  damage_page_on_disk(node_, kMoved);
  node_.open();
  must(fill());
  expect_the_primarys_pages();
}

TEST_F(Leaping, TheNextPrimaryFillsTheGapThoughItsListIsShorter) {
  ListsOneMore former(primary_.cache->source());
  ASSERT_FALSE(fill_gap(*node_.control, *node_.cache, former, Lsn::max, {}));
  ASSERT_TRUE(fill());
  expect_the_primarys_pages();
}

// They would undo changes of the gap, if a later write of the page tore.
TEST_F(Leaping, AWholeNodeHasNoOlderEditsOfACopiedPage) {
  const Lsn gap_from = node_.control->state().gap_from.value_or(Lsn());
  {
    const Task filler = supply_readers();
    expect_the_primarys_pages();
  }
  must(fill());
  node_.close();
  node_.open_log();
  std::vector<PageId> patched;
  must(add_patched_pages(*node_.control, patched));
  for (const PageRange& changed : must(primary_.cache->source().changed_since(gap_from))) {
    for (const PageId page : patched)
      EXPECT_TRUE(page < changed.first || page >= changed.first + changed.count) << number_of(page);
  }
}

// Every page is a large value. The node has kept the first of each, and misses the second.
class LeapingOverValues : public testing::Test {
 protected:
  static constexpr PageRange kValues{PageId{0}, 2000};
  static constexpr PageOptions kOnlyAskedCheckpoints{.cache_bytes = 64 * kMiB, .redo_time = 24h};

  LeapingOverValues() {
    primary_.lead();
    node_.follow(primary_);
    put(kValues, 'a');
    node_.catch_up_with(primary_);
    must(node_.cache->checkpoint());
    node_.close();
    touch_pages(*primary_.cache, random_, {PageId{kValues.count}, 100}, 100'000);
    put(kValues, 'b');
    touch_pages(*primary_.cache, random_, {PageId{kValues.count}, 100}, 1000);
    CHECK(primary_.log->saved().wait(primary_.log->end()));
    must(primary_.cache->checkpoint());
    node_.open_log();
    OpenFolder folder(node_);
    must(leap(folder, primary_.log->end()));
    node_.open_cache();
  }

  void put(PageRange range, char filler) const {
    for (PageId id = range.first; id < range.first + range.count; id = id + 1) {
      const PagePin pin = must(primary_.cache->pin_new_value(id));
      const WriteLatch page(pin);
      Change change(*primary_.cache);
      change.clear(page);
      change.write(page, 0, kLargeValueMark + fmt::format("{};", number_of(id)) + Bytes(7000, filler));
      change.commit();
    }
    CHECK(primary_.log->saved().wait(primary_.log->end()));
  }

  Result<std::uint64_t> fill(const FillAids& aids = {}) {
    return fill_gap(*node_.control, *node_.cache, primary_.cache->source(), Lsn::max, {}, aids);
  }

  [[nodiscard]] bool is_logged(PageId page) const {
    return must(node_.cache->parts().files->version_of(page)).logged;
  }

  void expect_the_primarys_pages_after_a_crash() {
    node_.crash();
    node_.follow(primary_);
    node_.catch_up_with(primary_);
    EXPECT_EQ(contents_of(*node_.cache, kValues.count + 100),
              contents_of(*primary_.cache, kValues.count + 100));
  }

  static constexpr PageId kLast{kValues.count - 1};
  std::mt19937_64 random_{1};
  TestStorage primary_{kOnlyAskedCheckpoints};
  TestStorage node_{kOnlyAskedCheckpoints};
};

TEST_F(LeapingOverValues, TheyStayLoggedAndACrashDoesNotHaveThemFetchedAgain) {
  {
    const ArmedFault crash("gap.before_sync", [] { return fail(ErrorCode::kIo, "it crashes"); });
    ASSERT_FALSE(fill());
  }
  const std::uint64_t first = node_.cache->parts().gap_copies->bytes_copied();
  EXPECT_TRUE(is_logged(kLast));
  must(node_.cache->checkpoint());
  node_.crash();
  EXPECT_LT(must(fill()), first);
  EXPECT_TRUE(is_logged(kLast));
  expect_the_primarys_pages_after_a_crash();
}

TEST_F(LeapingOverValues, OneThatWasEditedAtItsSourceComesAsAPage) {
  touch_pages(*primary_.cache, random_, {kLast, 1}, 1);
  node_.follow(primary_);
  node_.catch_up_with(primary_);
  must(fill());
  EXPECT_FALSE(is_logged(kLast));
  expect_the_primarys_pages_after_a_crash();
}

TEST_F(LeapingOverValues, OneThatChangesWhileItsRecordIsOnItsWayKeepsThatChange) {
  node_.follow(primary_);
  std::once_flag once;
  const ArmedFault meanwhile("gap.pack_written", [&] {
    std::call_once(once, [&] {
      touch_pages(*primary_.cache, random_, {PageId{kValues.count - 20}, 10}, 30);
      put({PageId{kValues.count - 10}, 10}, 'c');
      node_.catch_up_with(primary_);
    });
    return Result<>();
  });
  must(fill());
  must(node_.cache->checkpoint());  // Or the crash would have replay repeat those changes.
  expect_the_primarys_pages_after_a_crash();
}

TEST_F(LeapingOverValues, AStandbyThatHasGoneOnToAnotherHistoryIsPassedOver) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(primary_);
  standby.catch_up_with(primary_);
  const std::array<PageSource*, 1> standbys{&standby.cache->source()};
  SpreadPages pages(standbys, primary_.cache->source(), primary_.log->history());
  pages.trust_standbys();
  must(pages.begin(primary_.log->end()));
  standby.lead();
  touch_pages(*standby.cache, random_, kValues, 100);
  must(fill({.choose_source = [&]() -> PageSource& { return pages; }}));
  expect_the_primarys_pages_after_a_crash();
}

TEST(OldLog, IsReadAfterTheLogHasRestartedAndFilledNewSegments) {
  TestStorage node;
  node.lead();
  std::mt19937_64 random(1);
  while (node.log->end() < Lsn(8 * kMiB)) change_pages(*node.cache, random, kEveryPage, 100);
  node.close();
  node.open_log();
  const Lsn end = node.log->end();
  Bytes expected(end.offset(), '\0');
  must(node.log->read_raw(Lsn(), expected));
  const auto old = must(OldLog::open(*node.control, node.log->history(), Lsn(), end));
  must(node.log->restart_at(end + kGiB, node.log->history()));
  while (node.log->end() < end + kGiB + 8 * kMiB) node.log->append(RecordKind::kCommit, Bytes(50'000, 'x'));

  Bytes found;
  for (Bytes piece(kMiB, '\0'); found.size() < expected.size();) {
    const std::size_t size = must(old->read(Lsn(found.size()), end, piece));
    ASSERT_GT(size, 0U);
    found.append(piece, 0, size);
  }
  EXPECT_TRUE(found == expected);
}

class LeapChoice : public testing::Test {
 protected:
  static constexpr Lsn kEnd{kGiB};
  const History history_ = History().branch({1, 1}, Lsn());
  RepairFacts facts_{.state = {.history = history_, .redo = kEnd, .ceiling = kEnd, .page_count = 1 << 28},
                     .log_end = kEnd,
                     .primary = {.history = history_,
                                 .log_end = kEnd + 4 * kGiB,
                                 .saved = kEnd + 4 * kGiB,
                                 .needed_by_others = kEnd + 3 * kGiB,
                                 .archived = kEnd + 3 * kGiB}};
};

TEST_F(LeapChoice, ItGoesAsFarAsEveryOtherMemberHasCome) {
  EXPECT_EQ(leap_target(facts_, kEnd + (4 * kGiB - kMiB)), kEnd + (4 * kGiB - kMiB));
  facts_.primary.needed_by_others = kEnd + kMiB;
  EXPECT_EQ(leap_target(facts_, kEnd + kMiB), std::nullopt);
}

TEST_F(LeapChoice, ItDropsNoLogThatIsNeededAndDoesNotPassAnArchiveThatIsStuck) {
  facts_.primary.archived = facts_.primary.needed_by_others = kEnd + kGiB;
  EXPECT_EQ(leap_target(facts_, facts_.primary.saved), kEnd + kGiB);
  facts_.primary.archived = facts_.primary.saved;
  facts_.primary.needed_by_others = Lsn(kEnd.offset() - 1);
  EXPECT_EQ(leap_target(facts_, facts_.primary.saved), std::nullopt);
}

TEST_F(LeapChoice, APrimaryThatWaitsForThisNodeGetsItsFlushFirst) {
  facts_.primary.starved = true;
  EXPECT_EQ(leap_target(facts_, facts_.primary.saved), std::nullopt);
}

TEST_F(LeapChoice, AnOpenCacheIsGivenUpOnlyAfterALongerAbsence) {
  facts_.primary.archived = facts_.primary.needed_by_others = kEnd + 256 * kMiB;
  EXPECT_EQ(leap_target(facts_, kEnd + 256 * kMiB), kEnd + 256 * kMiB);
  EXPECT_EQ(leap_target(facts_, kEnd + 256 * kMiB, Leaper::kRunning), std::nullopt);
  EXPECT_EQ(leap_target(facts_, kEnd + 512 * kMiB, Leaper::kRunning), kEnd + 512 * kMiB);
}

TEST_F(Leaping, HoweverLongTheAbsenceOnlyThePagesMustFitTheDisk) {
  const auto room_for = [&](std::uint64_t skipped, std::uint64_t primarys_bytes) {
    return require_room_to_leap(*node_.control, Lsn(skipped), 10 * kGiB,
                                [=] { return Result<std::uint64_t>(primarys_bytes / kPageBytes); });
  };
  EXPECT_TRUE(room_for(10 * kGiB, 2000 * kGiB));
  EXPECT_TRUE(room_for(2000 * kGiB, 10 * kGiB + kEveryPage.count * kPageBytes));
  EXPECT_TRUE(fails_with(room_for(11 * kGiB, 11 * kGiB), ErrorCode::kDiskFull));
}

}  // namespace
}  // namespace tideline
