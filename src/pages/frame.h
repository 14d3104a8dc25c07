#pragma once

#include <atomic>
#include <cstdint>

#include "base/latch.h"
#include "pages/page.h"

namespace tideline {

// One slot of the page cache.
struct alignas(64) Frame {
  static constexpr std::uint32_t kUnowned = 1U << 31;  // In `pins`: free, or being evicted.

  std::atomic<std::uint32_t> pins = kUnowned;
  Latch latch;
  std::atomic<PageId> id{};
  char* page = nullptr;
  // The start of the first record that the page files lack; Lsn::max() when clean.
  std::atomic<Lsn> dirty_since = Lsn::max();
  std::atomic<std::uint32_t> next_in_bucket = 0;
  std::atomic<bool> loaded = false;
  std::atomic<bool> referenced = false;
  std::atomic<bool> being_written = false;
  bool replayed = false;  // Last changed by replay, or read from disk under it. Guarded by `latch`.
  bool torn = false;      // Failed its checksum; replay may yet mend it. Guarded by `latch`.
};

// The newest page that this thread has read on a standby. See PageCache::pin().
inline thread_local Lsn newest_position_seen;

}  // namespace tideline
