// Each node holds a pointer to the function that evaluates it, chosen once by finish().
#include <algorithm>
#include <array>

#include "runtime/task.h"
#include "sql/expr/casts.h"
#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

// From this size on, a constant list is searched by bisection.
constexpr std::size_t kSortedListSize = 8;

Value constant(const Expr& node, EvalContext& /*context*/) { return node.constant.get(); }
Value column(const Expr& node, EvalContext& context) { return context.row[node.index]; }
Value parameter(const Expr& node, EvalContext& context) { return context.parameters[node.index]; }
Value operand(const Expr& /*node*/, EvalContext& context) { return context.operand; }
Value subquery(const Expr& node, EvalContext& context) {
  return context.environment->subquery(node, context);
}

Value outer_column(const Expr& node, EvalContext& context) {
  const EvalContext* owner = &context;
  for (int level = 0; level < node.levels_up; ++level) owner = owner->outer;
  return owner->row[node.index];
}

Value misplaced(const Expr& node, EvalContext& /*context*/) {
  throw unsupported(fmt::format("{}() at this place in a statement", function_name(node)), node.location);
}

// One row may hold any number of calls, so each that may take long checks for a cancel. No call takes turns
// within itself, so the longest must not run among payments.
[[gnu::noinline]] void before_call_on_large(Value value, const EvalContext& context) {
  constexpr std::size_t kLongCallBytes = 256 * kKiB;
  if (value.as_bytes().size() >= kLongCallBytes) step_aside();
  context.environment->check_interrupts();
}

Value checked(Value value, const EvalContext& context) {
  if (value.is_large()) [[unlikely]]
    before_call_on_large(value, context);
  return value;
}

// Most operands are columns, which need no call.
Value argument(const Expr& node, std::size_t i, EvalContext& context) {
  const Expr& arg = *node.args[i];
  return checked(arg.evaluator == column ? context.row[arg.index] : arg.evaluate(context), context);
}

Value comparison(const Expr& node, EvalContext& context) {
  const Value left = argument(node, 0, context);
  const Value right = argument(node, 1, context);
  if (left.is_null() || right.is_null()) return {};
  return Value::boolean(satisfies(node.op, node.comparator(left, right)));
}

Value is_distinct(const Expr& node, EvalContext& context) {
  const Value left = argument(node, 0, context);
  const Value right = argument(node, 1, context);
  if (left.is_null() || right.is_null()) return Value::boolean(left.is_null() != right.is_null());
  return Value::boolean(node.comparator(left, right) != 0);
}

// ANY stops at the first true comparison, ALL at the first false one.
Value any_or_all(const Expr& node, EvalContext& context) {
  const bool decisive = node.kind == ExprKind::kAny;
  const Value left = argument(node, 0, context);
  const Value array = argument(node, 1, context);
  if (array.is_null()) return {};
  Value result = Value::boolean(!decisive);
  for (ArrayReader elements(array); !elements.done();) {
    const Value element = elements.next();
    if (left.is_null() || element.is_null()) {
      result = {};
    } else if (satisfies(node.op, node.comparator(left, element)) == decisive) {
      return Value::boolean(decisive);
    }
  }
  return result;
}

auto ordering(const Expr& node) {
  return [compare = node.comparator](Value left, Value right) { return compare(left, right) < 0; };
}

Value in_sorted_list(const Expr& node, EvalContext& context) {
  const Value left = argument(node, 0, context);
  if (left.is_null()) return {};
  return Value::boolean(std::ranges::binary_search(node.sorted, left, ordering(node)) ==
                        (node.kind == ExprKind::kAny));
}

template <bool Decisive>
Value and_or(const Expr& node, EvalContext& context) {
  Value result = Value::boolean(!Decisive);
  for (const ExprPtr& term : node.args) {
    const Value value = term->evaluate(context);
    if (Decisive ? value.is_true() : value.is_false()) return value;
    if (value.is_null()) result = value;
  }
  return result;
}

Value negation(const Expr& node, EvalContext& context) {
  const Value value = argument(node, 0, context);
  return value.is_null() ? value : Value::boolean(value.is_false());
}

Value null_test(const Expr& node, EvalContext& context) {
  return Value::boolean(argument(node, 0, context).is_null() == (node.kind == ExprKind::kIsNull));
}

Value boolean_test(const Expr& node, EvalContext& context) {
  const Value value = argument(node, 0, context);
  const std::array<bool, 3> states = {value.is_true(), value.is_false(), value.is_null()};
  return Value::boolean(states[node.index / 2] == (node.index % 2 == 0));
}

Value evaluate_with(Value operand, const Expr& condition, const EvalContext& context) {
  EvalContext inner = context;
  inner.operand = operand;
  return condition.evaluate(inner);
}

Value case_when(const Expr& node, EvalContext& context) {
  const bool has_operand = node.kind == ExprKind::kCaseOf;
  const Value operand = has_operand ? argument(node, 0, context) : context.operand;
  for (std::size_t i = has_operand ? 1 : 0; i + 1 < node.args.size(); i += 2) {
    if (evaluate_with(operand, *node.args[i], context).is_true()) return argument(node, i + 1, context);
  }
  return node.args.back()->evaluate(context);
}

Value null_if(const Expr& node, EvalContext& context) {
  const Value value = argument(node, 0, context);
  return evaluate_with(value, *node.args[1], context).is_true() ? Value() : value;
}

Value coalesce(const Expr& node, EvalContext& context) {
  for (const ExprPtr& arg : node.args) {
    if (const Value value = arg->evaluate(context); !value.is_null()) return value;
  }
  return {};
}

Value extreme(const Expr& node, EvalContext& context) {
  const CompareOp better = node.kind == ExprKind::kGreatest ? CompareOp::kGreater : CompareOp::kLess;
  Value best;
  for (const ExprPtr& arg : node.args) {
    const Value value = checked(arg->evaluate(context), context);
    if (!value.is_null() && (best.is_null() || satisfies(better, node.comparator(value, best)))) best = value;
  }
  return best;
}

std::vector<Value> all_arguments(const Expr& node, EvalContext& context) {
  std::vector<Value> values;
  values.reserve(node.args.size());
  for (const ExprPtr& arg : node.args) values.push_back(checked(arg->evaluate(context), context));
  return values;
}

Value array(const Expr& node, EvalContext& context) {
  return make_array(all_arguments(node, context), *context.arena);
}

Value subscript(const Expr& node, EvalContext& context) {
  const Value whole = argument(node, 0, context);
  const Value position = argument(node, 1, context);
  if (whole.is_null() || position.is_null()) return {};
  return element_at(node.type.id, whole, position.as_integer());
}

Value cast(const Expr& node, EvalContext& context) {
  Value value = argument(node, 0, context);
  if (value.is_null()) return value;
  if (node.converter != nullptr) value = node.converter(value, node.args[0]->type.id, node.type.id, context);
  return node.type.modifier < 0 ? value
                                : apply_modifier(node.type, value, node.explicit_cast, *context.arena);
}

template <std::size_t Count>
Value strict_call(const Expr& node, EvalContext& context) {
  std::array<Value, Count> args;
  bool any_null = false;
  for (std::size_t i = 0; i < Count; ++i) {
    args[i] = argument(node, i, context);
    any_null |= args[i].is_null();
  }
  return any_null ? Value() : node.function->body({args, node, context});
}

Value general_call(const Expr& node, EvalContext& context) {
  const std::vector<Value> args = all_arguments(node, context);
  if (node.function->strict && std::ranges::any_of(args, &Value::is_null)) return {};
  return node.function->body({args, node, context});
}

Evaluator call_evaluator(const Expr& node) {
  constexpr std::array<Evaluator, 4> kByCount = {general_call, strict_call<1>, strict_call<2>,
                                                 strict_call<3>};
  if (node.function->evaluator != nullptr) return node.function->evaluator;
  return node.function->strict && node.args.size() < kByCount.size() ? kByCount[node.args.size()]
                                                                     : general_call;
}

Evaluator list_evaluator(Expr& node) {
  node.sorted.clear();
  const Value list = node.args[1]->constant.get();
  const CompareOp membership = node.kind == ExprKind::kAny ? CompareOp::kEqual : CompareOp::kNotEqual;
  if (node.args[1]->kind != ExprKind::kConstant || list.is_null() || node.op != membership) return any_or_all;
  std::vector<Value> elements = array_elements(list);
  if (elements.size() < kSortedListSize || std::ranges::any_of(elements, &Value::is_null)) return any_or_all;
  std::ranges::sort(elements, ordering(node));
  node.sorted = std::move(elements);
  return in_sorted_list;
}

Evaluator choose_evaluator(Expr& node) {
  using enum ExprKind;
  switch (node.kind) {
    case kConstant:
      return constant;
    case kColumn:
      return node.levels_up == 0 ? column : outer_column;
    case kParameter:
      return parameter;
    case kOperand:
      return operand;
    case kCompare:
      return comparison;
    case kIsDistinct:
      return is_distinct;
    case kAny:
    case kAll:
      return list_evaluator(node);
    case kAnd:
      return and_or<false>;
    case kOr:
      return and_or<true>;
    case kNot:
      return negation;
    case kIsNull:
    case kIsNotNull:
      return null_test;
    case kBooleanTest:
      return boolean_test;
    case kCase:
    case kCaseOf:
      return case_when;
    case kNullIf:
      return null_if;
    case kCoalesce:
      return coalesce;
    case kGreatest:
    case kLeast:
      return extreme;
    case kArray:
      return array;
    case kSubscript:
      return subscript;
    case kCast:
      return cast;
    case kCall:
      return call_evaluator(node);
    case kSubquery:
      return subquery;
    case kSetCall:
    case kAggregate:
      break;
  }
  return misplaced;
}

bool compares(const Expr& node) {
  using enum ExprKind;
  return node.kind == kCompare || node.kind == kIsDistinct || node.kind == kAny || node.kind == kAll ||
         node.kind == kGreatest || node.kind == kLeast || (node.kind == kSubquery && !node.args.empty());
}

}  // namespace

ExprPtr finish(Expr node) {
  constexpr int kMaxDepth = 2100;  // Casts may double the levels that the parser allows.
  node.depth = node.filter ? node.filter->depth : 0;
  for (const ExprPtr& arg : node.args) node.depth = std::max(node.depth, arg->depth);
  if (++node.depth > kMaxDepth)
    throw SqlError(sqlstate::kStatementTooComplex, "expression is nested more than {} levels deep",
                   kMaxDepth);
  node.volatility = node.kind == ExprKind::kSubquery ? Volatility::kStable : Volatility::kImmutable;
  if (node.function != nullptr) node.volatility = node.function->volatility;
  if (node.kind == ExprKind::kCast) {
    const std::optional<Cast> how = find_cast(node.args[0]->type.id, node.type.id);
    CHECK(how.has_value());
    node.converter = node.saturating ? convert_time_saturating : how->convert;
    node.volatility = how->volatility;
  }
  for (const ExprPtr& arg : node.args) node.volatility = std::max(node.volatility, arg->volatility);
  if (node.filter) node.volatility = std::max(node.volatility, node.filter->volatility);
  if (compares(node)) node.comparator = comparator_for(node.args[0]->type.id);
  node.type.collation = derive_collation(node);
  node.evaluator = choose_evaluator(node);
  return std::make_shared<const Expr>(std::move(node));
}

std::unique_ptr<ValueSet> empty_set() {
  struct NoRows : ValueSet {
    std::optional<Value> next(Arena& /*arena*/) override { return std::nullopt; }
  };
  return std::make_unique<NoRows>();
}

std::unique_ptr<ValueSet> open_set(const Expr& call, EvalContext& context) {
  const std::vector<Value> args = all_arguments(call, context);
  if (call.function->strict && std::ranges::any_of(args, &Value::is_null)) return empty_set();
  MemoryCharge copies(context.environment->memory);
  for (const Value arg : args) {
    if (arg.is_large()) copies.add(arg.as_bytes().size());
  }
  std::unique_ptr<ValueSet> set = call.function->open({args, call, context});
  set->arguments = std::move(copies);
  return set;
}

}  // namespace tideline::sql
