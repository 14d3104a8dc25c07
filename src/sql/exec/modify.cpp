#include "sql/exec/modify.h"

#include <algorithm>

#include "sql/exec/changed_rows.h"
#include "sql/exec/gather.h"
#include "sql/exec/table_writer.h"

namespace tideline::sql {
namespace {

using RowOutcome = txn::Outcome;

// Acts on each input row's newest version, as READ COMMITTED requires.
class TargetOperator : public Operator {
 public:
  TargetOperator(Slots& slots, OperatorPtr input, Target target, Trigger::Flags operation)
      : Operator(slots, std::move(input)),
        target_(std::move(target)),
        decoder_(*target_.source.table, target_.source.wanted),
        writers_(execution(), table(), operation) {}

  bool next() override {
    for (;;) {
      // A join below still uses the values that it gave.
      std::ranges::copy(input_values_, values());
      if (!input().next()) return false;
      follow_input();
      if (act_on_newest(target_.scan != nullptr ? target_.scan->row() : read_input_row())) return true;
      if (runtime().is_applying_row() && execution().rows_written > 0) return false;
    }
  }

  void close() noexcept override {
    writers_.release_buffers();
    release_large_buffers(row_);
    Operator::close();
  }

 protected:
  void forget_last_run() { input_values_.clear(); }
  virtual RowOutcome act(txn::Row& row) = 0;
  [[nodiscard]] virtual txn::RowLock lock_mode() const = 0;
  RowOutcome lock(txn::Row& row) {
    return must(execution().transaction().lock(execution().snapshot, table().tree, row, lock_mode()));
  }

  // Turns to the leaf from which the input's row has come.
  void follow_input() {
    if (!writers_.is_partitioned()) return;
    writers_.turn_to(static_cast<Oid>(slots()[target_.source.leaf_slot()].as_integer()));
    turn_to(writers_.current());
  }

  void turn_to(TargetWriters::Leaf& leaf) {
    writers_.turn_to(leaf);
    decoder_.turn_to(leaf.table, target_.source.wanted);
  }

  TargetWriters& writers() { return writers_; }
  [[nodiscard]] TableWriter& writer() const { return writers_.current().writer; }
  [[nodiscard]] const Table& table() const { return decoder_.table(); }
  [[nodiscard]] Slot first_slot() const { return target_.source.first; }
  [[nodiscard]] Value* values() const { return slots().from(first_slot()); }
  [[nodiscard]] const Target& target() const { return target_; }

  // Puts the row that the snapshot has under this key into the slots, and acts on it.
  void act_again(ByteView key) {
    arena_.reset();
    decoder_.decode(read_row(key), values(), arena_);
    if (writers_.is_partitioned()) slots()[target_.source.leaf_slot()] = Value::integer(table().oid);
    act_on_newest(row_);
  }

 private:
  bool act_on_newest(txn::Row& row) {
    return (execution().runs_statements ? act_among_statements(row) : act_until_settled(row)) ==
           RowOutcome::kDone;
  }

  RowOutcome act_until_settled(txn::Row& row) {
    RowOutcome outcome = act(row);
    while (outcome == RowOutcome::kChanged) {
      if (still_qualifies(row)) {
        outcome = act(row);
      } else if (outcome = lock(row); outcome == RowOutcome::kDone) {
        outcome = RowOutcome::kGone;  // As in PostgreSQL, the reason for passing over it must last.
      }
    }
    return outcome;
  }

  RowOutcome act_among_statements(txn::Row& row) {
    const bool may_come_again = target_.scan == nullptr || execution().has_inner_writes;
    const std::size_t name = ChangedRows::name_of(table(), row.key);
    const RowOutcome outcome = act_until_settled(row);
    if (outcome == RowOutcome::kDone && may_come_again) ChangedRows::of(execution()).add(name);
    if (outcome == RowOutcome::kOwnWrite && !ChangedRows::of(execution()).contains(name)) throw overtaken();
    return outcome;
  }

  txn::Row& read_input_row() {
    input_values_.assign(values(), values() + table().columns.size() + (writers_.is_partitioned() ? 1 : 0));
    return read_row(slots()[target_.source.key.value_or(0)].as_bytes());
  }

  txn::Row& read_row(ByteView key) {
    read_seen_row(execution(), table(), key, decoder_.fetch(), row_);
    return row_;
  }

  bool still_qualifies(const txn::Row& row) {
    runtime().take_newest_labels();
    arena_.reset();
    decoder_.decode(row, values(), arena_);
    return slots().passes(target_.condition);
  }

  Target target_;
  RowDecoder decoder_;
  TargetWriters writers_;
  txn::Row row_;
  std::vector<Value> input_values_;
  Arena arena_{memory()};
};

// A batch evaluates all its rows before it writes the first, and some of them twice. That would show in what
// draws from a sequence or takes a lock.
bool has_effects(const Execution& execution, std::span<const ColumnAssignment> assignments = {}) {
  return execution.effects > 0 || std::ranges::any_of(assignments, [](const ColumnAssignment& assignment) {
           return assignment.value->volatility == Volatility::kVolatile;  // Perhaps as a column's default.
         });
}

// UPDATE or DELETE.
class RowChanger : public TargetOperator {
 public:
  using TargetOperator::TargetOperator;

  void open() final {
    forget_last_run();
    writers().begin_statement();
    input().open();
  }

  bool next() final {
    if (change_next()) return true;
    writers().end_statement();
    return false;
  }

 protected:
  [[nodiscard]] virtual bool can_defer() const = 0;
  [[nodiscard]] virtual bool can_defer_row() const { return true; }
  virtual void defer() = 0;

  RowOutcome counted(RowOutcome outcome) {
    if (outcome == RowOutcome::kDone) ++execution().rows_written;
    return outcome;
  }

 private:
  bool change_next() {
    if (runtime().is_applying_row()) return execution().rows_written == 0 && TargetOperator::next();
    if (!execution().may_write_in_batches() || target().returns_rows || target().scan == nullptr ||
        !can_defer()) {
      return TargetOperator::next();
    }
    while (input().next()) {
      if (writers().is_partitioned() && !enter_leaf_of_input()) {
        act_again(Bytes(slots()[target().source.key.value_or(0)].as_bytes()));
        continue;
      }
      if (!can_defer_row()) {
        act_again(Bytes(target().scan->row().key));
        continue;
      }
      defer();
      ++execution().rows_written;
      if (writer().wants_flush()) flush();
      writers().relieve_memory([this] { finish_all(); });
    }
    finish_all();
    return false;
  }

  void finish_all() {
    for (TargetWriters::Leaf* leaf : writers().used()) {
      turn_to(*leaf);
      flush();
      leaf->writer.finish_deferred();
    }
  }

  // False if its rows cannot be written in batches.
  bool enter_leaf_of_input() {
    follow_input();
    if (std::exchange(judged_leaf_, &table()) != &table()) leaf_can_defer_ = can_defer();
    return leaf_can_defer_;
  }

  void flush() {
    writer().flush([this](std::size_t, const txn::BatchWrite& write) {
      --execution().rows_written;
      act_again(write.key);
    });
  }

  const Table* judged_leaf_ = nullptr;
  bool leaf_can_defer_ = false;
};

class Update final : public RowChanger {
 public:
  Update(Slots& slots, OperatorPtr input, Target target, std::vector<ColumnAssignment> assignments)
      : RowChanger(slots, std::move(input), std::move(target), Trigger::kUpdate),
        can_defer_(!has_effects(execution(), assignments)),
        updater_(slots, first_slot(), writers(), table().columns.size(), std::move(assignments)) {
    writers().check_updates_by(this->target().check);
    can_defer_ = can_defer_ && writer().can_defer_updates();
  }

  void close() noexcept override {
    updater_.release_buffers();
    RowChanger::close();
  }

 private:
  RowOutcome act(txn::Row& row) override { return counted(updater_.update(row)); }
  [[nodiscard]] txn::RowLock lock_mode() const override { return writer().update_lock(); }
  [[nodiscard]] bool can_defer() const override {
    return can_defer_ && (table().partition_of == 0 || writer().can_defer_updates());
  }
  // A batch would not check the keys of a child that is written again.
  [[nodiscard]] bool can_defer_row() const override {
    return table().foreign_keys.empty() || !execution().transaction().wrote(target().scan->row().header);
  }
  void defer() override { updater_.defer(target().scan->row()); }

  bool can_defer_;
  RowUpdater updater_;
};

class Delete final : public RowChanger {
 public:
  Delete(Slots& slots, OperatorPtr input, Target target)
      : RowChanger(slots, std::move(input), std::move(target), Trigger::kDelete) {}

 private:
  RowOutcome act(txn::Row& row) override { return counted(writer().erase(row, values())); }
  [[nodiscard]] txn::RowLock lock_mode() const override { return txn::RowLock::kUpdate; }
  [[nodiscard]] bool can_defer() const override { return target().source.version.has_value(); }
  // From the slots, since a helper may have read the row.
  void defer() override {
    const TableSlots& source = target().source;
    const auto version = load<txn::RowHeader>(slots()[source.version.value_or(0)].as_bytes().data());
    writer().defer_erase(slots()[source.key.value_or(0)].as_bytes(), version, values());
  }
};

}  // namespace

OperatorPtr make_update(Slots& slots, OperatorPtr input, Target target,
                        std::vector<ColumnAssignment> assignments) {
  return std::make_unique<Update>(slots, std::move(input), std::move(target), std::move(assignments));
}

OperatorPtr make_delete(Slots& slots, OperatorPtr input, Target target) {
  const auto tables = [&] { return tree_of(*slots.execution.catalog, *target.source.table); };
  const auto can_defer = [&](const Table* table) {
    return TableWriter::can_defer_erasures(slots.execution, *table);
  };
  if (target.scan != nullptr && !target.scan->gives_one_row_at_most() && !target.returns_rows &&
      !has_effects(slots.execution) && std::ranges::all_of(tables(), can_defer)) {
    TableSlots& source = target.source;
    source.version = slots.add();
    target.scan->give_version_in(*source.version);
    SlotList kept = {source.key.value_or(0), *source.version};
    std::vector<bool> indexed(source.wanted.size());
    for (const Table* table : tables()) {
      for (const Index& index : table->secondary_indexes()) mark_indexed_columns(index, indexed);
    }
    if (source.table->is_partitioned()) kept.push_back(source.leaf_slot());
    for (Slot column = 0; column < indexed.size(); ++column) {
      if (indexed[column]) kept.push_back(source.first + column);
    }
    // Only batches can do without the scan's own row.
    input = make_gather(slots, std::move(input), target.scan, std::move(kept), kRowsBeforeBatches);
  }
  return std::make_unique<Delete>(slots, std::move(input), std::move(target));
}

}  // namespace tideline::sql
