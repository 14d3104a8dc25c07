// Slots are rows, so they are as durable and as replicated as any. Their tree is an ordinary one, since a
// commit to the catalog has every statement planned again.
#pragma once

#include "sql/replication_slots.h"
#include "txn/transaction.h"

namespace tideline::changes {

using Slot = sql::ReplicationSlot;

[[nodiscard]] Bytes encode_slot(const Slot& slot);
[[nodiscard]] Result<Slot> decode_slot(ByteView bytes);

// As of now, by name.
[[nodiscard]] Result<std::vector<Slot>> read_slots(txn::Transaction& transaction);
// One writer at a time.
[[nodiscard]] Result<> put_slot(txn::Transaction& transaction, const Slot& slot);
[[nodiscard]] Result<> erase_slot(txn::Transaction& transaction, std::string_view name);

}  // namespace tideline::changes
