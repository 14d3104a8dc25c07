// The views of roles, their memberships and their settings.
#include "sql/exec/runtime.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr Oid kReadAllOid = 6181;
constexpr Oid kWriteAllOid = 6182;
constexpr Oid kFirstSuperuserOid = 10;  // In PostgreSQL, the grantor of whatever a superuser grants.

std::vector<StoredRole> all_roles(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<StoredRole> all = {{kDatabaseOwnerOid, "pg_database_owner"},
                                 {kReadAllOid, "pg_read_all_data"},
                                 {kWriteAllOid, "pg_write_all_data"}};
  for (const auto& [name, role] : catalog.roles) all.push_back(role);
  return all;
}

ViewValue settings_of(const StoredRole& role) {
  ArrayBuilder items;
  for (const auto& [name, value] : role.settings) items.add(Value::bytes(fmt::format("{}={}", name, value)));
  Arena arena;
  return only_if(items.size() > 0, items.finish(arena));
}

ViewBuilder<StoredRole> role_view(Oid oid, std::string_view name, ViewBuilder<StoredRole>::Source source) {
  return ViewBuilder<StoredRole>(oid, name, source)
      .column("rolname", kName, &StoredRole::name)
      .column("rolsuper", kBool, &StoredRole::superuser)
      .column("rolinherit", kBool, true)
      .column("rolcreaterole", kBool, &StoredRole::superuser)
      .column("rolcanlogin", kBool, &StoredRole::can_login)
      .column("rolcreatedb", kBool, false)
      .column("rolreplication", kBool, &StoredRole::replicates)
      .column("rolbypassrls", kBool, false)
      .column("rolconnlimit", kInt4, -1)
      .column("rolvaliduntil", kTimestampTz, Value())
      .column("oid", kOid, &StoredRole::oid);
}

SystemView pg_roles() {
  return role_view(12000, "pg_roles", all_roles).column("rolpassword", kText, "********").build();
}

SystemView pg_user() {
  const auto users = [](const Catalog& catalog, Environment& environment) {
    std::vector<StoredRole> all = all_roles(catalog, environment);
    std::erase_if(all, [](const StoredRole& role) { return !role.can_login; });
    return all;
  };
  return ViewBuilder<StoredRole>(12014, "pg_user", users)
      .column("usename", kName, &StoredRole::name)
      .column("usesysid", kOid, &StoredRole::oid)
      .column("usecreatedb", kBool, false)
      .column("usesuper", kBool, &StoredRole::superuser)
      .column("userepl", kBool, &StoredRole::replicates)
      .column("usebypassrls", kBool, false)
      .column("passwd", kText, "********")
      .column("valuntil", kTimestampTz, Value())
      .column("useconfig", array_of(kText), settings_of)
      .build();
}

SystemView pg_authid() {
  const auto for_superusers = [](const Catalog& catalog, Environment& environment) {
    Runtime& runtime = environment.session();
    if (!runtime.role(*runtime.latest_catalog()).superuser)
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for table pg_authid");
    return all_roles(catalog, environment);
  };
  return role_view(1260, "pg_authid", for_superusers)
      .column("rolpassword", kText,
              [](const StoredRole& role) { return only_if(!role.verifier.empty(), role.verifier); })
      .build();
}

SystemView pg_auth_members() {
  using Membership = std::pair<Oid, Oid>;
  const auto memberships = [](const Catalog& catalog, Environment&) {
    std::vector<Membership> all;
    for (const auto& [name, role] : catalog.roles) {
      if (role.reads_all) all.emplace_back(kReadAllOid, role.oid);
      if (role.writes_all) all.emplace_back(kWriteAllOid, role.oid);
    }
    return all;
  };
  return ViewBuilder<Membership>(1261, "pg_auth_members", memberships)
      .column("roleid", kOid, &Membership::first)
      .column("member", kOid, &Membership::second)
      .column("grantor", kOid, kFirstSuperuserOid)
      .column("admin_option", kBool, false)
      .columns({"inherit_option", "set_option"}, kBool, true)
      .build();
}

SystemView pg_db_role_setting() {
  const auto with_settings = [](const Catalog& catalog, Environment& environment) {
    std::vector<StoredRole> all = all_roles(catalog, environment);
    std::erase_if(all, [](const StoredRole& role) { return role.settings.empty(); });
    return all;
  };
  return ViewBuilder<StoredRole>(2964, "pg_db_role_setting", with_settings)
      .column("setdatabase", kOid, 0)
      .column("setrole", kOid, &StoredRole::oid)
      .column("setconfig", array_of(kText), settings_of)
      .build();
}

}  // namespace

void add_role_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_roles, pg_user, pg_authid, pg_auth_members, pg_db_role_setting})
    views.push_back(view());
}

}  // namespace tideline::sql
