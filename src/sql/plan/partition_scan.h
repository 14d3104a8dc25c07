// Plans the reading of a partitioned table. One leaf stands for all whose indexes are alike, so the plan does
// not grow with their number.
#pragma once

#include "sql/exec/partition_pruner.h"
#include "sql/plan/access_path.h"

namespace tideline::sql {

struct PartitionPaths {
  Pruning pruning;
  std::vector<PathChoice> samples;
  std::vector<SortKey> merged_by;                     // Empty if the leaves can be read one after another.
  std::optional<std::vector<const Table*>> expected;  // The leaves, if the statement's values tell them.
};

// As choose_path().
[[nodiscard]] PathChoice choose_partition_paths(const QueryScope& scope, const Relation& relation,
                                                const Conjuncts& conjuncts, const WantedOrder& order,
                                                Precision precision);
// For EXPLAIN.
[[nodiscard]] std::string describe_leaves(const PartitionPaths& paths);

}  // namespace tideline::sql
