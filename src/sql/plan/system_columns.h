// The few of PostgreSQL's system columns that applications need.
#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

// Null unless the relation has one of this name.
[[nodiscard]] ExprPtr system_column(const QueryScope& scope, Relation& relation, std::string_view name,
                                    bool is_outer,
                                    const std::function<ExprPtr(std::size_t column)>& reference);

}  // namespace tideline::sql
