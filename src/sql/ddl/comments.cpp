#include <algorithm>

#include "sql/ddl/schema_change.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

std::string& constraint_comment(Table& table, const std::string& name) {
  const auto check = std::ranges::find(table.checks, name, &Check::name);
  if (check != table.checks.end()) return check->comment;
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  if (index != table.indexes.end() && index->constraint_oid != 0) return index->comment;
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  if (key != table.foreign_keys.end()) return key->comment;
  const auto trigger = std::ranges::find(table.triggers, name, &Trigger::constraint_name);
  if (trigger != table.triggers.end()) return trigger->constraint_comment;
  const auto column = std::ranges::find(table.columns, name, &Column::not_null_name);
  if (column != table.columns.end() && column->not_null) return column->not_null_comment;
  throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist", name,
                 table.name);
}

Table table_of_index(SchemaChange& change, const QualifiedName& name) {
  const auto found = change.lock(name, txn::LockMode::kRead);
  if (!found) throw change.missing_relation(name);
  if (found->kind != RelationKind::kIndex) throw wrong_kind(name.name, "index");
  return *change.catalog().find_table(found->table);
}

}  // namespace

void set_comment(SchemaChange& change, const PgQuery__CommentStmt& statement) {
  const std::string type = enum_name(pg_query__object_type__descriptor, statement.objtype);
  if (type == "EXTENSION" && is_built_in_extension(statement.object->string->sval)) return;
  const bool of_member = type == "COLUMN" || type == "TABCONSTRAINT";
  if (!of_member && type != "TABLE" && type != "MATVIEW" && type != "INDEX" && type != "SEQUENCE")
    throw unsupported("COMMENT ON " + type);
  std::vector<std::string> parts = strings_of(NODES(*statement.object->list, items));
  const std::string last = parts.back();
  if (of_member) parts.pop_back();
  const QualifiedName name(std::move(parts));

  if (type == "SEQUENCE") {
    Sequence sequence = change.lock_sequence(name);
    sequence.comment = statement.comment;
    return change.save(sequence);
  }
  Table table =
      type == "INDEX" ? table_of_index(change, name) : change.lock_table(name, txn::LockMode::kRead);
  change.require_owner(table, "table");
  if (type == "TABLE" || type == "MATVIEW") require_kind(table, type == "MATVIEW");
  std::string* comment = &table.comment;
  if (type == "INDEX") comment = &std::ranges::find(table.indexes, last, &Index::name)->comment;
  if (type == "COLUMN") comment = &table.columns[require_column(table, last)].comment;
  if (type == "TABCONSTRAINT") comment = &constraint_comment(table, last);
  *comment = statement.comment;
  change.save(table);
}

}  // namespace tideline::sql
