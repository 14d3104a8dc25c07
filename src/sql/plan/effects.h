// When an expression that draws from a sequence or takes a lock is evaluated. SQL leaves that open, but it
// shows, so these follow PostgreSQL's planner.
#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

// Whether it is volatile, or has a subquery that is or that locks rows.
[[nodiscard]] bool has_effects(const Execution& execution, const Expr& expr);

// Whether it calls a function with Function::has_effect, or has such a subquery as above.
[[nodiscard]] bool calls_effect(const Execution& execution, const Expr& term);

// Whether it only compares columns of its own level as they are. It then fails for no row, and judges equal
// values such as 1.0 and 1.00 alike. So it may be tested on rows that a later step removes.
[[nodiscard]] bool only_compares_columns(const Expr& term);

// Moves each term that calls an effect behind the cheaper ones, so that it runs only for the
// rows that they pass. The others keep their order, since one may guard the next against an error.
[[nodiscard]] std::vector<ExprPtr> with_effects_postponed(const Execution& execution,
                                                          std::vector<ExprPtr> terms);

// All of them, in that order. Null for none.
[[nodiscard]] ExprPtr filter_of(const Execution& execution, std::vector<ExprPtr> terms);

// Which targets are computed before a sort. `sort_keys` marks those that it sorts by.
[[nodiscard]] std::vector<bool> targets_before_sort(const Execution& execution,
                                                    std::span<const ExprPtr> targets,
                                                    std::vector<bool> sort_keys, bool may_stop_early);

}  // namespace tideline::sql
