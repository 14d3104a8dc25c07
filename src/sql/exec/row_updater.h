#pragma once

#include <algorithm>

#include "sql/exec/target_writers.h"

namespace tideline::sql {

struct ColumnAssignment {
  std::uint16_t column;
  ExprPtr value;
};

// The SET list of an UPDATE or a DO UPDATE.
class RowUpdater {
 public:
  RowUpdater(Slots& slots, Slot first, TargetWriters& writers, std::size_t columns,
             std::vector<ColumnAssignment> assignments)
      : slots_(slots),
        first_(first),
        writers_(writers),
        assignments_(std::move(assignments)),
        after_(columns) {
    std::vector<bool> assigned(columns);
    for (const ColumnAssignment& assignment : assignments_) assigned[assignment.column] = true;
    writers_.limit_updates_to(assigned);
  }

  // The slots hold `stored`; on success they hold the new row.
  txn::Outcome update(txn::Row& stored) {
    Value* before = evaluate();
    const txn::Outcome outcome = writers_.current().writer.update(stored, before, after_.data());
    if (outcome != txn::Outcome::kDone) return outcome;
    std::ranges::copy(after_, before);
    if (writers_.is_partitioned()) before[after_.size()] = Value::integer(writers_.current().table.oid);
    return outcome;
  }
  void defer(const txn::Row& stored) {
    writers_.current().writer.defer_update(stored, evaluate(), after_.data());
  }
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
  TargetWriters& writers_;
  std::vector<ColumnAssignment> assignments_;
  std::vector<Value> after_;
  Arena arena_{slots_.execution.memory()};
};

}  // namespace tideline::sql
