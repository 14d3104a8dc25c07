#pragma once

#include <re2/re2.h>

#include <memory>

#include "sql/expr/function.h"
#include "sql/expr/functions/regex_dialect.h"

namespace tideline::sql {

// The call's second argument, for matching its first. Throws 2201B and 0A000.
[[nodiscard]] std::shared_ptr<const RE2> shared_regex(const Call& call, RegexRules rules);

}  // namespace tideline::sql
