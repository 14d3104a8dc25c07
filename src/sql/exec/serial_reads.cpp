#include "sql/exec/serial_reads.h"

#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/records.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/view.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostGuesses = 1024;

bool has_tree(const Table& table, TreeId tree) {
  return table.tree == tree || std::ranges::count(table.indexes, tree, &Index::tree) > 0;
}

// With those of its partitions, since attaching one writes no row. Empty if there is no such relation.
Bytes definition_of(const Catalog& catalog, Oid oid) {
  Bytes records;
  if (const Table* top = catalog.find_table(oid)) {
    for (const Table* table : tree_of(catalog, *top)) records += catalog.table_records.at(table->oid);
  } else if (const auto view = catalog.views.find(oid); view != catalog.views.end()) {
    records = encode_record(*view->second);
  }
  return records;
}

// Nothing lists the routines and types that a transaction has used, and they seldom change.
template <class Objects>
std::optional<std::string> changed_among(const Catalog& seen, const Objects& earlier, const Objects& later) {
  for (const auto& [oid, object] : earlier) {
    const auto now = later.find(oid);
    if ((now == later.end() || now->second->record != object->record) &&
        !is_temporary_schema(seen, object->schema))
      return object->name;
  }
  return std::nullopt;
}

// The name of something that a user of these relations may have relied on, and that `later` has otherwise.
std::optional<std::string> first_difference(const Catalog& seen, std::span<const Oid> relations,
                                            const Catalog& later) {
  for (const Oid oid : relations) {
    if (definition_of(seen, oid) != definition_of(later, oid))
      return seen.name_of(oid).value_or(later.name_of(oid).value_or(""));
  }
  for (const auto& [oid, schema] : seen.schemas) {
    const auto now = later.schemas.find(oid);
    if (now != later.schemas.end() && now->second->name != schema->name && !is_temporary_schema(seen, oid))
      return schema->name;
  }
  if (auto routine = changed_among(seen, seen.routines, later.routines)) return routine;
  return changed_among(seen, seen.types, later.types);
}

template <class T>
void add_sorted(std::vector<T>& all, T one) {
  const auto place = std::ranges::lower_bound(all, one);
  if (place == all.end() || *place != one) all.insert(place, one);
}

}  // namespace

void SerialReads::note_definitions(const Execution& execution) {
  // A catalog with the transaction's own changes would never equal a committed one.
  const bool has_own_changes = runtime_.transaction.changed_catalog();
  if (!has_own_changes && (!catalog_ || catalog_->version != execution.catalog->version))
    go_on_with(runtime_.shared_catalog());
  for (const Execution::TableUse& use : execution.tables) {
    note_relation(use.table->oid);
    if (has_own_changes && catalog_) note_replaced_trees(*execution.catalog, use.table->oid);
  }
}

void SerialReads::note_relation(Oid oid) {
  if (catalog_) add_sorted(relations_, oid);
}

void SerialReads::note_committed_catalog() {
  if (!catalog_ || catalog_->version != must(runtime_.transaction.catalog_version()))
    go_on_with(committed_catalog());
}

// No budget counts a catalog, and each temporary table makes another. So only one is held.
void SerialReads::go_on_with(CatalogPtr catalog) {
  if (catalog_ && !redefined_) redefined_ = first_difference(*catalog_, relations_, *catalog);
  catalog_ = std::move(catalog);
}

void SerialReads::note_replaced_trees(const Catalog& own, Oid relation) {
  const Table* top = own.find_table(relation);
  if (top == nullptr) return;
  for (const Table* table : tree_of(own, *top)) {
    const Table* committed = catalog_->find_table(table->oid);
    if (committed == nullptr) continue;
    const auto is_shared = [&](const Index& index) { return has_tree(*committed, index.tree); };
    if (table->tree != committed->tree || !std::ranges::all_of(table->secondary_indexes(), is_shared))
      add_sorted(replaced_tables_, table->oid);
  }
}

void SerialReads::before_partial_rollback() {
  if (replaced_tables_.empty()) return;
  const CatalogPtr committed = committed_catalog();
  const txn::Snapshot snapshot = must(runtime_.transaction.snapshot());
  for (const Oid oid : replaced_tables_) {
    // A scan counts for its whole range, unless it is left on a row.
    if (const Table* table = committed->find_table(oid))
      (void)runtime_.transaction.scan(snapshot, table->tree);
  }
  replaced_tables_.clear();
}

void SerialReads::end_transaction() {
  catalog_.reset();
  relations_.clear();
  redefined_.reset();
  replaced_tables_.clear();
}

CatalogPtr SerialReads::committed_catalog() {
  if (!runtime_.transaction.changed_catalog())
    return runtime_.has_newest_catalog() ? runtime_.shared_catalog() : runtime_.latest_catalog();
  txn::Transaction outsider(runtime_.services.database);
  return runtime_.services.catalogs.get(outsider, must(outsider.latest_snapshot()));
}

Result<> SerialReads::check_definitions() try {
  const std::uint64_t version = TRY(runtime_.transaction.catalog_version());
  std::optional<std::string> name = redefined_;
  if (!name && catalog_ && catalog_->version != version)
    name = first_difference(*catalog_, relations_, *committed_catalog());
  if (!name) return {};
  return fail(ErrorCode::kConflict,
              "could not serialize access, because another transaction has changed the definition of \"{}\"",
              *name);
} catch (const SqlError& error) {
  return fail(ErrorCode::kConflict, "could not serialize access: {}", error.message);
}

const Table* SerialReads::table_with(TreeId tree) {
  const Catalog& catalog = *runtime_.latest_catalog();
  if (tables_.size() > kMostGuesses) tables_.clear();
  Oid& guess = tables_[tree];
  if (const Table* table = catalog.find_table(guess); table != nullptr && has_tree(*table, tree))
    return table;
  for (const auto& [oid, table] : catalog.tables) {
    if (!has_tree(*table, tree)) continue;
    guess = oid;
    return table.get();
  }
  return nullptr;
}

bool SerialReads::are_alike(TreeId tree, txn::Columns columns, ByteView one, ByteView other) try {
  // It may have dropped the very column since.
  const Table* table = runtime_.transaction.changed_catalog() ? nullptr : table_with(tree);
  if (table == nullptr || table->tree != tree) return false;
  columns_.clear();
  for (std::size_t column = 0; column < table->columns.size(); ++column) {
    const auto number = static_cast<std::uint16_t>(column);
    if ((columns & txn::column_bit(column)) != 0 && !table->in_key(number)) columns_.push_back(number);
  }
  one_.resize(table->columns.size());
  other_.resize(table->columns.size());
  table->codec.decode(one, columns_, one_);
  table->codec.decode(other, columns_, other_);
  return std::ranges::all_of(columns_,
                             [&](std::uint16_t column) { return identical(one_[column], other_[column]); });
} catch (const SqlError&) {
  return false;
}

std::string SerialReads::place_of(TreeId tree) try {
  const Table* table = table_with(tree);
  return table != nullptr ? fmt::format(" in table \"{}\"", table->name) : "";
} catch (const SqlError&) {
  return "";
}

std::optional<SqlError> conflict_behind(Runtime& runtime, const SqlError& error) {
  if (!runtime.mode.has_moved || !runtime.transaction.open()) return std::nullopt;
  // These say nothing of the data, unless a routine has raised them.
  const bool is_of_session = error.state.starts_with("40") || error.state.starts_with("08") ||
                             error.state.starts_with("25") || error.state.starts_with('5') ||
                             error.state.starts_with('X');
  if (is_of_session && error.origin != SqlError::Origin::kRaised) return std::nullopt;
  const Result<> checked = runtime.transaction.check_reads();
  return checked ? std::nullopt : std::optional(SqlError(checked.error()));
}

}  // namespace tideline::sql
