#include "sql/ddl/schema_change.h"

#include <algorithm>
#include <array>

#include <ranges>
#include "runtime/task.h"
#include "sql/catalog/audit_trail.h"
#include "sql/catalog/given_numbers.h"
#include "sql/catalog/index_doubt.h"
#include "sql/catalog/leaps.h"
#include "sql/catalog/lock_numbers.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/view.h"
#include "sql/ddl/index_needs.h"
#include "sql/ddl/later_overloads.h"
#include "sql/ddl/old_snapshots.h"
#include "sql/ddl/policies.h"
#include "sql/exec/shared_session.h"
#include "sql/exec/temporary_ration.h"
#include "sql/plan/planner.h"
#include "sql/system/objects.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Not an error: the attempt ends, and run_giving_way() makes another once this lock is free.
struct LockIsBusy : std::exception {
  LockIsBusy(std::uint64_t its_number, txn::LockMode its_mode) : number(its_number), mode(its_mode) {}

  std::uint64_t number;
  txn::LockMode mode;
};

// Zero stands for the usual patience.
Duration next_patience(Duration patience, int failures) {
  constexpr int kUsualTries = 3;
  if (patience != Duration()) return std::min(2 * patience, txn::kMostPatience);
  return failures < kUsualTries ? Duration() : txn::kMostPatience;
}

void undo_since(const txn::Savepoint& start, Runtime& runtime) {
  must(runtime.transaction.rollback_to(start));
  runtime.catalog_changed();
}

bool bars_statements(std::uint64_t number, txn::LockMode mode) {
  return txn::is_strong(mode) && (number < kDefinitionLock || number == kAllWritersLock);
}

}  // namespace

void SchemaChange::run_giving_way(Runtime& runtime, const std::function<void(SchemaChange&)>& action) {
  // Payments that take two tables in both orders could defeat it for ever, and each try holds them up.
  constexpr int kMostFailures = 20;
  txn::Transaction& transaction = runtime.transaction;
  const txn::Savepoint start = transaction.savepoint();
  bool holds_up_others = false;
  Duration patience{};
  for (int failures = 1;; ++failures) {
    SchemaChange change(runtime);
    change.can_begin_again_ = true;
    change.holds_up_others_ = holds_up_others;
    change.patience_ = patience;
    try {
      return action(change);
    } catch (const LockIsBusy& busy) {
      undo_since(start, runtime);
      if (failures == kMostFailures)
        throw SqlError(sqlstate::kLockNotAvailable, "could not obtain all of the statement's locks at once");
      must(transaction.lock_table(busy.number, busy.mode, change.patience_));
      // It would be hard to get again on a busy table. The others would only be taken out of order.
      holds_up_others = bars_statements(busy.number, busy.mode);
      if (!holds_up_others) undo_since(start, runtime);
      patience = next_patience(change.patience_, failures);
    }
  }
}

void SchemaChange::run(Runtime& runtime, const std::function<void(SchemaChange&)>& action) {
  const txn::Savepoint start = runtime.transaction.savepoint();
  for (bool stands = false;; undo_since(start, runtime)) {
    run_giving_way(runtime, [&](SchemaChange& change) {
      const std::uint64_t seen_version = runtime.take_snapshot().catalog_version();
      const CatalogPtr seen = runtime.shared_catalog();
      const std::uint64_t first_version = change.catalog().version;
      const StoredRole first_user = change.user();
      const CatalogPtr before = runtime.latest_catalog();
      action(change);
      settle_policies(change, *before, std::set(change.changed_));
      // A definition that cannot be loaded must fail now, and not for every later session.
      const std::uint64_t last_version = change.catalog().version;
      if (runtime.mode.repeatable() && last_version != seen_version) change.require_whole_snapshot();
      require_same_types_for_indexes(change, *before, change.changed_);
      require_calls_keep_their_functions(change, *seen, change.changed_, change.relied_on_);
      const bool same_defaults = change.relies_on_same_defaults(*seen);
      if (!same_defaults && runtime.mode.repeatable()) throw definition_conflict();
      stands = same_defaults && (last_version == first_version || change.keeps_rights_of(first_user));
      if (!stands || !runtime.transaction.changed_catalog()) return;
      change.add_to_audit_trail();
      log_new_sequence_names(runtime.services.database, *before, change.catalog());
      guard_lengthened_leaps(runtime.services.database, runtime.transaction, *before, change.catalog());
    });
    if (stands) return;
  }
}

void SchemaChange::require_raised_level() const {
  if (runtime.services.may_write_new_formats()) return;
  throw unsupported("this kind of right, while the shard may have a node of release 0.6.0,")
      .with_hint("Upgrade every node. `tideline status` shows the feature level.");
}

void SchemaChange::note_change(const Object& object) {
  const Oid temporary = runtime.temporary_schema;
  if (temporary == 0 || (object.schema != temporary && object.oid != temporary)) audited_.insert(object.name);
}

// Every statement that changes the catalog ends here, so none can pass the trail by (S26).
void SchemaChange::add_to_audit_trail() {
  // An entry must fit one request to a node's admin port.
  constexpr std::size_t kMostTextBytes = 24 * kKiB;
  constexpr std::size_t kMostObjects = 200;
  std::string_view& text = runtime.frame().unaudited_text;
  if (audited_.empty() || text.empty()) return;
  std::optional<AuditEntry> entry = runtime.audit_entry(without_secrets(std::exchange(text, {})), {});
  if (!entry) return;
  if (entry->text.size() > kMostTextBytes)
    entry->text = std::string(clip_to_bytes(entry->text, kMostTextBytes)) + "...";
  std::ranges::copy(audited_ | std::views::take(kMostObjects), std::back_inserter(entry->objects));
  add_to_trail(runtime.transaction, *entry);
}

bool SchemaChange::keeps_rights_of(const StoredRole& before) {
  const StoredRole& now = user();
  const auto may_still_create = [&](Oid schema) {
    return runtime.may_in_schema(catalog(), schema, privilege::kCreate);
  };
  return now.superuser || (!before.superuser && (now.may_create_schemas || !before.may_create_schemas) &&
                           (now.creates_roles || !before.creates_roles) &&
                           std::ranges::includes(now.inherited, before.inherited) &&
                           std::ranges::all_of(created_in_, may_still_create));
}

bool SchemaChange::relies_on_same_defaults(const Catalog& seen) {
  return std::ranges::all_of(relied_on_, [&](Oid oid) {
    const Routine* then = find_routine(seen, oid);
    const Routine* now = then != nullptr && !changed_.contains(oid) ? find_routine(catalog(), oid) : nullptr;
    return now == nullptr ||
           std::ranges::equal(then->arguments(), now->arguments(), {}, &RoutineParameter::default_text,
                              &RoutineParameter::default_text);
  });
}

// Its records were made from the newest catalog, but its later statements see them beside those of its
// snapshot.
void SchemaChange::require_whole_snapshot() {
  (void)runtime.take_snapshot();
  require_fitting_snapshot(runtime.catalog(), catalog(), changed_, relied_on_);
  require_no_newer_namesakes(runtime, runtime.catalog(), catalog(), changed_, relied_on_);
}

void SchemaChange::acquire(std::uint64_t number, txn::LockMode mode) {
  if (unshown_.contains(static_cast<Oid>(number))) {
    runtime.show_catalog_edits();
    unshown_.clear();
  }
  txn::Transaction& transaction = runtime.transaction;
  if (!can_begin_again_) return must(transaction.lock_table(number, mode, patience_));
  // A table has several locks. Whoever holds this one may come to need another that the statement has taken.
  const bool granted = must(holds_up_others_ ? transaction.try_lock_table(number, mode, patience_)
                                             : transaction.lock_table_or_give_way(number, mode, patience_));
  if (!granted) throw LockIsBusy(number, mode);
  if (bars_statements(number, mode) || number == kRolesLock) holds_up_others_ = true;
}

QualifiedName::QualifiedName(const Runtime& runtime, const PgQuery__RangeVar& written)
    : schema(written.schemaname), name(written.relname) {
  check_relation_name(runtime, written);
  if (*written.relpersistence == 't') make_temporary();
}

void QualifiedName::make_temporary() {
  if (schema.empty()) schema = kTemporarySchemaAlias;
  if (!schema.starts_with(kTemporarySchemaAlias))
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "cannot create temporary relation in non-temporary schema");
}

QualifiedName::QualifiedName(std::vector<std::string> parts) {
  if (parts.empty()) throw SqlError(sqlstate::kSyntaxError, "column name must be qualified");
  if (parts.size() > 2) throw unsupported("a name qualified by its database");
  if (parts.size() == 2) schema = std::move(parts[0]);
  name = std::move(parts.back());
}

SqlError SchemaChange::missing_relation(const QualifiedName& name) {
  if (!name.schema.empty() && !find_schema(catalog(), name.schema)) return missing_schema(name.schema);
  return {sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name.name};
}

SqlError definition_conflict() {
  return SqlError(sqlstate::kSerializationFailure,
                  "could not serialize access due to a concurrent change of a definition")
      .with_origin(SqlError::Origin::kRefusalOfSession);
}

SqlError wrong_kind(std::string_view name, std::string_view expected) {
  return {sqlstate::kWrongObjectType, "\"{}\" is not {} {}", name, expected == "index" ? "an" : "a",
          expected};
}

void require_kind(const Table& table, bool materialized) {
  if (table.materialized != materialized)
    throw wrong_kind(table.name, materialized ? "materialized view" : "table");
}

void give_to(Object& object, Oid owner) {
  const auto pass_on = [former = std::exchange(object.owner, owner), owner](Grants& grants) {
    if (auto own = grants.extract(former)) grants[owner] |= own.mapped();
  };
  pass_on(object.grants);
  for (auto& [column, grants] : object.column_grants) pass_on(grants);
}

std::uint16_t require_column(const Table& table, const std::string& name) {
  return find_columns(table, {name})[0];
}

const Catalog& SchemaChange::catalog() {
  constexpr std::size_t kBytesPerName = 400;  // With its share of the other maps and the records.
  count_step();
  const CatalogPtr& latest = runtime.latest_catalog();
  if (seen_.empty() || seen_.back().first != latest) {
    // Only the one that this outdates is kept for this statement alone.
    if (!seen_.empty()) seen_.back().second.resize(seen_.back().first->names.size() * kBytesPerName);
    seen_.emplace_back(latest, MemoryCharge(runtime.memory));
  }
  return *latest;
}

void SchemaChange::require_owner(const Object& object, std::string_view kind) {
  if (user().acts_for(object.owner)) return;
  const auto& schemas = catalog().schemas;
  if (is_drop && schemas.contains(object.schema) && user().acts_for(schemas.at(object.schema)->owner)) return;
  throw SqlError(sqlstate::kInsufficientPrivilege, "must be owner of {} {}", kind, object.name);
}

Oid SchemaChange::require_schema(std::string_view name) {
  if (const std::optional<Oid> schema = runtime.schema_named(catalog(), name)) return *schema;
  throw missing_schema(name);
}

Oid SchemaChange::make_temporary_schema() {
  require_own_session(runtime, "create temporary objects");
  if (runtime.temporary_schema == 0) runtime.settings.bind_privately(runtime.temporary_schema = new_oid());
  if (catalog().schemas.contains(runtime.temporary_schema)) return runtime.temporary_schema;
  Schema schema;
  schema.oid = runtime.temporary_schema;
  schema.name = fmt::format("{}_{}", kTemporarySchemaAlias, schema.oid);
  schema.owner = kDatabaseOwnerOid;
  schema.grants[kEveryRole] = privilege::kUsage | privilege::kCreate;  // Whichever the session acts as.
  (void)claim(kNoSchema, schema.name);
  save(schema);
  return schema.oid;
}

void SchemaChange::rely_on_schema(const Object& object) {
  rely_on(object.schema);
  const Oid temporary = runtime.temporary_schema;
  const Object* before = temporary != 0 ? find_object_with_oid(runtime.catalog(), object.oid) : nullptr;
  if (temporary != 0 && object.schema == temporary && !is_drop) {
    if (before == nullptr && !runtime.may_create_temporary(catalog()))
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to create temporary objects");
    if (is_rationed(runtime, catalog())) draw_ration(runtime, kKiB + runtime.frame().text.size());
  }
  if (before != nullptr && (before->schema == temporary) != (object.schema == temporary))
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot move objects into or out of temporary schemas");
}

// No CASCADE drops a column, so it would keep the temporary table for ever.
void SchemaChange::require_lasting_types(const Object& user, const std::set<Oid>& types) {
  if (runtime.temporary_schema == 0 || user.schema == runtime.temporary_schema) return;
  for (const Oid oid : types) {
    const Object* definer = find_object_with_oid(catalog(), oid);
    if (definer != nullptr && definer->schema == runtime.temporary_schema)
      throw unsupported(
          fmt::format("using the temporary object \"{}\" in a permanent table or type", definer->name));
  }
}

Oid SchemaChange::schema_to_create_in(std::string_view name) {
  const std::vector<std::string>& sought = runtime.settings.effects().search_path;
  if ((name.empty() && !sought.empty() ? std::string_view(sought[0]) : name) == kTemporarySchemaAlias)
    return make_temporary_schema();
  const std::vector<Oid> path =
      name.empty() ? runtime.search_path(catalog(), false) : std::vector{require_schema(name)};
  if (path.empty()) throw SqlError(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
  if (path[0] == runtime.temporary_schema) return make_temporary_schema();  // By its own name.
  (void)may_create_in(path[0], {}, false);
  return path[0];
}

void SchemaChange::rely_on(Oid schema_or_type) {
  if (schema_or_type < kFirstUserOid || !relied_on_.insert(schema_or_type).second) return;
  acquire(schema_or_type, txn::LockMode::kRead);
  const UserType* type = find_user_type(catalog(), schema_or_type);
  if (find_object_with_oid(catalog(), schema_or_type) == nullptr && !catalog().name_of(schema_or_type)) {
    // A retry may find a successor.
    if (runtime.mode.repeatable() && runtime.catalog().version != catalog().version)
      throw definition_conflict();
    throw SqlError(sqlstate::kUndefinedObject, "an object that this needs was dropped concurrently");
  }
  if (type != nullptr) rely_on(type->base_domain);
}

void SchemaChange::rely_on_others(const Object& object, std::set<Oid> roles, const std::set<Oid>& relations) {
  std::set<Oid> needed = std::move(roles);
  needed.insert(relations.begin(), relations.end());
  for (const Oid oid : needed) {
    if (oid < kFirstUserOid || !relied_on_.insert(oid).second) continue;
    acquire(oid, txn::LockMode::kRead);
    const Catalog& now = catalog();
    if (now.find_role(oid) != nullptr || now.name_of(oid)) continue;
    // What it needed before is on its way out with it, or was lost by an earlier release.
    const Object* before = find_object_with_oid(now, object.oid);
    const Table* table = now.find_table(object.oid);
    if ((before != nullptr && (before->owner == oid || before->grants.contains(oid))) ||
        (table != nullptr && uses_relation(*table, oid)))
      continue;
    throw SqlError(sqlstate::kUndefinedObject,
                   "a role or a relation that this needs was dropped concurrently");
  }
}

namespace {

// A stored row keeps its fields' names and types. So a table's row, which ALTER TABLE changes, cannot be
// stored, nor a field that ALTER DOMAIN would have to test.
bool has_fixed_fields(const Catalog& catalog, TypeId type) {
  if (!holds_composites(type)) return true;
  std::set<Oid> seen = {definer_of_row(type)};
  for (std::vector<Oid> waiting(seen.begin(), seen.end()); !waiting.empty();) {
    const UserType* composite = find_user_type(catalog, waiting.back());
    waiting.pop_back();
    if (composite == nullptr) return false;
    for (const CompositeField& field : composite->attributes) {
      if (field.domain != 0 || !is_storable(field.type.id)) return false;
      if (holds_composites(field.type.id) && seen.insert(definer_of_row(field.type.id)).second)
        waiting.push_back(definer_of_row(field.type.id));
    }
  }
  return true;
}

}  // namespace

NamedType SchemaChange::use_type(const PgQuery__TypeName& name) {
  const NamedType named = bind_type(name, runtime);
  use_type(named, name.location);
  return named;
}

void SchemaChange::use_type(const NamedType& named, int location) {
  const TypeId type = named.type.id;
  if (!is_storable(type) || !has_fixed_fields(catalog(), type))
    throw unsupported(fmt::format("a column of type {}", type_name(named.type, &runtime)), location);
  std::set<Oid> definers;
  add_definer_of(named, definers);
  for (const Oid definer : definers) rely_on(definer);
}

std::optional<Oid> SchemaChange::may_create(const QualifiedName& name, bool if_not_exists) {
  const Oid schema = schema_to_create_in(name.schema);
  return may_create_in(schema, name.name, if_not_exists) ? std::optional(schema) : std::nullopt;
}

bool SchemaChange::may_create_in(Oid schema, const std::string& name, bool if_not_exists) {
  rely_on(schema);
  if (!runtime.may_in_schema(catalog(), schema, privilege::kCreate)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}",
                   schema_name(catalog(), schema));
  }
  created_in_.insert(schema);
  if (find_user_type(catalog(), schema, name) != nullptr)
    throw SqlError(sqlstate::kDuplicateObject, "type \"{}\" already exists", name);
  if (!if_not_exists || catalog().find_name(schema, name) == nullptr) return true;
  runtime.notice(sqlstate::kDuplicateTable, fmt::format("relation \"{}\" already exists, skipping", name));
  return false;
}

void SchemaChange::lock_gently() { patience_ = std::max<Duration>(patience_, 2ms); }

// A table has six modes. The conflicts of the other two need a second lock.
void SchemaChange::lock_in_mode(Oid table, int mode) {
  using enum txn::LockMode;
  struct Locks {
    txn::LockMode table;
    std::optional<txn::LockMode> long_work;
  };
  constexpr std::array<Locks, 8> kModes{{{kRead},                       // ACCESS SHARE
                                         {kLockRows},                   // ROW SHARE
                                         {kWrite},                      // ROW EXCLUSIVE
                                         {kRead, kExclusive},           // SHARE UPDATE EXCLUSIVE
                                         {kBlockWrites, kRead},         // SHARE
                                         {kBlockWrites, kExclusive},    // SHARE ROW EXCLUSIVE
                                         {kBlockRowLocks, kExclusive},  // EXCLUSIVE
                                         {kExclusive}}};                // ACCESS EXCLUSIVE
  const Locks& locks = kModes.at(mode - 1);
  if (locks.long_work) acquire(kLongWorkLock | table, *locks.long_work);
  acquire_above(table, locks.table);
  acquire(table, locks.table);
  acquire_above(table, locks.table);  // It may have been attached meanwhile.
}

void SchemaChange::acquire_above(Oid table, txn::LockMode mode) {
  if (!txn::is_strong(mode)) return;
  // While it waits, the topmost may be attached to another.
  for (std::vector<Oid> locked;;) {
    const Catalog& now = catalog();
    std::vector<Oid> above;
    for (const Table* each = now.find_table(table); each != nullptr && each->partition_of != 0;
         each = now.find_table(each->partition_of))
      above.push_back(each->partition_of);
    if (above == locked) return;
    locked = std::move(above);
    for (const Oid parent : std::views::reverse(locked)) acquire(parent, mode);
  }
}

void SchemaChange::acquire_in_tree(Oid table, txn::LockMode mode) {
  acquire_above(table, mode);
  acquire(table, mode);
  const Table* found = catalog().find_table(table);
  if (found == nullptr || (!found->is_partitioned() && found->partition_of == 0)) return;
  lock(table, mode);
}

void SchemaChange::lock(Oid relation, txn::LockMode mode) {
  // Readers keep the partitions of their snapshot.
  const txn::LockMode above = std::min(mode, txn::LockMode::kBlockRowLocks);
  acquire_above(relation, above);
  lock_alone(relation, mode);
  acquire_above(relation, above);  // It may have been attached meanwhile.
  const auto lock_below = [&](const auto& self, Oid table) -> void {
    if (!catalog().partition_maps.contains(table)) return;
    for (const PartitionMap::Member& member : partition_map(catalog(), table).members) {
      lock_alone(member.table->oid, mode);
      self(self, member.table->oid);
    }
  };
  lock_below(lock_below, relation);
}

void SchemaChange::lock_for_long(Oid relation) {
  acquire(kLongWorkLock | relation, txn::LockMode::kExclusive);
}

void SchemaChange::lock_alone(Oid relation, txn::LockMode mode) {
  runtime.check_interrupts();
  acquire(kLongWorkLock | relation, txn::LockMode::kRead);
  acquire(relation, mode);
  acquire(kDefinitionLock | relation, txn::LockMode::kExclusive);
  // Types and sequences are named as of the snapshot, which must be as new as the locked rows. So must
  // labels.
  if (!runtime.mode.repeatable() && catalog().version != runtime.catalog().version)
    (void)runtime.take_snapshot();
  runtime.take_newest_labels();
  const Table* table = catalog().find_table(relation);
  // Later, the change may be this statement's own.
  const bool first = locked_.insert(relation).second;
  if (!first || !runtime.mode.repeatable()) return;
  if (table != nullptr) runtime.require_unchanged(runtime.catalog(), *table);
  require_same_partitions(runtime.catalog(), catalog(), relation, changed_);
  // Saving a view would bring its newer query into the snapshot.
  const View* view = find_view(catalog(), relation);
  const View* seen = find_view(runtime.catalog(), relation);
  if (view != nullptr && (seen == nullptr || encode_record(*seen) != encode_record(*view)))
    throw definition_conflict();
}

std::optional<RelationName> SchemaChange::lock(const QualifiedName& name, txn::LockMode mode) {
  // While it waits, the name may come to mean another relation.
  for (Oid locked = 0;;) {
    const RelationName* found = runtime.resolve(catalog(), name.schema, name.name);
    if (found == nullptr) return std::nullopt;
    const bool has_lock = std::exchange(locked, found->table) == found->table;
    // Nobody may keep others waiting for a relation that he could not change. It may change hands in the
    // wait.
    if (const Table* table = catalog().find_table(locked)) {
      if (!runtime.may(catalog(), *table, privilege::kTruncate)) require_owner(*table, "table");
    } else if (const Sequence* sequence = catalog().find_sequence(locked)) {
      require_owner(*sequence, "sequence");
    } else if (const View* view = find_view(catalog(), locked)) {
      require_owner(*view, "view");
    }
    if (has_lock) return *found;
    lock(locked, mode);
  }
}

void SchemaChange::lock_roles() { acquire(kRolesLock, txn::LockMode::kExclusive); }

Table SchemaChange::lock_table(const QualifiedName& name, txn::LockMode mode) {
  const auto found = lock(name, mode);
  if (!found) throw missing_relation(name);
  if (found->kind != RelationKind::kTable) throw wrong_kind(name.name, "table");
  return *catalog().find_table(found->oid);
}

Sequence SchemaChange::lock_sequence(const QualifiedName& name) {
  const auto found = lock(name, txn::LockMode::kExclusive);
  if (!found) throw missing_relation(name);
  if (found->kind != RelationKind::kSequence) throw wrong_kind(name.name, "sequence");
  return *catalog().find_sequence(found->oid);
}

std::vector<Sequence> SchemaChange::lock_owned_sequences(const std::set<Oid>& tables) {
  std::vector<Sequence> owned;
  for (const auto& [oid, sequence] : catalog().sequences) {
    if (!tables.contains(sequence->owning_table)) continue;
    lock(oid, txn::LockMode::kExclusive);
    const Sequence* now = catalog().find_sequence(oid);
    if (now != nullptr && tables.contains(now->owning_table)) owned.push_back(*now);
  }
  return owned;
}

Oid SchemaChange::claim(Oid schema, const std::string& name) {
  // No Catalog holds a claim, so only the first change of a transaction needs to make it load again.
  if (!runtime.transaction.changed_catalog()) runtime.catalog_changed();
  writer_.claim_name(schema, name);
  claimed_.emplace(schema, name);
  return new_oid();
}

void SchemaChange::release(Oid schema, const std::string& name) {
  if (!runtime.transaction.changed_catalog()) runtime.catalog_changed();  // As in claim().
  writer_.release_name(schema, name);
}

void SchemaChange::rename(Oid schema, std::string& name, const std::string& to) {
  (void)claim(schema, to);
  release(schema, std::exchange(name, to));
}

std::string SchemaChange::choose_name(const Table& table, std::string_view columns, std::string_view suffix,
                                      NameOf what) {
  const auto names_relation = [&](const std::string& name) {
    const RelationName* relation = catalog().find_name(table.schema, name);
    // The table's own indexes may be on their way out.
    const bool in_catalog =
        relation != nullptr && (relation->kind != RelationKind::kIndex || relation->table != table.oid);
    return in_catalog || claimed_.contains({table.schema, name}) ||
           std::ranges::count(table.indexes, name, &Index::name) > 0;
  };
  const auto names_constraint = [&](const std::string& name) {
    return table.has_constraint(name) || std::ranges::any_of(catalog().tables, [&](const auto& other) {
             return other.first != table.oid && other.second->schema == table.schema &&
                    other.second->has_constraint(name);
           });
  };
  for (int number = 0;; ++number) {
    std::string name = join_names(table.name, columns,
                                  number == 0 ? std::string(suffix) : fmt::format("{}{}", suffix, number));
    if (what != NameOf::kConstraint && names_relation(name)) continue;
    if (what == NameOf::kRelation || !names_constraint(name)) return name;
  }
}

}  // namespace tideline::sql
