#include "sql/ddl/triggers.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/triggers.h"
#include "sql/ddl/on_table.h"
#include "sql/ddl/table_editor.h"
#include "sql/plan/planner.h"

namespace tideline::sql {
namespace {

constexpr int kInsteadOf = 64;

SqlError missing_trigger(std::string_view table, std::string_view name) {
  return {sqlstate::kUndefinedObject, "trigger \"{}\" for table \"{}\" does not exist", name, table};
}

SqlError duplicate(std::string_view kind, const Table& table, std::string_view name) {
  return {sqlstate::kDuplicateObject, "{} \"{}\" for relation \"{}\" already exists", kind, name, table.name};
}

Trigger* find_trigger(Table& table, std::string_view name) {
  const auto found = std::ranges::find(table.triggers, name, &Trigger::name);
  return found != table.triggers.end() ? &*found : nullptr;
}

Trigger& require_trigger(Table& table, std::string_view name) {
  if (Trigger* found = find_trigger(table, name)) return *found;
  throw missing_trigger(table.name, name);
}

// The partitions' triggers keep their own states, except for the one that is `renewed`.
void save_in_order(SchemaChange& change, Table& table, std::string_view renewed = {}) {
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  if (!table.is_partitioned()) return change.save(table);
  TableEditor editor(change, table, renewed.empty() ? "ALTER TABLE" : TableEditor::kMayBeInUse);
  editor.pass_down([renewed](TableEditor& partition) {
    if (Trigger* trigger = find_trigger(partition.table(), renewed);
        trigger != nullptr && trigger->inherited_from != 0)
      trigger->state = Trigger::State::kEnabled;
  });
  editor.save();
}

Table lock_own_table(SchemaChange& change, const QualifiedName& name, txn::LockMode mode) {
  Table table = change.lock_table(name, mode);
  change.require_owner(table, "table");
  return table;
}

Table lock_to_create(SchemaChange& change, const PgQuery__RangeVar& name) {
  // While it waits, the name may come to mean another table.
  for (Oid locked = 0;; change.lock(locked, txn::LockMode::kBlockWrites)) {
    const Catalog& catalog = change.catalog();
    const RelationName* found = change.runtime.resolve(catalog, name.schemaname, name.relname);
    if (found != nullptr && found->kind == RelationKind::kView) throw unsupported("a trigger on a view");
    const Table& table = find_table(change.runtime, catalog, name);
    change.runtime.require(catalog, table, privilege::kTrigger);
    if (std::exchange(locked, table.oid) == table.oid) return table;
  }
}

Oid find_function(SchemaChange& change, const QualifiedName& name) {
  if (!name.schema.empty()) (void)change.require_schema(name.schema);
  const Catalog& catalog = change.catalog();
  for (const Routine* routine : change.runtime.resolve_routines(catalog, name.schema, name.name)) {
    if (routine == nullptr || routine->is_procedure || !routine->signature().empty()) continue;
    if (!change.runtime.may(catalog, *routine, privilege::kExecute))
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for function {}", name.name);
    if (routine->result.type.id != TypeId::kTrigger)
      throw SqlError(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger", name.name);
    return routine->oid;
  }
  if (name.name == "suppress_redundant_updates_trigger" || name.name.starts_with("tsvector_update_trigger"))
    throw unsupported("the trigger function " + name.name);
  throw SqlError(sqlstate::kUndefinedFunction, "function {}() does not exist", name.name);
}

Trigger bind_trigger(SchemaChange& change, const Table& table, const PgQuery__CreateTrigStmt& statement) {
  if (statement.timing == kInsteadOf) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is a table", table.name)
        .with_detail("Tables cannot have INSTEAD OF triggers.");
  }
  Trigger trigger{.name = statement.trigname,
                  .flags = static_cast<Trigger::Flags>(statement.timing | statement.events |
                                                       (statement.row != 0 ? Trigger::kForRow : 0)),
                  .arguments = strings_of(NODES(statement, args)),
                  .deferrable = statement.deferrable != 0,
                  .initially_deferred = statement.initdeferred != 0};
  if (trigger.has(Trigger::kForRow) && trigger.has(Trigger::kTruncate))
    throw unsupported("a trigger for each row of a TRUNCATE");
  if (statement.when_clause != nullptr) set_condition(trigger, *statement.when_clause, table, change.runtime);
  trigger.function = find_function(change, QualifiedName(strings_of(NODES(statement, funcname))));
  if (statement.n_columns > 0) trigger.columns = find_columns(table, strings_of(NODES(statement, columns)));
  return trigger;
}

void create(SchemaChange& change, const Node& node) {
  const PgQuery__CreateTrigStmt& statement = *node.create_trig_stmt;
  if (statement.n_transition_rels > 0) throw unsupported("a trigger with REFERENCING");
  if (statement.constrrel != nullptr) throw unsupported("a constraint trigger with FROM");
  refuse_other_fields(statement.base,
                      {"replace", "isconstraint", "trigname", "relation", "funcname", "args", "row", "timing",
                       "events", "columns", "when_clause", "deferrable", "initdeferred"});
  Table table = lock_to_create(change, *statement.relation);
  Trigger trigger = bind_trigger(change, table, statement);
  if (trigger.has(Trigger::kForRow)) {
    for (const Table* each : tree_of(change.catalog(), table))
      change.runtime.require(change.catalog(), *each, privilege::kTrigger);
  }
  if (Trigger* old = find_trigger(table, trigger.name)) {
    if (statement.replace == 0 || old->is_constraint() || old->inherited_from != 0)
      throw duplicate("trigger", table, trigger.name);
    trigger.oid = old->oid;
    trigger.comment = old->comment;
    *old = std::move(trigger);
  } else {
    trigger.oid = change.new_oid();
    if (statement.isconstraint != 0) {
      if (table.has_constraint(trigger.name)) throw duplicate("constraint", table, trigger.name);
      trigger.constraint_oid = change.new_oid();
      trigger.constraint_name = trigger.name;
    }
    table.triggers.push_back(std::move(trigger));
  }
  limit_expressions(expressions_of(table), expressions_of(*change.catalog().find_table(table.oid)));
  save_in_order(change, table, statement.trigname);
}

void drop(SchemaChange& change, const Node& node) {
  const auto has = [](const Table& table, const std::string& name) {
    return std::ranges::count(table.triggers, name, &Trigger::name) > 0;
  };
  const auto lock = [&](const QualifiedName& relation) {
    return lock_own_table(change, relation, txn::LockMode::kExclusive);
  };
  const auto remove = [&](Table& table, const std::string& name) {
    if (require_trigger(table, name).inherited_from != 0)
      throw SqlError(sqlstate::kDependentObjectsExist,
                     "cannot drop trigger {} because the trigger of its parent table requires it", name);
    std::erase_if(table.triggers, [&](const Trigger& each) { return each.name == name; });
    save_in_order(change, table);
  };
  DropOnTable{has, missing_trigger, lock, remove}.run(change, node);
}

void rename(SchemaChange& change, const Node& node) {
  const PgQuery__RenameStmt& statement = *node.rename_stmt;
  Table table = lock_own_table(change, {change.runtime, *statement.relation}, txn::LockMode::kExclusive);
  Trigger& trigger = require_trigger(table, statement.subname);
  if (trigger.inherited_from != 0)
    throw unsupported("renaming a trigger that a partition has from its parent");
  if (const Trigger* other = find_trigger(table, statement.newname); other != nullptr && other != &trigger)
    throw duplicate("trigger", table, other->name);
  trigger.name = statement.newname;
  save_in_order(change, table);
}

void comment(SchemaChange& change, const Node& node) {
  const auto [relation, name] = split_subject(*node.comment_stmt->object);
  Table table = lock_own_table(change, relation, txn::LockMode::kRead);
  require_trigger(table, name).comment = node.comment_stmt->comment;
  change.save(table);
}

std::optional<Trigger::State> state_after(const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser:
      return Trigger::State::kEnabled;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser:
      return Trigger::State::kDisabled;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableAlwaysTrig:
      return Trigger::State::kAlways;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableReplicaTrig:
      return Trigger::State::kOnReplica;
    default:
      return std::nullopt;
  }
}

}  // namespace

bool switches_triggers(const PgQuery__AlterTableCmd& command) { return state_after(command).has_value(); }

void switch_triggers(Table& table, const PgQuery__AlterTableCmd& command) {
  // In PostgreSQL that also stops the keys' checks.
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll &&
      !(table.foreign_keys.empty() && table.children.empty())) {
    throw unsupported("DISABLE TRIGGER ALL on either table of a foreign key")
        .with_hint("Use DISABLE TRIGGER USER.");
  }
  const std::span chosen =
      *command.name == '\0' ? table.triggers : std::span(&require_trigger(table, command.name), 1);
  for (Trigger& trigger : chosen) trigger.state = state_after(command).value_or(trigger.state);
}

void switch_inherited_triggers(Table& partition, const PgQuery__AlterTableCmd& command) {
  for (Trigger& trigger : partition.triggers) {
    if (trigger.inherited_from != 0 && (*command.name == '\0' || trigger.name == command.name))
      trigger.state = state_after(command).value_or(trigger.state);
  }
}

void set_condition(Trigger& trigger, const Node& written, const Table& table, Runtime& runtime) {
  const ExprPtr bound = bind_trigger_condition(written, trigger, table, runtime);
  require_newest_relations(*bound, runtime);
  trigger.condition = to_stored(bound, table.column_names(), runtime, RowNames::kOldAndNew);
}

std::optional<Definition> trigger_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_TRIG_STMT)) return {{"CREATE TRIGGER", create}};
  if (subject_of(statement) != PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER) return std::nullopt;
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP TRIGGER", drop}};
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment}};
  return {{"ALTER TRIGGER", rename}};
}

}  // namespace tideline::sql
