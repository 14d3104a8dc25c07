// The clock, time zones, and the parts of a time.
#include <cmath>

#include <algorithm>

#include "sql/expr/function.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using enum TimeUnit;

constexpr std::int64_t kEpochMicros = kEpochSeconds * kMicrosPerSecond;

Value transaction_time(const Call& call) {
  const Environment& session = call.environment();
  if (call.result_type() == kTimestampTz) return Value::integer(session.transaction_time);
  return Value::integer(
      convert_datetime(kTimestampTz, call.result_type(), session.transaction_time, session.time_zone));
}

TimeZone zone_named(const Call& call, std::string_view name, std::int64_t near) {
  const auto reading = call.type_of(1) == kTimestamp ? TimeZone::Reading::kLocal : TimeZone::Reading::kUtc;
  if (const auto offset =
          call.environment().time_zone.abbreviation_offset(name, near / kMicrosPerSecond, reading))
    return TimeZone::fixed(*offset);
  if (const std::optional<TimeZone> zone = TimeZone::find(name)) return *zone;
  throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

// The earliest, or with a true argument the latest, time on the session's clocks that may stand for an
// instant.
Value clock_bound(const Call& call) {
  constexpr std::int64_t kMargin = 8 * kMicrosPerDay;  // More than any offset.
  const std::int64_t instant = call.integer(0);
  const bool latest = call[1].is_true();
  if (!is_finite_timestamp(instant)) return call[0];
  if (instant < kFirstTimestamp + kMargin || instant >= kEndOfTimestamps - kMargin)
    return Value::integer(latest ? kTimestampInfinity : kTimestampMinusInfinity);
  const auto local = [&](int days) {
    const std::int64_t shift = days * kMicrosPerDay;
    return to_local(instant + shift, call.environment().time_zone) - shift;
  };
  const auto [least, most] = std::minmax({local(-2), local(0), local(2)});
  return Value::integer(latest ? most : least);
}

Value at_time_zone(const Call& call) {
  if (!is_finite_timestamp(call.integer(1))) return call[1];
  return Value::integer(convert_datetime(call.type_of(1), call.result_type(), call.integer(1),
                                         zone_named(call, call.text(0), call.integer(1))));
}

Value from_unix_time(const Call& call) {
  if (std::isinf(call.real(0)))
    return Value::integer(call.real(0) < 0 ? kTimestampMinusInfinity : kTimestampInfinity);
  const double micros = std::rint((call.real(0) - kEpochSeconds) * 1e6);
  return Value::integer(checked_timestamp(float_fits<std::int64_t>(micros) ? static_cast<std::int64_t>(micros)
                                                                           : kEndOfTimestamps));
}

[[noreturn]] void refuse_unit(const Call& call) {
  constexpr std::string_view kOtherUnits =
      " epoch dow doy isodow isoyear julian j timezone timezone_hour timezone_minute ";
  const std::string unit = lowercase(call.text(0));
  if (find_time_unit(unit) || kOtherUnits.contains(" " + unit + " ")) {
    throw unsupported(fmt::format("unit \"{}\" for this value of type {}", unit, type_name(call.type_of(1))));
  }
  throw SqlError(sqlstate::kInvalidParameterValue, "unit \"{}\" not recognized for type {}", unit,
                 type_name(call.type_of(1)));
}

std::int64_t days_since_monday(std::int64_t date) { return floor_modulo(date + 5, 7); }

std::int64_t truncate_date(std::int64_t date, TimeUnit unit) {
  if (unit == kDay) return date;
  if (unit == kWeek) return date - days_since_monday(date);
  const CivilDate civil = CivilDate::of(date);
  const std::int64_t origin = unit >= kCentury ? 12 : 0;  // Centuries start in year 1.
  std::int64_t months = 12 * civil.year + civil.month - 1;
  months -= floor_modulo(months - origin, months_in(unit));
  return CivilDate{floor_divide(months, 12), static_cast<int>(floor_modulo(months, 12)) + 1, 1}.to_date();
}

Value date_trunc(const Call& call) {
  const std::optional<TimeUnit> unit = find_time_unit(lowercase(call.text(0)));
  if (!unit) refuse_unit(call);
  const std::int64_t time = call.integer(1);
  if (!is_finite_timestamp(time)) return call[1];
  TimeZone zone;
  if (call.type_of(1) == kTimestampTz)
    zone = call.args.size() == 3 ? zone_named(call, call.text(2), time) : call.environment().time_zone;
  const std::int64_t local = to_local(time, zone);
  if (*unit < kDay) return Value::integer(checked_timestamp(time - floor_modulo(local, micros_in(*unit))));
  return Value::integer(checked_timestamp(
      to_instant(Int128{truncate_date(floor_divide(local, kMicrosPerDay), *unit)} * kMicrosPerDay, zone)));
}

// A unit of a time of day, or of an interval's time.
Value clock_part(std::int64_t micros, TimeUnit unit) {
  if (unit == kHour) return Value::decimal(micros / kMicrosPerHour, 0);
  if (unit == kMinute) return Value::decimal(micros / kMicrosPerMinute % 60, 0);
  return Value::decimal(micros % kMicrosPerMinute, 3 * static_cast<std::uint32_t>(unit));
}

std::optional<std::int64_t> date_part(std::int64_t date, std::string_view word,
                                      std::optional<TimeUnit> unit) {
  const CivilDate civil = CivilDate::of(date);
  const auto day_of_year = [](std::int64_t day) {
    return day - CivilDate{CivilDate::of(day).year, 1, 1}.to_date() + 1;
  };
  if (unit == kDay) return civil.day;
  if (unit == kWeek) return (day_of_year(date - days_since_monday(date) + 3) + 6) / 7;  // By its Thursday.
  if (unit == kMonth) return civil.month;
  if (unit == kQuarter) return (civil.month + 2) / 3;
  if (unit == kYear) return civil.year > 0 ? civil.year : civil.year - 1;
  if (word == "dow") return (days_since_monday(date) + 1) % 7;
  if (word == "isodow") return days_since_monday(date) + 1;
  if (word == "doy") return day_of_year(date);
  return std::nullopt;
}

Value extract_from_time(const Call& call) {
  const std::string word = lowercase(call.text(0));
  const std::optional<TimeUnit> unit = find_time_unit(word);
  const std::int64_t value = call.integer(1);
  const bool is_date = call.type_of(1) == kDate;
  if (is_date ? !is_finite_date(value) : !is_finite_timestamp(value)) refuse_unit(call);
  if (word == "epoch") {
    return is_date ? Value::decimal(value * kSecondsPerDay + kEpochSeconds, 0)
                   : numeric_from_integer(Int128{value} + kEpochMicros, 6, call.arena());
  }
  const std::int64_t local =
      call.type_of(1) == kTimestampTz ? to_local(value, call.environment().time_zone) : value;
  if (!is_date && unit && *unit < kDay) return clock_part(floor_modulo(local, kMicrosPerDay), *unit);
  if (const auto part = date_part(is_date ? value : floor_divide(local, kMicrosPerDay), word, unit))
    return Value::decimal(*part, 0);
  refuse_unit(call);
}

Value extract_from_interval(const Call& call) {
  const std::string word = lowercase(call.text(0));
  const std::optional<TimeUnit> unit = find_time_unit(word);
  const Interval interval = Interval::of(call[1]);
  if (interval.infinite_sign() != 0) refuse_unit(call);
  if (word == "epoch") {  // Here a year has 365.25 days, not 360.
    return numeric_from_integer(interval.span() + Int128{interval.months / 12} * (21 * kMicrosPerDay / 4), 6,
                                call.arena());
  }
  if (unit && *unit < kDay) return clock_part(interval.micros, *unit);
  if (unit == kDay) return Value::decimal(interval.days, 0);
  if (unit == kWeek) return Value::decimal(interval.days / 7, 0);
  if (unit == kMonth) return Value::decimal(interval.months % 12, 0);
  if (unit == kYear) return Value::decimal(interval.months / 12, 0);
  refuse_unit(call);
}

}  // namespace

void add_time_functions(FunctionTable& table) {
  for (const std::string_view name : {"now", "transaction_timestamp", "CURRENT_TIMESTAMP"}) {
    table.add(name, {}, kTimestampTz, transaction_time).stable();
  }
  table.add("LOCALTIMESTAMP", {}, kTimestamp, transaction_time).stable();
  table.add("CURRENT_DATE", {}, kDate, transaction_time).stable();
  table
      .add("statement_timestamp", {}, kTimestampTz,
           [](const Call& c) { return Value::integer(c.environment().statement_time); })
      .stable();
  table
      .add("clock_timestamp", {}, kTimestampTz,
           [](const Call& /*call*/) { return Value::integer(timestamp_of(wall_now())); })
      .changing();

  table.add("to_timestamp", {kFloat8}, kTimestampTz, from_unix_time);
  table.refuse("to_timestamp", {kText, kText});
  table.add("timezone", {kText, kTimestampTz}, kTimestamp, at_time_zone);
  table.add("timezone", {kText, kTimestamp}, kTimestampTz, at_time_zone);
  table.refuse("timezone", {kInterval, kTimestampTz});
  table.add(kClockBound, {kTimestampTz, kBool}, kTimestamp, clock_bound).stable();

  table.add("date_trunc", {kText, kTimestamp}, kTimestamp, date_trunc);
  table.add("date_trunc", {kText, kTimestampTz}, kTimestampTz, date_trunc).stable();
  table.add("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz, date_trunc);
  table.refuse("date_trunc", {kText, kInterval});
  table.add("extract", {kText, kDate}, kNumeric, extract_from_time);
  table.add("extract", {kText, kTimestamp}, kNumeric, extract_from_time);
  table.add("extract", {kText, kTimestampTz}, kNumeric, extract_from_time).stable();
  table.add("extract", {kText, kInterval}, kNumeric, extract_from_interval);
}

}  // namespace tideline::sql
