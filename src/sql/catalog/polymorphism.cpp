#include "sql/catalog/polymorphism.h"

#include <algorithm>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

bool is_compatible(TypeId type) { return type == kCompatible || type == kCompatibleArray; }

}  // namespace

std::optional<TypeId> find_polymorphic_type(std::string_view name) {
  for (const TypeInfo& type : all_types()) {
    if (is_polymorphic(type.id) && type.name == name) return type.id;
  }
  return std::nullopt;
}

bool is_polymorphic(const Routine& routine) {
  return std::ranges::any_of(routine.parameters, [](const RoutineParameter& parameter) {
    return parameter.is_input() && is_polymorphic(parameter.type.type.id);
  });
}

void check_polymorphism(const Routine& routine) {
  std::vector<TypeId> types = {routine.result.type.id, routine.aggregate.state.type.id};
  for (const RoutineParameter& parameter : routine.parameters) types.push_back(parameter.type.type.id);
  std::erase_if(types, [](TypeId type) { return !is_polymorphic(type); });
  if (types.empty()) return;
  if (routine.is_procedure) throw unsupported("a polymorphic procedure");
  if (!is_polymorphic(routine))
    throw SqlError(sqlstate::kInvalidFunctionDefinition, "cannot determine result data type");
  if (std::ranges::any_of(types, is_compatible) && !std::ranges::all_of(types, is_compatible))
    throw unsupported("anycompatible and anyelement in one function");
}

std::optional<TypeId> settle_polymorphic(const std::vector<TypeId>& declared, std::span<const TypeId> given) {
  if (std::ranges::any_of(declared, is_compatible))
    return compatible_type({.parameters = declared, .result = kCompatible}, given);
  TypeId settled = TypeId::kUnknown;
  for (std::size_t i = 0; i < given.size(); ++i) {
    if (!is_polymorphic(declared[i]) || given[i] == TypeId::kUnknown) continue;
    const TypeId next = declared[i] == kAnyArray ? info_of(given[i]).element : given[i];
    if (next == TypeId::kUnknown || (settled != TypeId::kUnknown && settled != next)) return std::nullopt;
    settled = next;
  }
  if (settled != TypeId::kUnknown) return settled;
  throw SqlError(sqlstate::kDatatypeMismatch,
                 "could not determine polymorphic type because input has type unknown");
}

TypeId settled_type(const Routine& routine, std::span<const ExprPtr> arguments) {
  std::size_t place = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.is_input()) continue;
    if (const TypeId declared = parameter.type.type.id; is_polymorphic(declared)) {
      const TypeId given = arguments[place]->type.id;
      return is_array(declared) ? info_of(given).element : given;
    }
    ++place;
  }
  return TypeId::kUnknown;
}

Routine instance_of(const Routine& routine, TypeId settled) {
  Routine instance = routine;
  const auto settle = [settled](NamedType& named) {
    if (is_polymorphic(named.type.id)) named = {is_array(named.type.id) ? array_of(settled) : settled};
  };
  for (RoutineParameter& parameter : instance.parameters) settle(parameter.type);
  settle(instance.result);
  settle(instance.aggregate.state);
  return instance;
}

}  // namespace tideline::sql
