// Assigning to an element of an array, or to a field of a row.
#pragma once

#include "sql/expr/binder.h"

namespace tideline::sql {

// `array` may be NULL. It grows to reach the element, with NULLs between.
[[nodiscard]] Value with_element(Value array, Value subscript, Value element, Arena& arena);

// What `whole` becomes when `value` is assigned to the part of it that `steps` lead to, as in SET a[1].b = 2.
[[nodiscard]] ExprPtr with_part(ExprBinder& binder, Environment& environment, const ExprPtr& whole,
                                std::span<PgQuery__Node* const> steps, const ExprPtr& value,
                                std::string_view column);

}  // namespace tideline::sql
