#include "runtime/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>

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

}  // namespace
}  // namespace tideline
