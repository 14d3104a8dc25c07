// A cache that has few frames left, or none.
#include <future>

#include "base/error_cause.h"
#include "support/page_load.h"

namespace tideline {
namespace {

using Check = std::function<Result<>()>;

TEST(APromotedCache, TakesBackTheFramesThatItsEditsHeld) {
  constexpr PageRange kAll{PageId{0}, 8192};
  TestStorage primary;
  TestStorage standby({.cache_bytes = 8 * kMiB, .redo_time = 24h});
  primary.lead();
  std::mt19937_64 random(1);
  const std::size_t capacity = standby.cache->capacity_pages();
  // It is catching up, and so lets its edits take all that they may.
  touch_pages(*primary.cache, random, kAll, 200'000);
  ASSERT_TRUE(primary.log->saved().wait(primary.log->end()));
  standby.follow(primary);
  ASSERT_TRUE(standby.replayer->replayed().wait(primary.log->end()));
  ASSERT_LT(standby.cache->usable_pages(), capacity * 2 / 3);
  EXPECT_LE(standby.cache->prefetch_limit(), capacity / 48);

  standby.lead();
  for (const Instant until = now() + 2min; standby.cache->usable_pages() < capacity * 3 / 4; sleep_for(1ms))
    ASSERT_LT(now(), until);
  EXPECT_EQ(contents_of(*standby.cache, kAll.count), contents_of(*primary.cache, kAll.count));
}

class EveryFramePinned : public testing::Test {
 protected:
  EveryFramePinned() {
    node_.lead();
    while (pins_.size() < node_.cache->usable_pages())
      pins_.push_back(must(node_.cache->pin(PageId{pins_.size()})));
  }

  std::future<Result<PagePin>> pin_another(std::shared_ptr<const Check> check_interrupt) {
    return std::async(std::launch::async, [this, check = std::move(check_interrupt)] {
      Reading::of_this_task().check_interrupt = check;
      return node_.cache->pin(PageId{5000});
    });
  }

  TestStorage node_{{.cache_bytes = 2 * kMiB}};
  std::vector<PagePin> pins_;
};

TEST_F(EveryFramePinned, AClientsWaitCanBeCancelled) {
  const auto cancelled = [] { return Result<>(fail(ErrorCode::kCancelled, "cancelled")); };
  EXPECT_TRUE(fails_with(pin_another(std::make_shared<Check>(cancelled)).get(), ErrorCode::kCancelled));
}

TEST_F(EveryFramePinned, AClientIsRefusedRatherThanLeftWaiting) {
  const auto check = std::make_shared<Check>([] { return Result<>(); });
  const Result<PagePin> refused = pin_another(check).get();
  ASSERT_FALSE(refused);
  EXPECT_TRUE(failed_for(ErrorCause::kNodeBusy, refused));
  pins_.clear();
  EXPECT_TRUE(pin_another(check).get());
}

TEST_F(EveryFramePinned, TheCacheSaysSoWhileOtherTasksWait) {
  auto waiter = pin_another(nullptr);
  while (node_.cache->deadlocked_for() < 10ms) sleep_for(1ms);
  pins_.clear();
  EXPECT_TRUE(waiter.get());
  EXPECT_EQ(node_.cache->deadlocked_for(), Duration());
}

}  // namespace
}  // namespace tideline
