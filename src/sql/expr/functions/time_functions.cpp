// The clock, time zones, and cutting a time short.
#include "sql/expr/functions/time_functions.h"

#include <cmath>

#include <algorithm>

#include "sql/expr/functions/calendar.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using enum TimeUnit;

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

std::int64_t truncate_date(std::int64_t date, TimeUnit unit) {
  if (unit == kDay) return date;
  if (unit == kWeek) return date - days_since_monday(date);
  const CivilDate civil = CivilDate::of(date);
  const std::int64_t origin = unit >= kCentury ? 12 : 0;  // Centuries start in year 1.
  std::int64_t months = 12 * civil.year + civil.month - 1;
  months -= floor_modulo(months - origin, months_in(unit));
  return CivilDate{floor_divide(months, 12), static_cast<int>(floor_modulo(months, 12)) + 1, 1}.to_date();
}

Value truncate_interval(const Call& call) {
  const std::optional<TimeUnit> unit = find_time_unit(lowercase(call.text(0)));
  if (!unit || unit == kWeek) refuse_unit(call);
  const Interval interval = Interval::of(call[1]);
  return interval.infinite_sign() != 0 ? call[1] : interval.truncated(*unit).to_value(call.arena());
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

}  // namespace

void refuse_unit(const Call& call) {
  const std::string other_units =
      fmt::format(" timezone timezone_hour timezone_minute {}",
                  function_name(call.expr) == "date_trunc" ? "" : "epoch dow doy isodow isoyear julian j ");
  const std::string unit = lowercase(call.text(0));
  if (find_time_unit(unit) || other_units.contains(" " + unit + " ")) {
    throw unsupported_anywhere(
        fmt::format("unit \"{}\" for this value of type {}", unit, type_name(call.type_of(1))));
  }
  throw SqlError(sqlstate::kInvalidParameterValue, "unit \"{}\" not recognized for type {}", unit,
                 type_name(call.type_of(1)));
}

void add_time_functions(FunctionTable& table) {
  for (const std::string_view name : {"now", "transaction_timestamp", "CURRENT_TIMESTAMP"}) {
    table.add(name, {}, kTimestampTz, transaction_time).stable();
  }
  table.add("LOCALTIMESTAMP", {}, kTimestamp, transaction_time).stable();
  table.add("LOCALTIME", {}, kTime, transaction_time).stable();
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
  table.add("timezone", {kText, kTimestampTz}, kTimestamp, at_time_zone);
  table.add("timezone", {kText, kTimestamp}, kTimestampTz, at_time_zone);
  table.refuse("timezone", {kInterval, kTimestampTz});
  table.refuse("timezone", {kText, kTime});
  table.add(kClockBound, {kTimestampTz, kBool}, kTimestamp, clock_bound).stable();

  table.add("date_trunc", {kText, kTimestamp}, kTimestamp, date_trunc);
  table.add("date_trunc", {kText, kTimestampTz}, kTimestampTz, date_trunc).stable();
  table.add("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz, date_trunc);
  table.add("date_trunc", {kText, kInterval}, kInterval, truncate_interval);
}

}  // namespace tideline::sql
