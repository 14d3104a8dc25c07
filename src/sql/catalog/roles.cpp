#include "sql/catalog/roles.h"

#include "sql/catalog/view.h"

namespace tideline::sql {

const std::vector<StoredRole>& predefined_roles() {
  static const std::vector<StoredRole> all = {
      {.oid = kMonitorRole,
       .name = "pg_monitor",
       .groups = {{kReadAllSettingsRole}, {kReadAllStatsRole}, {kStatScanTablesRole}}},
      {kReadAllSettingsRole, "pg_read_all_settings"},
      {kReadAllStatsRole, "pg_read_all_stats"},
      {kStatScanTablesRole, "pg_stat_scan_tables"},
      {kSignalBackendRole, "pg_signal_backend"},
      {kReadAllDataRole, "pg_read_all_data"},
      {kWriteAllDataRole, "pg_write_all_data"}};
  return all;
}

const StoredRole* find_any_role(const Catalog& catalog, Oid oid) {
  const auto found = std::ranges::find(predefined_roles(), oid, &StoredRole::oid);
  return found != predefined_roles().end() ? &*found : catalog.find_role(oid);
}

const StoredRole* find_any_role(const Catalog& catalog, std::string_view name) {
  const auto found = std::ranges::find(predefined_roles(), name, &StoredRole::name);
  return found != predefined_roles().end() ? &*found : catalog.find_role(name);
}

std::vector<Oid> groups_of(const Catalog& catalog, Oid role, bool GroupGrant::* option) {
  std::vector<Oid> reached{role};
  std::set<Oid> seen{role};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    const StoredRole* member = find_any_role(catalog, reached[next]);
    if (member == nullptr) continue;
    const auto first_new = std::ssize(reached);
    for (const GroupGrant& grant : member->groups) {
      if ((option == nullptr || grant.*option) && seen.insert(grant.group).second)
        reached.push_back(grant.group);
    }
    // The order decides in whose name a role grants and revokes. This one is PostgreSQL's.
    std::sort(reached.begin() + first_new, reached.end());
  }
  return reached;
}

void derive_rights(Catalog& catalog) {
  for (const auto& [name, role] : catalog.roles) catalog.roles_by_oid[role.oid] = &role;
  for (auto& [name, role] : catalog.roles) {
    role.inherited = groups_of(catalog, role.oid, &GroupGrant::inherit);
    std::ranges::sort(role.inherited);
    role.reads_all = role.inherits_from(kReadAllDataRole);
    role.writes_all = role.inherits_from(kWriteAllDataRole);
    for (const Oid oid : role.inherited) {
      const StoredRole* group = catalog.find_role(oid);
      if (group != nullptr && group->can_create) role.may_create_in_public = true;
      if (group != nullptr && group->can_create_schemas) role.may_create_schemas = true;
    }
  }
}

bool may_become(const Catalog& catalog, const StoredRole& role, Oid other) {
  return role.superuser || std::ranges::count(groups_of(catalog, role.oid, &GroupGrant::set), other) > 0;
}

Oid find_administrator(const Catalog& catalog, Oid role, Oid group, bool GroupGrant::* option) {
  if (role == group) return 0;
  const auto gives_it = [group](const GroupGrant& grant) { return grant.group == group && grant.admin; };
  for (const Oid oid : groups_of(catalog, role, option)) {
    const StoredRole* each = catalog.find_role(oid);
    if (each != nullptr && std::ranges::any_of(each->groups, gives_it)) return oid;
  }
  return 0;
}

std::set<Oid> roles_named_by(const Object& object) {
  std::set<Oid> named{object.owner};
  for (const auto& [grantee, held] : object.grants) named.insert(grantee);
  for (const auto& [column, grants] : object.column_grants) {
    for (const auto& [grantee, held] : grants) named.insert(grantee);
  }
  return named;
}

std::set<Oid> roles_named_by(const Table& table) {
  std::set<Oid> named = roles_named_by(static_cast<const Object&>(table));
  for (const Policy& policy : table.row_security.policies)
    named.insert(policy.roles.begin(), policy.roles.end());
  return named;
}

Grants usual_grants(DefaultGrants::Kind kind) {
  return kind == DefaultGrants::Kind::kRoutine ? Grants{{kEveryRole, privilege::kExecute}} : Grants();
}

void give_default_grants(const Catalog& catalog, DefaultGrants::Kind kind, Object& object) {
  object.grants = usual_grants(kind);
  const StoredRole* owner = catalog.find_role(object.owner);
  if (owner == nullptr) return;
  for (const DefaultGrants& defaults : owner->default_grants) {
    if (defaults.kind == kind && defaults.schema == 0) object.grants = defaults.grants;
  }
  for (const DefaultGrants& defaults : owner->default_grants) {
    if (defaults.kind != kind || defaults.schema == 0 || defaults.schema != object.schema) continue;
    for (const auto& [grantee, held] : defaults.grants) object.grants[grantee] |= held;
  }
}

bool has_rights_of_0_7(const StoredRole& role) {
  const auto is_old = [](const GroupGrant& grant) {
    return grant == GroupGrant{kReadAllDataRole} || grant == GroupGrant{kWriteAllDataRole};
  };
  return !std::ranges::all_of(role.groups, is_old) || !role.inherits || role.creates_roles ||
         role.bypasses_policies || role.connection_limit != -1 || role.expires ||
         !role.default_grants.empty();
}

bool has_rights_of_0_7(const Table& table) {
  return !table.column_grants.empty() || table.row_security != RowSecurity();
}

bool has_rights_of_0_7(const View& view) {
  return !view.column_grants.empty() || view.security_barrier || view.security_invoker;
}

}  // namespace tideline::sql
