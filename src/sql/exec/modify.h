// The operators that write or lock rows. Each gives a row, in the table's slots, for each one that
// it has acted on, so RETURNING is an ordinary select list. Without `returns_rows` they may give fewer.
#pragma once

#include "sql/exec/operators.h"
#include "sql/exec/scan.h"

namespace tideline::sql {

// The rows that UPDATE, DELETE or FOR UPDATE acts on.
struct Target {
  TableSlots source;
  // Set when the input is this scan and nothing more, so that its row need not be read again.
  TableScan* scan = nullptr;
  // What a row must still satisfy when a concurrent transaction has changed it.
  ExprPtr condition;
  bool returns_rows = true;
};

struct ColumnAssignment {
  std::uint16_t column;
  ExprPtr value;
};

struct ConflictAction {
  std::vector<const Index*> arbiters;
  bool updates = false;
  std::vector<ColumnAssignment> assignments;
  ExprPtr condition;
};

// Where the rows of an insertion come from, for its errors.
class RowOrigin {
 public:
  virtual ~RowOrigin() = default;
  [[nodiscard]] virtual std::uint64_t line() const = 0;  // Of the row that came last.
  [[nodiscard]] virtual std::string describe(std::uint64_t line) const = 0;
};

struct InsertPlan {
  const Table* table = nullptr;
  Slot first = 0;               // The row as stored, and in DO UPDATE the existing row.
  Slot proposed = 0;            // The row to insert: EXCLUDED. The same as `first` without DO UPDATE.
  std::vector<ExprPtr> values;  // For each column.
  std::optional<ConflictAction> on_conflict;
  bool returns_rows = false;
  const RowOrigin* origin = nullptr;
};

enum class LockWait : std::uint8_t { kWait, kFail, kSkip };

[[nodiscard]] OperatorPtr make_insert(Slots& slots, OperatorPtr input, InsertPlan plan);
[[nodiscard]] OperatorPtr make_update(Slots& slots, OperatorPtr input, Target target,
                                      std::vector<ColumnAssignment> assignments);
[[nodiscard]] OperatorPtr make_delete(Slots& slots, OperatorPtr input, Target target);
[[nodiscard]] OperatorPtr make_row_locks(Slots& slots, OperatorPtr input, Target target, LockWait wait);

}  // namespace tideline::sql
