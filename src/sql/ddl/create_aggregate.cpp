// CREATE AGGREGATE.
#include <algorithm>

#include "sql/catalog/polymorphism.h"
#include "sql/ddl/routines.h"
#include "sql/expr/function.h"
#include "sql/expr/user_aggregates.h"

namespace tideline::sql {
namespace {

using Options = std::map<std::string_view, const PgQuery__DefElem*>;

SqlError bad_definition(std::string_view why) { return {sqlstate::kInvalidFunctionDefinition, "{}", why}; }

const PgQuery__TypeName& name_in(const Options& options, std::string_view option) {
  if (!options.contains(option)) throw bad_definition(fmt::format("aggregate {} must be specified", option));
  const Node* given = options.at(option)->arg;
  if (given == nullptr || !NODE_IS(*given, TYPE_NAME))
    throw unsupported(fmt::format("anything but a name for {}", option));
  return *given->type_name;
}

AggregateParts::Callee find_callee(SchemaChange& change, const PgQuery__TypeName& written,
                                   const std::vector<TypeId>& types) {
  const QualifiedName name(strings_of(NODES(written, names)));
  std::vector<Function> signatures;
  std::vector<AggregateParts::Callee> callees;
  if (name.schema.empty() || name.schema == "pg_catalog") {
    for (const Function& function : FunctionTable::built_in().overloads(name.name)) {
      if (function.name[0] < 'a' || function.is_operator() || function.name == kClockBound) continue;
      signatures.push_back(function);
      callees.push_back({.built_in = name.name});
    }
  }
  for (const Routine* routine : change.runtime.resolve_routines(change.catalog(), name.schema, name.name)) {
    if (routine == nullptr || routine->is_procedure || routine->is_aggregate()) continue;
    Function& signature =
        signatures.emplace_back(Function{.name = routine->name, .result = routine->result.type.id});
    for (const RoutineParameter* parameter : routine->arguments())
      signature.parameters.push_back(parameter->type.type.id);
    callees.push_back({.routine = routine->oid});
  }
  return callees[&choose_overload(name.name, signatures, types, written.location, &change.runtime) -
                 signatures.data()];
}

// The type of its result, with `settled` for what is polymorphic.
TypeId check_calls(Runtime& runtime, const Routine& aggregate, TypeId settled) {
  const Routine instance = instance_of(aggregate, settled);
  const AggregateParts& parts = instance.aggregate;
  const Type state = parts.state.type;
  (void)bind_step(instance, runtime);
  Arena arena(runtime.memory);
  if (parts.has_initial && parts.state == aggregate.aggregate.state)
    (void)parse_text(state, parts.initial, runtime, arena);
  if (!parts.last) return state.id;
  const ExprPtr last = bind_callee(parts.last, {make_column(state, 0)}, runtime);
  if (last->kind != ExprKind::kCall)
    throw SqlError(sqlstate::kDatatypeMismatch, "a final function must return one value");
  return last->type.id;
}

// It is tried with two types, which shows whether the result follows them.
TypeId result_of(Runtime& runtime, const Routine& aggregate) {
  const TypeId result = check_calls(runtime, aggregate, TypeId::kUuid);
  if (result == check_calls(runtime, aggregate, TypeId::kLsn)) return result;
  const auto is_compatible = [](Oid type) {
    return TypeId{type} == kCompatible || TypeId{type} == kCompatibleArray;
  };
  if (std::ranges::any_of(aggregate.signature(), is_compatible))
    return is_array(result) ? kCompatibleArray : kCompatible;
  return is_array(result) ? kAnyArray : kAnyElement;
}

Options options_of(const PgQuery__DefineStmt& statement) {
  constexpr auto kKnown =
      std::to_array<std::string_view>({"sfunc", "stype", "finalfunc", "initcond", "parallel"});
  Options options;
  for (const Node* node : NODES(statement, definition)) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (std::ranges::count(kKnown, option.defname) == 0)
      throw unsupported(fmt::format("the option {} of an aggregate", option.defname), option.location);
    options[option.defname] = &option;
  }
  return options;
}

}  // namespace

void create_aggregate(SchemaChange& change, const Node& node) {
  const PgQuery__DefineStmt& statement = *node.define_stmt;
  Runtime& runtime = change.runtime;
  refuse_other_fields(statement.base, {"kind", "defnames", "args", "definition", "replace"});
  if (!NODE_IS(*statement.args[0], LIST) || statement.args[1]->integer->ival >= 0)
    throw unsupported("an aggregate of * or of an ordered set");
  Routine routine =
      begin_routine(change, NODES(statement, defnames), NODES(*statement.args[0]->list, items), false);
  routine.volatility = Volatility::kImmutable;

  const Options options = options_of(statement);
  AggregateParts& parts = routine.aggregate;
  parts.state = parameter_type(runtime, name_in(options, "stype"));
  if (parts.state.domain != 0) throw unsupported("a domain as an aggregate's state");
  parts.has_initial = options.contains("initcond");
  if (parts.has_initial) parts.initial = option_text(*options.at("initcond"));
  if (options.contains("parallel")) set_parallel_safety(routine, *options.at("parallel"));
  check_polymorphism(routine);

  const Routine instance = instance_of(routine, TypeId::kUuid);
  std::vector<TypeId> types = {instance.aggregate.state.type.id};
  if (options.contains("finalfunc")) parts.last = find_callee(change, name_in(options, "finalfunc"), types);
  for (const RoutineParameter& parameter : instance.parameters) types.push_back(parameter.type.type.id);
  parts.step = find_callee(change, name_in(options, "sfunc"), types);
  routine.result = {result_of(runtime, routine)};

  std::set<Oid> needs = {parts.step.routine, parts.last.routine};
  needs.erase(0);
  add_definer_of(parts.state, needs);
  routine.needs.assign(needs.begin(), needs.end());
  save_new_routine(change, routine, statement.replace != 0);
}

}  // namespace tideline::sql
