#include "sql/plan/planner.h"

#include <algorithm>
#include <numeric>

#include "sql/plan/select.h"
#include "sql/system/views.h"

namespace tideline::sql {

void Planning::require(const Object& table, Privileges needed, std::uint16_t column) const {
  if (!defines_view && !is_discarded) execution.runtime().require(*execution.catalog, table, needed, column);
}

void Planning::use(const Object& table, txn::LockMode mode, Privileges needed) const {
  require(table, needed, kAnyColumn);
  // A rewrite changes the catalog, so every later statement of its transaction is planned anew.
  const Table* stored = defines_view ? nullptr : execution.catalog->find_table(table.oid);
  if (stored != nullptr) execution.runtime().require_rows_of_snapshot(*stored);
  execution.tables.push_back({&table, mode});
}

const PgQuery__IntoClause* into_clause_of(const Node& statement) {
  if (NODE_IS(statement, CREATE_TABLE_AS_STMT) &&
      statement.create_table_as_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return statement.create_table_as_stmt->into;
  if (!NODE_IS(statement, SELECT_STMT)) return nullptr;
  const PgQuery__SelectStmt* first = statement.select_stmt;
  while (first->larg != nullptr) first = first->larg;
  return first->into_clause;
}

bool is_plannable(const Node& statement) {
  if (into_clause_of(statement) != nullptr) return false;
  return NODE_IS(statement, SELECT_STMT) || NODE_IS(statement, INSERT_STMT) ||
         NODE_IS(statement, UPDATE_STMT) || NODE_IS(statement, DELETE_STMT) ||
         NODE_IS(statement, COPY_STMT) || NODE_IS(statement, EXPLAIN_STMT);
}

bool has_writes_in_with(const Node& select) {
  const PgQuery__WithClause* with = select.select_stmt->with_clause;
  return with != nullptr && std::ranges::any_of(NODES(*with, ctes), [](const Node* definition) {
           return !NODE_IS(*definition->common_table_expr->ctequery, SELECT_STMT);
         });
}

PlannedStatement plan_statement(Planning planning, const Node& statement) {
  if (NODE_IS(statement, INSERT_STMT)) return plan_insert(planning, *statement.insert_stmt);
  if (NODE_IS(statement, UPDATE_STMT)) return plan_update(planning, *statement.update_stmt);
  if (NODE_IS(statement, DELETE_STMT)) return plan_delete(planning, *statement.delete_stmt);
  if (NODE_IS(statement, COPY_STMT)) return plan_copy(planning, *statement.copy_stmt);
  if (NODE_IS(statement, EXPLAIN_STMT)) return plan_explain(planning, *statement.explain_stmt);
  if (!NODE_IS(statement, SELECT_STMT)) throw unsupported(node_name(statement));
  return {plan_select(planning, *statement.select_stmt, nullptr).query, "SELECT", true, false};
}

void check_relation_name(const Runtime& runtime, const PgQuery__RangeVar& name) {
  if (*name.catalogname != '\0' && name.catalogname != runtime.database_name) {
    throw unsupported("a reference to another database", name.location);
  }
}

SqlError undefined_relation(const PgQuery__RangeVar& name) {
  const std::string_view schema = name.schemaname;
  if (schema == "pg_catalog" || schema == "information_schema" ||
      (schema.empty() && std::string_view(name.relname).starts_with("pg_"))) {
    return unsupported(fmt::format("{}.{}", schema.empty() ? "pg_catalog" : schema, name.relname),
                       name.location);
  }
  return SqlError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", schema,
                  schema.empty() ? "" : ".", name.relname)
      .at(name.location);
}

const Table& find_stored_rows(const Runtime& runtime, const Catalog& catalog, const PgQuery__RangeVar& name) {
  check_relation_name(runtime, name);
  const RelationName* found = runtime.resolve(catalog, name.schemaname, name.relname);
  if (found == nullptr) {
    if (runtime.resolve_system_view(catalog, name.schemaname, name.relname) == nullptr)
      throw undefined_relation(name);
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied: \"{}\" is a system catalog",
                   name.relname);
  }
  if (found->kind != RelationKind::kTable) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a table", name.relname).at(name.location);
  }
  return *catalog.find_table(found->oid);
}

const Table& find_table(const Runtime& runtime, const Catalog& catalog, const PgQuery__RangeVar& name) {
  const Table& table = find_stored_rows(runtime, catalog, name);
  if (!table.materialized) return table;
  throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is a materialized view, not a table", name.relname)
      .at(name.location);
}

std::vector<std::uint16_t> find_columns(const Table& table, const std::vector<std::string>& names) {
  std::vector<std::uint16_t> columns(names.empty() ? table.columns.size() : 0);
  std::iota(columns.begin(), columns.end(), 0);
  for (const std::string& name : names) {
    const auto column = table.find_column(name);
    if (!column) {
      throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist", name,
                     table.name);
    }
    if (std::ranges::find(columns, *column) != columns.end()) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    columns.push_back(*column);
  }
  return columns;
}

ExprPtr default_of(const Column& column) {
  return column.default_value.folded && !column.generated ? column.default_value.folded
                                                          : make_constant(column.type, {});
}

}  // namespace tideline::sql
