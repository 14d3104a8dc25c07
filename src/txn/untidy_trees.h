// A leaf whose tidying is postponed may keep a deleted key as a fence, and so in new backups. RowRemover has
// only some such leaves, and only in memory. So the meta page names their trees, and clean-up searches those
// whose leaves were forgotten.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "txn/undo.h"

namespace tideline::txn {

class UntidyTrees {
 public:
  UntidyTrees(PageCache& cache, RowRemover& remover) : cache_(cache), remover_(remover) {}

  // Call it before the writers of the postponed leaves settle, since no restart repeats their clean-up then.
  [[nodiscard]] Result<> note();
  // Looks at a few more leaves, unless some are still postponed. False if it did nothing.
  [[nodiscard]] Result<bool> search();

 private:
  // Gives the key at which the next leaf begins, which is empty after the last.
  Result<Bytes> tidy_leaf(const Tree& tree, ByteView key);

  PageCache& cache_;
  RowRemover& remover_;
  std::optional<std::set<TreeId>> noted_;  // Nothing until the meta page has been read.
  std::map<TreeId, Bytes> to_search_;      // Each with the key that its search has reached.
};

}  // namespace tideline::txn
