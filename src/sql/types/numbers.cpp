#include "sql/types/numbers.h"

#include <gmpxx.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

#include "sql/error.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// A float's digits, without a point, and the power of ten of the first.
struct Scientific {
  std::string digits;
  int exponent = 0;
};

template <class Float, class... Precision>
Scientific to_scientific(Float magnitude, Precision... precision) {
  std::array<char, 40> buffer{};
  const char* end =
      std::to_chars(buffer.begin(), buffer.end(), magnitude, std::chars_format::scientific, precision...).ptr;
  Scientific result;
  const char* at = buffer.data();
  for (; *at != 'e'; ++at) {
    if (*at != '.') result.digits += *at;
  }
  std::from_chars(at + (at[1] == '+' ? 2 : 1), end, result.exponent);
  return result;
}

// Whether `decimal` is nearer to `magnitude`, a large whole number, than to either neighbour.
template <class Float>
bool is_strictly_nearest(const Scientific& decimal, Float magnitude) {
  const int zeros = decimal.exponent + 1 - static_cast<int>(decimal.digits.size());
  if (zeros < 0) return true;
  const mpz_class written(decimal.digits + std::string(static_cast<std::size_t>(zeros), '0'), 10);
  const mpz_class exact(static_cast<double>(magnitude));
  const Float neighbour =
      std::nextafter(magnitude, written > exact ? std::numeric_limits<Float>::infinity() : 0);
  return std::isinf(neighbour) ||
         abs(written - exact) < abs(written - mpz_class(static_cast<double>(neighbour)));
}

// PostgreSQL avoids digits that lie halfway between two floats, such as 1e23, so that they read
// back the same under any rounding rule.
template <class Float>
Scientific shortest_digits(Float magnitude) {
  Scientific result = to_scientific(magnitude);
  if (magnitude < static_cast<Float>(std::uint64_t{1} << std::numeric_limits<Float>::digits)) return result;
  for (auto precision = static_cast<int>(result.digits.size()); !is_strictly_nearest(result, magnitude);
       ++precision) {
    result = to_scientific(magnitude, precision);
  }
  return result;
}

}  // namespace

void throw_out_of_range(TypeId integer_type) {
  throw SqlError(sqlstate::kNumericOutOfRange, "{} out of range", info_of(integer_type).sql_name);
}

void throw_division_by_zero() { throw SqlError(sqlstate::kDivisionByZero, "division by zero"); }

void throw_float_range(bool overflow) {
  throw SqlError(sqlstate::kNumericOutOfRange, "value out of range: {}", overflow ? "overflow" : "underflow");
}

bool take_sign(std::string_view& text) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  return negative;
}

int take_base(std::string_view& text) {
  if (text.size() < 3 || text[0] != '0') return 10;
  const char letter = to_lower(text[1]);
  if (letter != 'x' && letter != 'o' && letter != 'b') return 10;
  text.remove_prefix(text[2] == '_' ? 3 : 2);
  if (letter == 'x') return 16;
  return letter == 'o' ? 8 : 2;
}

void take_digits(std::string_view& text, int base, std::string& digits) {
  const auto is_digit_at = [&](std::size_t i) {
    return i < text.size() && hex_digit(text[i]) >= 0 && hex_digit(text[i]) < base;
  };
  std::size_t at = 0;
  while (is_digit_at(at)) {
    digits += text[at++];
    if (at < text.size() && text[at] == '_' && is_digit_at(at + 1)) ++at;
  }
  text.remove_prefix(at);
}

namespace {

bool is_in_range(TypeId type, Int128 value) {
  if (type == TypeId::kInt8) return fits<std::int64_t>(value);
  return type == TypeId::kInt4 ? fits<std::int32_t>(value) : fits<std::int16_t>(value);
}

[[gnu::noinline]] std::int64_t parse_any_integer(TypeId type, std::string_view text) {
  std::string_view rest = trim_spaces(text);
  const bool negative = take_sign(rest);
  const int base = take_base(rest);
  std::string digits;
  take_digits(rest, base, digits);
  Int128 value = 0;
  bool overflow = false;
  for (std::size_t i = 0; i < digits.size() && !overflow; ++i) {
    // Like PostgreSQL, notice overflow before junk only if it happens ahead of the last digit.
    overflow = !is_in_range(type, -value * base);
    value = value * base + hex_digit(digits[i]);
  }
  if (!overflow && (digits.empty() || !rest.empty())) throw invalid_input(info_of(type).sql_name, text);
  if (negative) value = -value;
  if (overflow || !is_in_range(type, value)) {
    throw SqlError(sqlstate::kNumericOutOfRange, "value \"{}\" is out of range for type {}", text,
                   info_of(type).sql_name);
  }
  return static_cast<std::int64_t>(value);
}

}  // namespace

std::int64_t parse_integer(TypeId type, std::string_view text) {
  constexpr std::size_t kMostDigits = 19;  // So many fit in 64 bits without a sign.
  const bool negative = text.starts_with('-');
  const std::string_view digits = negative ? text.substr(1) : text;
  if (digits.empty() || digits.size() > kMostDigits) return parse_any_integer(type, text);
  std::uint64_t magnitude = 0;
  for (const char digit : digits) {
    if (!is_digit(digit)) return parse_any_integer(type, text);
    magnitude = 10 * magnitude + static_cast<unsigned>(digit - '0');
  }
  const Int128 value = negative ? -Int128{magnitude} : Int128{magnitude};
  return is_in_range(type, value) ? static_cast<std::int64_t>(value) : parse_any_integer(type, text);
}

void write_integer(std::int64_t value, Bytes& out) {
  std::array<char, 20> buffer;  // NOLINT(*-member-init)
  const char* end = std::to_chars(buffer.begin(), buffer.end(), value).ptr;
  out.append(buffer.data(), static_cast<std::size_t>(end - buffer.data()));
}

double parse_float(TypeId type, std::string_view text) {
  const std::string number(trim_spaces(text));
  char* end = nullptr;
  errno = 0;
  const double value =
      type == TypeId::kFloat4 ? std::strtof(number.c_str(), &end) : std::strtod(number.c_str(), &end);
  if (errno == ERANGE && (value == 0 || std::isinf(value))) {
    throw SqlError(sqlstate::kNumericOutOfRange, "\"{}\" is out of range for type {}", number,
                   info_of(type).sql_name);
  }
  if (number.empty() || *end != '\0') throw invalid_input(info_of(type).sql_name, text);
  return value;
}

void write_float(TypeId type, double value, int extra_digits, Bytes& out) {
  if (std::isnan(value)) {
    out += "NaN";
    return;
  }
  if (std::signbit(value)) out += '-';
  value = std::abs(value);
  if (std::isinf(value)) {
    out += "Infinity";
    return;
  }
  const bool single = type == TypeId::kFloat4;
  const int safe_digits =
      single ? std::numeric_limits<float>::digits10 : std::numeric_limits<double>::digits10;
  if (extra_digits <= 0) {
    out += fmt::format("{:.{}g}", value, std::max(1, safe_digits + extra_digits));
    return;
  }
  auto [digits, exponent] = single ? shortest_digits(static_cast<float>(value)) : shortest_digits(value);
  if (exponent < -4 || exponent >= safe_digits) {
    if (digits.size() > 1) digits.insert(1, 1, '.');
    out += fmt::format("{}e{:+03}", digits, exponent);
  } else if (exponent < 0) {
    out.append("0.").append(static_cast<std::size_t>(-exponent - 1), '0').append(digits);
  } else if (const auto whole = static_cast<std::size_t>(exponent) + 1; digits.size() <= whole) {
    out.append(digits).append(whole - digits.size(), '0');
  } else {
    out += digits.insert(whole, 1, '.');
  }
}

double narrow_float(double value) {
  const auto narrow = static_cast<float>(value);
  if (std::isinf(narrow) && !std::isinf(value)) throw_float_range(true);
  if (narrow == 0 && value != 0) throw_float_range(false);
  return narrow;
}

}  // namespace tideline::sql
