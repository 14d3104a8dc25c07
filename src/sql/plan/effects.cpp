#include "sql/plan/effects.h"

#include <algorithm>
#include <array>

#include "sql/exec/subquery.h"
#include "sql/expr/function.h"
#include "sql/plan/scope.h"

namespace tideline::sql {
namespace {

// PostgreSQL's operators take integers of any two widths, but it widens a function's argument by a call.
std::size_t own_operators(const Expr& node) {
  using enum ExprKind;
  if (node.kind == kCall && !node.function->is_operator()) {
    return 1 + std::ranges::count_if(node.args, [](const ExprPtr& arg) {
             return arg->kind == kCast && arg->converter == nullptr && arg->type.id == TypeId::kInt8;
           });
  }
  const bool compares =
      node.kind == kCompare || node.kind == kAny || node.kind == kAll || node.kind == kIsDistinct;
  return node.kind == kCall || compares || node.converter != nullptr ? 1 : 0;
}

// What PostgreSQL's planner reckons that it costs for each row, in operators.
std::size_t operators_in(const Execution& execution, const Expr& expr) {
  constexpr std::size_t kOfRow = 4;
  constexpr std::size_t kOfScan = 100;
  std::size_t total = 0;
  (void)any_node(expr, [&](const Expr& node) {
    total += own_operators(node);
    if (node.kind != ExprKind::kSubquery) return false;
    const Subquery& subquery = *execution.subqueries[node.index];
    if (!subquery.references().any()) return false;
    total += subquery.reads_relations ? kOfScan : kOfRow;
    for (const ExprPtr& output : subquery.query().outputs) total += operators_in(execution, *output);
    return false;
  });
  return total;
}

}  // namespace

bool only_compares_columns(const Expr& term) {
  using enum ExprKind;
  const auto is_own_column = [](const Expr& node) { return node.kind == kColumn && node.levels_up == 0; };
  if (is_own_column(term) || !any_node(term, is_own_column)) return true;
  constexpr std::array kHarmless{kCompare, kAny, kAll, kAnd, kOr, kNot, kIsNull, kIsNotNull, kIsDistinct};
  return std::ranges::count(kHarmless, term.kind) > 0 &&
         std::ranges::all_of(term.args, [](const ExprPtr& arg) { return only_compares_columns(*arg); });
}

bool calls_effect(const Execution& execution, const Expr& term) {
  return any_node(term, [&](const Expr& node) {
    if (node.kind == ExprKind::kSubquery) return execution.subqueries[node.index]->has_effects;
    return node.function != nullptr && node.function->has_effect;
  });
}

bool has_effects(const Execution& execution, const Expr& expr) {
  return expr.volatility == Volatility::kVolatile || any_node(expr, [&](const Expr& node) {
           return node.kind == ExprKind::kSubquery && execution.subqueries[node.index]->has_effects;
         });
}

std::vector<ExprPtr> with_effects_postponed(const Execution& execution, std::vector<ExprPtr> terms) {
  if (execution.effects == 0) return terms;
  struct Placed {
    std::size_t place;
    std::size_t cost;
    ExprPtr term;
  };
  std::vector<Placed> placed(terms.size());
  std::vector<std::size_t> least_cost_from(terms.size() + 1, SIZE_MAX);
  for (std::size_t i = terms.size(); i-- > 0;) {
    const std::size_t cost = operators_in(execution, *terms[i]);
    const auto later = std::span(least_cost_from).subspan(i + 1);
    const std::size_t passed =
        calls_effect(execution, *terms[i]) ? std::ranges::lower_bound(later, cost) - later.begin() : 0;
    least_cost_from[i] = std::min(cost, later.front());
    placed[i] = {i + passed, cost, std::move(terms[i])};
  }
  std::ranges::stable_sort(placed, {}, [](const Placed& each) { return std::pair(each.place, each.cost); });
  std::ranges::transform(placed, terms.begin(), &Placed::term);
  return terms;
}

ExprPtr filter_of(const Execution& execution, std::vector<ExprPtr> terms) {
  return all_of(with_effects_postponed(execution, std::move(terms)));
}

// PostgreSQL computes a volatile output after the sort, but does not look into subqueries for that. Such an
// output comes after it only if it is costly, and either the reader may stop early or others come after too.
std::vector<bool> targets_before_sort(const Execution& execution, std::span<const ExprPtr> targets,
                                      std::vector<bool> sort_keys, bool may_stop_early) {
  constexpr std::size_t kMostCheapOperators = 10;
  std::vector<bool> before = std::move(sort_keys);
  bool postpones = may_stop_early;
  for (std::size_t i = 0; i < targets.size(); ++i) {
    postpones = postpones || contains(*targets[i], ExprKind::kSetCall) ||
                (!before[i] && targets[i]->volatility == Volatility::kVolatile);
  }
  for (std::size_t i = 0; i < targets.size(); ++i) {
    const Expr& target = *targets[i];
    if (target.volatility == Volatility::kVolatile || !has_effects(execution, target) ||
        contains(target, ExprKind::kSetCall))
      continue;
    if (!postpones || operators_in(execution, target) <= kMostCheapOperators) before[i] = true;
  }
  return before;
}

}  // namespace tideline::sql
