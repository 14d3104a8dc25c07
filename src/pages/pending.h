#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "pages/access.h"
#include "pages/edit_budget.h"
#include "pages/group_edits.h"
#include "runtime/sync.h"

namespace tideline {

// A copy of one page's edits is a list of each one's position and encoding.
inline void append_copied(Bytes& copied, const Edit& edit, Lsn position) {
  Encoder(copied).put(position);
  edit.encode(copied);
}

template <class Visit>
void for_each_copied(ByteView copied, Visit visit) {
  for (Decoder in(copied); !in.finished();) {
    const auto position = in.get<Lsn>();
    const std::optional<Edit> edit = Edit::decode(in);
    CHECK(edit.has_value());
    visit(*edit, position);
  }
}

// The edits that the page files lack, other than those in dirty frames. Thread-safe.
//
// Replay adds those of pages that are not in memory. Eviction and checkpoints *shelve* a dirty frame: they
// add its changed blocks, and it is clean. Whoever reads a page applies its edits, and leaves them here. They
// go when the page is written. So a change moves one way: from a frame to here, and on to the files.
class PendingEdits {
  using Groups = boost::unordered_flat_map<std::uint64_t, std::unique_ptr<GroupEdits>>;
  struct alignas(64) Stripe {
    mutable Latch latch;
    Groups groups;
    std::size_t news = 0;  // About the bytes that the next spill takes.
  };

 public:
  // The groups fall into this many classes, which take turns to be spilled whole.
  static constexpr std::uint64_t kClasses = 1024;
  // More would only contend for the heap's growth.
  static constexpr std::size_t kMostInheritingThreads = 8;

  // Sole access to one page's edits, while it lives.
  class Slot {
   public:
    Slot(PendingEdits& all, PageId page);

    [[nodiscard]] std::size_t bytes() const { return group_ != nullptr ? group_->bytes_of(page_) : 0; }
    // The position of its first edit, or Lsn::max().
    [[nodiscard]] Lsn oldest() const;
    // That of its last edit. It must have one.
    [[nodiscard]] Lsn newest() const { return group_->newest_of(page_); }
    // As apply_edit(), for each; see may_mend(). Edits that a whole page has already are forgotten.
    [[nodiscard]] bool apply(char* page, bool torn, Lsn consistent_at);
    void append(const Edit& edit, Lsn position);
    // Once the page is written.
    void forget();
    // For a caller that reads the page afterwards.
    [[nodiscard]] Bytes copy() const;

   private:
    GroupEdits& group();

    PendingEdits& all_;
    const PageId page_;
    Stripe& stripe_;
    const std::lock_guard<Latch> lock_;
    GroupEdits* group_;
  };
  // As Slot::apply(), with what Slot::copy() gave.
  [[nodiscard]] static bool apply(ByteView copied, char* page, bool torn, Lsn consistent_at);
  // Only the edits up to where replay is consistent can have been in a write that a crash tore. A later one
  // may make the CRC32C of a damaged page come out right, which proves nothing.
  [[nodiscard]] static bool may_mend(const Edit& edit, Lsn position, Lsn consistent_at) {
    return edit.clears || position <= consistent_at;
  }

  explicit PendingEdits(std::uint64_t most_bytes) : budget_(most_bytes) {}

  void assume(EditBudget::Role role) {
    budget_.assume(role, memory());
    if (crowded()) wake_merger();
  }

  // Makes a pinned frame clean without writing it. False if writing it is better, or is under way. It is
  // better if the page `had` more bytes of edits already.
  [[nodiscard]] bool shelve(const PagePin& pin, std::size_t had = EditBudget::kMostEvictedBytes);
  void forget(PageId page) { Slot(*this, page).forget(); }
  [[nodiscard]] bool holds(PageId page) { return Slot(*this, page).bytes() != 0; }
  // The pages with an edit past `position`, unsorted.
  [[nodiscard]] std::vector<PageId> pages_past(Lsn position) const;
  // Starts loading, into the processor's cache, what appending to these pages needs.
  void warm(std::span<const PageId> pages) const;
  // The same for Slot::apply() and shelve(), so that the trips to memory of many frames overlap.
  void warm_for_loading(std::span<Frame* const> frames) const;
  void warm_for_shelving(std::span<Frame* const> frames) const;

  // For the merger.

  [[nodiscard]] std::size_t memory() const { return memory_.load(std::memory_order_relaxed); }
  // The same, as it was at the last step up or down. The frames make way for that.
  [[nodiscard]] const std::atomic<std::size_t>& reserved() const { return reserved_; }
  [[nodiscard]] bool crowded() const { return memory() > budget_.merge_above(); }
  [[nodiscard]] std::size_t busy_bytes() const { return budget_.busy_bytes(); }
  [[nodiscard]] bool full() const { return memory() > budget_.most(); }
  // Also returns once after call_merger(), and each time that reserved() has risen.
  [[nodiscard]] bool wait_until_merge_is_due(const std::stop_token& stop);
  void call_merger() {
    called_ = true;
    wake_merger();
  }
  // The pages that are most worth writing now, sorted. None if nothing is due.
  [[nodiscard]] std::vector<PageId> choose_for_merge();

  // For the patch files.

  [[nodiscard]] std::size_t unspilled_bytes() const;
  // Appends pieces to `out` with all that is new, and all of the `count` classes from `first` on. Calls
  // `drain` in between. Gives a position that no edit in them is past.
  [[nodiscard]] Result<Lsn> spill(std::uint64_t first, std::uint64_t count, Bytes& out,
                                  const std::function<Result<>()>& drain);
  [[nodiscard]] static bool is_among_classes(std::uint64_t group, std::uint64_t first, std::uint64_t count) {
    return classes_between(first, stripe_of(group)) < count;
  }
  // Gets some pieces of one group, oldest first.
  using Take = std::function<bool(std::span<const GroupEdits::Piece>)>;
  // Calls `take` with what was spilled before the cache opened, and with each group's in order.
  using Source = std::function<Result<>(const Take& take)>;
  // Call it once. Meanwhile edits may be appended and forgotten. All else must await_inherited() first.
  void inherit(const Source& source);
  [[nodiscard]] Result<> await_inherited() const;
  [[nodiscard]] std::optional<Error> failure() const;

 private:
  static constexpr std::size_t kStripes = kClasses;

  [[nodiscard]] static std::size_t stripe_of(std::uint64_t group) { return group * 0x9E3779B97F4A7C15 >> 54; }
  static_assert(kStripes == 1U << (64 - 54));
  [[nodiscard]] static std::uint64_t classes_between(std::uint64_t first, std::size_t stripe) {
    return (stripe + kClasses - first % kClasses) % kClasses;
  }

  struct Found {
    PageId page;
    const GroupEdits* group;
  };
  // Calls `visit` with the groups of a few frames at a time, latched. It waits for no latch, and so may leave
  // some out.
  template <class Visit>
  void glance_at_groups(std::span<Frame* const> frames, Visit visit) const;
  void account(std::size_t before, std::size_t after);
  void wake_merger();

  EditBudget budget_;
  std::array<Stripe, kStripes> stripes_;
  alignas(64) std::atomic<std::size_t> memory_ = 0;
  alignas(64) std::atomic<std::uint32_t> inheriting_ = 1;
  std::atomic<std::size_t> reserved_ = 0;
  std::atomic<bool> called_ = false;
  std::optional<Error> failure_;  // Set while inheriting.
  std::atomic<bool> any_overdue_ = false;
  Mutex mutex_;
  CondVar merge_due_;
};

}  // namespace tideline
