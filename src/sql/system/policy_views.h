// The views and functions of row security.
#pragma once

#include "sql/expr/function.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {

void add_policy_views(std::vector<SystemView>& views);
void add_policy_functions(FunctionTable& table);
// For pg_get_expr(). Nothing unless `listed` is what pg_policy gives for one of the table's conditions.
[[nodiscard]] std::optional<std::string> policy_text(const Table& table, std::string_view listed,
                                                     Environment& environment);

}  // namespace tideline::sql
