// The aggregates that users define.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/expr/binder.h"

namespace tideline::sql {

struct AggregateStep {
  ExprPtr call;  // Its row is the state, and then the aggregate's arguments.
  bool strict = false;
};

// These take an aggregate without polymorphic types: see instance_of().
[[nodiscard]] AggregateStep bind_step(const Routine& aggregate, Environment& environment);
// A kAggregate that gives the last state, to be finished. Any final function is a call around it.
[[nodiscard]] Expr accumulation_of(const Routine& aggregate, std::vector<ExprPtr> arguments,
                                   Environment& environment);

// These two are in bind_routines.cpp. The first is for a call with OVER, and gives null unless it means a
// user's routine.
[[nodiscard]] ExprPtr bind_user_window(ExprBinder& binder, Scope& scope, const PgQuery__FuncCall& call,
                                       std::span<const ExprPtr> arguments, Environment& environment);
// Throws 42883 unless it takes such arguments.
[[nodiscard]] ExprPtr bind_callee(const AggregateParts::Callee& callee, std::vector<ExprPtr> arguments,
                                  Environment& environment);

}  // namespace tideline::sql
