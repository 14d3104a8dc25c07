#pragma once

#include <span>
#include <stop_token>
#include <vector>

#include "pages/edit.h"
#include "pages/pages.h"

namespace tideline {

// Applies edits to a cache without waiting for reads: one for a page that is not in memory is left pending.
// So a node with a cold cache is current as soon as it has seen the log. One thread at a time uses it.
class Applier {
 public:
  explicit Applier(PageCache& cache) : parts_(cache.parts()) {}

  // Edits of one page must come in log order. A full disk makes it wait.
  [[nodiscard]] Result<> apply(std::span<const LoggedEdit> edits);

 private:
  // For an edit that clears its page. Sets `has_room` to false when the disk is full.
  Result<> start_page(const LoggedEdit& logged, bool& has_room);
  // Empty if the edit was left pending.
  Result<PagePin> frame_for(const LoggedEdit& logged);
  void apply_to_frame(const PagePin& pin, const LoggedEdit& logged, bool is_value);
  Result<> make_room();

  PageCache::Parts& parts_;
  std::vector<PageId> busy_;  // For the merger.
  std::vector<PageId> cold_;  // For the warmer.
};

}  // namespace tideline
