// Reads the leaves of a partitioned table side by side, to keep the order in which each gives its rows.
#pragma once

#include "sql/exec/operators.h"
#include "sql/exec/scan.h"

namespace tideline::sql {

struct MergePlan {
  TableSlots source;
  Pruning pruning;
  std::vector<std::pair<AccessPath, ExprPtr>> paths;  // With a filter, for each shape of leaf.
  std::vector<SortKey> order;
};

[[nodiscard]] OperatorPtr make_merge_scan(Slots& slots, MergePlan plan);

}  // namespace tideline::sql
