#include "sql/types/datetime.h"

#include <cctz/civil_time.h>

#include <algorithm>
#include <cstdlib>

#include "sql/error.h"

namespace tideline::sql {
namespace {

constexpr cctz::civil_day kEpochDay(2000, 1, 1);
constexpr std::chrono::sys_days kChronoEpochDay = std::chrono::year(2000) / 1 / 1;
constexpr std::int64_t kNearYears = 30'000;

void write_two_digits(std::int64_t value, Bytes& out) {
  out.push_back(static_cast<char>('0' + value / 10));
  out.push_back(static_cast<char>('0' + value % 10));
}

}  // namespace

// The standard calendar is the faster, but ends at the year 32,767.
CivilDate CivilDate::of(std::int64_t date) {
  if (std::abs(date) < kNearYears * 365) {
    const std::chrono::year_month_day near(kChronoEpochDay + std::chrono::days(date));
    return {static_cast<int>(near.year()), static_cast<int>(static_cast<unsigned>(near.month())),
            static_cast<int>(static_cast<unsigned>(near.day()))};
  }
  const cctz::civil_day civil = kEpochDay + date;
  return {civil.year(), civil.month(), civil.day()};
}

std::int64_t CivilDate::to_date() const {
  if (std::abs(year) >= kNearYears) return cctz::civil_day(year, month, day) - kEpochDay;
  const std::chrono::sys_days first = std::chrono::year(static_cast<int>(year)) / month / 1;
  return (first - kChronoEpochDay).count() + day - 1;
}

int CivilDate::days_in_month() const { return cctz::civil_day(year, month + 1, 0).day(); }

std::int64_t checked_date(std::int64_t date) {
  if (date < kFirstDate || date >= kEndOfDates)
    throw SqlError(sqlstate::kDatetimeOverflow, "date out of range");
  return date;
}

std::int64_t checked_timestamp(Int128 time) {
  if (time < kFirstTimestamp || time >= kEndOfTimestamps) {
    throw SqlError(sqlstate::kDatetimeOverflow, "timestamp out of range");
  }
  return static_cast<std::int64_t>(time);
}

std::int64_t to_local(std::int64_t instant, const TimeZone& zone) {
  return instant + kMicrosPerSecond * zone.offset_at(floor_divide(instant, kMicrosPerSecond));
}

Int128 to_instant(Int128 local, const TimeZone& zone) {
  if (!fits<std::int64_t>(local)) return local;  // Out of range in any zone.
  return local - kMicrosPerSecond *
                     zone.offset_for_local(floor_divide(static_cast<std::int64_t>(local), kMicrosPerSecond));
}

std::int64_t convert_datetime(TypeId from, TypeId to, std::int64_t value, const TimeZone& zone,
                              bool saturate) {
  if (from == TypeId::kDate && !is_finite_date(value))
    return value < 0 ? kTimestampMinusInfinity : kTimestampInfinity;
  if (from != TypeId::kDate && !is_finite_timestamp(value)) {
    return to == TypeId::kDate ? std::clamp(value, kDateMinusInfinity, kDateInfinity) : value;
  }
  if (from == TypeId::kTimestampTz) value = to_local(value, zone);
  if (to == TypeId::kDate) return floor_divide(value, kMicrosPerDay);
  Int128 time = from == TypeId::kDate ? Int128{value} * kMicrosPerDay : value;
  if (to == TypeId::kTimestampTz) time = to_instant(time, zone);
  if (saturate)
    return static_cast<std::int64_t>(std::clamp<Int128>(time, kFirstTimestamp - 1, kEndOfTimestamps));
  return checked_timestamp(time);
}

Int128 round_micros(std::int64_t micros, int digits) {
  std::int64_t unit = 1;
  for (; digits < 6; ++digits) unit *= 10;
  return (Int128{micros} + (micros < 0 ? -unit : unit) / 2) / unit * unit;
}

void write_clock_time(std::uint64_t micros, Bytes& out) {
  const auto seconds = static_cast<std::int64_t>(micros / kMicrosPerSecond);
  if (seconds < 10 * 3600L) out += '0';
  write_integer(seconds / 3600, out);
  write_two_digits(seconds / 60 % 60, out += ':');
  write_two_digits(seconds % 60, out += ':');
  const auto fraction = static_cast<std::int64_t>(micros % kMicrosPerSecond);
  if (fraction == 0) return;
  write_two_digits(fraction / 10'000, out += '.');
  write_two_digits(fraction / 100 % 100, out);
  write_two_digits(fraction % 100, out);
  while (out.back() == '0') out.pop_back();
}

void write_zone_offset(std::int32_t seconds_east, Bytes& out) {
  const std::int32_t seconds = std::abs(seconds_east);
  out += seconds_east < 0 ? '-' : '+';
  if (seconds < 10 * 3600) out += '0';
  write_integer(seconds / 3600, out);
  if (seconds % 3600 != 0) write_two_digits(seconds / 60 % 60, out += ':');
  if (seconds % 60 != 0) write_two_digits(seconds % 60, out += ':');
}

void write_datetime(TypeId type, std::int64_t value, const TimeZone& zone, Bytes& out) {
  if (type == TypeId::kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    out += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const std::int64_t local = type == TypeId::kTimestampTz ? to_local(value, zone) : value;
  const CivilDate date = CivilDate::of(type == TypeId::kDate ? value : floor_divide(local, kMicrosPerDay));
  const std::int64_t year = date.year > 0 ? date.year : 1 - date.year;
  if (year < 1000) out += '0';
  write_integer(year / 100, out);
  write_two_digits(year % 100, out);
  write_two_digits(date.month, out += '-');
  write_two_digits(date.day, out += '-');
  if (type != TypeId::kDate)
    write_clock_time(static_cast<std::uint64_t>(floor_modulo(local, kMicrosPerDay)), out += ' ');
  if (type == TypeId::kTimestampTz)
    write_zone_offset(static_cast<std::int32_t>((local - value) / kMicrosPerSecond), out);
  if (date.year <= 0) out += " BC";
}

}  // namespace tideline::sql
