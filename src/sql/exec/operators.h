// The operators that queries are made of, besides TableScan and joins.
#pragma once

#include <functional>

#include "sql/exec/execution.h"

namespace tideline::sql {

struct Assignment {
  Slot slot;
  ExprPtr value;
};

struct SortKey {
  ExprPtr expr;
  KeyOrder order;
};

// Appends one part for each key. False if any is NULL.
bool append_keys(Slots& slots, std::span<const SortKey> keys, Bytes& out);

// Sources. Each fills the slots from `first` on.
[[nodiscard]] OperatorPtr make_values(Slots& slots, Slot first, std::vector<std::vector<ExprPtr>> rows);
[[nodiscard]] inline OperatorPtr make_single_row(Slots& slots) { return make_values(slots, 0, {{}}); }
[[nodiscard]] OperatorPtr make_query_scan(Slots& slots, Slot first, QueryPtr query);
[[nodiscard]] OperatorPtr make_append(Slots& slots, std::vector<OperatorPtr> inputs);

// These two give `input` itself when `condition` is null. A gate tests it once, when it opens.
[[nodiscard]] OperatorPtr make_filter(Slots& slots, OperatorPtr input, ExprPtr condition);
[[nodiscard]] OperatorPtr make_gate(Slots& slots, OperatorPtr input, ExprPtr condition);
[[nodiscard]] OperatorPtr make_projection(Slots& slots, OperatorPtr input,
                                          std::vector<Assignment> assignments);
// Runs set-returning calls in step, for each input row. In FROM, each runs to its end first.
[[nodiscard]] OperatorPtr make_set_projection(Slots& slots, OperatorPtr input, std::vector<Assignment> calls,
                                              bool is_in_from = false);
// Either bound may be null.
[[nodiscard]] OperatorPtr make_limit(Slots& slots, OperatorPtr input, ExprPtr offset, ExprPtr count);

// Only the slots in `kept` survive it. If the input comes in the order of the first `presorted` keys, a sort
// under a limit reads no further than it must.
[[nodiscard]] OperatorPtr make_sort(Slots& slots, OperatorPtr input, std::vector<SortKey> keys, SlotList kept,
                                    std::size_t presorted = 0);
// One row for each group, with its keys and the results of the aggregates; without keys, exactly one.
// `grouped_input` promises that rows of one group are adjacent.
[[nodiscard]] OperatorPtr make_aggregation(Slots& slots, OperatorPtr input, std::vector<Assignment> keys,
                                           std::vector<Assignment> aggregates, bool grouped_input);

}  // namespace tideline::sql
