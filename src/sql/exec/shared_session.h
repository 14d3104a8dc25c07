// A subscription's session runs the code of many owners in turn. None may leave anything for the next.
#pragma once

#include "sql/exec/runtime.h"

namespace tideline::sql {

[[nodiscard]] inline bool acts_as_superuser(Runtime& runtime) {
  const StoredRole* user = runtime.latest_catalog()->find_role(runtime.user_oid());
  return user != nullptr && user->superuser;
}

// After one owner's code. Only a superuser's custom settings stay, for the rest of the transaction.
inline void end_settings_of_owner(Runtime& runtime, const Settings::Mark& mark) {
  if (!runtime.settings.changed_since(mark)) return;
  if (!acts_as_superuser(runtime)) return runtime.settings.roll_back_to(mark);
  if (runtime.trigger_depth == 0) runtime.settings.roll_back_all_but_custom(mark);
}

inline void require_own_session(Runtime& runtime, std::string_view action) {
  if (!runtime.is_replica() || acts_as_superuser(runtime)) return;
  throw SqlError(sqlstate::kInsufficientPrivilege, "cannot {} within security-restricted operation", action);
}

}  // namespace tideline::sql
