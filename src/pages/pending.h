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
#include "pages/inherited_edits.h"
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
    std::size_t news = 0;                // About the bytes that the next spill takes.
    std::vector<std::uint32_t> changed;  // The groups that have those.
    EditBudget::Inflow inflow;           // Not yet counted in `inflow_`.
    // Until its stored edits are back: the pages for which those no longer count.
    boost::unordered_flat_map<std::uint64_t, GroupPages> written;
  };

 public:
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
    // For an edit that is written at once, in place of an append().
    void count(std::size_t edit_bytes, bool begins_chain);
    // After an append() that the page's stub has followed.
    void count_stubbed() { ++stripe_.inflow.stubbed; }
    // Whether those from before the cache opened are among them.
    [[nodiscard]] bool is_inherited() const { return all_.inheritance_.has(class_of(group_of(page_))); }
    // Whether a primary may append an edit without having read the page.
    [[nodiscard]] bool takes_more() const;
    // Once the page is written.
    void forget();
    // For a caller that reads the page afterwards.
    [[nodiscard]] Bytes copy() const;

   private:
    // The group, which the next spill will then visit.
    GroupEdits& change_group();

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

  PendingEdits(std::size_t cache_bytes, std::size_t most_bytes, EditBudget::StubMemory stubs = {})
      : budget_(cache_bytes, most_bytes, std::move(stubs)) {}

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

  // Counts edits that are kept elsewhere for now, so that the frames make way for them.
  void lend_memory(std::size_t before, std::size_t after) {
    if (after > before) budget_.accept(memory() + (after - before));
    account(before, after);
  }

  // For the merger.

  [[nodiscard]] std::size_t memory() const { return memory_.load(std::memory_order_relaxed); }
  // The same, as it was at the last step up or down. The frames make way for that.
  [[nodiscard]] const std::atomic<std::size_t>& reserved() const { return reserved_; }
  [[nodiscard]] bool crowded() const { return memory() > budget_.merge_above(); }
  // By how much.
  [[nodiscard]] std::size_t backlog() const {
    const std::size_t held = memory();
    return held - std::min(held, budget_.merge_above());
  }
  [[nodiscard]] std::size_t busy_bytes() const { return budget_.busy_bytes(); }
  [[nodiscard]] bool full() const { return memory() > budget_.most(); }
  [[nodiscard]] bool has_room() const { return budget_.has_room(memory()); }
  [[nodiscard]] EditBudget& budget() { return budget_; }
  // Also returns once after call_merger(), each time that reserved() has risen or a step of edits has come,
  // and now and then. False at a stop.
  [[nodiscard]] bool wait_until_merge_is_due(const std::stop_token& stop);
  void call_merger() {
    called_ = true;
    wake_merger();
  }
  // Whether a step of edits has come since the last take_inflow().
  [[nodiscard]] bool has_inflow() const { return inflow_bytes_ >= budget_.step(); }
  [[nodiscard]] EditBudget::Inflow take_inflow();
  // The pages that are most worth writing, sorted. None if they should be left. One caller at a time.
  [[nodiscard]] std::vector<PageId> choose_for_merge();
  // The pages that were spilled so often that they are better written, sorted.
  [[nodiscard]] std::vector<PageId> take_overdue();

  // For the patch files.

  [[nodiscard]] std::size_t unspilled_bytes() const;
  // Appends pieces to `out` with all that is new, and all of the `count` classes from `first` on, which must
  // be inherited. Calls `drain` after each class that may have some. Gives a position that no edit in them is
  // past.
  [[nodiscard]] Result<Lsn> spill(std::uint64_t first, std::uint64_t count, Bytes& out,
                                  const std::function<Result<>(std::size_t group_class)>& drain);
  // Takes what a class spilled before the cache opened, as PatchReader gives it. False if it is malformed.
  // Until then the edits of its pages may be appended, forgotten and spilled. All else must wait.
  [[nodiscard]] bool inherit(std::size_t group_class, std::span<const GroupEdits::Piece> pieces);
  [[nodiscard]] InheritedEdits& inheritance() { return inheritance_; }
  [[nodiscard]] Result<> await_inherited() { return inheritance_.await_all(); }
  [[nodiscard]] Result<> await_inherited(PageId page) { return inheritance_.await(class_of(group_of(page))); }
  [[nodiscard]] Result<> await_inherited(std::span<const PagePin> pins);
  [[nodiscard]] std::optional<Error> failure() const { return inheritance_.failure(); }

 private:
  struct Found {
    PageId page;
    const GroupEdits* group;
  };
  // As glance_at(), with the groups of those pages.
  template <class Visit>
  void glance_at_groups(std::span<const PageId> pages, Visit visit) const;
  void account(std::size_t before, std::size_t after);
  void count_inflow(Stripe& stripe);
  void wake_merger();
  // Of these groups, which begin to age anew.
  [[nodiscard]] std::vector<PageId> pages_to_merge(std::span<const std::uint32_t> groups);

  EditBudget budget_;
  std::array<Stripe, kGroupClasses> stripes_;
  InheritedEdits inheritance_;
  alignas(64) std::atomic<std::size_t> memory_ = 0;
  std::atomic<std::uint64_t> inflow_bytes_ = 0;
  std::atomic<std::uint64_t> inflow_edits_ = 0;
  std::atomic<std::uint64_t> inflow_chains_ = 0;
  std::atomic<std::uint64_t> inflow_stubbed_ = 0;
  alignas(64) std::atomic<std::size_t> reserved_ = 0;
  std::atomic<bool> called_ = false;
  std::size_t next_to_weigh_ = 0;  // A stripe.
  Mutex mutex_;
  CondVar merge_due_;
  std::vector<std::uint32_t> overdue_ GUARDED_BY(mutex_);
};

}  // namespace tideline
