// What a role's definition does to its logins.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

class Runtime;

// Those of ALTER ROLE ... SET.
void apply_settings_of(const StoredRole& role, Runtime& session);
[[nodiscard]] bool has_expired(const StoredRole& role);  // Its password.

}  // namespace tideline::sql
