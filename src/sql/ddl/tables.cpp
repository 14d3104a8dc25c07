// CREATE TABLE, ALTER TABLE, CREATE INDEX and REINDEX.
#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/triggers.h"

namespace tideline::sql {
namespace {

// False if it was there already.
bool add_column(SchemaChange& change, TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  const PgQuery__ColumnDef& column = *command.def->column_def;
  if (command.missing_ok != 0 && editor.table().find_column(column.colname)) {
    change.runtime.notice(sqlstate::kDuplicateColumn,
                          fmt::format("column \"{}\" of relation \"{}\" already exists, skipping",
                                      column.colname, editor.table().name));
    return false;
  }
  editor.add_column(column);
  editor.pass_down(
      [added = editor.table().columns.back()](TableEditor& partition) { partition.inherit_column(added); });
  return true;
}

void drop_column(SchemaChange& change, TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  if (command.missing_ok != 0 && !editor.table().find_column(command.name)) {
    return change.runtime.notice(
        kSuccess, fmt::format("column \"{}\" of relation \"{}\" does not exist, skipping", command.name,
                              editor.table().name));
  }
  editor.drop_column(require_column(editor.table(), command.name),
                     command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

// As in PostgreSQL, a statement's commands run by kind, and only then in their order.
enum class Pass : std::uint8_t { kDrop, kRetype, kAddColumn, kNotNull, kAdd, kRest };

Pass pass_of(const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return Pass::kDrop;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? Pass::kDrop : Pass::kAdd;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return Pass::kRetype;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return Pass::kAddColumn;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return Pass::kNotNull;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return Pass::kAdd;
    default:
      return Pass::kRest;
  }
}

txn::LockMode lock_for(const Node* node) {
  const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint) return txn::LockMode::kRead;
  const bool adds_foreign_key = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint &&
                                command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
  return adds_foreign_key || switches_triggers(command) ? txn::LockMode::kBlockWrites
                                                        : txn::LockMode::kExclusive;
}

bool reaches_partitions(const Node* command) {
  if (switches_row_security(*command->alter_table_cmd)) return false;
  switch (command->alter_table_cmd->subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return false;
    default:
      return true;
  }
}

SqlError unsupported_change(const PgQuery__AlterTableCmd& command) {
  return unsupported("ALTER TABLE ... " + enum_name(pg_query__alter_table_type__descriptor, command.subtype));
}

void require_fit_for_view(const Node* command) {
  const PgQuery__AlterTableType action = command->alter_table_cmd->subtype;
  if (action != PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner &&
      action != PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions &&
      action != PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions)
    throw SqlError(sqlstate::kWrongObjectType,
                   "this ALTER action cannot be performed on a materialized view");
}

void apply(SchemaChange& change, TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  Table& table = editor.table();
  if (switches_triggers(command)) return switch_triggers(table, command);
  if (switches_row_security(command)) return switch_row_security(table, command);
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      return drop_column(change, editor, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return editor.change_type(require_column(table, command.name), *command.def->column_def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return editor.add_constraint(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return editor.drop_constraint(command.name, command.missing_ok != 0,
                                    command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return editor.validate_constraint(command.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return editor.alter_constraint(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return editor.drop_generation(require_column(table, command.name), command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return editor.drop_identity(require_column(table, command.name), command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return editor.alter_identity(require_column(table, command.name), NODES(*command.def->list, items));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return;  // None is stored.
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return editor.set_default(require_column(table, command.name), command.def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return editor.declare_not_null(require_column(table, command.name));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return editor.set_not_null(require_column(table, command.name), false);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return editor.add_identity(require_column(table, command.name), *command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
      return check_storage_options(NODES(*command.def->list, items), true);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
      return editor.set_persistence(Persistence::kPermanent);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      return editor.set_persistence(Persistence::kUnlogged);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity:
      return set_replica_identity(change, table, *command.def->replica_identity_stmt);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner:
      change_owner(change, table, *command.newowner);
      for (Sequence& sequence : change.lock_owned_sequences(table.oid)) {
        give_to(sequence, table.owner);
        change.save(sequence);
      }
      return;
    default:
      throw unsupported_change(command);
  }
}

// What partitions cannot tell from their parent's new definition.
void pass_down(SchemaChange& change, TableEditor& editor, const PgQuery__AlterTableCmd& command) {
  if (switches_triggers(command)) {
    editor.pass_down(
        [&command](TableEditor& partition) { switch_inherited_triggers(partition.table(), command); });
  } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity) {
    editor.pass_down([&command](TableEditor& partition) {
      Column& column = partition.table().columns[require_column(partition.table(), command.name)];
      if (std::exchange(column.identity, Identity::kNone) != Identity::kNone) column.default_value = {};
    });
  } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn ||
             command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType ||
             command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault ||
             command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression) {
    editor.pass_down([&change, &command](TableEditor& partition) { apply(change, partition, command); });
  }
}

void apply_all(SchemaChange& change, TableEditor& editor, NodeList commands) {
  std::vector<const PgQuery__ColumnDef*> added;
  for (const Pass pass :
       {Pass::kDrop, Pass::kRetype, Pass::kAddColumn, Pass::kNotNull, Pass::kAdd, Pass::kRest}) {
    for (const Node* node : commands) {
      const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
      if (pass_of(command) != pass) continue;
      if (pass != Pass::kAddColumn) {
        apply(change, editor, command);
        pass_down(change, editor, command);
      } else if (add_column(change, editor, command)) {
        added.push_back(command.def->column_def);
      }
    }
    for (const PgQuery__ColumnDef* column : std::exchange(added, {})) editor.add_column_constraints(*column);
  }
}

std::optional<TableEditor> edit_for_index(SchemaChange& change, const PgQuery__IndexStmt& statement) {
  refuse_other_fields(statement.base, {"idxname", "relation", "access_method", "index_params",
                                       "index_including_params", "options", "where_clause", "unique",
                                       "nulls_not_distinct", "if_not_exists", "concurrent"});
  check_index_method(statement);
  Table table = change.lock_table({change.runtime, *statement.relation}, txn::LockMode::kBlockWrites);
  change.require_owner(table, "table");
  if (!change.may_create_in(table.schema, statement.idxname, statement.if_not_exists != 0))
    return std::nullopt;
  if (table.is_partitioned() && statement.concurrent != 0) {
    throw unsupported("CREATE INDEX CONCURRENTLY on a partitioned table")
        .with_hint("Create it ON ONLY the table, and concurrently on each partition. Then attach those.");
  }
  std::optional<TableEditor> editor(std::in_place, change, std::move(table), "CREATE INDEX");
  if (statement.relation->inh == 0) editor->keep_from_partitions();
  return editor;
}

// Also gives the one index that the statement names, or 0 for all.
std::pair<Table, Oid> lock_to_reindex(SchemaChange& change, const PgQuery__ReindexStmt& statement) {
  const bool of_index = statement.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_INDEX;
  if (!of_index && statement.kind != PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_TABLE)
    throw unsupported("REINDEX of more than a table");
  for (const Node* option : NODES(statement, params)) {
    if (std::string_view(option->def_elem->defname) != "concurrently")
      throw unsupported("this option of REINDEX");
  }
  const QualifiedName name(change.runtime, *statement.relation);
  const auto found = change.lock(name, txn::LockMode::kBlockWrites);
  if (!found) throw change.missing_relation(name);
  if (found->kind != (of_index ? RelationKind::kIndex : RelationKind::kTable))
    throw wrong_kind(name.name, of_index ? "index" : "table");
  const Table& table = *change.catalog().find_table(found->table);
  change.require_owner(table, "table");
  return {table, of_index ? found->oid : 0};
}

IndexBuild save_unbuilt(TableEditor& editor, Index& index) {
  index.state = IndexState::kBuilding;
  editor.save();
  return {editor.table().oid, index.oid};
}

void change_sequence_owner(SchemaChange& change, Sequence sequence, NodeList commands) {
  for (const Node* node : commands) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) throw unsupported_change(command);
    const Oid former = sequence.owner;
    change_owner(change, sequence, *command.newowner);
    if (sequence.owner != former && sequence.owning_table != 0)
      throw unsupported("changing the owner of a sequence apart from its table");
  }
  change.save(sequence);
}

}  // namespace

std::optional<Table> new_table(SchemaChange& change, const PgQuery__RangeVar& written,
                               PgQuery__OnCommitAction on_commit, bool if_not_exists) {
  const QualifiedName name(change.runtime, written);
  const std::optional<Oid> schema = change.may_create(name, if_not_exists);
  if (!schema) return std::nullopt;

  Table table;
  table.name = name.name;
  table.owner = change.user().oid;
  table.schema = *schema;
  give_default_grants(change.catalog(), DefaultGrants::Kind::kTable, table);
  if (table.schema == change.runtime.temporary_schema) {
    table.persistence = Persistence::kTemporary;
  } else if (on_commit > PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "ON COMMIT can only be used on temporary tables");
  } else if (*written.relpersistence == 'u') {
    table.persistence = Persistence::kUnlogged;
  }
  if (on_commit == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS) table.on_commit = OnCommit::kDeleteRows;
  if (on_commit == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP) table.on_commit = OnCommit::kDrop;
  table.oid = change.claim(table.schema, table.name);
  return table;
}

void create_table(SchemaChange& change, const PgQuery__CreateStmt& statement) {
  refuse_other_fields(statement.base, {"relation", "table_elts", "options", "if_not_exists", "partspec",
                                       "partbound", "inh_relations", "oncommit"});
  if (statement.n_inh_relations > 0 && statement.partbound == nullptr) throw unsupported("INHERITS");
  check_storage_options(NODES(statement, options), true);
  if (statement.partspec != nullptr && *statement.relation->relpersistence == 'u')
    throw unsupported("an unlogged partitioned table");
  std::optional<Table> table =
      new_table(change, *statement.relation, statement.oncommit, statement.if_not_exists != 0);
  if (!table) return;
  TableEditor editor(change, *std::move(table));
  if (statement.partbound != nullptr) create_partition(change, editor, statement);
  for (const Node* element : NODES(statement, table_elts)) {
    if (NODE_IS(*element, TABLE_LIKE_CLAUSE)) editor.add_columns_like(*element->table_like_clause);
    if (!NODE_IS(*element, COLUMN_DEF)) continue;
    statement.partbound != nullptr ? editor.override_column(*element->column_def)
                                   : editor.add_column(*element->column_def);
  }
  if (statement.partspec != nullptr) editor.partition_by(*statement.partspec);
  for (const Node* element : NODES(statement, table_elts)) {
    if (NODE_IS(*element, COLUMN_DEF)) {
      editor.add_column_constraints(*element->column_def);
    } else if (NODE_IS(*element, CONSTRAINT)) {
      editor.add_constraint(*element->constraint);
    } else if (!NODE_IS(*element, TABLE_LIKE_CLAUSE)) {
      throw unsupported(node_name(*element));
    }
  }
  for (const Node* element : NODES(statement, table_elts)) {
    if (NODE_IS(*element, TABLE_LIKE_CLAUSE)) editor.add_constraints_like(*element->table_like_clause);
  }
  editor.save();
  if (statement.partbound != nullptr) admit_partition(change, editor.table());
}

void alter_table(SchemaChange& change, const PgQuery__AlterTableStmt& statement) {
  if (attach_or_detach(change, statement)) return;
  const bool of_sequence = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE;
  const bool of_view = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW;
  if (!of_sequence && !of_view && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) {
    throw unsupported("ALTER " + enum_name(pg_query__object_type__descriptor, statement.objtype));
  }
  const QualifiedName name(change.runtime, *statement.relation);
  txn::LockMode mode = txn::LockMode::kRead;
  for (const Node* command : NODES(statement, cmds)) mode = std::max(mode, lock_for(command));
  if (mode == txn::LockMode::kRead) {
    const RelationName* seen = change.runtime.resolve(change.catalog(), name.schema, name.name);
    if (const Table* table = seen != nullptr ? change.catalog().find_table(seen->oid) : nullptr) {
      change.require_owner(*table, "table");
      change.lock_for_long(table->oid);
    }
  }
  const auto found = change.lock(name, mode);
  if (!found && statement.missing_ok != 0) {
    return change.runtime.notice(kSuccess,
                                 fmt::format("relation \"{}\" does not exist, skipping", name.name));
  }
  if (of_sequence || (found && found->kind == RelationKind::kSequence)) {
    return change_sequence_owner(change, change.lock_sequence(name), NODES(statement, cmds));
  }
  TableEditor editor(change, change.lock_table(name, mode));
  change.require_owner(editor.table(), "table");
  if (of_view) require_kind(editor.table(), true);
  if (editor.table().materialized) std::ranges::for_each(NODES(statement, cmds), require_fit_for_view);
  const bool only = statement.relation->inh == 0;
  if (only) editor.keep_from_partitions();
  const auto alters_constraint = [](const Node* command) {
    return command->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint;
  };
  if (std::ranges::all_of(NODES(statement, cmds), alters_constraint)) editor.let_partitions_be_in_use();
  if (!only && std::ranges::any_of(NODES(statement, cmds), reaches_partitions))
    require_owner_of_partitions(change, editor.table());
  for (const Node* command : NODES(statement, cmds))
    require_consistent_tree(change.catalog(), editor.table(), *command->alter_table_cmd, only);
  apply_all(change, editor, NODES(statement, cmds));
  editor.save();
}

void create_index(SchemaChange& change, const PgQuery__IndexStmt& statement) {
  std::optional<TableEditor> editor = edit_for_index(change, statement);
  if (!editor) return;
  editor->add_index(statement);
  editor->save();
}

std::optional<IndexBuild> begin_index_build(SchemaChange& change, const PgQuery__IndexStmt& statement) {
  std::optional<TableEditor> editor = edit_for_index(change, statement);
  if (!editor) return std::nullopt;
  return save_unbuilt(*editor, editor->add_index(statement));
}

bool is_concurrent(const PgQuery__ReindexStmt& statement) {
  return std::ranges::any_of(NODES(statement, params), [](const Node* option) {
    return std::string_view(option->def_elem->defname) == "concurrently" && option_flag(*option->def_elem);
  });
}

void reindex(SchemaChange& change, const PgQuery__ReindexStmt& statement) {
  auto [table, only] = lock_to_reindex(change, statement);
  const auto rebuild = [&change, named = only](TableEditor& editor) {
    const Index* chosen = find_heir(change.catalog(), editor.table(), &Table::indexes, named);
    for (Index& index : editor.table().indexes) {
      if (named != 0 && &index != chosen) continue;
      if (index.primary) {  // It is the table itself.
        change.lock(editor.table().oid, TableEditor::kLockToCopy);
        editor.copy_to_new_trees();
      } else {
        editor.rebuild_index(index);
      }
    }
  };
  // Events that only wait name their rows by keys, which stay. One that is running holds on to the old trees.
  const auto is_acted_on = [&](const Table* each) { return change.runtime.events.is_acting_on(*each); };
  const bool is_at_rest =
      std::ranges::none_of(tree_of(change.catalog(), table), is_acted_on) && !change.runtime.is_in_use(table);
  TableEditor editor(change, std::move(table), is_at_rest ? TableEditor::kMayBeInUse : "REINDEX");
  rebuild(editor);
  editor.pass_down(rebuild);
  editor.save();
}

IndexBuild restart_index_build(SchemaChange& change, const PgQuery__ReindexStmt& statement) {
  auto [table, only] = lock_to_reindex(change, statement);
  if (table.is_partitioned()) {
    throw unsupported("REINDEX CONCURRENTLY on a partitioned table")
        .with_hint("Its index is valid once each partition has a valid one that is attached to it.");
  }
  TableEditor editor(change, std::move(table), "REINDEX");
  const auto index = std::ranges::find(editor.table().indexes, only, &Index::oid);
  if (only == 0 || index->is_valid()) {
    throw unsupported("REINDEX CONCURRENTLY of anything but an invalid index")
        .with_hint("Create another index concurrently, then drop this one.");
  }
  editor.rebuild_index(*index);
  return save_unbuilt(editor, *index);
}

}  // namespace tideline::sql
