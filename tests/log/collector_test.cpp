// A collector beside a closed log, so that the test decides what the load is and nobody empties the bin.
#include "log/kept/collector.h"

#include <gmock/gmock.h>

#include "base/logging.h"
#include "log/fixture.h"
#include "log/kept/pack.h"
#include "runtime/device.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

class LoneCollector : public testing::Test, RecordOwner {
 protected:
  // Writes so many segments of values, of which one in `step` is needed.
  void write(std::uint64_t segment_bytes, std::uint64_t segments, std::size_t step) {
    node.options.smallest_segment_bytes = node.options.largest_segment_bytes = segment_bytes;
    node.close();
    must(remove_tree(node.dir.path() / "log"));
    must(make_directories(node.dir.path() / "pages"));
    node.reopen();
    kept().set_owner(this);
    node.log->retention().set_archived(Lsn::max());
    for (std::size_t count = 0; node.log->end() + 8 * kKiB < Lsn(segments * segment_bytes); ++count) {
      const Lsn end = node.write(value_at(node.log->end()));
      if (count % step == 0) kept().keep(needed.emplace_back(end));
    }
    node.write(Bytes(32 * kKiB, 'x'));
    const Lsn end = node.flush();
    must(node.control->update([&](ControlState& state) { state.redo = end; }));
    CHECK(eventually([&] { return kept().files().ending_at(needed.back())->kept; }));
    node.log.reset();
    ASSERT_EQ(count_right(), needed.size());
  }

  void start() {
    is_listing = true;
    collector.emplace(kept(), bin, node.options,
                      Collector::Load{.bytes_per_second = [this] { return rate.load(); },
                                      .segment_bytes = [this] { return node.options.largest_segment_bytes; },
                                      .flushed = [this] { return flushed.load(); }});
  }

  void TearDown() override {
    collector.reset();
    kept().set_owner(nullptr);
  }

  [[nodiscard]] KeptLog& kept() const { return node.control->kept(); }
  static Bytes value_at(Lsn start) { return Bytes(7000, static_cast<char>('A' + start.offset() % 53)); }

  [[nodiscard]] std::size_t count_right() const {
    std::size_t count = 0;
    must(kept().read(needed, Urgency::kMiss, [&](std::size_t, const Record& record) {
      count += record.edits == value_at(record.start) ? 1 : 0;
    }));
    return count;
  }

  [[nodiscard]] std::vector<SharedRecordFile> packs() const {
    std::vector<SharedRecordFile> files = kept().files().list_kept();
    std::erase_if(files, [](const SharedRecordFile& file) { return !file->is_pack(); });
    return files;
  }

  Result<> list_needed(const Visit& visit, const std::stop_token& /*stop*/) override {
    if (!is_listing) return fail(ErrorCode::kStopped, "not now");
    visit(needed);
    visit(listed_besides);
    ++censuses;
    return {};
  }

  std::vector<Lsn> needed;
  std::vector<Lsn> listed_besides;
  std::atomic<Lsn> flushed{};
  std::atomic<bool> is_listing = false;
  std::atomic<int> censuses = 0;
  std::atomic<std::uint64_t> rate = 0;
  LogNode node;
  Bin bin{node.dir.path() / "log"};
  std::optional<Collector> collector;
};

TEST_F(LoneCollector, PutsAPackIntoAFreedSegmentAndRebuildsWhatThatLoses) {
  node.options.reserve_bytes = 128 * kMiB;
  rate = kGiB;
  write(16 * kMiB, 8, 5);
  for (int count = 0; count < 3; ++count) {  // As an earlier round leaves them.
    const Path freed = node.dir.path() / "freed";
    must(must(File::open(freed, {.create = true})).truncate(16 * kMiB + 4096));
    must(bin.discard(freed));
  }
  start();
  ASSERT_TRUE(eventually([&] { return packs().size() == 2; }));
  collector.reset();
  EXPECT_EQ(count_right(), needed.size());
  const auto is_reused = [](const SharedRecordFile& file) { return file->bytes == 16 * kMiB + 4096; };
  EXPECT_TRUE(std::ranges::all_of(packs(), is_reused));
  for (const SharedRecordFile& pack : packs()) {
    const File file = must(File::open(kept().files().folder() / pack->name(), {.write = true}));
    must(file.write_at(3 * kMiB, Bytes(64 * kKiB, '\0')));
    must(file.sync());
  }
  static std::atomic<int> warnings;
  warnings = 0;
  divert_reports([](Severity, std::string_view event, std::string_view) {
    warnings += event == "log.value_rebuilt" ? 1 : 0;
  });
  for (int round = 0; round < 2; ++round) EXPECT_EQ(count_right(), needed.size());
  divert_reports(nullptr);
  EXPECT_EQ(warnings, 2) << "one for each pack";
}

// It has begun a pack beside a backup that never pauses, and has room to wait.
class WaitingCollector : public LoneCollector {
 protected:
  void SetUp() override {
    node.options.reserve_bytes = 128 * kMiB;
    rate = kGiB;
    write(kMiB, 8, 5);
    // At 17 KiB for each, with records that are still in the log.
    listed_besides.assign(kept().files().bytes() / (17 * kKiB) - needed.size(), Lsn(kGiB));
    const File folder = must(File::open(kept().files().folder()));
    if (folder.device().in_memory()) GTEST_SKIP() << "memory has no queue";
    backup.emplace(folder.device(), Urgency::kBulk, 256 * kKiB);
    start();
    ASSERT_TRUE(eventually([&] { return path_exists(kept().files().folder() / "pack.new"); }));
    sleep_for(100ms);
    EXPECT_THAT(packs(), testing::IsEmpty());
  }

  std::optional<Device::Turn> backup;
};

TEST_F(WaitingCollector, LeavesABusyDiskAloneUntilTheLogHasUsedUpTheRoom) {
  flushed = Lsn(64 * kMiB);
  EXPECT_TRUE(eventually([&] { return !packs().empty(); }));
  EXPECT_EQ(count_right(), needed.size());
}

// A full disk stops the log.
TEST_F(WaitingCollector, OrUntilOthersHave) {
  const ArmedFault full("log.kept.disk_space", [] { return fail(ErrorCode::kDiskFull, "full"); });
  EXPECT_TRUE(eventually([&] { return !packs().empty(); }));
  EXPECT_EQ(count_right(), needed.size());
}

TEST_F(LoneCollector, GivesBackWhatAPeakWasGrantedThoughNothingDiesAfterwards) {
  node.options.reserve_bytes = 128 * kMiB;
  rate = kGiB;
  write(kMiB, 8, 2);
  start();
  ASSERT_TRUE(eventually([&] {
    if (censuses < 3) kept().note_unneeded(1000);
    return censuses >= 3;
  }));
  EXPECT_THAT(packs(), testing::IsEmpty());
  ASSERT_TRUE(eventually([&, seen = censuses.load()] { return censuses > seen; }));
  rate = 0;
  EXPECT_TRUE(eventually([&] { return kept().files().bytes() <= needed.size() * 13 * kKiB; }));
  EXPECT_EQ(count_right(), needed.size());
}

}  // namespace
}  // namespace tideline
