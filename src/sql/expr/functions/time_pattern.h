// A pattern such as 'YYYY-MM-DD HH24:MI', in parts.
#pragma once

#include <array>
#include <vector>

#include "sql/expr/functions/format_pattern.h"

namespace tideline::sql {

enum class TimeField : std::uint8_t {
  // One character each.
  kText,
  kSeparator,  // Also a space.
  // Words, and what has a sign.
  kExact,  // FX
  kEra,
  kHalfOfDay,
  kDayName,
  kMonthName,
  kRomanMonth,
  kZoneName,
  kZoneOffset,
  kZoneHour,
  // Numbers from here on.
  kZoneMinute,
  kHour12,
  kHour24,
  kMinute,
  kSecond,
  kMillisecond,
  kMicrosecond,
  kFraction,
  kSecondOfDay,
  kCentury,
  kQuarter,
  kJulianDay,
  // Of the Gregorian calendar.
  kYear,
  kYearWithComma,
  kMonth,
  kDay,
  kDayOfYear,
  kDayOfWeek,
  kWeekOfYear,
  kWeekOfMonth,
  // Of ISO 8601's weeks.
  kIsoYear,
  kIsoWeek,
  kIsoDayOfYear,
  kIsoDayOfWeek,
};

struct TimePart {
  [[nodiscard]] bool is_field() const { return field > TimeField::kSeparator; }
  [[nodiscard]] bool is_number() const { return field >= TimeField::kZoneMinute; }

  std::string_view text;  // As written. Its case is that of a word's.
  TimeField field = TimeField::kText;
  std::uint8_t width = 0;   // Its digits, or the letters of a name.
  bool unpadded = false;    // FM
  bool translated = false;  // TM
  char ordinal = '\0';      // The first letter of TH or th.
};

[[nodiscard]] constexpr bool is_separator(char c) {
  return is_space(c) || (c > ' ' && c <= '~' && !is_letter(c) && !is_digit(c));
}

// It points into the text.
struct TimePattern {
  TimePattern(std::string_view text, Overseer& overseer);

  std::vector<TimePart> parts;
};

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};
inline constexpr std::array<std::string_view, 7> kDayNames = {"Sunday",   "Monday", "Tuesday", "Wednesday",
                                                              "Thursday", "Friday", "Saturday"};

}  // namespace tideline::sql
