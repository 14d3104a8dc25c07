#include "sql/exec/login.h"

#include "sql/exec/runtime.h"
#include "sql/types/time_zone.h"

namespace tideline::sql {

void apply_settings_of(const StoredRole& role, Runtime& session) {
  for (const auto& [name, value] : role.settings) {
    try {
      session.settings.set(name, value, false);
    } catch (const SqlError& error) {
      if (name != "role") throw;
      session.warn(error.state, error.message);  // Leaving a group must not lock its member out.
    }
  }
}

bool has_expired(const StoredRole& role) {
  return role.expires && role.valid_until < timestamp_of(wall_now());
}

}  // namespace tideline::sql
