#include "sql/exec/row_locks.h"

#include <algorithm>
#include <deque>

namespace tideline::sql {
namespace {

class RowLocks final : public Operator {
 public:
  RowLocks(Slots& slots, OperatorPtr input, LockPlan plan)
      : Operator(slots, std::move(input)), plan_(std::move(plan)) {
    for (const TableSlots& source : plan_.tables) tables_.emplace_back(source);
  }

  void open() override {
    input_values_.clear();
    input().open();
  }

  bool next() override {
    for (;;) {
      // A join below still uses the values that it gave.
      std::ranges::copy(input_values_, slots().from(0));
      input_values_.clear();
      if (!input().next()) return false;
      if (lock_all() && (input_values_.empty() || evaluate_again())) return true;
    }
  }

  void close() noexcept override {
    for (LockedTable& table : tables_) release_large_buffers(table.row);
    arena_.reset();
    Operator::close();
  }

 private:
  struct LockedTable {
    explicit LockedTable(const TableSlots& of) : source(of), decoder(*of.table, of.wanted) {}

    const TableSlots& source;
    RowDecoder decoder;
    txn::Row row;
  };

  // Puts the newest version of each row into the slots. No row is judged before all are up to date.
  bool lock_all() {
    arena_.reset();
    for (LockedTable& table : tables_) {
      if (table.source.table->is_partitioned()) turn_to_leaf(table);
      txn::Row& row = plan_.scan != nullptr ? plan_.scan->row() : read_input_row(table);
      bool changed = false;
      txn::Outcome outcome{};
      while ((outcome = lock(table.decoder.table(), row)) == txn::Outcome::kChanged) changed = true;
      if (outcome != txn::Outcome::kDone) return false;
      if (!changed) continue;
      if (input_values_.empty()) input_values_.assign(slots().from(0), slots().from(0) + slots().size());
      table.decoder.decode(row, slots().from(table.source.first), arena_);
    }
    return true;
  }

  void turn_to_leaf(LockedTable& table) {
    const Catalog& catalog = *execution().catalog;
    const Table& leaf = *catalog.tables.at(static_cast<Oid>(slots()[table.source.leaf_slot()].as_integer()));
    if (runtime().mode.repeatable()) runtime().require_unchanged(catalog, leaf);
    table.decoder.turn_to(leaf, table.source.wanted);
  }

  txn::Row& read_input_row(LockedTable& table) {
    const ByteView key = slots()[table.source.key.value_or(0)].as_bytes();
    read_seen_row(execution(), table.decoder.table(), key, table.decoder.fetch(), table.row);
    return table.row;
  }

  txn::Outcome lock(const Table& table, txn::Row& row) {
    txn::Transaction& transaction = execution().transaction();
    const txn::Snapshot& snapshot = execution().snapshot;
    if (plan_.wait == LockWait::kWait) return must(transaction.lock(snapshot, table.tree, row, plan_.mode));
    const txn::Outcome outcome = must(transaction.try_lock(snapshot, table.tree, row, plan_.mode));
    if (outcome == txn::Outcome::kHeld && plan_.wait == LockWait::kFail) {
      throw SqlError(sqlstate::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                     table.name);
    }
    return outcome;
  }

  bool evaluate_again() {
    runtime().take_newest_labels();
    if (!still_joins(plan_.rejoin)) return false;
    for (const auto& [slot, value] : plan_.computed) slots()[slot] = slots().evaluate(*value, arena_);
    return true;
  }

  bool still_joins(const Rejoin& group) {
    for (const Rejoin::Step& step : group.steps) {
      if (step.formula) {
        if (!compute(*step.formula, step.first)) return false;
      } else if (!step.optional_side) {
        require_unchanged(step.slots);
      } else if (!still_joins(*step.optional_side)) {
        for (const Slot slot : step.slots) slots()[slot] = {};
      }
    }
    return slots().passes(group.condition);
  }

  bool compute(const Formula& formula, Slot slot) {
    EvalContext inner{&runtime(), &arena_, nullptr, execution().parameters, &slots().context()};
    if (formula.condition && !formula.condition->evaluate(inner).is_true()) return false;
    for (const ExprPtr& output : formula.outputs)
      slots()[slot++] = output ? output->evaluate(inner) : Value();
    return true;
  }

  // Run again, a lateral relation could give any number of rows, and none of them is the one that was read.
  void require_unchanged(const SlotList& inputs) {
    if (std::ranges::all_of(inputs, [&](Slot slot) { return identical(slots()[slot], input_values_[slot]); }))
      return;
    throw SqlError(sqlstate::kSerializationFailure, "could not serialize access due to concurrent update")
        .with_detail("A value that a LATERAL item of FROM reads has changed in a locked row.");
  }

  LockPlan plan_;
  std::deque<LockedTable> tables_;
  std::vector<Value> input_values_;  // Empty unless a row has changed.
  Arena arena_{memory()};
};

}  // namespace

OperatorPtr make_row_locks(Slots& slots, OperatorPtr input, LockPlan plan) {
  return std::make_unique<RowLocks>(slots, std::move(input), std::move(plan));
}

}  // namespace tideline::sql
