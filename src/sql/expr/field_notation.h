// PostgreSQL reads `x.f` as `f(x)` if there is no such field, and `n(x)` as `x.n` if there is no such
// function. Tideline does neither. These throw 0A000 where that would have worked, and otherwise return.
#pragma once

#include "sql/expr/binder.h"

namespace tideline::sql {

// For a value of this type that has no field `name`.
void refuse_function_as_field(std::string_view name, TypeId type, Environment& environment, int location);
// For a call that no function matches.
void refuse_field_as_function(std::string_view name, std::span<const ExprPtr> arguments,
                              Environment& environment, int location);

}  // namespace tideline::sql
