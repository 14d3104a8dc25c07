#include "sql/routine/activation.h"

#include "sql/expr/composites.h"
#include "sql/parser/parser.h"
#include "sql/routine/compiler.h"
#include "sql/routine/programs.h"

namespace tideline::sql::routine {
namespace {

// So much is not worth counting, at each of a thousand levels.
constexpr std::size_t kUnchargedBytes = kKiB;

struct NeedsStatement : std::exception {};

class FormulaScope final : public Scope {
 public:
  ExprPtr column(std::span<const std::string_view> /*names*/, int /*location*/) override {
    throw NeedsStatement();
  }
  void allow_aggregate(int /*location*/) override { throw NeedsStatement(); }
  void allow_set_call(int /*location*/) override { throw NeedsStatement(); }
  ExprPtr window_call(const PgQuery__FuncCall& /*call*/) override { throw NeedsStatement(); }
};

SqlError not_assigned(const Variable& record) {
  return {sqlstate::kNotInPrerequisiteState, "record \"{}\" is not assigned yet", record.name};
}

// Leaves alone a row that `before` did not shape.
Value follow_columns(Value row, const Table& before, const Table& after, Arena& arena) {
  CompositeReader fields(row);
  if (fields.size() != before.columns.size()) return row;
  std::map<std::uint16_t, FieldValue> by_number;
  for (std::uint16_t place = 0; const Column& column : before.columns) {
    const FieldValue field = fields.next();
    if (field.name != column.name) return row;
    by_number.emplace(before.number_of(place++), field);
  }
  CompositeBuilder followed;
  for (std::uint16_t place = 0; const Column& column : after.columns) {
    const auto held = by_number.find(after.number_of(place++));
    followed.add(held == by_number.end() ? FieldValue{column.name, column.type.id, column.missing.get()}
                                         : FieldValue{column.name, held->second.type, held->second.value});
  }
  return followed.finish(arena);
}

NameConflict conflict_rule(Runtime& runtime, const Program& program) {
  const std::optional<bool> prefers_variables = runtime.settings.effects().prefers_variables;
  if (program.conflict || !prefers_variables) return program.conflict.value_or(NameConflict::kError);
  // Any role may set it, and must not thereby change what runs with another's rights, or an index's entry.
  const auto sets_it = [](std::string_view clause) {
    return clause.starts_with("plpgsql.variable_conflict=");
  };
  const bool affects_others =
      (runtime.lent_user != 0 && runtime.lent_user != runtime.login_oid) || runtime.frame().is_for_index;
  if (affects_others && std::ranges::none_of(program.routine.settings, sets_it)) return NameConflict::kError;
  return *prefers_variables ? NameConflict::kUseVariable : NameConflict::kUseColumn;
}

}  // namespace

Activation::Activation(Runtime& runtime, const Program& program, RowStore* rows, bool may_commit)
    : runtime_(runtime),
      program_(program),
      rows_(rows),
      may_commit_(may_commit),
      memory_(runtime.memory),
      held_bytes_(program.variables.size() * sizeof(Cell)),
      arena_(runtime.memory),
      must_catch_up_(runtime.transaction.changed_catalog()) {
  if (held_bytes_ > kUnchargedBytes) memory_.resize(held_bytes_);
  cells_.resize(program.variables.size());
  if (is_volatile()) runtime.frame().callers_snapshot = nullptr;
}

Value Activation::run(std::span<const Value> arguments) try {
  CHECK(arguments.size() == program_.arguments.size());
  const std::vector<RoutineParameter>& parameters = program_.routine.parameters;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const VariableId variable = program_.arguments[i];
    cells_[variable].value = arguments[i];
    note_catalog(variable);
    if (const Oid domain = program_.variables[variable].type.domain;
        domain != 0 && parameters[variable].is_input())
      runtime_.check_domain(domain, arguments[i], arena_);
  }
  set_found(false);
  const Flow flow = run(program_.steps);
  if (rows_ != nullptr) return {};
  if (program_.result.type.id == TypeId::kVoid)
    return program_.routine.language == Language::kSql ? Value() : Value::bytes({});
  if (flow == Flow::kReturn) return result_;
  if (!program_.outputs.empty()) return outputs();
  throw SqlError("2F005", "control reached end of function without RETURN");
} catch (SqlError& error) {
  add_context(error);
  throw;
}

// --- Variables

const Activation::Shape* Activation::shape_in(const CatalogPtr& catalog, TypeId type, const Shape& compiled) {
  if (type == TypeId::kRecord) return nullptr;
  if (program_.meaning.has_catalog(catalog)) return &compiled;
  std::optional<Shape> fields = fields_of_row(*catalog, type);
  if (!fields) return &compiled;
  const auto are_same = [](const CompositeField& a, const CompositeField& b) {
    return a.name == b.name && a.type == b.type && a.domain == b.domain;
  };
  for (const auto& [of, shape] : later_shapes_) {
    if (of == type && std::ranges::equal(shape, *fields, are_same)) return &shape;
  }
  charge(fields->size() * sizeof(CompositeField));
  return &later_shapes_.emplace_front(type, *std::move(fields)).second;
}

const Activation::Shape* Activation::shape_for(const Fields& row, TypeId type, const Shape& compiled) {
  const Shape* latest = shape_in(runtime_.latest_catalog(), type, compiled);
  if (latest == nullptr || latest == &compiled) [[likely]]
    return latest;
  const auto fits = [&](const Shape& shape) {
    return std::ranges::equal(row, shape, [](const FieldValue& given, const CompositeField& field) {
      return given.name == field.name && given.type == field.type.id;
    });
  };
  if (fits(*latest)) return latest;
  for (const auto& [of, shape] : later_shapes_) {
    if (of == type && fits(shape)) return &shape;
  }
  return fits(compiled) ? &compiled : shape_in(runtime_.shared_catalog(), type, compiled);
}

void Activation::note_catalog(VariableId variable) {
  const Variable& declared = program_.variables[variable];
  if (declared.fields.empty() || !is_volatile() ||
      definer_of_row(declared.type.type.id) == program_.trigger_table)
    return;
  cells_[variable].stored_under = present_catalog();
}

// The cell stays as it is, since the change may yet be rolled back.
Value Activation::value_of(VariableId variable) {
  const Cell& cell = cells_[variable];
  if (!cell.stored_under || cell.value.is_null() || cell.stored_under == present_catalog()) [[likely]]
    return cell.value;
  const Oid table = definer_of_row(program_.variables[variable].type.type.id);
  const Table* before = cell.stored_under->find_table(table);
  const Table* after = runtime_.catalog().find_table(table);
  if (before == nullptr || after == nullptr || before == after) return cell.value;
  return follow_columns(cell.value, *before, *after, arena_);
}

FieldValue Activation::read(const Place& place) {
  const Variable& variable = program_.variables[place.variable];
  const Value value = value_of(place.variable);
  if (place.field.empty()) return {variable.name, variable.type.type.id, value};
  const FieldValue missing{place.field, TypeId::kVoid, {}};
  if (!value.is_null()) return find_field(value, place.field).value_or(missing);
  const Shape* shape = shape_in(runtime_.shared_catalog(), variable.type.type.id, variable.fields);
  if (shape == nullptr) throw not_assigned(variable);
  const auto field = std::ranges::find(*shape, place.field, &CompositeField::name);
  return field == shape->end() ? missing : FieldValue{place.field, field->type.id, {}};
}

VariableLimits Activation::limits_of(const Place& place, const FieldValue& held) const {
  const Variable& variable = program_.variables[place.variable];
  // An argument is not rounded when it is passed.
  if (place.field.empty())
    return {std::ranges::count(program_.arguments, place.variable) > 0 && variable.type.domain == 0
                ? -1
                : variable.type.type.modifier,
            variable.type.domain};
  if (variable.fields.empty()) return {held.modifier, held.domain};
  // A row of any other table may be older than that one's columns.
  const Oid definer = definer_of_row(variable.type.type.id);
  if (definer != program_.trigger_table && (!program_.meaning.has_catalog(runtime_.shared_catalog()) ||
                                            std::ranges::count(program_.arguments, place.variable) > 0))
    return {};
  const auto field = std::ranges::find(variable.fields, place.field, &CompositeField::name);
  if (field == variable.fields.end() || field->type.id != held.type) return {};
  return {field->type.modifier, field->domain};
}

void Activation::charge(std::size_t more_bytes) {
  if (held_bytes_ + more_bytes > memory_.bytes() + kUnchargedBytes) memory_.resize(held_bytes_ + more_bytes);
  held_bytes_ += more_bytes;
}

void Activation::store(VariableId variable, Value value) {
  Cell& cell = cells_[variable];
  if (value.is_null() && program_.variables[variable].not_null) {
    throw SqlError(sqlstate::kNullValueNotAllowed,
                   "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                   program_.variables[variable].name);
  }
  if (!value.has_bytes()) {
    cell.value = value;
    return;
  }
  if (const std::size_t capacity = cell.bytes.capacity(); value.as_bytes().size() > capacity)
    charge(std::max(value.as_bytes().size() - capacity, capacity));
  cell.value = Value::bytes(cell.bytes.assign(value.as_bytes()));
  note_catalog(variable);
}

Activation::Fields Activation::fields_in(Value row) {
  Fields all;
  if (row.is_null()) return all;
  for (CompositeReader fields(row); !fields.done();) all.push_back(fields.next());
  return all;
}

Activation::Fields Activation::fields_in(const FieldValue& row) const {
  Fields all = fields_in(row.value);
  if (row.type == TypeId::kRecord) return all;
  const Shape shape = fields_of_row(runtime_.catalog(), row.type).value_or(Shape());
  auto rest = shape.begin();
  for (FieldValue& field : all) {
    const auto declared = std::ranges::find(rest, shape.end(), field.name, &CompositeField::name);
    if (declared == shape.end() || declared->type.id != field.type) continue;
    field.modifier = declared->type.modifier;
    field.domain = declared->domain;
    rest = declared + 1;
  }
  return all;
}

Activation::Fields Activation::fields_in(std::span<const OutputColumn> columns, const Value* values) {
  Fields all;
  for (const OutputColumn& column : columns)
    all.push_back({column.name, column.type.id, values != nullptr ? values[all.size()] : Value(),
                   column.type.modifier, column.domain});
  return all;
}

Value Activation::make_row(const Shape* shape, const Fields& given) {
  CompositeBuilder row;
  if (shape == nullptr) {
    for (const FieldValue& field : given) row.add(field);
    return row.finish(arena_);
  }
  for (std::size_t i = 0; i < shape->size(); ++i) {
    const CompositeField& field = (*shape)[i];
    const FieldValue from = i < given.size() ? given[i] : FieldValue{{}, field.type.id, {}};
    row.add({field.name, field.type.id,
             assign_value(from.value, from.type, {field.type, field.domain}, context_)});
  }
  return row.finish(arena_);
}

void Activation::store_row(VariableId variable, const Fields& row) {
  const Variable& declared = program_.variables[variable];
  store(variable, make_row(shape_for(row, declared.type.type.id, declared.fields), row));
}

TypeId Activation::type_wanted_by(const Place& target) {
  const TypeId type = read(target).type;
  if (type != TypeId::kVoid) return type;
  throw SqlError(sqlstate::kUndefinedColumn, R"(record "{}" has no field "{}")",
                 program_.variables[target.variable].name, target.field);
}

void Activation::assign(const Place& target, const FieldValue& given) {
  const Variable& variable = program_.variables[target.variable];
  const TypeId type = variable.type.type.id;
  if (target.field.empty()) {
    if (given.type != type && is_composite(given.type) && is_composite(type) && !given.value.is_null())
      return store_row(target.variable, fields_in(given));
    return store(target.variable, assign_value(given.value, given.type, variable.type, context_));
  }
  NamedType wanted{type_wanted_by(target)};
  Fields row = fields_in(value_of(target.variable));
  const bool was_null = row.empty();
  const Shape* shape = was_null ? shape_in(runtime_.shared_catalog(), type, variable.fields)
                                : shape_for(row, type, variable.fields);
  for (const CompositeField& field : shape != nullptr ? *shape : variable.fields) {
    if (was_null) row.push_back({field.name, field.type.id, {}});
    if (field.name == target.field) wanted = {field.type, field.domain};
  }
  FieldValue& field = *std::ranges::find(row, target.field, &FieldValue::name);
  if (type == TypeId::kRecord) wanted = {{field.type, field.modifier}, field.domain};
  field.type = wanted.type.id;
  field.value = assign_value(given.value, given.type, wanted, context_);
  store(target.variable, make_row(nullptr, row));
}

void Activation::assign_row(std::span<const Place> targets, const Fields& row) {
  const Variable& first = program_.variables[targets[0].variable];
  if (targets.size() == 1 && targets[0].field.empty() && is_composite(first.type.type.id))
    return store_row(targets[0].variable, row);
  for (std::size_t i = 0; i < targets.size(); ++i)
    assign(targets[i], i < row.size() ? row[i] : FieldValue{{}, TypeId::kUnknown, {}});
}

// --- Expressions

const CatalogPtr& Activation::present_catalog() {
  if (must_catch_up_) is_volatile() ? runtime_.take_newest_catalog() : runtime_.take_own_definitions();
  return runtime_.shared_catalog();
}

void Activation::settle_snapshot() {
  if (!is_volatile() && runtime_.frame().callers_snapshot == nullptr) own_snapshot_.emplace(runtime_);
}

void Activation::catch_up() {
  if (!must_catch_up_) return;
  (void)present_catalog();
  must_catch_up_ = false;
  if ((own_meaning_ ? *own_meaning_ : program_.meaning).holds_for(runtime_)) return;
  own_meaning_.emplace(runtime_);
  own_formulas_.clear();
}

void Activation::gather(const Fragment& fragment) {
  types_.clear();
  limits_.clear();
  values_.clear();
  for (const Place& place : fragment.parameters) {
    const FieldValue held = read(place);
    types_.push_back(static_cast<Oid>(held.type));
    limits_.push_back(limits_of(place, held));
    values_.push_back(held.value);
  }
  context_.parameters = values_.data();
}

const Formula* Activation::formula_of(const Fragment& fragment, TypeId wanted) {
  if (!fragment.is_formula && !fragment.is_call) return nullptr;
  catch_up();
  gather(fragment);
  const auto fits = [&](const Formula* formula) {
    return formula != nullptr && formula->wanted == wanted && std::ranges::equal(formula->types, types_) &&
           std::ranges::equal(formula->limits, limits_);
  };
  const auto if_bound = [](const Formula& formula) { return formula.expr ? &formula : nullptr; };
  for (std::size_t i = 0; !own_meaning_ && i < fragment.formulas.size(); ++i) {
    if (const Formula* shared = fragment.formulas[i].load(std::memory_order_acquire); fits(shared))
      return if_bound(*shared);
  }
  const auto own = own_formulas_.find(&fragment);
  return if_bound(own != own_formulas_.end() && fits(own->second.get()) ? *own->second
                                                                        : bind(fragment, wanted));
}

const Formula& Activation::bind(const Fragment& gathered, TypeId wanted) {
  const Script script(gathered.text, runtime_.memory);
  const Node& statement = *script.statements()[0];
  ParameterTypes parameters;
  for (const Oid type : types_) parameters.types.push_back(TypeId{type});
  parameters.literals.emplace();
  parameters.name_variables(
      statement, {gathered.uses, conflict_rule(runtime_, program_), {limits_.data(), limits_.size()}});
  FormulaScope scope;
  ExprBinder binder(scope, parameters, runtime_);
  auto formula = std::make_unique<Formula>();
  formula->types.assign(types_.begin(), types_.end());
  formula->limits.assign(limits_.begin(), limits_.end());
  formula->wanted = wanted;
  try {
    if (gathered.is_call) {
      formula->expr = binder.bind_procedure_call(*statement.call_stmt->funccall);
    } else {
      const PgQuery__ResTarget& target = *statement.select_stmt->target_list[0]->res_target;
      ExprPtr value = binder.bind(*target.val);
      if (wanted != TypeId::kUnknown && !is_composite(value->type.id)) {
        value = binder.try_coerce(value, wanted, Coercion::kAssignment).value_or(value);
      }
      formula->expr = fold_constants(binder.resolve_unknown(value), runtime_);
      formula->heading = *target.name != '\0' ? target.name : column_heading(*target.val);
    }
    formula->calls_routines = any_node(*formula->expr, calls_routine);
  } catch (const NeedsStatement&) {
    formula->expr = nullptr;
  }
  formula->memory = runtime_.take_plan_memory();

  Programs& programs = *runtime_.services.programs;
  if (!own_meaning_ && program_.routine.oid != 0 && !parameters.names_the_present() && !programs.is_full()) {
    formula->memory.move_to(&programs.account);
    for (std::atomic<const Formula*>& place : gathered.formulas) {
      if (const Formula* none = nullptr; place.compare_exchange_strong(none, formula.get()))
        return *formula.release();
    }
  }
  return *(own_formulas_[&gathered] = std::move(formula));
}

FieldValue Activation::compute(const Formula& gathered) {
  const Expr& expr = *gathered.expr;
  if (expr.volatility != Volatility::kImmutable) runtime_.require_not_for_index();
  must_catch_up_ = expr.volatility == Volatility::kVolatile;
  if (expr.volatility != Volatility::kImmutable) runtime_.heed_lock_timeout();
  Value value;
  if (gathered.calls_routines && is_volatile()) {
    const Runtime::SeenByCallees present(runtime_);
    must_catch_up_ = true;
    value = expr.evaluate(context_);
  } else {
    if (gathered.calls_routines && expr.volatility != Volatility::kImmutable) settle_snapshot();
    value = expr.evaluate(context_);
  }
  // It may point into a formula that the next catch_up() drops.
  return record_field(gathered.heading, expr, own_formulas_.empty() ? value : value.copy_to(arena_));
}

FieldValue Activation::evaluate(const Fragment& expression, TypeId wanted) {
  if (const Formula* formula = formula_of(expression, wanted)) return compute(*formula);
  const std::unique_ptr<NestedStatement> query = start({&expression});
  if (query->columns().size() != 1)
    throw SqlError(sqlstate::kSyntaxError, "query returned {} columns", query->columns().size());
  FieldValue result{{}, query->columns()[0].type.id, {}};
  if (const Value* row = query->next()) {
    result.value = row->copy_to(arena_);
    if (query->next() != nullptr)
      throw SqlError(sqlstate::kCardinalityViolation, "query returned more than one row");
  }
  catch_up();
  return result;
}

Value Activation::evaluate_as(const Fragment& expression, TypeId type) {
  const FieldValue given = evaluate(expression, type);
  return given.type == type ? given.value : assign_value(given.value, given.type, {type}, context_);
}

// --- Statements

NestedRequest Activation::request_for(const Fragment& gathered) const {
  return {.text = gathered.text,
          .types = {types_.data(), types_.size()},
          .values = {values_.data(), values_.size()},
          .is_stable = !is_volatile(),
          .variables = {gathered.uses, conflict_rule(runtime_, program_), {limits_.data(), limits_.size()}},
          .may_commit = may_commit_};
}

std::unique_ptr<NestedStatement> Activation::start(const Source& source) {
  settle_snapshot();
  std::unique_ptr<NestedStatement> statement;
  if (source.is_dynamic) {
    const Value text = evaluate_as(*source.sql, TypeId::kText);
    if (text.is_null())
      throw SqlError(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
    std::vector<Oid> types;
    std::vector<Value> values;
    for (const Fragment* argument : source.arguments) {
      const FieldValue given = evaluate(*argument);
      types.push_back(static_cast<Oid>(given.type));
      values.push_back(given.value);
    }
    for (const std::string_view each : split_statements(text.as_bytes())) {
      if (statement) std::exchange(statement, nullptr)->run_to_end();
      statement = runtime_.runner->start({each, types, values, !is_volatile()});
    }
  } else {
    gather(*source.sql);
    statement = runtime_.runner->start(request_for(*source.sql));
  }
  // Its values may be of a type that is newer than this frame's catalog.
  must_catch_up_ = true;
  catch_up();
  must_catch_up_ = true;
  return statement;
}

std::unique_ptr<NestedStatement> Activation::start_query(const Source& source) {
  std::unique_ptr<NestedStatement> query = start(source);
  if (!query || !query->returns_rows()) throw SqlError("42P11", "the statement does not return rows");
  return query;
}

void Activation::check_statements() {
  for (const Fragment& fragment : program_.fragments) {
    gather(fragment);
    std::vector<OutputColumn> columns;
    if (fragment.sets_found) columns = runtime_.runner->describe(request_for(fragment));
    if (&fragment == &program_.fragments.back() && program_.result.type.id != TypeId::kVoid)
      require_result_types(fields_in(columns, nullptr));
  }
}

}  // namespace tideline::sql::routine
