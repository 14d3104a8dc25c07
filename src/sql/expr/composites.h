// Expressions over composite values: see types/composite.h.
#pragma once

#include "sql/expr/binder.h"
#include "sql/types/composite.h"

namespace tideline::sql {

// The names of the calls that these make. The arguments of the first are each field's name and value, and
// those of the second the row, the field's name, and the number of fields.
inline constexpr std::string_view kMakeRow = "MAKE ROW";
inline constexpr std::string_view kSelectField = "SELECT FIELD";
inline constexpr std::string_view kAllFields = "ALL FIELDS";
// Of information_schema. It gives a row for each element: its value `x`, and its place `n`.
inline constexpr std::string_view kExpandArray = "_pg_expandarray";

[[nodiscard]] ExprPtr make_row(TypeId type, const RowFields& row, int location = -1);
[[nodiscard]] inline bool is_untyped_row(const Expr& expr) {
  return expr.type.id == TypeId::kRecord && function_name(expr) == kMakeRow;
}
// What `expr` has given, as a field of a record.
[[nodiscard]] FieldValue record_field(std::string_view name, const Expr& expr, Value value);
// A record must have `count` fields, and this one in its place.
[[nodiscard]] ExprPtr select_field(ExprPtr row, const CompositeField& field, std::size_t place,
                                   std::size_t count);
// The fields are those of `source`, if `row` only passes that on.
[[nodiscard]] ExprPtr select_field(const ExprPtr& row, std::string_view name, Environment& environment,
                                   const ExprPtr& source = nullptr);
// Nothing for a record whose fields only its value tells.
[[nodiscard]] std::optional<std::vector<CompositeField>> known_fields(const Expr& row,
                                                                      Environment& environment);
// What `(row).*` stands for. Throws 42809 or 0A000.
[[nodiscard]] RowFields expand_fields(const ExprPtr& row, Environment& environment);
// Null unless it is a comparison of rows, or of arrays of them. It is a call, for rows that make no keys.
[[nodiscard]] const Function* composite_comparison(std::string_view name, TypeId left, TypeId right);
// IS NULL or IS NOT NULL, which must hold for each field.
[[nodiscard]] ExprPtr test_all_fields(ExprPtr row, bool for_null);

// The Converter of the cast from a record.
Value convert_record(Value row, TypeId from, TypeId to, EvalContext& context);
// As PL/pgSQL assigns: by an assignment cast or else through text, and then by the modifier and the domain.
[[nodiscard]] Value assign_value(Value value, TypeId from, const NamedType& to, EvalContext& context);

}  // namespace tideline::sql
