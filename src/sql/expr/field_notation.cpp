#include "sql/expr/field_notation.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/expr/composites.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

// Each function of this name that a single argument may be enough for.
std::vector<Function> signatures_of(std::string_view name, Environment& environment) {
  const std::span<const Function> built_in = FunctionTable::built_in().overloads(name);
  std::vector<Function> signatures(built_in.begin(), built_in.end());
  // Its entry takes the JSON that a call has made of the row.
  if (name == "row_to_json") signatures.push_back({.name = name, .parameters = {TypeId::kRecord}});
  for (const Routine* routine : environment.find_routines("", name)) {
    if (routine == nullptr || routine->is_procedure) continue;
    const std::vector<const RoutineParameter*> parameters = routine->arguments();
    if (parameters.size() == 1 || (parameters.size() > 1 && !parameters[1]->default_text.empty()))
      signatures.push_back({.name = name, .parameters = {parameters[0]->type.type.id}});
  }
  return signatures;
}

}  // namespace

void refuse_function_as_field(std::string_view name, TypeId type, Environment& environment, int location) {
  try {
    (void)choose_overload(name, signatures_of(name, environment), {&type, 1}, location, nullptr);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kUndefinedFunction) return;
  }
  throw unsupported(fmt::format("calling the function {} as a field", name), location);
}

void refuse_field_as_function(std::string_view name, std::span<const ExprPtr> arguments,
                              Environment& environment, int location) {
  if (arguments.size() != 1 || !is_composite(arguments[0]->type.id)) return;
  const auto fields = known_fields(*arguments[0], environment);
  if (fields && std::ranges::count(*fields, name, &CompositeField::name) > 0)
    throw unsupported(fmt::format("calling the field {} as a function", name), location);
}

}  // namespace tideline::sql
