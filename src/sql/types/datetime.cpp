#include "sql/types/datetime.h"

#include <cctz/civil_time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>

#include "sql/error.h"

namespace tideline::sql {
namespace {

constexpr cctz::civil_day kEpochDay(2000, 1, 1);
constexpr std::chrono::sys_days kChronoEpochDay = std::chrono::year(2000) / 1 / 1;
constexpr std::int64_t kNearYears = 30'000;

// Gathers a short text, so that the output grows once.
class ShortText {  // NOLINT(*-member-init)
 public:
  void put(char c) { buffer_[size_++] = c; }
  void pair(std::uint32_t value) {
    put(static_cast<char>('0' + value / 10));
    put(static_cast<char>('0' + value % 10));
  }
  void pair(char before, std::uint32_t value) {
    put(before);
    pair(value);
  }
  // At least two digits.
  void number(std::uint64_t value) {
    if (value < 100) return pair(static_cast<std::uint32_t>(value));
    size_ =
        static_cast<std::size_t>(std::to_chars(&buffer_[size_], buffer_.end(), value).ptr - buffer_.data());
  }

  void clock(std::uint64_t micros) {
    const auto seconds = static_cast<std::uint32_t>(micros % kMicrosPerHour / kMicrosPerSecond);
    const auto fraction = static_cast<std::uint32_t>(micros % kMicrosPerSecond);
    number(micros / kMicrosPerHour);
    pair(':', seconds / 60);
    pair(':', seconds % 60);
    if (fraction == 0) return;
    pair('.', fraction / 10'000);
    pair(fraction / 100 % 100);
    pair(fraction % 100);
    while (buffer_[size_ - 1] == '0') --size_;
  }

  void offset(std::int32_t seconds_east) {
    const auto seconds = static_cast<std::uint32_t>(std::abs(seconds_east));
    put(seconds_east < 0 ? '-' : '+');
    number(seconds / 3600);
    if (seconds % 3600 != 0) pair(':', seconds / 60 % 60);
    if (seconds % 60 != 0) pair(':', seconds % 60);
  }

  [[nodiscard]] std::string_view view() const { return {buffer_.data(), size_}; }

 private:
  std::array<char, 64> buffer_;
  std::size_t size_ = 0;
};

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

int CivilDate::days_in_month() const {
  const auto last =
      std::chrono::year(static_cast<int>(year % 400)) / month / std::chrono::last;  // Leap years repeat.
  return static_cast<int>(static_cast<unsigned>(last.day()));
}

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
  if (to == TypeId::kTime) return floor_modulo(value, kMicrosPerDay);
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
  ShortText text;
  text.clock(micros);
  out += text.view();
}

void write_zone_offset(std::int32_t seconds_east, Bytes& out) {
  ShortText text;
  text.offset(seconds_east);
  out += text.view();
}

void write_datetime(TypeId type, std::int64_t value, const TimeZone& zone, Bytes& out) {
  if (type == TypeId::kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    out += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const std::int64_t local = type == TypeId::kTimestampTz ? to_local(value, zone) : value;
  const std::int64_t day = type == TypeId::kDate ? value : floor_divide(local, kMicrosPerDay);
  const CivilDate date = CivilDate::of(day);
  const auto year = static_cast<std::uint32_t>(date.year > 0 ? date.year : 1 - date.year);
  ShortText text;
  text.number(year / 100);
  text.pair(year % 100);
  text.pair('-', static_cast<std::uint32_t>(date.month));
  text.pair('-', static_cast<std::uint32_t>(date.day));
  if (type != TypeId::kDate) {
    text.put(' ');
    text.clock(static_cast<std::uint64_t>(local - day * kMicrosPerDay));
  }
  if (type == TypeId::kTimestampTz)
    text.offset(static_cast<std::int32_t>((local - value) / kMicrosPerSecond));
  out += text.view();
  if (date.year <= 0) out += " BC";
}

}  // namespace tideline::sql
