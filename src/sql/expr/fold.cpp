// Constant folding. Like PostgreSQL's, it does not enter a branch that a constant rules out, so
// the two raise the same errors.
#include <algorithm>

#include "sql/expr/composites.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum ExprKind;

struct Folding {
  Environment& environment;
  bool only_cheap = false;
};

ExprPtr fold(const ExprPtr& root, const Folding& how);

bool is_constant(const ExprPtr& expr) { return expr->kind == kConstant; }
bool is_null_constant(const ExprPtr& expr) { return is_constant(expr) && expr->constant.get().is_null(); }

// What needs a large frame is kept out of line, so that it is not on the stack at each level of a deep tree.
[[gnu::noinline]] ExprPtr with_args(const Expr& node, std::vector<ExprPtr> args, ExprPtr filter = nullptr) {
  Expr copy = node;
  copy.filter = std::move(filter);
  copy.args = std::move(args);
  return finish(std::move(copy));
}

// What is left of `node` must keep its type, modifier included.
[[gnu::noinline]] ExprPtr in_place_of(const Expr& node, ExprPtr rest) {
  if (rest->type == node.type) return rest;
  if (is_constant(rest)) return make_constant(node.type, rest->constant.get(), node.location);
  return finish({.kind = kCast, .type = node.type, .location = node.location, .args = {std::move(rest)}});
}

[[gnu::noinline]] ExprPtr fold_junction(const Expr& node, const Folding& how) {
  const bool decisive = node.kind == kOr;
  std::vector<ExprPtr> terms;
  for (const ExprPtr& arg : node.args) {
    ExprPtr term = fold(arg, how);
    if (!is_constant(term) || is_null_constant(term)) {
      terms.push_back(std::move(term));
    } else if (term->constant.get().is_true() == decisive) {
      return term;
    }
  }
  if (!terms.empty() && std::ranges::all_of(terms, is_constant)) return terms[0];
  return decisive ? make_or(std::move(terms)) : make_and(std::move(terms));
}

// Puts a constant in the place of the kOperand that `condition` compares.
ExprPtr fold_with_operand(const ExprPtr& condition, const ExprPtr& operand, const Folding& how) {
  if (!operand || !is_constant(operand)) return fold(condition, how);
  const ExprPtr left = rewrite(
      condition->args[0], [&](const ExprPtr& node) { return node->kind == kOperand ? operand : nullptr; });
  return fold(with_args(*condition, {left, condition->args[1]}), how);
}

[[gnu::noinline]] ExprPtr fold_case(const Expr& node, const Folding& how) {
  std::vector<ExprPtr> args;
  const ExprPtr operand = node.kind == kCaseOf ? args.emplace_back(fold(node.args[0], how)) : nullptr;
  const std::size_t first = args.size();
  ExprPtr otherwise = node.args.back();
  for (std::size_t i = first; i + 1 < node.args.size(); i += 2) {
    ExprPtr condition = fold_with_operand(node.args[i], operand, how);
    if (!is_constant(condition)) {
      args.push_back(std::move(condition));
      args.push_back(fold(node.args[i + 1], how));
    } else if (condition->constant.get().is_true()) {
      otherwise = node.args[i + 1];
      break;
    }
  }
  args.push_back(fold(otherwise, how));
  return args.size() == first + 1 ? in_place_of(node, args.back()) : with_args(node, std::move(args));
}

[[gnu::noinline]] ExprPtr fold_coalesce(const Expr& node, const Folding& how) {
  std::vector<ExprPtr> args;
  for (const ExprPtr& arg : node.args) {
    ExprPtr folded = fold(arg, how);
    if (is_null_constant(folded)) continue;
    if (is_constant(args.emplace_back(std::move(folded)))) break;
  }
  if (args.empty()) return make_constant(node.type, {}, node.location);
  return is_constant(args[0]) ? in_place_of(node, args[0]) : with_args(node, std::move(args));
}

[[gnu::noinline]] ExprPtr fold_null_if(const Expr& node, const Folding& how) {
  const ExprPtr value = fold(node.args[0], how);
  const ExprPtr equal = fold_with_operand(node.args[1], value, how);
  if (!is_constant(equal)) return with_args(node, {value, equal});
  return equal->constant.get().is_true() ? make_constant(node.type, {}, node.location) : value;
}

std::ptrdiff_t footprint(const Expr& constant) {
  const Value value = constant.constant.get();
  return value.has_bytes() ? std::ssize(value.as_bytes()) : 0;
}

// Whether its work and its result are bounded by the size of its arguments.
bool is_cheap(const Expr& node) {
  if (node.kind != kCast) return node.kind != kCall;
  const auto element = [](TypeId type) { return is_array(type) ? info_of(type).element : type; };
  const TypeId to = element(node.type.id);
  if (node.converter == nullptr)
    return (to != TypeId::kBpchar && to != TypeId::kBit) || node.type.modifier < 0;
  return info_of(element(node.args[0]->type.id)).category == 'N' && info_of(to).category == 'N';
}

// Such calls are subscripts to PostgreSQL. The path that j[k] makes for #> has no place in the text.
bool is_subscript(const Expr& node) {
  const std::string_view name = function_name(node);
  return name == kArraySlice || (name == "#>" && node.args[1]->kind == kArray && node.args[1]->location < 0);
}

// `node` is `root` with its arguments folded.
[[gnu::noinline]] ExprPtr evaluate_if_constant(const ExprPtr& root, ExprPtr node, const Folding& how) {
  if (node != root && !node->sorted.empty())
    how.environment.grow_plan(std::ssize(node->sorted) * std::ptrdiff_t{sizeof(Value)});
  if (node->kind == kAggregate || node->kind == kSetCall || node->kind == kSubquery) return node;
  if (node->kind == kGreatest || node->kind == kLeast)
    require_comparable(node->type.id, "ordering", node->location);
  const bool strict =
      node->kind == kCompare || node->kind == kCast || (node->kind == kCall && node->function->strict);
  if (strict && std::ranges::any_of(node->args, is_null_constant)) {
    const bool keeps_rows = is_subscript(*node) && contains(*node, kSetCall);
    return keeps_rows ? node : make_constant(node->type, {}, node->location);
  }
  if (node->volatility != Volatility::kImmutable || !std::ranges::all_of(node->args, is_constant) ||
      (how.only_cheap && !is_cheap(*node)))
    return node;
  Arena arena(how.environment.memory);
  EvalContext context{.environment = &how.environment, .arena = &arena};
  const ExprPtr result = make_constant(node->type, node->evaluate(context), node->location);
  std::ptrdiff_t growth = footprint(*result);
  for (std::size_t i = 0; i < node->args.size(); ++i) {
    if (root->args[i]->kind != kConstant) growth -= footprint(*node->args[i]);
  }
  how.environment.grow_plan(growth);
  return result;
}

// A field of ROW(...) needs no other field, whose effects would otherwise repeat, and whose set would add
// rows. Null for anything else.
ExprPtr field_of_made_row(const Expr& node) {
  if (function_name(node) != kSelectField) return nullptr;
  if (node.volatility != Volatility::kVolatile && !contains(node, kSetCall)) return nullptr;
  const ExprPtr inner = field_of_made_row(*node.args[0]);
  const Expr& row = inner ? *inner : *node.args[0];
  const std::size_t place = 2 * std::size_t{node.index} + 1;
  const bool is_there = function_name(row) == kMakeRow && place < row.args.size();
  return is_there && row.args[place]->type.id == node.type.id ? row.args[place] : nullptr;
}

ExprPtr fold_plain(const ExprPtr& root, const Folding& how) {
  if (const ExprPtr field = field_of_made_row(*root)) return fold(field, how);
  std::vector<ExprPtr> args = root->args;
  // The inner operand of a subquery belongs to that query's row.
  for (std::size_t i = 0; i < args.size() && (i == 0 || root->kind != kSubquery); ++i)
    args[i] = fold(args[i], how);
  const ExprPtr filter = fold(root->filter, how);
  const bool same = args == root->args && filter == root->filter;
  return evaluate_if_constant(root, same ? root : with_args(*root, std::move(args), filter), how);
}

ExprPtr fold(const ExprPtr& root, const Folding& how) {
  if (!root) return nullptr;
  switch (root->kind) {
    case kConstant:
    case kColumn:
    case kParameter:
    case kOperand:
      return root;
    case kAnd:
    case kOr:
      return fold_junction(*root, how);
    case kCase:
    case kCaseOf:
      return fold_case(*root, how);
    case kCoalesce:
      return fold_coalesce(*root, how);
    case kNullIf:
      return fold_null_if(*root, how);
    default:
      return fold_plain(root, how);
  }
}

}  // namespace

ExprPtr fold_constants(const ExprPtr& root, Environment& session) { return fold(root, {session}); }

ExprPtr fold_literals(const ExprPtr& root) {
  Environment nobody;
  return fold(root, {nobody, true});
}

}  // namespace tideline::sql
