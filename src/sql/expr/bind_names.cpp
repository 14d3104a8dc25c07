// The names of types, and the headings of result columns.
#include <algorithm>

#include "sql/expr/node_binder.h"
#include "sql/parser/parser.h"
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
  if (!string && !is_bits(type) && type != kTime && type != kTimestamp && type != kTimestampTz &&
      type != kNumeric && type != kInterval) {
    throw SqlError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                   info_of(type).name);
  }
  if (numbers.size() != 1) throw SqlError(sqlstate::kInvalidParameterValue, "invalid type modifier");
  if (is_bits(type)) return within(numbers[0], 1, 8 * kMaxStringLength, "length");
  return string ? within(numbers[0], 1, kMaxStringLength, "length") + kModifierBias : time_digits(numbers[0]);
}

NamedType find_named_type(const PgQuery__TypeName& written, const Environment& environment) {
  const std::string_view name = written.names[written.n_names - 1]->string->sval;
  if (is_numbered_type(written)) {
    const TypeId type{parse_object_name(kOid, name, environment)};
    if (is_enum(type) || (is_composite(type) && !environment.fields_of_type(type).empty())) return {type};
  }
  const std::string_view schema = written.n_names > 1 ? written.names[written.n_names - 2]->string->sval : "";
  if (const auto id = schema.empty() || schema == "pg_catalog" ? find_type(name) : std::nullopt) return {*id};
  if (const auto found = environment.find_user_type(schema, name)) return *found;
  (void)built_in_name({written.names, written.n_names}, environment, written.location);
  if (environment.find_relation(schema.empty() ? quote_identifier(name)
                                               : quote_identifier(schema) + "." + quote_identifier(name)))
    throw unsupported("this relation's row as a type", written.location);
  throw_unknown_type(name, written.location);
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
    case PG_QUERY__NODE__NODE_A_INDIRECTION: {
      const Heading field = last_name({node.a_indirection->indirection, node.a_indirection->n_indirection});
      return field.firm ? field : heading_of(*node.a_indirection->arg);
    }
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return {"row", true};
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return {"grouping", true};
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

bool is_numbered_type(const PgQuery__TypeName& name) {
  return name.n_names == 2 && name.names[0]->string->sval == kNumberedTypes;
}

Type bind_type(const PgQuery__TypeName& name) { return bind_type(name, Environment()).type; }

NamedType bind_type(const PgQuery__TypeName& name, const Environment& environment) {
  if (name.setof != 0 || name.pct_type != 0) throw unsupported("SETOF or %TYPE", name.location);
  const NamedType named = find_named_type(name, environment);
  if (named.domain != 0 && name.n_array_bounds > 0) throw unsupported("an array of a domain", name.location);
  if (named.domain != 0 && name.n_typmods > 0)
    throw SqlError(sqlstate::kSyntaxError, "type modifier is not allowed for a domain").at(name.location);
  if (named.domain != 0) return named;

  const TypeId id = named.type.id;
  std::vector<int> numbers;
  for (const PgQuery__Node* item : ParsedNodes(name.typmods, name.n_typmods)) {
    if (item->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        item->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw SqlError(sqlstate::kSyntaxError, "type modifiers must be simple constants").at(name.location);
    }
    numbers.push_back(item->a_const->ival->ival);
  }
  return {{name.n_array_bounds > 0 ? array_of(id) : id, numbers.empty() ? -1 : modifier_of(id, numbers)}};
}

std::string column_heading(const PgQuery__Node& node) { return heading_of(node).name; }

NamedType bind_type(std::string_view text, const Environment& environment) {
  const Script script(fmt::format("SELECT CAST(NULL AS {}\n)", text));
  const PgQuery__SelectStmt& select = *script.statements()[0]->select_stmt;
  const Node* cast = select.n_target_list == 1 ? select.target_list[0]->res_target->val : nullptr;
  if (cast == nullptr || script.statements().size() > 1 || !NODE_IS(*cast, TYPE_CAST) ||
      !NODE_IS(*cast->type_cast->arg, A_CONST))
    throw SqlError(sqlstate::kSyntaxError, "invalid type name \"{}\"", text);
  return bind_type(*cast->type_cast->type_name, environment);
}

std::optional<Oid> parse_type(std::string_view text, const Environment& environment) {
  try {
    return bind_type(text, environment).oid();
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kUndefinedObject) throw;
    return std::nullopt;
  }
}

}  // namespace tideline::sql
