#include <cmath>

#include "sql/expr/function.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;

Value integer_result(const Call& call, Int128 value) {
  return Value::integer(checked_integer(call.result_type(), value));
}

std::int64_t divisor_of(const Call& call) {
  if (call.integer(1) == 0) throw_division_by_zero();
  return call.integer(1);
}

Value identity(const Call& call) { return call[0]; }

void add_integer_operators(FunctionTable& table, TypeId left, TypeId right) {
  const TypeId wider = info_of(left).length > info_of(right).length ? left : right;
  table.add("+", {left, right}, wider,
            [](const Call& c) { return integer_result(c, Int128{c.integer(0)} + c.integer(1)); });
  table.add("-", {left, right}, wider,
            [](const Call& c) { return integer_result(c, Int128{c.integer(0)} - c.integer(1)); });
  table.add("*", {left, right}, wider,
            [](const Call& c) { return integer_result(c, Int128{c.integer(0)} * c.integer(1)); });
  // The lowest integer divided by -1 would trap.
  table.add("/", {left, right}, wider, [](const Call& c) {
    return integer_result(c, divisor_of(c) == -1 ? -Int128{c.integer(0)} : c.integer(0) / c.integer(1));
  });
}

void add_integer_functions(FunctionTable& table, TypeId type) {
  table.add("&", {type, type}, type,
            [](const Call& c) { return Value::integer(c.integer(0) & c.integer(1)); });
  table.add("|", {type, type}, type,
            [](const Call& c) { return Value::integer(c.integer(0) | c.integer(1)); });
  table.add("#", {type, type}, type,
            [](const Call& c) { return Value::integer(c.integer(0) ^ c.integer(1)); });
  for (const std::string_view name : {"%", "mod"}) {
    table.add(name, {type, type}, type, [](const Call& c) {
      return Value::integer(divisor_of(c) == -1 ? 0 : c.integer(0) % c.integer(1));
    });
  }
  table.add("+", {type}, type, identity);
  table.add("-", {type}, type, [](const Call& c) { return integer_result(c, -Int128{c.integer(0)}); });
  table.add("abs", {type}, type,
            [](const Call& c) { return c.integer(0) < 0 ? integer_result(c, -Int128{c.integer(0)}) : c[0]; });
}

// Reals are computed as doubles and rounded once more, which is exact for these four operations.
Value float_result(const Call& call, double result, bool zero_is_underflow = false) {
  if (call.result_type() == kFloat4) result = static_cast<float>(result);
  if (std::isinf(result) && !std::isinf(call.real(0)) && !std::isinf(call.real(1))) throw_float_range(true);
  if (result == 0 && zero_is_underflow) throw_float_range(false);
  return Value::real(result);
}

void add_float_operators(FunctionTable& table, TypeId left, TypeId right) {
  const TypeId wider = left == right ? left : kFloat8;
  table.add("+", {left, right}, wider, [](const Call& c) { return float_result(c, c.real(0) + c.real(1)); });
  table.add("-", {left, right}, wider, [](const Call& c) { return float_result(c, c.real(0) - c.real(1)); });
  table.add("*", {left, right}, wider, [](const Call& c) {
    return float_result(c, c.real(0) * c.real(1), c.real(0) != 0 && c.real(1) != 0);
  });
  table.add("/", {left, right}, wider, [](const Call& c) {
    if (c.real(1) == 0 && !std::isnan(c.real(0))) throw_division_by_zero();
    return float_result(c, c.real(0) / c.real(1), c.real(0) != 0 && !std::isinf(c.real(1)));
  });
}

Value power(const Call& call) {
  constexpr SqlState kInvalidPower = "2201F";
  const double base = call.real(0);
  const double exponent = call.real(1);
  if (base == 0 && exponent < 0)
    throw SqlError(kInvalidPower, "zero raised to a negative power is undefined");
  if (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent)
    throw SqlError(kInvalidPower, "a negative number raised to a non-integer power yields a complex result");
  return float_result(call, std::pow(base, exponent),
                      base != 0 && !std::isinf(base) && !std::isinf(exponent));
}

void add_float_functions(FunctionTable& table) {
  for (const std::string_view name : {"^", "pow", "power"}) {
    table.add(name, {kFloat8, kFloat8}, kFloat8, power);
  }
  for (const TypeId type : {kFloat4, kFloat8}) {
    table.add("+", {type}, type, identity);
    table.add("-", {type}, type, [](const Call& c) { return Value::real(-c.real(0)); });
    table.add("abs", {type}, type, [](const Call& c) { return Value::real(std::abs(c.real(0))); });
  }
  table.add("round", {kFloat8}, kFloat8, [](const Call& c) { return Value::real(std::rint(c.real(0))); });
  table.add("trunc", {kFloat8}, kFloat8, [](const Call& c) { return Value::real(std::trunc(c.real(0))); });
  table.add("floor", {kFloat8}, kFloat8, [](const Call& c) { return Value::real(std::floor(c.real(0))); });
  for (const std::string_view name : {"ceil", "ceiling"}) {
    table.add(name, {kFloat8}, kFloat8, [](const Call& c) { return Value::real(std::ceil(c.real(0))); });
  }
  table.add("sign", {kFloat8}, kFloat8, [](const Call& c) {
    return Value::real(static_cast<int>(c.real(0) > 0) - static_cast<int>(c.real(0) < 0));
  });
}

template <Value (*Operation)(Value, Value, Arena&)>
Value on_numerics(const Call& call) {
  return Operation(call[0], call[1], call.arena());
}

template <Rounding How>
Value round_numeric(const Call& call) {
  return numeric_round(call[0], call.args.size() == 2 ? static_cast<int>(call.integer(1)) : 0, How,
                       call.arena());
}

void add_numeric_functions(FunctionTable& table) {
  table.add("+", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_add>);
  table.add("-", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_subtract>);
  table.add("*", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_multiply>);
  table.add("/", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_divide>);
  table.add("%", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_modulo>);
  table.add("mod", {kNumeric, kNumeric}, kNumeric, on_numerics<numeric_modulo>);
  table.add("+", {kNumeric}, kNumeric, identity);
  table.add("-", {kNumeric}, kNumeric, [](const Call& c) { return numeric_negate(c[0], c.arena()); });
  table.add("abs", {kNumeric}, kNumeric, [](const Call& c) {
    return numeric_class(c[0]) < NumericClass::kZero ? numeric_negate(c[0], c.arena()) : c[0];
  });
  table.add("sign", {kNumeric}, kNumeric, [](const Call& c) {
    const NumericClass kind = numeric_class(c[0]);
    if (kind == NumericClass::kNan) return c[0];
    return Value::decimal(
        static_cast<int>(kind > NumericClass::kZero) - static_cast<int>(kind < NumericClass::kZero), 0);
  });
  table.add("round", {kNumeric}, kNumeric, round_numeric<Rounding::kHalfAwayFromZero>);
  table.add("round", {kNumeric, kInt4}, kNumeric, round_numeric<Rounding::kHalfAwayFromZero>);
  table.add("trunc", {kNumeric}, kNumeric, round_numeric<Rounding::kTowardZero>);
  table.add("trunc", {kNumeric, kInt4}, kNumeric, round_numeric<Rounding::kTowardZero>);
  table.add("floor", {kNumeric}, kNumeric, round_numeric<Rounding::kDown>);
  table.add("ceil", {kNumeric}, kNumeric, round_numeric<Rounding::kUp>);
  table.add("ceiling", {kNumeric}, kNumeric, round_numeric<Rounding::kUp>);
}

}  // namespace

void add_arithmetic(FunctionTable& table) {
  for (const TypeId left : {kInt4, kInt8, kInt2}) {
    for (const TypeId right : {kInt4, kInt8, kInt2}) add_integer_operators(table, left, right);
    add_integer_functions(table, left);
  }
  for (const TypeId left : {kFloat8, kFloat4}) {
    for (const TypeId right : {kFloat8, kFloat4}) add_float_operators(table, left, right);
  }
  add_float_functions(table);
  add_numeric_functions(table);
}

}  // namespace tideline::sql
