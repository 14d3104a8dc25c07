#pragma once

#include "pages/gap_pace.h"
#include "pages/pages.h"

namespace tideline {

// A page of the gap, and the end of the record that stands for it on another node.
struct LackingValue {
  Lsn end;
  PageId page;
};

// Takes these pages out of the gap as *logged* ones. Their records are written once and in order, where pages
// would be scattered, and need a sync before their versions. Those that this node has kept are not fetched.
// Any page may be left in the gap. `require_room` is asked before each pack.
[[nodiscard]] Result<> take_values(PageCache::Parts& parts, PageSource& source,
                                   std::vector<LackingValue> values, GapPace& pace,
                                   const std::function<Result<>(std::uint64_t bytes)>& require_room,
                                   const std::stop_token& stop);

}  // namespace tideline
