// Roots, logarithms and powers of finite numerics, to the scales that PostgreSQL chooses. The caller sees to
// it that the result is a real number.
#pragma once

#include "sql/types/numeric.h"

namespace tideline::sql {

[[nodiscard]] Value numeric_sqrt(Value value, std::optional<int> scale, Arena& arena);
[[nodiscard]] Value numeric_exp(Value value, Arena& arena);
[[nodiscard]] Value numeric_ln(Value value, Arena& arena);
[[nodiscard]] Value numeric_log(Value base, Value value, Arena& arena);
[[nodiscard]] Value numeric_power(Value base, Value exponent, Arena& arena);

}  // namespace tideline::sql
