// A stable function has its caller's snapshot, but the definitions that its transaction has made since. A
// tree that was loaded meanwhile would show it newer rows, since those have no versions.
#pragma once

#include <set>

#include "sql/catalog/store.h"

namespace tideline::sql {

enum class LoadedBy : bool { kItself, kPerhapsAnother };

struct NewerTrees {
  // Each partition also counts for all that is above it.
  std::map<Oid, LoadedBy> tables;
  std::set<Oid> tables_with_indexes;
};

// `seen` is the catalog of the snapshot, and `newest` that of `present`. `own_loads` are since the snapshot.
[[nodiscard]] NewerTrees find_newer_trees(txn::Transaction& transaction, const txn::Snapshot& present,
                                          const Catalog& seen, const Catalog& newest,
                                          const std::set<TreeId>& own_loads);

}  // namespace tideline::sql
