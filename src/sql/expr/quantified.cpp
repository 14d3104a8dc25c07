#include "sql/expr/quantified.h"

#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

template <bool Any>
Value test_elements(const Expr& node, EvalContext& context) {
  std::array operands = {node.args[0]->evaluate(context), Value()};
  const Value array = node.args[1]->evaluate(context);
  if (array.is_null()) return {};
  const Expr& test = *node.args[2];
  Arena arena(context.environment->memory);
  EvalContext of_test{context.environment, &arena};
  Value outcome = Value::boolean(!Any);
  for (ArrayReader elements(array); !elements.done(); arena.reset()) {
    context.environment->check_interrupts();
    operands[1] = elements.next();
    const Value one = operands[0].is_null() || operands[1].is_null()
                          ? Value()
                          : test.function->body({operands, test, of_test});
    if (identical(one, Value::boolean(Any))) return one;
    if (one.is_null()) outcome = one;
  }
  return outcome;
}

}  // namespace

ExprPtr make_quantified(ExprKind kind, std::vector<ExprPtr> arguments, int location) {
  static const Function any{
      .name = kForAny, .result = TypeId::kBool, .evaluator = test_elements<true>, .strict = false};
  static const Function all{
      .name = kForAll, .result = TypeId::kBool, .evaluator = test_elements<false>, .strict = false};
  return finish({.kind = ExprKind::kCall,
                 .type = TypeId::kBool,
                 .location = location,
                 .args = std::move(arguments),
                 .function = kind == ExprKind::kAny ? &any : &all});
}

}  // namespace tideline::sql
