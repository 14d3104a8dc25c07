#include "sql/catalog/table_history.h"

#include <algorithm>

#include "sql/catalog/record_codec.h"
#include "sql/catalog/store.h"

namespace tideline::sql {

void fields(auto& io, Is<FormerTree> auto& x) { io(x.serial, x.key_layout); }
void fields(auto& io, Is<AddedKey> auto& x) { io(x.key, x.child); }

namespace {

constexpr std::size_t kMostFormerTrees = 100;
constexpr std::size_t kMostAddedKeys = 200;

struct TableHistory {
  std::vector<FormerTree> trees;
  std::map<std::uint16_t, std::uint32_t> conversions;
  std::vector<AddedKey> added_keys;
  // Of the table's record: the last of this release, and the last that is not known to be.
  txn::TransactionId own_writer{};
  txn::TransactionId unknown_writer{};
};

void fields(auto& io, Is<TableHistory> auto& x) {
  io(x.trees, x.conversions);
  io.optional(x.added_keys, x.own_writer, x.unknown_writer);
}

TableHistory history_in(const txn::Row& row) {
  TableHistory history;
  decode_fields(row.value, history);
  return history;
}

void edit_history(txn::Transaction& transaction, const Table& table, const auto& edit) {
  if (table.persistence == Persistence::kTemporary) return;
  transaction.leave_out_of_summaries(kTableHistoryTree);
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  txn::Row row;
  const bool exists = must(transaction.get(snapshot, kTableHistoryTree, bytes_of(table.oid), row));
  TableHistory history = exists ? history_in(row) : TableHistory();
  edit(history);
  const Bytes value = encode_fields(history, RecordVersion::kExtended);
  if (exists ? must(transaction.update(snapshot, kTableHistoryTree, row, value)) != txn::Outcome::kDone
             : !must(transaction.insert(snapshot, kTableHistoryTree, bytes_of(table.oid), value)))
    throw SqlError(sqlstate::kSerializationFailure, "the catalog was changed concurrently");
}

}  // namespace

void note_former_tree(txn::Transaction& transaction, const Table& table, FormerTree tree) {
  edit_history(transaction, table, [&](TableHistory& history) {
    if (history.trees.size() >= kMostFormerTrees) history.trees.erase(history.trees.begin());
    history.trees.push_back(std::move(tree));
  });
}

void note_conversion(txn::Transaction& transaction, const Table& table, std::uint16_t column_number) {
  edit_history(transaction, table, [&](TableHistory& history) { ++history.conversions[column_number]; });
}

void note_foreign_key(txn::Transaction& transaction, const Table& parent, AddedKey added) {
  edit_history(transaction, parent, [&](TableHistory& history) {
    std::vector<AddedKey>& keys = history.added_keys;
    keys.push_back(added);
    if (keys.size() > kMostAddedKeys) keys.erase(keys.begin())->child = 0;
  });
}

void note_attachment(txn::Transaction& transaction, const Table& table, Oid above) {
  const AddedKey entry{above, above};
  if (std::ranges::count(keys_added_to(transaction, must(transaction.latest_snapshot()), table.oid), entry) ==
      0)
    note_foreign_key(transaction, table, entry);
}

void note_redefinition(txn::Transaction& transaction, const Table& table, txn::TransactionId last_writer) {
  const txn::TransactionId writer = must(transaction.claim_id());
  if (writer == last_writer) return;
  edit_history(transaction, table, [&](TableHistory& history) {
    if (std::exchange(history.own_writer, writer) != last_writer) history.unknown_writer = last_writer;
  });
}

void erase_history(txn::Transaction& transaction, const Table& table) {
  if (table.persistence == Persistence::kTemporary) return;
  if (const auto keys = keys_added_to(transaction, must(transaction.latest_snapshot()), table.oid);
      !keys.empty())
    return edit_history(transaction, table, [&](TableHistory& history) { history = {.added_keys = keys}; });
  transaction.leave_out_of_summaries(kTableHistoryTree);
  must(transaction.erase_key(must(transaction.latest_snapshot()), kTableHistoryTree, bytes_of(table.oid)));
}

std::optional<std::pair<Oid, FormerTree>> find_former_tree(txn::Transaction& transaction,
                                                           std::uint32_t serial) {
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  txn::Cursor cursor = transaction.scan(snapshot, kTableHistoryTree);
  while (const txn::Row* row = must(cursor.next())) {
    for (FormerTree& tree : history_in(*row).trees) {
      if (tree.serial == serial) return std::pair(Decoder(row->key).get<Oid>(), std::move(tree));
    }
  }
  return std::nullopt;
}

std::uint32_t count_conversions(txn::Transaction& transaction, const txn::Snapshot& snapshot, Oid table,
                                std::uint16_t column_number) {
  txn::Row row;
  if (!must(transaction.get(snapshot, kTableHistoryTree, bytes_of(table), row))) return 0;
  return history_in(row).conversions[column_number];
}

std::vector<AddedKey> keys_added_to(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                    Oid parent) {
  txn::Row row;
  if (!must(transaction.get(snapshot, kTableHistoryTree, bytes_of(parent), row))) return {};
  return history_in(row).added_keys;
}

std::optional<txn::TransactionId> writer_of_definition(txn::Transaction& transaction,
                                                       const txn::Snapshot& snapshot, Oid table) {
  txn::Row row;
  const Bytes key = static_cast<char>(ObjectKind::kTable) + Bytes(bytes_of(table));
  if (!must(transaction.get(snapshot, kObjectTree, key, row, txn::Fetch::kKeys))) return std::nullopt;
  return row.header.writer;
}

txn::TransactionId last_unknown_writer(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                       Oid table, txn::TransactionId last_writer) {
  txn::Row row;
  if (!must(transaction.get(snapshot, kTableHistoryTree, bytes_of(table), row))) return last_writer;
  const TableHistory history = history_in(row);
  return history.own_writer == last_writer ? history.unknown_writer : last_writer;
}

}  // namespace tideline::sql
