#include "node/parts/instance.h"

#include <future>

#include "support/storage.h"

namespace tideline {
namespace {

TEST(Instance, FailsOnceItsCacheHasBeenStuckForLong) {
  TestStorage node({.cache_bytes = 2 * kMiB});
  node.replayer.reset();
  node.cache.reset();
  Config config;
  config.failover_timeout = 10ms;
  Instance instance(config, must(PageCache::open(*node.control, *node.log, {.cache_bytes = 2 * kMiB})));
  PageCache& cache = instance.cache();
  std::vector<PagePin> pins;
  while (pins.size() < cache.usable_pages()) pins.push_back(must(cache.pin(PageId{pins.size()})));
  EXPECT_FALSE(instance.failure());

  auto waiter = std::async(std::launch::async, [&] { return cache.pin(PageId{5000}); });
  std::optional<Error> failure;
  while (!(failure = instance.failure())) sleep_for(1ms);
  EXPECT_EQ(failure->code, ErrorCode::kUnavailable);  // Not damage, so the node opens it anew.
  instance.interrupt();
  EXPECT_TRUE(fails_with(waiter.get(), ErrorCode::kStopped));
}

}  // namespace
}  // namespace tideline
