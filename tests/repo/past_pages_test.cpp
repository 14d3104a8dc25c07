// Runs, and the pages that come from them, against a plain restore.
#include "repo/restore/past_pages.h"

#include <gmock/gmock.h>

#include "pages/files.h"
#include "repo/archive/claim.h"
#include "repo/fixture.h"
#include "repo/minio.h"
#include "repo/restore/pin.h"
#include "repo/restore/verify.h"
#include "repo/runs/run_cover.h"
#include "repo/runs/run_maker.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr ArchiveOptions kShortRuns{
    .chunk_bytes = 512 * kKiB, .max_delay = 1h, .threads = 3, .run_bytes = 64 * kKiB, .runs_merged = 3};

class RunShard : public Shard {
 public:
  explicit RunShard(RepositoryOptions given = {}) : Shard(std::move(given)) { make_runs(); }

  void make_runs(std::shared_ptr<Leftover> leftover = nullptr, const ArchiveOptions& with = kShortRuns) {
    archiver.reset();
    archiver =
        Archiver::start(repository, *primary->log, kShortRuns, Archiver::IfAbsent::kWait, nullptr,
                        start_making_runs(repository, primary->log->history(), with, std::move(leftover)));
  }

  // Edits, large values and bare clears, on any pages. Gives the end, once it is archived.
  Lsn work(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      {
        const PagePin made = must(primary->cache->pin_new(PageId{draw() % kPages}));
        const PagePin pin = must(primary->cache->pin(made.id()));
        const WriteLatch latch(pin);
        Change change(*primary->cache);
        change.clear(latch);
        Bytes value(600 + draw() % 7000, kLargeValueMark);
        std::generate(value.begin() + 1, value.end(), [&] { return static_cast<char>(draw()); });
        if (draw() % 8 != 0) change.write(latch, 0, value);
        change.commit();
      }
      commits.push_back(commit(draw() % 4 == 0 ? kPages : 20));
    }
    return archive_all();
  }

  [[nodiscard]] std::vector<RunName> runs(std::uint64_t length) const {
    return must(list_runs(*repository, length, primary->log->history(), {Lsn(), primary->log->end()}, {}));
  }

  // Until all are stored, and nothing changes the repository any more.
  void settle() {
    const Lsn end = archive_all();
    for (std::uint64_t length = kShortRuns.run_bytes; length <= 27 * kShortRuns.run_bytes; length *= 3)
      CHECK(eventually([&] { return runs(length).size() == end.offset() / length; }));
    archiver.reset();
  }

  [[nodiscard]] std::unique_ptr<PastPages> past(const RestorePlan& of,
                                                std::uint64_t memory_bytes = 64 * kMiB) const {
    return must(PastPages::open(repository, PastMoment::of(of), {dir.path() / "scratch", memory_bytes}, {}));
  }

  [[nodiscard]] Bytes restored(const RestorePlan& of) const {
    const ScratchDir copy;
    must(restore_into(copy.path(), of));
    const auto files = must(PageFiles::open(copy.path(), must(Control::peek(copy.path())).page_count));
    const Blob pages(Bytes(kPages * kPageBytes, '\0'));
    std::vector<PageBuffer> buffers;
    for (std::uint64_t page = 0; page < std::min(kPages, files->page_count()); ++page)
      buffers.push_back({PageId{page}, pages.data() + page * kPageBytes});
    must(files->read(buffers));
    return Bytes(pages.view());
  }

  std::mt19937_64 draw{11};
  std::vector<Lsn> commits;
};

// Scattered ones at a time.
Result<Bytes> by_reads(PastPages& past) {
  constexpr std::uint64_t kStride = 5;
  Bytes all(kPages * kPageBytes, 'x');
  for (std::uint64_t first = 0; first < kStride; ++first) {
    std::vector<PageId> pages;
    for (std::uint64_t page = first; page < kPages; page += kStride) pages.push_back(PageId{page});
    Bytes some(pages.size() * kPageBytes, 'x');
    TRY(past.read(pages, some, {}));
    for (std::size_t i = 0; i < pages.size(); ++i)
      some.copy(&all[number_of(pages[i]) * kPageBytes], kPageBytes, i * kPageBytes);
  }
  return all;
}

Bytes by_fill(PastPages& past, std::size_t* given_late = nullptr) {
  Bytes all(std::max(kPages, past.page_count()) * kPageBytes, '\0');
  std::atomic<std::size_t> given = 0;
  std::size_t given_early = SIZE_MAX;
  const auto take = [&](std::span<const PageBuffer> pages) -> Result<> {
    EXPECT_TRUE(std::ranges::is_sorted(pages, {}, &PageBuffer::id));
    for (const auto& [id, page] : pages) {
      EXPECT_TRUE(given_early == SIZE_MAX || *page_body(page) == kLargeValueMark);
      std::memcpy(&all[number_of(id) * kPageBytes], page, kPageBytes);
    }
    given += pages.size();
    return {};
  };
  const auto on_trees_done = [&]() -> Result<> {
    given_early = given;
    return {};
  };
  must(past.fill({[](PageId) { return true; }, take, on_trees_done, 2}, {}));
  EXPECT_EQ(given, past.page_count());
  if (given_late != nullptr) *given_late = given - given_early;
  return all.substr(0, kPages * kPageBytes);
}

void expect_as_restored(const RunShard& shard, const RestoreTarget& target,
                        std::uint64_t memory_bytes = 64 * kMiB) {
  const RestorePlan plan = must(shard.plan(target));
  const Bytes restored = shard.restored(plan);
  const auto past = shard.past(plan, memory_bytes);
  EXPECT_TRUE(must(by_reads(*past)) == restored) << plan.target.to_string();
  EXPECT_TRUE(by_fill(*past) == restored) << plan.target.to_string();
}

TEST(PastPages, AreThoseOfAPlainRestoreAtAnyTarget) {
  RunShard shard;
  for (const bool incremental : {false, true}) {
    shard.work(110);
    shard.back_up({.incremental = incremental});
    shard.settle();
    shard.make_runs();  // This one must read back what the last had only in memory.
  }
  shard.work(110);
  shard.settle();
  for (int i = 0; i < 10; ++i)
    expect_as_restored(shard, {.lsn = shard.commits[shard.draw() % shard.commits.size()]});
  expect_as_restored(shard, {}, 0);
}

TEST(PastPages, ComeFromAnEncryptedBucket) {
  if (Minio::shared() == nullptr) GTEST_SKIP() << "minio is not installed";
  RepositoryOptions options = Minio::shared()->place();
  options.key = "sixteen characters or more";
  RunShard shard(options);
  shard.work(20);
  shard.back_up();
  shard.work(30);
  shard.settle();
  expect_as_restored(shard, {});
}

TEST(PastPages, EachHistoryGetsItsOwnRuns) {
  RunShard shard;
  shard.work(20);
  shard.back_up();
  shard.work(20);
  shard.second.follow(shard.first);
  shard.second.catch_up_with(shard.first);
  shard.second.stop_following();
  shard.work(60);
  shard.settle();
  shard.primary = &shard.second;
  shard.second.lead();
  must(claim(*shard.repository, shard.second.log->history(), {}));
  shard.start_archiver();
  shard.work(60);
  expect_as_restored(shard, {});  // Only the other history has runs for this log.
  shard.make_runs();
  shard.settle();
  expect_as_restored(shard, {});
  expect_as_restored(shard, {.timeline = {1}});
}

TEST(PastPages, OpeningReadsFewRunsAndOnlyTheLastLog) {
  RunShard shard;
  Lsn end;
  for (int i = 0; i < 20; ++i) end = shard.work(10);
  shard.settle();
  const std::vector<std::string> chunks = chunks_in(shard.root());
  for (std::size_t i = 0; i + 3 < chunks.size(); ++i) turn_a_bit(shard.root() / chunks[i]);
  ChunkFinder archive(*shard.repository, shard.first.log->history());
  FetchCache cache(kMiB);
  RunCover cover(archive, cache, {Lsn(), end}, {}, kMiB);
  must(cover.open({}));
  EXPECT_GT(shard.runs(kShortRuns.run_bytes).size(), 18U);
  EXPECT_LE(cover.runs().size(), 7U);
}

TEST(RunMaker, MakesNewRunsWhileMissedOnesAndMergesGiveWay) {
  constexpr std::uint64_t kLength = kShortRuns.run_bytes;
  std::atomic<bool> crowded = true;
  std::atomic<bool> asked = false;
  RunShard shard;
  shard.archiver.reset();
  shard.start_archiver();
  const Lsn missed = shard.work(60);
  shard.make_runs(std::make_shared<Leftover>(1e12, [&] {
    asked = true;
    crowded.wait(true);
    return Crowding();
  }));
  const Lsn end = shard.work(80);
  const std::size_t fresh = end.offset() / kLength - (missed.offset() + kLength - 1) / kLength;
  EXPECT_GE(fresh, 2 * kShortRuns.runs_merged);
  EXPECT_TRUE(eventually([&] { return asked && shard.runs(kLength).size() == fresh; }));
  for (const RunName& run : shard.runs(kLength)) EXPECT_GE(run.stretch.from, missed);
  EXPECT_TRUE(shard.runs(3 * kLength).empty());

  crowded = false;
  crowded.notify_all();
  shard.settle();
}

TEST(RunMaker, LeavesTheLastRoomAloneAndCatchesUpLater) {
  RunShard shard;
  shard.archiver.reset();
  std::atomic<int> refusals = 0;
  const ArmedFault refused("runs.no_room", [&]() -> Result<> {
    ++refusals;
    return {};
  });
  ArchiveOptions tight = kShortRuns;
  tight.room_for_runs = must(disk_space(shard.root())).total_bytes;
  shard.make_runs(nullptr, tight);
  shard.work(30);
  EXPECT_TRUE(eventually([&] { return refusals > 3; }));
  EXPECT_FALSE(path_exists(shard.root() / kRunsFolder));
  shard.make_runs();
  shard.settle();
}

TEST(RunMaker, PacesItsMerges) {
  std::atomic<bool> asked = false;
  RunShard shard;
  const Lsn end = shard.work(20);
  shard.settle();
  Runs runs;
  for (const RunName& name : shard.runs(kShortRuns.run_bytes))
    runs.push_back(std::make_shared<repo::Run>(must(repo::Run::load(*shard.repository, name, {}))));
  Leftover leftover(1e12, [&] {
    asked = true;
    return Crowding();
  });
  repo::Run merged{shard.repository.get(), {{Lsn(), end}}};
  must(merge_runs(runs, merged, {}, &leftover));
  EXPECT_TRUE(asked);
}

TEST(PastPages, ManyRunsOfTheirOwnAreMergedOnDisk) {
  RunShard shard;
  const Lsn end = shard.work(4);
  shard.archiver.reset();
  ChunkFinder archive(*shard.repository, shard.first.log->history());
  FetchCache cache(kMiB);
  RunCover cover(archive, cache, {Lsn(), end}, shard.dir.path() / "scratch", kMiB, end.offset() / 600);
  must(cover.open({}));
  EXPECT_LT(cover.runs().size(), 32U);
  const PageRange all{PageId{0}, kPages};
  EXPECT_TRUE(must(cover.changes({&all, 1}, {})) == must(changes_in_archive(archive, {Lsn(), end}, 1, {})));
}

TEST(PastPages, TheLogStandsInForRunsThatAreLostOrDamaged) {
  RunShard shard;
  shard.work(30);
  shard.back_up();
  shard.work(100);
  shard.settle();
  const RestorePlan plan = must(shard.plan());
  const Bytes restored = shard.restored(plan);
  const auto read_before = shard.past(plan);
  const auto opened_before = shard.past(plan);
  std::size_t given_late = 0;
  EXPECT_TRUE(by_fill(*read_before, &given_late) == restored);
  EXPECT_GT(given_late, 50U);

  const auto problems = [&] {
    Progress progress;
    return must(verify(shard.repository,
                       {.restore = {.cache_bytes = 2 * kMiB}, .work_dir = shard.dir.path() / "work"},
                       progress, {}))
        .problems;
  };
  EXPECT_THAT(problems(), testing::IsEmpty());
  const std::vector<std::string> parts = keys_in(shard.root(), "/parts/");
  must(remove_file(shard.root() / parts.back()));
  for (std::size_t i = 0; i + 1 < parts.size(); ++i) turn_a_bit(shard.root() / parts[i]);
  EXPECT_TRUE(by_fill(*read_before) == restored);
  EXPECT_TRUE(must(by_reads(*opened_before)) == restored);
  EXPECT_THAT(problems(), testing::AllOf(Contains(HasSubstr(parts.front() + " is damaged")),
                                         Contains(HasSubstr(parts.back() + " is missing"))));

  for (const RunName& run : shard.runs(3 * kShortRuns.run_bytes)) turn_a_bit(shard.root() / run.key());
  expect_as_restored(shard, {});
}

TEST(PastPages, AFailedCallGivesNothingWrongAndMayBeRepeated) {
  RunShard shard;
  shard.work(30);
  shard.back_up();
  shard.work(30);
  shard.settle();
  const RestorePlan plan = must(shard.plan());
  const auto past = shard.past(plan);
  {
    const ArmedFault away = failing("repo.store");
    EXPECT_TRUE(fails_with(by_reads(*past), ErrorCode::kUnavailable));
  }
  const std::stop_source stopped;
  stopped.request_stop();
  Bytes page(kPageBytes, '\0');
  EXPECT_TRUE(fails_with(past->read(std::array{PageId{1}}, page, stopped.get_token()), ErrorCode::kStopped));
  for (const auto& keys : {keys_in(shard.root(), "/pages/"), chunks_in(shard.root())}) {
    for (const std::string& key : keys) turn_a_bit(shard.root() / key);
    EXPECT_TRUE(fails_with(by_reads(*past), ErrorCode::kCorrupt));
    for (const std::string& key : keys) turn_a_bit(shard.root() / key);
  }
  EXPECT_TRUE(must(by_reads(*past)) == shard.restored(plan));
}

TEST(Pins, HoldExpiryUntilReleasedAndRunsGoWithTheirLog) {
  RunShard shard;
  shard.work(30);
  shard.back_up({.id = "old"});
  shard.work(70);
  const RestorePlan plan = must(shard.plan());
  const PastMoment moment = PastMoment::of(plan);
  shard.work(20);
  shard.back_up({.id = "new"});
  shard.work(30);
  shard.settle();
  const Bytes restored = shard.restored(plan);
  const auto past = shard.past(plan);
  for (int i = 0; i < 2; ++i) must(place_pin(*shard.repository, moment, 7, "a copy", {}));
  ASSERT_EQ(must(list_pins(*shard.repository, {})).size(), 1U);
  EXPECT_EQ(must(list_pins(*shard.repository, {})).front().holder, "a copy");

  turn_a_bit(shard.root() / keys_in(shard.root(), "pins/").front());
  const Expiry held = must(expire(*shard.repository, 1, false, {}));
  EXPECT_TRUE(held.removed.empty());
  EXPECT_THAT(held.spared, Contains(HasSubstr("pin 0000000000000007")));
  EXPECT_TRUE(must(by_reads(*past)) ==
              restored);  // Though its first run began before the backup, and is gone.

  EXPECT_TRUE(must(release_pin(*shard.repository, 7, {})));
  EXPECT_FALSE(must(release_pin(*shard.repository, 7, {})));
  EXPECT_THAT(ids_of(must(expire(*shard.repository, 1, false, {})).removed), testing::ElementsAre("old"));
  for (const std::string& key : keys_in(shard.root(), "runs/"))
    EXPECT_GE(std::stoull(Path(key).filename(), nullptr, 16), plan.target.offset()) << key;
  EXPECT_FALSE(shard.runs(kShortRuns.run_bytes).empty());
  EXPECT_TRUE(fails_with(place_pin(*shard.repository, moment, 8, "too late", {}), ErrorCode::kConflict));
  EXPECT_TRUE(must(list_pins(*shard.repository, {})).empty());
  expect_as_restored(shard, {});
}

}  // namespace
}  // namespace tideline::repo
