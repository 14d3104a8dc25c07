#include "sql/routine/compiler.h"

#include <ranges>

#include "sql/exec/runtime.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/plan/planner.h"
#include "sql/types/text.h"

namespace tideline::sql::routine {
namespace {

bool is_formula(const Node& statement) {
  if (!NODE_IS(statement, SELECT_STMT)) return false;
  const PgQuery__SelectStmt& select = *statement.select_stmt;
  if (select.n_target_list != 1 || select.into_clause != nullptr || select.with_clause != nullptr)
    return false;
  if (ends_in_star(*select.target_list[0]->res_target->val)) return false;
  // Any other clause would have a node of its own.
  std::size_t outside_value = 0;
  bool has_subquery = false;
  for_each_node(select.base, [&](const Node& node) {
    ++outside_value;
    has_subquery = has_subquery || NODE_IS(node, SUB_LINK);
  });
  for_each_node(select.target_list[0]->res_target->base, [&](const Node&) { --outside_value; });
  return outside_value == 1 && !has_subquery;
}

void compile_sql(Compiler& compiler) {
  Program& program = compiler.program;
  program.conflict = NameConflict::kUseColumn;
  const std::vector<std::string_view> statements = split_statements(program.routine.body);
  const bool has_result = program.routine.result.type.id != TypeId::kVoid;
  if (has_result && statements.empty())
    throw SqlError(sqlstate::kInvalidFunctionDefinition, "the function has no statement to give its result");
  for (const std::string_view text : statements) {
    const Source source{compiler.fragment(std::string(text))};
    Step& step = program.steps.emplace_back();
    step.line = static_cast<int>(program.steps.size());
    if (has_result && program.steps.size() == statements.size()) {
      step.action = ReturnRows{source};
    } else {
      step.action = RunSql{.source = source, .may_discard = true};
    }
  }
}

}  // namespace

Fragment::~Fragment() {
  for (const std::atomic<const Formula*>& formula : formulas) delete formula.load();
}

Meaning::Meaning(const Runtime& runtime)
    : catalog_(runtime.shared_catalog()),
      rights_(runtime.newer_rights()),
      binding_(runtime.settings.effects().binding),
      role_(runtime.role_oid()) {}

bool Meaning::holds_for(const Runtime& runtime) const {
  return role_ == runtime.role_oid() && catalog_.is(runtime.shared_catalog()) &&
         rights_.is(runtime.newer_rights()) && binding_ == runtime.settings.effects().binding;
}

std::span<const TriggerVariable> trigger_variables() {
  using enum TypeId;
  static const auto all = std::to_array<TriggerVariable>({{"new", kRecord},
                                                          {"old", kRecord},
                                                          {"tg_name", kName},
                                                          {"tg_when", kText},
                                                          {"tg_level", kText},
                                                          {"tg_op", kText},
                                                          {"tg_relid", kOid},
                                                          {"tg_relname", kName},
                                                          {"tg_table_name", kName},
                                                          {"tg_table_schema", kName},
                                                          {"tg_nargs", kInt4},
                                                          {"tg_argv", array_of(kText)}});
  return all;
}

Compiler::Compiler(Runtime& session, Program& made) : runtime(session), program(made) {
  const Routine& routine = program.routine;
  const bool is_plpgsql = routine.language == Language::kPlpgsql;
  open_scope(routine.name, false);
  int number = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    const bool is_visible = is_plpgsql || parameter.is_input();
    const VariableId variable = declare({is_visible ? parameter.name : "", parameter.type});
    if (is_visible) add_name(fmt::format("${}", ++number), variable);
    if (parameter.is_input() || routine.is_procedure) program.arguments.push_back(variable);
    if (parameter.is_output()) program.outputs.push_back(variable);
  }
  program.found = declare({.type = {TypeId::kBool}});
  if (is_plpgsql) scopes_.back().variables["found"] = program.found;
  if (routine.result.type.id != TypeId::kTrigger) return;
  for (const auto& [name, type] : trigger_variables()) {
    const bool is_row = type == TypeId::kRecord && program.trigger_table != 0;
    program.arguments.push_back(
        declare({std::string(name), {is_row ? row_type_of(program.trigger_table) : type}}));
  }
}

LabelId Compiler::open_scope(std::string label, bool is_loop) {
  scopes_.push_back({std::move(label), ++labels_, is_loop, {}});
  return labels_;
}

LabelId Compiler::find_label(std::string_view label, bool continues) const {
  for (const Names& scope : scopes_ | std::views::drop(1) | std::views::reverse) {
    if (label.empty() ? !scope.is_loop : scope.label != label) continue;
    if (scope.is_loop || !continues) return scope.id;
    throw SqlError(sqlstate::kSyntaxError, "block label \"{}\" cannot be used in CONTINUE", label);
  }
  if (label.empty())
    throw SqlError(sqlstate::kSyntaxError, "{} cannot be used outside a loop",
                   continues ? "CONTINUE" : "EXIT");
  throw SqlError(sqlstate::kSyntaxError, "no block or loop around this statement has the label \"{}\"",
                 label);
}

VariableId Compiler::declare(Variable variable) {
  const auto id = static_cast<VariableId>(program.variables.size());
  const TypeId type = variable.type.type.id;
  if (is_composite(type) && type != TypeId::kRecord) variable.fields = runtime.fields_of_type(type);
  if (!variable.name.empty()) add_name(variable.name, id);
  program.memory.add(2 * sizeof(Variable) + variable.fields.size() * sizeof(CompositeField));
  program.variables.push_back(std::move(variable));
  return id;
}

void Compiler::add_name(const std::string& name, VariableId variable) {
  if (!scopes_.back().variables.emplace(name, variable).second)
    throw SqlError(sqlstate::kSyntaxError, "duplicate declaration of \"{}\"", name);
}

std::optional<Place> Compiler::find_place(std::span<const std::string> names) const {
  const auto find_in = [&](const Names& scope, std::span<const std::string> rest) -> std::optional<Place> {
    const auto found =
        rest.empty() || rest.size() > 2 ? scope.variables.end() : scope.variables.find(rest[0]);
    if (found == scope.variables.end()) return std::nullopt;
    if (rest.size() == 1) return Place{found->second};
    if (!is_composite(program.variables[found->second].type.type.id)) return std::nullopt;
    return Place{found->second, rest[1]};
  };
  for (const Names& scope : std::views::reverse(scopes_)) {
    if (std::optional<Place> place = find_in(scope, names)) return place;
    if (names.empty() || scope.label != names[0]) continue;
    if (std::optional<Place> place = find_in(scope, names.subspan(1))) return place;
  }
  return std::nullopt;
}

const Fragment* Compiler::fragment(std::string text) {
  runtime.check_interrupts();
  const Script script(text, runtime.memory);
  if (script.statements().size() != 1)
    throw SqlError(sqlstate::kSyntaxError, "expected one statement in \"{}\"", text);
  const Node& statement = *script.statements()[0];
  Fragment& made = program.fragments.emplace_back();
  made.text = std::move(text);
  made.is_formula = is_formula(statement);
  made.is_call = NODE_IS(statement, CALL_STMT);
  made.sets_found = is_plannable(statement);

  const auto use = [&](std::span<const std::string> names, int location, bool starred) {
    const std::optional<Place> place = find_place(names);
    if (!place || (starred && !is_composite(program.variables[place->variable].type.type.id))) return;
    const std::size_t at = std::ranges::find(made.parameters, *place) - made.parameters.begin();
    if (at == made.parameters.size()) made.parameters.push_back(*place);
    made.uses.push_back({location, static_cast<std::uint32_t>(at)});
  };
  // As in PostgreSQL, other statements see no variables.
  if (is_plannable(statement) || made.is_call || into_clause_of(statement) != nullptr) {
    for_each_node(statement.base, [&](const Node& node) {
      if (NODE_IS(node, COLUMN_REF))
        use(names_before_star(*node.column_ref), node.column_ref->location, ends_in_star(node));
      if (!NODE_IS(node, PARAM_REF)) return;
      const std::array name = {fmt::format("${}", node.param_ref->number)};
      if (!find_place(name))
        throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter {}", name[0]);
      use(name, node.param_ref->location, false);
    });
  }
  std::ranges::sort(made.uses, {}, &VariableUse::location);
  program.memory.add(sizeof(Fragment) + made.text.size() + made.uses.size() * sizeof(Place));
  return &made;
}

std::vector<std::string_view> split_statements(std::string_view text) {
  (void)check_complexity(text);
  std::vector<std::string_view> all;
  bool is_open = false;
  Tokens tokens(text);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    if (token != ";" && !is_open) all.push_back(token);
    is_open = token != ";";
    if (is_open) all.back() = {all.back().data(), token.data() + token.size()};
  }
  // Only the parser refuses a comment that is never closed.
  const std::string_view rest =
      all.empty() ? text : text.substr(all.back().data() + all.back().size() - text.data());
  if (rest.contains("/*")) (void)Script(rest).statements();
  return all;
}

std::unique_ptr<Program> compile(Runtime& runtime, const Routine& routine, Oid trigger_table) {
  auto program = std::make_unique<Program>(routine, runtime);
  program->trigger_table = trigger_table;
  program->memory = MemoryCharge(runtime.memory, sizeof(Program) + 2 * routine.body.size());
  program->result = trigger_table != 0 ? NamedType{row_type_of(trigger_table)} : routine.result;
  if (const TypeId result = program->result.type.id; is_composite(result))
    program->result_fields = result == TypeId::kRecord ? routine.outputs() : runtime.fields_of_type(result);
  Compiler compiler(runtime, *program);
  if (routine.language == Language::kSql) {
    program->title = fmt::format("SQL function \"{}\" statement", routine.name);
    compile_sql(compiler);
  } else {
    program->title = fmt::format("PL/pgSQL function {}{} line", routine.name,
                                 routine.oid == 0 ? "" : signature_text(routine.signature(), runtime));
    compile_plpgsql(compiler);
  }
  return program;
}

bool is_sqlstate(std::string_view text) {
  return text.size() == 5 &&
         std::ranges::all_of(text, [](char c) { return is_digit(c) || (c >= 'A' && c <= 'Z'); });
}

std::string state_of_condition(std::string_view name) {
  if (std::optional<std::string> state = sqlstate_named(name)) return *std::move(state);
  throw SqlError(sqlstate::kUndefinedObject, "unrecognized exception condition \"{}\"", name);
}

}  // namespace tideline::sql::routine
