#include <sys/stat.h>

#include <fstream>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "base/memory.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/latch.h"
#include "runtime/task.h"
#include "runtime/watermark.h"
#include "support/support.h"

namespace tideline {
namespace {

TEST(Backoff, DoublesUpToItsLimitUntilItIsReset) {
  Backoff pause(2ms, 10ms);
  for (const Duration expected : {2ms, 4ms, 8ms, 10ms, 10ms}) EXPECT_EQ(pause.next(), expected);
  pause.reset();
  EXPECT_EQ(pause.next(), 2ms);
  EXPECT_EQ(pause.next(), 4ms);
}

TEST(ParallelFor, WaitsForNoThread) {
  constexpr int kMostRefusals = 10;
  int tries = 0;
  const ArmedFault no_thread("task.start", [&] {
    return ++tries > kMostRefusals ? Result<>() : fail(ErrorCode::kUnavailable, "no thread");
  });
  std::atomic<std::size_t> sum = 0;
  must(parallel_for("test", 4, 10, [&](std::size_t index) -> Result<> {
    sum += index;
    return {};
  }));
  EXPECT_EQ(sum, 45U);
  EXPECT_LT(tries, kMostRefusals);
}

TEST(Latch, ExcludesWritersFromEverybody) {
  Latch latch;
  std::uint64_t left = 0;
  std::uint64_t right = 0;
  must(parallel_for("test", 16, 16, [&](std::size_t index) -> Result<> {
    for (int i = 0; i < 20'000; ++i) {
      if (index % 2 == 0) {
        const std::unique_lock lock(latch);
        ++left;
        ++right;
      } else if (const std::shared_lock lock(latch); left != right) {
        return fail(ErrorCode::kCorrupt, "saw half a write");
      }
    }
    return {};
  }));
  EXPECT_EQ(left, 8 * 20'000);
}

TEST(Watermark, ReleasesEveryWaiterDespiteTimeouts) {
  Watermark mark;
  std::atomic<std::uint64_t> asked = 0;
  const std::jthread raiser([&](const std::stop_token& stop) {
    while (sleep_for(50us, stop)) mark.raise(Lsn(asked));
  });
  must(parallel_for("test", 32, 32, [&](std::size_t index) -> Result<> {
    for (int i = 0; i < 300; ++i) {
      const Lsn target(++asked);
      if (index % 2 == 0) (void)mark.wait(target, now() + 60us);
      if (!mark.wait(target) || mark.get() < target) return fail(ErrorCode::kCorrupt, "released early");
    }
    return {};
  }));
  EXPECT_EQ(mark.get(), Lsn(32UL * 300));
}

TEST(Watermark, StopsAndCloses) {
  Watermark mark(Lsn(5));
  std::ignore =
      std::jthread([&](const std::stop_token& stop) { EXPECT_FALSE(mark.wait(Lsn(6), kNever, stop)); });
  const std::jthread waiter([&] { EXPECT_FALSE(mark.wait(Lsn(6))); });
  mark.close();
  EXPECT_TRUE(mark.wait(Lsn(5)));
}

// Each side has its answer only once the other has been woken.
TEST(WakeBatch, WakesAtItsEndOrBeforeItsTaskSleeps) {
  constexpr std::uint64_t kRounds = 2000;
  Watermark asked;
  Watermark answered;
  const std::jthread other([&] {
    for (std::uint64_t round = 1; round <= kRounds && asked.wait(Lsn(round)); ++round) {
      const WakeBatch wakes;
      answered.raise(Lsn(round));
    }
  });
  const WakeBatch wakes;
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    asked.raise(Lsn(round));
    ASSERT_TRUE(answered.wait(Lsn(round)));
  }
}

TEST(File, TransfersScatterAndReadZerosPastTheEnd) {
  const ScratchDir dir;
  const File file = must(File::open(dir.path() / "f", {.create = true, .direct = true}));
  constexpr std::size_t kBlocks = 300;
  const AlignedBuffer memory(kBlocks * kDirectAlignment);
  std::vector<iovec> parts;
  std::vector<Transfer> transfers;
  for (std::size_t i = 0; i < kBlocks; ++i)
    parts.push_back({memory.data() + i * kDirectAlignment, kDirectAlignment});
  for (std::size_t i = 0; i < kBlocks; ++i)
    transfers.push_back({&file, i * kDirectAlignment, {&parts[i], 1}});
  std::ranges::fill(memory.span(), 'a');
  must(write_all(std::span(transfers).first(200)));
  std::ranges::fill(memory.span(), 'b');
  must(read_all(transfers));
  EXPECT_TRUE(view_of(memory.span()) ==
              Bytes(200 * kDirectAlignment, 'a') + Bytes(100 * kDirectAlignment, 0));
}

TEST(File, ReadsAPipeToItsEnd) {
  const ScratchDir dir;
  const Path pipe = dir.path() / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const Bytes sent(300 * kKiB + 1, 'x');
  const std::jthread writer([&] { std::ofstream(pipe) << sent; });
  EXPECT_TRUE(must(read_file(pipe)) == sent);
}

TEST(File, AFailedReplaceKeepsTheOldContents) {
  const ScratchDir dir;
  must(replace_file(dir.path() / "f", "old"));
  const ArmedFault fault("file.sync", []() -> Result<> { return fail(ErrorCode::kIo, "no"); });
  EXPECT_FALSE(replace_file(dir.path() / "f", "new"));
  EXPECT_EQ(must(read_file(dir.path() / "f")), "old");
  EXPECT_EQ(must(list_directory(dir.path())).size(), 1);
}

TEST(ArmedFault, OutlivesAnActionThatIsUnderWay) {
  std::atomic<bool> reached = false;
  std::atomic<bool> returned = false;
  std::jthread visitor;
  {
    const ArmedFault fault("test.point", [&]() -> Result<> {
      if (reached.exchange(true)) return fail(ErrorCode::kIo, "still armed");
      while (!fault_point("test.point")) sleep_for(1ms);
      sleep_for(50ms);  // Gives a destructor that does not wait the time to show it.
      returned = true;
      return {};
    });
    visitor = std::jthread([] { must(fault_point("test.point")); });
    while (!reached) sleep_for(1ms);
  }
  EXPECT_TRUE(returned);
}

}  // namespace
}  // namespace tideline
