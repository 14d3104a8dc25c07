#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <queue>
#include <stop_token>
#include <vector>

#include "base/memory.h"
#include "pages/access.h"
#include "runtime/sync.h"

namespace tideline {

// The frames, which page each holds, and which are free. Does no I/O. Thread-safe. Memory is touched
// only as frames come into use, so opening costs the same for any size.
class FrameTable {
 public:
  // How many frames fit in this memory, with all that grows with their number.
  [[nodiscard]] static std::size_t capacity_within(std::uint64_t bytes);

  // The bytes of the table's memory that others use at present. It gives up as much, up to seven eighths.
  using SetAside = std::function<std::size_t()>;
  // Makes a dirty frame clean without a write, if it can. It must wait for no transfer and no frame.
  using Shelve = std::function<bool(const PagePin&)>;
  // Hears which frames are about to be shelved.
  using Announce = std::function<void(std::span<Frame* const>)>;
  // Hears of a clean frame that is about to be freed, unless somebody pins it first.
  using Farewell = std::function<void(const PagePin&)>;

  FrameTable(std::size_t capacity, SetAside set_aside, Shelve shelve, Announce announce,
             Farewell farewell = {});
  FrameTable(const FrameTable&) = delete;
  FrameTable& operator=(const FrameTable&) = delete;
  ~FrameTable();

  // Empty when no frame holds the page.
  [[nodiscard]] PagePin find(PageId id);
  // The same, but faster, and it may miss a page while the evictor is at work.
  [[nodiscard]] PagePin search(PageId id) const;
  enum class Need : std::uint8_t { kNow, kAhead };
  // Gives the page an empty frame if it has none. It may free others, or wait for the evictor.
  [[nodiscard]] Result<PagePin> find_or_add(PageId id, Need need = Need::kNow);
  // Starts loading, into the processor's cache, what finding these pages and reading their start needs.
  void warm(std::span<const PageId> pages) const;
  // The same in steps, for a caller that knows which bytes it needs. guess() takes no pin, and may be wrong.
  void warm_bucket(PageId id) const { __builtin_prefetch(&bucket_of(id)); }
  void warm_frame(PageId id) const {
    if (const std::uint32_t link = bucket_of(id).load(std::memory_order_acquire); link != 0) {
      __builtin_prefetch(&frames_[link - 1], 1);
      __builtin_prefetch(&frames_[link - 1].changed, 1);
    }
  }
  [[nodiscard]] const Frame* guess(PageId id) const {
    const std::uint32_t link = bucket_of(id).load(std::memory_order_acquire);
    return link != 0 && frames_[link - 1].id.load(std::memory_order_relaxed) == id ? &frames_[link - 1]
                                                                                   : nullptr;
  }
  // Empty when the frame is free.
  [[nodiscard]] static PagePin pin(Frame& frame);

  void mark_dirty(Frame& frame, Lsn since);
  // The same for a frame that may be dirty already, and a caller that says which blocks it changes.
  [[nodiscard]] ChangedBlocks& begin_edit(Frame& frame, Lsn since);
  // A page that was cleared and got this many bytes. If that filled it, it holds a large value, which is
  // seldom read again and never changed. Such pages leave first, so that they do not push others out.
  void note_started(Frame& frame, std::size_t bytes);
  // For a page that changes without a frame.
  void note_changed(PageId id);
  // One more than the highest page that was ever changed here.
  [[nodiscard]] std::uint64_t dirtied_page_count() const { return dirtied_page_count_.load(); }

  // Frees a frame if it is clean and unpinned.
  bool evict(Frame& frame);
  // Moves the clock on by a step, and gives how many frames that freed. Victims that need a write are then
  // *leaving*. With `any`, all that are not pinned are victims.
  std::size_t make_room(bool any = false);
  [[nodiscard]] std::size_t clock_step() const { return std::min<std::size_t>(capacity_ / 32, 64); }
  // For the evictor: frames to write. None if users wait, and it should make room. Nothing at a stop.
  [[nodiscard]] std::optional<std::vector<Frame*>> await_leaving(const std::stop_token& stop);
  // Frees those of them that are clean and still unused, and gives their number.
  std::size_t finish_leaving(std::span<Frame* const> frames);
  // Whether more frames wait for a write than the reserve holds, so that sessions will soon wait too.
  [[nodiscard]] bool writes_are_behind();
  [[nodiscard]] bool starving() const { return lines_[0].waiting > 0 || lines_[1].waiting > 0; }

  // For the evictor, when it has looked for a victim in vain.
  void look_for_deadlock();
  // For how long tasks have waited in vain, while the frames were pinned by tasks that need no disk.
  [[nodiscard]] Duration deadlocked_for() const;

  // Gives up the frames past usable() without waiting for the clock, and the pages that need a write for
  // that.
  [[nodiscard]] std::vector<PageId> retire_surplus();

  void interrupt();

  // Every frame that was ever used.
  [[nodiscard]] std::span<Frame> frames() const { return {frames_, used_.load()}; }
  [[nodiscard]] const AlignedBuffer& page_memory() const { return page_memory_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  // Whether a page can come in without pushing another out.
  [[nodiscard]] bool has_room() const { return used_ + reserve() < usable(); }
  [[nodiscard]] std::size_t usable() const {
    return capacity_ - std::min(capacity_ / 8 * 7, set_aside_() / kPageBytes);
  }

 private:
  using Victims = boost::container::small_vector<Frame*, 64>;
  struct Line {
    std::atomic<std::size_t> waiting = 0;
    CondVar frame_freed;
  };
  // Free frames that a worker has taken in advance, so that few misses need the lock that all share. They
  // count as used.
  struct alignas(64) Handful {
    Mutex mutex;  // After free_mutex_.
    boost::container::static_vector<Frame*, 12> frames GUARDED_BY(mutex);
  };
  struct alignas(64) Stripe {
    Latch latch;
  };

  [[nodiscard]] std::atomic<std::uint32_t>& bucket_of(PageId id) const {
    return buckets_[number_of(id) & mask_];
  }
  [[nodiscard]] char* page_of(std::size_t frame) const { return page_memory_.data() + frame * kPageBytes; }
  Latch& latch_of(PageId id) { return stripes_[number_of(id) & mask_ & (stripes_.size() - 1)].latch; }
  // Takes a frame from its page if it is clean and unpinned.
  [[nodiscard]] bool detach(Frame& frame);
  void give_back(Frame& frame);
  Result<Frame*> take_free_frame(Need need);
  Result<> reason_to_give_up() const;
  void note_spent(Frame& frame);
  Victims take_spent();
  Victims turn_clock(bool any);
  // So many frames are kept free or leaving.
  [[nodiscard]] std::size_t reserve() const { return std::min<std::size_t>(usable() / 16, 2048); }
  // Past this the disk is behind, and to go on would only push out the clean pages.
  [[nodiscard]] std::size_t most_leaving() const { return 2 * reserve(); }
  [[nodiscard]] std::size_t write_batch() const { return std::min<std::size_t>(capacity_ / 64, 64); }
  // These need free_mutex_.
  Frame* pop_free_frame();
  void refill(Handful& handful);
  void take_back_handfuls();
  void retire(Frame& frame);
  void note_newcomer(Frame& frame);
  [[nodiscard]] std::size_t free_count() const;
  [[nodiscard]] bool has_frame_for(Need need) const;
  void wake_whoever_can_go_on();
  [[nodiscard]] bool evictor_has_work() const;

  const std::size_t capacity_;
  const SetAside set_aside_;
  const Shelve shelve_;
  const Announce announce_;
  const Farewell farewell_;
  const std::size_t mask_;
  AlignedBuffer page_memory_;
  AlignedBuffer frame_memory_;
  AlignedBuffer bucket_memory_;
  Frame* const frames_;
  std::atomic<std::uint32_t>* const buckets_;  // A frame's index plus one; chains are read without a lock.
  std::array<Stripe, 1024> stripes_;
  std::array<Handful, 64> handfuls_;

  std::atomic<std::uint64_t> dirtied_page_count_ = 0;
  std::atomic<std::size_t> used_ = 0;
  alignas(64) Mutex free_mutex_;
  std::vector<Frame*> free_;  // Guarded by free_mutex_.
  std::priority_queue<Frame*, std::vector<Frame*>, std::greater<>>
      retired_;  // Guarded by free_mutex_. Without memory.
  std::atomic<std::size_t> retired_count_ = 0;
  std::deque<Frame*> newcomers_;   // Guarded by free_mutex_.
  std::deque<Frame*> leaving_;     // Guarded by free_mutex_. Dirty victims.
  std::size_t leaving_count_ = 0;  // Guarded by free_mutex_. With those that are being written.
  std::size_t leaving_due_ = 0;    // Guarded by free_mutex_. A pass of the clock after the first of them.
  bool interrupted_ = false;       // Guarded by free_mutex_.
  std::array<Line, 2> lines_;      // By need.
  CondVar evictor_needed_;
  std::atomic<std::size_t> hand_ = 0;
  std::atomic<Instant> deadlocked_since_ = kNever;
  alignas(64) Mutex spent_mutex_;
  std::deque<std::pair<Frame*, PageId>> spent_;  // Guarded by spent_mutex_.
};

}  // namespace tideline
