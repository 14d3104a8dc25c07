#include "sql/catalog/namespaces.h"

#include <algorithm>
#include <array>

#include "sql/catalog/routine.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr auto kBuiltInSchemas =
    std::to_array<std::pair<Oid, std::string_view>>({{kPublicSchemaOid, "public"},
                                                     {kCatalogSchemaOid, "pg_catalog"},
                                                     {kInformationSchemaOid, "information_schema"}});

}  // namespace

void add_definer_of(const NamedType& type, std::set<Oid>& definers) {
  const Oid oid = type.type.oid();
  if (oid >= kFirstUserOid)
    definers.insert(oid >= kFirstRowType ? definer_of_row(type.type.id) : oid & ~Oid{1});
  if (type.domain != 0) definers.insert(type.domain);
}

const EnumLabel* UserType::find_label(std::string_view text) const {
  const auto found = label_places.find(text);
  return found == label_places.end() ? nullptr : &labels[found->second];
}

const EnumLabel* UserType::find_label(std::int64_t rank) const {
  const auto found = std::ranges::lower_bound(labels, rank, {}, &EnumLabel::rank);
  return found == labels.end() || found->rank != rank ? nullptr : &*found;
}

std::optional<Oid> find_schema(const Catalog& catalog, std::string_view name) {
  for (const auto& [oid, built_in] : kBuiltInSchemas) {
    if (built_in == name) return oid;
  }
  const auto found = catalog.schema_and_type_names.find({kNoSchema, std::string(name)});
  return found == catalog.schema_and_type_names.end() ? std::nullopt : std::optional(found->second);
}

std::string_view schema_name(const Catalog& catalog, Oid schema) {
  for (const auto& [oid, built_in] : kBuiltInSchemas) {
    if (oid == schema) return built_in;
  }
  const auto found = catalog.schemas.find(schema);
  return found == catalog.schemas.end() ? std::string_view() : found->second->name;
}

std::string qualified_name(const Catalog& catalog, Oid schema, std::string_view name) {
  return fmt::format("{}.{}", quote_identifier(schema_name(catalog, schema)), quote_identifier(name));
}

const UserType* find_user_type(const Catalog& catalog, Oid oid) {
  const auto found = catalog.types.find(oid);
  return found == catalog.types.end() ? nullptr : found->second.get();
}

const UserType* find_user_type(const Catalog& catalog, Oid schema, std::string_view name) {
  const auto found = catalog.schema_and_type_names.find({schema, std::string(name)});
  return found == catalog.schema_and_type_names.end() ? nullptr : find_user_type(catalog, found->second);
}

std::optional<NamedType> type_with_oid(const Catalog& catalog, Oid oid) {
  if (const std::optional<TypeId> built_in = find_type(oid)) return NamedType{*built_in};
  if (oid >= kFirstRowType && fields_of_row(catalog, TypeId{oid})) return NamedType{TypeId{oid}};
  if (const UserType* type = find_user_type(catalog, oid)) return type->meaning();
  const UserType* element = find_user_type(catalog, oid - 1);
  if (element == nullptr || element->is_domain()) return std::nullopt;
  const NamedType array{array_of(element->meaning().type.id)};
  return array.oid() == oid ? std::optional(array) : std::nullopt;
}

void check_domain(const Catalog& catalog, Oid domain, Value value, const EvalContext& context) {
  const UserType* own = find_user_type(catalog, domain);
  if (own == nullptr) throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", domain);
  EvalContext of_value{context.environment, context.arena, &value};
  const auto check_from_base = [&](const auto& self, const UserType& type) -> void {
    if (value.is_null() && type.not_null.oid != 0)
      throw SqlError(sqlstate::kNotNullViolation, "domain {} does not allow null values", own->name);
    if (type.base_domain != 0) self(self, *catalog.types.at(type.base_domain));
    for (const Check& check : type.checks) {
      if (!check.condition.folded->evaluate(of_value).is_false()) continue;
      SqlError error(sqlstate::kCheckViolation, R"(value for domain {} violates check constraint "{}")",
                     own->name, check.name);
      error.constraint = check.name;
      throw std::move(error);
    }
  };
  check_from_base(check_from_base, *own);
}

void add_types_used_by(const StoredExpr& expr, std::set<Oid>& types) {
  if (!expr.bound) return;
  (void)any_node(*expr.bound, [&types](const Expr& node) {
    add_definer_of({node.type}, types);
    if (calls_routine(node)) types.insert(node.index);
    if (function_name(node) == kDomainCheck)
      types.insert(static_cast<Oid>(node.args[1]->constant.get().as_integer()));
    return false;
  });
}

std::vector<const StoredExpr*> expressions_of(const Table& table) {
  std::vector<const StoredExpr*> all;
  for (const Column& column : table.columns) all.push_back(&column.default_value);
  for (const KeyPart& part : table.partition_key.parts) all.push_back(&part.expression);
  for (const Check& check : table.checks) all.push_back(&check.condition);
  for (const Membership& membership : table.memberships) all.push_back(&membership.filter);
  for (const Trigger& trigger : table.triggers) all.push_back(&trigger.condition);
  for (const Index& index : table.indexes) {
    all.push_back(&index.predicate);
    for (const KeyPart& part : index.parts) all.push_back(&part.expression);
  }
  std::erase_if(all, [](const StoredExpr* expr) { return !expr->bound; });
  return all;
}

std::set<Oid> types_used_by(const Table& table) {
  std::set<Oid> types;
  for (const Column& column : table.columns) add_definer_of({column.type, column.domain}, types);
  for (const StoredExpr* expr : expressions_of(table)) add_types_used_by(*expr, types);
  for (const Trigger& trigger : table.triggers) types.insert(trigger.function);
  return types;
}

std::set<Oid> types_used_by(const UserType& type) {
  std::set<Oid> types;
  add_definer_of({type.base, type.base_domain}, types);
  for (const CompositeField& field : type.attributes) add_definer_of({field.type, field.domain}, types);
  add_types_used_by(type.default_value, types);
  for (const Check& check : type.checks) add_types_used_by(check.condition, types);
  return types;
}

Table table_of_value(Type type) {
  Table table;
  table.columns.push_back({.name = "value", .type = type});
  return table;
}

}  // namespace tideline::sql
