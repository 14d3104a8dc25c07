// Bound expressions: typed, immutable trees that plans and threads may share.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/types/value.h"

namespace tideline::sql {

struct Expr;
struct EvalContext;
struct Function;
using ExprPtr = std::shared_ptr<const Expr>;

enum class ExprKind : std::uint8_t {
  kConstant,   // `constant`
  kColumn,     // row[index], of the query `levels_up` levels out.
  kParameter,  // parameters[index]; $1 is 0.
  // args[0] `op` args[1]. Both sides have one Representation, so either can be encoded as a key of
  // the other's type; a side is wrapped in a kCast only when it must really change. BETWEEN and
  // row comparisons are expanded into these.
  kCompare,
  kAny,  // args[0] `op` ANY (args[1]), an array of that Representation. IN (list) is one of these.
  kAll,
  kAnd,  // Any number of args.
  kOr,
  kNot,
  kIsNull,
  kIsNotNull,
  kIsDistinct,  // Typed as kCompare.
  kCase,        // Condition, result, ..., ELSE result.
  kCoalesce,
  kArray,      // ARRAY[args]
  kCast,       // args[0] as `type`.
  kCall,       // `function` of args; operators too.
  kSetCall,    // Gives rows: see open_set().
  kAggregate,  // See aggregate.h. The planner replaces it before evaluation.
  kSubquery,   // Number `index`, as the Scope gave it; run by Environment::subquery().
};

enum class CompareOp : std::uint8_t { kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };
enum class Volatility : std::uint8_t { kImmutable, kStable, kVolatile };

// For kAny and kAll, args[0] is the outer operand and args[1] the inner one, typed as in kCompare.
// args[1] is to be evaluated with the subquery's output as the row, so walks do not enter it.
enum class SubqueryKind : std::uint8_t { kScalar, kExists, kAny, kAll, kArray };

struct Expr {
  // Throws SqlError. The result may point into the row, parameters, arena or this tree.
  Value evaluate(EvalContext& context) const { return evaluator(*this, context); }

  Value (*evaluator)(const Expr&, EvalContext&) = nullptr;
  ExprKind kind = ExprKind::kConstant;
  CompareOp op = CompareOp::kEqual;
  SubqueryKind subquery = SubqueryKind::kScalar;
  Volatility volatility = Volatility::kImmutable;  // Of the whole subtree.
  bool distinct = false;                           // kAggregate
  bool explicit_cast = false;                      // kCast
  std::uint16_t levels_up = 0;
  std::uint32_t index = 0;
  Type type;
  int location = -1;
  std::vector<ExprPtr> args;
  ExprPtr filter;  // kAggregate: FILTER (WHERE ...), or null.
  const Function* function = nullptr;
  Comparator comparator = nullptr;
  OwnedValue constant;
};

[[nodiscard]] ExprPtr make_constant(Type type, Value value, int location = -1);  // Copies the value.
[[nodiscard]] ExprPtr make_column(Type type, std::uint32_t index, std::uint16_t levels_up = 0,
                                  int location = -1);
[[nodiscard]] ExprPtr make_parameter(Type type, std::uint32_t index, int location = -1);
// The sides must already have one Representation; else use ExprBinder::bind_operator().
[[nodiscard]] ExprPtr make_compare(CompareOp op, ExprPtr left, ExprPtr right);
[[nodiscard]] ExprPtr make_and(std::vector<ExprPtr> terms);  // TRUE for none.
[[nodiscard]] ExprPtr make_or(std::vector<ExprPtr> terms);
[[nodiscard]] ExprPtr make_not(ExprPtr operand);
// Completes any node: sets its evaluator, comparator and volatility.
[[nodiscard]] ExprPtr finish(Expr node);

[[nodiscard]] CompareOp commute(CompareOp op);  // a < b is b > a.
[[nodiscard]] bool satisfies(CompareOp op, int comparison);

// Structural equality, as GROUP BY needs it. Locations do not count.
[[nodiscard]] bool same_expr(const Expr& left, const Expr& right);
// Whether `test` holds for any node. Parents come first.
[[nodiscard]] bool any_node(const Expr& root, const std::function<bool(const Expr&)>& test);
[[nodiscard]] bool contains(const Expr& root, ExprKind kind);
// Where `replace` gives a tree, it takes the node's place; where null, the node's args are tried.
[[nodiscard]] ExprPtr rewrite(const ExprPtr& root, const std::function<ExprPtr(const ExprPtr&)>& replace);
// Appends the terms of nested ANDs.
void split_and(const ExprPtr& condition, std::vector<ExprPtr>& terms);
// Evaluates what is immutable and constant, and throws its errors, as PostgreSQL's planner does.
// Call it after the whole statement is bound. Null gives null.
[[nodiscard]] ExprPtr fold_constants(const ExprPtr& root);

[[nodiscard]] std::string_view function_name(const Expr& call);
// SQL that binds to the same tree again, as pg_get_expr() writes it; for DEFAULT, CHECK and index
// predicates. `columns` are names by index.
[[nodiscard]] std::string deparse(const Expr& root, std::span<const std::string> columns,
                                  bool pretty = false);

}  // namespace tideline::sql
