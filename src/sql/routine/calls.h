// The ways to run a routine: see README.md.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/expr/function.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

// The `function` of an expression that calls a routine.
[[nodiscard]] const Function& routine_caller(Volatility volatility);

// Gives a record of the procedure's outputs, if it has any. `call` is from ExprBinder::bind_procedure_call().
Value call_procedure(const Expr& call, EvalContext& context, bool may_commit);
void run_do_block(Runtime& runtime, const PgQuery__DoStmt& statement, bool may_commit);

struct TriggerEvent {
  const Table& table;
  std::string_view name;       // The trigger's.
  std::string_view when;       // "BEFORE" or "AFTER"
  std::string_view operation;  // "INSERT", "UPDATE", "DELETE" or "TRUNCATE"
  std::span<const std::string> arguments;
  // Each has a value for every column of the table, or is null. With neither, the trigger is a statement's.
  const Value* old_row = nullptr;
  const Value* new_row = nullptr;
};

// Runs a function that returns `trigger`. Gives the row that it returned, whose values lie in `arena` and fit
// the columns' types and domains; or nothing if it returned NULL.
std::optional<std::vector<Value>> call_trigger(Runtime& runtime, Oid function, const TriggerEvent& event,
                                               Arena& arena);

// What CREATE FUNCTION tests: the syntax, and in SQL also the names and the type of the result.
void check_body(Runtime& runtime, const Routine& routine);
// Throws 0A000 or 42704.
[[nodiscard]] Language language_named(std::string_view name);

}  // namespace tideline::sql
