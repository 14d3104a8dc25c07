// Retention, recycling and write admission (I12).
#include <gmock/gmock.h>

#include "log/bin.h"
#include "log/fixture.h"
#include "log/keeper.h"
#include "log/kept/files.h"
#include "runtime/device.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

using testing::HasSubstr;

void checkpoint(const LogNode& node, Lsn redo) {
  must(node.control->update([&](ControlState& state) { state.redo = redo; }));
}

Result<> disk_full() { return fail(ErrorCode::kDiskFull, "no space left"); }

TEST(Retention, KeepsWhatAnyoneNeeds) {
  Retention retention(Lsn(10));
  EXPECT_EQ(retention.raise_floor(Lsn(90)), Lsn(10));
  auto backup = must(retention.hold("backup", Lsn(20)));
  retention.set_archived(Lsn(50));
  EXPECT_EQ(retention.raise_floor(Lsn(90)), Lsn(20));
  EXPECT_EQ(retention.needs().front().owner, "backup");
  backup.move_to(Lsn(60));
  EXPECT_EQ(retention.raise_floor(Lsn(40)), Lsn(40));
  EXPECT_EQ(retention.raise_floor(Lsn(90)), Lsn(50));
  EXPECT_EQ(retention.needs().front().owner, "archive");
  backup = {};
  retention.set_archived(Lsn::max());
  EXPECT_EQ(retention.raise_floor(Lsn(90)), Lsn(90));
}

TEST(Retention, PromisesNothingBelowTheFloor) {
  Retention retention(Lsn(10));
  EXPECT_TRUE(fails_with(retention.hold("backup", Lsn(9)), ErrorCode::kNotFound));
  auto standby = retention.hold_all("standby n2");
  standby.move_to(Lsn(3));
  EXPECT_EQ(standby.position(), Lsn(10));
}

TEST(Space, AShortStandbyTakesLogOnlyWhileItsDiskGetsNoFuller) {
  constexpr std::uint64_t kReserve = 1600;
  ReceivingLimit limit;
  const auto until = [&](std::uint64_t flushed, std::uint64_t free_bytes) {
    limit.observe(Lsn(flushed), free_bytes, kReserve);
    return limit.until();
  };
  EXPECT_EQ(until(1000, 900), Lsn::max());
  EXPECT_EQ(until(2000, 700), Lsn(2100));
  EXPECT_EQ(until(2050, 700), Lsn(2150));
  EXPECT_EQ(until(2100, 600), Lsn(2150));
  EXPECT_EQ(until(2150, 600), Lsn(2150));
  EXPECT_EQ(until(2150, 750), Lsn(2250));
  EXPECT_EQ(until(2200, 900), Lsn::max());
}

TEST(Space, DeletesExactlyWhatRetentionGivesUp) {
  LogNode node;
  std::mt19937_64 random(1);
  const Lsn held = node.write_random(3 * kMiB, random);
  const Lsn end = node.write_random(3 * kMiB, random);
  const Bytes kept = node.contents(held);
  const auto hold = must(node.log->retention().hold("backup", held));
  checkpoint(node, end);
  node.log->retention().set_archived(end);
  ASSERT_TRUE(eventually([&] { return !path_exists(node.dir.path() / "log/0000000000000000.log"); }));
  EXPECT_EQ(node.log->start(), held);
  EXPECT_TRUE(node.contents(held) == kept);
}

// On a busy disk, making a segment takes longer than filling a small one.
TEST(Space, SegmentsGrowWhenMakingThemHoldsAStandbyUp) {
  LogNode primary;
  std::mt19937_64 random(3);
  primary.write_random(16 * kMiB, random);
  const Bytes records = primary.contents();

  LogNode standby;
  standby.options.smallest_segment_bytes = 64 * kKiB;
  standby.options.largest_segment_bytes = 8 * kMiB;
  standby.reopen();
  std::atomic<int> made = 0;
  const ArmedFault count("log.segment.create", [&]() -> Result<> { return ++made, Result<>(); });
  must(standby.log->receive(Lsn(), records));
  standby.close();
  EXPECT_LT(made, 40);
}

TEST(Space, SegmentsThatAreMadeAtOnceJoinTheChainOrLeaveNothing) {
  const ScratchDir dir;
  constexpr std::uint64_t kSize = 64 * kKiB;
  KeptFiles kept(dir.path());
  const auto segments = must(Segments::open(kept, Lsn()));
  const auto extend = [&] { return segments->extend(Lsn::max(), kSize, false, Segments::kMostAtOnce); };
  const auto expect_chain_of = [&](std::size_t count) {
    EXPECT_EQ(segments->extent().end, Lsn(count * kSize));
    EXPECT_EQ(must(list_directory(dir.path() / "log")).size(), count);
  };
  const auto fail_third = [&](const char* step) {
    std::atomic<int> calls = 0;
    const ArmedFault fault(step, [&] { return ++calls == 3 ? disk_full() : Result<>(); });
    EXPECT_TRUE(fails_with(extend(), ErrorCode::kDiskFull));
  };
  must(extend());
  expect_chain_of(4);
  fail_third("log.segment.create");
  expect_chain_of(4);
  fail_third("log.segment.before_rename");
  expect_chain_of(6);

  must(replace_file(dir.path() / "log/next-4.new", "as a crash left it"));
  must(segments->remove_strays(Lsn()));
  must(extend());
  EXPECT_EQ(must(Segments::open(kept, Lsn()))->extent().end, Lsn(10 * kSize));
}

TEST(Space, RecycledSegmentsNeverReadAsLog) {
  LogNode node;
  std::mt19937_64 random(2);
  const Bytes edits(4096 - record_bytes(0, 0), 'x');  // Old records lie exactly where new ones could.
  for (int round = 0; round < 5; ++round) {
    for (int i = 0; i < 700; ++i) node.write(edits);
    const Lsn redo = node.flush();
    checkpoint(node, redo);
    node.log->retention().set_archived(Lsn::max());
    ASSERT_TRUE(eventually([&] { return node.log->start() == redo; }));
    for (std::uint64_t left = random() % 500; left > 0; --left) node.write(edits);
    const Lsn end = node.flush();
    node.reopen();
    ASSERT_EQ(node.log->end(), end);
    ASSERT_EQ(node.contents(node.log->start()).size(), end.bytes_since(node.log->start()));
  }
}

TEST(Space, AReaderThatRacesDeletionGetsTheLogOrHearsThatItIsGone) {
  LogNode node;
  node.log->retention().set_archived(Lsn::max());
  const std::jthread reader([&](const std::stop_token& stop) {
    Bytes buffer(kMiB, '\0');
    while (!stop.stop_requested()) {
      const Lsn from = node.log->start();
      const auto size = node.log->read(from, Lsn::max(), buffer);
      if (!size) {
        ASSERT_TRUE(fails_with(size, ErrorCode::kNotFound));
        continue;
      }
      ASSERT_EQ(intact_prefix({buffer.data(), *size}, from, {}), *size);
    }
  });
  std::mt19937_64 random(3);
  std::vector<Lsn> ends(3);
  for (int round = 0; round < 40; ++round) {
    ends.push_back(node.write_random(kMiB, random));
    checkpoint(node, ends[round]);
  }
}

TEST(Space, RefusesWritesAtTheLimitNamesTheHolderAndResumes) {
  LogNode node;
  node.options.limit_bytes = 2 * kMiB;
  node.reopen();
  std::mt19937_64 random(4);
  auto hold = node.log->retention().hold_all("standby n3");
  node.log->retention().set_archived(Lsn::max());
  checkpoint(node, node.write_random(kMiB, random));
  must(node.log->admit());
  const Lsn end = node.write_random(kMiB, random);
  ASSERT_TRUE(fails_with(node.log->admit(), ErrorCode::kDiskFull));
  EXPECT_THAT(node.log->admit().error().message,
              testing::AllOf(HasSubstr("log_limit"), HasSubstr("standby n3")));
  EXPECT_TRUE(node.log->flushed().wait(node.log->append(RecordKind::kCommit, "admitted earlier")));
  hold.move_to(end);
  EXPECT_TRUE(eventually([&] { return node.log->admit().has_value(); }));
}

TEST(Space, AShortDiskRefusesWritesButStillStartsATimeline) {
  LogNode node;
  {
    const ArmedFault short_disk("log.disk_space", disk_full);
    ASSERT_TRUE(eventually([&] { return !node.log->admit(); }));
    std::mt19937_64 random(5);
    node.write_random(2 * kMiB, random);
    must(node.log->start_timeline({1, 11}));
  }
  EXPECT_TRUE(eventually([&] { return node.log->admit().has_value(); }));
}

TEST(Space, AShortStandbyStillTakesTheLogThatEndsAnElection) {
  LogNode winner;
  std::mt19937_64 random(10);
  must(winner.log->start_timeline({1, 11}));
  winner.write_random(2 * kMiB, random);
  const Lsn started = must(winner.log->start_timeline({2, 22}));
  const Bytes records = winner.contents();

  LogNode standby;
  const ArmedFault short_disk("log.disk_space", disk_full);
  must(standby.log->adopt(winner.log->history()));
  must(standby.log->receive(Lsn(), records));
  EXPECT_EQ(standby.flush(), started);
  winner.write_random(2 * kMiB, random);
  EXPECT_TRUE(fails_with(standby.log->receive(started, winner.contents(started)), ErrorCode::kDiskFull));
}

// Under load this much would take over a quarter of an hour to trickle back.
Path reopen_with_retired_file(LogNode& node) {
  const Path retired = node.dir.path() / "log/0123456789abcdef.retired";
  must(must(File::open(retired, {.create = true})).truncate(64 * kMiB));
  node.reopen();
  return retired.parent_path();
}

bool holds_retired_files(const Path& folder) {
  return std::ranges::any_of(must(list_directory(folder)), Bin::holds);
}

TEST(Space, RetiredFilesAreFreedInALull) {
  LogNode node;
  const Path folder = reopen_with_retired_file(node);
  EXPECT_TRUE(eventually([&] { return !holds_retired_files(folder); }));
}

TEST(Space, RetiredFilesAreFreedUnderLoadOnceTheDiskIsShort) {
  LogNode node;
  const Path folder = reopen_with_retired_file(node);
  std::mt19937_64 random(8);
  node.write_random(4 * kMiB, random);
  const ArmedFault short_disk("log.disk_space", disk_full);
  EXPECT_TRUE(eventually([&] {
    node.write_random(16 * kKiB, random);
    return !holds_retired_files(folder);
  }));
}

TEST(Space, RetiredFilesInMemoryAreFreedUnderLoad) {
  const auto memory = File::open("/dev/shm");
  if (!memory || !memory->device().in_memory()) GTEST_SKIP() << "/dev/shm is no tmpfs";
  LogNode node;
  node.close();
  const Path folder = memory->path() / node.dir.path().filename();
  must(make_directories(folder / "log"));
  node.control = must(Control::open(folder));
  const File retired = must(File::open(folder / "log/0123456789abcdef.retired", {.create = true}));
  must(retired.truncate(512 * kMiB));
  node.log = must(Log::open(*node.control, node.options));
  std::mt19937_64 random(8);
  EXPECT_TRUE(eventually([&] {
    node.write_random(16 * kKiB, random);
    return must(retired.size()) <= 384 * kMiB || !holds_retired_files(folder / "log");
  }));
  node.close();
  must(remove_tree(folder));
}

TEST(Space, ALogThatStartsAnewReusesItsOldSegments) {
  LogNode node;
  std::mt19937_64 random(9);
  node.write_random(16 * kMiB, random);
  const ArmedFault no_new_files("log.segment.create",
                                [] { return Result<>(fail(ErrorCode::kDiskFull, "new")); });
  const Lsn start = node.log->end() + kGiB;
  must(node.log->restart_at(start, node.log->history()));
  const Lsn end = node.write_random(kMiB, random);
  const Bytes written = node.contents(start);
  node.reopen();
  EXPECT_EQ(node.log->end(), end);
  EXPECT_TRUE(node.contents(start) == written);
}

TEST(Space, AFailoverDoesNotWaitForASlowDeletion) {
  LogNode node;
  std::mt19937_64 random(6);
  const Lsn fork = node.write_random(2 * kMiB, random);
  node.write("never saved");
  Watermark stage;
  const ArmedFault slow_disk("log.before_retire", [&]() -> Result<> {
    stage.raise(Lsn(1));
    (void)stage.wait(Lsn(2));
    return {};
  });
  checkpoint(node, fork);
  node.log->retention().set_archived(fork);
  ASSERT_TRUE(stage.wait(Lsn(1)));
  must(node.log->adopt(History().branch({1, 11}, fork)));
  EXPECT_EQ(node.log->end(), fork);
  must(node.log->start_timeline({2, 22}));
  stage.raise(Lsn(2));
  node.close();
}

TEST(Space, AFullDiskHoldsTheFlushBackAndDropsNothing) {
  LogNode node;
  std::optional<ArmedFault> full;
  full.emplace("log.segment.create", disk_full);
  for (int i = 0; i < 10; ++i) node.write(Bytes(100'000, 'x'));
  EXPECT_FALSE(node.log->flushed().wait(node.log->end(), now() + 100ms));
  EXPECT_TRUE(fails_with(node.log->start_timeline({1, 11}), ErrorCode::kDiskFull));
  full.reset();
  const Lsn end = node.flush();
  node.reopen();
  EXPECT_EQ(node.contents().size(), end.offset());
}

}  // namespace
}  // namespace tideline
