#include "sql/exec/row_notes.h"

#include "sql/catalog/table_description.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostKeptBytes = 16 * kKiB;

void require_identity(const PublishedTable& published, Actions action) {
  const bool updates = action == action::kUpdate;
  const std::string_view verb = updates ? "update" : "delete from";
  if (((published.filtered_beyond_identity | published.identity_left_out) & action) != 0) {
    throw SqlError(sqlstate::kInvalidColumnReference, "cannot {} table \"{}\"", verb, published.table->name)
        .with_detail(
            (published.filtered_beyond_identity & action) != 0
                ? "Column used in the publication WHERE expression is not part of the replica identity."
                : "Column list used by the publication does not cover the replica identity.");
  }
  if ((published.without_identity & action) == 0) return;
  throw SqlError(sqlstate::kNotInPrerequisiteState,
                 "cannot {} table \"{}\" because it does not have a replica identity and publishes {}", verb,
                 published.table->name, updates ? "updates" : "deletes")
      .with_hint(fmt::format("To enable {} the table, set REPLICA IDENTITY using ALTER TABLE.",
                             updates ? "updating" : "deleting from"));
}

const PublishedTable* if_publishing(const Catalog& catalog, Oid table, Actions action) {
  const PublishedTable* published = find_published(catalog, table);
  return published != nullptr && (published->actions & action) != 0 ? published : nullptr;
}

Actions action_of(const txn::BatchWrite& write) {
  if (write.action == txn::BatchWrite::kInsert) return action::kInsert;
  return write.action == txn::BatchWrite::kUpdate ? action::kUpdate : action::kDelete;
}

}  // namespace

RowNotes::RowNotes(const Execution& execution, const Table& table)
    : execution_(execution), table_(table), has_old_values_(!old_columns(execution, table).empty()) {}

std::span<const std::uint16_t> RowNotes::old_columns(const Execution& execution, const Table& table) {
  const PublishedTable* published = find_published(*execution.catalog, table.oid);
  return published != nullptr ? published->old_columns : std::span<const std::uint16_t>();
}

void RowNotes::expect_large(Actions action) const {
  const bool noted = if_publishing(*execution_.runtime().latest_catalog(), table_.oid, action) != nullptr;
  execution_.transaction().note_large_values_of(noted ? table_.tree : TreeId{});
}

void RowNotes::add(std::span<const txn::BatchWrite> written) {
  const Catalog& catalog = *execution_.runtime().latest_catalog();
  if (find_published(catalog, table_.oid) == nullptr) return;
  for (const txn::BatchWrite& write : written)
    add(catalog, {.action = action_of(write), .key = write.key, .value = write.value}, nullptr);
}

void RowNotes::add(const Catalog& catalog, RowNote note, const Value* before) {
  const PublishedTable* published = if_publishing(catalog, table_.oid, note.action);
  if (published == nullptr) return;
  require_identity(*published, note.action);
  if (note.action != action::kInsert && !published->old_columns.empty()) {
    if (!has_old_values_ || before == nullptr) {
      throw SqlError(sqlstate::kSerializationFailure,
                     "could not serialize access, because \"{}\" was published concurrently", table_.name);
    }
    old_values_.clear();
    for (const std::uint16_t column : published->old_columns) pack_value(before[column], old_values_);
    note.old_row = old_values_;
  }
  if (txn::Transaction::is_large(note.value)) {
    note.action |= RowNote::kValueIsLarge;
    note.value = {};
  }
  txn::Transaction& transaction = execution_.transaction();
  head_.clear();
  Encoder out(head_);
  out.put(note.action).put(store_description(transaction, catalog, *published));
  out.put_sized(note.key).put_sized(note.old_row);
  must(transaction.note(head_, note.value));
  if (head_.size() <= kMostKeptBytes) return;
  Bytes().swap(head_);
  Bytes().swap(old_values_);
}

void note_truncation(txn::Transaction& transaction, const Catalog& catalog, std::span<const Oid> tables,
                     bool cascades, bool restarts_identity) {
  Bytes descriptions;
  for (const Oid table : tables) {
    if (const PublishedTable* published = if_publishing(catalog, table, action::kTruncate))
      descriptions += bytes_of(store_description(transaction, catalog, *published));
  }
  const auto options = static_cast<std::uint8_t>((cascades ? 1 : 0) | (restarts_identity ? 2 : 0));
  const std::array head{action::kTruncate, options};
  if (!descriptions.empty()) must(transaction.note(bytes_of(head), descriptions));
}

}  // namespace tideline::sql
