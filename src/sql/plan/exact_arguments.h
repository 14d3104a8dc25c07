#pragma once

#include "sql/catalog/view.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {

// A view's query, in which each argument of an overloaded function is cast to its parameter's type. So the
// text picks the same functions when a dump is loaded. `mentions` are by their locations in `query`.
[[nodiscard]] std::string with_exact_arguments(std::string_view query,
                                               const std::map<int, const Mention*>& mentions,
                                               Runtime& runtime);

}  // namespace tideline::sql
