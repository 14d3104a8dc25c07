#pragma once

#include <atomic>
#include <functional>
#include <stop_token>

#include "pages/position.h"

namespace tideline {

// Makes the fill of a gap give way to the live log. Both share a disk, a link and processors, and only the
// log can fall behind without bound. So each batch is followed by a wait for replay, and batches shrink while
// the two together take long. Thread-safe.
class GapPace {
 public:
  static constexpr std::size_t kMostPages = 512;

  // `heard_saved` gives how far the primary has come. Without it, nothing waits.
  GapPace(const CachePosition& position, std::function<Lsn()> heard_saved)
      : position_(position), heard_saved_(std::move(heard_saved)) {}

  // For one batch.
  struct Turn {
    Instant began;
    std::size_t pages = 0;  // The most that it may take.
  };
  [[nodiscard]] Turn begin() const { return {now(), batch_pages_}; }
  [[nodiscard]] Result<> give_way(Turn ended, const std::stop_token& stop);

 private:
  static constexpr std::size_t kLeastPages = 8;

  const CachePosition& position_;
  const std::function<Lsn()> heard_saved_;
  std::atomic<std::size_t> batch_pages_ = kLeastPages;
};

}  // namespace tideline
