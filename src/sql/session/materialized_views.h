// Filling materialized views. Both give the tag.
#pragma once

#include "sql/exec/runtime.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

std::string create_materialized_view(Runtime& runtime, const PgQuery__CreateTableAsStmt& statement);
std::string refresh_materialized_view(Runtime& runtime, const PgQuery__RefreshMatViewStmt& statement);

}  // namespace tideline::sql
