#include "sql/plan/effects.h"

#include "sql/exec/subquery.h"

namespace tideline::sql {
namespace {

// What PostgreSQL's planner reckons that it costs for each row, in operators.
std::size_t operators_in(const Execution& execution, const Expr& expr) {
  constexpr std::size_t kOfRow = 4;
  constexpr std::size_t kOfScan = 100;
  std::size_t total = 0;
  (void)any_node(expr, [&](const Expr& node) {
    if (node.kind == ExprKind::kCall || node.kind == ExprKind::kCompare || node.converter != nullptr) ++total;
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

bool has_effects(const Execution& execution, const Expr& expr) {
  return expr.volatility == Volatility::kVolatile || any_node(expr, [&](const Expr& node) {
           return node.kind == ExprKind::kSubquery && execution.subqueries[node.index]->has_effects;
         });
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
