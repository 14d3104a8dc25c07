// The half of ExprBinder that walks parse trees. Private to bind_*.cpp.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include "sql/expr/binder.h"

namespace tideline::sql {

using ParsedNodes = std::span<PgQuery__Node* const>;

// The last part of a name that is bare or in pg_catalog. Nothing if it names another schema.
[[nodiscard]] std::optional<std::string_view> built_in_name(ParsedNodes names, const FormatContext& context,
                                                            int location);
[[nodiscard]] bool is_numbered_type(const PgQuery__TypeName& name);                // See kNumberedTypes.
[[nodiscard]] std::string_view keyword_of(const PgQuery__SQLValueFunction& node);  // "CURRENT_DATE"
// Throws 0A000. `construct` is such as "CASE".
void refuse_set_calls(std::span<const ExprPtr> exprs, std::string_view construct);

class NodeBinder {
 public:
  explicit NodeBinder(ExprBinder& binder) : binder_(binder) {}
  ExprPtr bind(const PgQuery__Node& node);

  // bind_routines.cpp. The first gives what Environment::find_routines() does.
  std::vector<const Routine*> routines_meant(const PgQuery__FuncCall& node);
  ExprPtr routine_call(const PgQuery__FuncCall& node, std::span<const Routine* const> routines,
                       bool of_procedure);
  // bind_nodes.cpp. Applies subscripts, and selects fields.
  ExprPtr indirection(ExprPtr whole, ParsedNodes steps);

 private:
  std::vector<ExprPtr> bind_all(ParsedNodes nodes);

  // bind_nodes.cpp
  ExprPtr constant(const PgQuery__Node& node);
  ExprPtr column(const PgQuery__ColumnRef& node);
  ExprPtr parameter(const PgQuery__ParamRef& node);
  ExprPtr cast(const PgQuery__TypeCast& node);
  ExprPtr explicit_cast(const ExprPtr& expr, Type type, int location);
  ExprPtr logic(const PgQuery__BoolExpr& node);
  ExprPtr case_when(const PgQuery__CaseExpr& node);
  ExprPtr variadic(ExprKind kind, ParsedNodes nodes, std::string_view construct, int location);
  ExprPtr array(const PgQuery__AArrayExpr& node, std::optional<Type> element);
  ExprPtr subscript(const ExprPtr& whole, ParsedNodes steps);
  ExprPtr null_test(const PgQuery__NullTest& test);
  ExprPtr slice(const ExprPtr& array, const PgQuery__AIndices& bounds);
  ExprPtr jsonb_part(const ExprPtr& whole, ParsedNodes steps);
  ExprPtr collate(const PgQuery__CollateClause& node);

  // bind_calls.cpp
  ExprPtr keyword_value(const PgQuery__SQLValueFunction& node);
  ExprPtr call(const PgQuery__FuncCall& node);
  // `bound` has the arguments as they are written, if they have been bound already.
  ExprPtr built_in_call(const PgQuery__FuncCall& node, std::span<const ExprPtr> bound);
  ExprPtr aggregate(const PgQuery__FuncCall& node, Expr call);
  ExprPtr grouping(const PgQuery__GroupingFunc& node);
  std::vector<ExprPtr> arguments(const PgQuery__FuncCall& node, std::string_view name,
                                 std::span<const ExprPtr> bound);

  // bind_rows.cpp. The first two give nothing if it is no row.
  std::optional<RowFields> row_fields(const PgQuery__Node& node);
  ExprPtr row_as_json(const PgQuery__Node& node);
  std::vector<ExprPtr> row_items(const PgQuery__RowExpr& node);  // With each star expanded.
  ExprPtr row_value(const PgQuery__RowExpr& node);

  // bind_operators.cpp
  ExprPtr operation(const PgQuery__AExpr& node);
  ExprPtr binary(std::string_view name, const PgQuery__Node& left, const PgQuery__Node& right, int location);
  ExprPtr compare_rows(std::string_view name, const PgQuery__RowExpr& left, const PgQuery__RowExpr& right,
                       int location);
  ExprPtr compare_with_rows(std::string_view name, const PgQuery__RowExpr& left,
                            const PgQuery__SubLink& right);
  ExprPtr distinct(const PgQuery__AExpr& node);
  ExprPtr null_if(const PgQuery__AExpr& node);
  ExprPtr in_list(std::string_view name, const PgQuery__AExpr& node);
  ExprPtr between(const PgQuery__AExpr& node);
  ExprPtr subquery(const PgQuery__SubLink& node);

  ExprBinder& binder_;
};

}  // namespace tideline::sql
