#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

// row_number(), or an aggregate, with its OVER clause. Leaves the slot to the caller.
[[nodiscard]] Window bind_window(QueryScope& scope, const PgQuery__FuncCall& call);

// Computes the scope's windows, each after a sort of its own. `wanted` are the slots that are read
// afterwards.
[[nodiscard]] OperatorPtr plan_windows(QueryScope& scope, OperatorPtr input, SlotList wanted);

}  // namespace tideline::sql
