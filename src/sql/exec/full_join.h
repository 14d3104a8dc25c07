#pragma once

#include "sql/exec/join.h"

namespace tideline::sql {

// `join` has the left side as its outer one, and `right.all` gives the other. The rest is filled in here.
[[nodiscard]] OperatorPtr make_full_join(Slots& slots, JoinPlan join, Lookup::Plan right);

}  // namespace tideline::sql
