#include "pages/frame_table.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tideline
