// A subquery inside an expression.
#pragma once

#include "sql/exec/row_members.h"

namespace tideline::sql {

// What a query refers to outside itself.
struct OuterReferences {
  SlotList slots;        // Of the query just outside.
  bool further = false;  // Anything beyond that one.

  [[nodiscard]] bool any() const { return further || !slots.empty(); }
};

// Runs once for each execution of its statement, or, if it is correlated, for each evaluation.
class Subquery final : public StatementPart {
 public:
  Subquery(QueryPtr query, OuterReferences references);

  Value evaluate(const Expr& expr, EvalContext& context);
  // For `x IN (subquery)`: the set of its values, as keys.
  KeyedStore& keys(const Expr& expr, const EvalContext& context);
  // For `(a, b) IN (subquery)`, if that is not correlated: fills the first slots with the fields of its rows.
  [[nodiscard]] OperatorPtr make_reader(Slots& slots, ExprPtr test);
  void close() noexcept override;

  [[nodiscard]] const OuterReferences& references() const { return references_; }
  [[nodiscard]] const Query& query() const override { return *query_; }

  // For an IN whose FALSE and NULL mean the same: a query that has a row if the value in slot 0 of the level
  // above is a member. So many tests are made with it, before the set is worth collecting.
  void probe_first(QueryPtr probe, std::uint64_t tests);

  double expected_rows = 1;
  double expected_cost = 0;
  bool has_effects = false;  // It has a volatile expression, or locks rows.
  bool reads_relations = false;

 private:
  class RowReader;

  void run(const Expr& expr, const EvalContext& context);
  void collect_members(const Expr& expr, const EvalContext& context);
  void collect_rows(const Expr& expr, const EvalContext& context);
  Value compare_with_members(const Expr& expr, Value operand);

  QueryPtr query_;
  QueryPtr probe_;
  std::uint64_t most_probes_ = 0;
  std::uint64_t probes_ = 0;
  OuterReferences references_;
  bool has_run_ = false;
  OwnedValue result_;

  // For ANY and ALL. An equality needs the set; any other comparison only its extremes.
  KeyedStore members_;
  OwnedValue least_;
  OwnedValue greatest_;
  bool empty_ = true;
  bool has_null_ = false;
  std::unique_ptr<RowMembers> rows_;  // If a row is compared with it.
  Bytes key_;
  Arena arena_{query_->slots.execution.memory()};
  std::size_t charged_ = 0;
};

}  // namespace tideline::sql
