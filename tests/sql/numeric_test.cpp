#include <gtest/gtest.h>

#include <random>

#include "sql/types/big_decimal.h"

namespace tideline::sql {
namespace {

// Around the limits of one word and of two.
Value random_numeric(std::mt19937_64& random, Arena& arena) {
  mpz_class coefficient = 1;
  if (random() % 4 == 0) {
    coefficient = (random() % 2 == 0 ? mpz_class(coefficient << (random() % 130))
                                     : power_of_ten(static_cast<int>(random() % 40))) -
                  random() % 2;
  } else {
    for (int word = 0; word < 3; ++word) coefficient = (coefficient << 64) + random();
    coefficient >>= 60 + random() % 135;
  }
  if (random() % 2 == 0) coefficient = -coefficient;
  return BigDecimal{coefficient, static_cast<int>(random() % (random() % 8 == 0 ? 260 : 24))}.to_value(arena);
}

mpq_class exactly(Value value) {
  const BigDecimal number = BigDecimal::of(value);
  return mpq_class(number.coefficient) / power_of_ten(number.scale);
}

// Whether it is the nearest at its scale, with a half going away from zero.
bool is_rounded(Value value, const mpq_class& exact) {
  const mpq_class error = 2 * (exactly(value) - exact) * power_of_ten(BigDecimal::of(value).scale);
  return abs(error) < 1 || error == sgn(exact);
}

TEST(Numeric, ResultsAreExactAndHaveOneFormWhateverTheirSize) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    Arena arena;
    const Value a = random_numeric(random, arena);
    const Value b = random_numeric(random, arena);
    const auto canonical = [&](Value value) {
      EXPECT_TRUE(identical(value, BigDecimal::of(value).to_value(arena))) << round;
      return value;
    };
    ASSERT_TRUE(exactly(canonical(numeric_add(a, b, arena))) == exactly(a) + exactly(b)) << round;
    ASSERT_TRUE(exactly(canonical(numeric_multiply(a, b, arena))) == exactly(a) * exactly(b)) << round;
    ASSERT_EQ(numeric_compare(a, b) < 0, exactly(a) < exactly(b)) << round;
    const int scale = static_cast<int>(random() % 24);
    const Value rounded = canonical(numeric_round(a, scale, Rounding::kHalfAwayFromZero, arena));
    ASSERT_TRUE(is_rounded(rounded, exactly(a)) && BigDecimal::of(rounded).scale == scale) << round;
    if (exactly(b) == 0) continue;
    const Value quotient = canonical(numeric_divide(a, b, arena));
    ASSERT_TRUE(is_rounded(quotient, exactly(a) / exactly(b))) << round;
    // The same factor of 10,000 in both leaves the estimate of the scale alone, and makes them too long for
    // two words.
    const Value factor = BigDecimal{power_of_ten(40), 0}.to_value(arena);
    if (exactly(a) == 0) continue;
    ASSERT_TRUE(identical(quotient, numeric_divide(numeric_multiply(a, factor, arena),
                                                   numeric_multiply(b, factor, arena), arena)))
        << round;
  }
}

}  // namespace
}  // namespace tideline::sql
