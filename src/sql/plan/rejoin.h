#pragma once

#include "sql/exec/row_locks.h"
#include "sql/plan/from.h"

namespace tideline::sql {

// How a locking query judges a row of `from` again, once a locked table's part of it has changed.
[[nodiscard]] Rejoin plan_rejoin(const QueryScope& scope, const JoinGroup& from);

}  // namespace tideline::sql
