#include "sql/expr/user_aggregates.h"

#include <algorithm>

#include "sql/catalog/polymorphism.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

// What the groups of one call share. A statement that calls a routine has one thread.
struct Stepper {
  // Only a session can bind it, and accumulators first meet one here.
  void prepare(Runtime& runtime) {
    const Routine& aggregate = require_routine(runtime.catalog(), call.index);
    if (!runtime.may(runtime.catalog(), aggregate, privilege::kExecute))
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for aggregate {}", aggregate.name);
    if (!step.call) step = bind_step(instance_of(aggregate, settled_type(aggregate, call.args)), runtime);
  }

  Expr call;
  AggregateStep step;
  std::vector<Value> row;
};

class SteppedState final : public Placeable<SteppedState> {
 public:
  explicit SteppedState(const Expr& call)
      : shared_(std::make_shared<Stepper>(Stepper{.call = call})), state_(call.constant) {}

  void add(std::span<const Value> args, const FormatContext& context) override {
    // NOLINTNEXTLINE(*-const-cast): operators pass their session, which other accumulators only read.
    auto& runtime = const_cast<Runtime&>(dynamic_cast<const Runtime&>(context));
    shared_->prepare(runtime);
    if (shared_->step.strict) {
      if (std::ranges::any_of(args, &Value::is_null)) return;
      const bool is_first = !std::exchange(has_begun_, true);
      if (state_.get().is_null()) return state_.set(is_first ? args[0] : Value());
    }
    std::vector<Value>& row = shared_->row;
    row.assign(1, state_.get());
    row.insert(row.end(), args.begin(), args.end());
    Arena arena(runtime.memory);
    EvalContext of_row{&runtime, &arena, row.data()};
    state_.set(shared_->step.call->evaluate(of_row));
  }
  [[nodiscard]] Value result(Arena& /*arena*/) const override { return state_.get(); }
  void reset() override {
    state_ = shared_->call.constant;
    has_begun_ = false;
  }
  [[nodiscard]] std::size_t outside_bytes() const override { return state_.capacity(); }
  [[nodiscard]] bool may_grow() const override { return info_of(shared_->call.type.id).length < 0; }

 private:
  std::shared_ptr<Stepper> shared_;
  OwnedValue state_;
  bool has_begun_ = false;
};

std::unique_ptr<Accumulator> accumulate(const Expr& call) { return std::make_unique<SteppedState>(call); }

}  // namespace

AggregateStep bind_step(const Routine& aggregate, Environment& environment) {
  std::vector<ExprPtr> row = {make_column(aggregate.aggregate.state.type, 0)};
  for (const RoutineParameter& parameter : aggregate.parameters)
    row.push_back(make_column(parameter.type.type, static_cast<std::uint32_t>(row.size())));
  const ExprPtr call = bind_callee(aggregate.aggregate.step, std::move(row), environment);
  const Type state = aggregate.aggregate.state.type;
  if (call->kind != ExprKind::kCall || call->type.id != state.id)
    throw SqlError(sqlstate::kDatatypeMismatch, "return type of transition function is not {}",
                   type_name(state, &environment));
  const bool strict = calls_routine(*call) ? require_routine(environment.catalog(), call->index).strict
                                           : call->function->strict;
  // The first input then becomes the state. The function may have been made strict since CREATE AGGREGATE.
  if (strict && !aggregate.aggregate.has_initial && aggregate.parameters[0].type.type.id != state.id)
    throw SqlError(
        sqlstate::kInvalidFunctionDefinition,
        "must not omit initial value when transition function is strict and transition type is not "
        "compatible with input type");
  return {call, strict};
}

Expr accumulation_of(const Routine& aggregate, std::vector<ExprPtr> arguments, Environment& environment) {
  static const Function function{
      .name = kRoutineCall, .result = kAnyType, .accumulate = accumulate, .strict = false};
  const AggregateParts& parts = aggregate.aggregate;
  Expr call{.kind = ExprKind::kAggregate,
            .index = aggregate.oid,
            .type = parts.state.type,
            .args = std::move(arguments),
            .function = &function};
  Arena arena(environment.memory);
  if (parts.has_initial) call.constant.set(parse_text(call.type, parts.initial, environment, arena));
  return call;
}

}  // namespace tideline::sql
