#include "pages/frame_table.h"

#include <bit>
#include <shared_mutex>

#include "runtime/task.h"

namespace tideline {

std::size_t FrameTable::capacity_within(std::uint64_t bytes) {
  constexpr std::size_t kBucketBytes = 4 * sizeof(std::uint32_t);
  // The sweep and a requested checkpoint each list a dirty page in 16 bytes, in a vector that doubles.
  constexpr std::size_t kCheckpointBytes = 64;
  constexpr std::size_t kSpentBytes = 16;
  return bytes / (kPageBytes + sizeof(Frame) + kBucketBytes + kCheckpointBytes + kSpentBytes);
}

FrameTable::FrameTable(std::size_t capacity, SetAside set_aside, Shelve shelve, Announce announce,
                       Farewell farewell)
    : capacity_(capacity),
      set_aside_(std::move(set_aside)),
      shelve_(std::move(shelve)),
      announce_(std::move(announce)),
      farewell_(std::move(farewell)),
      mask_(std::bit_ceil(2 * capacity) - 1),
      page_memory_(capacity * kPageBytes),
      frame_memory_(capacity * sizeof(Frame)),
      bucket_memory_((mask_ + 1) * sizeof(std::uint32_t)),
      frames_(reinterpret_cast<Frame*>(frame_memory_.data())),
      buckets_(reinterpret_cast<std::atomic<std::uint32_t>*>(bucket_memory_.data())) {}

FrameTable::~FrameTable() { std::ranges::destroy(frames()); }

PagePin FrameTable::pin(Frame& frame) {
  const bool unowned = (frame.pins.fetch_add(1, std::memory_order_acquire) & Frame::kUnowned) != 0;
  PagePin pinned(&frame);
  return unowned ? PagePin() : std::move(pinned);
}

// Without the stripe's latch this may follow a frame into another chain and miss, but never errs.
PagePin FrameTable::search(PageId id) const {
  for (std::uint32_t link = bucket_of(id).load(std::memory_order_acquire); link != 0;) {
    Frame& frame = frames_[link - 1];
    // So that the trips to memory for the frame and for its page overlap.
    __builtin_prefetch(page_of(link - 1));
    if (frame.id.load(std::memory_order_relaxed) == id) {
      PagePin pinned = pin(frame);
      return pinned && pinned.id() == id ? std::move(pinned) : PagePin();
    }
    link = frame.next_in_bucket.load(std::memory_order_acquire);
  }
  return {};
}

void FrameTable::warm(std::span<const PageId> pages) const {
  constexpr std::size_t kLineBytes = 64;
  constexpr std::size_t kHeadBytes = 8 * kLineBytes;
  for (const PageId id : pages) __builtin_prefetch(&bucket_of(id));
  for (const PageId id : pages) {
    const std::uint32_t link = bucket_of(id).load(std::memory_order_acquire);
    if (link == 0) continue;
    __builtin_prefetch(&frames_[link - 1], 1);
    const char* page = page_of(link - 1);
    for (std::size_t at = 0; at < kHeadBytes; at += kLineBytes) __builtin_prefetch(page + at);
  }
}

PagePin FrameTable::find(PageId id) {
  if (bucket_of(id).load(std::memory_order_acquire) == 0) return {};
  if (PagePin found = search(id)) return found;
  const std::shared_lock lock(latch_of(id));
  return search(id);
}

Result<PagePin> FrameTable::find_or_add(PageId id, Need need) {
  if (PagePin found = search(id)) {
    found.frame().touch();
    return found;
  }
  Frame& frame = *TRY(take_free_frame(need));
  std::unique_lock lock(latch_of(id));
  if (PagePin found = search(id)) {
    lock.unlock();
    give_back(frame);
    return found;
  }
  frame.id.store(id, std::memory_order_relaxed);
  frame.state.store(Frame::kEmpty, std::memory_order_relaxed);
  frame.value_at.store(Lsn(), std::memory_order_relaxed);
  frame.chill();
  frame.touch();
  frame.next_in_bucket.store(bucket_of(id).load(std::memory_order_relaxed), std::memory_order_release);
  frame.pins.fetch_sub(Frame::kUnowned - 1, std::memory_order_release);
  bucket_of(id).store(static_cast<std::uint32_t>(&frame - frames_) + 1, std::memory_order_release);
  return PagePin(&frame);
}

void FrameTable::mark_dirty(Frame& frame, Lsn since) {
  frame.changed.add_all();
  frame.dirty_since.store(since);
  note_changed(frame.id);
}

ChangedBlocks& FrameTable::begin_edit(Frame& frame, Lsn since) {
  if (frame.dirty()) return frame.changed;
  mark_dirty(frame, since);
  if (frame.ready()) frame.changed.clear();
  return frame.changed;
}

void FrameTable::note_changed(PageId id) { raise_to(dirtied_page_count_, number_of(id) + 1); }

bool FrameTable::evict(Frame& frame) {
  if (!detach(frame)) return false;
  give_back(frame);
  return true;
}

// The pin keeps the id, and so the stripe, from changing.
bool FrameTable::detach(Frame& frame) {
  const PagePin pinned = pin(frame);
  if (!pinned) return false;
  const PageId id = pinned.id();
  if (farewell_ && !frame.dirty() && frame.pins.load() == 1) farewell_(pinned);
  {
    const std::lock_guard lock(latch_of(id));
    std::uint32_t only_ours = 1;
    if (!frame.pins.compare_exchange_strong(only_ours, Frame::kUnowned + 1)) return false;
    if (frame.dirty()) {
      frame.pins.fetch_sub(Frame::kUnowned);
      return false;
    }
    std::atomic<std::uint32_t>* link = &bucket_of(id);
    while (&frames_[*link - 1] != &frame) link = &frames_[*link - 1].next_in_bucket;
    link->store(frame.next_in_bucket);
  }
  return true;
}

}  // namespace tideline
