#include "sql/system/views.h"

#include "sql/system/view_builder.h"
#include "sql/types/object_names.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr Oid kDefaultCollationOid = 100;
constexpr Oid kCCollationOid = 950;
constexpr Oid kReadAllOid = 6181;
constexpr Oid kWriteAllOid = 6182;

struct Named {
  Oid oid = 0;
  std::string name;
  Oid owner = 0;
};

ViewBuilder<Named> named_view(Oid oid, std::string_view name, std::string_view name_column,
                              ViewBuilder<Named>::Source source) {
  return ViewBuilder<Named>(oid, name, source)
      .column("oid", kOid, &Named::oid)
      .column(name_column, kName, &Named::name);
}

SystemView pg_namespace() {
  const auto schemas = [](const Catalog& catalog, Environment&) {
    return std::vector<Named>{{kCatalogSchemaOid, "pg_catalog", system_owner(catalog)},
                              {kPublicSchemaOid, "public", system_owner(catalog)}};
  };
  return named_view(2615, "pg_namespace", "nspname", schemas).column("nspowner", kOid, &Named::owner).build();
}

SystemView pg_database() {
  const auto current = [](const Catalog& catalog, Environment& environment) {
    return std::vector<Named>{{5, environment.setting("database").value_or(""), system_owner(catalog)}};
  };
  return named_view(1262, "pg_database", "datname", current)
      .column("datdba", kOid, &Named::owner)
      .column("encoding", kInt4, kUtf8Encoding)
      .column("datlocprovider", kChar, 'c')
      .column("datistemplate", kBool, false)
      .column("datallowconn", kBool, true)
      .columns({"datcollate", "datctype"}, kText, "C")
      .columns({"datlocale", "daticulocale", "daticurules"}, kText, Value())
      .column("datacl", array_of(kText), Value())
      .build();
}

SystemView pg_am() {
  const auto methods = [](const Catalog&, Environment&) {
    return std::vector<Named>{{kHeapMethodOid, "heap"}, {kBtreeMethodOid, "btree"}};
  };
  return named_view(2601, "pg_am", "amname", methods)
      .column("amtype", kChar, [](const Named& method) { return method.oid == kHeapMethodOid ? 't' : 'i'; })
      .build();
}

SystemView pg_collation() {
  const auto collations = [](const Catalog&, Environment&) {
    return std::vector<Named>{{kDefaultCollationOid, "default"}, {kCCollationOid, "C"}};
  };
  return named_view(3456, "pg_collation", "collname", collations)
      .column("collnamespace", kOid, kCatalogSchemaOid)
      .build();
}

SystemView pg_type() {
  using R = const TypeInfo&;
  const auto types = [](const Catalog&, Environment&) {
    return std::vector(all_types().begin(), all_types().end());
  };
  const auto oid_of = [](TypeId type) { return type == kUnknown ? 0 : static_cast<Oid>(type); };
  return ViewBuilder<TypeInfo>(1247, "pg_type", types)
      .column("oid", kOid, [](R r) { return static_cast<Oid>(r.id); })
      .column("typname", kName, &TypeInfo::name)
      .column("typnamespace", kOid, kCatalogSchemaOid)
      .column("typlen", kInt2, &TypeInfo::length)
      .column("typtype", kChar, [](R r) { return r.id == kVoid || r.id == kUnknown ? 'p' : 'b'; })
      .column("typcategory", kChar, &TypeInfo::category)
      .column("typispreferred", kBool, &TypeInfo::preferred)
      .column("typisdefined", kBool, true)
      .column("typdelim", kChar, ',')
      .column("typelem", kOid, [oid_of](R r) { return oid_of(r.element); })
      .column("typarray", kOid, [oid_of](R r) { return oid_of(r.array); })
      .column("typinput", kRegproc, [](R r) { return is_array(r.id) ? kArrayInputOid : 0; })
      .column("typnotnull", kBool, false)
      .columns({"typrelid", "typbasetype"}, kOid, 0)
      .column("typtypmod", kInt4, -1)
      .column("typcollation", kOid, [](R r) { return collation_of(r.id); })
      .build();
}

SystemView pg_roles() {
  const auto roles = [](const Catalog& catalog, Environment&) {
    std::vector<StoredRole> all = {{kReadAllOid, "pg_read_all_data"}, {kWriteAllOid, "pg_write_all_data"}};
    for (const auto& [name, role] : catalog.roles) all.push_back(role);
    return all;
  };
  return ViewBuilder<StoredRole>(12000, "pg_roles", roles)
      .column("rolname", kName, &StoredRole::name)
      .column("rolsuper", kBool, &StoredRole::superuser)
      .column("rolinherit", kBool, true)
      .column("rolcreaterole", kBool, &StoredRole::superuser)
      .column("rolcanlogin", kBool, &StoredRole::can_login)
      .columns({"rolcreatedb", "rolreplication", "rolbypassrls"}, kBool, false)
      .column("rolconnlimit", kInt4, -1)
      .column("rolvaliduntil", kTimestampTz, Value())
      .column("oid", kOid, &StoredRole::oid)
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
      .column("admin_option", kBool, false)
      .build();
}

// Clients ask after kinds of object that cannot exist here.
void add_empty_views(std::vector<SystemView>& views) {
  const auto add = [&views](Oid oid, std::string_view name, std::vector<SystemView::Field> fields) {
    views.push_back(
        {oid, name, std::move(fields), [](const Catalog&, Environment&, const SystemView::Emit&) {}});
  };
  add(2611, "pg_inherits",
      {{"inhrelid", kOid}, {"inhparent", kOid}, {"inhseqno", kInt4}, {"inhdetachpending", kBool}});
  add(3350, "pg_partitioned_table", {{"partrelid", kOid}, {"partstrat", kChar}});
  add(3256, "pg_policy",
      {{"oid", kOid},
       {"polname", kName},
       {"polrelid", kOid},
       {"polcmd", kChar},
       {"polpermissive", kBool},
       {"polroles", array_of(kOid)},
       {"polqual", kText},
       {"polwithcheck", kText}});
  add(3381, "pg_statistic_ext",
      {{"oid", kOid},
       {"stxrelid", kOid},
       {"stxname", kName},
       {"stxnamespace", kOid},
       {"stxstattarget", kInt2},
       {"stxkind", array_of(kChar)}});
  add(6104, "pg_publication", {{"oid", kOid}, {"pubname", kName}, {"puballtables", kBool}});
  add(6237, "pg_publication_namespace", {{"oid", kOid}, {"pnpubid", kOid}, {"pnnspid", kOid}});
  add(6106, "pg_publication_rel",
      {{"oid", kOid}, {"prpubid", kOid}, {"prrelid", kOid}, {"prqual", kText}, {"prattrs", array_of(kInt2)}});
}

}  // namespace

Oid collation_of(TypeId type) {
  if (type == kName) return kCCollationOid;
  return info_of(type).category == 'S' ? kDefaultCollationOid : 0;
}

std::span<const SystemView> system_views() {
  static const std::vector<SystemView> views = [] {
    std::vector<SystemView> all;
    for (const auto view :
         {pg_namespace, pg_database, pg_am, pg_collation, pg_type, pg_roles, pg_auth_members})
      all.push_back(view());
    add_relation_views(all);
    add_empty_views(all);
    return all;
  }();
  return views;
}

}  // namespace tideline::sql
