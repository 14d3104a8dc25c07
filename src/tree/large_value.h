#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "tree/ids.h"

namespace tideline {

class PageCache;

// A large value in memory, and where it came from. See large.h.
struct LargeValue {
  // Pages that were reused give kCorrupt or wrong bytes; the caller must know that they were not.
  [[nodiscard]] Result<> read(PageCache& cache, ByteView reference);

  Bytes bytes;
  std::vector<PageNumber> pages;
};

}  // namespace tideline
