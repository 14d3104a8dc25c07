// Any numeric, unpacked for arithmetic. Private to the numeric*.cpp files.
#pragma once

#include <gmpxx.h>

#include "sql/types/numeric.h"

namespace tideline::sql {

inline constexpr int kMaxNumericScale = 16'383;
inline constexpr int kMaxNumericWholeDigits = 131'072;

struct BigDecimal {
  static BigDecimal of(Value value);
  // As a word if it fits one, so that each number at each scale has one form. Else as bytes: the
  // class, a 16-bit scale and the little-endian magnitude. Throws past the limits above.
  [[nodiscard]] Value to_value(Arena& arena) const;
  void rescale(int to, Rounding rounding = Rounding::kHalfAwayFromZero);

  mpz_class coefficient;
  int scale = 0;
};

[[nodiscard]] Value numeric_special(NumericClass kind);
[[nodiscard]] mpz_class power_of_ten(int exponent);
[[noreturn]] void throw_numeric_overflow();

}  // namespace tideline::sql
