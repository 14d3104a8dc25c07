// extract() and date_part().
#include "sql/expr/functions/calendar.h"
#include "sql/expr/functions/time_functions.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using enum TimeUnit;

constexpr std::int64_t kEpochMicros = kEpochSeconds * kMicrosPerSecond;

// `number` with `decimals` digits after the point, as the call's type.
Value result(const Call& call, Int128 number, std::uint32_t decimals = 0) {
  if (call.result_type() == kNumeric) return numeric_from_integer(number, decimals, call.arena());
  return Value::real(static_cast<double>(number) / (decimals == 0 ? 1 : 1e6));
}

// Only a field that never wraps round is infinite too.
Value of_infinity(const Call& call, bool grows, bool positive) {
  if (!grows) return {};
  return parse_text(call.result_type(), positive ? "Infinity" : "-Infinity", call.environment(),
                    call.arena());
}

// A unit of a time of day, or of an interval's time.
Value clock_part(const Call& call, std::int64_t micros, TimeUnit unit) {
  if (unit == kHour) return result(call, micros / kMicrosPerHour);
  if (unit == kMinute) return result(call, micros / kMicrosPerMinute % 60);
  micros %= kMicrosPerMinute;
  if (call.result_type() == kNumeric) return Value::decimal(micros, 3 * static_cast<std::uint32_t>(unit));
  const std::int64_t whole = micros / kMicrosPerSecond * kMicrosPerSecond / micros_in(unit);
  return Value::real(static_cast<double>(whole) +
                     static_cast<double>(micros % kMicrosPerSecond) / static_cast<double>(micros_in(unit)));
}

std::optional<std::int64_t> date_field(std::int64_t date, std::string_view word,
                                       std::optional<TimeUnit> unit) {
  const CivilDate civil = CivilDate::of(date);
  if (unit == kDay) return civil.day;
  if (unit == kWeek) return iso_week(date);
  if (unit == kMonth) return civil.month;
  if (unit == kQuarter) return (civil.month + 2) / 3;
  if (unit == kDecade) return floor_divide(civil.year, 10);
  if (unit && *unit >= kYear) return signed_year(floor_divide(civil.year - 1, months_in(*unit) / 12) + 1);
  if (word == "dow") return days_since_sunday(date);
  if (word == "isodow") return days_since_monday(date) + 1;
  if (word == "doy") return day_of_year(date);
  if (word == "isoyear") return signed_year(iso_year(date));
  if (word == "julian" || word == "j") return date + kJulianDayOfEpoch;
  return std::nullopt;
}

Value with_time_of_day(const Call& call, std::int64_t day, std::int64_t micros) {
  if (call.result_type() == kFloat8) {
    const std::int64_t seconds = micros / kMicrosPerSecond;
    const double exact = static_cast<double>(seconds) + static_cast<double>(micros % kMicrosPerSecond) / 1e6;
    return Value::real(static_cast<double>(day) + exact / kSecondsPerDay);
  }
  const Value fraction =
      numeric_divide(Value::decimal(micros, 0), Value::decimal(kMicrosPerDay, 0), call.arena());
  return numeric_add(Value::decimal(day, 0), fraction, call.arena());
}

Value from_time(const Call& call) {
  const std::string word = lowercase(call.text(0));
  const std::optional<TimeUnit> unit = find_time_unit(word);
  TypeId type = call.type_of(1);
  std::int64_t value = call.integer(1);
  if (type == kDate && call.result_type() == kFloat8)
    value = convert_datetime(std::exchange(type, kTimestamp), kTimestamp, value, TimeZone());
  const bool is_clock = type != kDate && unit && *unit < kDay;
  const bool is_zone = word == "timezone" || word == "timezone_hour" || word == "timezone_minute";
  const bool is_julian = word == "julian" || word == "j";
  if (type == kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    if (!is_clock && word != "epoch" && !(is_zone && type != kDate) && !date_field(0, word, unit))
      refuse_unit(call);
    return of_infinity(call, (unit && *unit >= kYear) || is_julian || word == "epoch" || word == "isoyear",
                       value > 0);
  }
  if (word == "epoch")
    return type == kDate ? result(call, value * kSecondsPerDay + kEpochSeconds)
                         : result(call, Int128{value} + kEpochMicros, 6);
  const std::int64_t local = type == kTimestampTz ? to_local(value, call.environment().time_zone) : value;
  if (is_zone && type == kTimestampTz) {
    const std::int64_t offset = local - value;
    if (word == "timezone") return result(call, offset / kMicrosPerSecond);
    return clock_part(call, offset, word == "timezone_hour" ? kHour : kMinute);
  }
  if (is_clock) return clock_part(call, floor_modulo(local, kMicrosPerDay), *unit);
  const auto field = date_field(type == kDate ? value : floor_divide(local, kMicrosPerDay), word, unit);
  if (!field) refuse_unit(call);
  return is_julian && type != kDate ? with_time_of_day(call, *field, floor_modulo(local, kMicrosPerDay))
                                    : result(call, *field);
}

Value from_time_of_day(const Call& call) {
  const std::string word = lowercase(call.text(0));
  if (word == "epoch") return result(call, call.integer(1), 6);
  const std::optional<TimeUnit> unit = find_time_unit(word);
  if (!unit || *unit >= kDay) refuse_unit(call);
  return clock_part(call, call.integer(1), *unit);
}

// Here a year has 365.25 days, not 360.
Value seconds_of(const Call& call, const Interval& interval) {
  constexpr std::int64_t kSecondsPerYear = 1461 * kSecondsPerDay / 4;
  const std::int64_t years = interval.months / 12 * kSecondsPerYear;
  const std::int64_t months = interval.months % 12 * kDaysPerMonth * kSecondsPerDay;
  const std::int64_t days = interval.days * kSecondsPerDay;
  if (call.result_type() == kNumeric)
    return result(call, Int128{years + months + days} * kMicrosPerSecond + interval.micros, 6);
  return Value::real(static_cast<double>(interval.micros) / 1e6 + static_cast<double>(years) +
                     static_cast<double>(months) + static_cast<double>(days));
}

Value from_interval(const Call& call) {
  const std::string word = lowercase(call.text(0));
  const std::optional<TimeUnit> unit = find_time_unit(word);
  if (!unit && word != "epoch") refuse_unit(call);
  const Interval interval = Interval::of(call[1]);
  if (const int sign = interval.infinite_sign(); sign != 0)
    return of_infinity(call, !unit || unit == kHour || unit == kDay || *unit >= kYear, sign > 0);
  if (!unit) return seconds_of(call, interval);
  if (*unit < kDay) return clock_part(call, interval.micros, *unit);
  if (unit == kDay) return result(call, interval.days);
  if (unit == kWeek) return result(call, interval.days / 7);
  if (unit == kMonth) return result(call, interval.months % 12);
  if (unit == kQuarter) return result(call, interval.months % 12 / 3 + (interval.months < 0 ? -1 : 1));
  return result(call, interval.months / months_in(*unit));
}

}  // namespace

void add_time_fields(FunctionTable& table) {
  for (const auto& [name, type] : {std::pair("extract", kNumeric), {"date_part", kFloat8}}) {
    table.add(name, {kText, kDate}, type, from_time);
    table.add(name, {kText, kTimestamp}, type, from_time);
    table.add(name, {kText, kTimestampTz}, type, from_time).stable();
    table.add(name, {kText, kTime}, type, from_time_of_day);
    table.add(name, {kText, kInterval}, type, from_interval);
  }
}

}  // namespace tideline::sql
