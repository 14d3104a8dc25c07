// Shares a long scan, with its filters and joins, among helper threads.
#pragma once

#include "sql/exec/scan.h"

namespace tideline::sql {

// Gives the rows of `input` in the same order, though only the slots in `kept`. It runs `input` itself
// at first. If `driver`, the scan that feeds it, turns out to be long, helpers take over the rest.
//
// Helpers read the session's settings, so only an operator that drains this one in a single call may
// use it. A statement that writes gets helpers only once it has written `after_writes` rows.
[[nodiscard]] OperatorPtr make_gather(Slots& slots, OperatorPtr input, TableScan* driver, SlotList kept,
                                      std::uint64_t after_writes = UINT64_MAX);

}  // namespace tideline::sql
