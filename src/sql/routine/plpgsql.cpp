// The grammar of PL/pgSQL. The SQL inside it goes to libpg_query.
#include <fmt/ranges.h>

#include <algorithm>
#include "sql/exec/runtime.h"
#include "sql/expr/binder.h"
#include "sql/routine/compiler.h"
#include "sql/routine/words.h"
#include "sql/types/text.h"

namespace tideline::sql::routine {
namespace {

constexpr int kMaxNestedSteps = 200;

struct NamedPart {
  std::string_view option;      // In RAISE.
  std::string_view diagnostic;  // In GET STACKED DIAGNOSTICS.
  ErrorPart part;
};
constexpr auto kErrorParts =
    std::to_array<NamedPart>({{"errcode", "returned_sqlstate", nullptr},
                              {"message", "message_text", &SqlError::message},
                              {"detail", "pg_exception_detail", &SqlError::detail},
                              {"hint", "pg_exception_hint", &SqlError::hint},
                              {"", "pg_exception_context", &SqlError::context},
                              {"table", "table_name", &SqlError::table},
                              {"column", "column_name", &SqlError::column},
                              {"constraint", "constraint_name", &SqlError::constraint}});

// The texts around each % of a RAISE.
std::vector<std::string> split_format(std::string_view format) {
  std::vector<std::string> pieces(1);
  for (std::size_t i = 0; i < format.size(); ++i) {
    if (format.substr(i).starts_with("%%")) {
      pieces.back() += format[++i];
    } else if (format[i] == '%') {
      pieces.emplace_back();
    } else {
      pieces.back() += format[i];
    }
  }
  return pieces;
}

class Parser {
 public:
  explicit Parser(Compiler& compiler)
      : compiler_(compiler),
        program_(compiler.program),
        in_(program_.routine.body, compiler.runtime.memory) {}

  void parse() try {
    while (in_.accept("#")) directive();
    const std::string name = label();
    const int line = in_.line();
    program_.steps.push_back({line, block(name)});
    in_.accept(";");
    if (!in_.peek().empty()) throw in_.syntax_error();
  } catch (SqlError& error) {
    error.context = fmt::format("compilation of PL/pgSQL function \"{}\" near line {}", program_.routine.name,
                                in_.line());
    throw;
  }

 private:
  void directive() {
    if (!in_.accept("variable_conflict")) throw unsupported(fmt::format("the option #{}", in_.peek()));
    if (in_.accept("use_variable")) {
      program_.conflict = NameConflict::kUseVariable;
    } else if (in_.accept("use_column")) {
      program_.conflict = NameConflict::kUseColumn;
    } else {
      in_.expect("error");
      program_.conflict = NameConflict::kError;
    }
  }

  const Fragment* expression(Words::Any ends) {
    return compiler_.fragment(fmt::format("SELECT {}", in_.until(ends)));
  }

  std::string label() {
    if (!in_.accept("<<")) return {};
    std::string name = in_.name();
    in_.expect(">>");
    return name;
  }

  void end_label(const std::string& name) {
    if (in_.is_name() && in_.name() != name)
      throw SqlError(sqlstate::kSyntaxError, "the label after END differs from that of its block");
  }

  void expect_assignment() {
    if (!in_.accept(":=")) in_.expect("=");
  }

  // --- Declarations

  NamedType copied_type() {
    const std::vector<std::string> names = in_.dotted_name();
    in_.expect("%");
    NamedType type;
    if (in_.accept("rowtype")) {
      type = {compiler_.runtime.row_type_named(names)};
    } else {
      in_.expect("type");
      const std::optional<Place> place = compiler_.find_place(names);
      type = place && place->field.empty() ? program_.variables[place->variable].type
                                           : compiler_.runtime.type_of_column(names);
    }
    if (!in_.accept("[")) return type;
    in_.expect("]");
    if (type.domain != 0) throw unsupported("an array of a domain");
    return {{array_of(type.type.id), type.type.modifier}};
  }

  NamedType declared_type() {
    if (in_.first_of({"%", ":=", "=", "default"}) == "%") return copied_type();
    const NamedType type =
        bind_type(in_.until({";", ":=", "=", "default", "not", "collate"}), compiler_.runtime);
    if (type.type.id == TypeId::kVoid || type.type.id == TypeId::kTrigger || type.type.id == TypeId::kUnknown)
      throw unsupported(fmt::format("a variable of type {}", type_name(type.type)));
    return type;
  }

  void declaration(Block& block) {
    Variable variable{.name = in_.name()};
    if (in_.accept("alias")) {
      in_.expect("for");
      const std::optional<Place> place = compiler_.find_place(in_.dotted_name());
      if (!place || !place->field.empty())
        throw SqlError(sqlstate::kUndefinedObject, "\"{}\" is an alias for no variable", variable.name);
      return compiler_.add_name(variable.name, place->variable);
    }
    if (in_.is_any({"cursor", "scroll", "no"})) throw unsupported("a cursor in PL/pgSQL");
    variable.constant = in_.accept("constant");
    variable.type = declared_type();
    if (in_.is("collate")) throw unsupported("COLLATE on a variable");
    variable.not_null = in_.accept("not");
    if (variable.not_null) in_.expect("null");
    if (in_.accept("default") || in_.accept(":=") || in_.accept("=")) variable.initial = expression({";"});
    if (variable.not_null && variable.initial == nullptr) {
      throw SqlError(sqlstate::kNullValueNotAllowed,
                     "variable \"{}\" must have a default value, since it's declared NOT NULL",
                     variable.name);
    }
    block.declared.push_back(compiler_.declare(std::move(variable)));
  }

  // --- Blocks

  Block block(const std::string& name) {
    Block block{.label = compiler_.open_scope(name, false)};
    while (in_.accept("declare")) {
      for (; !in_.is_any({"begin", "declare"}); in_.expect(";")) declaration(block);
    }
    in_.expect("begin");
    block.body = steps({"end", "exception"});
    if (in_.accept("exception")) {
      compiler_.open_scope("", false);
      block.sqlstate = compiler_.declare({.name = "sqlstate", .type = {TypeId::kText}, .constant = true});
      compiler_.declare({.name = "sqlerrm", .type = {TypeId::kText}, .constant = true});
      while (block.handlers.empty() || in_.is("when")) block.handlers.push_back(handler());
      compiler_.close_scope();
    }
    in_.expect("end");
    end_label(name);
    compiler_.close_scope();
    return block;
  }

  std::string written_state() {
    std::string state = in_.string();
    if (!is_sqlstate(state)) throw SqlError(sqlstate::kSyntaxError, "invalid SQLSTATE code");
    return state;
  }

  Handler handler() {
    Handler handler;
    for (in_.expect("when"); handler.states.empty() || in_.accept("or");) {
      std::string& state = handler.states.emplace_back();
      if (!in_.accept("others"))
        state = in_.accept("sqlstate") ? written_state() : state_of_condition(in_.name());
      if (state.starts_with("57")) throw unsupported("catching a cancel or a shutdown");
    }
    in_.expect("then");
    handler.body = steps({"when", "end"});
    return handler;
  }

  Steps steps(Words::Any ends) {
    if (++depth_ > kMaxNestedSteps)
      throw SqlError(sqlstate::kStatementTooComplex, "blocks are nested more than {} levels deep",
                     kMaxNestedSteps);
    Steps all;
    for (; !in_.is_any(ends); in_.expect(";")) {
      if (in_.accept("null")) continue;
      program_.memory.add(2 * sizeof(Step));
      const int line = in_.line();
      all.push_back({line, action()});
    }
    --depth_;
    return all;
  }

  Step::Action action() {
    if (in_.is("$") || in_.is_any({":=", "=", "[", "."}, 1)) {
      if (!in_.is(".", 1) || in_.is_name(2)) return assignment();
    }
    const std::string name = label();
    if (in_.is_any({"declare", "begin"})) return block(name);
    if (in_.is("loop")) return with_body(While(), name);
    if (in_.accept("while")) return with_body(While{{}, expression({"loop"})}, name);
    if (in_.accept("for")) return for_loop(name);
    if (in_.accept("foreach")) return for_elements(name);
    if (!name.empty()) throw in_.syntax_error();
    if (in_.is("if")) return if_then();
    if (in_.accept("case")) return case_when();
    if (in_.is_any({"exit", "continue"})) return jump();
    if (in_.accept("return")) return return_step();
    if (in_.accept("raise")) return raise();
    if (in_.accept("assert"))
      return Assert{expression({",", ";"}), in_.accept(",") ? expression({";"}) : nullptr};
    if (in_.accept("get")) return diagnostics();
    if (in_.accept("perform")) return RunSql{.source = {expression({";"})}, .may_discard = true};
    if (in_.accept("execute")) return execute();
    if (in_.is("call")) return CallProcedure{compiler_.fragment(std::string(in_.until({";"})))};
    if (in_.is_any({"commit", "rollback"})) return end_transaction();
    if (in_.is_any({"open", "fetch", "move", "close"})) throw unsupported("a cursor in PL/pgSQL");
    return plain_sql();
  }

  // --- Assignments

  Place target() {
    const std::vector<std::string> names = in_.dotted_name();
    const std::optional<Place> place = compiler_.find_place(names);
    if (!place && names.size() > 2 && compiler_.find_place(std::span(names).first(2)))
      throw unsupported("assigning to a field of a field");
    if (!place)
      throw SqlError(sqlstate::kSyntaxError, "\"{}\" is not a known variable", fmt::join(names, "."));
    if (const Variable& variable = program_.variables[place->variable]; variable.constant)
      throw SqlError("22005", "variable \"{}\" is declared CONSTANT", variable.name);
    return *place;
  }

  std::vector<Place> targets() {
    std::vector<Place> all{target()};
    while (in_.accept(",")) all.push_back(target());
    return all;
  }

  Assign assignment() {
    Assign step{target()};
    if (in_.accept("[")) {
      step.subscript = expression({"]", ":"});
      if (!in_.accept("]") || in_.is_any({"[", "."}))
        throw unsupported("assigning to a slice or a nested element");
    }
    expect_assignment();
    step.value = expression({";"});
    return step;
  }

  // --- Control

  Choice if_then() {
    Choice choice;
    for (in_.expect("if"); choice.branches.empty() || in_.accept("elsif") || in_.accept("elseif");) {
      const Fragment* condition = expression({"then"});
      in_.expect("then");
      choice.branches.emplace_back(condition, steps({"elsif", "elseif", "else", "end"}));
    }
    return with_else(std::move(choice), "if");
  }

  Choice case_when() {
    constexpr std::string_view kHolder = "CASE operand";
    Choice choice{.must_match = true};
    compiler_.open_scope("", false);
    if (!in_.is("when")) {
      choice.operand = expression({"when"});
      choice.holder = compiler_.declare({std::string(kHolder), {TypeId::kRecord}});
    }
    for (in_.expect("when"); choice.branches.empty() || in_.accept("when");) {
      const Fragment* condition =
          choice.operand == nullptr
              ? expression({"then"})
              : compiler_.fragment(fmt::format("SELECT \"{}\".value IN ({})", kHolder, in_.until({"then"})));
      in_.expect("then");
      choice.branches.emplace_back(condition, steps({"when", "else", "end"}));
    }
    compiler_.close_scope();
    return with_else(std::move(choice), "case");
  }

  Choice with_else(Choice choice, std::string_view keyword) {
    if (in_.accept("else")) choice.branches.emplace_back(nullptr, steps({"end"}));
    in_.expect("end");
    in_.expect(keyword);
    return choice;
  }

  template <class Loop>
  Loop with_body(Loop loop, const std::string& name, const std::string& counter = {}) {
    loop.label = compiler_.open_scope(name, true);
    if constexpr (std::same_as<Loop, ForRange>) loop.counter = compiler_.declare({counter, {TypeId::kInt4}});
    in_.expect("loop");
    loop.body = steps({"end"});
    in_.expect("end");
    in_.expect("loop");
    end_label(name);
    compiler_.close_scope();
    return loop;
  }

  Step::Action for_loop(const std::string& name) {
    if (in_.first_of({"..", "loop"}) != "..") {
      ForRows loop{{}, targets()};
      in_.expect("in");
      loop.source = source("loop");
      return with_body(std::move(loop), name);
    }
    const std::string counter = in_.name();
    in_.expect("in");
    ForRange loop;
    loop.reverse = in_.accept("reverse");
    loop.first = expression({".."});
    in_.expect("..");
    loop.last = expression({"by", "loop"});
    if (in_.accept("by")) loop.stride = expression({"loop"});
    return with_body(std::move(loop), name, counter);
  }

  ForElements for_elements(const std::string& name) {
    ForElements loop{{}, targets()};
    if (in_.is("slice")) throw unsupported("FOREACH with SLICE");
    in_.expect("in");
    in_.expect("array");
    loop.array = expression({"loop"});
    return with_body(std::move(loop), name);
  }

  Jump jump() {
    const bool continues = in_.name() == "continue";
    const std::string name = in_.is_any({"when", ";"}) ? "" : in_.name();
    return {compiler_.find_label(name, continues), continues,
            in_.accept("when") ? expression({";"}) : nullptr};
  }

  Step::Action return_step() {
    const Routine& routine = program_.routine;
    if (in_.is_any({"next", "query"}) && !routine.returns_set)
      throw SqlError(sqlstate::kDatatypeMismatch, "cannot use RETURN {} in a non-SETOF function", in_.peek());
    if (in_.accept("query")) return ReturnRows{source(";")};
    Return step{.is_next = in_.accept("next")};
    if (step.is_next == routine.returns_set && program_.outputs.empty() &&
        routine.result.type.id != TypeId::kVoid) {
      step.value = expression({";"});
    } else if (!in_.is(";")) {
      throw SqlError(routine.is_procedure ? sqlstate::kSyntaxError : sqlstate::kDatatypeMismatch,
                     "RETURN cannot have a parameter in this {}", routine.kind());
    }
    return step;
  }

  EndTransaction end_transaction() {
    const bool commits = in_.name() == "commit";
    if (in_.accept("and")) {
      if (!in_.accept("no")) throw unsupported("AND CHAIN");
      in_.expect("chain");
    }
    return {commits};
  }

  // --- SQL

  void add_arguments(Source& source, std::string_view end) {
    for (in_.expect("using"); source.arguments.empty() || in_.accept(",");)
      source.arguments.push_back(expression({",", "into", end}));
  }

  Source source(std::string_view end) {
    if (!in_.accept("execute")) return {compiler_.fragment(std::string(in_.until({end})))};
    Source dynamic{expression({"using", end}), true};
    if (in_.is("using")) add_arguments(dynamic, end);
    return dynamic;
  }

  void add_targets(RunSql& step) {
    if (!step.targets.empty()) throw SqlError(sqlstate::kSyntaxError, "INTO specified more than once");
    in_.expect("into");
    step.strict = in_.accept("strict");
    step.targets = targets();
  }

  RunSql execute() {
    RunSql step{.source = {expression({"into", "using", ";"}), true}, .may_discard = true};
    if (in_.is("into")) add_targets(step);
    if (in_.is("using")) add_arguments(step.source, ";");
    if (in_.is("into")) add_targets(step);
    return step;
  }

  // The INTO of PL/pgSQL may stand anywhere in it.
  RunSql plain_sql() {
    RunSql step;
    std::string text;
    const char* copied = in_.peek().data();
    for (bool names_table = false; !in_.is(";");) {
      if (in_.is("into") && !names_table) {
        text.append(copied, in_.peek().data()).append(" ");
        add_targets(step);
        copied = in_.peek().data();
      } else {
        names_table = in_.is_any({"insert", "merge"});
        in_.take();
      }
    }
    step.source.sql = compiler_.fragment(text.append(copied, in_.peek().data()));
    return step;
  }

  // --- Errors

  ErrorPart error_part(std::string_view NamedPart::* spelling) {
    if (in_.is_any({"datatype", "schema", "pg_datatype_name", "schema_name"}))
      throw unsupported(fmt::format("{} as a part of an error", in_.peek()));
    const std::string name = in_.name();
    const auto* found = std::ranges::find(kErrorParts, name, spelling);
    if (found == kErrorParts.end())
      throw SqlError(sqlstate::kSyntaxError, "\"{}\" is no part of an error", name);
    return found->part;
  }

  Raise raise() {
    Raise step{.again = in_.is(";")};
    if (const auto* level = std::ranges::find(kLevels, lowercase(in_.peek())); level != kLevels.end()) {
      step.level = static_cast<Level>(level - kLevels.begin());
      in_.take();
    }
    if (in_.is_string()) {
      const std::string format = in_.string();
      program_.memory.add(2 * sizeof(std::string) * std::ranges::count(format, '%'));
      step.message = split_format(format);
      while (in_.accept(",")) step.arguments.push_back(expression({",", "using", ";"}));
      if (step.arguments.size() + 1 != step.message.size()) {
        throw SqlError(sqlstate::kSyntaxError, "too {} parameters specified for RAISE",
                       step.arguments.size() < step.message.size() ? "few" : "many");
      }
    } else if (in_.accept("sqlstate")) {
      step.condition = step.state = written_state();
    } else if (!step.again && !in_.is("using")) {
      step.condition = in_.name();
      step.state = state_of_condition(step.condition);
    }
    while (in_.accept(step.options.empty() ? "using" : ",")) {
      const ErrorPart part = error_part(&NamedPart::option);
      expect_assignment();
      step.options.emplace_back(part, expression({",", ";"}));
    }
    return step;
  }

  GetDiagnostics diagnostics() {
    GetDiagnostics step{.stacked = !in_.accept("current") && in_.accept("stacked")};
    for (in_.expect("diagnostics"); step.items.empty() || in_.accept(",");) {
      Place place = target();
      expect_assignment();
      if (in_.is_any({"pg_context", "pg_routine_oid"}))
        throw unsupported(fmt::format("GET DIAGNOSTICS of {}", in_.peek()));
      if (!step.stacked) in_.expect("row_count");
      step.items.emplace_back(std::move(place), step.stacked ? error_part(&NamedPart::diagnostic) : nullptr);
    }
    return step;
  }

  Compiler& compiler_;
  Program& program_;
  Words in_;
  int depth_ = 0;
};

}  // namespace

void compile_plpgsql(Compiler& compiler) { Parser(compiler).parse(); }

}  // namespace tideline::sql::routine
