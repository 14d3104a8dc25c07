// FOR UPDATE and its kin. When a row has changed since the snapshot, all that the query made of it is made
// again from the newest version. As in PostgreSQL, the rows that it was joined to stay those that were read.
#pragma once

#include "sql/exec/operators.h"
#include "sql/exec/scan.h"

namespace tideline::sql {

// A subquery without FROM: one row if the condition holds. Columns of level 1 are slots of its reader.
struct Formula {
  std::vector<ExprPtr> outputs;  // Null where nobody reads one.
  ExprPtr condition;
};

// What must be done again for one group of joined relations.
struct Rejoin {
  struct Step {
    // One of three: a relation that is computed into the slots from `first` on,
    std::optional<Formula> formula;
    Slot first = 0;
    // or the optional side of an outer join, which fills `slots`,
    std::shared_ptr<const Rejoin> optional_side;
    // or a lateral relation, whose row stands only while `slots` keep their values.
    SlotList slots;
  };

  std::vector<Step> steps;  // Each after those that it reads.
  ExprPtr condition;
};

enum class LockWait : std::uint8_t { kWait, kFail, kSkip };

struct LockPlan {
  std::vector<TableSlots> tables;
  txn::RowLock mode{};
  LockWait wait = LockWait::kWait;
  // Set when the input is this scan and nothing more, so that its row need not be read again.
  TableScan* scan = nullptr;
  Rejoin rejoin;
  std::vector<Assignment> computed;  // Outputs that the input has evaluated already.
};

[[nodiscard]] OperatorPtr make_row_locks(Slots& slots, OperatorPtr input, LockPlan plan);

}  // namespace tideline::sql
