// Slots are rows, so they are as durable and as replicated as any. Their tree is an ordinary one, since a
// commit to the catalog has every statement planned again.
#pragma once

#include <set>

#include "log/record.h"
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
// put_slot() for a new one, in a transaction of its own.
[[nodiscard]] Result<> add_slot(txn::Transaction& transaction, const Slot& slot);

// The lasting slots that a stretch of log created, and did not drop again.
class CreatedSlots {
 public:
  // Takes every record in log order.
  [[nodiscard]] Result<> add(const Record& record);
  [[nodiscard]] std::set<std::string> names() const;

 private:
  std::set<std::pair<std::string, std::uint32_t>> rows_;  // Each with the serial of its tree.
};

}  // namespace tideline::changes
