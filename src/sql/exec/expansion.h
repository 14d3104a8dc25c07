#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

// For grouping sets: each row comes once for each set, with NULL for the keys that the set leaves out.
struct Expansion {
  SlotList keys;
  SlotList masked_keys;
  std::vector<std::vector<bool>> sets;  // Whether each has each key.
  Slot set_number = 0;                  // Counts from `first_number`.
  std::int64_t first_number = 1;
  Slot was_empty = 0;  // Whether the input has given no row so far.
};

[[nodiscard]] OperatorPtr make_expansion(Slots& slots, OperatorPtr input, Expansion plan);

}  // namespace tideline::sql
