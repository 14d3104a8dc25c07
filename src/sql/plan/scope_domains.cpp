// Of QueryScope: which domain an expression has.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/plan/scope.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"

namespace tideline::sql {
namespace {

// The arguments in which PostgreSQL takes no domain for its enum, or would make an array of the domain.
std::span<const ExprPtr> enum_operands(const Expr& node) {
  using enum ExprKind;
  const std::span<const ExprPtr> all = node.args;
  if (node.kind == kCompare || node.kind == kIsDistinct || node.kind == kArray) return all;
  if (all.empty() || function_name(node) == kDomainCheck) return {};
  if (node.kind == kCall || node.kind == kAggregate)
    return is_user_type(node.type.id) ? all.first(all.size() - node.order.size()) : all.first(0);
  const bool compares_first = node.kind == kAny || node.kind == kAll || node.kind == kCaseOf ||
                              node.kind == kNullIf || node.kind == kSubquery;
  return all.first(compares_first ? 1 : 0);
}

}  // namespace

Oid QueryScope::domain_of(const Expr& expr) const {
  if (expr.without_domain) return 0;
  if (expr.kind == ExprKind::kParameter) return expr.domain;
  if (function_name(expr) == kDomainCheck) return static_cast<Oid>(expr.args[1]->constant.get().as_integer());
  if (expr.kind != ExprKind::kSubscript && function_name(expr) != "unnest")
    return domain_passed_on(expr, &OutputColumn::domain);
  return element_domain_of(*expr.args[0]);
}

Oid QueryScope::element_domain_of(const Expr& array) const {
  const auto is_array = [](const Expr& expr) { return info_of(expr.type.id).element != TypeId::kUnknown; };
  // A view casts a domain over an enum before it goes into an array.
  if (array.without_domain || !is_array(array) || is_enum(info_of(array.type.id).element)) return 0;
  if (array.kind == ExprKind::kSubquery && array.subquery == SubqueryKind::kArray)
    return planning.execution.subqueries[array.index]->query().columns[0].domain;
  const auto is_one_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, function_name(array)) > 0;
  };
  std::span<const ExprPtr> sources = array.args;
  // Of arrays with one base type, the first gives the common type.
  if (array.kind == ExprKind::kCoalesce ||
      is_one_of({"array_agg", "array_fill", "array_reverse", "array_sort"})) {
    sources = sources.first(1);
  } else if (array.kind != ExprKind::kArray && !is_one_of({"||", "array_append", "array_cat", "array_prepend",
                                                           "array_remove", "array_replace"})) {
    return domain_passed_on(array, &OutputColumn::element_domain);
  }
  std::optional<Oid> common;
  for (const ExprPtr& source : sources) {
    if (source->kind == ExprKind::kConstant && source->constant.get().is_null()) continue;
    const Oid domain = is_array(*source) ? element_domain_of(*source) : domain_of(*source);
    if (common.value_or(domain) != domain) return 0;
    common = domain;
  }
  return common.value_or(0);
}

// As in PostgreSQL, a value keeps its domain for as long as it is only passed on.
Oid QueryScope::domain_passed_on(const Expr& expr, Oid OutputColumn::* which) const {
  using enum ExprKind;
  const auto of = [&](const Expr& part) {
    return which == &OutputColumn::domain ? domain_of(part) : element_domain_of(part);
  };
  if (expr.kind == kColumn) {
    const QueryScope* level = this;
    for (std::uint16_t up = 0; up < expr.levels_up; ++up) level = level->parent_;
    const Relation* from = level->relation_of(expr.index);
    return from != nullptr ? from->columns[expr.index - from->first].*which : 0;
  }
  if (expr.kind == kSubquery && expr.subquery == SubqueryKind::kScalar)
    return planning.execution.subqueries[expr.index]->query().columns[0].*which;
  const bool is_case = expr.kind == kCase || expr.kind == kCaseOf;
  if (!is_case && expr.kind != kCoalesce && expr.kind != kGreatest && expr.kind != kLeast) return 0;
  const Oid domain = of(*expr.args.back());
  const std::size_t first = !is_case ? 0 : 1 + static_cast<std::size_t>(expr.kind == kCaseOf);
  for (std::size_t i = first; domain != 0 && i + 1 < expr.args.size(); i += is_case ? 2 : 1) {
    if (of(*expr.args[i]) != domain) return 0;
  }
  return domain;
}

void QueryScope::record_enum_operands(const Expr& root) const {
  if (planning.view_recorder == nullptr) return;
  const auto record_output = [&](const Expr& subquery) {
    const Query& query = planning.execution.subqueries[subquery.index]->query();
    if (query.columns[0].domain != 0 && is_enum(query.columns[0].type.id))
      planning.view_recorder->record_enum_operand(*query.outputs[0]);
  };
  (void)any_node(root, [&](const Expr& node) {
    if (node.kind == ExprKind::kSubquery && node.subquery != SubqueryKind::kScalar &&
        node.subquery != SubqueryKind::kExists)
      record_output(node);
    for (const ExprPtr& operand : enum_operands(node)) {
      if (!is_enum(operand->type.id) || domain_of(*operand) == 0) continue;
      if (operand->kind == ExprKind::kSubquery) {
        record_output(*operand);
      } else {
        planning.view_recorder->record_enum_operand(*operand);
      }
    }
    return false;
  });
}

}  // namespace tideline::sql
