// A few expressions count as immutable, as in PostgreSQL, though a setting has a say in them: a float's text
// follows extra_float_digits, and the abbreviation of a time zone may be one of TimeZone's own.
#pragma once

#include "sql/expr/expr.h"

namespace tideline::sql {

// These take an immutable expression. The second asks about the settings of one session.
[[nodiscard]] bool reads_settings(const Expr& root);
[[nodiscard]] bool departs_from_defaults(const Expr& root, const FormatContext& session);
// Whether it has a literal zone that means the session's own, such as 'IST' in Asia/Kolkata.
[[nodiscard]] bool abbreviates_own_zone(const Expr& root, const FormatContext& session);

}  // namespace tideline::sql
