#include "sql/exec/serial_reads.h"

#include <algorithm>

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

std::unexpected<Error> redefined(std::string_view name) {
  return fail(ErrorCode::kConflict,
              "could not serialize access, because another transaction has changed the definition of \"{}\"",
              name);
}

}  // namespace

void SerialReads::note_definitions(const Execution& execution) {
  // A catalog with the transaction's own changes would never equal a committed one.
  if (!runtime_.transaction.changed_catalog() &&
      (used_.empty() || used_.back().catalog->version != execution.catalog->version))
    used_.push_back({runtime_.lend_catalog(), {}});
  for (const Execution::TableUse& use : execution.tables) note_relation(use.table->oid);
}

void SerialReads::note_relation(Oid oid) {
  if (used_.empty()) return;
  std::vector<Oid>& relations = used_.back().relations;
  const auto place = std::ranges::lower_bound(relations, oid);
  if (place == relations.end() || *place != oid) relations.insert(place, oid);
}

void SerialReads::note_committed_catalog() {
  if (used_.empty() || used_.back().catalog->version != must(runtime_.transaction.catalog_version()))
    used_.push_back({committed_catalog(), {}});
}

void SerialReads::end_transaction() { used_.clear(); }

CatalogPtr SerialReads::committed_catalog() {
  if (!runtime_.transaction.changed_catalog())
    return runtime_.has_newest_catalog() ? runtime_.lend_catalog() : runtime_.latest_catalog();
  txn::Transaction outsider(runtime_.services.database);
  return runtime_.services.catalogs.get(outsider, must(outsider.latest_snapshot()));
}

Result<> SerialReads::check_definitions() try {
  const std::uint64_t version = TRY(runtime_.transaction.catalog_version());
  CatalogPtr present;
  for (const auto& [seen, relations] : used_) {
    if (seen->version == version) continue;
    if (!present) present = committed_catalog();
    for (const Oid oid : relations) {
      if (definition_of(*seen, oid) != definition_of(*present, oid))
        return redefined(seen->name_of(oid).value_or(present->name_of(oid).value_or("")));
    }
    // Nothing lists the routines that it has called, and they seldom change.
    for (const auto& [oid, routine] : seen->routines) {
      const Routine* now = find_routine(*present, oid);
      if ((now == nullptr || now->record != routine->record) && !is_temporary_schema(*seen, routine->schema))
        return redefined(routine->name);
    }
  }
  return {};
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
