#include "sql/catalog/routine.h"

#include "sql/catalog/namespaces.h"
#include "sql/catalog/view.h"

namespace tideline::sql {

std::vector<const RoutineParameter*> Routine::arguments() const {
  std::vector<const RoutineParameter*> all;
  for (const RoutineParameter& parameter : parameters) {
    if (is_procedure || parameter.is_input()) all.push_back(&parameter);
  }
  return all;
}

std::vector<Oid> Routine::signature() const {
  std::vector<Oid> types;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) types.push_back(parameter.type.oid());
  }
  return types;
}

std::vector<CompositeField> Routine::outputs() const {
  std::vector<CompositeField> all;
  for (const RoutineParameter& parameter : parameters) {
    if (!parameter.is_output()) continue;
    std::string heading = parameter.name.empty() ? fmt::format("column{}", all.size() + 1) : parameter.name;
    all.push_back({std::move(heading), parameter.type.type, parameter.type.domain});
  }
  return all;
}

const Routine* find_routine(const Catalog& catalog, Oid oid) {
  const auto found = catalog.routines.find(oid);
  return found == catalog.routines.end() ? nullptr : found->second.get();
}

const Routine& require_routine(const Catalog& catalog, Oid oid) {
  if (const Routine* routine = find_routine(catalog, oid)) return *routine;
  throw SqlError(sqlstate::kUndefinedFunction, "function with OID {} does not exist", oid);
}

std::string signature_text(std::span<const Oid> types, const FormatContext& names) {
  std::string list;
  for (const Oid type : types) list += (list.empty() ? "" : ",") + object_name(TypeId::kRegtype, type, names);
  return "(" + list + ")";
}

std::set<Oid> types_used_by(const Routine& routine) {
  std::set<Oid> used(routine.needs.begin(), routine.needs.end());
  add_definer_of(routine.result, used);
  for (const RoutineParameter& parameter : routine.parameters) add_definer_of(parameter.type, used);
  return used;
}

std::optional<std::vector<CompositeField>> fields_of_row(const Catalog& catalog, TypeId type) {
  const Oid definer = definer_of_row(type);
  std::vector<CompositeField> all;
  if (const Table* table = catalog.find_table(definer)) {
    for (const Column& column : table->columns) all.push_back({column.name, column.type, column.domain});
    return all;
  }
  if (const View* view = find_view(catalog, definer)) {
    for (const ViewColumn& column : view->columns) all.push_back({column.name, column.type});
    return all;
  }
  const UserType* own = find_user_type(catalog, definer);
  if (own == nullptr || !own->is_composite()) return std::nullopt;
  return own->attributes;
}

}  // namespace tideline::sql
