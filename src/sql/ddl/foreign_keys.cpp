// The foreign keys of TableEditor. A child's record holds the key, and its parent's record lists the child.
#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/table_history.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/table_editor.h"
#include "sql/exec/reference.h"
#include "sql/plan/planner.h"

namespace tideline::sql {
namespace {

constexpr SqlState kInvalidForeignKey = "42830";

std::vector<std::uint16_t> key_columns(const Table& table, const std::vector<std::string>& names) {
  if (names.size() > kMaxIndexColumns)
    throw SqlError(sqlstate::kTooManyColumns, "cannot have more than {} keys in a foreign key",
                   kMaxIndexColumns);
  std::vector<std::uint16_t> columns;
  for (const std::string& name : names) {
    const auto column = table.find_column(name);
    if (!column)
      throw SqlError(sqlstate::kUndefinedColumn,
                     "column \"{}\" referenced in foreign key constraint does not exist", name);
    columns.push_back(*column);
  }
  return columns;
}

void refer_to(SchemaChange& change, Oid child, ForeignKey& key, const Table& parent,
              const std::vector<std::string>& names) {
  std::vector<std::uint16_t> columns = key_columns(parent, names);
  if (names.empty() && parent.primary_key() == nullptr)
    throw SqlError(sqlstate::kUndefinedObject, "there is no primary key for referenced table \"{}\"",
                   parent.name);
  if (names.empty())
    std::ranges::transform(parent.primary_key()->parts, std::back_inserter(columns), &KeyPart::column);
  if (std::set(columns.begin(), columns.end()).size() != columns.size())
    throw SqlError(kInvalidForeignKey, "foreign key referenced-columns list must not contain duplicates");
  const auto index = std::ranges::find_if(parent.indexes, [&](const Index& each) {
    return each.unique && each.is_valid() && !each.predicate &&
           std::ranges::is_permutation(each.parts, columns, {}, &KeyPart::column);
  });
  if (index == parent.indexes.end()) {
    throw SqlError(kInvalidForeignKey,
                   "there is no unique constraint matching given keys for referenced table \"{}\"",
                   parent.name);
  }
  if (columns.size() != key.columns.size())
    throw SqlError(kInvalidForeignKey,
                   "number of referencing and referenced columns for foreign key disagree");
  key.parent = parent.oid;
  key.parent_index = index->oid;
  for (const std::uint16_t column : columns) {
    if (parent.oid != child)
      change.runtime.require(change.catalog(), parent, privilege::kReferences, parent.number_of(column));
    key.parent_parts.push_back(static_cast<std::uint16_t>(
        std::ranges::find(index->parts, column, &KeyPart::column) - index->parts.begin()));
  }
}

SqlError cannot_implement(const ForeignKey& key) {
  return {sqlstate::kDatatypeMismatch, "foreign key constraint \"{}\" cannot be implemented", key.name};
}

// Release 0.3.0 allowed a key on a domain over an enum, which PostgreSQL cannot load. So only a column that
// `is_new` in the key is refused for that.
void check_types(const ForeignKey& key, const Table& child, const Table& parent,
                 const std::function<bool(const Table&, const Column&)>& is_new) {
  const auto hides_enum = [&](const Table& table, const Column& column) {
    return column.domain != 0 && is_enum(column.type.id) && is_new(table, column);
  };
  const std::vector<std::uint16_t> referenced = parent_columns(parent, key);
  for (std::size_t i = 0; i < referenced.size(); ++i) {
    const Column& own = child.columns[key.columns[i]];
    const Column& theirs = parent.columns[referenced[i]];
    const TypeInfo& from = info_of(own.type.id);
    const TypeInfo& to = info_of(theirs.type.id);
    if (hides_enum(child, own) || hides_enum(parent, theirs)) {
      throw cannot_implement(key)
          .with_detail("A domain over an enum cannot be in a foreign key.")
          .with_hint("Give both columns the enum itself.");
    }
    if (from.id == to.id) continue;
    if (from.category == 'D' && to.category == 'D')
      throw unsupported("a foreign key between different types of date or time");
    const bool of_one_family =
        from.category == 'N' && to.category == 'N' && from.representation == to.representation;
    if (of_one_family || (!is_array(from.id) && can_cast(from.id, to.id, Coercion::kImplicit))) continue;
    throw cannot_implement(key).with_detail(
        fmt::format("Key columns \"{}\" of the referencing table and \"{}\" of the referenced table are of "
                    "incompatible types: {} and {}.",
                    own.name, theirs.name, type_name(from.id), type_name(to.id)));
  }
}

void refuse_writing_generated_columns(const ForeignKey& key, const Table& child) {
  const auto sets = [](KeyAction action) {
    return action == KeyAction::kSetNull || action == KeyAction::kSetDefault;
  };
  if ((sets(key.on_update) || sets(key.on_delete) || key.on_update == KeyAction::kCascade) &&
      std::ranges::any_of(key.columns, [&](std::uint16_t column) { return child.columns[column].generated; }))
    throw SqlError(sqlstate::kSyntaxError,
                   "invalid action for foreign key constraint containing generated column");
}

// The newest of the child's keys to that table, or 0.
Oid key_to(const Table& child, Oid parent) {
  Oid newest = 0;
  for (const ForeignKey& key : child.foreign_keys) {
    if (key.parent == parent) newest = std::max(newest, key.oid);
  }
  return newest;
}

// Child by child, beginning with the table that is altered.
std::vector<Oid> in_order_of_renewal(const std::map<Oid, Oid>& child_of_key, Oid altered) {
  std::map<Oid, Oid> oldest_key{{altered, 0}};
  std::vector<Oid> keys;
  for (const auto& [key, child] : child_of_key) {
    oldest_key.try_emplace(child, key);
    keys.push_back(key);
  }
  std::ranges::stable_sort(keys, {}, [&](Oid key) { return oldest_key.at(child_of_key.at(key)); });
  return keys;
}

void list_child(Table& parent, Oid child, Oid newest_key) {
  std::erase(parent.children, child);
  if (newest_key != 0) parent.children.push_back(child);
  parent.newest_child_key = parent.children.empty() ? 0 : std::max(parent.newest_child_key, newest_key);
}

// The lock waits for writers whose plans do not know of a new key.
void tell_parent(SchemaChange& change, Oid parent, const std::vector<std::pair<Oid, Oid>>& children) {
  change.lock(parent, txn::LockMode::kBlockWrites);
  const Table* found = change.catalog().find_table(parent);
  if (found == nullptr) return;
  Table table = *found;
  for (const auto& [child, newest_key] : children) list_child(table, child, newest_key);
  change.save(table);
}

// Whether all partitions of a table may have the same to tell `parent`, which none of them edits otherwise.
bool is_told_with_siblings(const Catalog& catalog, const Table& child, Oid parent) {
  const Table* above = catalog.find_table(child.partition_of);
  const Table* referenced = catalog.find_table(parent);
  const auto is_own = [&](const ForeignKey& key) { return key.parent == parent && key.inherited_from == 0; };
  return above != nullptr && referenced != nullptr && std::ranges::none_of(child.foreign_keys, is_own) &&
         lineage_of(catalog, *above).back() != lineage_of(catalog, *referenced).back();
}

// Gives those of the children that no longer refer to `parent`. All are locked before any is saved, since the
// catalog is loaded anew after each change.
std::set<Oid> drop_keys_of(SchemaChange& change, std::vector<Oid> children, Oid parent,
                           const std::function<bool(const ForeignKey&)>& doomed,
                           const std::string& because_of, bool cascade) {
  if (!children.empty()) change.runtime.show_catalog_edits();
  std::erase_if(children, [&](Oid child) {
    return std::ranges::none_of(change.catalog().tables.at(child)->foreign_keys, doomed);
  });
  if (!cascade && !children.empty()) {
    const Table& table = *change.catalog().tables.at(children[0]);
    throw has_dependents(because_of)
        .with_detail(fmt::format("constraint {} on table {} depends on {}",
                                 std::ranges::find_if(table.foreign_keys, doomed)->name, table.name,
                                 because_of));
  }
  for (const Oid child : children) change.lock(child, txn::LockMode::kBlockWrites);
  const Catalog& locked = change.catalog();
  std::set<Oid> detached;
  for (const Oid child : children) {
    Table table = *locked.tables.at(child);
    for (const ForeignKey& key : table.foreign_keys) {
      if (doomed(key))
        change.runtime.notice(
            kSuccess, fmt::format("drop cascades to constraint {} on table {}", key.name, table.name));
    }
    std::erase_if(table.foreign_keys, doomed);
    change.save(table);
    if (key_to(table, parent) == 0) detached.insert(child);
  }
  return detached;
}

bool is_constraint_of_domain(const Catalog& catalog, Oid schema, std::string_view name) {
  return std::ranges::any_of(catalog.types, [&](const auto& entry) {
    const UserType& type = *entry.second;
    return type.schema == schema && ((type.not_null.oid != 0 && type.not_null.name == name) ||
                                     std::ranges::count(type.checks, name, &Check::name) > 0);
  });
}

// The first that has a constraint of that name.
Oid schema_of_constraint(const Runtime& runtime, const Catalog& catalog, const PgQuery__RangeVar& name) {
  if (*name.schemaname != '\0' && !runtime.schema_named(catalog, name.schemaname))
    throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name.schemaname);
  for (const Oid schema : runtime.schemas_meant(catalog, name.schemaname)) {
    if (is_constraint_of_domain(catalog, schema, name.relname)) return schema;
    for (const auto& [oid, table] : catalog.tables) {
      if (table->schema == schema && table->has_constraint(name.relname)) return schema;
    }
  }
  throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" does not exist", name.relname);
}

}  // namespace

const Table& TableEditor::lock_related(Oid table, txn::LockMode mode) {
  if (table == table_.oid) return table_;
  change_.lock(table, mode);
  return *change_.catalog().tables.at(table);
}

void TableEditor::add_foreign_keys() {
  for (const WrittenKey& written : std::exchange(written_keys_, {})) add_foreign_key(written);
}

void TableEditor::add_foreign_key(const WrittenKey& written) {
  const PgQuery__Constraint& constraint = written.constraint;
  refuse_other_fields(
      constraint.base,
      {"contype", "conname", "deferrable", "initdeferred", "pktable", "fk_attrs", "pk_attrs", "fk_matchtype",
       "fk_upd_action", "fk_del_action", "fk_del_set_cols", "skip_validation", "initially_valid"});
  const std::vector<std::string> names = written.column != nullptr ? std::vector<std::string>{written.column}
                                                                   : strings_of(NODES(constraint, fk_attrs));
  ForeignKey key{.oid = change_.new_oid(),
                 .name = constraint.conname,
                 .on_update = static_cast<KeyAction>(*constraint.fk_upd_action),
                 .on_delete = static_cast<KeyAction>(*constraint.fk_del_action),
                 .match_full = *constraint.fk_matchtype == 'f',
                 .deferrable = constraint.deferrable != 0,
                 .initially_deferred = constraint.initdeferred != 0,
                 .not_valid = constraint.skip_validation != 0 && !is_new()};
  if (key.name.empty())
    key.name =
        change_.choose_name(table_, fmt::format("{}", fmt::join(names, "_")), "fkey", NameOf::kConstraint);
  require_new_constraint(key.name);

  const Table& parent = lock_parent(*constraint.pktable);
  require_lasting_parent(table_, parent);
  key.columns = key_columns(table_, names);
  if (std::set(names.begin(), names.end()).size() != names.size())
    throw unsupported("a foreign key that names a column twice");
  for (const std::uint16_t column : key_columns(table_, strings_of(NODES(constraint, fk_del_set_cols)))) {
    if (std::ranges::count(key.columns, column) == 0) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "column \"{}\" referenced in ON DELETE SET action must be part of foreign key",
                     table_.columns[column].name);
    }
    if (std::ranges::count(key.cleared_on_delete, column) == 0) key.cleared_on_delete.push_back(column);
  }
  refuse_writing_generated_columns(key, table_);
  refer_to(change_, table_.oid, key, parent, strings_of(NODES(constraint, pk_attrs)));
  check_types(key, table_, parent, [](const Table&, const Column&) { return true; });
  // A new column that holds only NULL needs no look at the rows.
  const auto is_empty = [&](std::uint16_t column) {
    return sources_[column]->kind == ExprKind::kConstant && sources_[column]->constant.get().is_null();
  };
  if (!is_new() && !key.not_valid && !std::ranges::all_of(key.columns, is_empty))
    unverified_keys_.emplace(table_.oid, key.oid);
  note_foreign_key(change_.runtime.transaction, parent, {key.oid, table_.oid});
  table_.foreign_keys.push_back(std::move(key));
}

const Table& TableEditor::lock_parent(const PgQuery__RangeVar& name) {
  // A new table is not in the catalog yet, so it is put there as it stands.
  if (is_new() && name.relname == table_.name) change_.save(table_);
  for (Oid locked = 0;;) {
    const Table& parent = find_table(change_.runtime, change_.catalog(), name);
    if (parent.oid == table_.oid) return table_;
    change_.runtime.require(change_.catalog(), parent, privilege::kReferences, kAnyColumn);
    if (std::exchange(locked, parent.oid) == parent.oid) return parent;
    change_.lock(locked, txn::LockMode::kBlockWrites);
  }
}

void TableEditor::alter_constraint(const PgQuery__Constraint& constraint) {
  add_foreign_keys();
  const std::string name = constraint.conname;
  if (!table_.has_constraint(name)) throw missing_constraint(name);
  const auto key = std::ranges::find(table_.foreign_keys, name, &ForeignKey::name);
  if (key == table_.foreign_keys.end()) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "constraint \"{}\" of relation \"{}\" is not a foreign key constraint", name, table_.name);
  }
  key->deferrable = constraint.deferrable != 0;
  key->initially_deferred = constraint.initdeferred != 0;
}

void TableEditor::drop_foreign_keys(const std::function<bool(const ForeignKey&)>& doomed) {
  for (const ForeignKey& key : table_.foreign_keys) {
    if (doomed(key))
      change_.runtime.events.require_none_pending(lock_related(key.parent, txn::LockMode::kBlockWrites),
                                                  "ALTER TABLE");
  }
  std::erase_if(table_.foreign_keys, doomed);
}

void TableEditor::drop_keys_to(const Index& index, bool cascade) {
  const auto doomed = [&](const ForeignKey& key) { return key.parent_index == index.oid; };
  const std::string name = "index " + index.name;
  if (!cascade && std::ranges::any_of(table_.foreign_keys, doomed)) throw has_dependents(name);
  drop_foreign_keys(doomed);
  std::vector<Oid> others = table_.children;
  std::erase(others, table_.oid);
  for (const Oid child : drop_keys_of(change_, std::move(others), table_.oid, doomed, name, cascade))
    std::erase(table_.children, child);
  if (table_.children.empty()) table_.newest_child_key = 0;
}

void TableEditor::retype_foreign_keys(std::uint16_t column, bool keeps_values) {
  const auto add_retyped = [&](const ForeignKey& key, Oid child, Oid other) {
    (void)lock_related(other, txn::LockMode::kRead);
    retyped_keys_[key.oid] = child;
    if (!keeps_values && !key.not_valid) unverified_keys_.emplace(child, key.oid);
  };
  for (const ForeignKey& key : table_.foreign_keys) {
    if (std::ranges::count(key.columns, column) > 0) add_retyped(key, table_.oid, key.parent);
  }
  for_each_key_to_here([&](const Table& child, const ForeignKey& key) {
    if (std::ranges::count(parent_columns(table_, key), column) > 0) add_retyped(key, child.oid, child.oid);
  });
}

// Those keys change only under this table's lock, so the children need none to be read.
void TableEditor::for_each_key_to_here(const std::function<void(const Table&, const ForeignKey&)>& visit) {
  if (!table_.children.empty()) change_.runtime.show_catalog_edits();
  for (const Oid oid : table_.children) {
    const Table& child = oid == table_.oid ? table_ : *change_.catalog().tables.at(oid);
    for (const ForeignKey& key : child.foreign_keys) {
      if (key.parent == table_.oid) visit(child, key);
    }
  }
}

const Table& TableEditor::related(const Catalog& catalog, Oid table) const {
  return table == table_.oid ? table_ : *catalog.tables.at(table);
}

void TableEditor::check_retyped_key(Oid oid) {
  const Catalog& catalog = change_.catalog();
  const Table& child = related(catalog, retyped_keys_.at(oid));
  const auto key = std::ranges::find(child.foreign_keys, oid, &ForeignKey::oid);
  if (key == child.foreign_keys.end()) return;
  check_types(*key, child, related(catalog, key->parent), [&](const Table& table, const Column& column) {
    return &table == &table_ && retyped_.contains(column.name);
  });
}

// Whether any of those keys acts before another key to its parent, which keeps its type.
bool TableEditor::retyped_keys_are_overtaken() {
  const Catalog& catalog = change_.catalog();
  for (const auto& [oid, child] : retyped_keys_) {
    const std::vector<ForeignKey>& keys = related(catalog, child).foreign_keys;
    const auto key = std::ranges::find(keys, oid, &ForeignKey::oid);
    if (key == keys.end()) continue;
    for (const Oid sibling : related(catalog, key->parent).children) {
      for (const ForeignKey& other : related(catalog, sibling).foreign_keys) {
        if (other.parent == key->parent && other.oid > oid && !retyped_keys_.contains(other.oid)) return true;
      }
    }
  }
  return false;
}

// PostgreSQL makes them anew, so they act last, and SET CONSTRAINTS forgets them. A check that is put off
// names its key by oid, so neither table may have one, in any session.
void TableEditor::renew_retyped_keys() {
  const std::vector<Oid> turns = in_order_of_renewal(retyped_keys_, table_.oid);
  const auto was_named = [&](Oid key) { return change_.runtime.events.was_named(key); };
  if (std::ranges::is_sorted(turns) && std::ranges::none_of(turns, was_named) &&
      !retyped_keys_are_overtaken())
    return;
  const auto stop_writes = [&](Oid table) -> const Table& {
    const Table& locked = lock_related(table, txn::LockMode::kBlockWrites);
    change_.runtime.events.require_none_pending(locked, "ALTER TABLE");
    return locked;
  };
  for (const Oid oid : turns) {
    const Oid child = retyped_keys_.at(oid);
    std::optional<Table> other = child == table_.oid ? std::nullopt : std::optional(stop_writes(child));
    std::vector<ForeignKey>& keys = other ? other->foreign_keys : table_.foreign_keys;
    const auto key = std::ranges::find(keys, oid, &ForeignKey::oid);
    if (key == keys.end()) continue;
    // The keys of partitions name one another by oid.
    if (key->inherited_from != 0 || (other ? *other : table_).is_partitioned()) {
      if (was_named(oid)) change_.runtime.events.rename(oid, change_.new_oid());
      continue;
    }
    (void)stop_writes(key->parent);
    std::rotate(key, key + 1, keys.end());
    keys.back().oid = change_.new_oid();
    if (unverified_keys_.erase({child, oid}) > 0) unverified_keys_.emplace(child, keys.back().oid);
    if (!other) continue;
    list_child(table_, child, keys.back().oid);
    change_.save(*other);
  }
}

void TableEditor::update_parents() {
  std::set<Oid> parents;
  for (const Table* version : {&before_, &table_}) {
    for (const ForeignKey& key : version->foreign_keys) parents.insert(key.parent);
  }
  for (const Oid parent : parents) {
    const Oid newest = key_to(table_, parent);
    if (parent == table_.oid) {
      list_child(table_, parent, newest);
    } else if (newest == key_to(before_, parent)) {
      continue;
    } else if (is_told_with_siblings(change_.catalog(), before_, parent) &&
               is_told_with_siblings(change_.catalog(), table_, parent)) {
      change_.lock(parent, txn::LockMode::kBlockWrites);
      change_.untold_children[parent].emplace_back(table_.oid, newest);
    } else {
      tell_parent(change_, parent, {{table_.oid, newest}});
    }
  }
  // A table may be a partition for a while only, so its parent's entry does not stand for it.
  for (const ForeignKey& key : table_.foreign_keys) {
    if (is_new() || key.inherited_from == 0 ||
        std::ranges::count(before_.foreign_keys, key.oid, &ForeignKey::oid) > 0)
      continue;
    if (const Table* parent = change_.catalog().find_table(key.parent))
      note_foreign_key(change_.runtime.transaction, *parent, {key.oid, table_.oid});
  }
}

void TableEditor::verify_foreign_keys() {
  for (const auto& [parent, children] : std::exchange(change_.untold_children, {}))
    tell_parent(change_, parent, children);
  for (const std::pair<Oid, Oid>& unverified : unverified_keys_) {
    const Oid child = unverified.first;
    const auto key_in = [&](const Catalog& catalog) -> const ForeignKey* {
      const std::vector<ForeignKey>& keys = catalog.tables.at(child)->foreign_keys;
      const auto found = std::ranges::find(keys, unverified.second, &ForeignKey::oid);
      return found == keys.end() ? nullptr : &*found;
    };
    const ForeignKey* key = key_in(change_.catalog());
    if (key == nullptr) continue;
    for (const Oid table : {child, key->parent}) change_.acquire(table, txn::LockMode::kRead);
    // The parent's index may be rebuilt at any time, so the catalog must be the snapshot's.
    const txn::Snapshot snapshot = must(change_.runtime.transaction.latest_snapshot());
    CatalogPtr catalog = change_.runtime.latest_catalog();
    if (catalog->version != snapshot.catalog_version())
      catalog = load_catalog(change_.runtime.transaction, snapshot, catalog.get());
    Reference(change_.runtime, catalog, *catalog->tables.at(child), *key_in(*catalog)).verify_all(snapshot);
  }
}

void require_lasting_parent(const Table& child, const Table& parent) {
  if (parent.persistence > child.persistence ||
      (child.persistence == Persistence::kTemporary && parent.persistence != child.persistence)) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   R"(table "{}" cannot refer to "{}", since one is temporary or unlogged)", child.name,
                   parent.name);
  }
  if (parent.on_commit == OnCommit::kDeleteRows && child.on_commit == OnCommit::kPreserveRows)
    throw SqlError(sqlstate::kFeatureNotSupported, "unsupported ON COMMIT and foreign key combination");
}

void TableEditor::set_persistence(Persistence persistence) {
  if (table_.is_partitioned()) throw wrong_kind(table_.name, "plain table");
  if (table_.persistence == Persistence::kTemporary)
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "cannot change logged status of table \"{}\" because it is temporary", table_.name);
  if (persistence == Persistence::kUnlogged && !table_.memberships.empty())
    throw SqlError(sqlstate::kNotInPrerequisiteState,
                   "cannot change table \"{}\" to unlogged because it is part of a publication", table_.name);
  table_.persistence = persistence;
  for (const ForeignKey& key : table_.foreign_keys)
    require_lasting_parent(table_, lock_related(key.parent, txn::LockMode::kRead));
  for_each_key_to_here([&](const Table& child, const ForeignKey&) { require_lasting_parent(child, table_); });
}

void drop_foreign_keys_of(SchemaChange& change, Oid oid, const std::set<Oid>& going, bool cascade) {
  const Table& table = *change.catalog().tables.at(oid);
  change.runtime.require_unused(table, "DROP TABLE");
  for (const Table* referenced : lineage_of(change.catalog(), table)) {
    std::vector<Oid> staying = referenced->children;
    std::erase_if(staying, [&](Oid child) { return going.contains(child); });
    const auto doomed = [referenced](const ForeignKey& key) { return key.parent == referenced->oid; };
    for (const Oid child :
         drop_keys_of(change, std::move(staying), referenced->oid, doomed, "table " + table.name, cascade)) {
      if (!going.contains(referenced->oid)) tell_parent(change, referenced->oid, {{child, 0}});
    }
  }
  for (const ForeignKey& key : table.foreign_keys) {
    if (going.contains(key.parent)) continue;
    change.lock(key.parent, txn::LockMode::kBlockWrites);
    const Table* found = change.catalog().find_table(key.parent);
    if (found == nullptr || std::ranges::count(found->children, oid) == 0) continue;
    Table parent = *found;  // It hears of all at once.
    for (const Oid child : found->children) {
      if (going.contains(child)) list_child(parent, child, 0);
    }
    change.save(parent);
  }
}

void set_constraints(Runtime& runtime, const PgQuery__ConstraintsSetStmt& statement) {
  const bool deferred = statement.deferred != 0;
  if (statement.n_constraints == 0) return runtime.events.set_deferred(std::nullopt, deferred);
  const CatalogPtr catalog = runtime.latest_catalog();
  std::vector<Oid> named;
  const auto add_with_heirs = [&](const Table& table, auto kind, Oid source) {
    for (const Table* each : tree_of(*catalog, table)) {
      if (const auto* heir = find_heir(*catalog, *each, kind, source)) named.push_back(heir->oid);
    }
  };
  for (const Node* node : NODES(statement, constraints)) {
    const std::string name = node->range_var->relname;
    const Oid schema = schema_of_constraint(runtime, *catalog, *node->range_var);
    const auto not_deferrable = [&] {
      return SqlError(sqlstate::kWrongObjectType, "constraint \"{}\" is not deferrable", name);
    };
    if (deferred && is_constraint_of_domain(*catalog, schema, name)) throw not_deferrable();
    for (const auto& [oid, table] : catalog->tables) {
      if (table->schema != schema || !table->has_constraint(name)) continue;
      const auto key = std::ranges::find(table->foreign_keys, name, &ForeignKey::name);
      const auto trigger = std::ranges::find(table->triggers, name, &Trigger::constraint_name);
      if (key != table->foreign_keys.end() && key->deferrable) {
        add_with_heirs(*table, &Table::foreign_keys, key->oid);
      } else if (trigger != table->triggers.end() && trigger->deferrable) {
        add_with_heirs(*table, &Table::triggers, trigger->oid);
      } else if (deferred) {
        throw not_deferrable();
      }
    }
  }
  runtime.events.set_deferred(named, deferred);
}

}  // namespace tideline::sql
