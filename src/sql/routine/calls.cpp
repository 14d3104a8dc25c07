#include "sql/routine/calls.h"

#include "sql/catalog/namespaces.h"
#include "sql/catalog/polymorphism.h"
#include "sql/catalog/triggers.h"
#include "sql/expr/composites.h"
#include "sql/routine/activation.h"
#include "sql/routine/programs.h"
#include "sql/routine/session_reliance.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

using routine::Activation;
using routine::Program;
using Arguments = boost::container::small_vector<Value, 8>;

// The frame and the role under which a routine runs.
class Surroundings {
 public:
  // A call that pauses has a frame that outlasts this.
  explicit Surroundings(Runtime& runtime, StatementFrame* lasting = nullptr)
      : runtime_((runtime.require_nestable(), runtime)),
        entered_(runtime,
                 lasting != nullptr ? *lasting : frame_.emplace(runtime.services.workspace, runtime.account)),
        user_(runtime.lent_user, runtime.lent_user),
        acting_(runtime.lent_role, 0) {}  // Not as the owner of a view that is being planned.
  Surroundings(const Surroundings&) = delete;
  Surroundings& operator=(const Surroundings&) = delete;
  ~Surroundings() = default;

  void become(Oid role) { runtime_.lent_user = role; }

 private:
  Runtime& runtime_;
  std::optional<StatementFrame> frame_;
  Runtime::InFrame entered_;
  Override<Oid> user_;
  Override<Oid> acting_;
};

// The SET clauses of a routine. After an error, the rollback undoes them.
class OwnSettings {
 public:
  OwnSettings(Runtime& runtime, const Routine& routine) : runtime_(runtime) {
    if (routine.settings.empty()) return;  // Then it may commit, which no mark outlasts.
    before_.emplace(runtime.settings);
    for (const std::string_view setting : routine.settings) {
      const std::size_t equals = setting.find('=');
      runtime.settings.set(setting.substr(0, equals), setting.substr(equals + 1), true);
    }
    after_.emplace(runtime.settings);
  }

  void restore() {
    if (before_ && after_) runtime_.settings.end_override(*before_, *after_);
    runtime_.heed_lock_timeout();
  }

 private:
  Runtime& runtime_;
  std::optional<Settings::ScopedMark> before_;
  std::optional<Settings::ScopedMark> after_;
};

// A position in a body means nothing in the client's text.
template <class Body>
auto without_location(Body body) try {
  return body();
} catch (SqlError& error) {
  error.location = -1;
  throw;
}

struct Invocation {
  std::span<const Value> arguments;
  RowStore* rows = nullptr;  // For a set.
  bool may_commit = false;
  Oid trigger_table = 0;
  bool is_for_index = false;
  std::span<const ExprPtr> written;  // The arguments as they were bound.
};

Value invoke(Runtime& runtime, Oid oid, const Invocation& call, Arena& arena) {
  const Catalog& catalog = runtime.catalog();  // The caller's frame keeps it.
  const Routine& routine = require_routine(catalog, oid);
  if (call.trigger_table == 0) runtime.require(catalog, routine, privilege::kExecute);
  if (routine.strict && std::ranges::any_of(call.arguments, &Value::is_null) && call.trigger_table == 0)
    return {};

  const Oid definer = routine.security_definer ? runtime.owner_of(catalog, routine) : 0;
  Surroundings surroundings(runtime);
  if (definer != 0) surroundings.become(definer);
  if (call.is_for_index) runtime.frame().is_for_index = true;
  OwnSettings settings(runtime, routine);
  if (runtime.frame().is_for_index && (definer != 0 || !routine.settings.empty()) &&
      names_follow_role(runtime, routine)) {
    throw unsupported("in an index, a function whose names mean other objects for other roles")
        .with_origin(SqlError::Origin::kRefusalOfSession)
        .with_hint("Qualify the names in its body with their schemas.");
  }
  const Value result = without_location([&] {
    const std::shared_ptr<const Program> program = runtime.services.programs->get(
        runtime, routine, call.trigger_table, settled_type(routine, call.written));
    const bool may_commit =
        call.may_commit && routine.language != Language::kSql && definer == 0 && routine.settings.empty();
    return Activation(runtime, *program, call.rows, may_commit).run(call.arguments).copy_to(arena);
  });
  settings.restore();
  return result;
}

Arguments arguments_of(const Expr& call, EvalContext& context) {
  Arguments values;
  for (const ExprPtr& argument : call.args) values.push_back(argument->evaluate(context));
  return values;
}

bool has_default_settings(Runtime& runtime) {
  return runtime.extra_float_digits > 0 && !runtime.iso_intervals &&
         runtime.first_in_date == DateField::kMonth &&
         runtime.settings.show("TimeZone").value_or(Settings::Shown()).value == "UTC" &&
         std::ranges::equal(runtime.search_path(runtime.catalog(), true),
                            std::array{kCatalogSchemaOid, kPublicSchemaOid});
}

Value invoke_under_defaults(Runtime& runtime, Oid oid, const Invocation& call, Arena& arena) {
  const Settings::ScopedMark mark(runtime.settings);
  for (const auto& [name, value] : {std::pair("extra_float_digits", "1"),
                                    {"IntervalStyle", "postgres"},
                                    {"DateStyle", "ISO, MDY"},
                                    {"TimeZone", "UTC"},
                                    {"search_path", "public"}})
    runtime.settings.set(name, value, true);
  const Value result = invoke(runtime, oid, call, arena);
  runtime.settings.roll_back_to(mark);
  return result;
}

// An entry is erased by computing it again, perhaps in another session. So all must get what the defaults
// give, and only an error under those says that the row has no entry.
Value invoke_for_index(Runtime& runtime, Oid oid, Invocation call, Arena& arena) {
  call.is_for_index = true;
  const Settings::ScopedMark mark(runtime.settings);
  const bool is_default = has_default_settings(runtime);
  std::optional<Value> entry;
  try {
    if (is_default) return invoke(runtime, oid, call, arena);
    entry = invoke_under_defaults(runtime, oid, call, arena);
    if (identical(*entry, invoke(runtime, oid, call, arena))) return *entry;
  } catch (const SqlError& error) {
    runtime.settings.roll_back_to(mark);  // The writer of an unfinished index may go on.
    const bool follows_settings = error.state == sqlstate::kUndefinedFunction ||
                                  error.state == sqlstate::kUndefinedObject ||
                                  (entry && error.follows_from_row());
    if (is_default || !follows_settings) throw;
  }
  throw unsupported("in an index, a function whose result follows the session's settings")
      .with_origin(SqlError::Origin::kRefusalOfSession)
      .with_hint("Give the function a SET clause for search_path, TimeZone or whichever it needs.");
}

Value call_function(const Expr& call, EvalContext& context) {
  const Arguments values = arguments_of(call, context);
  Runtime& runtime = context.environment->session();
  const Invocation invocation{.arguments = {values.data(), values.size()}, .written = call.args};
  // Only an index's expressions are evaluated in an environment of their own.
  if (context.environment != &runtime)
    return invoke_for_index(runtime, call.index, invocation, *context.arena);
  return invoke(runtime, call.index, invocation, *context.arena);
}

// Those of a function that has run to its end.
class ReturnedRows : public ValueSet {
 public:
  explicit ReturnedRows(Runtime& runtime) : store(runtime.services.workspace, runtime) {}

  std::optional<Value> next(Arena& /*arena*/) override {
    const std::optional<ByteView> record = reader_.next();
    if (!record) return std::nullopt;
    Decoder in(*record);
    return unpack_value(in);
  }

  RowStore store;

 private:
  RowStore::Reader reader_{store};
};

// As in PostgreSQL, the last query of a function in SQL runs only as far as its rows are read.
class RowsOnDemand final : public ReturnedRows {
 public:
  RowsOnDemand(Runtime& runtime, const Call& call)
      : ReturnedRows(runtime),
        runtime_(runtime),
        routine_(runtime.catalog().routines.at(call.expr.index)),
        frame_(runtime.services.workspace, runtime.account),
        arena_(runtime.memory) {
    runtime.require(runtime.catalog(), *routine_, privilege::kExecute);
    if (routine_->security_definer) definer_ = runtime.owner_of(runtime.catalog(), *routine_);
    for (const Value argument : call.args) arguments_.push_back(argument.copy_to(arena_));
    inside([&] {
      program_ =
          runtime.services.programs->get(runtime, *routine_, 0, settled_type(*routine_, call.expr.args));
      activation_ = std::make_unique<Activation>(runtime, *program_, &store, false);
      activation_->begin({arguments_.data(), arguments_.size()});
    });
  }

  std::optional<Value> next(Arena& arena) override {
    if (!activation_->is_paused()) return ReturnedRows::next(arena);
    std::optional<Value> value;
    inside([&] { value = activation_->resume(); });
    return value;
  }

  void run_to_end() override {
    if (activation_->is_paused()) inside([&] { activation_->run_to_end(); });
  }

 private:
  template <class Body>
  void inside(Body body) {
    Surroundings surroundings(runtime_, &frame_);
    if (definer_ != 0) surroundings.become(definer_);
    OwnSettings settings(runtime_, *routine_);
    without_location(body);
    settings.restore();
  }

  Runtime& runtime_;
  std::shared_ptr<const Routine> routine_;
  Oid definer_ = 0;
  StatementFrame frame_;
  Arena arena_;
  Arguments arguments_;
  std::shared_ptr<const Program> program_;
  std::unique_ptr<Activation> activation_;
};

std::unique_ptr<ValueSet> open_function(const Call& call) {
  Runtime& runtime = call.environment().session();
  const Routine& routine = require_routine(runtime.catalog(), call.expr.index);
  if (routine.language == Language::kSql && !runtime.frame().is_for_index &&
      !(routine.strict && std::ranges::any_of(call.args, &Value::is_null)))
    return std::make_unique<RowsOnDemand>(runtime, call);
  auto rows = std::make_unique<ReturnedRows>(runtime);
  invoke(runtime, call.expr.index, {.arguments = call.args, .rows = &rows->store, .written = call.expr.args},
         call.arena());
  return rows;
}

std::vector<Value> columns_of(Value returned, const Table& table) {
  std::vector<Value> row;
  row.reserve(table.columns.size());
  CompositeReader fields(returned);
  bool fits = fields.size() == table.columns.size();
  while (fits && !fields.done()) {
    const FieldValue field = fields.next();
    fits = field.type == table.columns[row.size()].type.id;
    row.push_back(field.value);
  }
  if (fits) return row;
  throw SqlError(sqlstate::kDatatypeMismatch,
                 "returned row structure does not match the structure of the triggering table");
}

}  // namespace

const Function& routine_caller(Volatility volatility) {
  const auto with = [](Volatility own) {
    return Function{.name = kRoutineCall,
                    .result = kAnyType,
                    .evaluator = call_function,
                    .open = open_function,
                    .volatility = own,
                    .strict = false,
                    .has_effect = own == Volatility::kVolatile};
  };
  static const std::array all = {with(Volatility::kImmutable), with(Volatility::kStable),
                                 with(Volatility::kVolatile)};
  return all.at(std::to_underlying(volatility));
}

Value call_procedure(const Expr& call, EvalContext& context, bool may_commit) {
  Runtime& runtime = context.environment->session();
  std::optional<Runtime::SeenByCallees> seen_by_arguments(std::in_place, runtime);
  const std::vector<RoutineParameter>& parameters = require_routine(runtime.catalog(), call.index).parameters;
  std::vector<Value> values(parameters.size());
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (parameters[i].is_input()) values[i] = call.args[i]->evaluate(context);
  }
  seen_by_arguments.reset();  // No snapshot may outlive a commit.
  return invoke(runtime, call.index, {.arguments = values, .may_commit = may_commit}, *context.arena);
}

void run_do_block(Runtime& runtime, const PgQuery__DoStmt& statement, bool may_commit) {
  Routine block;
  block.name = "inline_code_block";
  block.result = {TypeId::kVoid};
  block.language = Language::kPlpgsql;
  std::set<std::string_view> given;
  for (const Node* node : NODES(statement, args)) {
    const std::string_view option = node->def_elem->defname;
    if (!given.insert(option).second)
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    if (option == "as") {
      block.body = option_text(*node->def_elem);
    } else if (language_named(option_text(*node->def_elem)) != Language::kPlpgsql) {
      throw unsupported("DO in the language sql");
    }
  }
  (void)runtime.take_snapshot();
  const Surroundings surroundings(runtime);
  without_location([&] {
    const std::unique_ptr<Program> program = routine::compile(runtime, block);
    Activation(runtime, *program, nullptr, may_commit).run(std::span<const Value>());
  });
  runtime.heed_lock_timeout();
}

std::optional<std::vector<Value>> call_trigger(Runtime& runtime, Oid function, const TriggerEvent& event,
                                               Arena& arena) {
  const Table& table = event.table;
  ArrayBuilder texts(0);
  for (const std::string& argument : event.arguments) texts.add(Value::bytes(argument));
  const bool is_for_row = event.old_row != nullptr || event.new_row != nullptr;
  // In the order of trigger_variables().
  const std::array variables = {whole_row(table, event.new_row, arena),
                                whole_row(table, event.old_row, arena),
                                Value::bytes(event.name),
                                Value::bytes(event.when),
                                Value::bytes(is_for_row ? "ROW" : "STATEMENT"),
                                Value::bytes(event.operation),
                                Value::integer(table.oid),
                                Value::bytes(table.name),
                                Value::bytes(table.name),
                                Value::bytes(schema_name(runtime.catalog(), table.schema)),
                                Value::integer(texts.size()),
                                event.arguments.empty() ? Value() : texts.finish(arena)};
  const Override deeper(runtime.trigger_depth, runtime.trigger_depth + 1);
  const Value returned =
      invoke(runtime, function, {.arguments = variables, .trigger_table = table.oid}, arena);
  if (returned.is_null()) return std::nullopt;
  std::vector<Value> row = columns_of(returned, table);
  if (event.new_row == nullptr || event.when != "BEFORE") return row;
  EvalContext context{&runtime, &arena};
  for (std::size_t i = 0; i < row.size(); ++i) {
    const Column& column = table.columns[i];
    // A domain tests a value only when it is assigned.
    if (!identical(row[i], event.new_row[i]))
      row[i] = assign_value(row[i], column.type.id, {column.type, column.domain}, context);
  }
  return row;
}

void check_body(Runtime& runtime, const Routine& routine) {
  Surroundings surroundings(runtime);
  OwnSettings settings(runtime, routine);
  (void)runtime.take_snapshot();
  without_location([&] {
    const std::unique_ptr<Program> program = routine::compile(runtime, instance_of(routine, TypeId::kInt4));
    if (routine.language == Language::kSql && !is_polymorphic(routine))
      Activation(runtime, *program, nullptr, false).check_statements();
  });
  settings.restore();
}

Language language_named(std::string_view name) {
  if (name == "sql") return Language::kSql;
  if (name == "plpgsql") return Language::kPlpgsql;
  if (name == "c" || name == "internal") throw unsupported(fmt::format("the language {}", name));
  throw SqlError(sqlstate::kUndefinedObject, "language \"{}\" does not exist", name);
}

}  // namespace tideline::sql
