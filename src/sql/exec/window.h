// Window functions. Their input must be sorted by the window's keys.
#pragma once

#include "sql/exec/operators.h"

namespace tideline::sql {

// f() OVER (PARTITION BY ... ORDER BY ...)
struct Window {
  // Of an aggregate whose frame starts with its partition. kOther is for all else: see `start` and `finish`.
  enum class FrameEnd : std::uint8_t { kThisRow, kLastPeer, kLastRow, kOther };
  struct Bound {
    enum class Kind : std::uint8_t { kUnbounded, kPeers, kPreceding, kFollowing };

    Kind kind = Kind::kUnbounded;
    ExprPtr offset;  // Null for the current row.
    ExprPtr limit;   // For RANGE: the `measure` at this end, from a row's key and the offset as two columns.
  };
  enum class Unit : std::uint8_t { kRows, kGroups, kRange };  // Of offsets.
  enum class Exclusion : std::uint8_t { kNone, kCurrentRow, kGroup, kTies };

  Slot slot = 0;
  std::vector<SortKey> keys;
  std::size_t partition_keys = 0;  // The first of `keys`.
  ExprPtr aggregate;
  FrameEnd end = FrameEnd::kThisRow;
  Bound start;
  Bound finish;
  Unit unit = Unit::kRows;
  Exclusion exclusion = Exclusion::kNone;
  ExprPtr measure;  // If a bound has a `limit`: the last key, as a column, in the type of that.
};

// Only the slots in `kept` are sure to survive it.
[[nodiscard]] OperatorPtr make_window(Slots& slots, OperatorPtr input, Window window, SlotList kept);
[[nodiscard]] OperatorPtr make_partition_window(Slots& slots, OperatorPtr input, Window window,
                                                SlotList kept);  // For kOther.
// Numbers the rows from 1, and starts again wherever `partition` changes.
[[nodiscard]] OperatorPtr make_row_numbers(Slots& slots, OperatorPtr input, std::vector<SortKey> partition,
                                           Slot number);
// The aggregate that row_number() is, over a frame that ends at this row.
[[nodiscard]] ExprPtr row_count();

}  // namespace tideline::sql
