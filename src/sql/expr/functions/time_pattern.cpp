#include "sql/expr/functions/time_pattern.h"

#include <algorithm>

namespace tideline::sql {
namespace {

using enum TimeField;

// Each stands before those that are its prefixes.
// clang-format off
constexpr auto kKeywords = std::to_array<TimePart>({
    {"A.D.", kEra}, {"B.C.", kEra}, {"AD", kEra}, {"BC", kEra},
    {"A.M.", kHalfOfDay}, {"P.M.", kHalfOfDay}, {"AM", kHalfOfDay}, {"PM", kHalfOfDay},
    {"DAY", kDayName, 9}, {"Day", kDayName, 9}, {"DY", kDayName, 3}, {"Dy", kDayName, 3},
    {"MONTH", kMonthName, 9}, {"Month", kMonthName, 9}, {"MON", kMonthName, 3}, {"Mon", kMonthName, 3},
    {"DDD", kDayOfYear, 3}, {"DD", kDay, 2}, {"D", kDayOfWeek, 1}, {"MM", kMonth, 2}, {"RM", kRomanMonth, 4},
    {"FF1", kFraction, 1}, {"FF2", kFraction, 2}, {"FF3", kFraction, 3}, {"FF4", kFraction, 4},
    {"FF5", kFraction, 5}, {"FF6", kFraction, 6}, {"MS", kMillisecond, 3}, {"US", kMicrosecond, 6},
    {"HH24", kHour24, 2}, {"HH12", kHour12, 2}, {"HH", kHour12, 2}, {"MI", kMinute, 2},
    {"SSSSS", kSecondOfDay, 5}, {"SSSS", kSecondOfDay, 4}, {"SS", kSecond, 2},
    {"IDDD", kIsoDayOfYear, 3}, {"ID", kIsoDayOfWeek, 1}, {"IW", kIsoWeek, 2},
    {"IYYY", kIsoYear, 4}, {"IYY", kIsoYear, 3}, {"IY", kIsoYear, 2}, {"I", kIsoYear, 1},
    {"Y,YYY", kYearWithComma}, {"YYYY", kYear, 4}, {"YYY", kYear, 3}, {"YY", kYear, 2}, {"Y", kYear, 1},
    {"TZH", kZoneHour, 2}, {"TZM", kZoneMinute, 2}, {"TZ", kZoneName, 2}, {"OF", kZoneOffset, 2},
    {"WW", kWeekOfYear, 2}, {"W", kWeekOfMonth, 1}, {"CC", kCentury, 2}, {"Q", kQuarter, 1},
    {"J", kJulianDay, 1}, {"FX", kExact},
});
// clang-format on

// As it is listed, or all in lower case.
bool take(std::string_view& rest, std::string_view word) {
  const std::string_view start = rest.substr(0, word.size());
  if (start != word && !std::ranges::equal(start, word, {}, {}, to_lower)) return false;
  rest.remove_prefix(word.size());
  return true;
}

}  // namespace

TimePattern::TimePattern(std::string_view text, Overseer& overseer) {
  while (!text.empty()) {
    if (text.size() > kKiB) overseer.check_interrupts();
    const bool unpadded = take(text, "FM");
    const bool translated = !unpadded && take(text, "TM");
    const std::string_view start = text;
    const auto* keyword =
        std::ranges::find_if(kKeywords, [&](const TimePart& each) { return take(text, each.text); });
    if (keyword != kKeywords.end()) {
      parts.push_back(
          {start.substr(0, keyword->text.size()), keyword->field, keyword->width, unpadded, translated});
      if (const std::string_view ending = text; take(text, "TH")) {
        parts.back().ordinal = ending[0];
      } else if (text.starts_with("SP")) {  // PostgreSQL reserves it, and gives it no effect.
        text.remove_prefix(2);
      }
    } else if (!text.empty()) {
      take_pattern_text(text, [&](std::string_view character, bool quoted) {
        parts.push_back({character, !quoted && is_separator(character[0]) ? kSeparator : kText});
      });
    }
  }
}

}  // namespace tideline::sql
