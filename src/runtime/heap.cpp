#include "runtime/heap.h"

#include <malloc.h>
#include <sys/sysinfo.h>

#include <algorithm>

#include "base/bytes.h"

namespace tideline {

void keep_heaps_small() {
  constexpr int kMappedFromBytes = 4 * kMiB;
  // malloc_trim() leaves the free end of every heap but the first. These two bound that to 64 MiB in all.
  constexpr int kMostFreeEndBytes = kMiB;
  constexpr int kMostHeaps = 64;
  // NOLINTBEGIN(concurrency-mt-unsafe)
  mallopt(M_MMAP_THRESHOLD, kMappedFromBytes);
  mallopt(M_TRIM_THRESHOLD, kMostFreeEndBytes);
  mallopt(M_ARENA_MAX, std::min(kMostHeaps, 8 * get_nprocs()));
  // NOLINTEND(concurrency-mt-unsafe)
}

}  // namespace tideline
