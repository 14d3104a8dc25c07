// Binds and plans SELECT, INSERT, UPDATE, DELETE and COPY, in one pass over the syntax tree.
#pragma once

#include "sql/exec/execution.h"
#include "sql/expr/binder.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

class QueryScope;
class ViewRecorder;
struct CommonTable;

// What the levels of one statement share while it is planned.
struct Planning {
  // Checks privileges.
  void require(const Object& table, Privileges needed, std::uint16_t column = kWholeObject) const;
  void require_on_column(const Table& table, Privileges needed, std::uint16_t column) const {
    require(table, needed, table.number_of(column));
  }
  // Has the table or view locked before each execution. The privilege on any one column is enough here, so
  // the caller must go on to require it for those that it uses.
  void use(const Object& table, txn::LockMode mode, Privileges needed) const;

  // For a query inside this one.
  [[nodiscard]] Planning inside() const {
    Planning inner = *this;
    inner.is_top = false;
    return inner;
  }

  [[nodiscard]] Planning inside_expression() const {
    Planning inner = inside();
    ++inner.expression_depth;
    return inner;
  }

  Execution& execution;
  ParameterTypes& parameters;
  CommonTable* common_tables = nullptr;  // The last of those whose names are in force.
  bool is_top = true;
  std::size_t expression_depth = 0;  // How many subqueries in expressions it lies in.
  std::size_t view_depth = 0;
  Oid owner = 0;                          // Of the view that it lies in.
  bool defines_view = false;              // Then nothing is read, and nobody needs any privilege.
  bool is_discarded = false;              // It is bound only for its errors, so it needs no privilege either.
  const BoundView* view = nullptr;        // That it lies in.
  ViewRecorder* view_recorder = nullptr;  // While the text of a new view is bound.
  std::vector<Oid> policed;               // The tables in whose policies it lies.
};

struct PlannedStatement {
  QueryPtr query;
  std::string_view tag;  // Such as "INSERT 0"; the count follows.
  bool returns_rows = false;
  bool counts_writes = false;  // The count is Execution::rows_written, not the rows returned.
  // Unless it has skipped rows or found none, the count is known from the statement's text alone.
  bool count_is_given = false;
};

// Of CREATE TABLE AS or SELECT INTO. Null for any other statement.
[[nodiscard]] const PgQuery__IntoClause* into_clause_of(const Node& statement);
[[nodiscard]] bool is_plannable(const Node& statement);
[[nodiscard]] bool has_writes_in_with(const Node& select);
// Plans against `execution.catalog`, and fills in the types of parameters.
[[nodiscard]] PlannedStatement plan_statement(Planning planning, const Node& statement);

[[nodiscard]] PlannedStatement plan_insert(Planning planning, const PgQuery__InsertStmt& insert);
[[nodiscard]] PlannedStatement plan_update(Planning planning, const PgQuery__UpdateStmt& update);
[[nodiscard]] PlannedStatement plan_delete(Planning planning, const PgQuery__DeleteStmt& erase);
[[nodiscard]] PlannedStatement plan_copy(Planning planning, const PgQuery__CopyStmt& copy);
[[nodiscard]] PlannedStatement plan_explain(Planning planning, const PgQuery__ExplainStmt& explain);

// Throws 0A000 for another database.
void check_relation_name(const Runtime& runtime, const PgQuery__RangeVar& name);
[[nodiscard]] SqlError undefined_relation(const PgQuery__RangeVar& name);
// A user's table. Throws 42P01, or 42809 for another kind of relation.
[[nodiscard]] const Table& find_table(const Runtime& runtime, const Catalog& catalog,
                                      const PgQuery__RangeVar& name);
// The same, or a materialized view.
[[nodiscard]] const Table& find_stored_rows(const Runtime& runtime, const Catalog& catalog,
                                            const PgQuery__RangeVar& name);

// Those that an INSERT or a COPY lists; all for an empty list.
[[nodiscard]] std::vector<std::uint16_t> find_columns(const Table& table,
                                                      const std::vector<std::string>& names);
// A column's default, or NULL.
[[nodiscard]] ExprPtr default_of(const Column& column);

}  // namespace tideline::sql
