// Splits the text of a date, timestamp or interval into fields. Private to their parsers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tideline::sql {

enum class FieldKind : std::uint8_t {
  kNumber,  // 12, 1.5
  kWord,    // jan, pm, -infinity
  kDate,    // 2024-01-02, 1/2/24, europe/oslo
  kTime,    // 12:30:01.5
  kSigned,  // +05:30, -3
};

struct Field {
  FieldKind kind;
  std::string text;  // In lower case.
};

// Thrown by the steps of a parser, which then words the error with the whole text.
enum class DatetimeFault : std::uint8_t { kSyntax, kFieldRange, kZoneRange };

// `is_keyword` tells whether a word ends before a digit or a plus, as "t" in "t12:00" does.
[[nodiscard]] std::vector<Field> split_fields(std::string_view text, bool (*is_keyword)(std::string_view));

// Takes digits, with any minus, off the front. Nothing if there are none.
std::optional<std::int64_t> take_number(std::string_view& text);
// All of ".25"; zero for no text.
[[nodiscard]] double parse_fraction(std::string_view text);

struct ClockFields {
  std::int64_t hours = 0;
  std::int64_t minutes = 0;
  std::int64_t seconds = 0;
  std::int64_t micros = 0;
};
// "H:M", "H:M:S", "H:M:S.F" or "M:S.F".
[[nodiscard]] ClockFields parse_clock(std::string_view text, bool two_parts_are_minutes = false);

}  // namespace tideline::sql
