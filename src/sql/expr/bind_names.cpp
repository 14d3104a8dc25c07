// The names of types, and the headings of result columns.
#include <algorithm>

#include "sql/expr/node_binder.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr int kMaxStringLength = 10 * 1024 * 1024;
constexpr int kMaxDeclaredDigits = 1000;
constexpr int kMaxTimeDigits = 6;

int within(int value, int lowest, int highest, std::string_view what) {
  if (value >= lowest && value <= highest) return value;
  throw SqlError(sqlstate::kInvalidParameterValue, "{} {} must be between {} and {}", what, value, lowest,
                 highest);
}

int time_digits(int declared) {
  return std::min(within(declared, 0, std::numeric_limits<int>::max(), "precision"), kMaxTimeDigits);
}

std::int32_t modifier_of(TypeId type, std::span<const int> numbers) {
  const bool pair = numbers.size() == 2;
  if (type == kNumeric && numbers.size() <= 2) {
    return NumericLimits{
        within(numbers[0], 1, kMaxDeclaredDigits, "NUMERIC precision"),
        pair ? within(numbers[1], -kMaxDeclaredDigits, kMaxDeclaredDigits, "NUMERIC scale") : 0}
        .to_modifier();
  }
  if (type == kInterval && numbers.size() <= 2) {
    if (!pair && numbers[0] == IntervalLimits::kAllFields) return -1;
    return IntervalLimits{within(numbers[0], 1, IntervalLimits::kAllFields, "INTERVAL fields"),
                          pair ? time_digits(numbers[1]) : IntervalLimits::kAnyPrecision}
        .to_modifier();
  }
  const bool string = type == kVarchar || type == kBpchar;
  if (!string && type != kTimestamp && type != kTimestampTz && type != kNumeric && type != kInterval) {
    throw SqlError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                   info_of(type).name);
  }
  if (numbers.size() != 1) throw SqlError(sqlstate::kInvalidParameterValue, "invalid type modifier");
  return string ? within(numbers[0], 1, kMaxStringLength, "length") + kModifierBias : time_digits(numbers[0]);
}

struct Heading {
  std::string name = "?column?";
  bool firm = false;  // A cast or a CASE around it does not replace it.
};

Heading last_name(ParsedNodes parts) {
  for (std::size_t i = parts.size(); i-- > 0;) {
    if (parts[i]->node_case == PG_QUERY__NODE__NODE_STRING) return {parts[i]->string->sval, true};
  }
  return {};
}

Heading heading_of(const PgQuery__Node& node);

Heading subquery_heading(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists", true};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array", true};
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return {};
  const PgQuery__SelectStmt* select = link.subselect->select_stmt;
  while (select->larg != nullptr) select = select->larg;
  if (select->n_target_list == 0) return {"column1", true};
  const PgQuery__ResTarget& first = *select->target_list[0]->res_target;
  return {first.name != nullptr && *first.name != '\0' ? first.name : heading_of(*first.val).name, true};
}

Heading heading_of(const PgQuery__Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return last_name({node.column_ref->fields, node.column_ref->n_fields});
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return last_name({node.func_call->funcname, node.func_call->n_funcname});
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return heading_of(*node.a_indirection->arg);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return heading_of(*node.collate_clause->arg);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return node.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF ? Heading{"nullif", true} : Heading{};
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const Heading inner = heading_of(*node.type_cast->arg);
      const PgQuery__TypeName& type = *node.type_cast->type_name;
      return inner.firm ? inner : Heading{last_name({type.names, type.n_names}).name};
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR: {
      const Heading inner =
          node.case_expr->defresult != nullptr ? heading_of(*node.case_expr->defresult) : Heading{};
      return inner.firm ? inner : Heading{"case"};
    }
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return subquery_heading(*node.sub_link);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array", true};
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce", true};
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least", true};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return {lowercase(keyword_of(*node.sqlvalue_function)), true};
    default:
      return {};
  }
}

}  // namespace

Type bind_type(const PgQuery__TypeName& name) {
  if (name.setof != 0 || name.pct_type != 0) throw unsupported("SETOF or %TYPE", name.location);
  const ParsedNodes parts(name.names, name.n_names);
  const std::optional<std::string_view> bare = built_in_name(parts, name.location);
  const std::optional<TypeId> id = bare ? find_type(*bare) : std::nullopt;
  if (!id) throw_unknown_type(parts.back()->string->sval, name.location);

  std::vector<int> numbers;
  for (const PgQuery__Node* item : ParsedNodes(name.typmods, name.n_typmods)) {
    if (item->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        item->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw SqlError(sqlstate::kSyntaxError, "type modifiers must be simple constants").at(name.location);
    }
    numbers.push_back(item->a_const->ival->ival);
  }
  return {name.n_array_bounds > 0 ? array_of(*id) : *id, numbers.empty() ? -1 : modifier_of(*id, numbers)};
}

std::string column_heading(const PgQuery__Node& node) { return heading_of(node).name; }

}  // namespace tideline::sql
