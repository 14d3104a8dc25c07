// Bound expressions: typed, immutable trees that plans and threads may share.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/types/casing.h"
#include "sql/types/key_codec.h"
#include "sql/types/value.h"

namespace tideline::sql {

struct Expr;
struct EvalContext;
struct Function;
class Environment;
class FormatContext;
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
  kGreatest,
  kLeast,
  kBooleanTest,  // args[0] IS TRUE and the like; `index` is a BooleanTest.
  // As kCase, after args[0], which is evaluated once and is the kOperand of the conditions.
  kCaseOf,
  kNullIf,  // args[0], or NULL if args[1] is true; args[0] is its kOperand.
  kOperand,
  kSubscript,  // args[0][args[1]]
  kSubquery,   // Number `index`, as the Scope gave it; run by Environment::subquery().
};

enum class CompareOp : std::uint8_t { kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual };
enum class BooleanTest : std::uint8_t { kTrue, kNotTrue, kFalse, kNotFalse, kUnknown, kNotUnknown };
enum class Volatility : std::uint8_t { kImmutable, kStable, kVolatile };

// For kAny and kAll, args[0] is the outer operand and args[1] the inner one, typed as in kCompare.
// args[1] is to be evaluated with the subquery's output as the row, so walks do not enter it.
// The last three have rows as those operands, which are compared field by field.
enum class SubqueryKind : std::uint8_t { kScalar, kExists, kAny, kAll, kArray, kAnyRow, kAllRows, kOnlyRow };

using Evaluator = Value (*)(const Expr&, EvalContext&);
using Converter = Value (*)(Value, TypeId from, TypeId to, EvalContext&);

struct Expr {
  // Throws SqlError. The result may point into the row, parameters, arena or this tree.
  Value evaluate(EvalContext& context) const { return evaluator(*this, context); }

  Evaluator evaluator = nullptr;
  ExprKind kind = ExprKind::kConstant;
  CompareOp op = CompareOp::kEqual;
  SubqueryKind subquery = SubqueryKind::kScalar;
  Volatility volatility = Volatility::kImmutable;  // Of the whole subtree.
  bool distinct = false;                           // kAggregate
  bool explicit_cast = false;                      // kCast
  bool variadic = false;        // A call of a routine whose last parameter is so. That argument is an array.
  bool saturating = false;      // kCast between dates and times for a comparison, which cannot overflow.
  bool as_written = false;      // A ROW(...) that has its type only for a comparison, and is not rounded.
  bool without_domain = false;  // It was cast to its own type, which takes only a domain away.
  bool collated = false;        // COLLATE was written after it, and gave its type's collation.
  Casing casing = Casing::kAscii;  // kCall of a function that reads case.
  std::uint16_t levels_up = 0;
  std::uint16_t depth = 1;  // Of the whole subtree.
  std::uint32_t index = 0;
  std::uint32_t repeats = 0;  // kSubquery: it is written like that whose `index` is so much less.
  Oid domain = 0;             // kParameter: that of the variable that it stands for.
  Type type;
  int location = -1;
  std::vector<ExprPtr> args;
  ExprPtr filter;               // kAggregate: FILTER (WHERE ...), or null.
  std::vector<KeyOrder> order;  // kAggregate: ORDER BY, whose expressions are the last of `args`.
  const Function* function = nullptr;
  Comparator comparator = nullptr;
  Converter converter = nullptr;  // kCast; null if the value stays as it is.
  OwnedValue constant;
  std::vector<Value> sorted;  // kAny: the elements of a long constant array without NULLs.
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
[[nodiscard]] ExprPtr collated(Expr node, Collation collation);
// Completes any node: sets its evaluator, comparator and volatility. Every walk of a tree is by recursion,
// and every node comes from here, so this is where one that is too deep is refused, with 54001.
[[nodiscard]] ExprPtr finish(Expr node);

// That of a value which is made from these.
[[nodiscard]] Collation common_collation(std::span<const ExprPtr> operands);
// For finish(): as PostgreSQL derives it.
[[nodiscard]] Collation derive_collation(const Expr& node);
// The arguments whose collations meet in it.
[[nodiscard]] std::span<const ExprPtr> collating_operands(const Expr& node);

[[nodiscard]] CompareOp commute(CompareOp op);  // a < b is b > a.
[[nodiscard]] constexpr bool satisfies(CompareOp op, int comparison) {
  // An octal digit for each operator, from the right; its bits stand for less, equal and greater.
  constexpr unsigned kOutcomes = 0643152;
  const int outcome = static_cast<int>(comparison >= 0) + static_cast<int>(comparison > 0);
  return ((kOutcomes >> (3 * static_cast<int>(op) + outcome)) & 1) != 0;
}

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
// Call it after the whole statement is bound. Null gives null. `session` gives the settings, is charged, and
// may cancel it.
[[nodiscard]] ExprPtr fold_constants(const ExprPtr& root, Environment& session);
// The part of that which needs no session: it calls no function, and takes time in step with the text.
[[nodiscard]] ExprPtr fold_literals(const ExprPtr& root);

[[nodiscard]] std::string_view function_name(const Expr& call);
// The name of any call of a user's function or procedure. Its `index` is that routine's oid.
inline constexpr std::string_view kRoutineCall = "ROUTINE";
[[nodiscard]] inline bool calls_routine(const Expr& node) { return function_name(node) == kRoutineCall; }
// The second is for the condition of a trigger: see catalog/triggers.h.
enum class RowNames : std::uint8_t { kNone, kOldAndNew };
// SQL that binds to the same tree again, as pg_get_expr() writes it; for DEFAULT, CHECK and index
// predicates. `columns` are names by index. Without `names`, a relation is written as its oid.
[[nodiscard]] std::string deparse(const Expr& root, std::span<const std::string> columns, bool pretty = false,
                                  const FormatContext* names = nullptr, RowNames rows = RowNames::kNone);
// For people. `name` writes each column and subquery.
[[nodiscard]] std::string deparse(const Expr& root, std::function<std::string(const Expr&)> name,
                                  const FormatContext* names);

}  // namespace tideline::sql
