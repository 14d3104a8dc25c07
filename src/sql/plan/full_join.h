#pragma once

#include "sql/plan/from.h"

namespace tideline::sql {

inline constexpr std::string_view kFullJoinName = "*FULL*";

struct FullJoinParts {
  JoinGroup left;
  JoinGroup right;
  std::vector<ExprPtr> conditions;
  // The columns of USING, and their values.
  std::vector<OutputColumn> columns;
  std::vector<ExprPtr> merged;
};

// To the joins around it, a full join is one relation. That has the merged columns, and reading it also fills
// the slots of both sides.
[[nodiscard]] JoinGroup::Item add_full_join(QueryScope& scope, FullJoinParts parts);

}  // namespace tideline::sql
