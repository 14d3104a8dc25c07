// Applies a table's policies to a statement: see S27 in ../README.md.
#pragma once

#include "sql/exec/row_check.h"
#include "sql/plan/scope.h"

namespace tideline::sql {

// Whether policies limit the role on this table. Throws 42501 if they would, and row_security is off.
[[nodiscard]] bool is_policed(const Planning& planning, const Table& table);

// Hides the rows that the policies for `command` do not show. It may be called for several commands.
void add_guards(QueryScope& scope, Relation& relation, Policy::Command command);
// The guards of these relations, and then the terms. Null if there are neither.
[[nodiscard]] ExprPtr guarded_filter(const QueryScope& scope, RelationSet relations,
                                     std::vector<ExprPtr> terms);

enum class CheckedRow : std::uint8_t { kNew, kExisting };
// What a row must satisfy for a write not to fail. If the statement `reads` the table, the row must also be
// one that the role may see. Empty if no policy applies.
[[nodiscard]] RowCheck plan_row_check(QueryScope& scope, const Table& table, Policy::Command command,
                                      bool reads, CheckedRow row = CheckedRow::kNew);

// Whether the term tells nothing of a row but by its outcome: it fails for none, and shows none to a
// function.
[[nodiscard]] bool is_leakproof(const Expr& term);

}  // namespace tideline::sql
