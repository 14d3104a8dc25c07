// Calls of functions and aggregates, and keywords such as CURRENT_DATE that stand for one.
#include <algorithm>
#include <array>

#include "sql/expr/composites.h"
#include "sql/expr/field_notation.h"
#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::size_t kMaxArguments = 100;
constexpr std::array kInternalFunctions = {kClockBound, kRowAsJson, kRowsAsJson, kArraySlice};
// PostgreSQL has such as timestamptz(x, 3). An entry in the table of functions would hide the cast of that
// name.
constexpr auto kTypesWithFunctions = std::to_array<std::string_view>(
    {"interval", "numeric", "time", "timestamp", "timestamptz", "varbit", "varchar"});

// Puts an argument that is given by name in its place.
void place_by_name(std::span<const Function> overloads, const PgQuery__NamedArgExpr& named, ExprPtr value,
                   std::vector<ExprPtr>& args) {
  if (overloads.size() != 1 || overloads[0].parameter_names.empty())
    throw unsupported("naming the arguments of this function", named.location);
  const auto& names = overloads[0].parameter_names;
  const std::size_t at = std::ranges::find(names, named.name, &Function::ParameterName::name) - names.begin();
  args.resize(std::max(args.size(), at + 1));
  if (at == names.size() || args[at]) {
    throw SqlError(sqlstate::kUndefinedFunction, "function {} has no place for the argument {}",
                   overloads[0].name, named.name)
        .at(named.location);
  }
  args[at] = std::move(value);
}

// What the user wrote, without the casts that fitted it to a function's parameter.
const Expr& as_written(const Expr& arg) {
  return arg.kind == ExprKind::kCast && !arg.explicit_cast ? as_written(*arg.args[0]) : arg;
}

}  // namespace

void refuse_set_calls(std::span<const ExprPtr> exprs, std::string_view construct) {
  for (const ExprPtr& expr : exprs) {
    if (!contains(*expr, ExprKind::kSetCall)) continue;
    throw SqlError(sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}", construct)
        .at(expr->location);
  }
}

std::string_view keyword_of(const PgQuery__SQLValueFunction& node) {
  // In the parser's order; the second of a pair has a precision.
  constexpr auto kKeywords = std::to_array<std::string_view>(
      {"CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIME", "CURRENT_TIMESTAMP", "CURRENT_TIMESTAMP", "LOCALTIME",
       "LOCALTIME", "LOCALTIMESTAMP", "LOCALTIMESTAMP", "CURRENT_ROLE", "CURRENT_USER", "USER",
       "SESSION_USER", "CURRENT_CATALOG", "CURRENT_SCHEMA"});
  return kKeywords.at(node.op - PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE);
}

ExprPtr NodeBinder::keyword_value(const PgQuery__SQLValueFunction& node) {
  const std::string_view keyword = keyword_of(node);
  if (keyword == "CURRENT_TIME") throw unsupported(keyword, node.location);
  const ExprPtr value = binder_.bind_function(keyword, {}, node.location);
  const bool rounded = node.op == PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N ||
                       node.op == PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N ||
                       node.op == PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N;
  return rounded ? explicit_cast(value, {value->type.id, std::min(node.typmod, 6)}, node.location) : value;
}

std::vector<ExprPtr> NodeBinder::arguments(const PgQuery__FuncCall& node, std::string_view name,
                                           std::span<const ExprPtr> bound) {
  const std::span<const Function> overloads = FunctionTable::built_in().overloads(name);
  std::vector<ExprPtr> args;
  std::set<std::string_view> names;
  for (std::size_t i = 0; i < node.n_args; ++i) {
    const Node* written = node.args[i];
    const auto value_of = [&](const Node& value) { return bound.empty() ? binder_.bind(value) : bound[i]; };
    if (NODE_IS(*written, NAMED_ARG_EXPR)) {
      const PgQuery__NamedArgExpr& named = *written->named_arg_expr;
      if (!names.insert(named.name).second)
        throw SqlError(sqlstate::kSyntaxError, "argument name \"{}\" used more than once", named.name);
      place_by_name(overloads, named, value_of(*named.arg), args);
      continue;
    }
    if (!names.empty())
      throw SqlError(sqlstate::kSyntaxError, "positional argument cannot follow named argument");
    const ExprPtr row =
        bound.empty() && !overloads.empty() && overloads[0].takes_rows ? row_as_json(*written) : nullptr;
    args.push_back(row ? row : value_of(*written));
  }
  for (std::size_t i = 0; i < args.size(); ++i) {
    if (args[i]) continue;
    const auto& [parameter, default_text] = overloads[0].parameter_names[i];
    if (default_text == nullptr)
      throw SqlError(sqlstate::kUndefinedFunction, "function {} needs the argument {}", name, parameter);
    Arena arena;
    const TypeId type = overloads[0].parameters[i];
    args[i] = make_constant(type, parse_text(type, default_text, binder_.environment_, arena));
  }
  return args;
}

ExprPtr NodeBinder::call(const PgQuery__FuncCall& node) {
  if (node.over != nullptr) return binder_.scope_.window_call(node);
  if (node.agg_within_group != 0) throw unsupported("WITHIN GROUP", node.location);
  if (node.n_args > kMaxArguments)
    throw SqlError("54023", "cannot pass more than {} arguments to a function", kMaxArguments);
  const auto is_output = [&](const Node* argument) {
    return binder_.parameters_.stands_for_output(*argument);
  };
  if (std::ranges::any_of(NODES(node, args), is_output)) {
    std::vector<Node*> inputs(node.args, node.args + node.n_args);
    std::erase_if(inputs, is_output);
    PgQuery__FuncCall with_inputs = node;
    with_inputs.args = inputs.data();
    with_inputs.n_args = inputs.size();
    return call(with_inputs);
  }
  const std::vector<const Routine*> routines = routines_meant(node);
  return routines.empty() ? built_in_call(node, {}) : routine_call(node, routines, false);
}

ExprPtr NodeBinder::built_in_call(const PgQuery__FuncCall& node, std::span<const ExprPtr> bound) {
  std::string_view name = node.funcname[node.n_funcname - 1]->string->sval;
  // Subscribers call this one so, and it has an overload for the array.
  if (node.func_variadic != 0 && name != "pg_get_publication_tables")
    throw unsupported("VARIADIC", node.location);
  std::vector<ExprPtr> args = arguments(node, name, bound);
  const bool of_row_value = name == "row_to_json" && !args.empty() && is_composite(args[0]->type.id);
  if (of_row_value) args[0] = binder_.bind_function("to_json", {args[0]});
  const bool of_row = !args.empty() && function_name(*args[0]) == kRowAsJson;
  if (std::ranges::count(kInternalFunctions, name) > 0 || (name == "row_to_json" && !of_row && !of_row_value))
    throw SqlError(sqlstate::kUndefinedFunction, "function {} does not exist for these arguments", name)
        .at(node.location);
  if (node.agg_distinct != 0 &&
      std::ranges::any_of(args, [](const ExprPtr& arg) { return function_name(*arg) == kRowAsJson; }))
    throw unsupported("DISTINCT over whole rows", node.location);
  if (name == "json_agg" && of_row) name = kRowsAsJson;
  const std::string_view schema = node.n_funcname > 1 ? node.funcname[node.n_funcname - 2]->string->sval : "";
  const bool may_be_cast = args.size() == 1 && FunctionTable::built_in().overloads(name).empty();
  if (const auto named = may_be_cast ? binder_.environment_.find_user_type(schema, name) : std::nullopt) {
    const bool is_plain = is_enum(named->type.id) && named->domain == 0;
    if (const auto cast =
            is_plain ? binder_.try_coerce(args[0], named->type, Coercion::kExplicit) : std::nullopt)
      return *cast;
    throw unsupported("this use of a type's name as a function", node.location);
  }
  // Dumps put an extension's functions in a schema, and pgcrypto has a gen_random_uuid too.
  if (!built_in_name({node.funcname, node.n_funcname}, binder_.environment_, node.location) &&
      extension_of(name).empty() && name != "gen_random_uuid" && name != kExpandArray) {
    if (name.starts_with("_pg_")) throw unsupported(fmt::format("function {}", name), node.location);
    throw SqlError(sqlstate::kUndefinedFunction, "function {}.{} does not exist",
                   node.funcname[0]->string->sval, name)
        .at(node.location);
  }
  if (may_be_cast) {  // As in date(created_at).
    const std::optional<TypeId> type = find_type(name);
    if (type && args[0]->kind == ExprKind::kParameter && args[0]->type.id == kUnknown) {
      throw unsupported(fmt::format("{}() of a parameter without a type", name), node.location);
    }
    if (const auto cast = type ? binder_.try_coerce(args[0], *type, Coercion::kExplicit) : std::nullopt)
      return *cast;
  }
  if (args.size() > 1 && std::ranges::count(kTypesWithFunctions, name) > 0)
    throw unsupported(fmt::format("{}() with more than one argument", name), node.location);
  ExprPtr result;
  try {
    result = binder_.bind_function(name, args, node.location);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kUndefinedFunction)
      refuse_field_as_function(name, args, binder_.environment_, node.location);
    throw;
  }
  if (result->kind == ExprKind::kAggregate && result->function->window != WindowFunction::kNone)
    throw SqlError(sqlstate::kWrongObjectType, "window function {} requires an OVER clause", name)
        .at(node.location);
  if (result->kind == ExprKind::kAggregate) return aggregate(node, *result);
  if (node.agg_star != 0 || node.agg_distinct != 0 || node.agg_filter != nullptr || node.n_agg_order != 0) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is not an aggregate function", name).at(node.location);
  }
  if (result->function != nullptr && !result->function->packed_fields.empty() &&
      result->type.id != TypeId::kText)
    binder_.scope_.allow_record_call(node);
  if (result->kind == ExprKind::kSetCall) binder_.scope_.allow_set_call(node.location);
  return result;
}

ExprPtr NodeBinder::grouping(const PgQuery__GroupingFunc& node) {
  static const Function function{.name = kGroupingCall, .parameters = {kAnyType}, .result = kInt4};
  constexpr std::size_t kMostBits = 31;
  if (node.n_args > kMostBits)
    throw SqlError("54023", "GROUPING must have fewer than {} arguments", kMostBits + 1);
  PgQuery__FuncCall plain = PG_QUERY__FUNC_CALL__INIT;
  plain.location = node.location;
  return aggregate(plain, {.kind = ExprKind::kAggregate,
                           .type = kInt4,
                           .location = node.location,
                           .args = bind_all(NODES(node, args)),
                           .function = &function});
}

ExprPtr NodeBinder::aggregate(const PgQuery__FuncCall& node, Expr call) {
  if (call.args.empty() && node.agg_star == 0) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "count(*) must be used to call a parameterless aggregate function")
        .at(node.location);
  }
  call.distinct = node.agg_distinct != 0;
  if (node.agg_filter != nullptr) call.filter = binder_.bind_condition(*node.agg_filter, "FILTER");
  for (ExprPtr& arg : call.args) {
    if (!call.distinct) break;
    arg = binder_.resolve_unknown(arg);
    require_comparable(arg->type.id, "equality", arg->location);
  }
  for (const Node* item : NODES(node, agg_order)) {
    ExprPtr key = binder_.bind(*item->sort_by->node);
    const auto same = std::ranges::find_if(
        call.args, [&](const ExprPtr& arg) { return same_expr(as_written(*arg), *key); });
    const bool is_argument = same != call.args.end();
    key = binder_.resolve_unknown(is_argument ? *same : key);
    require_comparable(key->type.id, "ordering", key->location);
    if (call.distinct && !is_argument) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
          .at(key->location);
    }
    call.args.push_back(key);
    call.order.push_back(key_order(*item->sort_by));
  }
  refuse_set_calls(call.args, "aggregate function calls");
  if (any_node(call, [&call](const Expr& inner) {
        return &inner != &call && inner.kind == ExprKind::kAggregate;
      })) {
    throw SqlError(sqlstate::kGroupingError, "aggregate function calls cannot be nested").at(node.location);
  }
  const auto has_column = [&call](bool outer) {
    return any_node(call, [outer](const Expr& inner) {
      return inner.kind == ExprKind::kColumn && (inner.levels_up > 0) == outer;
    });
  };
  if (has_column(true) && !has_column(false))
    throw unsupported("an aggregate over an outer query's columns", node.location);
  binder_.scope_.allow_aggregate(node.location);
  return finish(std::move(call));
}

}  // namespace tideline::sql
