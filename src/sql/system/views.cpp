#include "sql/system/views.h"

#include "sql/system/partition_views.h"
#include "sql/system/policy_views.h"
#include "sql/system/publication_views.h"
#include "sql/system/statement_view.h"
#include "sql/system/subscription_views.h"
#include "sql/system/trigger_views.h"
#include "sql/system/view_builder.h"
#include "sql/types/object_names.h"

namespace tideline::sql {
namespace {

using enum TypeId;

SystemView pg_namespace() {
  return ViewBuilder<Object>(kPgNamespaceOid, "pg_namespace", all_schemas)
      .column("oid", kOid, &Object::oid)
      .column("nspname", kName, &Object::name)
      .column("nspowner", kOid, &Object::owner)
      .column(
          "nspacl", array_of(kText),
          [](const Object& schema, const Reader& reader) { return granted_on(reader.catalog, 'n', &schema); })
      .build();
}

bool is_built_in_locale(const Reader& reader) { return reader.catalog.casing != Casing::kAscii; }

constexpr Oid kDefaultTablespaceOid = 1663;

SystemView pg_tablespace() {
  const auto only = [](const Catalog& catalog, Environment&) {
    return std::vector{Object{
        .oid = kDefaultTablespaceOid, .name = "pg_default", .owner = listing_of(catalog).system_owner}};
  };
  return ViewBuilder<Object>(1213, "pg_tablespace", only)
      .column("oid", kOid, &Object::oid)
      .column("spcname", kName, &Object::name)
      .column("spcowner", kOid, &Object::owner)
      .columns({"spcacl", "spcoptions"}, array_of(kText), Value())
      .build();
}

SystemView pg_database() {
  const auto of_built_in_locale = [](std::string_view text) {
    return [text](const Object&, const Reader& reader) {
      return is_built_in_locale(reader) ? Value::bytes(text) : Value();
    };
  };
  const auto current = [](const Catalog& catalog, Environment& environment) {
    Object database{.name = environment.setting("database").value_or(""),
                    .owner = listing_of(catalog).system_owner};
    for (const auto& [name, role] : catalog.roles) {
      if (role.can_create_schemas) database.grants[role.oid] = privilege::kCreate;
      if (catalog.grants_temporary(role.oid)) database.grants[role.oid] |= privilege::kTemporary;
    }
    if (!catalog.grants_temporary(kEveryRole)) database.grants[kEveryRole] = 0;
    return std::vector{database};
  };
  return ViewBuilder<Object>(1262, "pg_database", current)
      .column("oid", kOid, kDatabaseOid)
      .column("datname", kName, &Object::name)
      .column("datdba", kOid, &Object::owner)
      .column("encoding", kInt4, kUtf8Encoding)
      .column("datlocprovider", kChar,
              [](const Object&, const Reader& reader) { return is_built_in_locale(reader) ? 'b' : 'c'; })
      .column("datistemplate", kBool, false)
      .column("datallowconn", kBool, true)
      .columns({"datfrozenxid", "datminmxid"}, kOid, 0)
      .column("dattablespace", kOid, kDefaultTablespaceOid)
      .column("datconnlimit", kInt4, -1)
      .columns({"datcollate", "datctype"}, kText, "C")
      .column("datlocale", kText, of_built_in_locale("C.UTF-8"))
      .columns({"daticulocale", "daticurules"}, kText, Value())
      .column("datcollversion", kText, of_built_in_locale("1"))
      .column("datacl", array_of(kText),
              [](const Object& database, const Reader& reader) {
                return granted_on(reader.catalog, 'd', &database);
              })
      .build();
}

}  // namespace

std::vector<Object> all_schemas(const Catalog& catalog, Environment& /*environment*/) {
  const auto built_in = [&](Oid oid, Oid owner) {
    return Object{.oid = oid, .name = std::string(schema_name(catalog, oid)), .owner = owner};
  };
  std::vector<Object> all = {built_in(kPublicSchemaOid, kDatabaseOwnerOid)};
  all[0].grants[kEveryRole] = privilege::kUsage;
  for (const auto& [name, role] : catalog.roles) {
    if (role.can_create) all[0].grants[role.oid] = privilege::kCreate;
  }
  for (const Oid oid : {kCatalogSchemaOid, kInformationSchemaOid})
    all.push_back(built_in(oid, listing_of(catalog).system_owner));
  for (const auto& [oid, schema] : catalog.schemas) all.push_back(static_cast<const Object&>(*schema));
  return all;
}

std::span<const SystemView> system_views() {
  static const std::vector<SystemView> views = [] {
    std::vector<SystemView> all;
    for (const auto view : {pg_namespace, pg_database}) all.push_back(view());
    add_role_views(all);
    add_relation_views(all);
    add_type_views(all);
    add_routine_views(all);
    add_publication_views(all);
    add_subscription_views(all);
    add_trigger_views(all);
    add_policy_views(all);
    add_partition_views(all);
    add_dependency_views(all);
    add_session_views(all);
    add_slot_view(all);
    add_views_of_views(all);
    add_activity_view(all);
    add_statistics_views(all);
    all.push_back(pg_stat_statements());
    all.push_back(pg_tablespace());
    add_empty_views(all);
    add_information_schema(all);
    return all;
  }();
  return views;
}

const SystemView* find_system_view(Oid schema, std::string_view name) {
  if (schema != kInformationSchemaOid && (schema != kCatalogSchemaOid || !name.starts_with("pg_")))
    return nullptr;
  const auto found = std::ranges::find_if(
      system_views(), [&](const SystemView& view) { return view.schema == schema && view.name == name; });
  return found == system_views().end() ? nullptr : &*found;
}

}  // namespace tideline::sql
