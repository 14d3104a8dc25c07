#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>

#include "pages/page.h"

namespace tideline {

// How much of the cache the pending edits may take from the frames. See journal/pending-edits.md.
// Thread-safe.
//
// A primary lives by its frames, and leaves the edits a third of their most. A standby needs few, and takes
// as much as makes a merge worth its transfers. One that is catching up takes all that it may, and merges
// later.
class EditBudget {
 public:
  enum class Role : std::uint8_t { kCatchingUp, kStandby, kPrimary };

  // A page with this many bytes of edits is better off written.
  static constexpr std::size_t kMostPageBytes = kPageBytes / 2;
  // Likewise, for one that leaves a frame, since that write needs no read.
  static constexpr std::size_t kMostEvictedBytes = kPageBytes / 8;

  explicit EditBudget(std::size_t most) : most_(most), step_(most / 64 + 1), merge_above_(highest_mark()) {}

  // Roles only follow each other in their order.
  void assume(Role role, std::size_t memory) {
    if (role <= role_) return;
    role_ = role;
    // A promoted standby merges what it has beyond a primary's share, since its writers need those frames.
    merge_above_ =
        role == Role::kPrimary ? most_ / 3 : std::min(std::max(memory + step_, most_ / 12), highest_mark());
  }

  [[nodiscard]] std::size_t most() const { return most_; }
  // The frames follow the edits' memory in steps of this size.
  [[nodiscard]] std::size_t step() const { return step_; }
  [[nodiscard]] std::size_t merge_above() const { return merge_above_.load(std::memory_order_relaxed); }

  // A page with more is merged alone, since that frees more memory for each transfer than a group would.
  [[nodiscard]] std::size_t busy_bytes() const { return busy_bytes_.load(std::memory_order_relaxed); }

  // Hears what the best groups hold for each page. False if they should rather be left to fill.
  bool approve_merge(std::size_t page_bytes, std::size_t memory) {
    if (role_ != Role::kStandby) return true;
    const std::size_t mark = merge_above();
    // Four times the usual, or twice where that is much. See journal/taking-log-in.md.
    const std::size_t busy = std::max(std::min(4 * page_bytes, kMostPageBytes / 2), 2 * page_bytes);
    busy_bytes_ = std::clamp(busy, kMostEvictedBytes / 2, kMostPageBytes);
    if (page_bytes > 2 * kMostEvictedBytes) merge_above_ = std::max(mark - std::min(mark, step_), most_ / 12);
    if (page_bytes >= kMostEvictedBytes || memory + step_ > highest_mark()) return true;
    merge_above_ = memory + step_;
    return false;
  }

  // The most that a page's edits may come to by shelving. As a primary's room runs out, ever shorter chains
  // end in a write, until they leave as fast as they come. The merger, which must read, seldom gets a turn.
  [[nodiscard]] std::size_t shelving_limit(std::size_t memory) const {
    if (role_ != Role::kPrimary) return memory < most_ ? busy_bytes() : 0;
    constexpr double kFrom = 0.75;
    constexpr double kHalvings = 7;
    const double pressure =
        (3 * static_cast<double>(memory) / static_cast<double>(most_) - kFrom) / (1 - kFrom);
    if (pressure <= 0) return kMostPageBytes;
    return pressure < 1 ? static_cast<std::size_t>(kMostPageBytes * std::exp2(-kHalvings * pressure)) : 0;
  }

 private:
  // What is above it takes a burst without holding replay up.
  [[nodiscard]] std::size_t highest_mark() const { return most_ - most_ / 16; }

  const std::size_t most_;
  const std::size_t step_;
  std::atomic<Role> role_ = Role::kCatchingUp;
  std::atomic<std::size_t> merge_above_;
  std::atomic<std::size_t> busy_bytes_ = kMostPageBytes;
};

}  // namespace tideline
