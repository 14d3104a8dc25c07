// ANY and ALL with an operator that is no comparison, such as LIKE.
#pragma once

#include "sql/expr/expr.h"

namespace tideline::sql {

// The arguments of such a call are the left operand, the array, and the operator's call on two kOperands.
inline constexpr std::string_view kForAny = "ANY";
inline constexpr std::string_view kForAll = "ALL";

// `kind` is kAny or kAll.
[[nodiscard]] ExprPtr make_quantified(ExprKind kind, std::vector<ExprPtr> arguments, int location);

}  // namespace tideline::sql
