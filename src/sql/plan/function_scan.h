// A function in FROM.
#pragma once

#include "sql/plan/scope.h"

namespace tideline::sql {

// The caller gives its columns the names in its alias.
Relation& add_function_scan(QueryScope& scope, const PgQuery__RangeFunction& item);

}  // namespace tideline::sql
