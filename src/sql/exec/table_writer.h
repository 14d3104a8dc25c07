// Writes rows of one table: checks its constraints, and keeps its indexes in step.
#pragma once

#include "sql/catalog/rows.h"
#include "sql/exec/execution.h"
#include "sql/exec/write_batch.h"

namespace tideline::sql {

// Rows are arrays with a value for each column. Whoever holds a row's lock owns its index entries,
// so the row is written first. Any error leaves partial writes for the session to roll back.
class TableWriter {
 public:
  TableWriter(Execution& execution, const Table& table);

  // Tells update() that no other columns change.
  void limit_updates_to(const std::vector<bool>& assigned);

  void insert(const Value* row);
  // Inserts unless one of the unique `arbiters` has the key. Then nothing is written, and it gives that
  // index, with its newest entry in `existing`.
  const Index* insert_unless_taken(const Value* row, std::span<const Index* const> arbiters,
                                   txn::Row& existing);
  // Replaces such an entry by the newest version of its row. False if that row is gone.
  bool follow_entry(const Index& index, txn::Row& existing);
  // Whether two rows have the same key in a secondary index.
  bool collide(const Index& index, const Value* left, const Value* right);

  txn::Outcome update(txn::Row& stored, const Value* before, const Value* after);
  txn::Outcome erase(txn::Row& stored, const Value* before);

  // The same, for a statement that writes many rows: they are only checked now, and written by flush().
  // That is not possible where a unique secondary index or a changed key decides the order of waits.
  [[nodiscard]] bool can_defer_inserts() const;
  [[nodiscard]] bool can_defer_updates() const;
  void defer_insert(const Value* row);
  void defer_update(const txn::Row& stored, const Value* before, const Value* after);
  void defer_erase(const txn::Row& stored, const Value* before);
  [[nodiscard]] bool wants_flush() const { return deferred_->rows.full(); }
  // Calls `redo` for each row that it cannot write plainly. For an update or an erasure, `redo` must
  // read the row again and start over; for an insertion it must call insert_deferred().
  void flush(const WriteBuffer::Fallback& redo);
  void insert_deferred(const txn::BatchWrite& write);
  // After the last flush().
  void finish_deferred();

  void release_buffers() noexcept;

 private:
  struct Deferred {
    WriteBuffer rows;
    DeferredEntries entries;
  };

  Deferred& deferred();
  void prepare(const Value* row, bool with_key);
  void validate(const Value* row);
  void build_entry(IndexEntry& entry, const Index& index, const Value* row, ByteView row_key);
  bool try_insert(const Index* index, const Value* row, txn::Row* existing);
  void replace_entry(const Index& index);
  [[noreturn]] void fail_duplicate(const Index& index, ByteView key) const;
  [[noreturn]] void fail_row(SqlError error, const Value* row) const;

  Execution& execution_;
  txn::Transaction& transaction_;
  const Table& table_;
  std::vector<std::uint16_t> required_columns_;
  std::vector<const Index*> updated_indexes_;
  bool key_may_change_ = true;

  Bytes key_;
  Bytes old_key_;
  Bytes value_;
  IndexEntry entry_;
  IndexEntry old_entry_;
  Arena arena_;
  std::unique_ptr<Deferred> deferred_;
};

// Marks the columns that a secondary index reads.
void mark_indexed_columns(const Index& index, std::vector<bool>& columns);

}  // namespace tideline::sql
