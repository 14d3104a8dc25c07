#include "sql/exec/login.h"

#include "sql/exec/runtime.h"
#include "sql/types/time_zone.h"

namespace tideline::sql {

void apply_settings_of(const StoredRole& role, Runtime& session) {
  for (const auto& [name, value] : role.settings) {
    try {
      session.settings.set(name, value, false);
    } catch (const SqlError& error) {
      // Neither may lock a role out: it has left that group, or 0.6.0 stored any text for the other.
      if (name != "role" && name != "pg_stat_statements.track") throw;
      session.warn(error.state, error.message);
    }
  }
}

bool has_expired(const StoredRole& role) {
  return role.expires && role.valid_until < timestamp_of(wall_now());
}

}  // namespace tideline::sql
