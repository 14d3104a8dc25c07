#include "runtime/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <latch>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/checksum.h"
#include "runtime/sanitizers.h"

namespace tideline {
namespace {

TEST(Heap, KeepsNoLargeBufferThatWasFreed) {
  if (TIDELINE_ASAN + TIDELINE_TSAN != 0) GTEST_SKIP() << "a sanitizer has its own allocator";
  keep_heaps_small();
  const std::size_t before = mallinfo2().arena;
  // The first would teach glibc to take the others from a heap.
  for (int i = 0; i < 3; ++i) EXPECT_NE(crc32c(Bytes(24 * kMiB, 'x')), 0U);
  EXPECT_LT(mallinfo2().arena, before + 8 * kMiB);
}

TEST(Heap, KeepsLittleForEachThreadThatHasEnded) {
  if (TIDELINE_ASAN + TIDELINE_TSAN != 0) GTEST_SKIP() << "a sanitizer has its own allocator";
  constexpr int kThreads = 8;
  keep_heaps_small();
  const std::size_t before = mallinfo2().arena;
  std::latch each_has_a_heap(kThreads);
  std::vector<std::thread> threads(kThreads);
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      EXPECT_NE(crc32c(Bytes(3 * kMiB, 'x')), 0U);
      each_has_a_heap.arrive_and_wait();
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_LT(mallinfo2().arena, before + kThreads * kMiB);
}

}  // namespace
}  // namespace tideline
