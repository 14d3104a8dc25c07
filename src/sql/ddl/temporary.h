// The ends of temporary objects: see S23 in ../README.md.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

// ON COMMIT DROP and DELETE ROWS.
void apply_on_commit(Runtime& runtime);
// DISCARD TEMP.
void drop_temporary_objects(Runtime& runtime);
// For a primary. Drops those of sessions that have gone, until the stop.
void drop_abandoned_schemas(Services& services, const std::stop_token& stop);

}  // namespace tideline::sql
