#include "sql/plan/catalog_scan.h"

#include <algorithm>

namespace tideline::sql {
namespace {

class CatalogScan final : public Operator {
 public:
  CatalogScan(Slots& slots, Slot first, const SystemView& view, const Demand& demand)
      : Operator(slots), first_(first), view_(view), selection_{demand.used} {
    selection_.fields.resize(view.fields.size(), true);
    std::ranges::copy_if(
        demand.conditions, std::back_inserter(equalities_), [this](const ExprPtr& condition) {
          return condition->kind == ExprKind::kCompare && condition->op == CompareOp::kEqual &&
                 is_field(*condition->args[0]) && is_fixed(*condition->args[1]);
        });
  }

  void open() override {
    next_ = 0;
    if (std::exchange(produced_, true)) return;
    selection_.equal.clear();
    for (const ExprPtr& equality : equalities_) {
      const Value value = slots().evaluate(*equality->args[1]);
      if (value.is_null()) return;
      selection_.equal.push_back({equality->args[0]->index, equality->comparator, OwnedValue(value)});
    }
    const Catalog& listed = runtime().listed_catalog(execution().catalog);
    view_.produce(listed, runtime(), selection_, [this](std::span<const Value> row) {
      for (const Value value : row) values_.push_back(value.copy_to(arena_));
      values_.push_back(Value::integer(view_.oid));
    });
  }
  bool next() override {
    if (next_ == values_.size()) return false;
    tick();
    const std::size_t width = view_.fields.size() + 1;
    std::ranges::copy(std::span(values_).subspan(std::exchange(next_, next_ + width), width),
                      slots().from(first_));
    return true;
  }
  void close() noexcept override {
    values_ = std::vector<Value>();
    arena_.reset();
    produced_ = false;
  }

 private:
  [[nodiscard]] bool is_field(const Expr& expr) const {
    return expr.kind == ExprKind::kColumn && expr.levels_up == 0 && expr.index < view_.fields.size();
  }
  // For the whole execution.
  static bool is_fixed(const Expr& expr) {
    return !contains(expr, ExprKind::kColumn) && !contains(expr, ExprKind::kSubquery);
  }

  Slot first_;
  const SystemView& view_;
  SystemView::Selection selection_;
  std::vector<ExprPtr> equalities_;
  std::vector<Value> values_;
  Arena arena_{memory()};
  std::size_t next_ = 0;
  bool produced_ = false;
};

class DerivedFromCatalog final : public Derived {
 public:
  explicit DerivedFromCatalog(const SystemView& view) : view_(view) {}

  // The same for any demand, so that a join reads it once and keeps the rows.
  [[nodiscard]] Estimate estimate(const Demand& /*demand*/) const override {
    return {kAssumedRows, kAssumedRows};
  }
  [[nodiscard]] PlannedSource plan(Slots& slots, Slot first, const Demand& demand) override {
    return {std::make_unique<CatalogScan>(slots, first, view_, demand), estimate(demand)};
  }

 private:
  static constexpr double kAssumedRows = 100;

  const SystemView& view_;
};

}  // namespace

std::unique_ptr<Derived> make_catalog_scan(const SystemView& view) {
  return std::make_unique<DerivedFromCatalog>(view);
}

}  // namespace tideline::sql
