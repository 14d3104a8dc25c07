#include "sql/expr/composites.h"

#include <algorithm>
#include "sql/catalog/polymorphism.h"
#include "sql/catalog/routine.h"
#include "sql/expr/field_notation.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum TypeId;

Value build_row(const Expr& node, EvalContext& context) {
  CompositeBuilder row;
  for (std::size_t i = 0; i < node.args.size(); i += 2) {
    const Expr& value = *node.args[i + 1];
    const std::string_view name = node.args[i]->constant.get().as_bytes();
    const Value given = value.evaluate(context);
    row.add(node.type.id == kRecord ? record_field(name, value, given)
                                    : FieldValue{name, value.type.id, given});
  }
  return row.finish(*context.arena);
}

Value read_field(const Call& call) {
  std::size_t place = 0;
  for (CompositeReader fields(call[0]); !fields.done(); ++place) {
    const FieldValue field = fields.next();
    const bool is_it = call.text(1).empty()
                           ? place == call.expr.index && std::cmp_equal(fields.size(), call.integer(2))
                           : field.name == call.text(1);
    if (is_it && field.type == call.result_type()) return field.value;
  }
  throw SqlError(sqlstate::kDatatypeMismatch, "a row does not have the expected type in column {}",
                 call.expr.index + 1);
}

template <CompareOp Op>
Function comparison() {
  return {.name = symbol_of(Op),
          .parameters = {kAnyType, kAnyType},
          .result = kBool,
          .body = [](const Call& call) {
            return Value::boolean(satisfies(Op, compare(call.type_of(0), call[0], call[1])));
          }};
}

Value all_fields(const Call& call) {
  const bool for_null = call[1].is_true();
  if (call[0].is_null()) return Value::boolean(for_null);
  for (CompositeReader fields(call[0]); !fields.done();) {
    if (fields.next().value.is_null() != for_null) return Value::boolean(false);
  }
  return Value::boolean(true);
}

std::vector<CompositeField> require_fields(const Expr& row, Environment& environment) {
  if (!is_composite(row.type.id)) {
    throw SqlError(sqlstate::kWrongObjectType, "type {} is not composite",
                   type_name(row.type.id, &environment))
        .at(row.location);
  }
  if (auto fields = known_fields(row, environment)) return *std::move(fields);
  throw unsupported("selecting from a record whose type is not declared", row.location);
}

}  // namespace

FieldValue record_field(std::string_view name, const Expr& expr, Value value) {
  const bool has_domain = function_name(expr) == kDomainCheck;
  return {name, expr.type.id, value, expr.type.modifier,
          has_domain ? static_cast<Oid>(expr.args[1]->constant.get().as_integer()) : expr.domain};
}

ExprPtr make_row(TypeId type, const RowFields& row, int location) {
  static const Function function{
      .name = kMakeRow, .result = kRecord, .evaluator = build_row, .strict = false};
  constexpr std::size_t kMaxFields = 1664;
  if (row.fields.size() > kMaxFields)
    throw SqlError(sqlstate::kTooManyColumns, "ROW expressions can have at most {} entries", kMaxFields);
  Expr node{.kind = ExprKind::kCall, .type = type, .location = location, .function = &function};
  for (const auto& [name, value] : row.fields) {
    node.args.push_back(make_constant(kText, Value::bytes(name)));
    node.args.push_back(value);
  }
  ExprPtr made = finish(std::move(node));
  if (!row.exists) return made;
  return finish({.kind = ExprKind::kCase, .type = type, .args = {row.exists, made, make_constant(type, {})}});
}

ExprPtr select_field(ExprPtr row, const CompositeField& field, std::size_t place, std::size_t count) {
  static const Function function{.name = kSelectField, .result = kAnyType, .body = read_field};
  // A table's columns may come and go while a variable holds its row. A record's names may repeat.
  const std::string_view name = row->type.id == kRecord ? std::string_view() : field.name;
  return finish({.kind = ExprKind::kCall,
                 .index = static_cast<std::uint32_t>(place),
                 .type = field.type,
                 .location = row->location,
                 .args = {std::move(row), make_constant(kText, Value::bytes(name)),
                          make_constant(kInt8, Value::integer(static_cast<std::int64_t>(count)))},
                 .function = &function});
}

ExprPtr select_field(const ExprPtr& row, std::string_view name, Environment& environment,
                     const ExprPtr& source) {
  if (!is_composite(row->type.id)) refuse_function_as_field(name, row->type.id, environment, row->location);
  const std::vector<CompositeField> fields = require_fields(source ? *source : *row, environment);
  const auto found = std::ranges::find(fields, name, &CompositeField::name);
  // The value itself keeps its collation, and may be a grouping key.
  if (found != fields.end() && function_name(*row) == kMakeRow) {
    const ExprPtr& value = row->args[2 * (found - fields.begin()) + 1];
    if (row->type.id == kRecord ||
        std::ranges::count(row->args, ExprKind::kColumn, &Expr::kind) == std::ssize(fields))
      return value;
  }
  if (found != fields.end()) return select_field(row, *found, found - fields.begin(), fields.size());
  refuse_function_as_field(name, row->type.id, environment, row->location);
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" not found in data type {}", name,
                 type_name(row->type.id, &environment))
      .at(row->location);
}

std::optional<std::vector<CompositeField>> known_fields(const Expr& row, Environment& environment) {
  if (row.type.id != kRecord) return environment.fields_of_type(row.type.id);
  std::vector<CompositeField> fields;
  if (function_name(row) == kExpandArray)
    fields = {{"x", info_of(row.args[0]->type.id).element}, {"n", kInt4}};
  if (calls_routine(row)) {
    const Routine& routine = require_routine(environment.catalog(), row.index);
    fields = instance_of(routine, settled_type(routine, row.args)).outputs();
  }
  for (std::size_t i = 0; function_name(row) == kMakeRow && i < row.args.size(); i += 2) {
    if (row.args[i + 1]->type.id == kUnknown) return std::nullopt;
    fields.push_back({std::string(row.args[i]->constant.get().as_bytes()), row.args[i + 1]->type});
  }
  if (fields.empty()) return std::nullopt;
  return fields;
}

namespace {

// The fields share their operand, but every later walk meets it once for each. Nesting multiplies that.
void admit_repeats(const Expr& operand, std::size_t fields, Environment& environment) {
  constexpr std::size_t kMaxTerms = 1'000'000;
  std::size_t terms = 0;
  if (any_node(operand, [&](const Expr& /*node*/) { return (terms += fields) > kMaxTerms; })) {
    throw SqlError(sqlstate::kStatementTooComplex, "the fields of this row have more than {} terms together",
                   kMaxTerms)
        .at(operand.location);
  }
  environment.grow_plan(static_cast<std::ptrdiff_t>(terms * sizeof(ExprPtr)));  // Bounds a statement's sum.
}

}  // namespace

RowFields expand_fields(const ExprPtr& row, Environment& environment) {
  RowFields all;
  // A built-in function that gives a record has a call for each field.
  for (const ExprPtr& field : fields_of(*row)) all.fields.emplace_back(function_name(*field), field);
  if (!all.fields.empty()) {
    admit_repeats(*row, all.fields.size(), environment);
    return all;
  }
  const std::vector<CompositeField> fields = require_fields(*row, environment);
  admit_repeats(*row, fields.size(), environment);
  for (const CompositeField& field : fields) {
    environment.grow_plan(2 * sizeof(Expr));
    all.fields.emplace_back(field.name, select_field(row, field, all.fields.size(), fields.size()));
  }
  return all;
}

const Function* composite_comparison(std::string_view name, TypeId left, TypeId right) {
  using enum CompareOp;
  static const std::array all = {comparison<kEqual>(),   comparison<kNotEqual>(),
                                 comparison<kLess>(),    comparison<kLessOrEqual>(),
                                 comparison<kGreater>(), comparison<kGreaterOrEqual>()};
  if (left == kUnknown) left = right;
  if (right == kUnknown) right = left;
  if (!holds_composites(left) || !holds_composites(right) || is_array(left) != is_array(right))
    return nullptr;
  const auto* found = std::ranges::find(all, name, &Function::name);
  return found == all.end() ? nullptr : found;
}

ExprPtr test_all_fields(ExprPtr row, bool for_null) {
  static const Function function{.name = kAllFields, .result = kBool, .body = all_fields, .strict = false};
  return finish({.kind = ExprKind::kCall,
                 .type = kBool,
                 .args = {std::move(row), make_constant(kBool, Value::boolean(for_null))},
                 .function = &function});
}

Value convert_record(Value row, TypeId /*from*/, TypeId to, EvalContext& context) {
  const std::vector<CompositeField> fields = context.environment->fields_of_type(to);
  CompositeReader given(row);
  if (given.size() != fields.size())
    throw SqlError(sqlstate::kCannotCoerce, "cannot cast type record to {}",
                   type_name(to, context.environment));
  CompositeBuilder converted;
  for (const CompositeField& field : fields) {
    const FieldValue next = given.next();
    converted.add({field.name, field.type.id,
                   assign_value(next.value, next.type, {field.type, field.domain}, context)});
  }
  return converted.finish(*context.arena);
}

Value assign_value(Value value, TypeId from, const NamedType& to, EvalContext& context) {
  if (from != to.type.id && !value.is_null()) {
    const std::optional<Cast> cast = find_cast(from, to.type.id);
    if (!cast || cast->needs == Coercion::kExplicit) {
      const ByteView text = context.arena->copy(to_text(from, value, *context.environment));
      value = parse_text(to.type.id, text, *context.environment, *context.arena);
    } else if (cast->convert != nullptr) {
      value = cast->convert(value, from, to.type.id, context);
    }
  }
  if (to.type.modifier >= 0) value = apply_modifier(to.type, value, false, *context.arena);
  if (to.domain != 0) context.environment->check_domain(to.domain, value, *context.arena);
  return value;
}

}  // namespace tideline::sql
