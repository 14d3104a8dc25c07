#include <algorithm>
#include <array>

#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"
#include "sql/types/numeric.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr int kMaxParameters = 65'535;

// A number that the lexer did not take for an integer may still be one, once its sign is known.
ExprPtr long_number(std::string_view text, int location) {
  Arena arena;
  const Value value = parse_numeric(text, arena);
  if (value.has_bytes() || text.find_first_of(".eE") != std::string_view::npos)
    return make_constant(kNumeric, value, location);
  return make_constant(fits<std::int32_t>(value.as_integer()) ? kInt4 : kInt8, value, location);
}

ExprPtr literal(const PgQuery__AConst& node) {
  if (node.isnull != 0) return make_constant(kUnknown, {}, node.location);
  switch (node.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_constant(kInt4, Value::integer(node.ival->ival), node.location);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return long_number(node.fval->fval, node.location);
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_constant(kBool, Value::boolean(node.boolval->boolval != 0), node.location);
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make_constant(kUnknown, Value::bytes(node.sval->sval), node.location);
    default: {
      Arena arena;
      return make_constant(kBit, parse_text(kBit, node.bsval->bsval, FormatContext(), arena), node.location);
    }
  }
}

// Reads labels as their ranks.
class RankFormat final : public FormatContext {
 public:
  explicit RankFormat(const FormatContext& names) : names_(names) {}
  [[nodiscard]] std::vector<CompositeField> fields_of_type(TypeId type) const override {
    return names_.fields_of_type(type);
  }

 private:
  const FormatContext& names_;
};

// A value of a user's type, as a stored expression writes it.
ExprPtr numbered_constant(const Expr& written, Type type, const FormatContext& context) {
  Arena arena;
  const Value text = written.constant.get();
  const Value value = text.is_null() ? text : parse_text(type, text.as_bytes(), RankFormat(context), arena);
  (void)to_text(type.id, value, context);  // A session cannot make up a rank that has no label.
  return make_constant(type, value, written.location);
}

ExprPtr without_domain(const ExprPtr& value) {
  if (value->kind == ExprKind::kConstant || (value->kind == ExprKind::kParameter && value->domain == 0))
    return value;
  Expr plain = *value;
  plain.domain = 0;
  plain.without_domain = true;
  return finish(std::move(plain));
}

[[noreturn]] void refuse(const PgQuery__Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) {
    throw SqlError(sqlstate::kSyntaxError, "DEFAULT is not allowed in this context")
        .at(node.set_to_default->location);
  }

  const ProtobufCMessageDescriptor& fields = *node.base.descriptor;
  const std::span all(fields.fields, fields.n_fields);
  const auto field =
      std::ranges::find(all, static_cast<std::uint32_t>(node.node_case), &ProtobufCFieldDescriptor::id);
  throw unsupported(
      fmt::format("an expression of the kind {}", field == all.end() ? "unknown" : field->name));
}

}  // namespace

ExprPtr Scope::column(std::span<const std::string_view> names, int location) {
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", names.back()).at(location);
}
BoundSubquery Scope::subquery(const PgQuery__Node& /*select*/, int location) {
  throw unsupported("a subquery here", location);
}
void Scope::allow_aggregate(int location) {
  throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed here").at(location);
}
void Scope::allow_set_call(int location) { throw unsupported("a set-returning function here", location); }
void Scope::allow_record_call(const PgQuery__FuncCall& call) {
  throw unsupported("a function that gives a record, outside FROM,", call.location);
}
ExprPtr Scope::window_call(const PgQuery__FuncCall& call) {
  throw unsupported("a window function", call.location);
}

ExprPtr ExprBinder::bind(const PgQuery__Node& node) {
  environment_.grow_plan(sizeof(Expr));
  ExprPtr bound = NodeBinder(*this).bind(node);
  if (named_default_collation_) {
    // BETWEEN and its like make several levels at once.
    (void)any_node(*bound, [](const Expr& part) {
      require_one_collation(collating_operands(part));
      if (part.kind == ExprKind::kNullIf && !part.args[1]->args.empty())
        require_one_collation(std::array{part.args[0], part.args[1]->args.back()});
      return false;
    });
  }
  return bound;
}

std::optional<std::string_view> built_in_name(ParsedNodes names, const FormatContext& context, int location) {
  const std::string_view schema = names.size() == 1 ? "pg_catalog" : names[names.size() - 2]->string->sval;
  if (schema == "pg_catalog") return names.back()->string->sval;
  if (context.find_object(kRegnamespace, quote_identifier(schema))) return std::nullopt;
  throw missing_schema(schema).at(location);
}

std::vector<ExprPtr> NodeBinder::bind_all(ParsedNodes nodes) {
  std::vector<ExprPtr> exprs;
  exprs.reserve(nodes.size());
  for (const PgQuery__Node* node : nodes) exprs.push_back(binder_.bind(*node));
  return exprs;
}

ExprPtr NodeBinder::bind(const PgQuery__Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return constant(node);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return column(*node.column_ref);
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return parameter(*node.param_ref);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return call(*node.func_call);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return grouping(*node.grouping_func);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return logic(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return null_test(*node.null_test);
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return row_value(*node.row_expr);
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST: {
      const PgQuery__BooleanTest& test = *node.boolean_test;
      return finish(
          {.kind = ExprKind::kBooleanTest,
           .index = static_cast<std::uint32_t>(test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE),
           .type = kBool,
           .location = test.location,
           .args = {binder_.bind_condition(*test.arg, "IS")}});
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return case_when(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return variadic(ExprKind::kCoalesce, {node.coalesce_expr->args, node.coalesce_expr->n_args}, "COALESCE",
                      node.coalesce_expr->location);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const PgQuery__MinMaxExpr& extreme = *node.min_max_expr;
      const bool greatest = extreme.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
      return variadic(greatest ? ExprKind::kGreatest : ExprKind::kLeast, {extreme.args, extreme.n_args},
                      greatest ? "GREATEST" : "LEAST", extreme.location);
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return array(*node.a_array_expr, std::nullopt);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return indirection(binder_.bind(*node.a_indirection->arg),
                         {node.a_indirection->indirection, node.a_indirection->n_indirection});
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return collate(*node.collate_clause);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return keyword_value(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return subquery(*node.sub_link);
    default:
      refuse(node);
  }
}

ExprPtr NodeBinder::constant(const PgQuery__Node& node) {
  ParameterTypes& parameters = binder_.parameters_;
  const auto found = parameters.lifted.find(&node);
  if (found == parameters.lifted.end()) return literal(*node.a_const);
  // A string has no type yet, even if it was bound before, so that a second one is noticed.
  const auto [index, type] = found->second;
  if (type != kUnknown) parameters.types[index] = type;
  return make_parameter(type, index, node.a_const->location);
}

ExprPtr NodeBinder::null_test(const PgQuery__NullTest& test) {
  const bool for_null = test.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL;
  const ExprPtr value = binder_.bind(*test.arg);
  if (is_composite(value->type.id)) return test_all_fields(value, for_null);
  return finish({.kind = for_null ? ExprKind::kIsNull : ExprKind::kIsNotNull,
                 .type = kBool,
                 .location = test.location,
                 .args = {value}});
}

ExprPtr NodeBinder::column(const PgQuery__ColumnRef& node) {
  if (ExprPtr variable = binder_.bind_variable(node)) return variable;
  if (const std::optional<RowFields> row = binder_.scope_.whole_row(node))
    return make_row(row->type, *row, node.location);
  std::array<std::string_view, 3> names;
  if (node.n_fields > names.size())
    throw unsupported("a column name that includes its database", node.location);
  for (std::size_t i = 0; i < node.n_fields; ++i) {
    if (node.fields[i]->node_case != PG_QUERY__NODE__NODE_STRING)
      throw unsupported("a whole row as a value", node.location);
    names[i] = node.fields[i]->string->sval;
  }
  ExprPtr bound = binder_.scope_.column(std::span(names).first(node.n_fields), node.location);
  binder_.scope_.record_column(node, bound);
  return bound;
}

ExprPtr NodeBinder::parameter(const PgQuery__ParamRef& node) {
  std::vector<TypeId>& types = binder_.parameters_.types;
  if (const auto found = binder_.parameters_.variables.find(&node);
      found != binder_.parameters_.variables.end())
    return make_parameter(types[found->second], found->second, node.location);
  if (node.number < 1 || node.number > (binder_.parameters_.may_grow ? kMaxParameters : std::ssize(types))) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", node.number).at(node.location);
  }
  const auto index = static_cast<std::uint32_t>(node.number - 1);
  if (index >= types.size()) types.resize(index + 1, kUnknown);
  return make_parameter(types[index], index, node.location);
}

ExprPtr NodeBinder::explicit_cast(const ExprPtr& expr, Type type, int location) {
  if (const auto coerced = binder_.try_coerce(expr, type, Coercion::kExplicit)) return *coerced;
  throw SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", binder_.name_of(expr->type.id),
                 binder_.name_of(type.id))
      .at(location);
}

ExprPtr NodeBinder::cast(const PgQuery__TypeCast& node) {
  const auto [type, domain] = bind_type(*node.type_name, binder_.environment_);
  const bool of_array = node.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && is_array(type.id);
  const ExprPtr source = of_array
                             ? array(*node.arg->a_array_expr, Type(info_of(type.id).element, type.modifier))
                             : binder_.bind(*node.arg);
  if (is_numbered_type(*node.type_name) && source->type.id == kUnknown) {
    if (source->kind == ExprKind::kConstant) return numbered_constant(*source, type, binder_.environment_);
    if (!binder_.parameters_.lifted.empty()) throw unsupported("a rank that varies", node.location);
  }
  ExprPtr value =
      of_array ? source : explicit_cast(binder_.infer_domain(source, {type, domain}), type, node.location);
  if (domain == 0) return value == source ? without_domain(value) : value;
  Expr checked = *binder_.bind_function(kDomainCheck, {value, make_constant(kOid, Value::integer(domain))},
                                        node.location);
  checked.type = type;
  return finish(std::move(checked));
}

ExprPtr NodeBinder::logic(const PgQuery__BoolExpr& node) {
  if (node.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR)
    return make_not(binder_.bind_condition(*node.args[0], "NOT"));
  const bool conjunction = node.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  std::vector<ExprPtr> terms;
  for (const PgQuery__Node* term : ParsedNodes(node.args, node.n_args)) {
    terms.push_back(binder_.bind_condition(*term, conjunction ? "AND" : "OR"));
  }
  return conjunction ? make_and(std::move(terms)) : make_or(std::move(terms));
}

ExprPtr NodeBinder::case_when(const PgQuery__CaseExpr& node) {
  Expr result{.kind = ExprKind::kCase, .location = node.location};
  ExprPtr operand;
  if (node.arg != nullptr) {
    result.kind = ExprKind::kCaseOf;
    result.args.push_back(binder_.resolve_unknown(binder_.bind(*node.arg)));
    operand = finish({.kind = ExprKind::kOperand, .type = result.args[0]->type});
  }
  std::vector<ExprPtr> conditions;
  std::vector<ExprPtr> outcomes(1);  // ELSE comes first: it has the most say in the type.
  for (const PgQuery__Node* item : ParsedNodes(node.args, node.n_args)) {
    const PgQuery__CaseWhen& when = *item->case_when;
    conditions.push_back(operand
                             ? binder_.bind_operator("=", operand, binder_.bind(*when.expr), when.location)
                             : binder_.bind_condition(*when.expr, "CASE/WHEN"));
    outcomes.push_back(binder_.bind(*when.result));
  }
  outcomes[0] = node.defresult != nullptr ? binder_.bind(*node.defresult) : make_constant(kUnknown, {});
  result.type = binder_.unify(outcomes, "CASE");
  for (std::size_t i = 0; i < conditions.size(); ++i)
    result.args.insert(result.args.end(), {conditions[i], outcomes[i + 1]});
  result.args.push_back(outcomes[0]);
  refuse_set_calls(result.args, "CASE");
  return finish(std::move(result));
}

ExprPtr NodeBinder::variadic(ExprKind kind, ParsedNodes nodes, std::string_view construct, int location) {
  std::vector<ExprPtr> args = bind_all(nodes);
  const Type type = binder_.unify(args, construct);
  if (kind == ExprKind::kCoalesce) refuse_set_calls(args, construct);
  return finish({.kind = kind, .type = type, .location = location, .args = std::move(args)});
}

ExprPtr NodeBinder::array(const PgQuery__AArrayExpr& node, std::optional<Type> element) {
  std::vector<ExprPtr> elements = bind_all({node.elements, node.n_elements});
  if (std::ranges::any_of(elements, [](const ExprPtr& item) { return is_array(item->type.id); })) {
    throw unsupported("an array of more than one dimension", node.location);
  }
  if (element) {
    for (ExprPtr& item : elements) item = explicit_cast(item, *element, item->location);
  } else if (elements.empty()) {
    throw SqlError(sqlstate::kIndeterminateDatatype, "cannot determine type of empty array")
        .at(node.location);
  } else {
    element = binder_.unify(elements, "ARRAY");
  }
  return finish({.kind = ExprKind::kArray,
                 .type = {array_of(element->id), element->modifier},
                 .location = node.location,
                 .args = std::move(elements)});
}

ExprPtr NodeBinder::slice(const ExprPtr& array, const PgQuery__AIndices& bounds) {
  std::vector<ExprPtr> args = {array};
  for (const PgQuery__Node* bound : {bounds.lidx, bounds.uidx}) {
    args.push_back(bound != nullptr ? binder_.require_type(binder_.bind(*bound), kInt4, "a subscript")
                                    : make_constant(kInt4, Value::integer(0)));
  }
  for (const PgQuery__Node* bound : {bounds.lidx, bounds.uidx})
    args.push_back(make_constant(kBool, Value::boolean(bound != nullptr)));
  Expr part = *binder_.bind_function(kArraySlice, std::move(args), array->location);
  part.type.modifier = array->type.modifier;
  return finish(std::move(part));
}

// j['a'][0] is j #> '{a,0}'.
ExprPtr NodeBinder::jsonb_part(const ExprPtr& whole, ParsedNodes steps) {
  std::vector<ExprPtr> path;
  for (const PgQuery__Node* step : steps) {
    ExprPtr key = step->a_indices->is_slice != 0
                      ? nullptr
                      : binder_.resolve_unknown(binder_.bind(*step->a_indices->uidx));
    if (!key || can_cast(key->type.id, kInt4, Coercion::kImplicit) ==
                    can_cast(key->type.id, kText, Coercion::kImplicit))
      throw SqlError(sqlstate::kDatatypeMismatch, "a jsonb subscript must be an integer or a text")
          .at(whole->location);
    path.push_back(key->type.id == kText ? key : explicit_cast(key, kText, key->location));
  }
  return binder_.bind_operator(
      "#>", whole, finish({.kind = ExprKind::kArray, .type = array_of(kText), .args = std::move(path)}),
      whole->location);
}

ExprPtr NodeBinder::indirection(ExprPtr whole, ParsedNodes steps) {
  const auto is_subscript = [](const PgQuery__Node* step) {
    return step->node_case == PG_QUERY__NODE__NODE_A_INDICES;
  };
  while (!steps.empty()) {
    if (steps[0]->node_case == PG_QUERY__NODE__NODE_A_STAR)
      throw unsupported("expanding a row here", whole->location);
    const std::size_t subscripts = std::ranges::find_if_not(steps, is_subscript) - steps.begin();
    const bool is_passed_on = whole->kind == ExprKind::kColumn && whole->type.id == kRecord;
    const ExprPtr source = is_passed_on ? binder_.scope_.source_of(*whole) : nullptr;
    whole = subscripts > 0 ? subscript(whole, steps.first(subscripts))
                           : select_field(whole, steps[0]->string->sval, binder_.environment_, source);
    steps = steps.subspan(std::max<std::size_t>(subscripts, 1));
  }
  return whole;
}

ExprPtr NodeBinder::subscript(const ExprPtr& whole, ParsedNodes steps) {
  const PgQuery__Node& step = *steps[0];
  if (whole->type.id == kJsonb) return jsonb_part(whole, steps);
  const bool is_vector =
      whole->type.id == kName || whole->type.id == kInt2Vector || whole->type.id == kOidVector;
  if (steps.size() != 1 || (step.a_indices->is_slice != 0 && is_vector))
    throw unsupported("this slice, or a nested element,", whole->location);
  if (whole->type.id == kName)
    return binder_.bind_function("pg_name_byte", {whole, binder_.bind(*step.a_indices->uidx)});
  if (!is_array(whole->type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting",
                   type_name(whole->type.id))
        .at(whole->location);
  }
  if (step.a_indices->is_slice != 0) return slice(whole, *step.a_indices);
  return finish(
      {.kind = ExprKind::kSubscript,
       .type = {info_of(whole->type.id).element, whole->type.modifier},
       .location = whole->location,
       .args = {whole, binder_.require_type(binder_.bind(*step.a_indices->uidx), kInt4, "a subscript")}});
}

void require_one_collation(std::span<const ExprPtr> operands) {
  constexpr SqlState kCollationMismatch = "42P21";
  const auto has = [&](Collation collation) {
    return std::ranges::any_of(operands,
                               [&](const ExprPtr& each) { return each->type.collation == collation; });
  };
  if (has(Collation::kExplicitDefault) && has(Collation::kExplicitC))
    throw SqlError(kCollationMismatch, R"(collation mismatch between explicit collations "C" and "default")");
}

Collation named_collation(TypeId type, std::string_view name, int location) {
  if (type != kUnknown && !is_collatable(type)) {
    throw SqlError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}", type_name(type))
        .at(location);
  }
  if (name == "default") return Collation::kExplicitDefault;
  if (name == "C" || name == "POSIX") return Collation::kExplicitC;
  throw unsupported(fmt::format("collation \"{}\"", name), location);
}

ExprPtr NodeBinder::collate(const PgQuery__CollateClause& node) {
  const ExprPtr expr = binder_.bind(*node.arg);
  const Collation collation =
      named_collation(expr->type.id, node.collname[node.n_collname - 1]->string->sval, node.location);
  if (collation == Collation::kExplicitDefault) binder_.named_default_collation_ = true;
  return binder_.environment_.casing() == Casing::kAscii ? expr : collated(*expr, collation);
}

}  // namespace tideline::sql
