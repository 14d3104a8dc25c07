// Calls of the functions and procedures that users define, and the names of their variables.
#include <fmt/ranges.h>

#include <algorithm>
#include "sql/catalog/partitions.h"
#include "sql/catalog/polymorphism.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/stored_expressions.h"
#include "sql/expr/field_notation.h"
#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"
#include "sql/expr/user_aggregates.h"
#include "sql/parser/nodes.h"
#include "sql/routine/calls.h"

namespace tideline::sql {
namespace {

// One way to read a call.
struct Candidate {
  const Routine* routine = nullptr;  // Null for a built-in function.
  std::vector<std::size_t> places;   // For each argument, among Routine::arguments().
  bool spreads = false;              // The last arguments are the elements of a VARIADIC array.
  bool ambiguous = false;
  bool has_domain_twin = false;  // A value has only its base type, so it cannot tell the two apart.
};

std::vector<std::string_view> argument_names(const PgQuery__FuncCall& call) {
  std::vector<std::string_view> names;
  for (const Node* written : NODES(call, args)) {
    const std::string_view name = NODE_IS(*written, NAMED_ARG_EXPR) ? written->named_arg_expr->name : "";
    if (name.empty() && !names.empty() && !names.back().empty())
      throw SqlError(sqlstate::kSyntaxError, "positional argument cannot follow named argument");
    if (!name.empty() && std::ranges::count(names, name) > 0)
      throw SqlError(sqlstate::kSyntaxError, "argument name \"{}\" used more than once", name);
    names.push_back(name);
  }
  return names;
}

// Those with the call's name, each with the types that it wants in the places of the call's arguments.
class Overloads {
 public:
  Overloads(const PgQuery__FuncCall& call, std::span<const Routine* const> routines)
      : name_(NODES(call, funcname).back()->string->sval),
        names_(argument_names(call)),
        passes_array_(call.func_variadic != 0) {
    for (const Routine* routine : routines) routine != nullptr ? add(*routine) : add_built_in(false);
    add_built_in(true);
  }

  // In the order of the search path.
  void add(const Routine& routine) {
    const std::vector<const RoutineParameter*> parameters = routine.arguments();
    const bool variadic = !parameters.empty() && parameters.back()->mode == ParameterMode::kVariadic;
    if (variadic && has_names() && !passes_array_) return;
    Candidate candidate{.routine = &routine,
                        .spreads = variadic && !passes_array_ && names_.size() >= parameters.size()};
    Function signature{.name = name_, .result = routine.result.type.id};
    for (const std::string_view name : names_) {
      std::size_t place = candidate.places.size();
      if (candidate.spreads) place = std::min(place, parameters.size() - 1);
      if (!name.empty())
        place = std::ranges::find(parameters, name, &RoutineParameter::name) - parameters.begin();
      if (place >= parameters.size() || (!name.empty() && std::ranges::count(candidate.places, place) > 0))
        return;
      const TypeId type = parameters[place]->type.type.id;
      const bool is_element = candidate.spreads && place + 1 == parameters.size();
      signature.parameters.push_back(is_element ? info_of(type).element : type);
      candidate.places.push_back(place);
    }
    for (std::size_t place = 0; place < parameters.size(); ++place) {
      if (parameters[place]->default_text.empty() && std::ranges::count(candidate.places, place) == 0) return;
    }
    offer(std::move(signature), std::move(candidate));
  }

  void add_built_in(bool of_extensions) {
    for (const Function& function : FunctionTable::built_in().overloads(name_)) {
      if (function.extension.empty() != of_extensions && !passes_array_ &&
          (!has_names() || !function.parameter_names.empty()))
        offer(function, {});
    }
  }

  [[nodiscard]] const Candidate& choose(std::span<const ExprPtr> args, int location,
                                        Environment& names) const {
    std::vector<TypeId> given;
    std::vector<TypeId> types;
    for (const ExprPtr& arg : args)
      types.push_back(type_to_match(given.emplace_back(arg->type.id), types.size(), names.catalog()));
    if (types != given && has_match(given)) types = given;
    if (types.size() == 1 && is_composite(types[0]) && !has_match(types))
      refuse_field_as_function(name_, args, names, location);
    const Candidate& chosen =
        candidates_[&choose_overload(name_, signatures_, types, location, &names) - signatures_.data()];
    if (chosen.ambiguous && chosen.has_domain_twin)
      throw unsupported("choosing between overloads that differ only by a domain", location);
    if (chosen.ambiguous) throw no_single_match(name_, types, true, &names).at(location);
    return chosen;
  }

 private:
  [[nodiscard]] bool has_match(const std::vector<TypeId>& types) const try {
    (void)choose_overload(name_, signatures_, types, -1, nullptr);
    return true;
  } catch (const SqlError&) {
    return false;
  }

  // Failing a match, a partition's row passes for that of the nearest table above it that an overload takes.
  [[nodiscard]] TypeId type_to_match(TypeId given, std::size_t place, const Catalog& catalog) const {
    TypeId nearest = given;
    for (const Function& signature : signatures_) {
      if (place >= signature.parameters.size()) continue;
      const TypeId wanted = signature.parameters[place];
      if (wanted == given) return given;
      if (is_row_of_partition(catalog, given, wanted) &&
          (nearest == given || is_row_of_partition(catalog, wanted, nearest)))
        nearest = wanted;
    }
    return nearest;
  }

  [[nodiscard]] bool has_names() const { return !names_.empty() && !names_.back().empty(); }

  // Of two that want the same types, the one in the earlier schema wins, and then the one that is not
  // VARIADIC.
  void offer(Function signature, Candidate candidate) {
    const auto same = std::ranges::find(signatures_, signature.parameters, &Function::parameters);
    if (same == signatures_.end()) {
      signatures_.push_back(std::move(signature));
      candidates_.push_back(std::move(candidate));
      return;
    }
    Candidate& earlier = candidates_[same - signatures_.begin()];
    if (earlier.routine == nullptr || candidate.routine == nullptr ||
        earlier.routine->schema != candidate.routine->schema)
      return;
    if (earlier.spreads == candidate.spreads) {
      earlier.ambiguous = true;
      earlier.has_domain_twin =
          !std::ranges::equal(earlier.places, candidate.places, [&](auto one, auto other) {
            return earlier.routine->arguments()[one]->type.domain ==
                   candidate.routine->arguments()[other]->type.domain;
          });
    } else if (earlier.spreads) {
      earlier = std::move(candidate);
    }
  }

  std::string_view name_;
  std::vector<std::string_view> names_;
  bool passes_array_;
  std::vector<Function> signatures_;
  std::vector<Candidate> candidates_;
};

// One for each of Routine::arguments().
std::vector<ExprPtr> place_arguments(ExprBinder& binder, const Candidate& chosen,
                                     std::span<const ExprPtr> given, const Catalog& catalog) {
  const std::vector<const RoutineParameter*> parameters = chosen.routine->arguments();
  std::vector<ExprPtr> args(parameters.size());
  std::vector<ExprPtr> elements;
  for (std::size_t i = 0; i < given.size(); ++i) {
    const std::size_t place = chosen.places[i];
    const Type type = parameters[place]->type.type;
    if (chosen.spreads && place + 1 == args.size()) {
      elements.push_back(binder.coerce(given[i], info_of(type.id).element));
    } else {
      args[place] = binder.coerce(given[i], type);
    }
  }
  if (chosen.spreads)
    args.back() =
        finish({.kind = ExprKind::kArray, .type = parameters.back()->type.type, .args = std::move(elements)});
  for (std::size_t i = 0; i < args.size(); ++i) {
    const Type type = parameters[i]->type.type;
    if (!args[i]) args[i] = binder.coerce(bind_stored(parameters[i]->default_text, type.id, catalog), type);
  }
  return args;
}

// The routine as this call has it.
Routine instance_for(const Candidate& chosen, std::span<const ExprPtr> given, const FormatContext& names) {
  const Routine& routine = *chosen.routine;
  const std::vector<const RoutineParameter*> parameters = routine.arguments();
  std::vector<TypeId> declared;
  std::vector<TypeId> types;
  for (const std::size_t place : chosen.places) {
    const TypeId type = parameters[place]->type.type.id;
    declared.push_back(chosen.spreads && place + 1 == parameters.size() ? info_of(type).element : type);
    types.push_back(given[types.size()]->type.id);
  }
  const std::optional<TypeId> settled = settle_polymorphic(declared, types);
  if (!settled) throw no_single_match(routine.name, types, false, &names);
  return instance_of(routine, *settled);
}

Expr call_of(ExprBinder& binder, Candidate chosen, std::span<const ExprPtr> given, Environment& environment) {
  std::optional<Routine> instance;
  if (is_polymorphic(*chosen.routine))
    chosen.routine = &instance.emplace(instance_for(chosen, given, environment));
  const Routine& routine = *chosen.routine;
  std::vector<ExprPtr> args = place_arguments(binder, chosen, given, environment.catalog());
  if (routine.is_aggregate()) return accumulation_of(routine, std::move(args), environment);
  return {.kind = routine.returns_set ? ExprKind::kSetCall : ExprKind::kCall,
          .variadic =
              std::ranges::count(routine.parameters, ParameterMode::kVariadic, &RoutineParameter::mode) > 0,
          .index = routine.oid,
          .type = routine.result.type,
          .args = std::move(args),
          .function = &routine_caller(routine.volatility)};
}

}  // namespace

ExprPtr bind_user_window(ExprBinder& binder, Scope& scope, const PgQuery__FuncCall& call,
                         std::span<const ExprPtr> arguments, Environment& environment) {
  const std::vector<const Routine*> routines = NodeBinder(binder).routines_meant(call);
  if (routines.empty()) return nullptr;
  const Overloads overloads(call, routines);
  const Candidate& chosen = overloads.choose(arguments, call.location, environment);
  if (chosen.routine == nullptr) return nullptr;
  if (!chosen.routine->is_aggregate())
    throw SqlError(sqlstate::kWrongObjectType, "OVER specified, but {} is not an aggregate function",
                   chosen.routine->name);
  if (chosen.routine->aggregate.last)
    throw unsupported("OVER after an aggregate that has a final function", call.location);
  scope.record_routine(call, chosen.routine->oid);
  return finish(call_of(binder, chosen, arguments, environment));
}

ExprPtr bind_callee(const AggregateParts::Callee& callee, std::vector<ExprPtr> arguments,
                    Environment& environment) {
  Scope no_names;
  ParameterTypes no_parameters;
  ExprBinder binder(no_names, no_parameters, environment);
  if (callee.routine == 0) return binder.bind_function(callee.built_in, std::move(arguments));
  Candidate chosen{.routine = &require_routine(environment.catalog(), callee.routine)};
  for (const RoutineParameter* parameter : chosen.routine->arguments()) {
    const TypeId wanted = parameter->type.type.id;
    if (!is_polymorphic(wanted) &&
        !can_cast(arguments[chosen.places.size()]->type.id, wanted, Coercion::kImplicit))
      throw SqlError(sqlstate::kUndefinedFunction, "function {} does not take the aggregate's types",
                     chosen.routine->name);
    chosen.places.push_back(chosen.places.size());
  }
  return finish(call_of(binder, chosen, arguments, environment));
}

ExprPtr NodeBinder::routine_call(const PgQuery__FuncCall& node, std::span<const Routine* const> routines,
                                 bool of_procedure) {
  const std::string_view name = NODES(node, funcname).back()->string->sval;
  Environment& environment = binder_.environment_;
  const Overloads overloads(node, routines);

  std::vector<ExprPtr> given;
  for (const Node* written : NODES(node, args))
    given.push_back(
        binder_.bind(NODE_IS(*written, NAMED_ARG_EXPR) ? *written->named_arg_expr->arg : *written));

  const Candidate& chosen = overloads.choose(given, node.location, environment);
  if (of_procedure != (chosen.routine != nullptr && chosen.routine->is_procedure)) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is {}a procedure", name, of_procedure ? "not " : "")
        .with_hint(of_procedure ? "To call a function, use SELECT." : "To call a procedure, use CALL.")
        .at(node.location);
  }
  if (chosen.routine == nullptr) return built_in_call(node, given);
  if (chosen.routine->is_aggregate()) {
    binder_.scope_.record_routine(node, chosen.routine->oid);
    const ExprPtr state = aggregate(node, call_of(binder_, chosen, given, environment));
    return chosen.routine->aggregate.last ? bind_callee(chosen.routine->aggregate.last, {state}, environment)
                                          : state;
  }
  if (node.agg_star != 0 || node.agg_distinct != 0 || node.agg_filter != nullptr || node.n_agg_order != 0)
    throw SqlError(sqlstate::kWrongObjectType, "{} is not an aggregate function", name).at(node.location);
  const Routine& routine = *chosen.routine;
  if (routine.result.type.id == TypeId::kTrigger)
    throw SqlError(sqlstate::kFeatureNotSupported, "trigger functions can only be called as triggers");
  if (routine.returns_set) binder_.scope_.allow_set_call(node.location);
  binder_.scope_.record_routine(node, routine.oid);
  Expr call = call_of(binder_, chosen, given, environment);
  call.location = node.location;
  return finish(std::move(call));
}

std::vector<const Routine*> NodeBinder::routines_meant(const PgQuery__FuncCall& node) {
  if (const std::optional<Oid> fixed = binder_.scope_.fixed_routine(node.location)) {
    if (*fixed == 0) return {};
    return {&require_routine(binder_.environment_.catalog(), *fixed)};
  }
  const NodeList names = NODES(node, funcname);
  std::vector<const Routine*> found = binder_.environment_.find_routines(
      names.size() > 1 ? names[names.size() - 2]->string->sval : "", names.back()->string->sval);
  if (!found.empty() && names.size() > 2)
    throw unsupported("a name qualified by its database", node.location);
  return found;
}

ExprPtr ExprBinder::bind_procedure_call(const PgQuery__FuncCall& call) {
  for (const Node* written : NODES(call, args)) {
    if (parameters_.stands_for_output(*written))
      parameters_.types[written->param_ref->number - 1] = TypeId::kUnknown;
  }
  NodeBinder binder(*this);
  return binder.routine_call(call, binder.routines_meant(call), true);
}

ExprPtr ExprBinder::bind_variable(const PgQuery__ColumnRef& name) {
  const auto found = parameters_.variables.find(&name);
  if (found == parameters_.variables.end()) return nullptr;
  const TypeId type = parameters_.types[found->second];
  const bool is_missing = type == TypeId::kVoid;
  const auto written = [&] { return fmt::format("{}", fmt::join(names_before_star(name), ".")); };
  if ((parameters_.conflict != NameConflict::kUseVariable || is_missing) && scope_.has_column(name)) {
    if (parameters_.conflict == NameConflict::kUseColumn || is_missing) return nullptr;
    throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", written())
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.");
  }
  if (is_missing) throw SqlError(sqlstate::kUndefinedColumn, "the record has no field \"{}\"", written());
  const VariableLimits limits = parameters_.limits_of(found->second);
  return finish({.kind = ExprKind::kParameter,
                 .index = found->second,
                 .domain = limits.domain,
                 .type = {type, limits.modifier},
                 .location = name.location});
}

bool ParameterTypes::stands_for_output(const PgQuery__Node& argument) const {
  if (!NODE_IS(argument, PARAM_REF) || !variables.empty()) return false;
  const auto index = static_cast<std::size_t>(argument.param_ref->number) - 1;
  return index < types.size() && types[index] == TypeId::kVoid;
}

void ParameterTypes::name_variables(const PgQuery__Node& statement, const VariableUses& named) {
  if (named.uses.empty()) return;
  conflict = named.conflict;
  variable_limits.assign(named.limits.begin(), named.limits.end());
  const auto add_use = [&](const auto* name) {
    const auto use = std::ranges::lower_bound(named.uses, name->location, {}, &VariableUse::location);
    if (use != named.uses.end() && use->location == name->location) variables[name] = use->parameter;
  };
  for_each_node(statement.base, [&](const Node& node) {
    if (NODE_IS(node, COLUMN_REF)) add_use(node.column_ref);
    if (NODE_IS(node, PARAM_REF)) add_use(node.param_ref);
  });
}

}  // namespace tideline::sql
