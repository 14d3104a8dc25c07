// A new primary checks or rebuilds each index that is in doubt: see catalog/index_doubt.h.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

[[nodiscard]] bool has_index_in_doubt(const Catalog& catalog);
// Returns once none is left, or on `stop`.
void settle_old_indexes(Services& services, const std::stop_token& stop);

}  // namespace tideline::sql
