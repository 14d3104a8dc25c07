// DROP. A dropped tree stays readable for older snapshots, whose catalog still names it.
#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/view.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/views.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool mentions(const StoredExpr& expr, Oid relation) {
  std::set<Oid> relations;
  add_relations_used_by(expr, relations);
  return relations.contains(relation);
}

void release_dependents(SchemaChange& change, Oid relation, const std::string& name, Oid except,
                        bool cascade) {
  // For an index, only its table is locked so far.
  change.acquire(relation, txn::LockMode::kExclusive);
  release_views(change, relation, name, cascade);
  for (const auto& [oid, seen] : change.catalog().tables) {
    if (!uses_relation(*seen, relation) || is_at_or_under(change.catalog(), *seen, except)) continue;
    if (!cascade)
      throw has_dependents(name).with_detail(
          fmt::format("A default, a check or a trigger of table {} uses it.", seen->name));
    const SchemaChange::Round round(change);
    change.lock(oid, txn::LockMode::kExclusive);
    if (change.catalog().find_table(oid) == nullptr) continue;
    Table table = *change.catalog().find_table(oid);
    forget_relation(table, relation);
    change.save(table);
  }
}

void remove_sequence(SchemaChange& change, const Sequence& sequence) {
  change.drop_tree(sequence.tree, sequence.name);
  change.release(sequence.schema, sequence.name);
  change.erase(sequence);
}

std::optional<RelationName> lock_table_to_drop(SchemaChange& change, const QualifiedName& name) {
  const auto lock_parent = [&](const RelationName* relation) {
    const Table* table = relation != nullptr ? change.catalog().find_table(relation->oid) : nullptr;
    if (table == nullptr || table->partition_of == 0) return;
    change.require_owner(*table, "table");
    change.lock_gently();
    change.lock_alone(table->partition_of, txn::LockMode::kRead);
  };
  lock_parent(change.runtime.resolve(change.catalog(), name.schema, name.name));
  const auto found = change.lock(name, txn::LockMode::kExclusive);
  if (found) lock_parent(&*found);  // It may have been attached meanwhile.
  return found;
}

// The catalog is loaded anew after each change, so it is asked about all objects before any is removed.
class Dropper {
 public:
  Dropper(SchemaChange& change, std::set<Oid> going, bool cascade)
      : change_(change), going_(std::move(going)), cascade_(cascade) {}

  void add(const RelationName& found, const std::string& name) {
    if (!added_.insert(found.oid).second) return;
    const SchemaChange::Round round(change_);
    if (found.kind == RelationKind::kSequence)
      return add_sequence(*change_.catalog().find_sequence(found.oid));
    const Table& table = *change_.catalog().find_table(found.table);
    change_.require_owner(table, "table");
    if (found.kind == RelationKind::kIndex) return drop_index(table, name);
    change_.drop_tree(table.tree, table.name);  // First, so that a nearly full disk admits the rest.
    drop_foreign_keys_of(change_, table.oid, going_, cascade_);
    tables_.insert(table.oid);
  }

  void drop_all() {
    std::ranges::move(change_.lock_owned_sequences(tables_), std::back_inserter(sequences_));
    const Catalog& before = change_.catalog();
    for (const Sequence& sequence : sequences_) drop_sequence(sequence);
    for (const Oid oid : tables_) drop_table(*before.find_table(oid));
    check_dependents();
  }

 private:
  using Dropped = std::pair<Oid, std::string>;

  // After all are gone, since one may depend on another.
  void check_dependents() {
    for (const auto& [oid, name] : dropped_) change_.acquire(oid, txn::LockMode::kExclusive);
    std::set<Oid> needed;
    const Catalog& rest = change_.catalog();
    for (const auto& [oid, table] : rest.tables) needed.merge(relations_used_by(*table));
    for (const auto& [oid, view] : rest.views) needed.merge(std::set(view->needs()));
    for (const auto& [oid, routine] : rest.routines) needed.merge(types_used_by(*routine));
    for (const auto& [oid, name] : dropped_) {
      const SchemaChange::Round round(change_);
      if (needed.contains(oid)) release_dependents(change_, oid, name, 0, cascade_);
    }
  }

  void drop_sequence(const Sequence& sequence) {
    change_.runtime.check_interrupts();
    remove_sequence(change_, sequence);
    dropped_.emplace_back(sequence.oid, sequence.name);
  }

  void drop_table(const Table& table) {
    erase_table(change_, table);
    dropped_.emplace_back(table.oid, table.name);
  }

  void add_sequence(const Sequence& sequence) {
    if (sequence.for_identity)
      throw has_dependents("sequence " + sequence.name).with_hint("Drop its column's identity instead.");
    sequences_.push_back(sequence);
  }

  void drop_index(const Table& table, const std::string& name) {
    const Index& index = *std::ranges::find(table.indexes, name, &Index::name);
    if (index.inherited_from != 0) {
      throw SqlError(sqlstate::kDependentObjectsExist,
                     "cannot drop index {} because the index of its parent table requires it", name);
    }
    if (index.constraint_oid != 0) {
      throw SqlError(sqlstate::kDependentObjectsExist,
                     "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                     table.name)
          .with_hint(fmt::format("You can drop constraint {} on table {} instead.", name, table.name));
    }
    dropped_.emplace_back(index.oid, name);
    TableEditor editor(change_, table, "DROP INDEX");
    editor.drop_index(name, cascade_);
    editor.save();
  }

  SchemaChange& change_;
  std::set<Oid> going_;
  bool cascade_;
  std::set<Oid> added_;
  std::set<Oid> tables_;
  std::vector<Sequence> sequences_;
  std::vector<Dropped> dropped_;
};

}  // namespace

void erase_table(SchemaChange& change, const Table& table) {
  if (table.materialized) change.erase(*change.catalog().views.at(table.oid));
  for (const Index& index : table.indexes) {
    if (!index.primary) change.drop_tree(index.tree);
    change.release(table.schema, index.name);
  }
  change.runtime.check_interrupts();
  change.release(table.schema, table.name);
  change.erase(table);
}

SqlError has_dependents(const std::string& object) {
  return SqlError(sqlstate::kDependentObjectsExist, "cannot drop {} because other objects depend on it",
                  object)
      .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
}

void add_relations_used_by(const StoredExpr& expr, std::set<Oid>& relations) {
  if (!expr.bound) return;
  (void)any_node(*expr.bound, [&](const Expr& node) {
    if (node.kind == ExprKind::kConstant && node.type.id == TypeId::kRegclass &&
        !node.constant.get().is_null())
      relations.insert(static_cast<Oid>(node.constant.get().as_integer()));
    return false;
  });
}

std::set<Oid> relations_used_by(const Table& table) {
  std::set<Oid> relations;
  for (const Column& column : table.columns) add_relations_used_by(column.default_value, relations);
  for (const Check& check : table.checks) add_relations_used_by(check.condition, relations);
  for (const Trigger& trigger : table.triggers) add_relations_used_by(trigger.condition, relations);
  return relations;
}

bool uses_relation(const Table& table, Oid relation) { return relations_used_by(table).contains(relation); }

void forget_relation(Table& table, Oid relation) {
  for (Column& column : table.columns) {
    if (!mentions(column.default_value, relation)) continue;
    if (column.generated) throw unsupported("a CASCADE that would drop a generated column");
    column.default_value = {};
  }
  std::erase_if(table.checks, [&](const Check& check) { return mentions(check.condition, relation); });
  std::erase_if(table.triggers,
                [&](const Trigger& trigger) { return mentions(trigger.condition, relation); });
}

void drop_owned_sequence(SchemaChange& change, const Sequence& sequence, Oid owning_table, bool cascade) {
  release_dependents(change, sequence.oid, "sequence " + sequence.name, owning_table, cascade);
  remove_sequence(change, sequence);
}

void drop_relations(SchemaChange& change, const PgQuery__DropStmt& statement) {
  const std::string type = enum_name(pg_query__object_type__descriptor, statement.remove_type);
  const bool materialized = type == "MATVIEW";
  if (!materialized && type != "TABLE" && type != "INDEX" && type != "SEQUENCE")
    throw unsupported("DROP " + type);
  refuse_other_fields(statement.base, {"objects", "remove_type", "behavior", "missing_ok", "concurrent"});
  const bool cascade = statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  if (statement.concurrent != 0 && (cascade || statement.n_objects > 1))
    throw unsupported("DROP INDEX CONCURRENTLY with CASCADE or of several indexes");
  if (statement.concurrent != 0) change.lock_gently();
  // Readers keep the index of their snapshot, so it is enough that writers pause.
  const txn::LockMode mode =
      statement.concurrent != 0 ? txn::LockMode::kBlockWrites : txn::LockMode::kExclusive;
  RelationKind kind = materialized || type == "TABLE" ? RelationKind::kTable : RelationKind::kSequence;
  if (type == "INDEX") kind = RelationKind::kIndex;

  const std::string noun = materialized ? "materialized view" : lowercase(type);
  std::vector<std::pair<RelationName, std::string>> doomed;
  for (const Node* object : NODES(statement, objects)) {
    const QualifiedName name(strings_of(NODES(*object->list, items)));
    const auto found =
        kind == RelationKind::kTable ? lock_table_to_drop(change, name) : change.lock(name, mode);
    if (found && found->kind != kind) throw wrong_kind(name.name, noun);
    const std::string absent = fmt::format("{} \"{}\" does not exist", noun, name.name);
    if (found) {
      doomed.emplace_back(*found, name.name);
      if (kind != RelationKind::kTable) continue;
      require_kind(*change.catalog().tables.at(found->oid), materialized);
      for (const Table* each : tree_of(change.catalog(), *change.catalog().tables.at(found->oid)))
        doomed.emplace_back(RelationName{kind, each->oid, each->oid}, each->name);
    } else if (statement.missing_ok != 0) {
      change.runtime.notice(kSuccess, absent + ", skipping");
    } else {
      throw SqlError(
          kind == RelationKind::kIndex ? sqlstate::kUndefinedObject : change.missing_relation(name).state,
          "{}", absent);
    }
  }
  std::set<Oid> going;
  for (const auto& [found, name] : doomed) going.insert(found.oid);
  Dropper dropper(change, std::move(going), cascade);
  for (const auto& [found, name] : doomed) dropper.add(found, name);
  dropper.drop_all();
}

}  // namespace tideline::sql
