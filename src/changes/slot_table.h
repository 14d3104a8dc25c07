// Slots are rows, so they are as durable and as replicated as any. Their tree is an ordinary one, since a
// commit to the catalog has every statement planned again.
#pragma once

#include <map>
#include <set>

#include "log/record.h"
#include "sql/replication_slots.h"
#include "txn/summary.h"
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
  using ByTree = std::map<std::uint32_t, std::set<std::string>>;  // By its serial.

  // Takes every record in log order, one history after another.
  [[nodiscard]] Result<> add(const Record& record);
  [[nodiscard]] std::set<std::string> names() const;
  // 0.5.0 created a slot by a plain insertion. These are slots if theirs was the slots' tree before that log.
  [[nodiscard]] const ByTree& possible_names() const { return possible_; }

 private:
  void add_unmarked(const txn::CommitSummary& summary);

  ByTree possible_;
  std::set<std::uint32_t> other_trees_;  // They have had more rows than there can be slots.
  std::uint32_t new_tree_ = 0;           // The slots', if the history that is being read created it.
  Lsn read_until_;
  std::set<std::pair<std::string, std::uint32_t>> rows_;  // Each with the serial of its tree.
};

}  // namespace tideline::changes
