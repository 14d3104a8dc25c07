#include "sql/types/numeric.h"

#include <algorithm>
#include <array>

#include "sql/error.h"
#include "sql/types/big_decimal.h"

namespace tideline::sql {
namespace {

using enum NumericClass;

constexpr std::size_t kHeaderBytes = 3;
constexpr int kWordDigits = 18;
constexpr auto kPowersOfTen = [] {
  std::array<std::int64_t, kWordDigits + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

int scale_of(Value value) {
  return value.has_bytes() ? load<std::uint16_t>(value.as_bytes().data() + 1)
                           : static_cast<int>(value.decimal_scale());
}

// A quotient has 16 more digits than its operands, so money that is divided leaves the word. It still fits
// two.
struct Wide {
  Int128 coefficient;
  int scale;
};

constexpr int kWideDigits = 37;  // Then a sum of two fits as well.
constexpr auto kWidePowers = [] {
  std::array<Int128, kWideDigits + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

Int128 magnitude_of(Int128 number) { return number < 0 ? -number : number; }

std::optional<Wide> as_wide(Value value) {
  constexpr std::size_t kMostBytes = 15;
  if (!value.has_bytes()) return Wide{value.as_integer(), scale_of(value)};
  const ByteView magnitude = value.as_bytes().substr(kHeaderBytes);
  if (!is_finite(numeric_class(value)) || magnitude.size() > kMostBytes ||
      std::cmp_greater(scale_of(value), kMaxWordScale))
    return std::nullopt;
  Int128 coefficient = 0;
  magnitude.copy(reinterpret_cast<char*>(&coefficient), magnitude.size());
  return Wide{numeric_class(value) == kNegative ? -coefficient : coefficient, scale_of(value)};
}

// Nothing if that has too many digits.
std::optional<Int128> with_zeros(Int128 number, int zeros) {
  if (zeros > kWideDigits || magnitude_of(number) >= kWidePowers[kWideDigits - zeros]) return std::nullopt;
  return number * kWidePowers[zeros];
}

struct Aligned {
  Int128 left;
  Int128 right;
  std::uint32_t scale;
};

// Both at the larger scale, where that can be done without GMP.
std::optional<Aligned> align_wide(Value left, Value right) {
  const std::optional<Wide> a = as_wide(left);
  const std::optional<Wide> b = as_wide(right);
  if (!a || !b) return std::nullopt;
  const int scale = std::max(a->scale, b->scale);
  const std::optional<Int128> x = with_zeros(a->coefficient, scale - a->scale);
  const std::optional<Int128> y = with_zeros(b->coefficient, scale - b->scale);
  if (!x || !y) return std::nullopt;
  return Aligned{*x, *y, static_cast<std::uint32_t>(scale)};
}

std::optional<Aligned> align_words(Value left, Value right) {
  if (left.has_bytes() || right.has_bytes()) return align_wide(left, right);
  const std::uint32_t scale = std::max(left.decimal_scale(), right.decimal_scale());
  if (scale - std::min(left.decimal_scale(), right.decimal_scale()) > kWordDigits) return std::nullopt;
  return Aligned{Int128{left.as_integer()} * kPowersOfTen[scale - left.decimal_scale()],
                 Int128{right.as_integer()} * kPowersOfTen[scale - right.decimal_scale()], scale};
}

std::pair<BigDecimal, BigDecimal> align(Value left, Value right) {
  std::pair both(BigDecimal::of(left), BigDecimal::of(right));
  const int scale = std::max(both.first.scale, both.second.scale);
  both.first.rescale(scale);
  both.second.rescale(scale);
  return both;
}

template <class Integer>
Integer divide_rounding(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0) return quotient;
  const bool negative = (dividend < 0) != (divisor < 0);
  const auto magnitude = [](const Integer& n) { return n < 0 ? Integer(-n) : n; };
  const bool away = rounding == Rounding::kHalfAwayFromZero
                        ? 2 * magnitude(remainder) >= magnitude(divisor)
                        : rounding == (negative ? Rounding::kDown : Rounding::kUp);
  if (away) quotient += negative ? -1 : 1;
  return quotient;
}

int sign_of(NumericClass kind) { return static_cast<int>(kind > kZero) - static_cast<int>(kind < kZero); }

Value infinity_with_sign(int sign) {
  if (sign == 0) return numeric_special(kNan);
  return numeric_special(sign > 0 ? kInfinity : kMinusInfinity);
}

// The position and value of the first digit in base 10,000, from which PostgreSQL estimates a quotient.
std::pair<int, int> leading_group(Value value) {
  if (numeric_class(value) == kZero) return {0, 0};
  if (const std::optional<Wide> wide = as_wide(value)) {
    const Int128 magnitude = magnitude_of(wide->coefficient);
    const auto digits =
        static_cast<int>(std::ranges::upper_bound(kWidePowers, magnitude) - kWidePowers.begin());
    const int first_power = digits - 1 - wide->scale;
    const int dropped = digits - 1 - (first_power & 3);
    return {first_power >> 2, static_cast<int>(dropped >= 0 ? magnitude / kWidePowers[dropped]
                                                            : magnitude * kWidePowers[-dropped])};
  }
  NumericDigits number = numeric_digits(value);
  const int first_power = number.exponent + static_cast<int>(number.digits.size()) - 1;
  number.digits.resize(static_cast<std::size_t>(first_power & 3) + 1, '0');
  return {first_power >> 2, std::stoi(number.digits)};
}

// With its header filled in.
char* allocate_numeric(int sign, int scale, std::size_t magnitude_bytes, Arena& arena) {
  char* bytes = arena.allocate(kHeaderBytes + magnitude_bytes);
  bytes[0] = static_cast<char>(static_cast<int>(kZero) + sign);
  store(bytes + 1, static_cast<std::uint16_t>(scale));
  return bytes;
}

int quotient_scale(Value left, Value right) {
  constexpr int kSignificantDigits = 16;
  constexpr int kMaxQuotientScale = 1000;
  const auto [left_weight, left_group] = leading_group(left);
  const auto [right_weight, right_group] = leading_group(right);
  const int weight = left_weight - right_weight - static_cast<int>(left_group <= right_group);
  return std::min(std::max({kSignificantDigits - 4 * weight, scale_of(left), scale_of(right)}),
                  kMaxQuotientScale);
}

}  // namespace

mpz_class power_of_ten(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, static_cast<unsigned>(exponent));
  return power;
}

void throw_numeric_overflow() {
  throw SqlError(sqlstate::kNumericOutOfRange, "value overflows numeric format");
}

Value numeric_special(NumericClass kind) {
  static constexpr std::array<char, 6 * kHeaderBytes> kHeaders = {0, 0, 0, 1, 0, 0, 2, 0, 0,
                                                                  3, 0, 0, 4, 0, 0, 5, 0, 0};
  return Value::bytes({&kHeaders[static_cast<std::size_t>(kind) * kHeaderBytes], kHeaderBytes});
}

BigDecimal BigDecimal::of(Value value) {
  if (!value.has_bytes()) return {value.as_integer(), scale_of(value)};
  BigDecimal number{0, scale_of(value)};
  const ByteView magnitude = value.as_bytes().substr(kHeaderBytes);
  mpz_import(number.coefficient.get_mpz_t(), magnitude.size(), -1, 1, 0, 0, magnitude.data());
  if (numeric_class(value) == kNegative) number.coefficient = -number.coefficient;
  return number;
}

Value BigDecimal::to_value(Arena& arena) const {
  if (coefficient.fits_slong_p() && scale <= static_cast<int>(kMaxWordScale)) {
    return Value::decimal(coefficient.get_si(), static_cast<std::uint32_t>(scale));
  }
  const int digit_limit = kMaxNumericWholeDigits + scale;
  const bool near_limit = mpz_sizeinbase(coefficient.get_mpz_t(), 10) > static_cast<std::size_t>(digit_limit);
  if (scale > kMaxNumericScale || (near_limit && abs(coefficient) >= power_of_ten(digit_limit))) {
    throw_numeric_overflow();
  }
  char* bytes =
      allocate_numeric(sgn(coefficient), scale, mpz_sizeinbase(coefficient.get_mpz_t(), 256), arena);
  std::size_t size = 0;
  mpz_export(bytes + kHeaderBytes, &size, -1, 1, 0, 0, coefficient.get_mpz_t());
  return Value::bytes({bytes, kHeaderBytes + size});
}

void BigDecimal::rescale(int to, Rounding rounding) {
  if (to > scale) coefficient *= power_of_ten(to - scale);
  if (to < scale) coefficient = divide_rounding(coefficient, power_of_ten(scale - to), rounding);
  scale = to;
}

NumericClass numeric_class(Value value) {
  if (value.has_bytes()) return static_cast<NumericClass>(value.as_bytes()[0]);
  if (value.as_integer() == 0) return kZero;
  return value.as_integer() < 0 ? kNegative : kPositive;
}

Value numeric_from_integer(Int128 coefficient, std::uint32_t scale, Arena& arena) {
  if (fits<std::int64_t>(coefficient) && scale <= kMaxWordScale) [[likely]] {
    return Value::decimal(static_cast<std::int64_t>(coefficient), scale);
  }
  if (std::cmp_greater(scale, kMaxNumericScale)) throw_numeric_overflow();
  __extension__ using Magnitude = unsigned __int128;
  const Magnitude magnitude = coefficient < 0 ? -static_cast<Magnitude>(coefficient) : coefficient;
  const ByteView low_first = bytes_of(magnitude);
  const ByteView used = low_first.substr(0, low_first.find_last_not_of('\0') + 1);
  const int sign = static_cast<int>(coefficient > 0) - static_cast<int>(coefficient < 0);
  char* bytes = allocate_numeric(sign, static_cast<int>(scale), used.size(), arena);
  store_raw(bytes + kHeaderBytes, used);
  return Value::bytes({bytes, kHeaderBytes + used.size()});
}

std::int64_t numeric_to_integer(Value value, TypeId type) {
  if (const NumericClass kind = numeric_class(value); !is_finite(kind)) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot convert {} to {}",
                   kind == kNan ? "NaN" : "infinity", info_of(type).sql_name);
  }
  Arena arena;
  const Value whole = numeric_round(value, 0, Rounding::kHalfAwayFromZero, arena);
  if (whole.has_bytes()) throw_out_of_range(type);
  return checked_integer(type, whole.as_integer());
}

int numeric_compare(Value left, Value right) {
  if (const auto words = align_words(left, right)) {
    return static_cast<int>(words->left > words->right) - static_cast<int>(words->left < words->right);
  }
  const NumericClass a = numeric_class(left);
  const NumericClass b = numeric_class(right);
  if (a != b || !is_finite(a)) return static_cast<int>(a) - static_cast<int>(b);
  const auto [x, y] = align(left, right);
  return cmp(x.coefficient, y.coefficient);
}

Value numeric_negate(Value value, Arena& arena) {
  if (!value.has_bytes())
    return numeric_from_integer(-Int128{value.as_integer()}, value.decimal_scale(), arena);
  const NumericClass kind = numeric_class(value);
  if (!is_finite(kind)) return kind == kNan ? value : infinity_with_sign(-sign_of(kind));
  const BigDecimal number = BigDecimal::of(value);
  return BigDecimal{-number.coefficient, number.scale}.to_value(arena);
}

Value numeric_add(Value left, Value right, Arena& arena) {
  if (const auto words = align_words(left, right)) {
    return numeric_from_integer(words->left + words->right, words->scale, arena);
  }
  const NumericClass a = numeric_class(left);
  const NumericClass b = numeric_class(right);
  if (!is_finite(a)) return is_finite(b) || a == b ? left : numeric_special(kNan);
  if (!is_finite(b)) return numeric_special(b);
  const auto [x, y] = align(left, right);
  return BigDecimal{x.coefficient + y.coefficient, x.scale}.to_value(arena);
}

Value numeric_subtract(Value left, Value right, Arena& arena) {
  return numeric_add(left, numeric_negate(right, arena), arena);
}

Value numeric_multiply(Value left, Value right, Arena& arena) {
  if (!left.has_bytes() && !right.has_bytes()) {
    return numeric_from_integer(Int128{left.as_integer()} * right.as_integer(),
                                left.decimal_scale() + right.decimal_scale(), arena);
  }
  const std::optional<Wide> x = as_wide(left);
  const std::optional<Wide> y = as_wide(right);
  if (Int128 product = 0; x && y && !__builtin_mul_overflow(x->coefficient, y->coefficient, &product))
    return numeric_from_integer(product, x->scale + y->scale, arena);
  const NumericClass a = numeric_class(left);
  const NumericClass b = numeric_class(right);
  if (a == kNan || b == kNan) return numeric_special(kNan);
  if (!is_finite(a) || !is_finite(b)) return infinity_with_sign(sign_of(a) * sign_of(b));
  BigDecimal product{BigDecimal::of(left).coefficient * BigDecimal::of(right).coefficient,
                     scale_of(left) + scale_of(right)};
  product.rescale(std::min(product.scale, kMaxNumericScale));
  return product.to_value(arena);
}

Value numeric_divide(Value left, Value right, Arena& arena) {
  const NumericClass a = numeric_class(left);
  const NumericClass b = numeric_class(right);
  if (a == kNan || b == kNan) return numeric_special(kNan);
  if (b == kZero) throw_division_by_zero();
  if (!is_finite(a)) return infinity_with_sign(is_finite(b) ? sign_of(a) * sign_of(b) : 0);
  if (!is_finite(b)) return Value::decimal(0, 0);
  const int scale = quotient_scale(left, right);
  if (const std::optional<Wide> x = as_wide(left), y = as_wide(right); x && y) {
    if (const std::optional<Int128> dividend = with_zeros(x->coefficient, scale - x->scale + y->scale))
      return numeric_from_integer(divide_rounding(*dividend, y->coefficient, Rounding::kHalfAwayFromZero),
                                  scale, arena);
  }
  const auto [x, y] = align(left, right);
  const mpz_class dividend = x.coefficient * power_of_ten(scale);
  return BigDecimal{divide_rounding(dividend, y.coefficient, Rounding::kHalfAwayFromZero), scale}.to_value(
      arena);
}

Value numeric_modulo(Value left, Value right, Arena& arena) {
  const NumericClass a = numeric_class(left);
  const NumericClass b = numeric_class(right);
  if (a == kNan || b == kNan) return numeric_special(kNan);
  if (b == kZero) throw_division_by_zero();
  if (!is_finite(a)) return numeric_special(kNan);
  if (!is_finite(b)) return left;
  if (const auto words = align_words(left, right)) {
    return numeric_from_integer(words->left % words->right, words->scale, arena);
  }
  const auto [x, y] = align(left, right);
  return BigDecimal{x.coefficient % y.coefficient, x.scale}.to_value(arena);
}

Value numeric_round(Value value, int scale, Rounding rounding, Arena& arena) {
  scale = std::clamp(scale, -kMaxNumericWholeDigits - 1, kMaxNumericScale);
  if (const int added = scale - scale_of(value);
      !value.has_bytes() && scale >= 0 && std::abs(added) <= kWordDigits) {
    if (added == 0) return value;
    const std::int64_t power = kPowersOfTen[static_cast<std::size_t>(std::abs(added))];
    return numeric_from_integer(
        added > 0 ? Int128{value.as_integer()} * power : divide_rounding(value.as_integer(), power, rounding),
        static_cast<std::uint32_t>(scale), arena);
  }
  if (const std::optional<Wide> wide = as_wide(value);
      wide && scale >= 0 && scale <= wide->scale && wide->scale - scale <= kWideDigits) {
    return numeric_from_integer(
        divide_rounding(wide->coefficient, kWidePowers[wide->scale - scale], rounding), scale, arena);
  }
  if (!is_finite(numeric_class(value))) return value;
  BigDecimal number = BigDecimal::of(value);
  number.rescale(scale, rounding);
  number.rescale(std::max(scale, 0));
  return number.to_value(arena);
}

Value numeric_fit(Value value, NumericLimits limits, Arena& arena) {
  const auto overflow = [limits](std::string_view rule) {
    return SqlError(sqlstate::kNumericOutOfRange, "numeric field overflow")
        .with_detail(
            fmt::format("A field with precision {}, scale {} {}.", limits.precision, limits.scale, rule));
  };
  const NumericClass kind = numeric_class(value);
  if (kind == kNan) return value;
  if (!is_finite(kind)) throw overflow("cannot hold an infinite value");

  const Value rounded = numeric_round(value, limits.scale, Rounding::kHalfAwayFromZero, arena);
  const int digits = limits.precision - std::min(limits.scale, 0);
  const bool in_range = rounded.has_bytes()
                            ? abs(BigDecimal::of(rounded).coefficient) < power_of_ten(digits)
                            : digits > kWordDigits ||
                                  rounded.as_integer() / kPowersOfTen[static_cast<std::size_t>(digits)] == 0;
  if (in_range) return rounded;
  const int whole_digits = limits.precision - limits.scale;
  throw overflow(fmt::format("must round to an absolute value less than {}",
                             whole_digits == 0 ? "1" : fmt::format("10^{}", whole_digits)));
}

}  // namespace tideline::sql
