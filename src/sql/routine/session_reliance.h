// A body's bare names and literals are bound under its caller's settings and role, but all sessions must
// agree on an index's entries. These read the words of the bodies, and so err towards true.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {

// Whether a function that it calls may mean something else in this session than it does in an index.
[[nodiscard]] bool calls_follow_session(Runtime& runtime, const Expr& root);
// Whether the routine that is starting may find other names for another role, on the same search_path:
// through "$user", or for want of USAGE.
[[nodiscard]] bool names_follow_role(Runtime& runtime, const Routine& routine);

}  // namespace tideline::sql
