#pragma once

#include "sql/exec/subquery.h"
#include "sql/plan/planner.h"

namespace tideline::sql {

struct PlannedSelect {
  QueryPtr query;
  OuterReferences outer;
};

// What becomes of a bare literal or parameter in a select list.
enum class Untyped : std::uint8_t { kAsText, kLeftToCaller };

// `parent` is null for the outermost query.
[[nodiscard]] PlannedSelect plan_select(Planning planning, const PgQuery__SelectStmt& select,
                                        QueryScope* parent, Untyped untyped = Untyped::kAsText);

}  // namespace tideline::sql
