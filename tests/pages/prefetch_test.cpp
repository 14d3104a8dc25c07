#include "support/page_load.h"

namespace tideline {
namespace {

// So many readers could pin the whole cache, and the writers keep frames short.
TEST(Prefetch, ManyReadersInATinyCacheAllFinishWithTheRightPages) {
  constexpr std::uint64_t kPages = 1024;
  TestStorage node({.cache_bytes = 2 * kMiB});
  node.lead();
  PageCache& cache = *node.cache;
  std::mt19937_64 filling(1);
  change_pages(cache, filling, {PageId{0}, kPages}, 3000);
  const std::vector<PageSource::Digest> expected = contents_of(cache, kPages);

  std::vector<std::jthread> writers;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    writers.emplace_back([&, seed](const std::stop_token& stop) {
      for (std::mt19937_64 random(seed); !stop.stop_requested();)
        touch_pages(cache, random, {PageId{kPages}, kPages}, 10);
    });
  }
  std::vector<std::jthread> readers;
  for (std::uint64_t seed = 0; seed < 48; ++seed) {
    readers.emplace_back([&, seed] {
      std::mt19937_64 random(seed);
      std::vector<PageId> pages(cache.prefetch_limit());
      for (int round = 0; round < 30; ++round) {
        for (PageId& page : pages) page = PageId{random() % kPages};
        cache.prefetch(pages);
        for (const PageId page : pages) {
          const PagePin pin = must(cache.pin(page));
          const ReadLatch latch(pin);
          ASSERT_TRUE(PageSource::Digest::of(pin.frame().page) == expected[number_of(page)]);
        }
      }
    });
  }
}

}  // namespace
}  // namespace tideline
