// Weeks and other ways to count days, for the functions that read or write a date's parts.
#pragma once

#include "sql/types/datetime.h"

namespace tideline::sql {

inline constexpr std::int64_t kJulianDayOfEpoch = -kFirstDate;

[[nodiscard]] constexpr std::int64_t days_since_monday(std::int64_t date) {
  return floor_modulo(date + 5, 7);
}
[[nodiscard]] constexpr std::int64_t days_since_sunday(std::int64_t date) {
  return floor_modulo(date + 6, 7);
}
[[nodiscard]] inline std::int64_t day_of_year(std::int64_t date) {
  return date - CivilDate{CivilDate::of(date).year, 1, 1}.to_date() + 1;
}
// As people count: there is no year 0, and 1 BC is -1.
[[nodiscard]] constexpr std::int64_t signed_year(std::int64_t year) { return year > 0 ? year : year - 1; }

// In ISO 8601 a week belongs to the year of its Thursday.
[[nodiscard]] inline std::int64_t iso_year(std::int64_t date) {
  return CivilDate::of(date - days_since_monday(date) + 3).year;
}
[[nodiscard]] inline std::int64_t start_of_iso_year(std::int64_t year) {
  const std::int64_t fourth = CivilDate{year, 1, 4}.to_date();
  return fourth - days_since_monday(fourth);
}
[[nodiscard]] inline std::int64_t day_of_iso_year(std::int64_t date) {
  return date - start_of_iso_year(iso_year(date)) + 1;
}
[[nodiscard]] inline std::int64_t iso_week(std::int64_t date) { return (day_of_iso_year(date) + 6) / 7; }

}  // namespace tideline::sql
