// The rows of a subquery that another row is compared with, as in `(a, b) IN (SELECT ...)`.
#pragma once

#include "sql/exec/execution.h"
#include "sql/spill/keyed_store.h"
#include "sql/spill/row_store.h"

namespace tideline::sql {

// All its rows are composite values, whose fields have the operand's representations.
class RowMembers {
 public:
  explicit RowMembers(Execution& execution);

  void reset() noexcept;
  void add(Value row);
  void finish() { keys_.finish(); }
  [[nodiscard]] const RowStore& rows() const { return all_; }

  // `row op ANY (...)`, or else ALL.
  Value compare(Value row, CompareOp op, bool any);

 private:
  // False if a field is NULL.
  bool make_key(Value row);

  Execution& execution_;
  RowStore all_;
  RowStore with_nulls_;
  KeyedStore keys_;  // Of the others.
  Bytes key_;
};

}  // namespace tideline::sql
