// Who is a member of which role. Callers hold the lock of all roles.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// Of a GRANT, the values that it names. Of a REVOKE, the options that it takes away, or none for the whole.
struct MembershipOptions {
  std::optional<bool> admin;
  std::optional<bool> inherit;
  std::optional<bool> set;
  const PgQuery__RoleSpec* grantor = nullptr;
};

// Throws 42704, or 0A000 for a role of PostgreSQL that Tideline lacks.
[[nodiscard]] Oid find_group(SchemaChange& change, std::string_view name);
// Having checked that the user may.
void add_member(SchemaChange& change, Oid group, Oid member, const MembershipOptions& options = {});
// For DROP ROLE.
void remove_all_members(SchemaChange& change, Oid group);

}  // namespace tideline::sql
