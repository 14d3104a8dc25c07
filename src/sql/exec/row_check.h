#pragma once

#include <functional>

#include "sql/types/value.h"

namespace tideline::sql {

// Throws unless a table's policies allow the row, which has a value for each column. Empty if none applies.
using RowCheck = std::function<void(const Value* row)>;

}  // namespace tideline::sql
