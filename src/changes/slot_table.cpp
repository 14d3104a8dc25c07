#include "changes/slot_table.h"

#include <algorithm>

#include "base/checksum.h"
#include "changes/slot_keeper.h"
#include "sql/catalog/slot_tree.h"

namespace tideline::changes {
namespace {

constexpr Format kFormat{"TLRPSLOT", 1};
constexpr std::size_t kMostPossibleNames = 4 * kMaxSlots;  // Several histories may be read.

Result<TreeId> tree_to_write(txn::Transaction& transaction) {
  const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
  if (const std::optional<TreeId> known = TRY(sql::find_slot_tree(transaction, snapshot))) return *known;
  const TreeId tree = TRY(transaction.create_tree());
  (void)TRY(transaction.insert(snapshot, sql::kSlotAnchorTree, sql::kSlotAnchorKey, bytes_of(tree)));
  return tree;
}

}  // namespace

Bytes encode_slot(const Slot& slot) {
  Bytes bytes;
  Encoder out(bytes);
  out.put_sized(slot.name).put(static_cast<std::uint8_t>(slot.temporary)).put_sized(slot.shard_id);
  out.put(slot.timeline).put(slot.restart).put(slot.confirmed);
  out.put(slot.holder.token).put_sized(slot.holder.node).put(slot.holder.session).put(slot.holder.primary_of);
  out.put(slot.loss);
  return kFormat.seal(bytes);
}

Result<Slot> decode_slot(ByteView bytes) {
  Decoder in(TRY(kFormat.open(bytes)));
  Slot slot{.name = std::string(in.get_sized()),
            .temporary = in.get<std::uint8_t>() != 0,
            .shard_id = std::string(in.get_sized()),
            .timeline = in.get<Timeline>(),
            .restart = in.get<Lsn>(),
            .confirmed = in.get<Lsn>(),
            .holder = {in.get<std::uint64_t>(), std::string(in.get_sized()), in.get<std::uint32_t>(),
                       in.get<std::uint64_t>()},
            .loss = in.get<sql::SlotLoss>()};
  if (!in.finished()) return fail(ErrorCode::kCorrupt, "the record of a replication slot is malformed");
  return slot;
}

Result<std::vector<Slot>> read_slots(txn::Transaction& transaction) {
  const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
  const std::optional<TreeId> tree = TRY(sql::find_slot_tree(transaction, snapshot));
  std::vector<Slot> slots;
  if (!tree) return slots;
  txn::Cursor cursor = transaction.scan(snapshot, *tree);
  while (const txn::Row* row = TRY(cursor.next())) slots.push_back(TRY(decode_slot(row->value)));
  return slots;
}

Result<> put_slot(txn::Transaction& transaction, const Slot& slot) {
  const TreeId tree = TRY(tree_to_write(transaction));
  const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
  const Bytes value = encode_slot(slot);
  txn::Row existing;
  if (TRY(transaction.insert(snapshot, tree, slot.name, value, &existing))) return {};
  transaction.leave_out_of_summaries(tree);  // So lists of commits show only creations and drops.
  transaction.mark_as_unlisted();
  if (TRY(transaction.update(snapshot, tree, existing, value)) == txn::Outcome::kDone) return {};
  return fail(ErrorCode::kConflict, "replication slot \"{}\" was changed concurrently", slot.name);
}

// The anchor is rewritten only so that the commit's summary shows what the other write is.
Result<> add_slot(txn::Transaction& transaction, const Slot& slot) {
  if (slot.temporary) {
    // Or it would pass for a lasting one of 0.5.0.
    transaction.leave_out_of_summaries(TRY(tree_to_write(transaction)));
    transaction.mark_as_unlisted();
    return put_slot(transaction, slot);
  }
  TRY(put_slot(transaction, slot));
  const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
  txn::Row anchor;
  if (TRY(transaction.get(snapshot, sql::kSlotAnchorTree, sql::kSlotAnchorKey, anchor))) {
    const Bytes value(anchor.value);
    if (TRY(transaction.update(snapshot, sql::kSlotAnchorTree, anchor, value)) == txn::Outcome::kDone)
      return {};
  }
  return fail(ErrorCode::kConflict, "the replication slots were changed concurrently");
}

Result<> CreatedSlots::add(const Record& record) {
  if (record.start < std::exchange(read_until_, record.end)) new_tree_ = 0;
  if (record.kind != RecordKind::kCommit) return {};
  const auto summary = TRY(txn::CommitSummary::decode(TRY(CommitPayload::decode(record.payload)).summary));
  const bool creates = std::ranges::any_of(summary.writes, [](const txn::CommitSummary::Write& write) {
    return write.tree_serial == serial_of(sql::kSlotAnchorTree) &&
           write.operation == txn::Operation::kUpdate && write.key == sql::kSlotAnchorKey;
  });
  for (const auto& [tree, operation, key] : summary.writes) {
    if (operation == txn::Operation::kErase) rows_.erase({key, tree});
    if (creates && operation == txn::Operation::kInsert && !txn::is_catalog_tree(make_tree_id(tree, 0)))
      rows_.emplace(key, tree);
  }
  if (!creates) add_unmarked(summary);
  return {};
}

void CreatedSlots::add_unmarked(const txn::CommitSummary& summary) {
  using enum txn::Operation;
  const std::vector<txn::CommitSummary::Write>& writes = summary.writes;
  const bool is_first = writes.size() > 1 && writes[0].operation == kCreateTree &&
                        writes[1].tree_serial == serial_of(sql::kSlotAnchorTree);
  if (is_first) new_tree_ = writes[0].tree_serial;
  if (writes.size() != (is_first ? 3 : 1)) return;
  const auto& [tree, operation, key] = writes.back();
  if (operation == kErase && possible_.contains(tree)) possible_[tree].erase(key);
  const bool is_name = key.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == Bytes::npos;
  if (operation != kInsert || !is_name || other_trees_.contains(tree)) return;
  if (tree == new_tree_) {
    rows_.emplace(key, tree);
  } else if (possible_[tree].insert(key); possible_[tree].size() > kMostPossibleNames) {
    possible_.erase(tree);
    other_trees_.insert(tree);
  }
}

std::set<std::string> CreatedSlots::names() const {
  std::set<std::string> all;
  for (const auto& [name, tree] : rows_) all.insert(name);
  return all;
}

Result<> erase_slot(txn::Transaction& transaction, std::string_view name) {
  const TreeId tree = TRY(tree_to_write(transaction));
  const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
  (void)TRY(transaction.erase_key(snapshot, tree, name));
  return {};
}

}  // namespace tideline::changes
