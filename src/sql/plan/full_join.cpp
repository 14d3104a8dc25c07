#include "sql/plan/full_join.h"

#include "sql/exec/full_join.h"
#include "sql/plan/conditions.h"
#include "sql/plan/joins.h"

namespace tideline::sql {
namespace {

class FullJoin final : public Derived {
 public:
  FullJoin(QueryScope& scope, FullJoinParts parts, RelationSet outside)
      : scope_(scope), parts_(std::move(parts)), outside_(outside) {}

  [[nodiscard]] Estimate estimate(const Demand& demand) const override {
    // Its reader asks several times, which would multiply along a chain of full joins.
    const auto known = estimates_.find(demand.precision);
    if (known != estimates_.end()) return known->second;
    return estimates_[demand.precision] =
               of_both(estimate_joins(scope_, parts_.left, {}, demand.precision, outside_),
                       estimate_joins(scope_, parts_.right, {}, demand.precision, outside_));
  }
  [[nodiscard]] bool has_joins() const override { return true; }

  [[nodiscard]] PlannedSource plan(Slots& slots, Slot first, const Demand& demand) override {
    PlannedJoins left = plan_joins(scope_, parts_.left, {}, demand.precision, outside_);
    PlannedJoins right = plan_joins(scope_, parts_.right, {}, demand.precision, outside_);
    Lookup::Plan matches{.all = std::move(right.root), .kept = scope_.used_slots(parts_.right.relations())};
    std::vector<ExprPtr> terms;
    for (const ExprPtr& condition : parts_.conditions) add_terms(scope_, condition, terms);
    std::erase_if(terms, [&](const ExprPtr& term) { return add_key(*term, matches); });
    matches.residual = all_of(std::move(terms));
    OperatorPtr root = make_full_join(
        slots, {.outer = std::move(left.root), .outer_slots = scope_.used_slots(parts_.left.relations())},
        std::move(matches));
    std::vector<Assignment> merged;
    merged.reserve(parts_.merged.size());
    for (const ExprPtr& value : parts_.merged) merged.push_back({first++, scope_.fold(value)});
    return {make_projection(slots, std::move(root), std::move(merged)),
            of_both(left.estimate, right.estimate)};
  }

 private:
  static Estimate of_both(const Estimate& left, const Estimate& right) {
    return {left.cost + right.cost + kHashCost * (left.rows + right.rows), std::max(left.rows, right.rows)};
  }

  // Takes `left = right`, in either order.
  bool add_key(const Expr& term, Lookup::Plan& matches) const {
    if (term.kind != ExprKind::kCompare || term.op != CompareOp::kEqual ||
        term.volatility == Volatility::kVolatile)
      return false;
    const auto reads = [&](std::size_t operand, const JoinGroup& side) {
      return (scope_.references(*term.args[operand]).relations & side.relations()) != 0;
    };
    for (const std::size_t of_right : {0, 1}) {
      if (reads(of_right, parts_.left) || reads(1 - of_right, parts_.right)) continue;
      matches.inner_keys.push_back({term.args[of_right], {}});
      matches.outer_keys.push_back({term.args[1 - of_right], {}});
      return true;
    }
    return false;
  }

  QueryScope& scope_;
  FullJoinParts parts_;
  RelationSet outside_;
  mutable std::map<Precision, Estimate> estimates_;
};

}  // namespace

JoinGroup::Item add_full_join(QueryScope& scope, FullJoinParts parts) {
  Relation& whole = scope.add_relation(std::string(kFullJoinName), parts.columns);
  JoinGroup::Item item{.relation = &whole,
                       .relations = whole.bit | parts.left.relations() | parts.right.relations()};
  const auto note = [&](const ExprPtr& expr) {
    item.inner_expressions.push_back(expr);
    whole.needs |= scope.references(*expr);
  };
  parts.left.for_each_condition(note);
  parts.right.for_each_condition(note);
  std::ranges::for_each(parts.conditions, note);
  std::ranges::for_each(parts.merged, note);
  for (const Relation& inner : scope.relations) {
    if ((inner.bit & item.relations) == 0 || &inner == &whole) continue;
    whole.needs |= inner.needs;
    whole.lateral_inputs.insert(whole.lateral_inputs.end(), inner.lateral_inputs.begin(),
                                inner.lateral_inputs.end());
  }
  item.after = whole.needs.relations &= ~item.relations;
  whole.merged = parts.merged;
  whole.kind = "Hash Full Join";
  whole.derived = std::make_unique<FullJoin>(scope, std::move(parts), item.after);
  return item;
}

}  // namespace tideline::sql
