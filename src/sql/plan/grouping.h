#pragma once

#include "sql/plan/grouping_sets.h"
#include "sql/plan/joins.h"

namespace tideline::sql {

// Turns expressions over a query's rows into expressions over its groups.
class Grouping {
 public:
  // The numbers in `sets` pass over keys that repeat an earlier one.
  Grouping(QueryScope& scope, std::span<const ExprPtr> keys, std::vector<GroupingSet> sets = {});

  // Throws 42803 for a column that has no single value in a group.
  [[nodiscard]] ExprPtr translate(const ExprPtr& expr);
  // For a view, which PostgreSQL must load: throws 42803 for a value of a domain that is used as such, where
  // `keys` have only its cast to the base type.
  void require_domains_grouped(const Expr& expr, std::span<const ExprPtr> keys, bool is_converted = false);
  // After every translate().
  [[nodiscard]] PlannedSource plan(const JoinGroup& from, Precision precision);
  // For DISTINCT, whose rows are already planned.
  [[nodiscard]] OperatorPtr plan(OperatorPtr input);

 private:
  ExprPtr replace(const ExprPtr& node);
  ExprPtr with_text_keys(const Expr& node);
  ExprPtr add_aggregate(const ExprPtr& call);
  [[nodiscard]] ExprPtr grouping_bits(const Expr& call) const;
  [[nodiscard]] bool equals_key_of_every_group(Slot slot) const;
  [[nodiscard]] bool has_grouped_primary_key(const Relation& relation) const;
  void require_grouped(Slot slot, int location);
  void require_primary_key(const Relation& relation, Slot slot, int location) const;
  [[nodiscard]] bool is_key(Slot slot) const;
  [[nodiscard]] bool is_key_of_every_group(Slot slot) const;
  [[nodiscard]] OperatorPtr plan_extremes(const JoinGroup& from) const;
  [[nodiscard]] OperatorPtr aggregate(OperatorPtr input, bool ordered);
  [[nodiscard]] OperatorPtr evaluate_before_sets(OperatorPtr input);
  [[nodiscard]] OperatorPtr aggregate_sets(OperatorPtr input);

  QueryScope& scope_;
  std::vector<Assignment> keys_;
  std::size_t written_keys_;  // The rest depend on a primary key among these.
  std::vector<Assignment> aggregates_;
  std::vector<GroupingSet> sets_;  // The empty ones come last.
  Slot set_number_ = 0;            // From 1.
  std::optional<Estimate> estimate_;
};

// Of the groups that these rows make.
[[nodiscard]] Estimate estimate_groups(const Estimate& rows, bool has_keys);

}  // namespace tideline::sql
