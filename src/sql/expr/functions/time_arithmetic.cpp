// Making dates and intervals from numbers, and measuring between them.
#include <array>
#include <cmath>

#include "sql/expr/function.h"
#include "sql/types/interval.h"

namespace tideline::sql {
namespace {

using enum TypeId;

SqlError overflow(std::string_view what) { return {sqlstate::kDatetimeOverflow, "{} out of range", what}; }

std::int64_t date_of_arguments(const Call& call) {
  const std::int64_t year = call.integer(0);
  const CivilDate date{year < 0 ? year + 1 : year, static_cast<int>(call.integer(1)),
                       static_cast<int>(call.integer(2))};
  if (year == 0 || date.month < 1 || date.month > 12 || date.day < 1 || date.day > date.days_in_month())
    throw overflow("date field value");
  return checked_date(date.to_date());
}

Value make_timestamp(const Call& call) {
  const std::int64_t date = date_of_arguments(call);
  const std::int64_t hour = call.integer(3);
  const std::int64_t minute = call.integer(4);
  const double micros = std::rint(call.real(5) * 1e6);
  if (hour < 0 || hour > 24 || minute < 0 || minute >= 60 || std::isnan(micros) || micros < 0 ||
      micros > 60e6)
    throw overflow("time field value");
  const std::int64_t time =
      hour * kMicrosPerHour + minute * kMicrosPerMinute + static_cast<std::int64_t>(micros);
  if (time > kMicrosPerDay) throw overflow("time field value");
  const std::int64_t local = checked_timestamp(Int128{date} * kMicrosPerDay + time);
  if (call.result_type() == kTimestamp) return Value::integer(local);
  std::optional<TimeZone> zone = call.environment().time_zone;
  if (call.args.size() == 7) {
    // Offsets have the opposite sign here than elsewhere, and abbreviations depend on the session's zone.
    if (!call.text(6).contains('/') && call.text(6) != "UTC")
      throw unsupported("a zone here that is not Area/City or UTC");
    zone = TimeZone::find(call.text(6));
  }
  if (!zone)
    throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", call.text(6));
  return Value::integer(checked_timestamp(to_instant(local, *zone)));
}

Value make_interval(const Call& call) {
  const auto part = [&](std::size_t i) { return Int128{i < call.args.size() ? call.integer(i) : 0}; };
  const double seconds = call.args.size() == 7 ? call.real(6) : 0;
  const double micros = std::rint(seconds * 1e6);
  if (std::isinf(micros) && !std::isinf(seconds)) throw_float_range(true);
  if (!float_fits<std::int64_t>(micros) || !fits<std::int32_t>(12 * part(0)) ||
      !fits<std::int32_t>(7 * part(2)))
    throw overflow("interval");
  return Interval::finite(
             12 * part(0) + part(1), 7 * part(2) + part(3),
             part(4) * kMicrosPerHour + part(5) * kMicrosPerMinute + static_cast<std::int64_t>(micros))
      .to_value(call.arena());
}

// Carries into the larger unit, and leaves both with one sign.
void carry(Int128& large, Int128& small, std::int64_t ratio) {
  const Int128 total = large * ratio + small;
  large = total / ratio;
  small = total % ratio;
}

template <bool Hours, bool Days>
Value justify(const Call& call) {
  const Interval given = Interval::of(call[0]);
  if (given.infinite_sign() != 0) return call[0];
  Int128 months = given.months;
  Int128 days = given.days;
  Int128 micros = given.micros;
  if (Hours && Days) days += std::exchange(months, 0) * kDaysPerMonth;
  if (Hours) carry(days, micros, kMicrosPerDay);
  if (Days) carry(months, days, kDaysPerMonth);
  return Interval::finite(months, days, micros).to_value(call.arena());
}

// Field by field. A month that is borrowed has the days of the earlier time's.
Interval age_between(std::int64_t end, std::int64_t start, const TimeZone& zone) {
  if (!is_finite_timestamp(end) || !is_finite_timestamp(start)) return timestamp_difference(end, start);
  if (end < start) return age_between(start, end, zone).negated();
  end = to_local(end, zone);
  start = to_local(start, zone);
  const CivilDate last = CivilDate::of(floor_divide(end, kMicrosPerDay));
  const CivilDate first = CivilDate::of(floor_divide(start, kMicrosPerDay));
  const std::int64_t micros = floor_modulo(end, kMicrosPerDay) - floor_modulo(start, kMicrosPerDay);
  std::int64_t days = last.day - first.day - (micros < 0 ? 1 : 0);
  std::int64_t months = 12 * (last.year - first.year) + last.month - first.month;
  for (; days < 0; --months) days += first.days_in_month();
  return Interval::finite(months, days, floor_modulo(micros, kMicrosPerDay));
}

Value age(const Call& call) {
  const TimeZone& own = call.environment().time_zone;
  const TypeId type = call.type_of(0);
  const auto midnight = [&] {
    return convert_datetime(
        kDate, type, convert_datetime(kTimestampTz, kDate, call.environment().transaction_time, own), own);
  };
  return age_between(call.args.size() == 2 ? call.integer(0) : midnight(), call.args.back().as_integer(),
                     type == kTimestampTz ? own : TimeZone())
      .to_value(call.arena());
}

Value date_bin(const Call& call) {
  const Interval stride = Interval::of(call[0]);
  if (!is_finite_timestamp(call.integer(1))) return call[1];
  if (!is_finite_timestamp(call.integer(2))) throw overflow("origin");
  if (stride.infinite_sign() != 0) throw overflow("stride");
  if (stride.months != 0) throw unsupported_anywhere("binning into intervals with months or years");
  const Int128 distance = Int128{call.integer(1)} - call.integer(2);
  if (stride.span() <= 0 || !fits<std::int64_t>(stride.span()) || !fits<std::int64_t>(distance))
    throw overflow("stride");
  return Value::integer(
      checked_timestamp(call.integer(1) - (distance % stride.span() + stride.span()) % stride.span()));
}

}  // namespace

void add_time_arithmetic(FunctionTable& table) {
  table
      .add("make_date", {kInt4, kInt4, kInt4}, kDate,
           [](const Call& c) { return Value::integer(date_of_arguments(c)); })
      .named({{"year"}, {"month"}, {"day"}});
  std::vector<TypeId> fields = {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8};
  table.add("make_timestamp", fields, kTimestamp, make_timestamp)
      .named({{"year"}, {"month"}, {"mday"}, {"hour"}, {"min"}, {"sec"}});
  table.add("make_timestamptz", fields, kTimestampTz, make_timestamp).stable();
  fields.push_back(kText);
  table.add("make_timestamptz", fields, kTimestampTz, make_timestamp).stable();
  table.add("make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kInterval, make_interval)
      .named({{"years", "0"},
              {"months", "0"},
              {"weeks", "0"},
              {"days", "0"},
              {"hours", "0"},
              {"mins", "0"},
              {"secs", "0"}});
  table.add("justify_hours", {kInterval}, kInterval, justify<true, false>);
  table.add("justify_days", {kInterval}, kInterval, justify<false, true>);
  table.add("justify_interval", {kInterval}, kInterval, justify<true, true>);
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    // PostgreSQL calls that of two timestamptz immutable, but it follows TimeZone, and so must be in no
    // index.
    table.add("age", {type, type}, kInterval, age).volatility =
        type == kTimestamp ? Volatility::kImmutable : Volatility::kStable;
    table.add("age", {type}, kInterval, age).stable();
    table.add("date_bin", {kInterval, type, type}, type, date_bin);
    table.add("isfinite", {type}, kBool,
              [](const Call& c) { return Value::boolean(is_finite_timestamp(c.integer(0))); });
  }
  table.add("isfinite", {kDate}, kBool,
            [](const Call& c) { return Value::boolean(is_finite_date(c.integer(0))); });
  table.add("isfinite", {kInterval}, kBool,
            [](const Call& c) { return Value::boolean(Interval::of(c[0]).infinite_sign() == 0); });
}

}  // namespace tideline::sql
