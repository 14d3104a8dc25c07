// The views of types, and of what else is built in.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/system/view_builder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr Oid kDefaultCollationOid = 100;
constexpr Oid kCCollationOid = 950;
constexpr Oid kFirstOperatorClassOid = 4216;
// The first stands for each type's own order.
constexpr auto kOperatorClasses = std::to_array<std::string_view>(
    {"default_ops", "text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops", "jsonb_path_ops"});

using Named = std::pair<Oid, std::string_view>;
ViewValue system_owner(const Named& /*row*/, const Reader& reader) {
  return listing_of(reader.catalog).system_owner;
}

struct ListedType {
  [[nodiscard]] bool is_domain() const { return user != nullptr && user->is_domain(); }
  [[nodiscard]] char kind() const {
    if (is_domain()) return 'd';
    if (is_enum(info.id)) return 'e';
    if (is_composite(info.id) && info.id != kRecord) return 'c';
    return info.category == 'P' || info.id == kRecord || info.id == kRecordArray || info.id == kUnknown ? 'p'
                                                                                                        : 'b';
  }

  Oid oid;
  std::string name;
  TypeInfo info;                             // For a domain, its base type's.
  const UserType* user = nullptr;            // Also for its array.
  const ListedRelation* relation = nullptr;  // Likewise, of a row type.
};

std::vector<ListedType> list_types(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<ListedType> all;
  for (const TypeInfo& type : all_types())
    all.push_back({static_cast<Oid>(type.id), std::string(type.name), type});
  for (const auto& [oid, relation] : listing_of(catalog).relations) {
    if (!relation.has_row_type()) continue;
    const TypeInfo row = info_of(row_type_of(oid));
    all.push_back({shown_oid(row.id), std::string(relation.name), row, nullptr, &relation});
    all.push_back(
        {shown_oid(row.array), fmt::format("_{}", relation.name), info_of(row.array), nullptr, &relation});
  }
  for (const auto& [oid, type] : catalog.types) {
    if (type->is_composite()) continue;
    all.push_back({oid, type->name, info_of(type->meaning().type.id), type.get()});
    if (!type->is_domain()) all.push_back({oid + 1, "_" + type->name, info_of(TypeId{oid + 1}), type.get()});
  }
  return all;
}

SystemView pg_type() {
  using R = const ListedType&;
  const auto oid_of = [](TypeId type) { return type == kUnknown ? 0 : shown_oid(type); };
  const auto has_default = [](R r) { return r.is_domain() && r.user->default_value; };
  return ViewBuilder<ListedType>(kPgTypeOid, "pg_type", list_types)
      .column("oid", kOid, &ListedType::oid)
      .column("typname", kName, &ListedType::name)
      .column("typnamespace", kOid,
              [](R r) {
                if (r.relation != nullptr) return r.relation->schema;
                return r.user != nullptr ? r.user->schema : kCatalogSchemaOid;
              })
      .column("typowner", kOid,
              [](R r, const Reader& reader) {
                if (r.relation != nullptr) return r.relation->owner;
                return r.user != nullptr ? r.user->owner : listing_of(reader.catalog).system_owner;
              })
      .column("typlen", kInt2, [](R r) { return declared_length(r.info.id); })
      .column("typtype", kChar, &ListedType::kind)
      .column("typcategory", kChar,
              [](R r) { return r.info.id == kRecord || r.info.id == kRecordArray ? 'P' : r.info.category; })
      .column("typispreferred", kBool, [](R r) { return r.user == nullptr && r.info.preferred; })
      .column("typisdefined", kBool, true)
      .column("typdelim", kChar, ',')
      .column("typelem", kOid, [=](R r) { return r.is_domain() ? 0 : oid_of(r.info.element); })
      .column("typarray", kOid, [=](R r) { return r.is_domain() ? 0 : oid_of(r.info.array); })
      .column("typinput", kRegproc,
              [](R r) { return r.name.starts_with('_') && is_array(r.info.id) ? kArrayInputOid : 0; })
      .column("typstorage", kChar, [](R r) { return storage_of(r.info.id); })
      .column("typnotnull", kBool, [](R r) { return r.is_domain() && r.user->not_null.oid != 0; })
      .column("typrelid", kOid, [](R r) { return r.kind() == 'c' ? r.relation->oid : 0; })
      .column("typbasetype", kOid,
              [](R r) {
                if (!r.is_domain()) return Oid{0};
                return r.user->base_domain != 0 ? r.user->base_domain : r.user->base.oid();
              })
      .column("typtypmod", kInt4,
              [](R r) { return r.is_domain() && r.user->base_domain == 0 ? r.user->base.modifier : -1; })
      .column("typndims", kInt4, 0)
      .column("typcollation", kOid, [](R r) { return collation_of(r.info.id); })
      .column("typdefaultbin", kText,
              [=](R r) { return has_default(r) ? ViewValue(r.user->default_value.text) : ViewValue(); })
      .column("typdefault", kText,
              [=](R r, const Reader& reader) {
                return has_default(r)
                           ? ViewValue(expression_text(r.user->default_value, nullptr, {reader.environment}))
                           : ViewValue();
              })
      .column("typacl", array_of(kText), Value())
      .build();
}

SystemView pg_enum() {
  struct Row {
    Oid type;
    const EnumLabel& label;
    double order;
  };
  const auto labels = [](const Catalog& catalog, Environment&) {
    std::vector<Row> all;
    for (const auto& [oid, type] : catalog.types) {
      double order = 0;
      for (const EnumLabel& label : type->labels) all.push_back({oid, label, ++order});
    }
    return all;
  };
  return ViewBuilder<Row>(3501, "pg_enum", labels)
      .column("oid", kOid, [](const Row& r) { return r.label.oid; })
      .column("enumtypid", kOid, &Row::type)
      .column("enumsortorder", kFloat4, [](const Row& r) { return Value::real(r.order); })
      .column("enumlabel", kName, [](const Row& r) { return r.label.text; })
      .build();
}

SystemView pg_am() {
  const auto methods = [](const Catalog&, Environment&) {
    return std::vector<Named>{{kHeapMethodOid, "heap"}, {kBtreeMethodOid, "btree"}, {kGinMethodOid, "gin"}};
  };
  return ViewBuilder<Named>(2601, "pg_am", methods)
      .column("oid", kOid, &Named::first)
      .column("amname", kName, &Named::second)
      .column("amhandler", kRegproc, 0)
      .column("amtype", kChar, [](const Named& method) { return method.first == kHeapMethodOid ? 't' : 'i'; })
      .build();
}

SystemView pg_opclass() {
  const auto classes = [](const Catalog&, Environment&) {
    std::vector<Named> all;
    for (const std::string_view name : kOperatorClasses) all.emplace_back(operator_class_oid(name), name);
    return all;
  };
  return ViewBuilder<Named>(2616, "pg_opclass", classes)
      .column("oid", kOid, &Named::first)
      .column("opcmethod", kOid,
              [](const Named& r) { return r.second == "jsonb_path_ops" ? kGinMethodOid : kBtreeMethodOid; })
      .column("opcname", kName, &Named::second)
      .column("opcnamespace", kOid, kCatalogSchemaOid)
      .column("opcowner", kOid, system_owner)
      .column("opcdefault", kBool, [](const Named& r) { return r.first == kFirstOperatorClassOid; })
      .build();
}

SystemView pg_collation() {
  const auto collations = [](const Catalog&, Environment&) {
    return std::vector<Named>{{kDefaultCollationOid, "default"}, {kCCollationOid, "C"}};
  };
  return ViewBuilder<Named>(3456, "pg_collation", collations)
      .column("oid", kOid, &Named::first)
      .column("collname", kName, &Named::second)
      .column("collnamespace", kOid, kCatalogSchemaOid)
      .column("collowner", kOid, system_owner)
      .column("collisdeterministic", kBool, true)
      .column("collencoding", kInt4, -1)
      .build();
}

}  // namespace

Oid collation_of(Type type) {
  if (type.id == kName || type.collation == Collation::kC) return kCCollationOid;
  return is_collatable(type.id) ? kDefaultCollationOid : 0;
}

char storage_of(TypeId type) {
  if (type == kNumeric) return 'm';
  return info_of(type).length == -1 ? 'x' : 'p';
}

Oid operator_class_oid(std::string_view name) {
  const auto* found = std::ranges::find(kOperatorClasses, name);
  return kFirstOperatorClassOid +
         (found == kOperatorClasses.end() ? 0 : static_cast<Oid>(found - kOperatorClasses.begin()));
}

void add_type_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_type, pg_enum, pg_am, pg_opclass, pg_collation}) views.push_back(view());
}

}  // namespace tideline::sql
