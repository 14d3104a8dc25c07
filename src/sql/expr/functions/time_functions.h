#pragma once

#include "sql/expr/function.h"
#include "sql/types/interval.h"

namespace tideline::sql {

// For a call whose first argument is a unit that its second does not have.
[[noreturn]] void refuse_unit(const Call& call);

}  // namespace tideline::sql
