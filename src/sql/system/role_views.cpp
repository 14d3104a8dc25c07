// The views of roles, their memberships and their settings.
#include "sql/catalog/roles.h"
#include "sql/exec/runtime.h"
#include "sql/system/definitions.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr Oid kFirstSuperuserOid = 10;  // In PostgreSQL, the grantor of whatever a superuser grants.

std::vector<StoredRole> all_roles(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<StoredRole> all = predefined_roles();
  all.push_back({kDatabaseOwnerOid, "pg_database_owner"});
  for (const auto& [name, role] : catalog.roles) all.push_back(role);
  return all;
}

ViewValue settings_of(const StoredRole& role) {
  ArrayBuilder items;
  for (const auto& [name, value] : role.settings) items.add(Value::bytes(fmt::format("{}={}", name, value)));
  Arena arena;
  return only_if(items.size() > 0, items.finish(arena));
}

ViewValue expiry_of(const StoredRole& role) { return only_if(role.expires, role.valid_until); }

ViewBuilder<StoredRole> role_view(Oid oid, std::string_view name, ViewBuilder<StoredRole>::Source source) {
  return ViewBuilder<StoredRole>(oid, name, source)
      .column("rolname", kName, &StoredRole::name)
      .column("rolsuper", kBool, &StoredRole::superuser)
      .column("rolinherit", kBool, &StoredRole::inherits)
      .column("rolcreaterole", kBool, &StoredRole::creates_roles)
      .column("rolcanlogin", kBool, &StoredRole::can_login)
      .column("rolcreatedb", kBool, false)
      .column("rolreplication", kBool, &StoredRole::replicates)
      .column("rolbypassrls", kBool, &StoredRole::bypasses_policies)
      .column("rolconnlimit", kInt4, &StoredRole::connection_limit)
      .column("rolvaliduntil", kTimestampTz, expiry_of)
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
      .column("usebypassrls", kBool, &StoredRole::bypasses_policies)
      .column("passwd", kText, "********")
      .column("valuntil", kTimestampTz, expiry_of)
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
  using Row = std::pair<Oid, GroupGrant>;
  const auto memberships = [](const Catalog& catalog, Environment& environment) {
    std::vector<Row> all;
    for (const StoredRole& role : all_roles(catalog, environment)) {
      for (const GroupGrant& grant : role.groups) all.emplace_back(role.oid, grant);
    }
    return all;
  };
  return ViewBuilder<Row>(1261, "pg_auth_members", memberships)
      .column("roleid", kOid, [](const Row& r) { return r.second.group; })
      .column("member", kOid, &Row::first)
      .column("grantor", kOid,
              [](const Row& r) { return r.second.grantor != 0 ? r.second.grantor : kFirstSuperuserOid; })
      .column("admin_option", kBool, [](const Row& r) { return r.second.admin; })
      .column("inherit_option", kBool, [](const Row& r) { return r.second.inherit; })
      .column("set_option", kBool, [](const Row& r) { return r.second.set; })
      .build();
}

SystemView pg_default_acl() {
  using Row = std::pair<Oid, const DefaultGrants*>;
  const auto defaults = [](const Catalog& catalog, Environment&) {
    std::vector<Row> all;
    for (const auto& [name, role] : catalog.roles) {
      for (const DefaultGrants& each : role.default_grants) {
        if (each.schema == 0 || !schema_name(catalog, each.schema).empty()) all.emplace_back(role.oid, &each);
      }
    }
    return all;
  };
  const auto list = [](const Row& r, const Reader& reader) {
    using Kind = DefaultGrants::Kind;
    const std::map<Kind, char> letters{
        {Kind::kTable, 'r'}, {Kind::kSequence, 's'}, {Kind::kRoutine, 'F'}, {Kind::kSchema, 'n'}};
    Arena arena;
    return ViewValue(access_list(reader.catalog, r.second->schema != 0 ? 'c' : letters.at(r.second->kind),
                                 r.first, r.second->grants, arena));
  };
  return ViewBuilder<Row>(826, "pg_default_acl", defaults)
      .column("oid", kOid, [](const Row& r) { return r.second->oid; })
      .column("defaclrole", kOid, &Row::first)
      .column("defaclnamespace", kOid, [](const Row& r) { return r.second->schema; })
      .column("defaclobjtype", kChar, [](const Row& r) { return std::to_underlying(r.second->kind); })
      .column("defaclacl", array_of(kText), list)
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
  for (const auto view : {pg_roles, pg_user, pg_authid, pg_auth_members, pg_default_acl, pg_db_role_setting})
    views.push_back(view());
}

}  // namespace tideline::sql
