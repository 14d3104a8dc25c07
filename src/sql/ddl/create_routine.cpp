// CREATE FUNCTION and CREATE PROCEDURE.
#include <algorithm>
#include "sql/catalog/polymorphism.h"
#include "sql/catalog/stored_expressions.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/table_editor.h"
#include "sql/expr/function.h"
#include "sql/routine/calls.h"
#include "sql/types/numbers.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxParameters = 100;
constexpr std::size_t kMaxRoutineBytes = kMiB;

SqlError bad_definition(std::string_view why) { return {sqlstate::kInvalidFunctionDefinition, "{}", why}; }

ParameterMode mode_of(const PgQuery__FunctionParameter& written) {
  switch (written.mode) {
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT:
      return ParameterMode::kOut;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT:
      return ParameterMode::kInOut;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC:
      return ParameterMode::kVariadic;
    case PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE:
      return ParameterMode::kTable;
    default:
      return ParameterMode::kIn;
  }
}

std::string default_text(Runtime& runtime, const Node& written, const RoutineParameter& parameter,
                         std::set<Oid>& needs) {
  TableScope scope(nullptr, "DEFAULT expression");
  ParameterTypes none;
  ExprBinder binder(scope, none, runtime);
  if (is_polymorphic(parameter.type.type.id)) {
    if (same_expr(*binder.bind(written), *make_constant(TypeId::kUnknown, {}))) return "NULL";
    throw unsupported("a default other than NULL for a polymorphic parameter");
  }
  const ExprPtr value = binder.require_type(binder.bind(written), parameter.type.type.id, "DEFAULT");
  if (holds_composites(value->type.id) && value->kind == ExprKind::kConstant &&
      value->constant.get().is_null())
    return "NULL";
  const StoredExpr stored = to_stored(value, {}, runtime);
  (void)bind_stored(stored.text, parameter.type.type,
                    *runtime.latest_catalog());  // It must fail now, if at all.
  add_types_used_by(stored, needs);
  add_relations_used_by(stored, needs);
  return stored.text;
}

void require_may_follow(const RoutineParameter& earlier, const RoutineParameter& next, bool in_procedure) {
  const bool is_argument = next.is_input() || in_procedure;
  if (is_argument && earlier.mode == ParameterMode::kVariadic)
    throw bad_definition("VARIADIC parameter must be the last input parameter");
  if (is_argument && !earlier.default_text.empty() && next.default_text.empty())
    throw bad_definition("input parameters after one with a default value must also have defaults");
  if (!next.name.empty() && earlier.name == next.name &&
      (earlier.is_input() == next.is_input() || earlier.is_output() == next.is_output()))
    throw bad_definition(fmt::format("parameter name \"{}\" used more than once", next.name));
}

void add_parameters(Runtime& runtime, Routine& routine, NodeList list) {
  std::set<Oid> needs;
  for (const Node* node : list) {
    const PgQuery__FunctionParameter& written = *node->function_parameter;
    RoutineParameter parameter{written.name, mode_of(written), parameter_type(runtime, *written.arg_type)};
    const TypeId type = parameter.type.type.id;
    if (written.arg_type->setof != 0) throw bad_definition("functions cannot accept set arguments");
    if (type == TypeId::kVoid || type == TypeId::kTrigger)
      throw unsupported(fmt::format("a parameter of type {}", type_name(type)));
    if (parameter.mode == ParameterMode::kVariadic && !is_array(type))
      throw bad_definition("VARIADIC parameter must be an array");
    if (written.defexpr != nullptr) {
      if (!parameter.is_input()) throw bad_definition("only input parameters can have default values");
      parameter.default_text = default_text(runtime, *written.defexpr, parameter, needs);
    }
    for (const RoutineParameter& earlier : routine.parameters)
      require_may_follow(earlier, parameter, routine.is_procedure);
    routine.parameters.push_back(std::move(parameter));
    if (routine.parameters.size() > kMaxColumns || routine.arguments().size() > kMaxParameters)
      throw SqlError("54023", "functions cannot have more than {} arguments", kMaxParameters);
  }
  routine.needs.assign(needs.begin(), needs.end());
}

void set_result(Runtime& runtime, Routine& routine, const PgQuery__TypeName* written) {
  const std::vector<CompositeField> outputs = routine.outputs();
  routine.result = {outputs.empty() ? TypeId::kVoid : TypeId::kRecord};
  if (outputs.size() == 1 && !routine.is_procedure) routine.result = {outputs[0].type, outputs[0].domain};
  if (written == nullptr) {
    if (outputs.empty() && !routine.is_procedure)
      throw bad_definition("function result type must be specified");
    return;
  }
  const NamedType declared = parameter_type(runtime, *written);
  if (!outputs.empty() && declared != routine.result)
    throw bad_definition("function result type does not match its OUT parameters");
  routine.result = declared;
  routine.returns_set = written->setof != 0;
  if (routine.returns_set) routine.rows = Routine::kUsualRows;
}

void set_body(Routine& routine, NodeList options) {
  std::set<std::string_view> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = *given.insert(option.defname).first;
    if (name == "language") routine.language = language_named(option_text(option));
    if (name != "as") continue;
    if (option.arg->list->n_items != 1) throw unsupported("a function from a library");
    routine.body = option.arg->list->items[0]->string->sval;
  }
  if (!given.contains("language")) throw bad_definition("no language specified");
  if (!given.contains("as")) throw bad_definition("no function body specified");
  if (routine.result.type.id == TypeId::kTrigger &&
      (routine.language == Language::kSql || routine.returns_set || !routine.parameters.empty()))
    throw bad_definition("a trigger function must be in PL/pgSQL, have no parameters and return no set");
}

void apply_setting(Runtime& runtime, Routine& routine, const PgQuery__VariableSetStmt& set) {
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) return routine.settings.clear();
  const std::string key = lowercase(set.name);
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI || key == "role" ||
      key == "session_authorization" || key.starts_with("transaction_") ||
      (set.n_args > 0 && !NODE_IS(*set.args[0], A_CONST)))
    throw unsupported(fmt::format("this SET {} on a function", set.name));
  const std::optional<Settings::Shown> present = runtime.show(key);
  const bool from_current = set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT;
  if (from_current && !present) throw unknown_setting(key);
  const std::optional<std::string> value = from_current && present ? present->value : setting_value(set);
  const std::string prefix = (present ? present->name : key) + "=";
  auto place = std::ranges::find_if(routine.settings,
                                    [&](const std::string& each) { return each.starts_with(prefix); });
  if (place != routine.settings.end()) place = routine.settings.erase(place);
  if (!value) return;
  check_stored_setting(runtime, key, *value);
  routine.settings.insert(place, prefix + *value);
}

float positive_number(const PgQuery__DefElem& option) {
  const auto number = static_cast<float>(parse_float(TypeId::kFloat4, option_text(option)));
  if (number > 0) return number;
  throw SqlError(sqlstate::kInvalidParameterValue, "{} must be positive", option.defname);
}

// Calls that are stored or planned must mean the same afterwards.
void require_may_replace(const Routine& old, const Routine& next) {
  const auto refuse = [&](std::string_view why) {
    throw bad_definition(why).with_hint(fmt::format("Drop the {} first.", old.kind()));
  };
  const auto same = [](const CompositeField& a, const CompositeField& b) {
    return a.name == b.name && a.type == b.type && a.domain == b.domain;
  };
  if (old.is_procedure != next.is_procedure || old.is_aggregate() != next.is_aggregate())
    throw SqlError(sqlstate::kWrongObjectType, "cannot change routine kind");
  if (old.result != next.result || old.returns_set != next.returns_set ||
      (old.result.type.id == TypeId::kRecord && !std::ranges::equal(old.outputs(), next.outputs(), same)))
    refuse("cannot change return type of existing function");
  auto after = next.parameters.begin();
  for (const RoutineParameter& before : old.parameters) {
    if (!before.is_input()) continue;
    after = std::ranges::find_if(after, next.parameters.end(), &RoutineParameter::is_input);
    if (!before.name.empty() && before.name != after->name)
      refuse(fmt::format("cannot change name of input parameter \"{}\"", before.name));
    if (!before.default_text.empty() && after->default_text.empty())
      refuse("cannot remove parameter defaults from existing function");
    ++after;
  }
}

// The name of a table or a routine that has a stored expression with such a node.
std::optional<std::string> find_stored(const Catalog& catalog, Oid called,
                                       const std::function<bool(const Expr&)>& test) {
  for (const auto& [oid, table] : catalog.tables) {
    const auto has_it = [&](const StoredExpr* expr) { return any_node(*expr->bound, test); };
    if (table->calls_routines && std::ranges::any_of(expressions_of(*table), has_it)) return table->name;
  }
  for (const auto& [oid, routine] : catalog.routines) {
    const auto has_it = [&](const RoutineParameter& each) {
      return !each.default_text.empty() && each.default_text != "NULL" &&
             any_node(*bind_stored(each.default_text, each.type.type, catalog), test);
    };
    if (oid != called && std::ranges::count(routine->needs, called) > 0 &&
        std::ranges::any_of(routine->parameters, has_it))
      return routine->name;
  }
  return std::nullopt;
}

// Storing an expression spells out its implicit casts.
ExprPtr without_casts(const ExprPtr& root) {
  return rewrite(root, [](const ExprPtr& node) {
    return node->kind == ExprKind::kCast ? without_casts(node->args[0]) : nullptr;
  });
}

// A stored call has copies of the defaults that it left out.
void require_defaults_not_stored(SchemaChange& change, const Routine& old, const Routine& next) {
  const std::vector<const RoutineParameter*> before = old.arguments();
  const std::vector<const RoutineParameter*> after = next.arguments();
  for (std::size_t i = 0; i < before.size(); ++i) {
    const RoutineParameter& parameter = *before[i];
    if (parameter.default_text.empty() || parameter.default_text == after.at(i)->default_text) continue;
    change.lock(old.oid, txn::LockMode::kExclusive);
    const Catalog& catalog = change.catalog();
    const std::string copy =
        deparse(*without_casts(bind_stored(parameter.default_text, parameter.type.type, catalog)), {});
    const std::optional<std::string> user = find_stored(catalog, old.oid, [&](const Expr& node) {
      return calls_routine(node) && node.index == old.oid && !contains(*node.args[i], ExprKind::kColumn) &&
             deparse(*without_casts(node.args[i]), {}) == copy;
    });
    if (!user) continue;
    throw unsupported(fmt::format("changing a default argument that an expression of {} has stored", *user))
        .with_hint("Drop that check, default, index or trigger first, and make it again afterwards.");
  }
}

const Routine* find_twin(const Catalog& catalog, const Routine& routine) {
  for (auto [at, end] = catalog.routine_names.equal_range({routine.schema, routine.name}); at != end; ++at) {
    if (at->second->signature() == routine.signature()) return at->second;
  }
  return nullptr;
}

// False if there is none to replace.
bool take_place_of_twin(SchemaChange& change, Routine& routine) {
  for (Oid locked = 0;; change.lock(locked, txn::LockMode::kRead)) {
    const Routine* old = find_twin(change.catalog(), routine);
    if (old == nullptr) return false;
    change.require_owner(*old, old->kind());
    if (std::exchange(locked, old->oid) != old->oid) continue;
    require_may_replace(*old, routine);
    require_same_entries(change, *old, routine);
    require_defaults_not_stored(change, *old, routine);
    static_cast<Object&>(routine) = *old;
    return true;
  }
}

}  // namespace

NamedType parameter_type(Runtime& runtime, const PgQuery__TypeName& written) {
  const std::vector<std::string> names = strings_of(NODES(written, names));
  if (const std::optional<TypeId> any = find_polymorphic_type(names.back());
      any && written.n_array_bounds == 0 && (names.size() == 1 || names[0] == "pg_catalog"))
    return {*any};
  PgQuery__TypeName plain = written;
  plain.setof = 0;
  NamedType named = written.pct_type != 0 ? runtime.type_of_column(names) : bind_type(plain, runtime);
  if (named.type.id == TypeId::kUnknown) throw unsupported("the type unknown in a function's signature");
  named.type = {named.type.id, named.domain != 0 ? named.type.modifier : -1};
  return named;
}

void set_parallel_safety(Routine& routine, const PgQuery__DefElem& option) {
  const std::string safety = option_text(option);
  if (safety != "safe" && safety != "restricted" && safety != "unsafe")
    throw SqlError(sqlstate::kSyntaxError, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
  routine.parallel = safety[0];
}

void apply_routine_options(SchemaChange& change, Routine& routine, NodeList options) {
  std::set<std::string_view> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (name != "set" && !given.insert(name).second)
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options").at(option.location);
    if (name == "as" || name == "language") continue;
    if (name == "set") {
      apply_setting(change.runtime, routine, *option.arg->variable_set_stmt);
    } else if (name == "security") {
      routine.security_definer = option_flag(option);
    } else if (routine.is_procedure) {
      throw bad_definition("invalid attribute in procedure definition").at(option.location);
    } else if (name == "volatility") {
      routine.volatility = option_text(option) == "volatile" ? Volatility::kVolatile : Volatility::kStable;
      if (option_text(option) == "immutable") routine.volatility = Volatility::kImmutable;
    } else if (name == "strict") {
      routine.strict = option_flag(option);
    } else if (name == "leakproof") {
      routine.leakproof = option_flag(option);
      if (routine.leakproof && !change.user().superuser)
        throw SqlError(sqlstate::kInsufficientPrivilege, "only superuser can define a leakproof function");
    } else if (name == "parallel") {
      set_parallel_safety(routine, option);
    } else if (name == "cost") {
      routine.cost = positive_number(option);
    } else if (name == "rows") {
      if (!routine.returns_set)
        throw SqlError(sqlstate::kInvalidParameterValue,
                       "ROWS is not applicable when function does not return a set");
      routine.rows = positive_number(option);
    } else {
      throw unsupported(fmt::format("the option {} of a function", name), option.location);
    }
  }
  if (encode_record(routine).size() > kMaxRoutineBytes)
    throw SqlError(sqlstate::kLimitExceeded, "a function's definition may take 1 MiB at most");
}

Routine begin_routine(SchemaChange& change, NodeList written_name, NodeList parameters, bool is_procedure) {
  const QualifiedName name(strings_of(written_name));
  Routine routine;
  routine.schema = change.schema_to_create_in(name.schema);
  routine.name = name.name;
  routine.is_procedure = is_procedure;
  add_parameters(change.runtime, routine, parameters);
  return routine;
}

void save_new_routine(SchemaChange& change, Routine& routine, bool may_replace) {
  check_polymorphism(routine);
  if (!may_replace || !take_place_of_twin(change, routine)) {
    claim_signature(change, routine);
    routine.oid = change.new_oid();
    routine.owner = change.user().oid;
    give_default_grants(change.catalog(), DefaultGrants::Kind::kRoutine, routine);
  }
  change.save(routine);
}

void create_routine(SchemaChange& change, const Node& node) {
  const PgQuery__CreateFunctionStmt& statement = *node.create_function_stmt;
  Runtime& runtime = change.runtime;
  if (statement.sql_body != nullptr)
    throw unsupported("a body with RETURN or BEGIN ATOMIC").with_hint("Write it as a string, after AS.");
  refuse_other_fields(statement.base,
                      {"is_procedure", "replace", "funcname", "parameters", "return_type", "options"});
  Routine routine = begin_routine(change, NODES(statement, funcname), NODES(statement, parameters),
                                  statement.is_procedure != 0);
  set_result(runtime, routine, statement.return_type);
  set_body(routine, NODES(statement, options));
  apply_routine_options(change, routine, NODES(statement, options));
  save_new_routine(change, routine, statement.replace != 0);
  if (runtime.setting("check_function_bodies") == "on") check_body(runtime, routine);
}

}  // namespace tideline::sql
