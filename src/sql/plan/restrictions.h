// The conditions on one table that an index could serve.
#pragma once

#include "sql/plan/access_path.h"

namespace tideline::sql {

// A conjunct that compares a column, or an expression of columns, with something known when the scan opens.
struct Restriction {
  enum class Kind : std::uint8_t { kEqual, kIsNull, kAnyOf, kLower, kUpper, kPattern };

  const Expr* operand;
  Kind kind;
  ExprPtr value;
  const Conjunct* conjunct;
  bool inclusive = true;
};

class Restrictions {
 public:
  Restrictions(const QueryScope& scope, const Relation& relation, const Conjuncts& conjuncts);

  // Null if there is none.
  [[nodiscard]] const Restriction* find(const KeyPart& part, Restriction::Kind kind) const;
  [[nodiscard]] bool fixes(const Expr& operand) const;
  // How an inverted index can serve the condition, if it can.
  [[nodiscard]] std::optional<AccessPath::Search> search_for(const ExprPtr& condition,
                                                             const Index& index) const;
  // Whether `expr` is what this part of a key holds.
  [[nodiscard]] bool is_part(const Expr& expr, const KeyPart& part) const;
  // Whether it reads this table's row, and nothing else that varies.
  [[nodiscard]] bool is_own(const Expr& expr) const;

 private:
  [[nodiscard]] bool is_known(const Expr& expr) const;
  void add(const Conjunct& conjunct);
  void add_comparison(const Expr& operand, CompareOp op, const ExprPtr& value, const Conjunct& conjunct);

  const QueryScope& scope_;
  const Relation& relation_;
  mutable std::map<const KeyPart*, ExprPtr> indexed_;  // Those that have been folded.
  std::vector<Restriction> all_;
};

// Without any casts that change neither the value nor its order.
[[nodiscard]] const Expr& without_relabelling(const Expr& expr);

}  // namespace tideline::sql
