#include "sql/catalog/store.h"

#include <algorithm>
#include <atomic>

#include "sql/catalog/index_doubt.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/roles.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/stored_expressions.h"
#include "sql/catalog/subscriptions.h"
#include "sql/catalog/table_history.h"
#include "sql/catalog/view.h"
#include "sql/error.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kCachedVersions = 4;
constexpr std::size_t kMostIdleVersions = 12;

std::atomic<std::uint64_t>& load_count() {
  static std::atomic<std::uint64_t> count = 0;
  return count;
}

Bytes key_of(ObjectKind kind, std::string_view name = {}) { return static_cast<char>(kind) + Bytes(name); }

Bytes name_key(Oid schema, const std::string& name) {
  return key_of(ObjectKind::kName, schema == kPublicSchemaOid ? name : name + '\0' + Bytes(bytes_of(schema)));
}

using UnboundDomains = std::vector<std::pair<std::shared_ptr<UserType>, IfUnbound>>;

// Once all types are there, since a check or a default may use any composite type.
void bind_domains(const UnboundDomains& domains, const Catalog& catalog) {
  for (const auto& [type, if_unbound] : domains) {
    Table holder = table_of_value(type->base);
    holder.columns[0].default_value = std::move(type->default_value);
    holder.checks = std::move(type->checks);
    bind_expressions(holder, catalog, if_unbound);
    type->default_value = std::move(holder.columns[0].default_value);
    type->checks = std::move(holder.checks);
  }
}

// Gives a domain that is yet to be bound, or else null.
std::shared_ptr<UserType> add_type(Catalog& catalog, const Catalog* previous, Oid oid, ByteView record) {
  const UserType* before = previous != nullptr ? find_user_type(*previous, oid) : nullptr;
  std::shared_ptr<UserType> loaded;
  if (before == nullptr || before->record != record) {
    loaded = std::make_shared<UserType>();
    decode_record(record, *loaded);
    loaded->record = record;
    for (std::size_t i = 0; i < loaded->labels.size(); ++i) loaded->label_places[loaded->labels[i].text] = i;
  }
  const auto& type = catalog.types[oid] = loaded ? loaded : previous->types.at(oid);
  catalog.schema_and_type_names[{type->schema, type->name}] = oid;
  return type->is_domain() ? loaded : nullptr;
}

void add_routine(Catalog& catalog, const Catalog* previous, Oid oid, ByteView record) {
  std::shared_ptr<const Routine>& routine = catalog.routines[oid];
  if (const Routine* before = previous != nullptr ? find_routine(*previous, oid) : nullptr;
      before != nullptr && before->record == record) {
    routine = previous->routines.at(oid);
  } else {
    auto loaded = std::make_shared<Routine>();
    decode_record(record, *loaded);
    loaded->record = record;
    routine = std::move(loaded);
  }
  catalog.routine_names.emplace(std::pair(routine->schema, routine->name), routine.get());
}

// A bound call holds its routine's volatility, which ALTER FUNCTION may change.
bool has_outdated_calls(const Catalog& catalog, const Table& table) {
  const auto is_outdated = [&](const Expr& node) {
    const Routine* routine = calls_routine(node) ? find_routine(catalog, node.index) : nullptr;
    return routine != nullptr && routine->volatility != node.function->volatility;
  };
  return table.calls_routines && std::ranges::any_of(expressions_of(table), [&](const StoredExpr* expr) {
           return any_node(*expr->bound, is_outdated);
         });
}

// What its default must be, if it has none of its own.
ExprPtr inherited_default(const Catalog& catalog, const Column& column) {
  const UserType* domain = column.domain != 0 ? find_user_type(catalog, column.domain) : nullptr;
  return domain != nullptr ? domain->default_value.folded : nullptr;
}

void add_table(Catalog& catalog, const std::shared_ptr<const Table>& table, ByteView record) {
  catalog.tables[table->oid] = table;
  catalog.table_records[table->oid] = record;
  catalog.names[{table->schema, table->name}] = {RelationKind::kTable, table->oid, table->oid};
  for (const Index& index : table->indexes)
    catalog.names[{table->schema, index.name}] = {RelationKind::kIndex, index.oid, table->oid};
}

std::shared_ptr<const Table> unchanged_table(const Catalog& catalog, const Catalog* previous, Oid oid,
                                             ByteView record) {
  if (previous == nullptr) return nullptr;
  const auto found = previous->table_records.find(oid);
  if (found == previous->table_records.end() || found->second != record) return nullptr;
  const std::shared_ptr<const Table>& table = previous->tables.at(oid);
  const auto is_current = [&](const Column& column) {
    return column.default_value || column.default_value.folded == inherited_default(catalog, column);
  };
  return std::ranges::all_of(table->columns, is_current) && !has_outdated_calls(catalog, *table) ? table
                                                                                                 : nullptr;
}

}  // namespace

std::optional<Oid> table_in_key(ByteView key) {
  if (!key.starts_with(key_of(ObjectKind::kTable)) || key.size() != 1 + sizeof(Oid)) return std::nullopt;
  return load<Oid>(&key[1]);
}

std::optional<std::string_view> name_in_key(ByteView key) {
  if (!key.starts_with(key_of(ObjectKind::kName))) return std::nullopt;
  return key.substr(0, key.find('\0')).substr(1);
}

CatalogPtr load_catalog(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                        const Catalog* previous) {
  ++load_count();
  auto catalog = std::make_shared<Catalog>();
  catalog->version = snapshot.catalog_version();
  std::vector<std::pair<std::shared_ptr<Table>, IfUnbound>> unbound;
  UnboundDomains domains;
  const Bytes names = key_of(ObjectKind::kName);
  txn::Cursor cursor = transaction.scan(snapshot, kObjectTree, {.until = names});
  while (const txn::Row* row = must(cursor.next())) {
    const auto kind = static_cast<ObjectKind>(row->key[0]);
    if (kind > ObjectKind::kType) bind_domains(std::exchange(domains, {}), *catalog);  // Tables need them.
    // A definition that cannot be loaded must not be committed (S8).
    const IfUnbound if_unbound = transaction.wrote(row->header) ? IfUnbound::kThrow : IfUnbound::kKeep;
    if (kind == ObjectKind::kShard) {
      decode_record(row->value, catalog->shard_id);
    } else if (kind == ObjectKind::kUpgradeMark) {
      catalog->upgraded = true;
    } else if (kind == ObjectKind::kCasing) {
      decode_fields(row->value, catalog->casing);
      if (catalog->casing != Casing::kUnicode15) throw RecordReader::newer_catalog();
    } else if (kind == ObjectKind::kRoutine) {
      add_routine(*catalog, previous, load<Oid>(&row->key[1]), row->value);
    } else if (kind == ObjectKind::kType) {
      if (auto domain = add_type(*catalog, previous, load<Oid>(&row->key[1]), row->value))
        domains.emplace_back(std::move(domain), if_unbound);
    } else if (kind == ObjectKind::kSchema) {
      auto schema = std::make_shared<Schema>();
      decode_record(row->value, *schema);
      catalog->schema_and_type_names[{kNoSchema, schema->name}] = schema->oid;
      catalog->schemas[schema->oid] = schema;
    } else if (kind == ObjectKind::kPublication) {
      if (!catalog->publishing) catalog->publishing = std::make_shared<Publishing>();
      decode_record(row->value, catalog->publishing->publications[load<Oid>(&row->key[1])]);
    } else if (kind == ObjectKind::kSubscription) {
      auto subscription = std::make_shared<Subscription>();
      decode_record(row->value, *subscription);
      catalog->subscriptions[subscription->oid] = subscription;
    } else if (kind == ObjectKind::kRole) {
      decode_record(row->value, catalog->roles[std::string(row->key.substr(1))]);
    } else if (kind == ObjectKind::kSequence) {
      auto sequence = std::make_shared<Sequence>();
      decode_record(row->value, *sequence);
      catalog->names[{sequence->schema, sequence->name}] = {RelationKind::kSequence, sequence->oid,
                                                            sequence->oid};
      catalog->sequences[sequence->oid] = sequence;
    } else if (kind == ObjectKind::kView) {
      auto view = std::make_shared<View>();
      decode_record(row->value, *view);
      for (const std::uint16_t column : view->columns_in_c)
        view->columns.at(column).type.collation = Collation::kC;
      if (const Table* rows = catalog->find_table(view->oid))
        static_cast<Object&>(*view) = static_cast<const Object&>(*rows);
      if (!view->materialized)
        catalog->names[{view->schema, view->name}] = {RelationKind::kView, view->oid, view->oid};
      catalog->views[view->oid] = view;
    } else if (kind != ObjectKind::kTable) {
      throw RecordReader::newer_catalog();
    } else if (const auto same = unchanged_table(*catalog, previous, load<Oid>(&row->key[1]), row->value)) {
      add_table(*catalog, same, row->value);
    } else {
      const auto& table = unbound.emplace_back(std::make_shared<Table>(), if_unbound).first;
      decode_record(row->value, *table);
      table->lay_out();
      add_table(*catalog, table, row->value);
    }
  }
  bind_domains(domains, *catalog);
  const Bytes grantees = key_of(ObjectKind::kTemporaryGrantee);
  txn::Cursor exceptions = transaction.scan(snapshot, kObjectTree, {.from = grantees});
  while (const txn::Row* row = must(exceptions.next()))
    catalog->temporary_exceptions.insert(load<Oid>(&row->key[1]));
  for (const auto& [table, if_unbound] : unbound) {
    bind_expressions(*table, *catalog, if_unbound);
    find_doubts(*table, *catalog);
    for (Column& column : table->columns) {
      if (!column.default_value) column.default_value.folded = inherited_default(*catalog, column);
    }
  }
  map_partitions(*catalog);
  derive_rights(*catalog);
  if (catalog->publishing) catalog->publishing->find_tables(*catalog);
  return catalog;
}

std::size_t unshared_bytes(const Catalog& catalog) {
  constexpr std::size_t kEntryBytes = 160;
  constexpr std::size_t kViewBytes = 2 * kKiB;
  std::size_t bytes =
      kViewBytes * catalog.views.size() +
      kEntryBytes *
          (catalog.names.size() + catalog.tables.size() + catalog.types.size() + catalog.routines.size() +
           2 * (catalog.sequences.size() + catalog.roles.size() + catalog.schemas.size()));
  for (const auto& [oid, record] : catalog.table_records) bytes += record.size();
  return bytes;
}

std::uint64_t catalogs_loaded() { return load_count(); }

txn::RowHeader version_of_definition(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                     const Table& table) {
  txn::Row row;
  CHECK(must(transaction.get(snapshot, kObjectTree, key_of(ObjectKind::kTable, bytes_of(table.oid)), row,
                             txn::Fetch::kKeys)));
  return row.header;
}

CatalogPtr CatalogCache::get(txn::Transaction& transaction, const txn::Snapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  for (const CatalogPtr& catalog : recent_) {
    if (catalog->version == snapshot.catalog_version()) return catalog;
  }
  recent_.push_front(load_catalog(transaction, snapshot, recent_.empty() ? nullptr : recent_.front().get()));
  if (recent_.size() > kCachedVersions) recent_.pop_back();
  const std::scoped_lock idle_lock(idle_mutex_);
  if (!newest_ || newest_->version < recent_.front()->version) newest_ = recent_.front();
  return recent_.front();
}

CatalogPtr CatalogCache::newest() {
  const std::scoped_lock lock(idle_mutex_);
  return newest_;
}

bool CatalogCache::may_keep_idle(const CatalogPtr& catalog) {
  const std::scoped_lock lock(idle_mutex_);
  if (std::ranges::any_of(kept_idle_, [&](const auto& kept) { return kept.is(catalog); })) return true;
  std::erase_if(kept_idle_, [](const auto& kept) { return kept.expired(); });
  if (kept_idle_.size() == kMostIdleVersions) return false;
  kept_idle_.emplace_back(catalog);
  return true;
}

Oid CatalogWriter::new_oid() {
  const auto oid =
      must(transaction_.next_value(kOidSequence, {.start = kFirstUserOid, .max = kFirstShownDefiner - 1}));
  if (!oid) throw SqlError(sqlstate::kLimitExceeded, "the database has used up its object identifiers");
  return static_cast<Oid>(*oid);
}

void CatalogWriter::claim_name(Oid schema, const std::string& name) {
  const txn::Snapshot snapshot = must(transaction_.latest_snapshot());
  if (!must(transaction_.insert(snapshot, kObjectTree, name_key(schema, name), {}))) {
    throw SqlError(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
  }
}

void CatalogWriter::release_name(Oid schema, const std::string& name) { erase_row(name_key(schema, name)); }

void CatalogWriter::put(const Table& table) {
  const auto last_writer =
      writer_of_definition(transaction_, must(transaction_.latest_snapshot()), table.oid);
  put_row(object_key(ObjectKind::kTable, table.oid), encode_record(table));
  if (last_writer) note_redefinition(transaction_, table, *last_writer);
}
void CatalogWriter::put(const Sequence& sequence) {
  put_row(object_key(ObjectKind::kSequence, sequence.oid), encode_record(sequence));
}
void CatalogWriter::put(const StoredRole& role) {
  put_row(key_of(ObjectKind::kRole, role.name), encode_record(role));
}
void CatalogWriter::put_shard_id(const std::string& id) {
  put_row(key_of(ObjectKind::kShard), encode_record(id));
}

void CatalogWriter::put_casing(Casing casing) {
  put_row(key_of(ObjectKind::kCasing), encode_fields(casing, RecordVersion::kExtended));
}

void CatalogWriter::put_upgrade_mark() {
  const txn::Snapshot snapshot = must(transaction_.latest_snapshot());
  (void)must(transaction_.insert(snapshot, kObjectTree, key_of(ObjectKind::kUpgradeMark), {}));
}

void CatalogWriter::grant_temporary(Oid grantee, bool granted) {
  const Bytes key = object_key(ObjectKind::kTemporaryGrantee, grantee);
  granted == (grantee == kEveryRole) ? erase_row(key) : put_row(key, {});
}

void CatalogWriter::erase(const Table& table) {
  erase_row(object_key(ObjectKind::kTable, table.oid));
  erase_history(transaction_, table);
}
void CatalogWriter::erase(const Sequence& sequence) {
  erase_row(object_key(ObjectKind::kSequence, sequence.oid));
}
void CatalogWriter::erase(const StoredRole& role) {
  erase_row(key_of(ObjectKind::kRole, role.name));
  grant_temporary(role.oid, false);
}

Bytes CatalogWriter::object_key(ObjectKind kind, Oid oid) { return key_of(kind, bytes_of(oid)); }

void CatalogWriter::put_row(ByteView key, ByteView record) {
  const txn::Snapshot snapshot = must(transaction_.latest_snapshot());
  txn::Row existing;
  if (must(transaction_.insert(snapshot, kObjectTree, key, record, &existing))) return;
  if (must(transaction_.update(snapshot, kObjectTree, existing, record)) != txn::Outcome::kDone) {
    throw SqlError(sqlstate::kSerializationFailure, "the catalog was changed concurrently");
  }
}

void CatalogWriter::erase_row(ByteView key) {
  const txn::Snapshot snapshot = must(transaction_.latest_snapshot());
  must(transaction_.erase_key(snapshot, kObjectTree, key));
}

ExprPtr TableScope::column(std::span<const std::string_view> names, int location) {
  if (table_ == nullptr) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot use column reference in {}", construct_)
        .at(location);
  }
  if (names.size() > 1 && names[names.size() - 2] != table_->name) {
    throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                   names[names.size() - 2])
        .at(location);
  }
  const auto column = table_->find_column(names.back());
  if (!column)
    throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", names.back()).at(location);
  return make_column(table_->columns[*column].type, *column, 0, location);
}

BoundSubquery TableScope::subquery(const PgQuery__Node& /*select*/, int location) {
  throw SqlError(sqlstate::kFeatureNotSupported, "cannot use subquery in {}", construct_).at(location);
}

void TableScope::allow_aggregate(int location) {
  throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}", construct_)
      .at(location);
}

}  // namespace tideline::sql
