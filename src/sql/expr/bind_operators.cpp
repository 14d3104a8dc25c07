// Operators, and the constructs that are made of comparisons.
#include <algorithm>

#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// BETWEEN and row comparisons repeat their operands, so nesting them multiplies a tree's size.
constexpr int kMaxRepeatedNodes = 10'000;
constexpr std::size_t kMaxRowFields = 100;

void check_repeatable(const Expr& operand) {
  int nodes = 0;
  if (any_node(operand, [&nodes](const Expr& /*node*/) { return ++nodes > kMaxRepeatedNodes; })) {
    throw SqlError(sqlstate::kStatementTooComplex, "an operand of this comparison has more than {} terms",
                   kMaxRepeatedNodes)
        .at(operand.location);
  }
}

bool is_row(const PgQuery__Node& node) { return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

bool is_null_literal(const PgQuery__Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->isnull != 0;
}

std::string_view operator_name(ParsedNodes names, const FormatContext& context, int location) {
  if (const auto name = built_in_name(names, context, location)) return *name;
  throw SqlError(sqlstate::kUndefinedFunction, "operator does not exist: {}", names.back()->string->sval)
      .at(location);
}

bool reads_own_row(const ExprPtr& expr) {
  return any_node(*expr,
                  [](const Expr& node) { return node.kind == ExprKind::kColumn && node.levels_up == 0; });
}

}  // namespace

ExprPtr NodeBinder::operation(const PgQuery__AExpr& node) {
  const std::string_view name = operator_name({node.name, node.n_name}, binder_.environment_, node.location);
  switch (node.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
      if (node.lexpr == nullptr)
        return binder_.bind_operator(name, nullptr, binder_.bind(*node.rexpr), node.location);
      if (is_row(*node.lexpr) && node.rexpr->node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
          node.rexpr->sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK)
        return compare_with_rows(name, *node.lexpr->row_expr, *node.rexpr->sub_link);
      return binary(name, *node.lexpr, *node.rexpr, node.location);
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const ExprPtr left = binder_.bind(*node.lexpr);
      const ExprKind kind =
          node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY ? ExprKind::kAny : ExprKind::kAll;
      return binder_.bind_any(kind, name, left, binder_.bind(*node.rexpr), node.location);
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return distinct(node);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return null_if(node);
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return in_list(name, node);
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      throw unsupported("SIMILAR TO", node.location);
    default:
      return between(node);
  }
}

ExprPtr NodeBinder::binary(std::string_view name, const PgQuery__Node& left, const PgQuery__Node& right,
                           int location) {
  if (is_row(left) && is_row(right)) return compare_rows(name, *left.row_expr, *right.row_expr, location);
  ExprPtr first = binder_.bind(left);
  return binder_.bind_operator(name, std::move(first), binder_.bind(right), location);
}

ExprPtr NodeBinder::compare_rows(std::string_view name, const PgQuery__RowExpr& left,
                                 const PgQuery__RowExpr& right, int location) {
  const std::vector<ExprPtr> lefts = row_items(left);
  const std::vector<ExprPtr> rights = row_items(right);
  if (lefts.size() != rights.size())
    throw SqlError(sqlstate::kSyntaxError, "unequal number of entries in row expressions").at(location);
  if (lefts.empty() || lefts.size() > kMaxRowFields)
    throw unsupported(fmt::format("comparing rows of {} fields", lefts.size()), location);
  std::vector<ExprPtr> pairs;
  for (std::size_t i = 0; i < lefts.size(); ++i) {
    pairs.push_back(binder_.bind_operator(name, lefts[i], rights[i], location));
    if (pairs.back()->kind != ExprKind::kCompare)
      throw unsupported(fmt::format("operator {} on rows", name), location);
  }
  const CompareOp op = pairs[0]->op;
  if (op == CompareOp::kEqual) return make_and(std::move(pairs));
  if (op == CompareOp::kNotEqual) return make_or(std::move(pairs));

  // (a, b) < (x, y) is a <= x AND (a < x OR b < y), whose first term can bound an index scan.
  const bool less = satisfies(op, -1);
  ExprPtr rest = pairs.back();
  for (std::size_t i = pairs.size() - 1; i-- > 0;) {
    const Expr& pair = *pairs[i];
    if (pair.volatility == Volatility::kVolatile)
      throw unsupported("a volatile function in a row comparison", location);
    check_repeatable(pair);
    const auto compared = [&pair](CompareOp with) { return make_compare(with, pair.args[0], pair.args[1]); };
    rest = make_and({compared(less ? CompareOp::kLessOrEqual : CompareOp::kGreaterOrEqual),
                     make_or({compared(less ? CompareOp::kLess : CompareOp::kGreater), rest})});
  }
  return rest;
}

ExprPtr NodeBinder::distinct(const PgQuery__AExpr& node) {
  const bool negated = node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT;
  if (is_null_literal(*node.lexpr) || is_null_literal(*node.rexpr)) {
    return finish({.kind = negated ? ExprKind::kIsNull : ExprKind::kIsNotNull,
                   .type = kBool,
                   .location = node.location,
                   .args = {binder_.bind(is_null_literal(*node.rexpr) ? *node.lexpr : *node.rexpr)}});
  }
  const ExprPtr equal = binary("=", *node.lexpr, *node.rexpr, node.location);
  std::vector<ExprPtr> fields;
  split_and(equal, fields);
  for (ExprPtr& field : fields) {
    field = finish(
        {.kind = ExprKind::kIsDistinct, .type = kBool, .location = node.location, .args = field->args});
  }
  const ExprPtr differs = make_or(std::move(fields));
  return negated ? make_not(differs) : differs;
}

ExprPtr NodeBinder::null_if(const PgQuery__AExpr& node) {
  const ExprPtr left = binder_.bind(*node.lexpr);
  const ExprPtr right = binder_.bind(*node.rexpr);
  // The result has the type that the operator takes on its left.
  const std::array given{left->type.id, right->type.id};
  TypeId taken = composite_comparison("=", given[0], given[1]) != nullptr
                     ? kAnyElement
                     : resolve_function("=", given, node.location, &binder_.environment_).parameters[0];
  if (is_polymorphic(taken)) taken = (left->type.id != kUnknown ? left : right)->type.id;
  const ExprPtr value = binder_.coerce(left, taken);
  const ExprPtr operand = finish({.kind = ExprKind::kOperand, .type = value->type});
  return finish({.kind = ExprKind::kNullIf,
                 .type = value->type,
                 .location = node.location,
                 .args = {value, binder_.bind_operator("=", operand, right, node.location)}});
}

// Items that do not read the row become one array, if they and the left side have a common type.
ExprPtr NodeBinder::in_list(std::string_view name, const PgQuery__AExpr& node) {
  const bool any = name == "=";
  const ParsedNodes list(node.rexpr->list->items, node.rexpr->list->n_items);
  std::vector<ExprPtr> terms;
  if (is_row(*node.lexpr)) {
    for (const PgQuery__Node* item : list)
      check_repeatable(*terms.emplace_back(binary(name, *node.lexpr, *item, node.location)));
    return any ? make_or(std::move(terms)) : make_and(std::move(terms));
  }

  const ExprPtr left = binder_.bind(*node.lexpr);
  std::vector<ExprPtr> items = bind_all(list);
  std::vector<ExprPtr> fixed = {left};
  std::ranges::remove_copy_if(items, std::back_inserter(fixed), reads_own_row);
  const TypeId common = fixed.size() > 2 ? common_type(fixed).value_or(kUnknown) : kUnknown;
  const auto converts = [common](const ExprPtr& expr) {
    if (expr->type.id == kRecord || expr->type.id == kRecordArray) return false;  // A cast would round it.
    return expr->type.id == kUnknown || can_cast(expr->type.id, common, Coercion::kImplicit);
  };
  if (info_of(common).array != kUnknown && std::ranges::all_of(fixed, converts)) {
    fixed.erase(fixed.begin());
    for (ExprPtr& item : fixed) item = binder_.coerce(item, common);
    const ExprPtr array =
        finish({.kind = ExprKind::kArray, .type = array_of(common), .args = std::move(fixed)});
    terms.push_back(
        binder_.bind_any(any ? ExprKind::kAny : ExprKind::kAll, name, left, array, node.location));
    std::erase_if(items, std::not_fn(reads_own_row));
  }
  if (!items.empty()) check_repeatable(*left);
  for (const ExprPtr& item : items) terms.push_back(binder_.bind_operator(name, left, item, node.location));
  return any ? make_or(std::move(terms)) : make_and(std::move(terms));
}

ExprPtr NodeBinder::between(const PgQuery__AExpr& node) {
  const bool negated = node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN ||
                       node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const auto compare_with = [&](std::string_view name, std::size_t bound) {
    ExprPtr comparison = binary(name, *node.lexpr, *node.rexpr->list->items[bound], node.location);
    check_repeatable(*comparison);
    return comparison;
  };
  // No braced lists inside a conditional here: GCC 12 destroys their items out of scope if one throws.
  const auto range = [&](std::size_t low, std::size_t high) {
    std::vector<ExprPtr> bounds{compare_with(negated ? "<" : ">=", low)};
    bounds.push_back(compare_with(negated ? ">" : "<=", high));
    return negated ? make_or(std::move(bounds)) : make_and(std::move(bounds));
  };
  std::vector<ExprPtr> ranges{range(0, 1)};
  if (node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN ||
      node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN)
    return ranges[0];
  ranges.push_back(range(1, 0));
  return negated ? make_and(std::move(ranges)) : make_or(std::move(ranges));
}

ExprPtr NodeBinder::compare_with_rows(std::string_view name, const PgQuery__RowExpr& left,
                                      const PgQuery__SubLink& right) {
  const BoundSubquery query = binder_.scope_.subquery(*right.subselect, right.location);
  const std::vector<ExprPtr> items = row_items(left);
  if (items.size() != query.columns.size())
    throw SqlError(sqlstate::kSyntaxError, "subquery has too {} columns",
                   items.size() < query.columns.size() ? "many" : "few")
        .at(right.location);
  if (items.empty()) throw unsupported("comparing rows of 0 fields", right.location);
  Expr result{.kind = ExprKind::kSubquery,
              .subquery = SubqueryKind::kOnlyRow,
              .index = query.index,
              .repeats = query.repeats,
              .type = kBool,
              .location = right.location};
  if (right.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK) result.subquery = SubqueryKind::kAnyRow;
  if (right.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK) result.subquery = SubqueryKind::kAllRows;
  std::array<RowFields, 2> sides;
  for (std::uint32_t i = 0; i < items.size(); ++i) {
    const ExprPtr test =
        binder_.bind_operator(name, items[i], make_column(query.columns[i], i), right.location);
    if (test->kind != ExprKind::kCompare)
      throw unsupported(fmt::format("operator {} on rows", name), right.location);
    result.op = test->op;
    for (const std::size_t side : {0, 1}) sides[side].fields.emplace_back("", test->args[side]);
  }
  result.args = {make_row(kRecord, sides[0]), make_row(kRecord, sides[1])};
  return finish(std::move(result));
}

ExprPtr NodeBinder::subquery(const PgQuery__SubLink& node) {
  const std::string_view name = node.n_oper_name == 0 ? "="
                                                      : operator_name({node.oper_name, node.n_oper_name},
                                                                      binder_.environment_, node.location);
  if (node.testexpr != nullptr && is_row(*node.testexpr))
    return compare_with_rows(name, *node.testexpr->row_expr, node);
  const BoundSubquery query = binder_.scope_.subquery(*node.subselect, node.location);
  Expr result{.kind = ExprKind::kSubquery,
              .subquery = SubqueryKind::kExists,
              .index = query.index,
              .repeats = query.repeats,
              .type = kBool,
              .location = node.location};
  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return finish(std::move(result));
  if (query.columns.size() != 1)
    throw SqlError(sqlstate::kSyntaxError, "subquery must return only one column").at(node.location);
  const Type column = query.columns[0];

  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    result.subquery = SubqueryKind::kScalar;
    result.type = column;
  } else if (node.testexpr == nullptr) {
    result.subquery = SubqueryKind::kArray;
    result.type = column;
    result.type.id = array_of(column.id);
  } else {
    const ExprPtr test =
        binder_.bind_operator(name, binder_.bind(*node.testexpr), make_column(column, 0), node.location);
    if (test->kind != ExprKind::kCompare)
      throw unsupported(fmt::format("operator {} with a subquery", name), node.location);
    result.subquery =
        node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK ? SubqueryKind::kAll : SubqueryKind::kAny;
    result.op = test->op;
    result.args = test->args;
  }
  return finish(std::move(result));
}

}  // namespace tideline::sql
