// Dates and timestamps on the proleptic Gregorian calendar, with PostgreSQL's ranges and infinities.
#pragma once

#include <cstdint>
#include <limits>

#include "sql/types/io.h"
#include "sql/types/numbers.h"

namespace tideline::sql {

inline constexpr std::int64_t kMicrosPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
inline constexpr std::int64_t kMicrosPerHour = 60 * kMicrosPerMinute;
inline constexpr std::int64_t kMicrosPerDay = 24 * kMicrosPerHour;
inline constexpr std::int64_t kSecondsPerDay = kMicrosPerDay / kMicrosPerSecond;

inline constexpr std::int64_t kDateInfinity = std::numeric_limits<std::int32_t>::max();
inline constexpr std::int64_t kDateMinusInfinity = std::numeric_limits<std::int32_t>::min();
inline constexpr std::int64_t kTimestampInfinity = std::numeric_limits<std::int64_t>::max();
inline constexpr std::int64_t kTimestampMinusInfinity = std::numeric_limits<std::int64_t>::min();

// Finite values lie from 4714-11-24 BC up to these ends.
inline constexpr std::int64_t kFirstDate = -2'451'545;
inline constexpr std::int64_t kEndOfDates = 2'145'031'949;  // 5874898-01-01
inline constexpr std::int64_t kFirstTimestamp = kFirstDate * kMicrosPerDay;
inline constexpr std::int64_t kEndOfTimestamps = 106'751'983 * kMicrosPerDay;  // 294277-01-01

[[nodiscard]] constexpr bool is_finite_date(std::int64_t date) {
  return date != kDateInfinity && date != kDateMinusInfinity;
}
[[nodiscard]] constexpr bool is_finite_timestamp(std::int64_t time) {
  return time != kTimestampInfinity && time != kTimestampMinusInfinity;
}
[[nodiscard]] constexpr std::int64_t floor_divide(std::int64_t value, std::int64_t unit) {
  return value / unit - static_cast<std::int64_t>(value % unit < 0);
}
[[nodiscard]] constexpr std::int64_t floor_modulo(std::int64_t value, std::int64_t unit) {
  return (value % unit + unit) % unit;
}

struct CivilDate {
  static CivilDate of(std::int64_t date);
  [[nodiscard]] std::int64_t to_date() const;
  [[nodiscard]] int days_in_month() const;

  std::int64_t year = 2000;  // 0 is 1 BC.
  int month = 1;
  int day = 1;
};

// These throw 22008 outside the finite range.
[[nodiscard]] std::int64_t checked_date(std::int64_t date);
[[nodiscard]] std::int64_t checked_timestamp(Int128 time);

// Between an instant and the time on a zone's clocks, for finite values and without range checks.
[[nodiscard]] std::int64_t to_local(std::int64_t instant, const TimeZone& zone);
[[nodiscard]] Int128 to_instant(Int128 local, const TimeZone& zone);

// Between date, timestamp and timestamptz. With `saturate`, a value out of range becomes one just
// past every finite timestamp, for comparisons.
[[nodiscard]] std::int64_t convert_datetime(TypeId from, TypeId to, std::int64_t value, const TimeZone& zone,
                                            bool saturate = false);
// To `digits` decimals of a second, half away from zero.
[[nodiscard]] Int128 round_micros(std::int64_t micros, int digits);

[[nodiscard]] std::int64_t parse_datetime(TypeId type, std::string_view text, const FormatContext& context);
void write_datetime(TypeId type, std::int64_t value, const TimeZone& zone, Bytes& out);
// "HH:MM:SS" and any fraction; the hours may be many.
void write_clock_time(std::uint64_t micros, Bytes& out);
// "+05:30", with only the parts that are needed.
void write_zone_offset(std::int32_t seconds_east, Bytes& out);

}  // namespace tideline::sql
