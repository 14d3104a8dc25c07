#pragma once

#include "sql/exec/row_locks.h"
#include "sql/exec/subquery.h"
#include "sql/plan/cost.h"
#include "sql/plan/planner.h"

namespace tideline::sql {

// What the reader of a subquery needs of it. In these expressions a column of level 0 is an output of the
// subquery, and one of level 1 a slot of the reader.
struct Demand {
  std::vector<bool> used;           // Empty for all.
  std::vector<ExprPtr> conditions;  // The reader tests them again, unless they are taken over.
  WantedOrder order;
  Precision precision = Precision::kChoice;
  const QueryScope* reader = nullptr;
};

struct PlannedSelect {
  QueryPtr query;
  OuterReferences outer;
  Estimate estimate;
  TableScan* driver = nullptr;     // Set if helpers could share its work by this scan: see gather.h.
  bool is_one_row_by_key = false;  // Or none.
};

// A SELECT whose names and types are known. It is planned later, when it is known how it will be read.
class BoundSelect {
 public:
  virtual ~BoundSelect() = default;

  [[nodiscard]] virtual std::vector<OutputColumn> columns() const = 0;
  [[nodiscard]] virtual const OuterReferences& outer() const = 0;
  // For finding a common type. It is not to be evaluated.
  [[nodiscard]] virtual const ExprPtr& output(std::size_t column) const = 0;
  // Empty unless it has no FROM, and no clause but WHERE.
  [[nodiscard]] virtual std::optional<Formula> formula() const = 0;
  // There must be an implicit cast.
  virtual void convert_output(std::size_t column, Type type) = 0;

  // For EXISTS, with `inner = outer` among its conditions: becomes a query of the inner values that refers to
  // no other, and gives the outer column. It takes the first such equality that is `wanted`. Null if it
  // cannot.
  [[nodiscard]] virtual ExprPtr list_sought_values(const std::function<bool(Slot outer)>& wanted) = 0;

  // Whether this condition of a Demand would join its WHERE, and be tested there for the rows that it gives.
  [[nodiscard]] virtual bool can_filter_rows_by(const ExprPtr& condition) const = 0;
  // Also in the subqueries of its FROM.
  [[nodiscard]] virtual bool has_joins() const = 0;
  // Whether its conditions, with those of a Demand, are plainly false.
  [[nodiscard]] virtual bool is_empty_under(const std::vector<ExprPtr>& conditions) const = 0;
  // Whether its rows are just those of a join, and these outputs are the primary key of one of its tables.
  [[nodiscard]] virtual bool identifies_joined_row(const SlotList& outputs) const = 0;
  [[nodiscard]] virtual Estimate estimate(const Demand& demand) const = 0;
  // Only once.
  [[nodiscard]] virtual PlannedSelect plan(const Demand& demand) = 0;
};
using BoundSelectPtr = std::unique_ptr<BoundSelect>;

// What becomes of a bare literal or parameter in a select list.
enum class Untyped : std::uint8_t { kAsText, kLeftToCaller };

// `parent` is null for the outermost query. It need last only for this call.
[[nodiscard]] BoundSelectPtr bind_select(Planning planning, const PgQuery__SelectStmt& select,
                                         QueryScope* parent, Untyped untyped = Untyped::kAsText);
[[nodiscard]] inline PlannedSelect plan_select(Planning planning, const PgQuery__SelectStmt& select,
                                               QueryScope* parent, Untyped untyped = Untyped::kAsText) {
  return bind_select(planning, select, parent, untyped)->plan({});
}

}  // namespace tideline::sql
