// Which types convert to which, when, and how.
#pragma once

#include <optional>

#include "sql/expr/expr.h"

namespace tideline::sql {

// Each allows the casts of those before it.
enum class Coercion : std::uint8_t { kImplicit, kAssignment, kExplicit };

struct Cast {
  Coercion needs;
  Converter convert = nullptr;  // Null if the value stays as it is. Never given a NULL.
  Volatility volatility = Volatility::kImmutable;
};

[[nodiscard]] std::optional<Cast> find_cast(TypeId from, TypeId to);
[[nodiscard]] bool can_cast(TypeId from, TypeId to, Coercion coercion);

// The converter of a kCast that is `saturating`.
Value convert_time_saturating(Value value, TypeId from, TypeId to, EvalContext& context);

}  // namespace tideline::sql
