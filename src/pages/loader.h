#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "pages/change_map.h"
#include "pages/files.h"
#include "pages/frame_table.h"
#include "pages/position.h"

namespace tideline {

// Gives frames their contents, from the files and from replay. Thread-safe.
//
// Replay never waits for a read. An edit to a page that is not in memory is deferred: it is kept with
// the page's empty frame, and applied by whoever reads the page first, a user or the background
// reader. So a node with a cold cache is current as soon as it has seen the log.
class Loader {
 public:
  Loader(FrameTable& table, PageFiles& files, ChangeMap& changes, const CachePosition& position);

  // Returns once all these frames are loaded, by this thread or another. Sort them by page.
  [[nodiscard]] Result<> load(std::span<const PagePin> pins);
  // Zeroes the page without reading it. The caller holds its latch.
  void clear(Frame& frame);

  // Edits of one page must come in log order.
  [[nodiscard]] Result<> replay(const Edit& edit, Lsn record_start, Lsn record_end);
  // Hands the pages that gathered edits to the background readers.
  void read_deferred_pages();

  // A page that is still torn once replay is consistent is damaged.
  [[nodiscard]] std::optional<Error> damage() const;
  [[nodiscard]] static Error damaged_page(PageId id);
  [[nodiscard]] std::uint64_t pages_read() const { return pages_read_; }

 private:
  bool defer(Frame& frame, const Edit& edit, Lsn record_start, Lsn record_end);
  void finish_loading(Frame& frame);
  void abandon_loading(Frame& frame);
  void drop_deferred(Frame& frame);
  void set_torn(Frame& frame, bool torn);
  void read_in_background(const std::stop_token& stop);

  FrameTable& table_;
  PageFiles& files_;
  ChangeMap& changes_;
  const CachePosition& position_;
  const std::size_t max_deferred_bytes_;
  std::atomic<std::size_t> deferred_bytes_ = 0;
  std::atomic<std::uint64_t> pages_read_ = 0;

  mutable std::mutex mutex_;
  std::set<PageId> torn_;       // Guarded by mutex_.
  std::vector<PageId> wanted_;  // Guarded by mutex_.
  std::atomic<bool> any_torn_ = false;
  std::condition_variable_any pages_wanted_;
  std::jthread reader_;
};

}  // namespace tideline
