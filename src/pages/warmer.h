#pragma once

#include <vector>

#include "pages/loader.h"
#include "runtime/task.h"

namespace tideline {

// While the cache has unused frames, reads the pages that replay changes, since a new primary would soon ask
// for them. Thread-safe.
class Warmer {
 public:
  Warmer(FrameTable& table, PendingEdits& pending, Loader& loader);

  // Until replay has first caught up, the disk is left to the log.
  void start();
  [[nodiscard]] bool wants_pages() const { return started_ && table_.has_room(); }
  void add(std::span<const PageId> pages);

 private:
  void read(std::vector<PageId> pages, const std::stop_token& stop);
  void run(const std::stop_token& stop);

  FrameTable& table_;
  PendingEdits& pending_;
  Loader& loader_;
  std::atomic<bool> started_ = false;
  Mutex mutex_;
  std::vector<PageId> wanted_;  // Guarded by mutex_.
  CondVar changed_;
  Task thread_;
};

}  // namespace tideline
