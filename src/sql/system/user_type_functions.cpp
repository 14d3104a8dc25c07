// The functions of enums, domains and the search path.
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

using enum TypeId;

const std::vector<EnumLabel>& labels_of(const Call& call) {
  const TypeId type = call.type_of(0);
  const UserType* found = call.environment().session().find_enum(type);
  if (found == nullptr) throw_unknown_type(type_name(type));
  return found->labels;
}

Value enum_range(const Call& call) {
  const bool bounded = call.args.size() == 2;
  ArrayBuilder ranks;
  for (const EnumLabel& label : labels_of(call)) {
    if (bounded && !call[0].is_null() && label.rank < call.integer(0)) continue;
    if (bounded && !call[1].is_null() && label.rank > call.integer(1)) break;
    ranks.add(Value::integer(label.rank));
  }
  return ranks.finish(call.arena());
}

Value enum_end(const Call& call) {
  const std::vector<EnumLabel>& labels = labels_of(call);
  if (labels.empty()) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "enum {} contains no values",
                   type_name(call.type_of(0), &call.environment()));
  }
  return Value::integer((function_name(call.expr) == "enum_first" ? labels.front() : labels.back()).rank);
}

Value domain_check(const Call& call) {
  const Catalog& catalog = call.environment().session().catalog_of_type(call.oid(1));
  const UserType* domain = find_user_type(catalog, call.oid(1));
  if (domain != nullptr && domain->base.id != call.type_of(0))
    throw SqlError(sqlstate::kDatatypeMismatch, "{} is not a domain over this type", domain->name);
  check_domain(catalog, call.oid(1), call[0], call.context);
  return call[0];
}

Value current_schemas(const Call& call) {
  Runtime& runtime = call.environment().session();
  ArrayBuilder names;
  for (const Oid schema : call[0].is_true() ? runtime.relation_path(runtime.catalog())
                                            : runtime.search_path(runtime.catalog(), false))
    names.add(Value::bytes(schema_name(runtime.catalog(), schema)));
  return names.finish(call.arena());
}

Value current_schema(const Call& call) {
  Runtime& runtime = call.environment().session();
  const std::vector<Oid> path = runtime.search_path(runtime.catalog(), false);
  return path.empty() ? Value() : call.keep(schema_name(runtime.catalog(), path[0]));
}

}  // namespace

void add_user_type_functions(FunctionTable& table) {
  table.add("enum_range", {kAnyEnum}, kAnyArray, enum_range).stable().taking_nulls();
  table.add("enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, enum_range).stable().taking_nulls();
  table.add("enum_first", {kAnyEnum}, kAnyEnum, enum_end).stable().taking_nulls();
  table.add("enum_last", {kAnyEnum}, kAnyEnum, enum_end).stable().taking_nulls();
  table.add(kDomainCheck, {kAnyElement, kOid}, kAnyElement, domain_check).stable().taking_nulls();
  table.add("CURRENT_SCHEMA", {}, kName, current_schema).stable();
  table.add("current_schema", {}, kName, current_schema).stable();
  table
      .add("pg_my_temp_schema", {}, TypeId::kOid,
           [](const Call& call) {
             return Value::integer(call.environment()
                                       .session()
                                       .schema_named(call.environment().catalog(), kTemporarySchemaAlias)
                                       .value_or(0));
           })
      .stable();
  table
      .add("pg_is_other_temp_schema", {TypeId::kOid}, TypeId::kBool,
           [](const Call& call) {
             return Value::boolean(is_temporary_schema(call.environment().catalog(), call.oid(0)) &&
                                   call.oid(0) != call.environment().session().temporary_schema);
           })
      .stable();
  table.add("current_schemas", {kBool}, array_of(kName), current_schemas).stable();
}

}  // namespace tideline::sql
