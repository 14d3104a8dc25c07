#pragma once

#include <boost/container/static_vector.hpp>
#include <shared_mutex>
#include <span>

#include "base/ids.h"
#include "runtime/latch.h"

namespace tideline {

inline constexpr std::size_t kGlancedAtOnce = 16;

// For warming what latches guard. Taking a latch waits for every earlier trip to memory, so this takes those
// of a few pages first, and then shows the pages to `visit`. It waits for no latch, and so may leave some
// out.
template <class LatchOf, class Visit>
void glance_at(std::span<const PageId> pages, LatchOf latch_of, Visit visit) {
  for (const PageId page : pages) __builtin_prefetch(&latch_of(page), 1);
  while (!pages.empty()) {
    boost::container::static_vector<std::shared_lock<Latch>, kGlancedAtOnce> locks;
    boost::container::static_vector<PageId, kGlancedAtOnce> latched;
    for (; !pages.empty() && latched.size() < kGlancedAtOnce; pages = pages.subspan(1)) {
      std::shared_lock lock(latch_of(pages.front()), std::try_to_lock);
      if (!lock) continue;
      locks.push_back(std::move(lock));
      latched.push_back(pages.front());
    }
    visit(std::span<const PageId>(latched.data(), latched.size()));
  }
}

}  // namespace tideline
