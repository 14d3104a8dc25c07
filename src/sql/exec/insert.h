// INSERT and COPY FROM. The operator gives each row as stored, in the table's slots, so RETURNING is an
// ordinary select list. Without `returns_rows` it may give fewer.
#pragma once

#include "sql/exec/row_check.h"
#include "sql/exec/row_updater.h"

namespace tideline::sql {

struct ConflictAction {
  std::vector<const Index*> arbiters;
  bool updates = false;
  std::vector<ColumnAssignment> assignments;
  ExprPtr condition;
  bool on_any_key = false;  // A partition may have more of them.
  RowCheck check_existing;
  RowCheck check_updated;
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
  std::optional<Slot> xmax;  // Gets 0 for a row that was inserted, and 1 for one that was updated.
  RowCheck check;
};

[[nodiscard]] OperatorPtr make_insert(Slots& slots, OperatorPtr input, InsertPlan plan);

}  // namespace tideline::sql
