#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "pages/page.h"
#include "runtime/file.h"

namespace tideline {

// How much of the cache the pending edits may take from the frames, and which way they leave. See
// journal/pending-edits.md and journal/writing-in-order.md. Thread-safe.
//
// The merger keeps them at a *mark*. A standby needs few frames, and raises that until a merge is worth its
// transfers. One that is catching up takes all that it may. A primary moves it to where a byte spares as many
// writes as it would spare reads in a frame. Stubs keep as much as spares more than either.
class EditBudget {
 public:
  enum class Role : std::uint8_t { kCatchingUp, kStandby, kPrimary };
  // Stubs take their memory from the edits'.
  struct StubMemory {
    std::function<std::size_t()> held = [] { return std::size_t{0}; };
    std::function<void(std::size_t)> set_limit = [](std::size_t) {};
  };

  // Edits that came. Each chain that is begun ends in one write, and each other edit has spared one.
  struct Inflow {
    std::uint64_t bytes = 0;
    std::uint64_t edits = 0;
    std::uint64_t chains = 0;
    std::uint64_t stubbed = 0;  // Those that a stub took, and so spared a read, or would have on a primary.
  };
  // What merging some groups would do.
  struct Merge {
    std::size_t bytes = 0;
    std::size_t pages = 0;  // Those with edits.
    std::size_t cost = 0;   // In pages moved, with one more for each transfer.
  };

  // So many unchanged pages between two with edits are written too, since that spares a transfer.
  static constexpr std::size_t kMostFilledPages = 2;
  // A page with this many bytes of edits is better off written.
  static constexpr std::size_t kMostPageBytes = kPageBytes / 2;
  // Likewise, for one that leaves a frame, since that write needs no read.
  static constexpr std::size_t kMostEvictedBytes = kPageBytes / 8;

  EditBudget(std::size_t cache_bytes, std::size_t most, StubMemory stubs);

  // Roles only follow each other in their order.
  void assume(Role role, std::size_t memory);
  // Leaves room for edits that were stored before the cache opened.
  void accept(std::size_t memory);

  [[nodiscard]] std::size_t most() const;
  // The frames follow the edits' memory in steps of this size.
  [[nodiscard]] std::size_t step() const { return step_; }
  [[nodiscard]] std::size_t merge_above() const;
  // The merger's.
  [[nodiscard]] Urgency urgency(std::size_t memory) const;
  // Whether the merger may leave the disk to commits.
  [[nodiscard]] bool may_wait(std::size_t memory) const;
  // Whether a primary may add edits of pages that it has not read.
  [[nodiscard]] bool has_room(std::size_t memory) const { return memory < marks().top; }

  // A page with more is merged alone, since that frees more memory for each transfer than a group would.
  [[nodiscard]] std::size_t busy_bytes() const { return busy_bytes_.load(std::memory_order_relaxed); }
  // The most that a page's edits may come to by shelving.
  [[nodiscard]] std::size_t shelving_limit(std::size_t memory) const;

  // These two take one caller at a time.

  // Hears of the best groups. False if they should rather be left to fill.
  bool approve(const Merge& merge, std::size_t memory);
  // Hears what came since the last call, and how many reads one more byte of frames would have spared.
  void rebalance(const Inflow& inflow, double reads_a_byte, std::size_t memory);

 private:
  struct Marks {
    std::size_t usual;   // The merger holds the edits here, while the disk has room for that.
    std::size_t forced;  // No page is shelved above this, and any group is merged.
    std::size_t top;
  };

  [[nodiscard]] Marks marks() const;
  void note_yield(std::size_t page_bytes);
  // For what a byte spares elsewhere.
  void limit_stubs(double price);

  const std::size_t most_;
  const std::size_t most_on_primary_;
  const std::size_t step_;
  const StubMemory stubs_;
  std::atomic<Role> role_ = Role::kCatchingUp;
  std::atomic<std::size_t> share_;
  std::atomic<std::size_t> busy_bytes_ = kMostPageBytes;
  // What a primary's merger frees for the cost of writing one page alone. 0 until it has found full groups.
  std::atomic<std::size_t> yield_ = 0;
  std::atomic<bool> groups_are_sparse_ = false;
  std::size_t stub_limit_;
  double edits_lately_ = 0;
  double chains_lately_ = 0;
  double stubbed_lately_ = 0;
  double reads_lately_ = 0;
};

}  // namespace tideline
