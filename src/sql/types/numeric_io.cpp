// Numerics to and from digits: text, the binary format and floats.
#include <algorithm>
#include <charconv>
#include <cmath>

#include "sql/types/big_decimal.h"
#include "sql/types/big_endian.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum NumericClass;

constexpr std::size_t kWordDigits = 18;

// The binary format's sign field, by NumericClass.
constexpr std::array<std::uint16_t, 6> kBinarySigns = {0xF000, 0x4000, 0, 0, 0xD000, 0xC000};

// The coefficient's digits without a sign, and the scale.
std::pair<std::string, int> magnitude_digits(Value value) {
  std::pair<std::string, int> result;
  if (value.has_bytes()) {
    const BigDecimal number = BigDecimal::of(value);
    result = {number.coefficient.get_str(), number.scale};
  } else {
    write_integer(value.as_integer(), result.first);
    result.second = static_cast<int>(value.decimal_scale());
  }
  if (result.first.starts_with('-')) result.first.erase(0, 1);
  return result;
}

// Digits with at most a minus and a point, as nearly all amounts are written.
std::optional<Value> parse_short_decimal(std::string_view text) {
  const bool negative = take_sign(text);
  if (text.empty() || text.size() > kWordDigits || !is_digit(text[0])) return std::nullopt;
  std::int64_t coefficient = 0;
  std::optional<std::size_t> decimals;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (is_digit(text[i])) {
      coefficient = 10 * coefficient + (text[i] - '0');
    } else if (text[i] == '.' && !decimals) {
      decimals = text.size() - i - 1;
    } else {
      return std::nullopt;
    }
  }
  return Value::decimal(negative ? -coefficient : coefficient,
                        static_cast<std::uint32_t>(decimals.value_or(0)));
}

void write_short_decimal(Value value, Bytes& out) {
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  char* const end = buffer.data() + buffer.size();
  char* at = end;
  const auto bits = static_cast<std::uint64_t>(value.as_integer());
  std::uint64_t rest = value.as_integer() < 0 ? -bits : bits;
  for (std::uint32_t written = 0; rest != 0 || written <= value.decimal_scale(); ++written, rest /= 10) {
    if (written == value.decimal_scale() && written > 0) *--at = '.';
    *--at = static_cast<char>('0' + rest % 10);
  }
  if (value.as_integer() < 0) *--at = '-';
  out.append(at, static_cast<std::size_t>(end - at));
}

std::optional<int> take_exponent(std::string_view& text) {
  if (text.empty() || to_lower(text[0]) != 'e') return 0;
  text.remove_prefix(1);
  const bool negative = take_sign(text);
  std::string digits;
  take_digits(text, 10, digits);
  if (digits.empty()) return std::nullopt;
  int exponent = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), exponent).ec != std::errc() ||
      exponent > std::numeric_limits<int>::max() / 2) {
    throw_numeric_overflow();
  }
  return negative ? -exponent : exponent;
}

}  // namespace

NumericDigits numeric_digits(Value value) {
  const NumericClass kind = numeric_class(value);
  if (!is_finite(kind)) return {kind};
  auto [digits, scale] = magnitude_digits(value);
  if (kind == kZero) return {.kind = kind, .scale = scale};
  const std::size_t significant = digits.find_last_not_of('0') + 1;
  const auto zeros = static_cast<int>(digits.size() - significant);
  digits.resize(significant);
  return {kind, std::move(digits), zeros - scale, scale};
}

Value numeric_from_digits(const NumericDigits& number, Arena& arena) {
  if (!is_finite(number.kind)) return numeric_special(number.kind);
  if (number.scale > kMaxNumericScale) throw_numeric_overflow();
  const std::size_t first = number.digits.find_first_not_of('0');
  if (first == std::string::npos)
    return numeric_from_integer(0, static_cast<std::uint32_t>(number.scale), arena);
  if (static_cast<int>(number.digits.size() - first) + number.exponent > kMaxNumericWholeDigits)
    throw_numeric_overflow();
  BigDecimal big{mpz_class(number.digits, 10), -number.exponent};
  if (number.kind == kNegative) big.coefficient = -big.coefficient;
  big.rescale(number.scale, Rounding::kTowardZero);
  return big.to_value(arena);
}

Value parse_numeric(std::string_view text, Arena& arena) {
  if (const auto value = parse_short_decimal(text)) return *value;
  std::string_view rest = trim_spaces(text);
  if (rest.size() == 3 && lowercase(rest) == "nan") return numeric_special(kNan);
  const bool negative = take_sign(rest);
  if (rest.size() <= 8 && (lowercase(rest) == "inf" || lowercase(rest) == "infinity")) {
    return numeric_special(negative ? kMinusInfinity : kInfinity);
  }

  NumericDigits number{negative ? kNegative : kPositive};
  const int base = take_base(rest);
  take_digits(rest, base, number.digits);
  if (base != 10) {
    if (number.digits.empty() || !rest.empty()) throw invalid_input("numeric", text);
    return BigDecimal{mpz_class(number.digits, base) * (negative ? -1 : 1), 0}.to_value(arena);
  }
  const std::size_t whole_digits = number.digits.size();
  if (rest.starts_with('.')) {
    rest.remove_prefix(1);
    take_digits(rest, base, number.digits);
  }
  const std::optional<int> exponent = number.digits.empty() ? std::nullopt : take_exponent(rest);
  if (!exponent || !rest.empty()) throw invalid_input("numeric", text);
  number.exponent = *exponent - static_cast<int>(number.digits.size() - whole_digits);
  number.scale = std::max(0, -number.exponent);
  return numeric_from_digits(number, arena);
}

void write_numeric(Value value, Bytes& out) {
  if (!value.has_bytes() && value.decimal_scale() <= kWordDigits) return write_short_decimal(value, out);
  const NumericClass kind = numeric_class(value);
  if (kind < kZero) out += '-';
  if (!is_finite(kind)) {
    out += kind == kNan ? "NaN" : "Infinity";
    return;
  }
  const auto [digits, signed_scale] = magnitude_digits(value);
  const auto scale = static_cast<std::size_t>(signed_scale);
  if (digits.size() <= scale) {
    out.append("0.").append(scale - digits.size(), '0').append(digits);
    return;
  }
  out.append(digits, 0, digits.size() - scale);
  if (scale > 0) out.append(1, '.').append(digits, digits.size() - scale);
}

Value parse_numeric_binary(BinaryReader& in, Arena& arena) {
  const auto invalid = [](std::string_view part) {
    return SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid {} in external \"numeric\" value", part);
  };
  const int groups = in.get<std::uint16_t>();
  const int weight = in.get<std::int16_t>();
  const auto* sign = std::ranges::find(kBinarySigns, in.get<std::uint16_t>());
  if (sign == kBinarySigns.end()) throw invalid("sign");
  NumericDigits number{.kind = static_cast<NumericClass>(sign - kBinarySigns.begin()),
                       .exponent = 4 * (weight + 1 - groups),
                       .scale = in.get<std::uint16_t>()};
  if (number.scale > kMaxNumericScale) throw invalid("scale");
  for (int i = 0; i < groups; ++i) {
    const auto group = in.get<std::uint16_t>();
    if (group > 9999) throw invalid("digit");
    number.digits += fmt::format("{:04}", group);
  }
  return numeric_from_digits(number, arena);
}

void write_numeric_binary(Value value, Bytes& out) {
  NumericDigits number = numeric_digits(value);
  // Pad to whole groups of four digits, aligned at the point.
  number.digits.append(static_cast<std::size_t>(number.exponent & 3), '0');
  number.digits.insert(0, -number.digits.size() % 4, '0');
  const auto groups = static_cast<int>(number.digits.size() / 4);
  put_big_endian(static_cast<std::uint16_t>(groups), out);
  put_big_endian(static_cast<std::int16_t>(groups == 0 ? 0 : (number.exponent >> 2) + groups - 1), out);
  put_big_endian(kBinarySigns[static_cast<std::size_t>(number.kind)], out);
  const bool infinite = number.kind == kInfinity || number.kind == kMinusInfinity;
  put_big_endian(static_cast<std::uint16_t>(infinite ? 32 : number.scale), out);  // As PostgreSQL sends it.
  for (std::size_t at = 0; at < number.digits.size(); at += 4) {
    std::uint16_t group = 0;
    std::from_chars(&number.digits[at], &number.digits[at] + 4, group);
    put_big_endian(group, out);
  }
}

Value numeric_from_float(TypeId type, double value, Arena& arena) {
  if (std::isnan(value)) return numeric_special(kNan);
  const int digits =
      type == TypeId::kFloat4 ? std::numeric_limits<float>::digits10 : std::numeric_limits<double>::digits10;
  return parse_numeric(fmt::format("{:.{}g}", value, digits), arena);
}

double numeric_to_float(Value value, TypeId type) {
  Bytes text;
  write_numeric(value, text);
  return parse_float(type, text);
}

}  // namespace tideline::sql
