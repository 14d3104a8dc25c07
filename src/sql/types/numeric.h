// Exact decimals with PostgreSQL's rules for scale and rounding. A value whose digits fit a word
// is held in the Value itself and never allocates; those that fit two are computed as such, and the rest go
// through GMP (see big_decimal.h).
#pragma once

#include <cstdint>
#include <string>

#include "sql/types/numbers.h"
#include "sql/types/value.h"

namespace tideline::sql {

class BinaryReader;

inline constexpr std::uint32_t kMaxWordScale = 255;

// numeric(precision, scale)
struct NumericLimits {
  static NumericLimits from_modifier(std::int32_t modifier) {
    const std::int32_t bits = modifier - kModifierBias;
    return {bits >> 16, ((bits & 0x7FF) ^ 0x400) - 0x400};
  }
  [[nodiscard]] std::int32_t to_modifier() const {
    return ((precision << 16) | (scale & 0x7FF)) + kModifierBias;
  }

  int precision;
  int scale;
};

// In sort order.
enum class NumericClass : std::uint8_t { kMinusInfinity, kNegative, kZero, kPositive, kInfinity, kNan };
enum class Rounding : std::uint8_t { kHalfAwayFromZero, kTowardZero, kDown, kUp };

// `digits` times ten to the `exponent`, shown with `scale` decimals.
struct NumericDigits {
  NumericClass kind = NumericClass::kZero;
  std::string digits;
  int exponent = 0;
  int scale = 0;
};

[[nodiscard]] NumericClass numeric_class(Value value);
[[nodiscard]] constexpr bool is_finite(NumericClass kind) {
  return kind >= NumericClass::kNegative && kind <= NumericClass::kPositive;
}
// Without leading or trailing zeros, so equal values give the same digits and exponent.
[[nodiscard]] NumericDigits numeric_digits(Value value);
[[nodiscard]] Value numeric_from_digits(const NumericDigits& number, Arena& arena);
[[nodiscard]] Value numeric_from_integer(Int128 coefficient, std::uint32_t scale, Arena& arena);
[[nodiscard]] Value numeric_from_float(TypeId type, double value, Arena& arena);
[[nodiscard]] std::int64_t numeric_to_integer(Value value, TypeId type);
[[nodiscard]] double numeric_to_float(Value value, TypeId type);

[[nodiscard]] int numeric_compare(Value left, Value right);
[[nodiscard]] Value numeric_negate(Value value, Arena& arena);
[[nodiscard]] Value numeric_add(Value left, Value right, Arena& arena);
[[nodiscard]] Value numeric_subtract(Value left, Value right, Arena& arena);
[[nodiscard]] Value numeric_multiply(Value left, Value right, Arena& arena);
[[nodiscard]] Value numeric_divide(Value left, Value right, Arena& arena);
[[nodiscard]] Value numeric_modulo(Value left, Value right, Arena& arena);
// A negative scale rounds to tens, hundreds and so on.
[[nodiscard]] Value numeric_round(Value value, int scale, Rounding rounding, Arena& arena);
[[nodiscard]] Value numeric_fit(Value value, NumericLimits limits, Arena& arena);

[[nodiscard]] Value parse_numeric(std::string_view text, Arena& arena);
[[nodiscard]] Value parse_numeric_binary(BinaryReader& in, Arena& arena);
void write_numeric(Value value, Bytes& out);
void write_numeric_binary(Value value, Bytes& out);

}  // namespace tideline::sql
