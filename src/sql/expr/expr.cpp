#include "sql/expr/expr.h"

#include <algorithm>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

ExprPtr make_junction(ExprKind kind, std::vector<ExprPtr> terms) {
  if (terms.empty()) return make_constant(TypeId::kBool, Value::boolean(kind == ExprKind::kAnd));
  if (terms.size() == 1) return terms[0];
  return finish(
      {.kind = kind, .type = TypeId::kBool, .location = terms[0]->location, .args = std::move(terms)});
}

// The inner operand of a subquery belongs to that query's row.
std::span<const ExprPtr> own_args(const Expr& node) {
  const std::span<const ExprPtr> args = node.args;
  return node.kind == ExprKind::kSubquery && !args.empty() ? args.first(1) : args;
}

}  // namespace

ExprPtr make_constant(Type type, Value value, int location) {
  return finish(
      {.kind = ExprKind::kConstant, .type = type, .location = location, .constant = OwnedValue(value)});
}

ExprPtr make_column(Type type, std::uint32_t index, std::uint16_t levels_up, int location) {
  return finish({.kind = ExprKind::kColumn,
                 .levels_up = levels_up,
                 .index = index,
                 .type = type,
                 .location = location});
}

ExprPtr make_parameter(Type type, std::uint32_t index, int location) {
  return finish({.kind = ExprKind::kParameter, .index = index, .type = type, .location = location});
}

ExprPtr make_compare(CompareOp op, ExprPtr left, ExprPtr right) {
  return finish({.kind = ExprKind::kCompare,
                 .op = op,
                 .type = TypeId::kBool,
                 .location = left->location,
                 .args = {std::move(left), std::move(right)}});
}

ExprPtr make_and(std::vector<ExprPtr> terms) { return make_junction(ExprKind::kAnd, std::move(terms)); }
ExprPtr make_or(std::vector<ExprPtr> terms) { return make_junction(ExprKind::kOr, std::move(terms)); }

ExprPtr make_not(ExprPtr operand) {
  return finish({.kind = ExprKind::kNot,
                 .type = TypeId::kBool,
                 .location = operand->location,
                 .args = {std::move(operand)}});
}

ExprPtr collated(Expr node, Collation collation) {
  node.collated = true;
  node.type.collation = collation;
  return finish(std::move(node));
}

Collation common_collation(std::span<const ExprPtr> operands) {
  Collation common = Collation::kDefault;
  for (const ExprPtr& operand : operands) common = std::max(common, operand->type.collation);
  return common;
}

std::span<const ExprPtr> collating_operands(const Expr& node) {
  const std::span<const ExprPtr> args = node.args;
  if (node.kind == ExprKind::kCaseOf) return args.subspan(1);
  return node.kind == ExprKind::kAggregate ? args.first(args.size() - node.order.size()) : args;
}

Collation derive_collation(const Expr& node) {
  if (node.collated) return node.type.collation;
  const std::span<const ExprPtr> operands = collating_operands(node);
  if (node.kind == ExprKind::kNullIf &&
      is_collatable(node.type.id))  // Its second operand is in the comparison.
    return std::max(operands[0]->type.collation, common_collation(operands[1]->args));
  const auto has_collation = [](const ExprPtr& operand) { return is_collatable(operand->type.id); };
  if (node.type.id == TypeId::kName && std::ranges::none_of(operands, has_collation)) return Collation::kC;
  if (node.args.empty()) return implicit(node.type.collation);
  const Collation common = common_collation(operands);
  return common == Collation::kDefault || is_collatable(node.type.id) ? common : Collation::kDefault;
}

CompareOp commute(CompareOp op) {
  switch (op) {
    case CompareOp::kLess:
      return CompareOp::kGreater;
    case CompareOp::kLessOrEqual:
      return CompareOp::kGreaterOrEqual;
    case CompareOp::kGreater:
      return CompareOp::kLess;
    case CompareOp::kGreaterOrEqual:
      return CompareOp::kLessOrEqual;
    default:
      return op;
  }
}

bool same_expr(const Expr& left, const Expr& right) {
  const auto traits = [](const Expr& node) {
    return std::tuple(node.kind, node.op, node.subquery, node.distinct, node.saturating, node.levels_up,
                      node.index - node.repeats, node.type, node.function, node.casing,
                      node.explicit_cast && node.type.modifier >= 0);
  };
  const auto same = [](const ExprPtr& a, const ExprPtr& b) {
    return a == b || (a && b && same_expr(*a, *b));
  };
  return traits(left) == traits(right) && identical(left.constant.get(), right.constant.get()) &&
         left.order == right.order && same(left.filter, right.filter) &&
         std::ranges::equal(left.args, right.args, same);
}

bool any_node(const Expr& root, const std::function<bool(const Expr&)>& test) {
  return test(root) ||
         std::ranges::any_of(own_args(root), [&](const ExprPtr& arg) { return any_node(*arg, test); }) ||
         (root.filter && any_node(*root.filter, test));
}

bool contains(const Expr& root, ExprKind kind) {
  return any_node(root, [kind](const Expr& node) { return node.kind == kind; });
}

ExprPtr rewrite(const ExprPtr& root, const std::function<ExprPtr(const ExprPtr&)>& replace) {
  if (!root) return nullptr;
  if (ExprPtr replacement = replace(root)) return replacement;
  std::optional<Expr> copy;
  const auto changed = [&]() -> Expr& { return copy ? *copy : copy.emplace(*root); };
  for (std::size_t i = 0; i < own_args(*root).size(); ++i) {
    if (ExprPtr arg = rewrite(root->args[i], replace); arg != root->args[i])
      changed().args[i] = std::move(arg);
  }
  if (ExprPtr filter = rewrite(root->filter, replace); filter != root->filter)
    changed().filter = std::move(filter);
  return copy ? finish(std::move(*copy)) : root;
}

void split_and(const ExprPtr& condition, std::vector<ExprPtr>& terms) {
  if (!condition) return;
  if (condition->kind != ExprKind::kAnd) return terms.push_back(condition);
  for (const ExprPtr& term : condition->args) split_and(term, terms);
}

std::string_view function_name(const Expr& call) {
  return call.function == nullptr ? "" : call.function->name;
}

}  // namespace tideline::sql
