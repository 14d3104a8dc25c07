// Integers and floats as text, and their ranges.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "sql/types/type.h"

namespace tideline::sql {

__extension__ using Int128 = __int128;

template <class Narrow, class Wide>
[[nodiscard]] constexpr bool fits(Wide value) {
  return value >= std::numeric_limits<Narrow>::min() && value <= std::numeric_limits<Narrow>::max();
}
// Whether a float's integer part fits; false for NaN.
template <class Narrow>
[[nodiscard]] constexpr bool float_fits(double value) {
  constexpr auto kLowest = static_cast<double>(std::numeric_limits<Narrow>::min());
  return value >= kLowest && value < -kLowest;
}

[[noreturn]] void throw_out_of_range(TypeId integer_type);  // "integer out of range"
[[noreturn]] void throw_division_by_zero();

[[nodiscard]] inline std::int64_t checked_integer(TypeId type, Int128 value) {
  const bool in_range = type == TypeId::kInt8   ? fits<std::int64_t>(value)
                        : type == TypeId::kInt4 ? fits<std::int32_t>(value)
                                                : fits<std::int16_t>(value);
  if (!in_range) [[unlikely]]
    throw_out_of_range(type);
  return static_cast<std::int64_t>(value);
}

// Takes a leading sign off `text`. True for a minus.
bool take_sign(std::string_view& text);
// Takes 0x, 0o or 0b off `text`, and gives the base.
int take_base(std::string_view& text);
// Takes digits off `text`, with single underscores between them, and appends them without those.
void take_digits(std::string_view& text, int base, std::string& digits);

[[nodiscard]] std::int64_t parse_integer(TypeId type, std::string_view text);
void write_integer(std::int64_t value, Bytes& out);

[[nodiscard]] double parse_float(TypeId type, std::string_view text);
void write_float(TypeId type, double value, int extra_digits, Bytes& out);
// Rounds to a real, and throws if that overflows or underflows.
[[nodiscard]] double narrow_float(double value);
[[noreturn]] void throw_float_range(bool overflow);

}  // namespace tideline::sql
