// Whether some of this node's pages on disk are right, judged by the other members'.
#pragma once

#include <set>

#include "node/parts/links.h"
#include "pages/pages.h"

namespace tideline {

struct PageVerdict {
  PageRange range{};
  std::string finding;             // What is wrong with this node's. Empty if nothing is.
  std::vector<PageId> pages;       // Those to fetch.
  std::set<std::string> suspects;  // Every node that stands out.
  std::size_t nodes = 0;           // How many took part, with this one.
  bool may_be_fetched = false;     // The shard can spare this node meanwhile.
};

// Whom a standby asks first. The others are asked only after a difference.
enum class FirstWitness : bool {
  kStandby,  // A primary has better things to do.
  kPrimary,  // One bug may have spoiled several standbys alike, so their majority does not overrule it.
};

[[nodiscard]] Result<PageVerdict> judge_own_pages(Links& links, PageCache& cache, PageRange range,
                                                  FirstWitness witness, const std::stop_token& stop);
// The node refuses a whole range for one page. This gives a few more than can be mended, at most.
[[nodiscard]] std::vector<PageId> unreadable_pages(PageCache& cache, PageRange range);

}  // namespace tideline
