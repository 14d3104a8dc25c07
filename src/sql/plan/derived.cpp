#include "sql/plan/derived.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "sql/exec/set_operation.h"
#include "sql/plan/effects.h"
#include "sql/plan/row_security.h"
#include "sql/plan/scope.h"

namespace tideline::sql {
namespace {

bool is_union(const PgQuery__SelectStmt& select) { return select.op == PG_QUERY__SET_OPERATION__SETOP_UNION; }

// Whether `left`, the left side of a UNION, is a UNION that may be taken as part of it.
bool continues(const PgQuery__SelectStmt& whole, const PgQuery__SelectStmt& left) {
  return is_union(whole) && is_union(left) && (whole.all == 0 || left.all != 0) && left.n_sort_clause == 0 &&
         left.limit_count == nullptr && left.limit_offset == nullptr && left.with_clause == nullptr &&
         left.n_locking_clause == 0;
}

class SetOperation final : public Derived {
 public:
  SetOperation(QueryScope& scope, const PgQuery__SelectStmt& select) : select_(select) {
    std::vector<const PgQuery__SelectStmt*> sides;
    const PgQuery__SelectStmt* link = &select;
    for (; continues(select, *link->larg); link = link->larg) sides.push_back(link->rarg);
    sides.insert(sides.end(), {link->rarg, link->larg});
    const std::string name = enum_name(pg_query__set_operation__descriptor, select.op);
    for (const PgQuery__SelectStmt* side : std::views::reverse(sides)) {
      if (side->n_locking_clause > 0) throw unsupported(fmt::format("FOR UPDATE with {}", name));
      branches_.emplace_back(scope.planning, *side, &scope, Untyped::kLeftToCaller);
    }
    columns_ = unify_branches(scope, branches_, name);
  }

  [[nodiscard]] const std::vector<OutputColumn>& columns() const { return columns_; }
  [[nodiscard]] bool has_effects() const override {
    return std::ranges::any_of(branches_, &DerivedSelect::has_effects);
  }

  [[nodiscard]] Estimate estimate(const Demand& demand) const override {
    const Demand each = of_branches(demand);
    Estimate total{0, 0};
    for (const DerivedSelect& branch : branches_) add(branch.estimate(each), total);
    return total;
  }

  [[nodiscard]] PlannedSource plan(Slots& slots, Slot first, const Demand& demand) override {
    const Demand each = of_branches(demand);
    Estimate total{0, 0};
    std::vector<OperatorPtr> roots;
    for (DerivedSelect& branch : branches_) {
      PlannedSource planned = branch.plan(slots, first, each);
      add(planned.estimate, total);
      roots.push_back(std::move(planned.root));
    }
    if (is_union(select_)) return {make_append(slots, std::move(roots)), total};
    // Hashing is cheaper than sorting for rows that are only repeats.
    for (OperatorPtr& root : roots) {
      std::vector<Assignment> keys;
      for (const OutputColumn& column : columns_)
        keys.push_back(
            {static_cast<Slot>(first + keys.size()), make_column(column.type, first + keys.size())});
      if (select_.all == 0 && !keys.empty())
        root = make_aggregation(slots, std::move(root), std::move(keys), {}, false);
    }
    const bool intersects = select_.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT;
    return {make_set_comparison(slots, {std::move(roots[0]), std::move(roots[1]), first,
                                        comparable_types(columns_), intersects, select_.all != 0}),
            total};
  }

 private:
  [[nodiscard]] Demand of_branches(const Demand& demand) const {
    std::vector<ExprPtr> conditions = demand.conditions;
    if (select_.op == PG_QUERY__SET_OPERATION__SETOP_EXCEPT)
      std::erase_if(conditions, [](const ExprPtr& term) { return !only_compares_columns(*term); });
    return {is_union(select_) ? demand.used : std::vector<bool>(),
            std::move(conditions),
            {},
            demand.precision,
            demand.reader};
  }

  void add(const Estimate& branch, Estimate& total) const {
    total.cost += branch.cost;
    if (is_union(select_) || total.rows == 0) total.rows += branch.rows;
  }

  const PgQuery__SelectStmt& select_;
  std::deque<DerivedSelect> branches_;
  std::vector<OutputColumn> columns_;
};

}  // namespace

DerivedSelect::DerivedSelect(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent,
                             Untyped untyped)
    : planning_(planning.inside()), select_(select), untyped_(untyped) {
  const std::uint64_t effects = planning.execution.effects;
  bound_ = bind_select(planning_, select, parent, untyped);
  has_effects_ = planning.execution.effects != effects;
}

Demand DerivedSelect::permitted(Demand demand) const {
  const auto is_outer = [](const Expr& node) { return node.kind == ExprKind::kColumn && node.levels_up > 0; };
  if (has_effects_)
    std::erase_if(demand.conditions, [&](const ExprPtr& term) { return any_node(*term, is_outer); });
  // In a condition, an output would be computed for hidden rows too.
  const auto may_leak = [&](const Expr& node) {
    return node.kind == ExprKind::kColumn && node.levels_up == 0 &&
           !is_leakproof(*bound_->output(node.index));
  };
  if (is_barrier_) {
    std::erase_if(demand.conditions,
                  [&](const ExprPtr& term) { return !is_leakproof(*term) || any_node(*term, may_leak); });
  }
  return demand;
}

Estimate DerivedSelect::estimate(const Demand& demand) const { return bound_->estimate(permitted(demand)); }

bool DerivedSelect::takes_over(const ExprPtr& condition) const {
  const bool spares_calls = has_effects_ || (calls_effect(planning_.execution, *condition) && has_joins());
  return spares_calls && !permitted({.conditions = {condition}}).conditions.empty() &&
         bound_->can_filter_rows_by(condition);
}

void DerivedSelect::convert_output(std::size_t column, Type type) {
  bound_->convert_output(column, type);
  conversions_.emplace_back(column, type);
}

PlannedSource DerivedSelect::plan(Slots& slots, Slot first, const Demand& demand) {
  if (std::exchange(planned_, true)) {
    bound_ = bind_select(planning_, select_, nullptr, untyped_);
    for (const auto& [column, type] : conversions_) bound_->convert_output(column, type);
  }
  PlannedSelect planned = bound_->plan(permitted(demand));
  return {make_query_scan(slots, first, std::move(planned.query)), planned.estimate, planned.driver};
}

std::vector<OutputColumn> unify_branches(QueryScope& scope, std::deque<DerivedSelect>& branches,
                                         std::string_view operation) {
  std::vector<OutputColumn> columns = branches[0].bound().columns();
  for (const DerivedSelect& branch : branches) {
    const std::vector<OutputColumn> own = branch.bound().columns();
    if (own.size() != columns.size())
      throw SqlError(sqlstate::kSyntaxError, "each {} query must have the same number of columns", operation);
    for (std::size_t i = 0; i < own.size(); ++i) {
      if (own[i].domain != columns[i].domain) columns[i].domain = 0;
    }
  }
  for (std::size_t i = 0; i < columns.size(); ++i) {
    // Two at a time, as PostgreSQL does. That decides the type of a bare literal.
    ExprPtr so_far = branches[0].bound().output(i);
    for (std::size_t next = 1; next < branches.size(); ++next) {
      std::array sides{so_far, branches[next].bound().output(i)};
      const TypeId before = so_far->type.id;
      so_far = make_column(scope.binder.unify(sides, operation), 0);
      // Each step may round.
      for (std::size_t earlier = 0; earlier < next && so_far->type.id != before; ++earlier)
        branches[earlier].convert_output(i, sides[0]->type);
      branches[next].convert_output(i, sides[1]->type);
    }
    columns[i] = {.name = columns[i].name,
                  .type = so_far->type,
                  .domain = columns[i].domain,
                  .element_domain = so_far->type.id == columns[i].type.id ? columns[i].element_domain : 0};
    for (DerivedSelect& branch : branches) branch.convert_output(i, so_far->type);
  }
  return columns;
}

std::vector<TypeId> comparable_types(std::span<const OutputColumn> columns) {
  std::vector<TypeId> types;
  for (const OutputColumn& column : columns)
    require_comparable(types.emplace_back(column.type.id), "equality");
  return types;
}

Relation& bind_set_operation(QueryScope& scope, const PgQuery__SelectStmt& select) {
  auto operation = std::make_unique<SetOperation>(scope, select);
  Relation& relation = scope.add_relation("*SET*", operation->columns());
  relation.kind = select.op == PG_QUERY__SET_OPERATION__SETOP_UNION ? "Append" : "SetOp";
  relation.derived = std::move(operation);
  return relation;
}

}  // namespace tideline::sql
