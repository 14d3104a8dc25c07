#pragma once

#include <algorithm>

#include "sql/exec/table_writer.h"

namespace tideline::sql {

struct ColumnAssignment {
  std::uint16_t column;
  ExprPtr value;
};

// The SET list of an UPDATE or a DO UPDATE.
class RowUpdater {
 public:
  RowUpdater(Slots& slots, Slot first, TableWriter& writer, std::size_t columns,
             std::vector<ColumnAssignment> assignments)
      : slots_(slots), first_(first), writer_(writer), assignments_(std::move(assignments)), after_(columns) {
    std::vector<bool> assigned(columns);
    for (const ColumnAssignment& assignment : assignments_) assigned[assignment.column] = true;
    writer_.limit_updates_to(assigned);
  }

  // The slots hold `stored`; on success they hold the new row.
  txn::Outcome update(txn::Row& stored) {
    Value* before = evaluate();
    const txn::Outcome outcome = writer_.update(stored, before, after_.data());
    if (outcome == txn::Outcome::kDone) std::ranges::copy(after_, before);
    return outcome;
  }
  void defer(const txn::Row& stored) { writer_.defer_update(stored, evaluate(), after_.data()); }
  void release_buffers() noexcept { arena_.reset(); }

 private:
  // Sets the new row, and gives the old.
  Value* evaluate() {
    Value* before = slots_.from(first_);
    arena_.reset();
    std::copy_n(before, after_.size(), after_.data());
    for (const auto& [column, value] : assignments_) after_[column] = slots_.evaluate(*value, arena_);
    return before;
  }

  Slots& slots_;
  Slot first_;
  TableWriter& writer_;
  std::vector<ColumnAssignment> assignments_;
  std::vector<Value> after_;
  Arena arena_{slots_.execution.memory()};
};

}  // namespace tideline::sql
