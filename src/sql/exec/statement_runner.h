// How a statement runs another inside itself, as functions and triggers do: see S18 in ../README.md.
//
//   const auto inner = runtime.runner->start({"UPDATE t SET n = $1 RETURNING id", types, values});
//   while (const Value* row = inner->next()) ...
//   const std::uint64_t updated = inner->finish();
#pragma once

#include <functional>
#include "sql/exec/execution.h"
#include "sql/expr/variables.h"

namespace tideline::sql {

// The caller keeps no plan, and so nothing of a session. Plans are found by the text, as a client's are
// (S14).
struct NestedRequest {
  std::string_view text;       // One statement.
  std::span<const Oid> types;  // Of $1 and so on.
  std::span<const Value> values;
  // As in a STABLE function: it must be a plain query, and sees just what the calling statement sees.
  // Otherwise it sees all that the transaction has written, and under READ COMMITTED the newest commits.
  bool is_stable = false;
  VariableUses variables;   // Without any, the parameters go by their numbers.
  bool may_commit = false;  // If it is a DO.
};

// Errors are thrown, and leave the transaction for the session to roll back. It must end before its caller
// does.
class NestedStatement {
 public:
  virtual ~NestedStatement() = default;

  [[nodiscard]] virtual std::span<const OutputColumn> columns() const = 0;
  [[nodiscard]] virtual bool returns_rows() const = 0;
  [[nodiscard]] virtual bool writes() const = 0;          // It is an INSERT, an UPDATE or a DELETE.
  [[nodiscard]] virtual bool is_plain_query() const = 0;  // A SELECT with no write in its WITH.
  // It is still running, and locks rows or is volatile.
  [[nodiscard]] virtual bool has_effects() = 0;
  // Before the first row, if the caller will run other statements before the last. A write then runs to its
  // end.
  virtual void expect_steps() = 0;
  // Null at the end. The row is valid until the next call.
  virtual const Value* next() = 0;
  // Runs a write to its end, with its key checks; a query just stops. Gives the rows that were written or
  // read.
  virtual std::uint64_t finish() = 0;
  // The same, but a query too runs to its end.
  std::uint64_t run_to_end() {
    while (next() != nullptr) {
    }
    return finish();
  }
};

class StatementRunner {
 public:
  virtual ~StatementRunner() = default;

  // Copies the values. An operator may call it only if its plan has Execution::runs_statements.
  [[nodiscard]] virtual std::unique_ptr<NestedStatement> start(const NestedRequest& request) = 0;
  // Only plans it.
  [[nodiscard]] virtual std::vector<OutputColumn> describe(const NestedRequest& request) = 0;
  // Runs `body` under a savepoint. If it throws an error that `catches` accepts, rolls back to there, and
  // gives the error.
  [[nodiscard]] virtual std::optional<SqlError> attempt(
      const std::function<void()>& body, const std::function<bool(const SqlError&)>& catches) = 0;
  // For a procedure that no plan has called. Begins the next transaction. Open queries keep their rows.
  virtual void end_transaction(bool commits) = 0;
  [[nodiscard]] virtual std::uint64_t statements_begun() const = 0;
  // All but the first so many lose their locks. An older cursor may have left one of them paused.
  virtual void note_rollback(std::uint64_t kept) = 0;
  // Whether one that has not ended has yet to read or write the table, under at least that lock.
  [[nodiscard]] virtual bool is_using(Oid table, txn::LockMode least) const = 0;
};

}  // namespace tideline::sql
