// Roots, logarithms, angles, divisors, scales and shifts.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "sql/expr/function.h"
#include "sql/types/numeric_math.h"

namespace tideline::sql {
namespace {

using enum TypeId;

Value square_root(const Call& call) {
  if (call.real(0) < 0) throw SqlError("2201F", "cannot take square root of a negative number");
  return Value::real(std::sqrt(call.real(0)));
}

template <bool Natural>
Value logarithm(const Call& call) {
  if (call.real(0) <= 0) throw SqlError("2201E", "cannot take logarithm of zero or a negative number");
  return Value::real(Natural ? std::log(call.real(0)) : std::log10(call.real(0)));
}

Value exponential(const Call& call) {
  const double result = std::exp(call.real(0));
  if (std::isfinite(call.real(0)) && (std::isinf(result) || result == 0)) throw_float_range(result != 0);
  return Value::real(result);
}

// One that lies on the same side of -1, 0 and 1, for the cases that floats and numerics treat alike.
double stand_in(Value number) {
  if (!is_finite(numeric_class(number))) return numeric_to_float(number, kFloat8);
  double place = 0;
  for (const int mark : {-1, 0, 1}) place += std::clamp(numeric_compare(number, Value::integer(mark)), -1, 1);
  return place / 2;
}

// Throws as the function of floats does, and gives its result for a stand-in.
double try_as_float(FunctionBody body, const Call& call, Value number) {
  const Value argument = Value::real(stand_in(number));
  return body({{&argument, 1}, call.expr, call.context}).as_real();
}

bool are_finite(const Call& call) {
  return std::ranges::all_of(call.args, [](Value number) { return is_finite(numeric_class(number)); });
}

Value exact_root(Value number, Arena& arena) { return numeric_sqrt(number, std::nullopt, arena); }

template <FunctionBody OfFloat, Value (*Exact)(Value, Arena&)>
Value of_numeric(const Call& call) {
  const double limit = try_as_float(OfFloat, call, call[0]);
  return are_finite(call) ? Exact(call[0], call.arena()) : numeric_from_float(kFloat8, limit, call.arena());
}

Value exact_logarithm(const Call& call) {
  const Value base = call.args.size() == 2 ? call[0] : Value::integer(10);
  for (const Value number : call.args) {
    if (numeric_class(number) == NumericClass::kNan) return number;
  }
  const double limit =
      try_as_float(logarithm<true>, call, call.args.back()) / try_as_float(logarithm<true>, call, base);
  return are_finite(call) ? numeric_log(base, call.args.back(), call.arena())
                          : numeric_from_float(kFloat8, std::abs(limit), call.arena());
}

Value exact_power(const Call& call) {
  Arena& arena = call.arena();
  const double base = stand_in(call[0]);
  double exponent = stand_in(call[1]);
  const auto divides_by = [&](int divisor) {
    return !std::isfinite(exponent) ||
           numeric_class(numeric_modulo(call[1], Value::integer(divisor), arena)) == NumericClass::kZero;
  };
  if (base == 0 && exponent < 0) throw SqlError("2201F", "zero raised to a negative power is undefined");
  if (base < 0 && !divides_by(1))
    throw SqlError("2201F", "a negative number raised to a non-integer power yields a complex result");
  if (are_finite(call)) return numeric_power(call[0], call[1], arena);
  if (std::isnormal(exponent)) exponent = std::copysign(divides_by(2) ? 2 : 1, exponent);
  return numeric_from_float(kFloat8, std::pow(base, exponent), arena);
}

template <double (*Of)(double)>
Value trigonometric(const Call& call) {
  const double result = Of(call.real(0));
  if (std::isnan(result) && !std::isnan(call.real(0))) throw SqlError("22003", "input is out of range");
  return Value::real(result);
}

double cotangent(double angle) { return 1 / std::tan(angle); }

template <bool ToDegrees>
Value convert_angle(const Call& call) {
  constexpr double kDegree = std::numbers::pi / 180;
  const double angle = call.real(0);
  const double result = ToDegrees ? angle / kDegree : angle * kDegree;
  if (std::isinf(result) != std::isinf(angle) || (result == 0 && angle != 0)) throw_float_range(result != 0);
  return Value::real(result);
}

void add_angles(FunctionTable& table) {
  for (const auto& [name, body] : {std::pair("sin", &trigonometric<std::sin>),
                                   {"cos", &trigonometric<std::cos>},
                                   {"tan", &trigonometric<std::tan>},
                                   {"cot", &trigonometric<cotangent>},
                                   {"asin", &trigonometric<std::asin>},
                                   {"acos", &trigonometric<std::acos>},
                                   {"atan", &trigonometric<std::atan>},
                                   {"degrees", &convert_angle<true>},
                                   {"radians", &convert_angle<false>}})
    table.add(name, {kFloat8}, kFloat8, body);
  table.add("atan2", {kFloat8, kFloat8}, kFloat8,
            [](const Call& c) { return Value::real(std::atan2(c.real(0), c.real(1))); });
}

template <bool Multiple>
Value common_factor(const Call& call) {
  const auto magnitude = [&](std::size_t i) {
    const auto bits = static_cast<std::uint64_t>(call.integer(i));
    return call.integer(i) < 0 ? -bits : bits;
  };
  const std::uint64_t divisor = std::gcd(magnitude(0), magnitude(1));
  return Value::integer(
      checked_integer(call.result_type(),
                      Multiple && divisor != 0 ? Int128{magnitude(0) / divisor} * magnitude(1) : divisor));
}

Value whole_quotient(const Call& call) {
  Arena& arena = call.arena();
  const bool finite = is_finite(numeric_class(call[0])) && is_finite(numeric_class(call[1]));
  const Value multiple =
      finite ? numeric_subtract(call[0], numeric_modulo(call[0], call[1], arena), arena) : call[0];
  return numeric_round(numeric_divide(multiple, call[1], arena), 0, Rounding::kTowardZero, arena);
}

// scale(), and the least that would do: min_scale() and trim_scale().
template <bool Least>
Value scale(const Call& call) {
  const NumericDigits number = numeric_digits(call[0]);
  if (!is_finite(number.kind)) return call.result_type() == kNumeric ? call[0] : Value();
  const int least = number.digits.empty() ? 0 : std::max(-number.exponent, 0);
  if (call.result_type() == kNumeric)
    return numeric_round(call[0], least, Rounding::kTowardZero, call.arena());
  return Value::integer(Least ? least : number.scale);
}

// As the processor does it: the count wraps round, and bits that leave the type are lost.
template <bool Left>
Value shift(const Call& call) {
  const TypeId type = call.result_type();
  const std::int64_t count = call.integer(1) & (type == kInt8 ? 63 : 31);
  const std::int64_t bits = Left ? call.integer(0) << count : call.integer(0) >> count;
  if (type == kInt2) return Value::integer(static_cast<std::int16_t>(bits));
  return Value::integer(type == kInt4 ? static_cast<std::int32_t>(bits) : bits);
}

}  // namespace

void add_math_functions(FunctionTable& table) {
  for (const auto& [name, body] : {std::pair("sqrt", &square_root),
                                   {"exp", &exponential},
                                   {"ln", &logarithm<true>},
                                   {"log", &logarithm<false>},
                                   {"log10", &logarithm<false>}}) {
    table.add(name, {kFloat8}, kFloat8, body);
  }
  table.add("sqrt", {kNumeric}, kNumeric, of_numeric<square_root, exact_root>);
  table.add("exp", {kNumeric}, kNumeric, of_numeric<exponential, numeric_exp>);
  table.add("ln", {kNumeric}, kNumeric, of_numeric<logarithm<true>, numeric_ln>);
  for (const std::string_view name : {"log", "log10"}) table.add(name, {kNumeric}, kNumeric, exact_logarithm);
  table.add("log", {kNumeric, kNumeric}, kNumeric, exact_logarithm);
  for (const std::string_view name : {"^", "pow", "power"})
    table.add(name, {kNumeric, kNumeric}, kNumeric, exact_power);
  add_angles(table);
  add_statistics(table);
  table.add("pi", {}, kFloat8, [](const Call& /*call*/) { return Value::real(std::numbers::pi); });
  for (const TypeId type : {kInt4, kInt8}) {
    table.add("gcd", {type, type}, type, common_factor<false>);
    table.add("lcm", {type, type}, type, common_factor<true>);
  }
  table.refuse("gcd", {kNumeric, kNumeric});
  table.refuse("lcm", {kNumeric, kNumeric});
  table.add("div", {kNumeric, kNumeric}, kNumeric, whole_quotient);
  table.add("scale", {kNumeric}, kInt4, scale<false>);
  table.add("min_scale", {kNumeric}, kInt4, scale<true>);
  table.add("trim_scale", {kNumeric}, kNumeric, scale<true>);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    table.add("<<", {type, kInt4}, type, shift<true>);
    table.add(">>", {type, kInt4}, type, shift<false>);
    table.add("~", {type}, type, [](const Call& c) { return Value::integer(~c.integer(0)); });
  }
}

}  // namespace tideline::sql
