// Chooses how to read one table, by how much each way would read.
#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

// One term of a WHERE or ON.
struct Conjunct {
  ExprPtr expr;
  References needs;
  bool is_hint = false;   // It follows from the others, and is of use only to find rows by.
  bool is_guard = false;  // See Relation::guards. These come first in any list.
};
using Conjuncts = std::vector<const Conjunct*>;

struct PartitionPaths;

struct PathChoice {
  // For an OR whose arms each have a path: the scans that take the place of `path` and `rest`.
  std::vector<std::pair<AccessPath, ExprPtr>> arms;
  AccessPath path;
  Conjuncts rest;  // Those that the path does not imply.
  Estimate estimate;
  std::size_t tied_parts = 0;                        // Of the key, which presorted rows share.
  bool varies = false;                               // Its keys come from other rows.
  std::shared_ptr<const PartitionPaths> partitions;  // For a partitioned table, in place of the first three.
};

// Each conjunct may read `relation` and whatever has a current row when the scan opens.
[[nodiscard]] PathChoice choose_path(const QueryScope& scope, const Relation& relation,
                                     const Conjuncts& conjuncts, const WantedOrder& order,
                                     Precision precision);

// The same for one of the relation's partitions.
[[nodiscard]] PathChoice choose_path_in(const Table& table, const QueryScope& scope, const Relation& relation,
                                        const Conjuncts& conjuncts, const WantedOrder& order,
                                        Precision precision);
// How many of `rows` are expected to pass.
[[nodiscard]] double filtered_rows(double rows, const Conjuncts& conjuncts);
[[nodiscard]] ExprPtr all_of(const Conjuncts& conjuncts);

}  // namespace tideline::sql
