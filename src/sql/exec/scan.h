// Reads a table, through its own tree or an index.
#pragma once

#include <functional>
#include <optional>

#include "sql/catalog/rows.h"
#include "sql/exec/inverted_search.h"
#include "sql/exec/key_ranges.h"
#include "sql/exec/partition_pruner.h"

namespace tideline::sql {

// A table in a FROM list.
struct TableSlots {
  const Table* table = nullptr;
  Slot first = 0;
  std::vector<bool> wanted;
  std::optional<Slot> key;  // Gets the row's key, for a statement that will write or lock the row.
  std::optional<Slot> version;

  // Only a partitioned table has it. It gets the oid of each row's leaf.
  [[nodiscard]] Slot leaf_slot() const { return first + static_cast<Slot>(table->columns.size()); }
};

class TableScan final : public Operator {
 public:
  TableScan(Slots& slots, const TableSlots& source, AccessPath path, ExprPtr filter);

  void open() override;
  bool next() override;
  void close() noexcept override;
  [[nodiscard]] OperatorPtr copy(Copying& copying) const override;

  // For a partitioned table. With the first, while planning, it reads those leaves that its path is a sample
  // of, one after another. With the second it reads just this one, from the next open() on.
  void read_partitions(Pruning pruning) {
    pruner_ = std::make_unique<PartitionPruner>(slots(), std::move(pruning));
  }
  void turn_to(const Table& leaf);
  // What a Taker must read as well: of each of these leaves, that tree from this key on.
  [[nodiscard]] std::span<const Table* const> later_leaves() const { return later_leaves_; }
  [[nodiscard]] TreeId tree_in(const Table& leaf) const;
  [[nodiscard]] ByteView start_of_range() const { return ranges_.from(); }
  [[nodiscard]] const Table& table() const { return decoder_.table(); }

  // Now and then during a long forward scan, asks whether another will read the rest. If so, it ends.
  using Taker = std::function<bool(TreeId tree, txn::KeyRange rest)>;
  void offer_rest_to(Taker taker) { taker_ = std::move(taker); }
  // While planning. The slot will get the bytes of each row's header.
  void give_version_in(Slot slot) { source_.version = slot; }
  // From the next open() on, reads this part of its path. The keys must outlive that call.
  void confine(txn::KeyRange range) { confined_ = range; }
  // Since the last open(). See txn::Cursor.
  [[nodiscard]] bool met_versions_on_disk() const {
    return cursor_ ? cursor_->met_versions_on_disk() : met_versions_on_disk_;
  }

  [[nodiscard]] bool gives_one_row_at_most() const {
    return path_.whole_keys && path_.has_one_range() && (!pruner_ || pruner_->pruning().leaves_one_at_most());
  }
  [[nodiscard]] const AccessPath& path() const { return path_; }
  // The stored row behind the slots, unless the path is index-only.
  [[nodiscard]] txn::Row& row() const { return *row_; }

 private:
  std::optional<Bytes> first_key(txn::KeyRange range);
  [[nodiscard]] txn::Columns used_of_entry() const { return secondary_ ? txn::kAllColumns : decoder_.used(); }
  void open_table();
  bool open_next_leaf();
  bool open_next_range();
  void open_cursor(txn::KeyRange range);
  bool hands_over(ByteView next_key);
  txn::Row* next_entry();
  std::optional<ByteView> next_row_key();
  bool read_row();
  bool read_row_of_entry();
  void read_entries_ahead();

  TableSlots source_;
  AccessPath path_;
  ExprPtr filter_;
  RowDecoder decoder_;
  std::optional<EntryDecoder> entry_decoder_;
  bool secondary_;
  TreeId tree_;
  txn::Fetch row_fetch_;
  txn::Fetch entry_fetch_;

  std::unique_ptr<PartitionPruner> pruner_;
  std::span<const Table* const> later_leaves_;

  Taker taker_;
  std::optional<txn::KeyRange> confined_;
  std::uint32_t entries_read_ = 0;
  bool met_versions_on_disk_ = false;  // By the cursor that has ended.

  KeyRanges ranges_;
  std::unique_ptr<InvertedSearch> search_;  // In their place, for an inverted index.
  bool has_more_ranges_ = false;
  bool key_pending_ = false;
  std::optional<txn::Cursor> cursor_;
  txn::Row entry_;
  // The rows that the next entries of a secondary index point to.
  std::vector<ByteView> keys_ahead_;
  std::optional<txn::Cursor> rows_ahead_;  // Only for several.
  std::size_t next_ahead_ = 0;
  Arena ahead_arena_{memory()};
  txn::Row fetched_;
  txn::Row* row_ = nullptr;
  MemoryCharge cursor_memory_{memory()};
  std::size_t charged_ = 0;  // For large rows.
  Arena arena_{memory()};
};

// Reads a row again that the statement's snapshot has shown.
void read_seen_row(Execution& execution, const Table& table, ByteView key, txn::Fetch fetch, txn::Row& row);
// Frees the buffers of a row that has held a large value, so that a cached plan stays small.
void release_large_buffers(txn::Row& row);

}  // namespace tideline::sql
