// The half of ExprBinder that fits types together: casts, common types and calls.
#include <algorithm>

#include <ranges>
#include "sql/catalog/partitions.h"
#include "sql/exec/runtime.h"
#include "sql/expr/binder.h"
#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/expr/quantified.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

std::vector<TypeId> types_of(std::span<const ExprPtr> exprs) {
  std::vector<TypeId> types;
  types.reserve(exprs.size());
  for (const ExprPtr& expr : exprs) types.push_back(expr->type.id);
  return types;
}

// The element type that a call's kAnyArray and kAnyElement stand for.
TypeId polymorphic_element(const Function& function, std::span<const TypeId> arguments, int location) {
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i] == kUnknown) continue;
    if (function.parameter(i) == kAnyArray) return info_of(arguments[i]).element;
    if (function.parameter(i) == kAnyElement || function.parameter(i) == kAnyEnum) return arguments[i];
  }
  throw SqlError(sqlstate::kDatatypeMismatch,
                 "could not determine polymorphic type because input has type unknown")
      .at(location);
}

TypeId concrete_type(TypeId declared, const Function& function, std::span<const TypeId> arguments,
                     int location) {
  if (declared == kCompatible || declared == kCompatibleArray) {
    const TypeId common = compatible_type(function, arguments).value_or(kText);
    if (is_array(common)) throw unsupported("an array of more than one dimension", location);
    return declared == kCompatible ? common : array_of(common);
  }
  if (declared == kAnyArray) return array_of(polymorphic_element(function, arguments, location));
  return declared == kAnyElement || declared == kAnyEnum ? polymorphic_element(function, arguments, location)
                                                         : declared;
}

// The finer of two different types of date or time.
std::optional<TypeId> common_time_type(TypeId left, TypeId right) {
  if (left == right || info_of(left).category != 'D') return std::nullopt;
  return left == kTimestampTz || right == kTimestampTz ? kTimestampTz : kTimestamp;
}

ExprPtr saturating_cast(const ExprPtr& expr, TypeId type) {
  if (expr->type.id == type) return expr;
  return finish({.kind = ExprKind::kCast,
                 .saturating = true,
                 .type = type,
                 .location = expr->location,
                 .args = {expr}});
}

// A function of any type, such as concat, reads a parameter that had no type when it was bound as text.
void check_untyped_use(const ParameterTypes& parameters, const Expr& use) {
  if (!parameters.passed_untyped.contains(use.index)) return;
  const TypeId type = parameters.types[use.index];
  if ((type == kUnknown || type == kText || type == kVarchar) && !parameters.domains.contains(use.index))
    return;
  throw SqlError(sqlstate::kAmbiguousParameter, "could not determine data type of parameter ${}",
                 use.index + 1)
      .at(use.location);
}

}  // namespace

bool ParameterTypes::names_the_present() const {
  return literals && std::ranges::any_of(std::views::keys(*literals), [](const auto& literal) {
           const std::string text = lowercase(literal.second);
           // An array's element may hide any of these words behind backslashes.
           return text.contains("now") || text.contains("today") || text.contains("tomorrow") ||
                  text.contains("yesterday") || text.contains('\\');
         });
}

bool depends_on_settings(TypeId type) {
  return info_of(is_array(type) ? info_of(type).element : type).category == 'D' || holds_composites(type);
}

std::optional<TypeId> common_type(std::span<const ExprPtr> exprs, std::string_view construct,
                                  const FormatContext* names) {
  TypeId common = kUnknown;
  for (const ExprPtr& expr : exprs) {
    const TypeId next = expr->type.id;
    if (next == kUnknown || next == common) continue;
    if (common != kUnknown && info_of(common).category != info_of(next).category) {
      if (construct.empty()) return std::nullopt;
      throw SqlError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                     type_name(common, names), type_name(next, names))
          .at(expr->location);
    }
    if (common == kUnknown || outranks(next, common)) common = next;
  }
  return common == kUnknown ? kText : common;
}

ExprPtr ExprBinder::infer_parameter(const Expr& expr, NamedType target) {
  TypeId& known = parameters_.types[expr.index];
  const auto found = parameters_.domains.find(expr.index);
  const Oid domain = found != parameters_.domains.end() ? found->second.domain : 0;
  if (known != kUnknown && (known != target.type.id || domain != target.domain)) {
    const auto name = [&](TypeId base, Oid named) {
      return named != 0 ? environment_.name_of_object(kRegtype, named).value_or("a domain") : name_of(base);
    };
    throw SqlError(sqlstate::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                   expr.index + 1)
        .with_detail(fmt::format("{} versus {}", name(known, domain), name(target.type.id, target.domain)))
        .at(expr.location);
  }
  if (target.type.id == kInterval && target.type.modifier >= 0 && !parameters_.lifted.empty())
    throw unsupported("an interval that varies, under a modifier", expr.location);
  known = target.type.id;
  if (target.domain != 0) parameters_.domains[expr.index] = target;
  check_untyped_use(parameters_, expr);
  return make_parameter(known, expr.index, expr.location);
}

ExprPtr ExprBinder::coerce_unknown(const Expr& expr, Type type) {
  type.collation = Collation::kDefault;
  if (expr.collated && is_collatable(type.id)) {
    Expr plain = expr;
    plain.collated = false;
    return collated(*coerce_unknown(plain, type), expr.type.collation);
  }
  if (expr.kind == ExprKind::kParameter && environment_.reads_row_to_compare && holds_composites(type.id)) {
    if (!parameters_.lifted.empty()) throw unsupported("a row that varies, in a comparison", expr.location);
    parameters_.compared_rows.insert(expr.index);
  }
  if (expr.kind == ExprKind::kParameter) return infer_parameter(expr, {type});
  if (expr.kind != ExprKind::kConstant) throw unsupported("a column of unknown type", expr.location);
  // Only an interval is read differently under a modifier; the others get theirs from a cast.
  if (type.id != kInterval) type.modifier = -1;
  const Value literal = expr.constant.get();
  if (literal.is_null()) return make_constant(type, {}, expr.location);
  try {
    Arena arena(environment_.memory);
    const auto read = [&] { return parse_text(type, literal.as_bytes(), environment_, arena); };
    const auto read_once = [&](auto& known) {
      const std::pair key(type.id, std::string(literal.as_bytes()));
      const auto found = known.find(key);
      return (found != known.end() ? found : known.emplace(key, OwnedValue(read())).first)->second.get();
    };
    if (environment_.reads_row_to_compare) (void)read();  // An assignment may have read it first.
    const Value value =
        parameters_.literals && depends_on_settings(type.id) ? read_once(*parameters_.literals) : read();
    if (value.has_bytes()) environment_.grow_plan(std::ssize(value.as_bytes()));
    ExprPtr constant = make_constant(type, value, expr.location);
    scope_.record_literal(*constant, literal.as_bytes());
    return constant;
  } catch (SqlError& error) {
    error.location = expr.location;
    throw;
  }
}

ExprPtr ExprBinder::infer_domain(const ExprPtr& expr, NamedType target) {
  // A lifted literal stays a literal, which is read as the base type and then cast.
  if (target.domain == 0 || expr->kind != ExprKind::kParameter || !parameters_.lifted.empty()) return expr;
  return expr->type.id == kUnknown ? infer_parameter(*expr, target) : expr;
}

ExprPtr ExprBinder::coerce(const ExprPtr& expr, Type type, Coercion coercion) {
  if (const auto coerced = try_coerce(expr, type, coercion)) return *coerced;
  throw SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", name_of(expr->type.id),
                 name_of(type.id))
      .at(expr->location);
}

std::optional<ExprPtr> ExprBinder::try_coerce(const ExprPtr& expr, Type type, Coercion coercion) {
  if (type.id == kUnknown) return expr->type.id == kUnknown ? std::optional(expr) : std::nullopt;
  ExprPtr source = expr->type.id == kUnknown ? coerce_unknown(*expr, type) : expr;
  const bool is_explicit = coercion == Coercion::kExplicit;
  if (source->type == type || (source->type.id == type.id && type.modifier < 0 && !is_explicit))
    return source;
  if (is_explicit && type.id == kBit && (source->type.id == kInt4 || source->type.id == kInt8))
    source = bind_function("bit", {source, make_constant(kInt4, Value::integer(type.modifier))});
  // A partition has its parent's columns, in the same order.
  if (source->type.oid() >= kFirstRowType &&
      is_row_of_partition(environment_.catalog(), source->type.id, type.id))
    source = finish({.kind = ExprKind::kCast, .type = kRecord, .args = {source}});
  if (!can_cast(source->type.id, type.id, coercion)) return std::nullopt;
  if (function_name(*source) == kMakeRow && is_composite(type.id) && type.id != kRecord)
    return coerce_fields(*source, type.id, coercion);
  return finish({.kind = ExprKind::kCast,
                 .explicit_cast = is_explicit,
                 .type = type,
                 .location = expr->location,
                 .args = {std::move(source)}});
}

ExprPtr ExprBinder::resolve_unknown(ExprPtr expr) {
  return expr->type.id == kUnknown ? coerce_unknown(*expr, kText) : std::move(expr);
}

ExprPtr ExprBinder::require_type(const ExprPtr& expr, TypeId type, std::string_view construct) {
  if (const auto coerced = try_coerce(expr, type, Coercion::kAssignment)) return *coerced;
  throw SqlError(sqlstate::kDatatypeMismatch, "argument of {} must be type {}, not type {}", construct,
                 name_of(type), name_of(expr->type.id))
      .at(expr->location);
}

ExprPtr ExprBinder::assign(const ExprPtr& expr, Type type, std::string_view column) {
  if (const auto coerced = try_coerce(expr, type, Coercion::kAssignment)) return *coerced;
  throw SqlError(sqlstate::kDatatypeMismatch, "column \"{}\" is of type {} but expression is of type {}",
                 column, name_of(type.id), name_of(expr->type.id))
      .with_hint("You will need to rewrite or cast the expression.")
      .at(expr->location);
}

Type ExprBinder::unify(std::span<ExprPtr> exprs, std::string_view construct) {
  const TypeId common = common_type(exprs, construct, &environment_).value_or(kText);
  for (ExprPtr& expr : exprs) {
    const auto coerced = try_coerce(expr, common, Coercion::kImplicit);
    if (!coerced) {
      throw SqlError(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
                     name_of(expr->type.id), name_of(common))
          .at(expr->location);
    }
    expr = *coerced;
  }
  const bool one_modifier =
      std::ranges::all_of(exprs, [&](const ExprPtr& expr) { return expr->type == exprs[0]->type; });
  Type unified = one_modifier && !exprs.empty() ? exprs[0]->type : common;
  require_one_collation(exprs);
  unified.collation = common_collation(exprs);
  return unified;
}

// Leaves out a cast that changes nothing, so that the planner sees the column beneath.
ExprPtr ExprBinder::comparison_operand(const ExprPtr& expr, TypeId type) {
  ExprPtr coerced = coerce(expr, type);
  if (coerced->kind != ExprKind::kCast || coerced->converter != nullptr) return coerced;
  // Dumps spell out this one, and a partial index must still match the queries that do not.
  if (coerced->type == kText && coerced->args[0]->type.id == kVarchar) return coerced->args[0];
  if (coerced == expr) return expr;
  return comparator_for(expr->type.id) == comparator_for(type) ? expr : coerced;
}

ExprPtr ExprBinder::apply(const Function& function, std::vector<ExprPtr> args, int location) {
  const std::vector<TypeId> given = types_of(args);
  for (std::size_t i = 0; i < args.size(); ++i) {
    const TypeId wanted = concrete_type(function.parameter(i), function, given, location);
    if (function.comparison) {
      require_comparable(wanted, "equality", location);
      args[i] = comparison_operand(args[i], wanted);
    } else if (wanted == kAnyAsText) {
      args[i] = coerce(args[i], kText, Coercion::kAssignment);
    } else if (wanted != kAnyType) {
      const auto coerced = try_coerce(args[i], wanted, Coercion::kImplicit);
      // An element that is wider than its array's.
      if (!coerced)
        throw unsupported(fmt::format("{}() with arguments of these types", function.name), location);
      args[i] = *coerced;
    } else if (args[i]->kind == ExprKind::kParameter && given[i] == kUnknown && function.name != "count") {
      parameters_.passed_untyped.insert(args[i]->index);
      check_untyped_use(parameters_, *args[i]);
    }
  }
  if (std::ranges::count(function.parameters, kAnyAsText) > 0)
    return bind_function(function.name, std::move(args), location);
  Expr node{.kind = ExprKind::kCall,
            .type = concrete_type(function.result, function, given, location),
            .location = location};
  if (function.comparison) {
    node.kind = ExprKind::kCompare;
    node.op = *function.comparison;
    if (const auto time = common_time_type(args[0]->type.id, args[1]->type.id)) {
      args = {saturating_cast(args[0], *time), saturating_cast(args[1], *time)};
    }
  } else {
    node.function = &function;
    if (function.reads_case && implicit(common_collation(args)) == Collation::kDefault)
      node.casing = environment_.casing();
    if (function.open != nullptr) node.kind = ExprKind::kSetCall;
    if (function.accumulate != nullptr || function.window != WindowFunction::kNone)
      node.kind = ExprKind::kAggregate;
  }
  node.args = std::move(args);
  return finish(std::move(node));
}

ExprPtr ExprBinder::bind_operator(std::string_view name, ExprPtr left, ExprPtr right, int location) {
  std::vector<ExprPtr> args;
  if (left) args.push_back(std::move(left));
  args.push_back(std::move(right));
  return bind_function(name, std::move(args), location);
}

ExprPtr ExprBinder::bind_function(std::string_view name, std::vector<ExprPtr> args, int location) {
  if (const Function* of_rows =
          args.size() == 2 ? composite_comparison(name, args[0]->type.id, args[1]->type.id) : nullptr) {
    // Literals take their types from the other side. PostgreSQL rounds those of arrays.
    const Override compared(environment_.reads_row_to_compare,
                            !is_array(args[0]->type.id) && !is_array(args[1]->type.id));
    for (const std::size_t i : {0U, 1U}) {
      const TypeId other = args[1 - i]->type.id;
      if (args[i]->type.id == kUnknown) {
        args[i] = coerce(args[i], other);
      } else if (is_untyped_row(*args[i]) && static_cast<Oid>(other) >= kFirstRowType) {
        args[i] = row_to_compare(*args[i], other);
      }
    }
    const TypeId type = args[0]->type.id;
    // Only their values tell whether two records can be compared.
    if (type != args[1]->type.id || static_cast<Oid>(type) < kFirstRowType)
      return apply(*of_rows, std::move(args), location);
    return make_compare(FunctionTable::built_in().overloads(name)[0].comparison.value_or(CompareOp::kEqual),
                        args[0], args[1]);
  }
  const Function& function = resolve_function(name, types_of(args), location, &environment_);
  return apply(function, std::move(args), location);
}

ExprPtr ExprBinder::bind_any(ExprKind kind, std::string_view name, const ExprPtr& left, const ExprPtr& array,
                             int location) {
  if (array->type.id != kUnknown && !is_array(array->type.id)) {
    throw SqlError(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side")
        .at(location);
  }
  const std::array given = {left->type.id, info_of(array->type.id).element};
  const auto operand = [](Type type) { return finish({.kind = ExprKind::kOperand, .type = type}); };
  if (!is_array(given[0]) && composite_comparison(name, given[0], given[1]) != nullptr) {
    const Override compared(environment_.reads_row_to_compare, true);
    const ExprPtr list = given[1] == kUnknown ? coerce(array, array_of(given[0])) : array;
    const ExprPtr element = operand(info_of(list->type.id).element);
    const ExprPtr test = bind_operator(name, left, element, location);
    const ExprPtr& row = test->args[0];
    if (test->kind == ExprKind::kCompare)
      return finish({.kind = kind, .op = test->op, .type = kBool, .location = location, .args = {row, list}});
    return make_quantified(kind, {row, list, bind_operator(name, operand(row->type), element, location)},
                           location);
  }
  const Function& function = resolve_function(name, given, location, &environment_);
  if (function.result != kBool) {
    throw SqlError(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
        .at(location);
  }
  if (function.body != nullptr && std::ranges::none_of(function.parameters, is_polymorphic)) {
    const ExprPtr value = coerce(left, function.parameters[0]);
    const ExprPtr list = coerce(array, array_of(function.parameters[1]));
    Type element = function.parameters[1];
    element.collation = list->type.collation;
    return make_quantified(
        kind, {value, list, apply(function, {operand(value->type), operand(element)}, location)}, location);
  }
  if (!function.comparison || function.parameters[0] == kAnyArray) {
    throw unsupported(fmt::format("operator {} with ANY or ALL on type {}", name, name_of(given[0])),
                      location);
  }
  const auto taken = [&](std::size_t i) {
    return concrete_type(function.parameters[i], function, given, location);
  };
  std::vector<ExprPtr> args = {comparison_operand(left, taken(0))};
  args.push_back(comparison_operand(array, array_of(taken(1))));
  if (const auto time = common_time_type(taken(0), taken(1))) {
    args = {saturating_cast(args[0], *time), comparison_operand(args[1], array_of(*time))};
  }
  return finish({.kind = kind,
                 .op = *function.comparison,
                 .type = kBool,
                 .location = location,
                 .args = std::move(args)});
}

}  // namespace tideline::sql
