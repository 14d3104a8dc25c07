#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "base/memory.h"
#include "pages/chunk_store.h"
#include "runtime/sync.h"

namespace tideline {

// Compressed copies of pages. Any may be dropped at any time. Memory is taken in steps as copies come, up to
// a limit, which starts at zero. Thread-safe.
class PackedPages {
 public:
  // The memory that this page's copy would take, or 0 if it does not compress enough to get one.
  [[nodiscard]] static std::size_t bytes_for(const char* page);

  // Calls `grew` when memory() has risen.
  PackedPages(std::size_t most_bytes, std::function<void()> grew);

  // Keeps a copy if there is room, and otherwise only now and then.
  void offer(PageId id, const char* page);
  // Replaces the page's copy, if it has one.
  void refresh(PageId id, const char* page);
  // False if there is no copy.
  [[nodiscard]] bool unpack(PageId id, char* page);
  void warm(PageId id);
  void forget(PageId id);

  // Gives back what it has beyond that.
  void set_limit(std::size_t bytes);
  [[nodiscard]] std::size_t memory() const { return rows_.load(std::memory_order_relaxed) * row_cost_; }

 private:
  struct alignas(64) Stripe {
    Stripe(char* first_row, std::size_t stride) : store(first_row, stride) {}

    Mutex mutex;
    ChunkStore store GUARDED_BY(mutex);
    unsigned offers GUARDED_BY(mutex) = 0;  // Those that found it full.
  };

  Stripe& stripe_of(PageId id);
  [[nodiscard]] bool admits(Stripe& stripe);
  void keep(PageId id, const char* page);
  void grow();
  void resize(std::size_t rows) REQUIRES(resize_mutex_);

  const std::size_t stride_;    // One row of each stripe.
  const std::size_t row_cost_;  // That, with its share of the indexes.
  const std::size_t most_rows_;
  const std::function<void()> grew_;
  const AlignedBuffer memory_;
  std::deque<Stripe> stripes_;
  Mutex resize_mutex_;  // Held to change the next two. It comes before a stripe's.
  std::atomic<std::size_t> rows_ = 0;
  std::atomic<std::size_t> allowed_rows_ = 0;
};

}  // namespace tideline
