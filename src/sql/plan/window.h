#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

inline constexpr SqlState kWindowingError = "42P20";

// Those of the WINDOW clause, which no call may have used.
void check_window_definitions(QueryScope& scope);

// row_number(), or an aggregate, with its OVER clause. Leaves the slot to the caller.
[[nodiscard]] Window bind_window(QueryScope& scope, const PgQuery__FuncCall& call);

// Computes the scope's windows. `wanted` are the slots that are read
// afterwards.
[[nodiscard]] OperatorPtr plan_windows(QueryScope& scope, OperatorPtr input, SlotList wanted);

}  // namespace tideline::sql
