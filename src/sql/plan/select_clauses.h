// The clauses of a SELECT, with their names and types resolved. select.cpp plans them.
#pragma once

#include <algorithm>
#include <map>

#include "sql/plan/from.h"
#include "sql/plan/grouping_sets.h"
#include "sql/plan/select.h"
#include "sql/plan/with.h"

namespace tideline::sql {

class SelectClauses {
 public:
  SelectClauses(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent, Untyped untyped);

 protected:
  struct OrderItem {
    std::size_t target;
    KeyOrder order;
  };

  [[nodiscard]] bool is_set_operation() const { return select_.larg != nullptr; }
  [[nodiscard]] bool is_grouped() const {
    return scope_.has_aggregates || !group_keys_.empty() || !grouping_sets_.empty() || having_ != nullptr;
  }
  // Whether some group may stand for rows with different values of every key, or for none.
  [[nodiscard]] bool has_totals() const {
    return is_grouped() && (group_keys_.empty() || !grouping_sets_.empty());
  }
  [[nodiscard]] bool has_set_calls() const {
    return std::ranges::any_of(targets_,
                               [](const ExprPtr& target) { return contains(*target, ExprKind::kSetCall); });
  }

  const PgQuery__SelectStmt& select_;
  QueryScope scope_;
  Slots& slots_;
  std::vector<OutputColumn>& columns_;
  WithClause with_;

  JoinGroup from_;
  std::vector<ExprPtr> targets_;  // One for each of `columns_`, then those that only sort or group.
  std::map<std::size_t, ExprPtr> conversions_;  // Of outputs, each as a cast of some column.
  std::vector<ExprPtr> group_keys_;
  std::vector<GroupingSet> grouping_sets_;
  ExprPtr having_;  // Whole, since an AND in it may be a key.
  std::vector<OrderItem> order_;
  bool distinct_ = false;
  std::vector<std::size_t> distinct_on_;
  ExprPtr offset_;
  ExprPtr count_;
  std::vector<const Relation*> locks_;
  LockPlan lock_plan_;

 private:
  void bind_rows();
  void select_all_of(Relation& relation);
  Relation& bind_values();
  [[nodiscard]] std::optional<std::size_t> find_output(const Node& node, std::string_view clause) const;
  std::size_t bind_target(const Node& node, Clause clause);
  void bind_order();
  struct GroupKey {
    ExprPtr value;
    std::optional<std::size_t> target;
  };
  GroupKey bind_group_key(const Node& node);
  void bind_groups();
  void bind_distinct();
  void bind_distinct_on();
  void bind_limits();
  void bind_locks();
  void lock(Relation& relation);
};

}  // namespace tideline::sql
