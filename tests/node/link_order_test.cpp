#include "node/archiving/link_order.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

TEST(LinkOrder, ASlowArchiveSlowsWritesOnlyOnceItHasTakenHalfOfTheRoom) {
  constexpr Duration kTick = 10ms;
  constexpr std::uint64_t kOffered = 3'000'000;  // These two are for each tick.
  constexpr std::uint64_t kArchived = 2'000'000;
  constexpr std::uint64_t kRoom = 20 * kGiB;
  Flow flow(1s);
  Lsn saved(1);
  repo::ArchiveStatus archive{.archived = saved};
  std::optional<FlowLimit> limit;
  for (Instant at(1h); at < Instant(1h + 5min); at += kTick) {
    const std::uint64_t backlog = saved.bytes_since(archive.archived);
    ASSERT_LT(backlog, kRoom / 2 + kGiB);
    const Consumer consumer = archive_as_consumer(archive, kRoom - backlog);
    limit = flow.judge(at, saved, {&consumer, 1});
    ASSERT_TRUE(!limit || backlog > kRoom / 2) << backlog;
    const auto admitted =
        limit ? static_cast<std::uint64_t>(limit->bytes_per_second * to_seconds(kTick)) : kOffered;
    saved = saved + std::min(admitted, kOffered);
    archive.archived = std::min(saved, archive.archived + kArchived);
  }
  EXPECT_TRUE(limit);
}

}  // namespace
}  // namespace tideline
