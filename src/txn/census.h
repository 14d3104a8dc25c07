// Rough sizes, for a planner. These read a tree's pages as they are, without a snapshot, so they count what a
// scan would have to pass: erased and uncommitted entries too. A dropped tree gives kSnapshotTooOld.
#pragma once

#include "txn/transaction.h"

namespace tideline::txn {

// Exact up to two leaves, and otherwise good to a small factor. It reads the path to each end of the range.
[[nodiscard]] Result<double> count_entries(Database& database, TreeId tree, KeyRange range);
// Of the whole tree, from this many paths that are spread evenly over it. Unlike the above, it has no bias.
[[nodiscard]] Result<double> estimate_entries(Database& database, TreeId tree, int paths);
// A key about this share of the way through the tree, if the leaf there has any.
[[nodiscard]] Result<std::optional<Bytes>> sample_key(Database& database, TreeId tree, double share);
// Gives up after a few empty leaves.
[[nodiscard]] Result<std::optional<Bytes>> first_key(Database& database, TreeId tree, KeyRange range);

}  // namespace tideline::txn
