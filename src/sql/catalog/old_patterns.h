// Releases up to 0.5.0 took two kinds of bound in a regular expression for text: a padded one such as {06},
// and a malformed one such as {1, 2}.
#pragma once

#include "sql/expr/expr.h"

namespace tideline::sql {

[[nodiscard]] bool has_misread_bound(std::string_view pattern);
[[nodiscard]] bool has_misread_bound(const Expr& constant);
// Whether the node matches a pattern that has one, or that comes from a column or the array of ANY.
[[nodiscard]] bool may_have_misread_pattern(const Expr& node);

[[nodiscard]] bool has_malformed_pattern(const Expr& root);
// So that they stay the text that they were when it was stored.
[[nodiscard]] ExprPtr with_malformed_bounds_escaped(const ExprPtr& root);
// The same for both kinds.
[[nodiscard]] bool has_misread_pattern(const Expr& root);
[[nodiscard]] ExprPtr with_misread_bounds_escaped(const ExprPtr& root);

}  // namespace tideline::sql
