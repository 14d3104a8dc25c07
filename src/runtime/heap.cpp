#include "runtime/heap.h"

#include <malloc.h>

#include "base/bytes.h"

namespace tideline {

void keep_heaps_small() {
  constexpr int kMostBytes = 4 * kMiB;
  mallopt(M_MMAP_THRESHOLD, kMostBytes);  // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TRIM_THRESHOLD, kMostBytes);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace tideline
