// pg_stat_statements, and the function that resets it.
#pragma once

#include "sql/system/views.h"

namespace tideline::sql {

class FunctionTable;

[[nodiscard]] SystemView pg_stat_statements();
void add_statement_reset(FunctionTable& table);

}  // namespace tideline::sql
