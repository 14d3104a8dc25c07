#include "sql/types/numeric_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "runtime/task.h"
#include "sql/error.h"
#include "sql/types/big_decimal.h"

namespace tideline::sql {
namespace {

constexpr int kSignificantDigits = 16;
constexpr int kMaxResultScale = 1000;
constexpr int kMaxExponent = 6000;  // Of e.
constexpr int kHalvings = 16;       // Of an argument, so that its series is short.

// For a result of about ten to the `weight`.
int scale_for(int weight, int least) {
  return std::min(std::max(kSignificantDigits - weight, least), kMaxResultScale);
}

mp_bitcnt_t bits_for(int digits) {
  constexpr int kMostDigits = 5000;  // Such work cannot be cancelled.
  if (digits > kMostDigits) throw unsupported("a logarithm or a power with so many digits");
  if (digits > 100) step_aside();
  return 4 * static_cast<mp_bitcnt_t>(std::max(digits, 0)) + 128;
}

mpf_class real_of(const BigDecimal& number, mp_bitcnt_t bits) {
  mpf_class real(number.coefficient, bits);
  return real /= mpf_class(power_of_ten(number.scale), bits);
}

BigDecimal rounded(const mpf_class& real, int scale) {
  const mpz_class magnitude(abs(real) * mpf_class(power_of_ten(scale), real.get_prec()) + 0.5);
  return {real < 0 ? mpz_class(-magnitude) : magnitude, scale};
}

// Of its magnitude, and exact for a power of ten.
double log10_of(const BigDecimal& number) {
  const std::string digits = mpz_class(abs(number.coefficient)).get_str();
  const std::string first = digits.substr(0, kSignificantDigits);
  return std::log10(std::stod(first)) +
         static_cast<double>(std::ssize(digits) - std::ssize(first) - number.scale);
}

BigDecimal less_one(const BigDecimal& number) {
  return {number.coefficient - power_of_ten(number.scale), number.scale};
}

int weight_of_ln(const BigDecimal& number) {
  const BigDecimal distance = less_one(number);
  if (distance.coefficient == 0) return 0;
  if (abs(distance.coefficient) * 10 <= power_of_ten(number.scale))
    return static_cast<int>(mpz_class(abs(distance.coefficient)).get_str().size()) - 1 - number.scale;
  return static_cast<int>(std::log10(std::abs(log10_of(number) * std::numbers::ln10)));
}

mpf_class ln_of(const BigDecimal& number, mp_bitcnt_t bits) {
  mpf_class root = real_of(number, bits);
  unsigned halvings = 0;
  for (; root > 1.125 || root < 0.875; ++halvings) root = sqrt(root);
  // ln x = 2 (z + z^3 / 3 + ...)
  const mpf_class z((root - 1) / (root + 1), bits);
  const mpf_class negligible = mpf_class(1) >> bits;
  mpf_class sum(0, bits);
  const mpf_class square = z * z;
  mpf_class power = z;
  for (unsigned n = 1; abs(power) > negligible; n += 2, power *= square) sum += power / n;
  return sum <<= halvings + 1;
}

mpf_class exp_of(const mpf_class& exponent) {
  const mpf_class small = exponent >> kHalvings;
  const mpf_class negligible = mpf_class(1) >> exponent.get_prec();
  mpf_class sum(0, exponent.get_prec());
  mpf_class term(1, exponent.get_prec());
  for (unsigned n = 1; abs(term) > negligible; term *= small / n++) sum += term;
  for (int i = 0; i < kHalvings; ++i) sum *= sum;
  return sum;
}

BigDecimal beyond_range(bool too_large, int scale) {
  if (too_large) throw_numeric_overflow();
  return {0, scale};
}

// The base is positive.
BigDecimal real_power(const BigDecimal& base, const BigDecimal& exponent, int weight, int scale) {
  const mp_bitcnt_t bits =
      bits_for(std::max(weight, 0) + scale + static_cast<int>(std::max(log10_of(exponent), 0.0)));
  return rounded(exp_of(ln_of(base, bits) * real_of(exponent, bits)), scale);
}

BigDecimal whole_power(const BigDecimal& base, std::int64_t exponent, int least_scale) {
  constexpr std::size_t kMostExactDigits = 300'000;
  const double weight = static_cast<double>(exponent) * log10_of(base);
  if (weight > kMaxNumericWholeDigits || weight + 1 < -kMaxResultScale)
    return beyond_range(weight > 0, kMaxResultScale);
  const int scale = scale_for(static_cast<int>(weight), least_scale);
  const auto times = static_cast<std::uint64_t>(std::abs(exponent));
  const std::size_t digits =
      std::max<std::size_t>(mpz_sizeinbase(base.coefficient.get_mpz_t(), 10), base.scale) * times;
  if (digits > kMostExactDigits) return real_power(base, {exponent, 0}, static_cast<int>(weight), scale);
  if (digits > kMostExactDigits / 30) step_aside();
  mpz_class above;
  mpz_pow_ui(above.get_mpz_t(), base.coefficient.get_mpz_t(), times);
  mpz_class below = power_of_ten(base.scale * static_cast<int>(times));
  if (exponent < 0) above.swap(below);
  return {(2 * above * power_of_ten(scale) + below) / (2 * below), scale};
}

BigDecimal fractional_power(const BigDecimal& base, const BigDecimal& exponent, int least_scale) {
  // PostgreSQL takes the scale from a first try with eight digits.
  const int rough_scale = std::max(8 - weight_of_ln(base), 0);
  BigDecimal rough = rounded(ln_of(base, bits_for(rough_scale)), rough_scale);
  rough = {rough.coefficient * exponent.coefficient, rough_scale + exponent.scale};
  rough.rescale(rough_scale);
  const mpf_class of_e = real_of(rough, bits_for(0));
  if (abs(of_e) > kMaxExponent + 20 || of_e >= kMaxExponent) return beyond_range(of_e > 0, kMaxResultScale);
  const auto weight = static_cast<int>(of_e.get_d() * std::numbers::log10e);
  return real_power(base, exponent, weight, scale_for(weight, least_scale));
}

}  // namespace

Value numeric_sqrt(Value value, std::optional<int> scale, Arena& arena) {
  BigDecimal number = BigDecimal::of(value);
  const NumericDigits digits = numeric_digits(value);
  const int leading_place =
      digits.digits.empty() ? 0 : digits.exponent + static_cast<int>(digits.digits.size()) - 1;
  // PostgreSQL counts in groups of four digits.
  const int wanted = scale.value_or(scale_for(2 * (leading_place >> 2) + 1, number.scale));
  number.rescale(2 * (wanted + 1), Rounding::kTowardZero);
  BigDecimal root{sqrt(number.coefficient), wanted + 1};
  root.rescale(wanted);
  return root.to_value(arena);
}

Value numeric_exp(Value value, Arena& arena) {
  const BigDecimal exponent = BigDecimal::of(value);
  const mpf_class rough = real_of(exponent, bits_for(0));
  if (abs(rough) >= kMaxExponent) return beyond_range(rough > 0, kMaxResultScale).to_value(arena);
  const auto weight = static_cast<int>(rough.get_d() * std::numbers::log10e);
  const int scale = scale_for(weight, exponent.scale);
  return rounded(exp_of(real_of(exponent, bits_for(weight + scale))), scale).to_value(arena);
}

Value numeric_ln(Value value, Arena& arena) {
  const BigDecimal number = BigDecimal::of(value);
  const int scale = scale_for(weight_of_ln(number), number.scale);
  return rounded(ln_of(number, bits_for(scale)), scale).to_value(arena);
}

Value numeric_log(Value base, Value value, Arena& arena) {
  const BigDecimal below = BigDecimal::of(base);
  const BigDecimal above = BigDecimal::of(value);
  if (less_one(below).coefficient == 0) throw_division_by_zero();
  const int scale = scale_for(weight_of_ln(above) - weight_of_ln(below), std::max(above.scale, below.scale));
  const mp_bitcnt_t bits = bits_for(scale + 2 * std::abs(weight_of_ln(below)));
  return rounded(ln_of(above, bits) / ln_of(below, bits), scale).to_value(arena);
}

Value numeric_power(Value base, Value exponent, Arena& arena) {
  BigDecimal number = BigDecimal::of(base);
  const BigDecimal power = BigDecimal::of(exponent);
  const mpz_class whole = power.coefficient / power_of_ten(power.scale);
  const bool is_small_integer = whole * power_of_ten(power.scale) == power.coefficient && whole.fits_sint_p();
  const int least_scale = std::max(number.scale, power.scale);
  if (number.coefficient == 0) {
    const int scale = scale_for(0, is_small_integer ? least_scale : 0);
    return BigDecimal{power.coefficient == 0 ? power_of_ten(scale) : 0, scale}.to_value(arena);
  }
  const bool is_negative = number.coefficient < 0 && whole % 2 != 0;
  number.coefficient = abs(number.coefficient);
  BigDecimal result = is_small_integer ? whole_power(number, whole.get_si(), least_scale)
                                       : fractional_power(number, power, least_scale);
  if (is_negative) result.coefficient = -result.coefficient;
  return result.to_value(arena);
}

}  // namespace tideline::sql
