#pragma once

#include "txn/transaction.h"

namespace tideline::sql {

// Its one row, if there has ever been a replication slot, names their tree.
inline constexpr TreeId kSlotAnchorTree = txn::catalog_tree(5);
inline constexpr ByteView kSlotAnchorKey = "slots";

[[nodiscard]] inline Result<std::optional<TreeId>> find_slot_tree(txn::Transaction& transaction,
                                                                  const txn::Snapshot& snapshot) {
  txn::Row row;
  if (!TRY(transaction.get(snapshot, kSlotAnchorTree, kSlotAnchorKey, row))) return std::nullopt;
  return Decoder(row.value).get<TreeId>();
}

}  // namespace tideline::sql
