#pragma once

#include <span>
#include <vector>

#include "pages/writer.h"
#include "runtime/task.h"

namespace tideline {

// Brings pending edits into the page files, a group at a time, so that neighbours share their transfers. In
// the background it keeps the edits within their memory. Thread-safe.
class Merger {
 public:
  // Whether pages are in memory after their write.
  enum class Frames : std::uint8_t { kAsFound, kFreed, kKept };

  Merger(FrameTable& table, PendingEdits& pending, Loader& loader, PageWriter& writer,
         const CachePosition& position);

  // Writes those of these pages that have pending edits, or a change before `goal`. They are sorted.
  [[nodiscard]] Result<> write(std::span<const PageId> pages, Lsn goal, Frames frames,
                               const std::stop_token& stop);
  // Writes those of one batch that have pending edits, and the short gaps between them.
  [[nodiscard]] Result<> merge(std::span<const PageId> pages, const std::stop_token& stop);
  // Has these pages merged soon, and kept in memory.
  void request(std::span<const PageId> pages);
  // Merges a batch of those, or else of the groups that are most worth it. False if there was none.
  [[nodiscard]] Result<bool> merge_some(const std::stop_token& stop);
  [[nodiscard]] std::size_t batch_pages() const;
  // Those that merge() was given.
  [[nodiscard]] std::uint64_t pages_merged() const { return pages_merged_; }
  // It may be waiting for a standby.
  void interrupt();

 private:
  // Sorted pages, of which some are taken.
  struct Queue {
    std::vector<PageId> pages;
    std::size_t taken = 0;

    [[nodiscard]] bool empty() const { return taken == pages.size(); }
    // Whole groups, if one fits.
    std::vector<PageId> take(std::size_t most);
  };
  // Whether short gaps between the pages are written too.
  enum class Gaps : bool { kLeft, kFilled };

  Result<> write_batch(std::span<const PageId> pages, Lsn goal, Frames frames, Gaps gaps,
                       const std::stop_token& stop);
  // The unchanged pages that join these sorted ones to fewer transfers.
  std::vector<PageId> gaps_between(std::span<const PageId> pages);
  [[nodiscard]] bool is_in_place(PageId page);
  std::pair<std::vector<PageId>, Frames> next_batch();
  void rebalance();
  void run(const std::stop_token& stop);

  FrameTable& table_;
  PendingEdits& pending_;
  Loader& loader_;
  PageWriter& writer_;
  const CachePosition& position_;
  Mutex mutex_;
  Queue ripe_ GUARDED_BY(mutex_);
  Queue overdue_ GUARDED_BY(mutex_);
  Queue asked_ GUARDED_BY(mutex_);
  bool groups_have_the_turn_ GUARDED_BY(mutex_) = false;
  Mutex requests_mutex_;
  std::vector<PageId> requested_ GUARDED_BY(requests_mutex_);
  std::atomic<std::uint64_t> pages_merged_ = 0;
  std::vector<Task> threads_;
};

}  // namespace tideline
