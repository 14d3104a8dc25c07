#include "repair/rewind.h"
#include "base/checksum.h"
#include "pages/patches.h"
#include "pages/vacant.h"
#include "repair/damaged_pages.h"
#include "repair/diverged_log.h"
#include "repair/executor.h"
#include "repair/spread_pages.h"
#include "runtime/holes.h"
#include "support/fuzz.h"

#include "runtime/fault.h"
#include "support/page_load.h"
#include "txn/summary.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPages = 2000;

class TestFolder final : public DataFolder {
 public:
  explicit TestFolder(TestStorage& storage) : storage_(storage) {}
  Control& control() const override { return *storage_.control; }
  bool has_log() const override { return storage_.log != nullptr; }
  Log& log() const override { return *storage_.log; }
  Result<> open_log() override {
    if (!has_log()) storage_.log = TRY(Log::open(control(), {.buffer_bytes = 4 * kMiB}));
    return {};
  }
  void close_log() override {
    discarded_rows.await_listing();
    storage_.log.reset();
  }
  Result<> reshaping(const std::function<Result<>()>& work) override { return work(); }

 private:
  TestStorage& storage_;
};

Result<RewindPlan> rewind(TestStorage& node, PageSource& source, CopyProgress& progress) {
  TestFolder folder(node);
  return rewind(folder, source, progress, {});
}

Result<bool> catch_up_by_pages(TestStorage& node, PageSource& source, Lsn log_from, CopyProgress& progress,
                               std::uint64_t by_log = kGiB) {
  TestFolder folder(node);
  return catch_up_by_pages(folder, source, {.log_from = log_from, .costs = {.by_log = by_log}}, progress, {});
}

struct Circumstances {
  ResyncCause resync = ResyncCause::kNone;
  bool starved = false;
  Duration mark_interval = 2s;
  std::uint64_t rollback_timeline = 0;
};

Result<> repair(TestStorage& node, TestStorage& primary, CopyProgress& progress,
                Circumstances circumstances) {
  TestFolder folder(node);
  Log& log = *primary.log;
  const PrimaryFacts given{.history = log.history(),
                           .log_end = log.end(),
                           .saved = log.saved().get(),
                           .starved = circumstances.starved};
  RepairFacts facts{.state = node.control->state(),
                    .log_end = node.log ? std::optional(node.log->end()) : std::nullopt,
                    .primary = given,
                    .resync = circumstances.resync};
  if (circumstances.rollback_timeline != 0)
    facts.breaks.add({.kind = Break::Kind::kRollback, .timeline = {circumstances.rollback_timeline}});
  const RepairPlan plan = plan_repair(facts);
  Repair steps(folder, given, plan, progress, circumstances.mark_interval);
  TRY(steps.prepare_log([] {}, {}));
  TRY(steps.copy_pages(primary.cache->source(), {}));
  TRY(steps.finish());
  const bool resync_follows = plan.pages == PagesToCopy::kDiverged && facts.resync == ResyncCause::kAsked;
  return resync_follows ? repair(node, primary, progress, circumstances) : Result<>();
}

// The old primary runs on alone, far enough to write diverged pages, while its standby takes over.
class Rewind : public testing::Test {
 protected:
  void diverge(PageRange diverged = {PageId{500}, 1500}, int records = 3000) {
    old_.lead();
    next_.follow(old_);
    change_pages(*old_.cache, random_, {PageId{0}, 1000}, 3000);
    next_.catch_up_with(old_);
    next_.stop_following();
    old_.stop_saving();
    fork_ = old_.log->end();
    change_pages(*old_.cache, random_, diverged, records);
    Bytes note;
    CommitPayload{wall_now(), 42, "a payment"}.encode(note);
    old_.log->append(RecordKind::kCommit, note);
    old_.close();
    old_.open_log();
    next_.lead();
    change_pages(*next_.cache, random_, {PageId{0}, 1200}, records_of_next_);
  }

  Result<RewindPlan> rewind_from(TestStorage& source) {
    return rewind(old_, source.cache->source(), progress_);
  }

  Result<> resync(CopyProgress& progress) {
    return repair(old_, next_, progress, {.resync = ResyncCause::kAsked});
  }

  void be_long_absent() {
    while (next_.log->end() < fork_ + 24 * kMiB) change_pages(*next_.cache, random_, {PageId{0}, 1200}, 1000);
    ASSERT_TRUE(next_.log->saved().wait(next_.log->end()));
  }

  Result<bool> catch_up(Lsn log_from) {
    return catch_up_by_pages(old_, next_.cache->source(), log_from, progress_);
  }

  void expect_it_rejoins(TestStorage& primary) {
    change_pages(*primary.cache, random_, {PageId{0}, kPages}, 500);
    old_.crash();
    EXPECT_FALSE(needs_rewind(old_.control->state(), primary.log->history()));
    old_.follow(primary);
    old_.catch_up_with(primary);
    EXPECT_TRUE(old_.replayer->consistent());
    EXPECT_EQ(contents_of(*old_.cache, kPages), contents_of(*primary.cache, kPages));
    old_.stop_following();
  }

  int records_of_next_ = 3000;
  std::mt19937_64 random_{1};
  TestStorage next_;
  TestStorage old_{{.cache_bytes = 2 * kMiB, .redo_time = 24h}};
  CopyProgress progress_;
  Lsn fork_;
};

TEST_F(Rewind, CopiesOnlyDivergedPagesAndEndsEqual) {
  diverge();
  ASSERT_TRUE(needs_rewind(old_.control->state(), next_.log->history()));
  const RewindPlan plan = must(rewind_from(next_));
  EXPECT_EQ(plan.fork, fork_);
  EXPECT_GE(plan.pages.front(), PageId{500});
  EXPECT_GT(progress_.bytes_copied, 0);
  EXPECT_EQ(old_.log->end(), fork_);

  old_.open_cache();
  old_.log->saved().raise(fork_);
  ASSERT_TRUE(old_.replayer->replayed().wait(fork_));
  EXPECT_FALSE(old_.replayer->consistent());
  expect_it_rejoins(next_);

  const Discarded discarded = must(read_discarded(old_.dir.path()));
  ASSERT_EQ(discarded.commits.size(), 1);
  EXPECT_EQ(discarded.commits[0].summary, "a payment");
}

TEST_F(Rewind, ADivergenceThatFitsTheCacheCostsNoCopy) {
  diverge({PageId{0}, 20}, 100);
  EXPECT_TRUE(must(rewind_from(next_)).pages.empty());
  expect_it_rejoins(next_);
}

TEST_F(Rewind, IgnoresOtherProgramsFiles) {
  diverge();
  const ArmedFault litter("rewind.batch_copied", [&] {
    (void)remove_file(old_.dir.path() / "pages" / "stray");
    return replace_file(old_.dir.path() / "pages" / "stray", "half a fi");
  });
  must(rewind_from(next_));
  expect_it_rejoins(next_);
}

TEST_F(Rewind, IsMarkedBeforeItCopiesAndSyncsBeforeItCuts) {
  diverge();
  static thread_local int syncs = 0;
  const ArmedFault count("file.sync", []() -> Result<> { return ++syncs, Result<>(); });
  const ArmedFault copied("rewind.before_sync", [&]() -> Result<> {
    EXPECT_EQ(old_.control->state().condition, Condition::kRewinding);
    syncs = 0;
    return {};
  });
  const ArmedFault cut("rewind.before_cut", []() -> Result<> {
    EXPECT_GT(syncs, 0);
    return {};
  });
  must(rewind_from(next_));
}

class InterruptedRewind : public Rewind, public testing::WithParamInterface<const char*> {};

TEST_P(InterruptedRewind, FinishesFromALaterPrimary) {
  diverge();
  {
    const ArmedFault stop(GetParam(), []() -> Result<> { return fail(ErrorCode::kIo, "stopped here"); });
    ASSERT_FALSE(rewind_from(next_));
  }
  old_.close();
  old_.open_log();
  next_.crash();
  next_.lead();
  if (needs_rewind(old_.control->state(), next_.log->history())) must(rewind_from(next_));
  expect_it_rejoins(next_);
}

INSTANTIATE_TEST_SUITE_P(EachStep, InterruptedRewind,
                         testing::Values("rewind.planned", "rewind.marked", "rewind.batch_copied",
                                         "rewind.before_sync", "rewind.before_cut", "rewind.finished"));

// Version 0.3.0 kept the list only in the reason, and so leaves a mending without the file.
TEST_F(Rewind, AMendingFinishesOnlyWithTheListThatBelongsToItsReason) {
  diverge();
  Control& control = *old_.control;
  const Path list = old_.dir.path() / "damaged-pages";
  const auto give_up_on = [&](PageId page) {
    mark_unusable(control, {ErrorCode::kCorrupt, describe_damage({&page, 1})}, {&page, 1});
    must(begin_mending(control, damaged_pages(control)));
    return must(read_file(list));
  };
  const Bytes earlier = give_up_on(PageId{3});
  const Bytes present = give_up_on(PageId{7});
  damage_page_on_disk(old_, PageId{7});
  must(remove_file(list));
  EXPECT_TRUE(fails_with(rewind_from(next_), ErrorCode::kNotFound));
  must(replace_file(list, earlier));
  EXPECT_TRUE(fails_with(rewind_from(next_), ErrorCode::kNotFound));
  EXPECT_EQ(control.state().condition, Condition::kRewinding);
  must(replace_file(list, present));
  EXPECT_EQ(must(rewind_from(next_)).pages.front(), PageId{7});
  expect_it_rejoins(next_);
}

TEST_F(Rewind, AMendingLongAfterARollbackIsNoResync) {
  old_.lead();
  const History history = old_.log->history();
  const PageId page{3};
  must(old_.control->update([](ControlState& state) { state.promised = {}; }));
  mark_unusable(*old_.control, {ErrorCode::kCorrupt, "damaged"}, {&page, 1});
  must(begin_mending(*old_.control, {&page, 1}));
  RepairFacts facts{
      .state = old_.control->state(), .log_end = old_.log->end(), .primary = {.history = history}};
  facts.breaks.add({.kind = Break::Kind::kLoss, .timeline = history.newest()});
  EXPECT_EQ(plan_repair(facts).pages, PagesToCopy::kDiverged);
}

TEST_F(Rewind, ACatchUpByPagesDropsNoLogThatOthersNeed) {
  diverge();
  must(rewind_from(next_));
  be_long_absent();
  EXPECT_TRUE(must(catch_up(fork_)));
  EXPECT_EQ(old_.log->start(), Lsn()) << "another member still needs the log";
  EXPECT_EQ(old_.log->end(), fork_);
  EXPECT_TRUE(must(catch_up(Lsn::max())));
  EXPECT_GT(old_.log->start(), fork_);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ACatchUpWithoutRoomForThePagesGoesByLog) {
  diverge();
  must(rewind_from(next_));
  change_pages(*next_.cache, random_, {PageId{5000}, 10}, 10);
  be_long_absent();
  const ArmedFault full("pages.disk_space", [] { return fail(ErrorCode::kDiskFull, "full"); });
  EXPECT_FALSE(must(catch_up(Lsn::max())));
  expect_it_rejoins(next_);
}

TEST_F(Rewind, AnInterruptedCatchUpByPagesIsFinishedByReplay) {
  diverge();
  must(rewind_from(next_));
  be_long_absent();
  for (const char* step : {"rewind.batch_copied", "catch_up.before_restart"}) {
    const ArmedFault stop(step, []() -> Result<> { return fail(ErrorCode::kIo, "stopped here"); });
    ASSERT_FALSE(catch_up(Lsn::max()));
    EXPECT_GT(old_.control->state().consistency_point, fork_ + 20 * kMiB);
  }
  expect_it_rejoins(next_);
}

class RewindWithPatches : public testing::Test {
 protected:
  RewindWithPatches() {
    old_.lead();
    next_.follow(old_);
    touch_pages(*old_.cache, random_, {PageId{0}, 1000}, 3000);
    next_.catch_up_with(old_);
    next_.stop_following();
  }

  void lose_the_old_primary() {
    await_redo(old_, old_.log->end());
    old_.close();
    old_.open_log();
    ASSERT_FALSE(old_.control->state().patches.empty());
    next_.lead();
  }

  void expect_it_rejoins() {
    EXPECT_TRUE(old_.control->state().patches.empty());
    old_.crash();
    old_.follow(next_);
    old_.catch_up_with(next_);
    EXPECT_EQ(contents_of(*old_.cache, kPages), contents_of(*next_.cache, kPages));
    old_.stop_following();
  }

  std::mt19937_64 random_{2};
  TestStorage next_;
  TestStorage old_{patching(64 * kMiB)};
  CopyProgress progress_;
};

TEST_F(RewindWithPatches, CatchingUpByPagesCopiesThosePatchedTooThoughTheyChangedNoMore) {
  lose_the_old_primary();
  while (next_.log->end() < old_.log->end() + 24 * kMiB)
    change_pages(*next_.cache, random_, {PageId{1500}, 100}, 1000);
  ASSERT_TRUE(next_.log->saved().wait(next_.log->end()));
  must(old_.log->adopt(next_.log->history()));
  EXPECT_TRUE(must(catch_up_by_pages(old_, next_.cache->source(), Lsn::max(), progress_)));
  expect_it_rejoins();
}

TEST_F(RewindWithPatches, PagesThatWereMergedBesideADamagedOneAreNotDamaged) {
  lose_the_old_primary();
  std::vector<PageId> patched;
  must(add_patched_pages(*old_.control, patched));
  ASSERT_GT(patched.size(), 2 * kMostPagesMended);
  patched.resize(2 * kMostPagesMended);
  const AlignedBuffer copies(patched.size() * kPageBytes);
  must(next_.cache->source().read(patched, copies.span()));
  {
    const auto files = must(PageFiles::open(*old_.control, 0));
    must(files->grow(kPages));
    for (const PageId page : patched) must(files->positions().record(page, Lsn()));
    must(files->sync());
  }
  {
    // It ends before their versions are stored.
    const auto files = must(PageFiles::open(old_.dir.path(), 0));
    for (std::size_t i = 0; i < patched.size(); ++i) {
      const PageBuffer page{patched[i], copies.data() + i * kPageBytes};
      must(files->write({&page, 1}));
    }
  }
  mark_unusable(*old_.control, {ErrorCode::kCorrupt, "damaged"}, std::span(patched).first(1));
  EXPECT_EQ(must(survey_damage(*old_.control)), std::vector{patched.front()});
}

TEST_F(RewindWithPatches, CatchingUpByPagesSparesTheReplayOfLogThatItKeeps) {
  lose_the_old_primary();
  change_pages(*next_.cache, random_, {PageId{500}, 1000}, 1000);
  must(old_.log->adopt(next_.log->history()));
  const Lsn end = old_.log->end();
  EXPECT_FALSE(must(catch_up_by_pages(old_, next_.cache->source(), Lsn(), progress_, 1100 * kPageBytes)))
      << "the patched pages count too";
  EXPECT_TRUE(must(catch_up_by_pages(old_, next_.cache->source(), Lsn(), progress_)));
  EXPECT_EQ(old_.log->end(), end);
  EXPECT_EQ(old_.control->state().redo, end);
  expect_it_rejoins();
}

TEST_F(RewindWithPatches, AnAcceptedLossOfSavedChangesTakesTheirPatchesAway) {
  touch_pages(*old_.cache, random_, {PageId{500}, 1000}, 3000);
  lose_the_old_primary();
  must(rewind(old_, next_.cache->source(), progress_));
  expect_it_rejoins();
}

// Its log past the target edits no page, so no patch reaches past it. All before the log's end is deleted.
class IdleThroughARollback : public RewindWithPatches, public testing::WithParamInterface<bool> {};

TEST_P(IdleThroughARollback, LosesNothingThatItsPatchesHeld) {
  lose_the_old_primary();
  const Lsn end = old_.log->append(RecordKind::kRestorePoint, "after the target");
  ASSERT_TRUE(old_.log->flushed().wait(end));
  old_.close();
  must(must(Control::open(old_.dir.path()))->update([&](ControlState& state) {
    state.log_start = state.redo = state.ceiling = end;
  }));
  old_.open_log();
  ASSERT_TRUE(next_.log->saved().wait(next_.log->end()));
  must(repair(old_, next_, progress_,
              {.starved = GetParam(), .rollback_timeline = next_.log->history().newest().number}));
  expect_it_rejoins();
}

INSTANTIATE_TEST_SUITE_P(StarvedOrNot, IdleThroughARollback, testing::Bool());

TEST_F(RewindWithPatches, AResyncTakesThemAway) {
  lose_the_old_primary();
  old_.log.reset();
  must(repair(old_, next_, progress_, {}));
  expect_it_rejoins();
}

class RewindAfterRollback : public Rewind {
 protected:
  // The node has saved and written its changes, and deleted their log.
  void SetUp() override {
    diverge();
    const Lsn end = old_.log->end();
    old_.open_cache();
    old_.lead();
    must(old_.cache->checkpoint());
    old_.close();
    must(must(Control::open(old_.dir.path()))->update([&](ControlState& state) { state.log_start = end; }));
    old_.open_log();
    next_.crash();
    next_.lead();
  }

  Result<> follow(bool starved = false) {
    return repair(old_, next_, progress_,
                  {.starved = starved, .rollback_timeline = next_.log->history().newest().number});
  }
};

TEST_F(RewindAfterRollback, GoesByVersions) {
  // The first 500 did not change. Two of them were never written, and a page without a version is copied.
  const std::uint64_t most_pages = old_.control->state().page_count - 498;
  must(follow());
  EXPECT_LE(progress_.bytes_copied, most_pages * kPageBytes);
  expect_it_rejoins(next_);
}

TEST_F(RewindAfterRollback, StartsItsLogAnewForAStarvedPrimary) {
  must(follow(true));
  expect_it_rejoins(next_);
}

class RewindToAnIdlePrimary : public RewindAfterRollback {
 protected:
  RewindToAnIdlePrimary() { records_of_next_ = 0; }
};

// Otherwise a node that stops before its first segment takes its empty folder for a volume that is missing.
TEST_F(RewindToAnIdlePrimary, RestartsItsLogNoLaterThanItsConsistencyPoint) {
  const ArmedFault power_cut("rewind.finished", [] { return fail(ErrorCode::kIo, "no power"); });
  ASSERT_FALSE(follow());
  const ControlState state = old_.control->state();
  EXPECT_EQ(state.condition, Condition::kSound);
  EXPECT_LE(state.log_start, state.consistency_point);
}

TEST_F(RewindAfterRollback, CopiesAgainThePagesWhoseVersionsFellBeforeTheyWereSynced) {
  const Path file = old_.dir.path() / "pages/000000.pages";
  const Bytes before = must(read_file(file));
  {
    const ArmedFault power_cut("rewind.before_cut", [] { return fail(ErrorCode::kIo, "no power"); });
    ASSERT_FALSE(follow());
  }
  must(replace_file(file, before));
  must(follow());
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ResyncRepairsDamageAndCopiesOnlyWhatDiffers) {
  diverge();
  must(rewind_from(next_));
  expect_it_rejoins(next_);
  must(old_.cache->checkpoint());
  old_.close();
  damage_page_on_disk(old_, PageId{7});

  old_.control = must(Control::open(old_.dir.path()));
  CopyProgress repair;
  must(resync(repair));
  EXPECT_EQ(repair.bytes_copied, kPageBytes);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ForAStarvedPrimaryTheLogIsCutBeforeThePagesAreCopied) {
  diverge();
  const ArmedFault copying("rewind.batch_copied", [&]() -> Result<> {
    EXPECT_EQ(old_.log->history(), next_.log->history());
    EXPECT_EQ(old_.control->state().condition, Condition::kResyncing);
    return {};
  });
  must(repair(old_, next_, progress_, {.starved = true}));
  EXPECT_GT(progress_.bytes_copied, 0);
  EXPECT_EQ(must(read_discarded(old_.dir.path())).commits.size(), 1);
  expect_it_rejoins(next_);
}

class InterruptedAfterItsCut : public Rewind {
 protected:
  void SetUp() override {
    diverge();
    {
      // The primary's writer meets this fault too, and any other error would end the process.
      const ArmedFault stop("pages.write", [] { return fail(ErrorCode::kDiskFull, "stopped here"); });
      ASSERT_FALSE(repair(old_, next_, progress_, {.starved = true}));
    }
    old_.close();
    old_.open_log();
    next_.crash();
    next_.lead();
  }

  // Gives whether that took a resync.
  Result<bool> try_again(Circumstances circumstances = {}) {
    bool resynced = false;
    const ArmedFault watch("resync.marked", [&] { return resynced = true, Result<>(); });
    TRY(repair(old_, next_, progress_, circumstances));
    EXPECT_EQ(old_.control->state().unusable_because, "");
    expect_it_rejoins(next_);
    return resynced;
  }
};

TEST_F(InterruptedAfterItsCut, ARewindStaysOne) { EXPECT_FALSE(must(try_again())); }

TEST_F(InterruptedAfterItsCut, ItResyncsIfTheShardWasRolledBackSince) {
  EXPECT_TRUE(must(try_again({.rollback_timeline = next_.log->history().newest().number})));
}

TEST_F(InterruptedAfterItsCut, ItResyncsIfItsListIsLost) {
  must(remove_file(old_.dir.path() / "rewind-pages"));
  EXPECT_TRUE(fails_with(try_again(), ErrorCode::kUnavailable));
  EXPECT_TRUE(must(try_again()));
}

// Counts its reads, and fails from one of them on.
class Flaky final : public PageSource {
 public:
  Flaky(PageSource& source, int good_reads) : source_(source), good_reads_(good_reads) {}
  Result<CopyStart> begin(Lsn at_least) override { return source_.begin(at_least); }
  Result<std::vector<PageRange>> changed_since(Lsn since) override { return source_.changed_since(since); }
  Result<std::vector<Digest>> digest(PageRange range) override { return source_.digest(range); }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override {
    if (++reads > good_reads_) return fail(ErrorCode::kUnavailable, "gone");
    return source_.read(pages, into);
  }
  std::atomic<int> reads = 0;

 private:
  PageSource& source_;
  int good_reads_;
};

TEST_F(Rewind, DrawsOnThePrimaryOnlyOnceNoStandbyIsLeft) {
  diverge();
  Flaky first(next_.cache->source(), 0);
  Flaky second(next_.cache->source(), 1);
  Flaky primary(next_.cache->source(), 100);
  const std::array<PageSource*, 2> standbys{&first, &second};
  SpreadPages pages(standbys, primary, next_.log->history());
  const AlignedBuffer buffer(kPageBytes);
  const PageId page{1};
  must(pages.begin({}));
  must(pages.read({&page, 1}, buffer.span()));
  EXPECT_EQ(primary.reads, 0);
  must(rewind(old_, pages, progress_));
  EXPECT_EQ(first.reads, 1);
  EXPECT_GT(primary.reads, 0);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, AResyncThatDoubtsTheStandbysReadsOnlyThePrimary) {
  diverge();
  Flaky standby(next_.cache->source(), 100);
  const std::array<PageSource*, 1> standbys{&standby};
  SpreadPages pages(standbys, next_.cache->source(), next_.log->history());
  pages.prefer_primary();
  must(rewind(old_, pages, progress_));
  EXPECT_EQ(standby.reads, 0);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ResyncKeepsTheLogThatItSharesWithTheSource) {
  diverge();
  must(resync(progress_));
  old_.close();
  old_.open_log();
  EXPECT_EQ(old_.log->start(), Lsn());
  EXPECT_EQ(old_.log->end(), fork_);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ResyncKeepsNoSegmentWhoseHeaderWasDamagedWhileItWasOpen) {
  diverge();
  Bytes first(8, 0);
  must(old_.log->read_raw(Lsn(), first));
  must(must(File::open(old_.dir.path() / "log/0000000000000000.log", {.write = true})).write_at(0, "damage"));
  must(resync(progress_));
  expect_it_rejoins(next_);
  old_.crash();
  EXPECT_TRUE(old_.log->read_raw(old_.log->start(), first));
}

TEST_F(Rewind, NoPageWhoseWriteAResyncLostIsServed) {
  diverge();
  must(old_.control->update([](ControlState& state) { state.condition = Condition::kUnusable; }));
  const Bytes diverged = must(read_file(first_page_file(old_)));
  must(resync(progress_));
  const File file = must(File::open(first_page_file(old_), {.write = true}));
  must(file.write_at(0, ByteView(diverged).substr(0, must(file.size()))));
  const auto expected = contents_of(*next_.cache, kPages);
  old_.crash();
  int refused = 0;
  for (std::uint64_t page = 0; page < kPages; ++page) {
    const Result<PagePin> pin = old_.cache->pin(PageId{page});
    refused += pin ? 0 : 1;
    ASSERT_TRUE(!pin || PageSource::Digest::of(pin->frame().page) == expected[page]) << page;
  }
  EXPECT_GT(refused, 0);
}

TEST_F(Rewind, NoPageWhoseWriteItLostWithTheSealsIsServed) {
  diverge();
  const Bytes diverged = must(read_file(first_page_file(old_)));
  must(rewind_from(next_));
  must(must(File::open(first_page_file(old_), {.write = true})).write_at(0, diverged));
  must(remove_tree(old_.dir.path() / "position-seals.1"));
  const auto files = must(PageFiles::open(*old_.control, 0));
  const AlignedBuffer page(kPageBytes);
  int refused = 0;
  for (std::uint64_t number = 0; number < files->page_count(); ++number) {
    const PageBuffer read{PageId{number}, page.data()};
    must(files->read({&read, 1}));
    const bool passes = page_is_intact(read.id, read.page);
    refused += passes ? 0 : 1;
    ASSERT_TRUE(!passes || page_position(read.page) <= fork_) << number;
  }
  EXPECT_GT(refused, 0);
}

TEST_F(Rewind, ResyncDropsNoLogThatItMerelyFailedToRead) {
  diverge();
  must(old_.control->update([](ControlState& state) { state.condition = Condition::kUnusable; }));
  const Path segment = old_.dir.path() / "log/0000000000000000.log";
  std::filesystem::rename(segment, old_.dir.path() / "aside");
  std::filesystem::create_symlink(segment, segment);  // Opening it now fails.
  EXPECT_TRUE(fails_with(resync(progress_), ErrorCode::kIo));
  ASSERT_TRUE(old_.log);
  EXPECT_GT(old_.log->end(), fork_);
}

TEST_F(Rewind, ResyncListsTheCommitsThatItDiscards) {
  diverge();
  must(old_.control->update([](ControlState& state) { state.condition = Condition::kUnusable; }));
  must(resync(progress_));
  const Discarded discarded = must(read_discarded(old_.dir.path()));
  EXPECT_EQ(discarded.fork, fork_);
  EXPECT_EQ(discarded.unlisted_bytes, 0U);
  ASSERT_EQ(discarded.commits.size(), 1U);
  EXPECT_EQ(discarded.commits[0].summary, "a payment");
}

TEST_F(Rewind, ABriefListNamesNoTreeWhoseNumberTheNewHistoryGivesAgain) {
  using txn::Operation;
  diverge();
  txn::SummaryBuilder builder;
  builder.add(make_tree_id(71, 0), Operation::kCreateTree, "");
  builder.add(make_tree_id(71, 0), Operation::kInsert, "refund");
  for (int row = 0; row < 20; ++row) builder.add(make_tree_id(70, 0), Operation::kUpdate, "payment");
  builder.add(make_tree_id(71, 0), Operation::kErase, "refund");
  Bytes note;
  CommitPayload{wall_now(), 43, builder.finish()}.encode(note);
  ASSERT_TRUE(old_.log->flushed().wait(old_.log->append(RecordKind::kCommit, note)));
  must(rewind_from(next_));
  const Discarded discarded = must(read_discarded(old_.dir.path()));
  const auto summary = must(txn::CommitSummary::decode(discarded.commits.back().summary));
  EXPECT_EQ(summary.total_writes, 23U);
  EXPECT_TRUE(summary.names_every_tree);
  EXPECT_EQ(summary.writes.at(1), (txn::CommitSummary::Write{UINT32_MAX, Operation::kInsert, "refund"}));
  EXPECT_EQ(summary.writes.at(2).tree_serial, 70U);
  EXPECT_EQ(summary.later_kinds.at(1).tree_serial, UINT32_MAX);
}

TEST_F(Rewind, ResyncSaysHowMuchOfWhatItDiscardsItCannotList) {
  diverge();
  const Lsn start = old_.log->end();
  Bytes note;
  CommitPayload{wall_now(), 43, "the last payment"}.encode(note);
  ASSERT_TRUE(old_.log->flushed().wait(old_.log->append(RecordKind::kCommit, note)));
  old_.log.reset();
  must(old_.control->update([&](ControlState& state) {
    state.condition = Condition::kUnusable;
    state.log_start = state.redo = state.ceiling = start;
  }));
  old_.log = must(Log::open(*old_.control, {}));
  must(resync(progress_));
  const Discarded discarded = must(read_discarded(old_.dir.path()));
  EXPECT_EQ(discarded.unlisted_bytes, start.bytes_since(fork_));
  ASSERT_EQ(discarded.commits.size(), 1U);
  EXPECT_EQ(discarded.commits[0].summary, "the last payment");
}

TEST_F(Rewind, AnInterruptedResyncLeavesASoundNodeSound) {
  diverge();
  must(rewind_from(next_));
  {
    const ArmedFault stop("rewind.before_sync", []() -> Result<> { return fail(ErrorCode::kIo, "stopped"); });
    ASSERT_FALSE(resync(progress_));
  }
  EXPECT_EQ(old_.control->state().condition, Condition::kSound);
  expect_it_rejoins(next_);
}

TEST_F(Rewind, ResyncRepairsALostControlFileAndWrongPositionsWithoutCopyingTheRest) {
  diverge();
  must(rewind_from(next_));
  expect_it_rejoins(next_);
  must(old_.cache->checkpoint());
  old_.close();
  must(replace_file(old_.dir.path() / "control", "garbage"));
  must(replace_file(old_.dir.path() / "positions.1", Bytes(3 * sizeof(Lsn), 'x')));

  old_.control = must(Control::open(old_.dir.path(), Control::IfDamaged::kAwaitResync));
  CopyProgress repair;
  must(resync(repair));
  EXPECT_EQ(repair.bytes_copied, 0U);
  expect_it_rejoins(next_);
}

// Its growth was lost with the power, and its positions were not.
TEST_F(Rewind, ForgetsThePositionsOfDivergedPagesPastTheEndOfTheFiles) {
  diverge({PageId{5000}, 1500});
  const std::uint64_t kept = 4096;
  must(old_.control->update(
      [&](ControlState& state) { state.page_count = std::min(state.page_count, kept); }));
  must(must(File::open(first_page_file(old_), {.write = true})).truncate(kept * kPageBytes));
  must(rewind_from(next_));
  expect_it_rejoins(next_);
  EXPECT_EQ(contents_of(*old_.cache, 6500), contents_of(*next_.cache, 6500));
}

TEST_F(Rewind, AnInterruptedResyncIsNeverTakenForARewind) {
  diverge();
  old_.log.reset();
  {
    const ArmedFault stop("rewind.batch_copied",
                          []() -> Result<> { return fail(ErrorCode::kIo, "stopped"); });
    ASSERT_FALSE(resync(progress_));
  }
  old_.close();
  old_.open_log();
  EXPECT_TRUE(fails_with(rewind_from(next_), ErrorCode::kNotFound));
  old_.log.reset();
  must(resync(progress_));
  expect_it_rejoins(next_);
}

TEST(Clone, TakesDiskSpaceForVacantPagesOnlyJustAheadOfTheCopy) {
  constexpr std::uint64_t kPages = 8 * PageCopier::kBatchPages;
  TestStorage primary;
  primary.lead();
  for (std::uint64_t page = 0; page < kPages; ++page) must(vacate_page(*primary.cache, PageId{page}));
  ASSERT_TRUE(primary.log->saved().wait(primary.log->end()));
  TestStorage node;
  node.close();
  node.open_log();
  std::uint64_t most = 0;
  const ArmedFault watch("resync.progress_marked", [&]() -> Result<> {
    most = std::max(most, occupied_bytes(TRY(File::open(first_page_file(node)))));
    return {};
  });
  CopyProgress progress;
  must(repair(node, primary, progress, {.resync = ResyncCause::kAsked, .mark_interval = {}}));
  EXPECT_GE(node.control->state().page_count, kPages);
  EXPECT_LT(most, kPages * kPageBytes / 4);
}

// A node's resync has marked its first batch, and then lost power.
class ResumedResync : public testing::Test {
 protected:
  static constexpr PageRange kAll{PageId{0}, 3 * PageCopier::kBatchPages};

  ResumedResync() {
    primary_.lead();
    node_.follow(primary_);
    change_pages(*primary_.cache, random_, kAll, 3000);
    node_.catch_up_with(primary_);
    must(node_.cache->checkpoint());
    node_.close();
    node_.open_log();
    change_everything();
    const ArmedFault stop("resync.progress_marked", []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    EXPECT_FALSE(resync());
    node_.close();
    node_.open_log();
  }

  void change_everything() {
    for (std::uint64_t page = 0; page < kAll.count; ++page)
      touch_pages(*primary_.cache, random_, {PageId{page}, 1}, 1);
    CHECK(primary_.log->saved().wait(primary_.log->end()));
  }

  // Gives how many pages it copied.
  Result<std::uint64_t> resync() {
    CopyProgress progress;
    TRY(repair(node_, primary_, progress, {.resync = ResyncCause::kAsked, .mark_interval = {}}));
    return progress.bytes_copied / kPageBytes;
  }

  void expect_it_rejoins() {
    EXPECT_FALSE(node_.control->state().resync_mark);
    node_.crash();
    node_.follow(primary_);
    node_.catch_up_with(primary_);
    EXPECT_TRUE(node_.replayer->consistent());
    EXPECT_EQ(contents_of(*node_.cache, kAll.count), contents_of(*primary_.cache, kAll.count));
    node_.stop_following();
  }

  std::mt19937_64 random_{3};
  TestStorage primary_;
  TestStorage node_;
};

TEST_F(ResumedResync, CarriesOnUnderALaterPrimaryAndReplaysWhatChangedMeanwhile) {
  primary_.crash();
  primary_.lead();
  change_everything();
  // The log that arrived beside the copy.
  Log& log = *node_.log;
  must(log.adopt(primary_.log->history()));
  const AlignedBuffer buffer(kMiB);
  for (const Lsn end = primary_.log->end(); log.end() < end;) {
    must(log.receive(log.end(), {buffer.data(), must(primary_.log->read(log.end(), end, buffer.span()))}));
    ASSERT_TRUE(log.flushed().wait(log.end()));
  }
  EXPECT_EQ(must(resync()), kAll.count - PageCopier::kBatchPages);
  expect_it_rejoins();
}

TEST_F(ResumedResync, BeginsAgainOnceTheCacheWasOpen) {
  node_.crash();
  node_.close();
  node_.open_log();
  damage_page_on_disk(node_, PageId{7});
  must(resync());
  expect_it_rejoins();
}

TEST_F(ResumedResync, BeginsAgainWithoutTheLogThatItsPagesNeed) {
  change_everything();
  must(node_.log->restart_at(primary_.log->end(), primary_.log->history()));
  EXPECT_EQ(must(resync()), kAll.count);
  expect_it_rejoins();
}

TEST_F(ResumedResync, BeginsAgainIfItsPagesAreGone) {
  must(remove_file(first_page_file(node_)));
  EXPECT_EQ(must(resync()), kAll.count);
  expect_it_rejoins();
}

// The node may serve again if its resync fails, and only their versions show that these pages are lost.
TEST_F(ResumedResync, ZeroedPagesKeepTheirVersionsUntilTheyAreCopied) {
  const File file = must(File::open(first_page_file(node_), {.write = true}));
  must(file.write_at(0, Bytes(PageCopier::kBatchPages * kPageBytes, '\0')));
  must(file.sync());
  const auto files = must(PageFiles::open(*node_.control, 0));
  CopyProgress progress;
  PageCopier copier(*files, primary_.cache->source(), progress, {},
                    [](Lsn) -> Result<> { return fail(ErrorCode::kUnavailable, "the source has gone"); });
  EXPECT_FALSE(copier.copy_differing(0, PageCopier::kBatchPages, kNever));

  const AlignedBuffer buffer(kPageBytes);
  const PageBuffer page{PageId{7}, buffer.data()};
  must(files->read({&page, 1}));
  EXPECT_FALSE(page_is_intact(page.id, page.page));
}

TEST(Discarded, AListThatFoundNoRoomIsNotStoodInForByAnOlderOne) {
  const ScratchDir dir;
  const Discarded older{Lsn(5), {1, 11}, 100, {{Lsn(50), {}, 1, "one"}}};
  const Discarded newer{Lsn(200), {2, 22}, 100, {{Lsn(250), {}, 2, "two"}}};
  must(write_discarded(dir.path(), older));
  const auto write_on_full_disk = [&](const Discarded& discarded) {
    const ArmedFault full("file.sync", []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
    must(write_discarded(dir.path(), discarded));
  };
  write_on_full_disk(older);
  EXPECT_EQ(must(read_discarded(dir.path())).commits.size(), 1);
  write_on_full_disk(newer);
  EXPECT_TRUE(fails_with(read_discarded(dir.path()), ErrorCode::kDiskFull));
  must(write_discarded(dir.path(), newer));
  EXPECT_EQ(must(read_discarded(dir.path())).fork, newer.fork);
}

TEST(Discarded, AnyContentsGiveAListOrAnError) {
  constexpr Format kFormat{"TLDISCRD", 1};
  const ScratchDir dir;
  must(write_discarded(dir.path(),
                       {Lsn(5), {1, 11}, 100, {{Lsn(50), {}, 1, "one"}, {Lsn(90), {}, 2, "two"}}}));
  const Path path = dir.path() / "discarded" / must(list_directory(dir.path() / "discarded")).at(0);
  const Bytes stored = must(read_file(path));
  const File file = must(File::open(path, {.write = true}));
  std::mt19937_64 random(2);
  for (int round = 0; round < 2000; ++round) {
    must(file.write_at(0, kFormat.seal(mutate(Bytes(must(kFormat.open(stored))), random))));
    const auto read = read_discarded(dir.path());
    ASSERT_TRUE(read ? read->commits.size() <= 3 : read.error().code == ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace tideline
