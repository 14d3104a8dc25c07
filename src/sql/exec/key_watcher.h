// Tells the session's EventQueue of those writes to one table that concern a foreign key.
#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

// A RowListenerSource.
[[nodiscard]] std::unique_ptr<RowListener> watch_foreign_keys(const Execution& execution, const Table& table);

// Whether a key sees no difference: 1.0 is 1.00, and NULL is NULL.
[[nodiscard]] bool same_key_value(TypeId type, Value left, Value right);

}  // namespace tideline::sql
