// Writes rows of one table: fires its triggers, checks its constraints, keeps its indexes in step, and tells
// its listeners.
#pragma once

#include "sql/catalog/inverted_entries.h"
#include "sql/catalog/rows.h"
#include "sql/exec/execution.h"
#include "sql/exec/generated_values.h"
#include "sql/exec/row_check.h"
#include "sql/exec/row_notes.h"
#include "sql/exec/triggers.h"
#include "sql/exec/write_batch.h"
#include "sql/exec/written_rows.h"

namespace tideline::sql {

// Rows are arrays with a value for each column. Whoever holds a row's lock owns its index entries,
// so the row is written first. Any error leaves partial writes for the session to roll back.
class TableWriter {
 public:
  using Arbiters = std::span<const Index* const>;

  TableWriter(Execution& execution, const Table& table, Trigger::Flags operations);

  // Tells update() that only a trigger changes other columns.
  void limit_updates_to(std::vector<bool> assigned);
  // It takes over an update that leads out of this partition's bounds. Without one, that fails.
  using Mover = std::function<txn::Outcome(txn::Row& stored, const Value* before, Value* after)>;
  void move_rows_by(Mover mover) { mover_ = std::move(mover); }
  // It is given each updated row that stays in this table, after the triggers. It must outlive this.
  void check_updates_by(const RowCheck& check) { update_check_ = check ? &check : nullptr; }
  // For the rows of a query, in which an outer join gives NULL whatever the domain.
  void take_null_in_domains() { takes_null_in_domains_ = true; }
  [[nodiscard]] bool is_within_bounds(const Value* row);
  // For a row that it may yet update. As in PostgreSQL, it is enough that a key is assigned, whatever the
  // value.
  [[nodiscard]] txn::RowLock update_lock() const { return update_lock_; }
  [[nodiscard]] bool fires_before_row(Trigger::Flags operation) const {
    return triggers_ && triggers_->fires_before_row(operation);
  }

  // Around the rows of each statement or cascade, even if there are none.
  void begin_statement() {
    if (triggers_) triggers_->begin_statement();
  }
  void end_statement() {
    if (triggers_) triggers_->end_statement();
  }

  // Once for each new row, before any of the ways to insert it. Triggers may change it, or leave it out.
  [[nodiscard]] bool admit(Value* row) {
    if (fires_before_row(Trigger::kInsert) && !fire_before_insertion(row)) return false;
    generated_.fill(row);
    return true;
  }
  void insert(const Value* row);
  // Inserts unless one of the unique `arbiters` has the key. Then nothing is written, and `existing`
  // is the newest version of the row that has it.
  bool insert_unless_taken(const Value* row, Arbiters arbiters, txn::Row& existing);
  // Triggers may change `after`. If one cancels the change, these two give kGone.
  txn::Outcome update(txn::Row& stored, const Value* before, Value* after);
  // `moved` is what the row is to become in another partition. report_arrival() must then follow.
  txn::Outcome erase(txn::Row& stored, const Value* before, const Value* moved = nullptr);
  void report_arrival(const Value* before, const Value* stored) {
    for (const auto& listener : listeners_) listener->row_arrived(before, stored);
  }

  // The same, for a statement that writes many rows: they are only checked now, and written by flush().
  // That is not possible where a unique secondary index or a changed key decides the order of waits, nor
  // for updates and erasures that a listener or a trigger needs: some of a batch's are given up and made
  // again.
  [[nodiscard]] bool can_defer_inserts() const;
  [[nodiscard]] bool can_defer_updates() const;
  [[nodiscard]] static bool can_defer_erasures(const Execution& execution, const Table& table);
  void defer_insert(const Value* row);
  void defer_update(const txn::Row& stored, const Value* before, Value* after);
  void defer_erase(ByteView key, const txn::RowHeader& version, const Value* before);
  [[nodiscard]] bool wants_flush() const { return deferred_ && deferred_->rows.full(); }
  // Calls `redo` for each row that it cannot write plainly. For an update or an erasure, `redo` must
  // read the row again and start over; for an insertion it must call insert_deferred().
  void flush(const WriteBuffer::Fallback& redo);
  void insert_deferred(const txn::BatchWrite& write);
  // After the last flush().
  void finish_deferred();

  void release_buffers() noexcept;

 private:
  using Columns = std::span<const std::uint16_t>;

  struct Pending {
    TreeId tree;
    ByteView key;
    ByteView value;
  };
  struct KeyedRow {
    const Value* values = nullptr;
    ByteView key;  // Empty for no row.
  };
  struct Deferred {
    WriteBuffer rows;
    DeferredEntries entries;
  };

  [[nodiscard]] txn::Transaction& transaction() const { return execution_.transaction(); }
  Deferred& deferred();
  // The one place where a changed row is made known. `describe` is not called unless somebody listens.
  void report(const auto& describe) {
    if (triggers_) triggers_->after_row(describe(), TableTriggers::Turn::kBeforeKeys);
    for (const auto& listener : listeners_) listener->row_changed(describe());
    if (triggers_) triggers_->after_row(describe(), TableTriggers::Turn::kAfterKeys);
  }
  void report_insertion(const Value* row) {
    written_.add(RowWrite::kInsert);
    report([&] { return RowChange{.after = row, .key = key_, .kind = RowChange::Kind::kInsert}; });
  }
  void find_affected_indexes(const std::vector<bool>& changed);
  bool fire_before_insertion(Value* row);
  txn::Outcome lock_and_fire(Trigger::Flags operation, txn::Row& stored, const Value* before, Value* after);
  [[nodiscard]] txn::Outcome unless_overtaken(Trigger::Flags operation, txn::Outcome outcome) const;
  void check_domains(const Value* row, Columns of_domains);
  void prepare(const Value* row, Columns of_domains, bool with_key);
  void prepare_insertion(const Value* row);
  [[noreturn]] void fail_bounds(const Value* row) const;
  void validate(const Value* row, Columns of_domains);
  void build_entry(IndexEntry& entry, const Index& index, const Value* row, ByteView row_key);
  void build_old_entry(const Index& index, const Value* row, ByteView row_key);
  void insert_keyless_row();
  bool insert_unless_arbitrated(const Value* row, Arbiters arbiters, txn::Row& existing);
  bool insert_in_order(const Value* row, Arbiters arbiters);
  bool prepare_entry(const Index& index, const Value* row);

  // These act on what is prepared for the index: the row itself for the primary key, or else `entry_`.
  [[nodiscard]] Pending pending(const Index& index) const;
  txn::Insertion try_insert(const Index& index, txn::Row* existing);
  void insert_or_fail(const Index& index);
  // Waits for all who could free the key, and gives the row that then has it.
  bool find_owner(const Index& index, txn::Row& owner);
  void replace_entry(const Index& index, ByteView old_row_key);
  // Calls `write` with `old_entry_` and `entry_` set, for each entry in which the two rows differ.
  void for_each_change(const Index& index, KeyedRow before, KeyedRow after, const auto& write);
  void for_each_inverted_change(const Index& index, KeyedRow before, KeyedRow after,
                                const std::function<void()>& write);
  void insert_inverted(const Value* row);
  void defer_changes(const Index& index, KeyedRow before, KeyedRow after);
  bool erase_entry(const Index& index, ByteView row_key);
  void retract_from_build(const Index& index, ByteView row_key);
  [[noreturn]] void fail_duplicate(const Index& index, ByteView key) const;
  [[noreturn]] void fail_row(SqlError error, const Value* row) const;

  Execution& execution_;
  const Table& table_;
  std::vector<std::uint16_t> required_columns_;
  std::vector<std::uint16_t> domain_columns_;
  std::vector<std::uint16_t> updated_domain_columns_;  // A domain tests a value only when it is assigned.
  CatalogPtr domains_;
  std::vector<const Index*> updated_indexes_;
  std::vector<std::uint16_t> assigned_keys_;  // Columns of unique secondary indexes.
  bool is_rationed_ = false;                  // See temporary_ration.h.
  bool takes_null_in_domains_ = false;
  bool key_may_change_ = true;
  bool may_leave_partition_ = table_.partition_of != 0;
  Mover mover_;
  const RowCheck* update_check_ = nullptr;
  txn::RowLock update_lock_ = txn::RowLock::kUpdate;
  std::unique_ptr<TableTriggers> triggers_;  // Null without any.
  GeneratedValues generated_{execution_, table_};
  GeneratedValues regenerated_{execution_, table_};  // By updates. An upsert needs both at once.
  RowListeners listeners_;
  RowNotes notes_{execution_, table_};
  WrittenRows::Counter written_{execution_.runtime().services.written_rows, *execution_.catalog, table_.oid};

  Bytes key_;
  Bytes old_key_;
  Bytes value_;
  MemoryCharge value_memory_{execution_.memory()};
  IndexEntry entry_;
  IndexEntry old_entry_;
  Terms inverted_keys_{execution_.memory()};
  Terms old_inverted_keys_{execution_.memory()};
  std::vector<const Index*> inverted_indexes_;
  txn::Row found_entry_;
  Arena arena_{execution_.memory()};
  std::unique_ptr<Deferred> deferred_;
};

// Marks the columns that a secondary index reads.
void mark_indexed_columns(const Index& index, std::vector<bool>& columns);
// Marks those whose old values update() and erase() need, whatever the statement does.
void mark_columns_to_write(const Execution& execution, const Table& table, Trigger::Flags operation,
                           std::vector<bool>& columns);
// 27000, for a row that a statement inside the present one has changed.
[[nodiscard]] SqlError overtaken();

}  // namespace tideline::sql
