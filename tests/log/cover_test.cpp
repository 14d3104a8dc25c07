#include "log/fixture.h"
#include "log/keeper.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

TEST(Keeper, DropsNoSegmentThatAFlushIsAboutToWrite) {
  const ScratchDir dir;
  const auto control = must(Control::open(dir.path()));
  const auto segments = must(Segments::open(control->kept().files(), Lsn()));
  const Watermark flushed{Lsn()};
  std::atomic<int> looks = 0;
  const ArmedFault count("log.disk_space", [&] { return ++looks, Result<>(); });
  LogKeeper keeper(*control, *segments, flushed,
                   {.smallest_segment_bytes = 64 * kKiB, .largest_segment_bytes = 64 * kKiB});
  const Lsn until(kMiB);
  must(keeper.cover(until, false));
  ASSERT_TRUE(eventually([&, goal = looks + 2] { return looks >= goal; }));
  EXPECT_GE(segments->extent().end, until);
}

}  // namespace
}  // namespace tideline
