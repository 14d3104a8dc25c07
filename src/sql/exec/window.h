// Window functions. Their input must be sorted by the window's keys.
#pragma once

#include "sql/exec/operators.h"

namespace tideline::sql {

// f() OVER (PARTITION BY ... ORDER BY ...)
struct Window {
  // Every frame starts with its partition.
  enum class FrameEnd : std::uint8_t { kThisRow, kLastPeer, kLastRow };

  Slot slot = 0;
  std::vector<SortKey> keys;
  std::size_t partition_keys = 0;  // The first of `keys`.
  ExprPtr aggregate;
  FrameEnd end = FrameEnd::kThisRow;
};

// Only the slots in `kept` are sure to survive it.
[[nodiscard]] OperatorPtr make_window(Slots& slots, OperatorPtr input, Window window, SlotList kept);
// Numbers the rows from 1, and starts again wherever `partition` changes.
[[nodiscard]] OperatorPtr make_row_numbers(Slots& slots, OperatorPtr input, std::vector<SortKey> partition,
                                           Slot number);
// The aggregate that row_number() is, over a frame that ends at this row.
[[nodiscard]] ExprPtr row_count();

}  // namespace tideline::sql
