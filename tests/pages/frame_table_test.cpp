#include "pages/frame_table.h"

#include <gtest/gtest.h>

#include <climits>
#include <thread>

#include "runtime/task.h"

namespace tideline {
namespace {

TEST(FrameTable, FramesThatWereTakenInAdvanceRetireToo) {
  constexpr std::size_t kFrames = 16384;
  std::size_t set_aside = 0;
  FrameTable table(kFrames, [&] { return set_aside; }, [](const PagePin&) { return true; }, [](auto) {});
  std::uint64_t next = 0;
  const auto frame_of_new_page = [&] {
    const Result<PagePin> pin = table.find_or_add(PageId{next++});
    CHECK(pin.has_value());
    return static_cast<std::size_t>(&pin->frame() - table.frames().data());
  };
  while (next < kFrames) frame_of_new_page();
  for (Frame& frame : table.frames()) table.evict(frame);
  while (frame_of_new_page() + 1 != table.frames().size()) {
  }

  set_aside = kFrames / 2 * kPageBytes;
  EXPECT_TRUE(table.retire_surplus().empty());
  for (std::size_t count = 0; count < kFrames; ++count) ASSERT_LT(frame_of_new_page(), kFrames / 2);
}

TEST(FrameTable, MemoryThatComesBackWakesAWaiterAtWhicheverMomentItComes) {
  constexpr std::size_t kFrames = 256;
  for (int looks_before = 1; looks_before < 20; ++looks_before) {
    std::atomic<int> looks_left = INT_MAX;
    const auto set_aside = [&] { return --looks_left >= 0 ? kFrames / 2 * kPageBytes : 0; };
    FrameTable table(kFrames, set_aside, [](const PagePin&) { return true; }, [](auto) {});
    std::vector<PagePin> pins;
    while (pins.size() < kFrames / 2) pins.push_back(table.find_or_add(PageId{pins.size()}).value());
    const std::jthread evictor([&](const std::stop_token& stop) {
      while (table.await_leaving(stop)) looks_left = 0;
    });
    sleep_for(5ms);  // An evictor that starts later would hide the fault.
    looks_left = looks_before;
    EXPECT_TRUE(table.find_or_add(PageId{kFrames}));
  }
}

}  // namespace
}  // namespace tideline
