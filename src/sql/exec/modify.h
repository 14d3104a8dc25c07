// The operators that change rows. Each gives a row, in the table's slots, for each one that
// it has acted on, so RETURNING is an ordinary select list. Without `returns_rows` they may give fewer.
#pragma once

#include "sql/exec/operators.h"
#include "sql/exec/row_check.h"
#include "sql/exec/row_updater.h"
#include "sql/exec/scan.h"

namespace tideline::sql {

// The rows that UPDATE or DELETE acts on.
struct Target {
  TableSlots source;
  // Set when the input is this scan and nothing more, so that its row need not be read again.
  TableScan* scan = nullptr;
  // What a row must still satisfy when a concurrent transaction has changed it.
  ExprPtr condition;
  bool returns_rows = true;
  RowCheck check;  // Of each row as it is updated.
};

[[nodiscard]] OperatorPtr make_update(Slots& slots, OperatorPtr input, Target target,
                                      std::vector<ColumnAssignment> assignments);
[[nodiscard]] OperatorPtr make_delete(Slots& slots, OperatorPtr input, Target target);

}  // namespace tideline::sql
