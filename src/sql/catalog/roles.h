// Which roles belong to which, and what follows from that.
#pragma once

#include <set>

#include "sql/catalog/schema.h"

namespace tideline::sql {

// By PostgreSQL's oids.
inline constexpr Oid kMonitorRole = 3373;
inline constexpr Oid kReadAllSettingsRole = 3374;
inline constexpr Oid kReadAllStatsRole = 3375;
inline constexpr Oid kStatScanTablesRole = 3377;
inline constexpr Oid kSignalBackendRole = 4200;
inline constexpr Oid kReadAllDataRole = 6181;
inline constexpr Oid kWriteAllDataRole = 6182;

// They can have members, but own nothing and are granted nothing.
[[nodiscard]] const std::vector<StoredRole>& predefined_roles();
// A user's role or a predefined one. Null when absent.
[[nodiscard]] const StoredRole* find_any_role(const Catalog& catalog, Oid oid);
[[nodiscard]] const StoredRole* find_any_role(const Catalog& catalog, std::string_view name);

// Fills Catalog::roles_by_oid, and the derived fields of each role.
void derive_rights(Catalog& catalog);

// The role itself, and then its groups from the nearest on. With `option`, only by grants that have it.
[[nodiscard]] std::vector<Oid> groups_of(const Catalog& catalog, Oid role,
                                         bool GroupGrant::* option = nullptr);
[[nodiscard]] bool may_become(const Catalog& catalog, const StoredRole& role, Oid other);  // By SET ROLE.
// The first of groups_of() that has the ADMIN option on `group`, or else 0.
[[nodiscard]] Oid find_administrator(const Catalog& catalog, Oid role, Oid group,
                                     bool GroupGrant::* option = nullptr);

// Its owner, its grantees, and those of its columns and policies.
[[nodiscard]] std::set<Oid> roles_named_by(const Object& object);
[[nodiscard]] std::set<Oid> roles_named_by(const Table& table);

// What is granted on a new object unless its owner has chosen otherwise.
[[nodiscard]] Grants usual_grants(DefaultGrants::Kind kind);
// For a new object, once it has its owner and schema.
void give_default_grants(const Catalog& catalog, DefaultGrants::Kind kind, Object& object);

// Whether a node of release 0.6.0 could not read its record.
[[nodiscard]] bool has_rights_of_0_7(const StoredRole& role);
[[nodiscard]] bool has_rights_of_0_7(const Table& table);
[[nodiscard]] bool has_rights_of_0_7(const View& view);

}  // namespace tideline::sql
