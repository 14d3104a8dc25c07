#include "sql/plan/implication.h"

#include <algorithm>

#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

using enum ExprKind;

constexpr std::size_t kMaxListItems = 100;  // A longer list implies only itself.
constexpr std::size_t kMaxSteps = 100'000;

CompareOp negated(CompareOp op) {
  using enum CompareOp;
  constexpr std::array kOpposites{kNotEqual, kEqual, kGreaterOrEqual, kGreater, kLessOrEqual, kLess};
  return kOpposites[static_cast<std::size_t>(op)];
}

bool is_value(const Expr& expr) { return expr.kind == kConstant && !expr.constant.get().is_null(); }

ExprPtr simplified(const ExprPtr& node, bool negate) {
  const auto changed = [&](ExprKind kind, CompareOp op) {
    Expr copy = *node;
    copy.kind = kind;
    copy.op = op;
    return finish(std::move(copy));
  };
  switch (node->kind) {
    case kNot:
      return simplified(node->args[0], !negate);
    case kAnd:
    case kOr: {
      std::vector<ExprPtr> terms;
      terms.reserve(node->args.size());
      for (const ExprPtr& term : node->args) terms.push_back(simplified(term, negate));
      if (!negate && terms == node->args) return node;
      return (node->kind == kAnd) != negate ? make_and(std::move(terms)) : make_or(std::move(terms));
    }
    case kCompare:
      for (const std::size_t side : {0, 1}) {
        const Expr& flag = *node->args[side];
        if (flag.type.id != TypeId::kBool || !is_value(flag) || node->op > CompareOp::kNotEqual) continue;
        const bool same = flag.constant.get().is_true() == (node->op == CompareOp::kEqual);
        return simplified(node->args[1 - side], same == negate);
      }
      return negate ? changed(kCompare, negated(node->op)) : node;
    case kAny:
    case kAll:
      return negate ? changed(node->kind == kAny ? kAll : kAny, negated(node->op)) : node;
    case kIsNull:
    case kIsNotNull:
      return negate ? changed(node->kind == kIsNull ? kIsNotNull : kIsNull, node->op) : node;
    default:
      return negate ? make_not(node) : node;
  }
}

// A short list of constants as the OR or the AND that it stands for.
ExprPtr spelt_out(const ExprPtr& node) {
  if ((node->kind != kAny && node->kind != kAll) || !is_value(*node->args[1])) return node;
  const TypeId type = info_of(node->args[1]->type.id).element;
  std::vector<ExprPtr> terms;
  for (ArrayReader items(node->args[1]->constant.get()); !items.done();) {
    if (terms.size() == kMaxListItems) return node;
    terms.push_back(make_compare(node->op, node->args[0], make_constant(type, items.next())));
  }
  if (terms.empty()) return node;
  return node->kind == kAny ? make_or(std::move(terms)) : make_and(std::move(terms));
}

// Constants of one Representation are the same whatever their types, as 'a'::varchar and 'a'::text are.
bool same_operand(const Expr& left, const Expr& right) {
  if (left.kind != kConstant || right.kind != kConstant) return same_expr(left, right);
  return identical(left.constant.get(), right.constant.get());
}

// Whether `node` is NULL, or not true, whenever `operand` is NULL.
bool is_strict_in(const Expr& node, const Expr& operand) {
  if (same_expr(node, operand)) return true;
  const bool strict = node.kind == kCompare || node.kind == kCast || node.kind == kNot ||
                      (node.kind == kCall && node.function->strict);
  return strict &&
         std::ranges::any_of(node.args, [&](const ExprPtr& arg) { return is_strict_in(*arg, operand); });
}

// Whether `x given a` implies `x needed b`, where `order` is that of a and b.
bool bound_implies(CompareOp given, CompareOp needed, int order) {
  // With a and b at -2, 0 or 2, the odd numbers stand for the values around and between them.
  const int a = 2 * std::clamp(order, -1, 1);
  for (int x = -3; x <= 3; ++x) {
    if (satisfies(given, x - a) && !satisfies(needed, x)) return false;
  }
  return true;
}

bool comparison_implies(const Expr& term, const Expr& condition) {
  for (const std::size_t mine : {0, 1}) {
    for (const std::size_t its : {0, 1}) {
      if (!same_expr(*term.args[mine], *condition.args[its])) continue;
      const Expr& given = *term.args[1 - mine];
      const Expr& needed = *condition.args[1 - its];
      const bool same = same_operand(given, needed);
      const Comparator order = comparator_for(given.type.id);
      if (!same && (!is_value(given) || !is_value(needed) || order != comparator_for(needed.type.id)))
        continue;
      if (bound_implies(mine == 0 ? term.op : commute(term.op),
                        its == 0 ? condition.op : commute(condition.op),
                        same ? 0 : order(given.constant.get(), needed.constant.get()))) {
        return true;
      }
    }
  }
  return false;
}

bool atom_implies(const Expr& term, const Expr& condition) {
  if (condition.volatility == Volatility::kVolatile) return false;
  if (same_expr(term, condition)) return true;
  if (condition.kind == kIsNotNull) {
    // `x = ANY (list)` is false for NULL and an empty list, and `x <> ALL (list)` is true.
    return is_strict_in(term.kind == kAny ? *term.args[0] : term, *condition.args[0]);
  }
  if (term.volatility == Volatility::kVolatile) return false;
  if (term.kind != condition.kind) return false;
  if (term.kind == kCompare) return comparison_implies(term, condition);
  return (term.kind == kAny || term.kind == kAll) && term.op == condition.op &&
         std::ranges::equal(term.args, condition.args,
                            [](const ExprPtr& a, const ExprPtr& b) { return same_operand(*a, *b); });
}

class Prover {
 public:
  bool proves(const ExprPtr& written_term, const ExprPtr& written_condition) {
    if (++steps_ > kMaxSteps) return false;
    const ExprPtr term = spelt_out(written_term);
    const ExprPtr condition = spelt_out(written_condition);
    const auto follows = [&](const ExprPtr& part) { return proves(term, part); };
    const auto suffices = [&](const ExprPtr& part) { return proves(part, condition); };
    if (condition->kind == kAnd) return std::ranges::all_of(condition->args, follows);
    if (term->kind == kOr) return std::ranges::all_of(term->args, suffices);
    if (condition->kind == kOr && std::ranges::any_of(condition->args, follows)) return true;
    if (term->kind == kAnd) return std::ranges::any_of(term->args, suffices);
    return atom_implies(*term, *condition);
  }

 private:
  std::size_t steps_ = 0;
};

}  // namespace

ExprPtr simplify_condition(const ExprPtr& condition) { return simplified(condition, false); }

bool implies(std::span<const ExprPtr> terms, const ExprPtr& condition) {
  if (condition->kind == kConstant) return condition->constant.get().is_true();
  return Prover().proves(simplify_condition(make_and({terms.begin(), terms.end()})),
                         simplify_condition(condition));
}

}  // namespace tideline::sql
