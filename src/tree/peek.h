// Going down through inner nodes without a pin or a latch, which would pass their frames from one processor
// to the next at every descent. It gives only hints: see T9.
#pragma once

#include <optional>

#include "pages/pages.h"
#include "tree/ids.h"
#include "tree/node.h"

namespace tideline {

struct PeekedChild {
  PageNumber page = 0;
  unsigned level = 0;
};

// What this inner node has for the target. Nothing if it is not one of the tree, not in memory, or in change.
[[nodiscard]] std::optional<PeekedChild> peek_at_child(PageCache& cache, TreeId tree, PageNumber page,
                                                       Target target);

// The lowest node on the way to the target that can be reached so, down to `level`. Nothing for the root.
[[nodiscard]] std::optional<PeekedChild> peek_down(PageCache& cache, TreeId tree, Target target,
                                                   unsigned level);

}  // namespace tideline
