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
  // Has these pages merged soon, and kept in memory.
  void request(std::span<const PageId> pages);
  // Merges a batch of those, or else of the groups that are most worth it. False if there was none.
  [[nodiscard]] Result<bool> merge_some(const std::stop_token& stop);
  [[nodiscard]] std::size_t batch_pages() const;
  // It may be waiting for a standby.
  void interrupt();

 private:
  Result<> write_batch(std::span<const PageId> pages, Lsn goal, Frames frames, const std::stop_token& stop);
  std::pair<std::vector<PageId>, Frames> next_batch();
  void run(const std::stop_token& stop);

  FrameTable& table_;
  PendingEdits& pending_;
  Loader& loader_;
  PageWriter& writer_;
  const CachePosition& position_;
  Mutex mutex_;
  std::vector<PageId> chosen_;  // Guarded by mutex_.
  std::size_t taken_ = 0;       // Guarded by mutex_.
  Mutex requests_mutex_;
  std::vector<PageId> requested_;     // Guarded by requests_mutex_.
  Frames frames_ = Frames::kAsFound;  // Guarded by mutex_. For `chosen_`.
  std::atomic<bool> more_ = false;
  std::vector<Task> threads_;
};

}  // namespace tideline
