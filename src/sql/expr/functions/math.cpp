// Roots, logarithms, divisors, scales and shifts.
#include <cmath>
#include <numbers>
#include <numeric>

#include "sql/expr/function.h"
#include "sql/types/numeric.h"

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
    table.refuse(name, {kNumeric});
  }
  table.refuse("log", {kNumeric, kNumeric});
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
