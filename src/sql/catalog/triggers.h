// The condition of a trigger's WHEN. A column of NEW is a plain kColumn, and one of OLD lies one level up. As
// wholes, the two rows are parameters, so that such a condition depends on no column.
#pragma once

#include "sql/catalog/schema.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

[[nodiscard]] ExprPtr bind_trigger_condition(const Node& written, const Trigger& trigger, const Table& table,
                                             Environment& environment);
// `context` needs only its environment and its arena.
[[nodiscard]] bool condition_holds(const Trigger& trigger, const Table& table, const Value* old_row,
                                   const Value* new_row, EvalContext context);
// In its UPDATE OF or its condition.
[[nodiscard]] bool names_column(const Trigger& trigger, const Table& table, std::uint16_t column);
// As one composite value. NULL without `values`.
[[nodiscard]] Value whole_row(const Table& table, const Value* values, Arena& arena);

}  // namespace tideline::sql
