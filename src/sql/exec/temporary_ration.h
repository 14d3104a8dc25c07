// Temporary tables are logged and replicated like any others. So a role that has been granted nothing
// may put only so much into them each minute, in all its sessions together.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

// Or to create. Temporary objects do not count.
[[nodiscard]] bool has_some_right_to_write(const Runtime& runtime, const Catalog& in);
[[nodiscard]] bool is_rationed(const Runtime& runtime, const Catalog& in);
[[nodiscard]] bool is_rationed(const Runtime& runtime, const Catalog& in, const Table& table);
// Before a row, an entry or a definition is written. Throws 42501.
void draw_ration(Runtime& runtime, std::size_t bytes);

}  // namespace tideline::sql
