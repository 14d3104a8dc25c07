#include "redo/bulk_replay.h"

#include <gmock/gmock.h>

#include "runtime/fault.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr std::uint64_t kBasePages = 600;
constexpr std::uint64_t kPages = 1000;
constexpr std::uint64_t kLittleMemory = kMiB;  // Many rounds, and sections of 32 pages.

Bytes pages_in(const Path& data_dir) {
  Bytes pages = must(read_file(data_dir / "pages" / "000000.pages"));
  pages.resize(kPages * kPageBytes);
  return pages;
}

// A base that was copied while it changed, and the log that follows: scattered, then dense, on ever more
// pages.
class BulkReplayTest : public testing::Test {
 protected:
  void SetUp() override {
    primary.lead();
    change(kBasePages, 2000);
    from = primary.log->end();
    for (PageId id{0}; number_of(id) < kBasePages; id = id + 1) {
      change(kBasePages, 3);
      must(primary.cache->source().read({&id, 1}, {base_page(id), kPageBytes}));
    }
    change(kBasePages, 10'000);
    change(40, 3000);
    change(kPages, 10'000);
  }

  void change(std::uint64_t pages, int records) {
    change_pages(*primary.cache, random, {PageId{0}, pages}, records);
  }
  [[nodiscard]] char* base_page(PageId id) const { return base.data() + number_of(id) * kPageBytes; }

  // The files of a node that has replayed the whole log through its cache, one edit at a time.
  Bytes serial_result() {
    TestStorage standby;
    standby.replay_threads = 1;
    standby.crash();
    standby.follow(primary);
    standby.catch_up_with(primary);
    must(standby.cache->checkpoint());
    return pages_in(standby.dir.path());
  }

  Result<Bytes> bulk_result(std::uint64_t memory_bytes, std::size_t threads,
                            std::uint64_t max_scratch_bytes = kGiB) {
    CHECK(primary.log->saved().wait(primary.log->end()));
    const auto read_base = [&](PageRange range, const auto& take) -> Result<> {
      for (PageId id = range.first; id < std::min(range.first + range.count, PageId{kBasePages}); id = id + 1)
        take({id, base_page(id)});
      return {};
    };
    if (kept.slices.empty()) must(remove_tree(dir.path() / "pages"));
    scratch = dir.path() / "scratch";
    const auto files = must(PageFiles::open(dir.path(), 0));
    std::atomic<std::uint64_t> done = 0;
    const auto find_stretch = [&](Lsn start) -> Result<BulkReplay::Stretch> {
      const auto records = std::make_shared<Bytes>(kMaxRecordBytes, '\0');
      records->resize(TRY(primary.log->read(start, Lsn::max(), *records)));
      return BulkReplay::Stretch{start + records->size(), [records] { return ByteView(*records); }};
    };
    const auto store_progress = [&](const SliceProgress& standing) -> Result<> {
      TRY(fault_point("test.note"));
      noted = standing;
      return {};
    };
    const Result<> replayed = BulkReplay{.base = {kBasePages, 8, from, read_base},
                                         .find_stretch = find_stretch,
                                         .to = primary.log->end(),
                                         .files = *files,
                                         .kept = kept,
                                         .store_progress = store_progress,
                                         .noting_bytes = noting_bytes,
                                         .scratch = scratch,
                                         .memory_bytes = memory_bytes,
                                         .threads = threads,
                                         .bytes_done = done,
                                         .max_scratch_bytes = max_scratch_bytes}
                                  .run({});
    EXPECT_FALSE(path_exists(scratch));
    TRY(replayed);
    EXPECT_EQ(done, kBasePages * kPageBytes + primary.log->end().bytes_since(kept.earliest(from)));
    return pages_in(dir.path());
  }

  TestStorage primary{{.cache_bytes = 64 * kMiB, .redo_time = 1h}};  // It must not meet the faults of a test.
  std::mt19937_64 random{5};
  const AlignedBuffer base{kBasePages * kPageBytes};
  Lsn from;
  const ScratchDir dir;
  Path scratch;
  SliceProgress kept;
  SliceProgress noted;
  std::uint64_t noting_bytes = kGiB;
};

TEST_F(BulkReplayTest, EqualsSerialReplayWhateverItsMemoryThreadsAndScratchSpace) {
  const Bytes expected = serial_result();
  // No section has a home; some have until the pages outgrow them; some have throughout; all have.
  for (const std::uint64_t memory_bytes : {kLittleMemory, 3 * kMiB, 6 * kMiB, kGiB}) {
    for (const std::size_t threads : {1, 3, 8}) {
      for (const std::uint64_t scratch_bytes : {std::uint64_t{0}, 300 * kKiB, kGiB}) {
        EXPECT_TRUE(must(bulk_result(memory_bytes, threads, scratch_bytes)) == expected)
            << memory_bytes << " bytes, " << threads << " threads, " << scratch_bytes << " of scratch space";
      }
    }
  }
}

TEST_F(BulkReplayTest, CarriesOnFromItsLastNoteWhateverItWroteAfterwards) {
  for (int i = 0; i < 3; ++i) change(kPages, 10'000);
  const Bytes expected = serial_result();
  noting_bytes = kMiB;
  int resumed_in_the_log = 0;
  for (const char* point : {"replay.batch", "pages.write", "test.note"}) {
    for (int nth = 1;; nth += 1 + nth) {
      kept = noted = {};
      std::atomic<int> passes = 0;
      {
        const ArmedFault cut(point,
                             [&] { return ++passes < nth ? Result<>() : fail(ErrorCode::kIo, "cut"); });
        if (bulk_result(kLittleMemory, 3)) break;
      }
      kept = noted;
      if (kept.earliest(from) > from) ++resumed_in_the_log;
      EXPECT_TRUE(must(bulk_result(nth % 2 == 0 ? kLittleMemory : kGiB, 2)) == expected)
          << point << ' ' << nth;
    }
  }
  EXPECT_GT(resumed_in_the_log, 0);
}

TEST_F(BulkReplayTest, WaitingOnDiskSavesMostWritesOfPages) {
  std::atomic<int> writes = 0;
  const ArmedFault count("pages.write", [&]() -> Result<> {
    ++writes;
    return {};
  });
  must(bulk_result(kLittleMemory, 1, 0));
  const int without = writes.exchange(0);
  must(bulk_result(kLittleMemory, 1));
  EXPECT_LT(writes * 4, without);
}

TEST_F(BulkReplayTest, ScratchFilesGiveWayOnAFullDisk) {
  const Bytes expected = serial_result();
  std::atomic<int> spills = 0;
  const ArmedFault every_third("replay.spill", [&]() -> Result<> {
    return ++spills % 3 == 0 ? fail(ErrorCode::kDiskFull, "full") : Result<>();
  });
  int refusals = 0;
  const ArmedFault beside_scratch("pages.grow", [&]() -> Result<> {
    if (!path_exists(scratch)) return {};
    ++refusals;
    return fail(ErrorCode::kDiskFull, "full");
  });
  for (const std::uint64_t memory_bytes : {kLittleMemory, 3 * kMiB}) {
    EXPECT_TRUE(must(bulk_result(memory_bytes, 2)) == expected);
    EXPECT_GT(std::exchange(refusals, 0), 0);
  }
}

TEST_F(BulkReplayTest, NoticesAScratchFileThatChanged) {
  const ArmedFault damage("replay.spill", [&]() -> Result<> {
    if (const auto file = File::open(scratch / "5", {.write = true})) must(file->write_at(100, "damage"));
    return {};
  });
  EXPECT_THAT(bulk_result(kLittleMemory, 1).error().message, testing::HasSubstr("check the disk"));
}

TEST_F(BulkReplayTest, RefusesABasePageThatDoesNotFitUnlessTheLogRewritesIt) {
  // A page that the log so far has edited and never cleared, and whose base has lost its contents.
  const PageId lost = [&] {
    for (PageId id{0};; id = id + 1) {
      clear_page(base_page(id));
      if (!bulk_result(kGiB, 2)) return id;
    }
  }();
  for (const std::uint64_t memory_bytes : {kLittleMemory, kGiB}) {
    EXPECT_THAT(bulk_result(memory_bytes, 2, 0).error().message,
                testing::StartsWith(fmt::format("page {} of the backup does not fit", number_of(lost))));
  }
  {
    const PagePin pin = must(primary.cache->pin(lost));
    const WriteLatch page(pin);
    Change change(*primary.cache);
    change.clear(page);
    change.commit();
  }
  EXPECT_TRUE(must(bulk_result(kLittleMemory, 2, 0)) == serial_result());
}

}  // namespace
}  // namespace tideline
