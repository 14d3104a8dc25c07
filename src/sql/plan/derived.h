// Relations that are made by queries: subqueries in FROM, views, inlined WITH queries and set operations.
// Each is planned as part of the join that reads it, so that conditions and orders reach its tables.
#pragma once

#include <deque>

#include "sql/plan/select.h"

namespace tideline::sql {

struct PlannedSource {
  OperatorPtr root;
  Estimate estimate;
  TableScan* driver = nullptr;
};

class Derived {
 public:
  virtual ~Derived() = default;

  [[nodiscard]] virtual Estimate estimate(const Demand& demand) const = 0;
  // It calls a volatile function or locks rows, so it matters how often it is run.
  [[nodiscard]] virtual bool has_effects() const { return false; }
  [[nodiscard]] virtual bool has_joins() const { return false; }
  [[nodiscard]] virtual const BoundSelect* as_select() const { return nullptr; }
  // Whether it is sure to test this volatile condition of a Demand, which spares calls of its own effects or
  // of the condition's. The reader then must not.
  [[nodiscard]] virtual bool takes_over(const ExprPtr& /*condition*/) const { return false; }
  // Its rows will fill the slots from `first` on. Only one that refers to no other query may be planned
  // twice.
  [[nodiscard]] virtual PlannedSource plan(Slots& slots, Slot first, const Demand& demand) = 0;
};

class DerivedSelect final : public Derived {
 public:
  DerivedSelect(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent,
                Untyped untyped = Untyped::kAsText);

  [[nodiscard]] const BoundSelect& bound() const { return *bound_; }
  [[nodiscard]] const BoundSelect* as_select() const override { return planned_ ? nullptr : bound_.get(); }
  void convert_output(std::size_t column, Type type);
  void make_barrier() { is_barrier_ = true; }  // Only leakproof conditions will reach into it.
  [[nodiscard]] bool has_effects() const override { return has_effects_; }
  // As a query of its own, and only once.
  [[nodiscard]] PlannedSelect plan_query(const Demand& demand) { return bound_->plan(demand); }

  [[nodiscard]] Estimate estimate(const Demand& demand) const override;
  [[nodiscard]] bool has_joins() const override { return bound_->has_joins(); }
  [[nodiscard]] bool takes_over(const ExprPtr& condition) const override;
  [[nodiscard]] PlannedSource plan(Slots& slots, Slot first, const Demand& demand) override;

 private:
  [[nodiscard]] Demand permitted(Demand demand) const;

  Planning planning_;
  const PgQuery__SelectStmt& select_;
  Untyped untyped_;
  BoundSelectPtr bound_;
  bool has_effects_;
  bool planned_ = false;
  bool is_barrier_ = false;
  std::vector<std::pair<std::size_t, Type>> conversions_;
};

struct Relation;

// UNION, INTERSECT or EXCEPT, as the only relation of `scope`. A UNION keeps its duplicates.
[[nodiscard]] Relation& bind_set_operation(QueryScope& scope, const PgQuery__SelectStmt& select);
// Gives all the same types, and describes those.
[[nodiscard]] std::vector<OutputColumn> unify_branches(QueryScope& scope, std::deque<DerivedSelect>& branches,
                                                       std::string_view operation);
[[nodiscard]] std::vector<TypeId> comparable_types(std::span<const OutputColumn> columns);

}  // namespace tideline::sql
