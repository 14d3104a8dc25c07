// Reads GROUP BY, with its GROUPING SETS, ROLLUP and CUBE.
#pragma once

#include <set>

#include "sql/parser/nodes.h"

namespace tideline::sql {

using GroupingSet = std::set<std::size_t>;  // The numbers of its keys.

// `bind_key` gives an expression's number, the same for equal ones. Empty for a plain list of keys.
[[nodiscard]] std::vector<GroupingSet> bind_grouping_sets(
    const PgQuery__SelectStmt& select, const std::function<std::size_t(const Node&)>& bind_key);

}  // namespace tideline::sql
