#pragma once

#include <functional>
#include <span>
#include <stop_token>

#include "base/result.h"
#include "pages/page.h"

namespace tideline {

// Gives pages as they were at the position of a folder's Origin: sealed, and the same on every node and at
// every call. Thread-safe, and not for light tasks. What failed may be tried again.
class PageOrigin {
 public:
  struct Fill {
    // Many threads call these two. `take` gets sorted pages.
    std::function<bool(PageId)> is_wanted;
    std::function<Result<>(std::span<const PageBuffer>)> take;
    std::function<Result<>()> on_trees_done;
  };

  virtual ~PageOrigin() = default;

  // For sorted pages, kPageBytes each.
  [[nodiscard]] virtual Result<> read(std::span<const PageId> pages, ByteSpan into,
                                      const std::stop_token& stop) = 0;
  // Gives every wanted page, those of large values last.
  [[nodiscard]] virtual Result<> fill(const Fill& fill, const std::stop_token& stop) = 0;
};

}  // namespace tideline
