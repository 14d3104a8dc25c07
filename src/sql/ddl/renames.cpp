// ALTER ... RENAME. Objects refer to each other by number, so only the texts of expressions must follow.
#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/table_editor.h"

namespace tideline::sql {
namespace {

void require_free(const Table& table, const std::string& name) {
  if (!table.has_constraint(name)) return;
  throw SqlError(sqlstate::kDuplicateObject, "constraint \"{}\" for relation \"{}\" already exists", name,
                 table.name);
}

void rename_index(SchemaChange& change, Table& table, const std::string& from, const std::string& to) {
  Index& index = *std::ranges::find(table.indexes, from, &Index::name);
  if (index.constraint_oid != 0 && change.catalog().find_name(table.schema, to) == nullptr)
    require_free(table, to);
  change.rename(table.schema, index.name, to);
}

void rename_column(Table& table, const std::string& from, const std::string& to) {
  const std::uint16_t column = require_column(table, from);
  check_column_name(to);
  if (table.find_column(to))
    throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists", to,
                   table.name);
  table.columns[column].name = to;
  const std::vector<std::string> names = table.column_names();
  const auto write_again = [&](StoredExpr& expr, RowNames rows = RowNames::kNone) {
    if (expr) expr.text = deparse(*expr.bound, names, false, nullptr, rows);
  };
  for (Column& each : table.columns) {
    if (each.generated) write_again(each.default_value);
  }
  for (KeyPart& part : table.partition_key.parts) write_again(part.expression);
  for (Check& check : table.checks) write_again(check.condition);
  for (Trigger& trigger : table.triggers) write_again(trigger.condition, RowNames::kOldAndNew);
  for (Membership& membership : table.memberships) write_again(membership.filter);
  for (Index& index : table.indexes) {
    write_again(index.predicate);
    for (KeyPart& part : index.parts) write_again(part.expression);
  }
}

void rename_constraint(SchemaChange& change, Table& table, const std::string& from, const std::string& to) {
  if (!table.has_constraint(from))
    throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist", from,
                   table.name);
  const auto index = std::ranges::find(table.indexes, from, &Index::name);
  if (index != table.indexes.end() && index->constraint_oid != 0)
    return rename_index(change, table, from, to);
  require_free(table, to);
  const auto rename = [&](std::string& name) {
    if (name == from) name = to;
  };
  for (Column& column : table.columns) rename(column.not_null_name);
  for (ForeignKey& key : table.foreign_keys) rename(key.name);
  for (Trigger& trigger : table.triggers) rename(trigger.constraint_name);
  for (Check& check : table.checks) rename(check.name);
  std::ranges::sort(table.checks, {}, &Check::name);
}

// Columns and checks are known by their names throughout a tree of partitions.
void rename_member(SchemaChange& change, const Table& top, const PgQuery__RenameStmt& statement) {
  const bool of_column = statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  const auto check = std::ranges::find(top.checks, statement.subname, &Check::name);
  std::vector<const Table*> tables{&top};
  if (of_column || check != top.checks.end()) {
    tables = tree_of(change.catalog(), top);
    const bool is_inherited = (of_column ? top.partition_of : check->inherited_from) != 0;
    if (is_inherited || (statement.relation->inh == 0 && tables.size() > 1))
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     "\"{}\" must be renamed in the partitioned table and all its partitions",
                     statement.subname);
  }
  for (const Table* each : tables) {
    change.require_owner(*each, "table");
    Table table = *each;
    of_column ? rename_column(table, statement.subname, statement.newname)
              : rename_constraint(change, table, statement.subname, statement.newname);
    change.save_unshown(table);
  }
  change.runtime.show_catalog_edits();
}

}  // namespace

void rename_object(SchemaChange& change, const PgQuery__RenameStmt& statement) {
  const std::string type = enum_name(pg_query__object_type__descriptor, statement.rename_type);
  const bool of_member = type == "COLUMN" || type == "TABCONSTRAINT";
  if (!of_member && type != "TABLE" && type != "MATVIEW" && type != "INDEX" && type != "SEQUENCE")
    throw unsupported("renaming a " + type);
  const QualifiedName name(change.runtime, *statement.relation);
  // A new name for an index changes nothing for those who use the table.
  const auto found = change.lock(name, type == "INDEX" ? txn::LockMode::kRead : txn::LockMode::kExclusive);
  if (!found && statement.missing_ok != 0)
    return change.runtime.notice(kSuccess,
                                 fmt::format("relation \"{}\" does not exist, skipping", name.name));
  if (!found) throw change.missing_relation(name);
  if (type == "SEQUENCE" || (found->kind == RelationKind::kSequence && !of_member)) {
    Sequence sequence = change.lock_sequence(name);
    (void)change.may_create_in(sequence.schema, {}, false);
    change.rename(sequence.schema, sequence.name, statement.newname);
    return change.save(sequence);
  }
  const bool of_index = found->kind == RelationKind::kIndex && !of_member;
  Table table = of_index ? *change.catalog().find_table(found->table)
                         : change.lock_table(name, txn::LockMode::kExclusive);
  change.require_owner(table, "table");
  if (type == "MATVIEW") require_kind(table, true);
  if (of_member) return rename_member(change, table, statement);
  if (of_index) {
    (void)change.may_create_in(table.schema, {}, false);
    rename_index(change, table, name.name, statement.newname);
  } else {
    (void)change.may_create_in(table.schema, statement.newname, false);
    change.rename(table.schema, table.name, statement.newname);
  }
  change.save(table);
}

}  // namespace tideline::sql
