#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "pages/page.h"
#include "runtime/clock.h"
#include "runtime/sync.h"

namespace tideline {

// How much of the cache should hold packed pages in place of frames. See journal/packed-pages.md.
// Thread-safe.
//
// It keeps a sample of the pages in the order of their last use. The pages that came between two uses of one
// tell, for every share at once, whether the second would find a frame, a packed copy or neither. The share
// that would have cost least lately is chosen. Reads are timed, so files that are as quick as memory get
// none.
class PackedShare {
 public:
  // The most that it ever gives of this memory.
  [[nodiscard]] static std::size_t most_of(std::size_t bytes);

  // `taken` gives what others have of these `bytes` at present. They come first. It calls `changed` when
  // it has chosen another share.
  PackedShare(std::size_t bytes, std::function<std::size_t()> taken, std::function<void()> changed);

  [[nodiscard]] bool samples(PageId page) const {
    return (number_of(page) + 1) * 0x6A09E667F3BCC909 < sampled_below_;
  }
  // These two are for pages that it samples. `bytes` are those of its copy, or 0 if it gets none.
  void note_use(PageId page);
  void note_read(PageId page, Duration time, std::size_t bytes);

  // What one more byte of the cache would have spared since the last call, counted in reads.
  [[nodiscard]] double take_reads_a_byte();
  // Whether that would say enough to act on.
  [[nodiscard]] bool misses_memory();

  [[nodiscard]] std::size_t most() const { return most_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_at(chosen_, taken_()); }

 private:
  static constexpr std::size_t kShares = 17;  // From none to the most.
  struct Sampled {
    std::uint32_t page;
    std::uint16_t packed_bytes;
    bool measured;
  };
  // What it would take to hold a page until its next use.
  struct Reach {
    double frame_bytes;
    double packed_bytes;
  };

  [[nodiscard]] std::size_t bytes_at(std::size_t share, std::size_t taken) const;
  void wander();
  Reach move_to_front(std::uint32_t page) REQUIRES(mutex_);
  // Of a use, in µs, if others had `taken` so much.
  [[nodiscard]] double cost_of(Reach reach, std::size_t share, std::size_t taken) const REQUIRES(mutex_);
  // False if all shares would have had the page in a frame.
  bool charge(Reach reach) REQUIRES(mutex_);
  // True if the choice has changed.
  bool choose() REQUIRES(mutex_);

  const std::size_t bytes_;
  const bool wanders_;  // By a fault point: it takes each share in turn, so that tests with little data pack.
  const std::size_t most_;
  const std::size_t one_in_;
  const std::uint64_t sampled_below_;
  const std::size_t most_sampled_;
  const std::function<std::size_t()> taken_;
  const std::function<void()> changed_;
  std::atomic<std::size_t> chosen_ = 0;
  alignas(64) std::array<std::atomic<std::uint32_t>, 16> latest_{};  // Spares busy pages the mutex.
  alignas(64) Mutex mutex_;
  std::size_t uses_ GUARDED_BY(mutex_) = 0;
  std::size_t reads_ GUARDED_BY(mutex_) = 0;
  double read_cost_ GUARDED_BY(mutex_) = 0;
  std::size_t charges_ GUARDED_BY(mutex_) = 0;
  std::vector<Sampled> sampled_ GUARDED_BY(mutex_);     // The latest first.
  double usual_bytes_ GUARDED_BY(mutex_) = kPageBytes;  // Stands for those that were not measured.
  double spared_ GUARDED_BY(mutex_) = 0;                // Sampled reads that a margin more would have spared.
  std::array<double, kShares> costs_ GUARDED_BY(mutex_){};
};

}  // namespace tideline
