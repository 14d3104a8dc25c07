// What opening makes of torn, damaged and littered log folders.
#include <algorithm>

#include "base/checksum.h"
#include "log/fixture.h"
#include "log/flush_mark.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr std::uint64_t kHeaderBytes = 4096;

std::vector<Path> segment_files(const LogNode& node) {
  std::vector<Path> paths;
  for (const std::string& name : must(list_directory(node.dir.path() / "log"))) {
    if (name.ends_with(".log")) paths.push_back(node.dir.path() / "log" / name);
  }
  return paths;
}

std::uint64_t first_position(const Path& segment) { return std::stoull(segment.stem(), nullptr, 16); }

// `bytes` must lie within one segment.
void overwrite(const LogNode& node, std::uint64_t position, ByteView bytes) {
  Path holder;
  for (const Path& path : segment_files(node)) {
    if (first_position(path) <= position) holder = path;
  }
  must(must(File::open(holder, {.write = true}))
           .write_at(kHeaderBytes + position - first_position(holder), bytes));
}

// Closes the log as if the control file had last been updated at `position`.
void crash_knowing(LogNode& node, Lsn position) {
  node.log.reset();
  must(node.control->update([&](ControlState& state) { state.log_reached = position; }));
}

TEST(Recovery, ATornTailEndsAtTheLastWholeRecordAndItsLeftoversStayDead) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    LogNode node;
    for (std::uint64_t timeline = 1; timeline <= 6; ++timeline) {
      must(node.log->start_timeline({timeline, random()}));
      const Lsn durable = node.write_random(random() % 100'000, random);
      const Lsn end = node.write_random(2000 + random() % 400'000, random, 1 + random() % 30'000);
      const Bytes written = node.contents();
      crash_knowing(node, durable);

      // Each sector of the last flush is kept, lost or garbled.
      std::uint64_t first_harm = end.offset();
      for (std::uint64_t sector = durable.offset() / 512 * 512 + 512; sector < end.offset(); sector += 512) {
        if (random() % 200 != 0) continue;
        Bytes bytes(512, '\0');
        if (random() % 2 == 0) std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
        overwrite(node, sector, bytes);
        const ByteView before = ByteView(written).substr(sector, 512);
        const auto same = static_cast<std::size_t>(std::ranges::mismatch(before, bytes).in1 - before.begin());
        if (same < before.size()) first_harm = std::min(first_harm, sector + same);
      }
      node.reopen();
      const ByteView expected =
          ByteView(written).substr(0, whole_prefix(ByteView(written).substr(0, first_harm)));
      ASSERT_EQ(node.log->end().offset(), expected.size());
      ASSERT_TRUE(node.contents() == expected);
    }
  }
}

TEST(Recovery, DamageBelowWhatWasDurableIsNotATornTail) {
  LogNode node;
  std::mt19937_64 random(1);
  const Lsn middle = node.write_random(kMiB, random);
  const Lsn end = node.write_random(kMiB, random);
  crash_knowing(node, end);
  overwrite(node, middle.offset(), "x");
  node.reopen();
  EXPECT_EQ(node.log->end(), end);
  Bytes buffer(2 * kMiB, '\0');
  EXPECT_EQ(must(node.log->read({}, end, buffer)), middle.offset());
  EXPECT_TRUE(fails_with(node.log->read(middle, end, buffer), ErrorCode::kCorrupt));
}

constexpr Timeline kAlone{1, 11};

// One record, and so one flush.
Lsn commit(const LogNode& node, std::size_t bytes) {
  node.write(Bytes(bytes, 'p'), RecordKind::kCommit);
  return node.flush();
}

TEST(FlushMarks, ShowDamageInEveryFlush) {
  // Several share a sector, and several cross into the next segment.
  constexpr std::array<std::size_t, 8> kSizes{10, 10, 200'000, 200'000, 200'000, 5000, 10, 10};
  for (std::size_t damaged = 0; damaged < kSizes.size(); ++damaged) {
    SCOPED_TRACE(damaged);
    LogNode node;
    std::vector<Lsn> starts{must(node.log->start_timeline(kAlone))};
    for (const std::size_t size : kSizes) starts.push_back(commit(node, size));
    crash_knowing(node, starts[0]);
    overwrite(node, starts[damaged].offset() + 12, "x");
    for (int opening = 0; opening < 2; ++opening) {
      node.reopen();
      EXPECT_EQ(node.log->end(), starts[damaged]);
      EXPECT_EQ(node.log->once_flushed(), starts.back());
    }
  }
}

TEST(FlushMarks, ThatWaitComeWithTheNextFlushOrAlone) {
  LogNode node;
  Lsn end = must(node.log->start_timeline(kAlone));
  const auto stored = [&] { return must(read_flush_mark(node.control->data_dir(), Lsn())).durable; };
  node.log->let_marks_wait(true);
  while (end < Lsn(3 * kMiB)) {
    const Lsn before = std::exchange(end, commit(node, 100'000));
    const Lsn marked = node.log->marked();
    EXPECT_GE(marked, before);
    EXPECT_TRUE(eventually([&] { return stored() >= marked; }));
  }
  EXPECT_TRUE(eventually([&] { return node.log->marked() == end; }));
  EXPECT_EQ(stored(), end);
}

TEST(FlushMarks, AreMadeUpForWhenTheLogOpens) {
  LogNode node;
  const Lsn started = must(node.log->start_timeline(kAlone));
  const File segment = must(File::open(segment_files(node).at(0), {.write = true}));
  Bytes header(512, '\0');
  must(segment.read_at(0, header));
  const Lsn paid = commit(node, 10);
  crash_knowing(node, started);
  must(segment.write_at(0, header));
  node.reopen();
  EXPECT_EQ(must(read_flush_mark(node.control->data_dir(), Lsn())).durable, paid);
}

TEST(FlushMarks, ShowAMissingSegmentThatTheControlFileDoesNotCover) {
  LogNode node;
  const Lsn started = must(node.log->start_timeline(kAlone));
  while (node.log->end() < Lsn(3 * kMiB)) commit(node, 200'000);
  crash_knowing(node, started);
  must(remove_file(segment_files(node).at(1)));
  const auto files = segment_files(node);
  EXPECT_TRUE(fails_with(Log::open(*node.control, node.options), ErrorCode::kCorrupt));
  EXPECT_EQ(segment_files(node), files);
}

TEST(FlushMarks, DoNotCountPastAFork) {
  LogNode node;
  const Lsn started = must(node.log->start_timeline(kAlone));
  commit(node, 10);
  crash_knowing(node, started);
  overwrite(node, started.offset() + 12, "x");
  node.reopen();
  must(node.log->adopt(node.log->history().branch({2, 22}, started)));
  EXPECT_EQ(node.log->once_flushed(), started);
  node.reopen();
  EXPECT_EQ(node.log->once_flushed(), started);
}

TEST(FlushMarks, ReachAWitnessBeforeTheyCountAndOnlyInItsTimeline) {
  std::vector<FlushMark> heard;
  const LogNode node;
  const Lsn started = must(node.log->start_timeline(kAlone));
  must(node.log->set_witness([&](FlushMark mark) -> Result<> {
    EXPECT_EQ(node.log->flushed().get(), started);
    heard.push_back(mark);
    return {};
  }));
  const Lsn paid = commit(node, 10);
  must(node.log->start_timeline({2, 22}));
  commit(node, 10);
  EXPECT_EQ(heard, (std::vector<FlushMark>{{kAlone, started}, {kAlone, paid}}));
}

TEST(Recovery, RecordsHowFarTheLogReachedByItself) {
  LogNode node;
  const Lsn end = node.write("payment", RecordKind::kCommit);
  EXPECT_TRUE(eventually([&] { return node.control->state().log_reached == end; }));
}

TEST(Recovery, RefusesMissingOrShortenedSegmentsAndKeepsTheRest) {
  for (const bool remove : {true, false}) {
    LogNode node;
    std::mt19937_64 random(2);
    crash_knowing(node, node.write_random(3 * kMiB, random));
    const Path victim = segment_files(node).at(1);
    must(remove ? remove_file(victim) : must(File::open(victim, {.write = true})).truncate(64 * kKiB));
    const auto files = segment_files(node);
    EXPECT_TRUE(fails_with(Log::open(*node.control, node.options), ErrorCode::kCorrupt));
    EXPECT_EQ(segment_files(node), files);

    must(Log::restart_closed(*node.control, Lsn(kMiB), {}));
    node.reopen();
    EXPECT_EQ(node.log->end(), Lsn(kMiB));
  }
}

TEST(Recovery, RefusesASegmentOfAnUnknownVersion) {
  LogNode node;
  node.write("payment");
  crash_knowing(node, node.flush());
  must(must(File::open(segment_files(node).at(0), {.write = true}))
           .write_at(0, Format{"TIDELSEG", 2}.seal("")));
  EXPECT_TRUE(fails_with(Log::open(*node.control, node.options), ErrorCode::kUnsupported));
}

TEST(Recovery, LeavesOtherProgramsFilesAlone) {
  LogNode node;
  node.write("payment");
  const Lsn end = node.flush();
  node.close();
  const Path folder = node.dir.path() / "log";
  for (const char* name : {"0.log", "0000000000000000.log.partial", "notes.retired", "next.new"}) {
    must(replace_file(folder / name, "half-written"));
  }
  node.reopen();
  EXPECT_EQ(node.log->end(), end);
  EXPECT_EQ(must(read_file(folder / "0000000000000000.log.partial")), "half-written");
  EXPECT_EQ(must(read_file(folder / "notes.retired")), "half-written");
}

TEST(Recovery, ARestartCutShortLeavesAnEmptyLog) {
  LogNode node;
  std::mt19937_64 random(3);
  must(node.log->start_timeline({1, 11}));
  node.write_random(2 * kMiB, random);
  node.log.reset();
  const Lsn start(kMiB + 5);
  {
    const ArmedFault crash("log.restart.before_removal",
                           []() -> Result<> { return fail(ErrorCode::kIo, "crash"); });
    EXPECT_FALSE(Log::restart_closed(*node.control, start, History().branch({2, 22}, {})));
  }
  node.reopen();
  EXPECT_EQ(node.log->end(), start);
  const Lsn end = node.write_random(2 * kMiB, random);
  node.reopen();
  EXPECT_EQ(node.contents(start).size(), end.bytes_since(start));
}

TEST(RecoveryDeathTest, AFailedSyncEndsTheProcess) {
  const ScratchDir dir;
  const auto commit_on_a_failing_disk = [&] {
    const auto control = must(Control::open(dir.path()));
    const auto log = must(Log::open(*control, {}));
    const ArmedFault fault("log.sync", []() -> Result<> { return fail(ErrorCode::kIo, "the disk failed"); });
    (void)log->flushed().wait(log->append(RecordKind::kCommit, "payment"));
  };
  EXPECT_DEATH(commit_on_a_failing_disk(), "the disk failed");
}

}  // namespace
}  // namespace tideline
