// What a table has been through that its definition does not show. It is kept beside the table's record,
// whose format earlier releases must read. Writers hold the table's lock alone.
#pragma once

#include "sql/catalog/schema.h"
#include "txn/transaction.h"

namespace tideline::sql {

inline constexpr TreeId kTableHistoryTree = txn::catalog_tree(9);

struct FormerTree {
  std::uint32_t serial = 0;
  Bytes key_layout;  // As in txn::Successor.
};

struct AddedKey {
  Oid key = 0;
  Oid child = 0;  // Zero stands for any, in this key and in earlier ones that are no longer listed.
  bool operator==(const AddedKey&) const = default;
};

// Only a table's latest are kept.
void note_former_tree(txn::Transaction& transaction, const Table& table, FormerTree tree);
void note_conversion(txn::Transaction& transaction, const Table& table, std::uint16_t column_number);
void note_foreign_key(txn::Transaction& transaction, const Table& parent, AddedKey added);
// Keys to `above` now reach its rows too. That is listed once, as a key with the OID of `above` in both
// fields.
void note_attachment(txn::Transaction& transaction, const Table& table, Oid above);
// For each change of its record, which `last_writer` wrote before.
void note_redefinition(txn::Transaction& transaction, const Table& table, txn::TransactionId last_writer);
// Its foreign keys stay listed, since a cascade may have passed through it.
void erase_history(txn::Transaction& transaction, const Table& table);

// With its table.
[[nodiscard]] std::optional<std::pair<Oid, FormerTree>> find_former_tree(txn::Transaction& transaction,
                                                                         std::uint32_t serial);
// How often a change of type has computed the column's values anew.
[[nodiscard]] std::uint32_t count_conversions(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                              Oid table, std::uint16_t column_number);
// The foreign keys that were ever made to refer to it, oldest first.
[[nodiscard]] std::vector<AddedKey> keys_added_to(txn::Transaction& transaction,
                                                  const txn::Snapshot& snapshot, Oid parent);
// Of the table's record. Nothing unless `snapshot` sees one.
[[nodiscard]] std::optional<txn::TransactionId> writer_of_definition(txn::Transaction& transaction,
                                                                     const txn::Snapshot& snapshot,
                                                                     Oid table);
// It changes whenever an earlier release, which keeps none of this history, writes the table's record.
[[nodiscard]] txn::TransactionId last_unknown_writer(txn::Transaction& transaction,
                                                     const txn::Snapshot& snapshot, Oid table,
                                                     txn::TransactionId last_writer);

}  // namespace tideline::sql
