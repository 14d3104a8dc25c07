// RETURN and its kin: fitting what a body gives to the type that it was declared with.
#include "sql/expr/composites.h"
#include "sql/routine/activation.h"

namespace tideline::sql::routine {

const Activation::Shape* Activation::result_shape(const Fields& row) {
  const TypeId type = program_.result.type.id;
  if (type == TypeId::kRecord && !program_.outputs.empty()) return &program_.result_fields;
  // A trigger's table is locked, and its writer takes the fields by their places.
  return program_.trigger_table != 0 ? &program_.result_fields : shape_for(row, type, program_.result_fields);
}

bool Activation::is_whole_result(const Fields& columns) const {
  const TypeId type = program_.result.type.id;
  if (!is_composite(type)) return true;
  return program_.routine.language == Language::kSql && !program_.routine.is_procedure &&
         columns.size() == 1 && is_composite(columns[0].type) &&
         can_cast(columns[0].type, type, Coercion::kAssignment);
}

// A function in SQL casts its columns, and one in PL/pgSQL must have the very types.
void Activation::require_result_types(const Fields& columns) {
  const bool casts = program_.routine.language == Language::kSql;
  const auto fits = [&](TypeId given, Type wanted) {
    return given == wanted.id || (casts && can_cast(given, wanted.id, Coercion::kAssignment));
  };
  if (is_whole_result(columns)) {
    if (columns.size() == 1 && fits(columns[0].type, program_.result.type)) return;
  } else if (const Shape* shape = result_shape(columns);
             shape == nullptr ||
             std::ranges::equal(columns, *shape, fits, &FieldValue::type, &CompositeField::type)) {
    return;
  }
  throw SqlError(casts ? sqlstate::kInvalidFunctionDefinition : sqlstate::kDatatypeMismatch,
                 "the returned columns do not match the function's result type {}",
                 type_name(program_.result.type.id, &runtime_));
}

Value Activation::result_of(const FieldValue& given) {
  const TypeId type = program_.result.type.id;
  if (!is_composite(type) || given.value.is_null() || program_.routine.language == Language::kSql)
    return assign_value(given.value, given.type, program_.result, context_);
  if (!is_composite(given.type))
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot return non-composite value from function returning composite type");
  if (program_.trigger_table != 0) return given.value;  // call_trigger() tests it.
  const Fields row = type == TypeId::kRecord ? fields_in(given) : fields_in(given.value);
  require_result_types(row);
  return make_row(result_shape(row), row);
}

Value Activation::result_of(const Fields& row) {
  return is_whole_result(row) ? result_of(row[0]) : make_row(result_shape(row), row);
}

Value Activation::outputs() {
  if (program_.outputs.size() == 1 && !program_.routine.is_procedure) return value_of(program_.outputs[0]);
  Fields row;
  for (const VariableId output : program_.outputs) row.push_back(read({output}));
  return make_row(result_shape(row), row);
}

void Activation::add_to_set(Value value) {
  packed_.clear();
  pack_value(value, packed_);
  rows_->add(packed_);
  if (value.is_large()) Bytes().swap(packed_);
}

Activation::Flow Activation::perform(const Return& step) {
  if (step.value != nullptr) {
    result_ = result_of(evaluate(*step.value, program_.result.type.id));
  } else if (!program_.outputs.empty()) {
    result_ = outputs();
  }
  if (!step.is_next) return Flow::kReturn;
  add_to_set(result_);
  return Flow::kOn;
}

Activation::Flow Activation::perform(const ReturnRows& step) {
  const Fragment& sql = *step.source.sql;
  const TypeId wanted = is_composite(program_.result.type.id) ? TypeId::kUnknown : program_.result.type.id;
  if (const Formula* formula = rows_ == nullptr && sql.is_formula ? formula_of(sql, wanted) : nullptr) {
    const Fields row = {compute(*formula)};
    require_result_types(row);
    result_ = result_of(row);
    return Flow::kReturn;
  }
  std::unique_ptr<NestedStatement> query = start_query(step.source);
  require_result_types(fields_in(query->columns(), nullptr));
  if (rows_ == nullptr) {
    if (const Value* row = query->next())
      result_ = result_of(fields_in(query->columns(), row)).copy_to(arena_);
    query->finish();
    return Flow::kReturn;
  }
  if (may_pause_ && query->is_plain_query()) {
    paused_query_ = std::move(query);
    return Flow::kOn;
  }
  for (; const Value* row = query->next(); begin_step())
    add_to_set(result_of(fields_in(query->columns(), row)));
  row_count_ = query->finish();
  set_found(row_count_ > 0);
  return Flow::kOn;
}

void Activation::begin(std::span<const Value> arguments) {
  may_pause_ = true;
  run(arguments);
}

std::optional<Value> Activation::resume() try {
  begin_step();
  if (const Value* row = paused_query_->next()) return result_of(fields_in(paused_query_->columns(), row));
  std::exchange(paused_query_, nullptr)->finish();
  return std::nullopt;
} catch (SqlError& error) {
  add_context(error);
  throw;
}

void Activation::run_to_end() {
  while (const std::optional<Value> value = resume()) add_to_set(*value);
}

}  // namespace tideline::sql::routine
