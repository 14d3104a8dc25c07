// Rewrites the conditions of a WHERE or ON into the forms that indexes serve.
#pragma once

#include "sql/plan/from.h"

namespace tideline::sql {

// Appends the folded terms of `condition`. They are true for the same rows, though not always NULL for the
// same.
void add_terms(const QueryScope& scope, const ExprPtr& condition, std::vector<ExprPtr>& terms);

// `EXISTS (SELECT FROM u WHERE u.a = t.a ...)` implies `t.a IN (SELECT u.a FROM u ...)`, by which an index of
// t may find its few rows. The other way round, a few rows are best tested against a long IN one by one.
// Call it right after binding `where`, which may be null.
void add_hints(QueryScope& scope, const Node* where, JoinGroup& group);

// The term as it is best tested on very many rows.
[[nodiscard]] ExprPtr for_many_rows(const QueryScope& scope, const ExprPtr& term);

// The group with its conditions as such terms, and with inner joins for those outer joins whose unmatched
// rows the conditions would remove.
[[nodiscard]] JoinGroup simplify_joins(const QueryScope& scope, const JoinGroup& group);
// Whether it has no rows whatever the data: a condition is false, or seeks a NULL in a NOT NULL column.
[[nodiscard]] bool is_plainly_empty(const QueryScope& scope, const JoinGroup& group);

}  // namespace tideline::sql
