// The steps that assign, branch, repeat and run SQL.
#include "sql/expr/parts.h"
#include "sql/routine/activation.h"
#include "sql/routine/calls.h"
#include "sql/types/array.h"

namespace tideline::sql::routine {
namespace {

constexpr SqlState kInvalidTermination = "2D000";

const Expr& without_casts(const Expr& expr) {
  return expr.kind == ExprKind::kCast && !expr.explicit_cast ? without_casts(*expr.args[0]) : expr;
}

// Reads as far ahead as PostgreSQL does. That shows in which rows get locked, and in what the query's
// functions see of the loop's writes.
class RowsAhead {
 public:
  RowsAhead(NestedStatement& query, MemoryAccount* account, bool one_by_one)
      : query_(query), arena_(account), batch_(one_by_one ? 1 : kFirstBatch) {}

  // Null at the end. Valid until the next call.
  const Value* next() {
    if (batch_ == 1 || query_.columns().empty()) return query_.next();
    if (taken_ == values_.size()) fill();
    return values_.empty() ? nullptr : &values_[std::exchange(taken_, taken_ + query_.columns().size())];
  }

 private:
  static constexpr std::size_t kFirstBatch = 10;
  static constexpr std::size_t kLaterBatch = 50;

  void fill() {
    values_.clear();
    arena_.reset();
    taken_ = 0;
    for (std::size_t left = std::exchange(batch_, kLaterBatch);
         left > 0 && (arena_.reserved_bytes() < kMiB || query_.has_effects()); --left) {
      const Value* row = query_.next();
      if (row == nullptr) return;
      for (const Value value : std::span(row, query_.columns().size()))
        values_.push_back(value.copy_to(arena_));
    }
  }

  NestedStatement& query_;
  Arena arena_;
  std::size_t batch_;
  std::vector<Value> values_;
  std::size_t taken_ = 0;
};

}  // namespace

void Activation::begin_step() {
  constexpr std::uint32_t kStepsPerCheck = 64;
  if (++runtime_.routine_steps % kStepsPerCheck == 0) runtime_.check_interrupts();
  arena_.reset();
}

Activation::Flow Activation::run(const Steps& steps) {
  for (const Step& step : steps) {
    line_ = step.line;
    begin_step();
    const Flow flow = std::visit([this](const auto& action) { return perform(action); }, step.action);
    if (flow != Flow::kOn) return flow;
  }
  return Flow::kOn;
}

Activation::Flow Activation::perform(const Block& block) {
  for (const VariableId id : block.declared) {
    const Variable& variable = program_.variables[id];
    const TypeId type = variable.type.type.id;
    begin_step();
    assign({id}, variable.initial != nullptr ? evaluate(*variable.initial, type) : FieldValue{{}, type, {}});
  }
  const Flow flow = block.handlers.empty() ? run(block.body) : run_with_handlers(block);
  return flow == Flow::kExit && jump_to_ == block.label ? Flow::kOn : flow;
}

Activation::Flow Activation::perform(const Assign& step) {
  if (step.subscript != nullptr) {
    assign_element(step);
  } else {
    assign(step.target, evaluate(*step.value, type_wanted_by(step.target)));
  }
  return Flow::kOn;
}

// The array grows to reach the element, with NULLs between.
void Activation::assign_element(const Assign& step) {
  const TypeId type = type_wanted_by(step.target);
  if (type == TypeId::kJsonb)
    throw unsupported("assigning to a part of a jsonb value").with_hint("Use jsonb_set().");
  if (!is_array(type))
    throw SqlError(sqlstate::kDatatypeMismatch, "cannot subscript type {}", type_name(type, &runtime_));
  const Value subscript = evaluate_as(*step.subscript, TypeId::kInt4);
  if (subscript.is_null())
    throw SqlError(sqlstate::kNullValueNotAllowed, "array subscript in assignment must not be null");
  const Value element = evaluate_as(*step.value, info_of(type).element);
  const Value held = read(step.target).value;
  const NamedType& declared = program_.variables[step.target.variable].type;
  if (Cell& cell = cells_[step.target.variable];
      declared == NamedType{type} && held.has_bytes() && held.as_bytes().data() == cell.bytes.data()) {
    const std::size_t capacity = cell.bytes.capacity();
    if (set_in_place(info_of(type).element, cell.bytes, subscript.as_integer(), element)) {
      cell.value = Value::bytes(cell.bytes);
      return charge(cell.bytes.capacity() - capacity);
    }
  }
  assign(step.target, {{}, type, with_element(held, subscript, element, arena_)});
}

Activation::Flow Activation::perform(const Choice& choice) {
  if (choice.operand != nullptr) {
    FieldValue operand = evaluate(*choice.operand);
    operand.name = "value";
    store(choice.holder, make_row(nullptr, {operand}));
  }
  for (const auto& [condition, body] : choice.branches) {
    if (holds(condition)) return run(body);
  }
  if (choice.must_match)
    throw SqlError("20000", "case not found").with_hint("CASE statement is missing ELSE part.");
  return Flow::kOn;
}

template <class Advance>
Activation::Flow Activation::repeat(const Repeated& loop, bool sets_found, Advance advance) {
  const int line = line_;
  bool has_run = false;
  Flow flow = Flow::kOn;
  while (flow == Flow::kOn) {
    line_ = line;
    begin_step();
    if (!advance()) break;
    has_run = true;
    flow = run(loop.body);
    if (flow == Flow::kContinue && jump_to_ == loop.label) flow = Flow::kOn;
  }
  if (sets_found) set_found(has_run);
  return flow == Flow::kExit && jump_to_ == loop.label ? Flow::kOn : flow;
}

Activation::Flow Activation::perform(const While& loop) {
  return repeat(loop, false, [&] { return holds(loop.condition); });
}

Activation::Flow Activation::perform(const ForRange& loop) {
  const auto number = [&](const Fragment& expression, std::string_view what) {
    const Value value = evaluate_as(expression, TypeId::kInt4);
    if (value.is_null())
      throw SqlError(sqlstate::kNullValueNotAllowed, "{} of FOR loop cannot be null", what);
    return value.as_integer();
  };
  std::int64_t next = number(*loop.first, "lower bound");
  const std::int64_t last = number(*loop.last, "upper bound");
  const std::int64_t stride = loop.stride != nullptr ? number(*loop.stride, "BY value") : 1;
  if (stride <= 0)
    throw SqlError(sqlstate::kInvalidParameterValue, "BY value of FOR loop must be greater than zero");
  return repeat(loop, true, [&] {
    if (loop.reverse ? next < last : next > last) return false;
    cells_[loop.counter].value = Value::integer(next);
    next += loop.reverse ? -stride : stride;
    return true;
  });
}

Activation::Flow Activation::perform(const ForRows& loop) {
  const std::unique_ptr<NestedStatement> query = start_query(loop.source);
  query->expect_steps();
  RowsAhead rows(*query, runtime_.memory, !is_atomic_);
  bool is_first = true;
  return repeat(loop, true, [&] {
    const Value* row = rows.next();
    must_catch_up_ = true;
    if (std::exchange(is_first, false) || row != nullptr)
      assign_row(loop.targets, fields_in(query->columns(), row));
    return row != nullptr;
  });
}

Activation::Flow Activation::perform(const ForElements& loop) {
  const FieldValue array = evaluate(*loop.array);
  if (array.value.is_null())
    throw SqlError(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
  if (!is_array(array.type)) {
    throw SqlError(sqlstate::kDatatypeMismatch, "FOREACH expression must yield an array, not type {}",
                   type_name(array.type, &runtime_));
  }
  Arena kept(runtime_.memory);
  ArrayReader elements(array.value.copy_to(kept));
  const TypeId type = info_of(array.type).element;
  if (loop.targets.size() > 1 && !is_composite(type))
    throw SqlError(sqlstate::kDatatypeMismatch, "cannot assign non-composite value to a row variable");
  return repeat(loop, true, [&] {
    if (elements.done()) return false;
    const Value element = elements.next();
    loop.targets.size() == 1 ? assign(loop.targets[0], {{}, type, element})
                             : assign_row(loop.targets, fields_in(element));
    return true;
  });
}

Activation::Flow Activation::perform(const Jump& jump) {
  if (!holds(jump.condition)) return Flow::kOn;
  jump_to_ = jump.label;
  return jump.continues ? Flow::kContinue : Flow::kExit;
}

void Activation::select_into(const RunSql& step, NestedStatement& statement) {
  const bool only_one = step.strict || (statement.writes() && !step.source.is_dynamic);
  const Value* first = statement.next();
  // A handler of the two errors below sees these.
  row_count_ = first != nullptr ? 1 : 0;
  if (!step.source.is_dynamic && step.source.sql->sets_found) set_found(first != nullptr);
  if (first == nullptr && step.strict) throw SqlError("P0002", "query returned no rows");
  // The variables keep their values if the rest of the statement fails.
  Fields row = fields_in(statement.columns(), first);
  for (FieldValue& field : row) field.value = field.value.copy_to(arena_);
  if (only_one && statement.next() != nullptr) {
    row_count_ = statement.finish();
    throw SqlError("P0003", "query returned more than one row")
        .with_hint("Make sure the query returns a single row, or use LIMIT 1.");
  }
  row_count_ = step.source.is_dynamic ? statement.run_to_end() : statement.finish();
  assign_row(step.targets, row);
}

Activation::Flow Activation::perform(const RunSql& step) {
  const Source& source = step.source;
  const bool needs_targets = step.targets.empty() && !step.may_discard;
  const bool may_be_formula = !source.is_dynamic && source.sql->is_formula && !needs_targets;
  if (const Formula* formula = may_be_formula ? formula_of(*source.sql, TypeId::kUnknown) : nullptr) {
    const FieldValue value = compute(*formula);
    if (!step.targets.empty()) assign_row(step.targets, {value});
    row_count_ = 1;
  } else if (const std::unique_ptr<NestedStatement> statement = start(source); !step.targets.empty()) {
    if (!statement || !statement->returns_rows())
      throw SqlError(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
    select_into(step, *statement);
  } else {
    row_count_ = statement ? statement->run_to_end() : 0;
    if (needs_targets && statement->returns_rows()) {
      throw SqlError(sqlstate::kSyntaxError, "query has no destination for result data")
          .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.");
    }
  }
  if (!source.is_dynamic && source.sql->sets_found) set_found(row_count_ > 0);
  return Flow::kOn;
}

Activation::Flow Activation::perform(const CallProcedure& step) {
  const Formula* formula = formula_of(*step.call, TypeId::kUnknown);
  if (formula == nullptr || !is_volatile()) return perform(RunSql{{step.call}});  // That says what is wrong.
  const Expr& call = *formula->expr;
  const std::vector<RoutineParameter>& parameters =
      require_routine(runtime_.catalog(), call.index).parameters;
  std::vector<const Place*> targets;
  for (std::size_t i = 0; i < parameters.size(); ++i) {
    if (!parameters[i].is_output()) continue;
    const Expr& argument = without_casts(*call.args[i]);
    if (argument.kind != ExprKind::kParameter)
      throw SqlError(sqlstate::kSyntaxError, "the argument for output parameter {} is not writable", i + 1);
    const Variable& variable =
        program_.variables[targets.emplace_back(&step.call->parameters[argument.index])->variable];
    if (variable.constant) throw SqlError("22005", "variable \"{}\" is declared CONSTANT", variable.name);
  }
  must_catch_up_ = true;
  const Value result = call_procedure(call, context_, may_commit_);
  const Fields given = fields_in(targets.empty() ? Value() : result);
  for (std::size_t i = 0; i < given.size(); ++i) assign(*targets[i], given[i]);
  return Flow::kOn;
}

Activation::Flow Activation::perform(const EndTransaction& step) {
  if (!may_commit_) {
    throw SqlError(kInvalidTermination, "invalid transaction termination")
        .with_hint(
            "Only a CALL or DO outside a transaction block may do that, and not in a block with EXCEPTION.");
  }
  runtime_.heed_lock_timeout();  // For the deferred checks.
  runtime_.runner->end_transaction(step.commits);
  runtime_.routine_steps =
      0;  // That has checked. A call that now only returns must not be reported as cancelled.
  must_catch_up_ = true;
  return Flow::kOn;
}

}  // namespace tideline::sql::routine
