// A subscription's session runs the code of many owners in turn. None may leave anything for the next.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

inline void require_own_session(Runtime& runtime, std::string_view action) {
  if (!runtime.is_replica()) return;
  const StoredRole* user = runtime.latest_catalog()->find_role(runtime.user_oid);
  if (user != nullptr && user->superuser) return;
  throw SqlError(sqlstate::kInsufficientPrivilege, "cannot {} within security-restricted operation", action);
}

}  // namespace tideline::sql
