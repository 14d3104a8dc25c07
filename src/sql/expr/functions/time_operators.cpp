// Arithmetic on dates, timestamps and intervals.
#include <cmath>

#include "sql/expr/function.h"
#include "sql/types/interval.h"

namespace tideline::sql {
namespace {

using enum TypeId;

Value add_days(std::int64_t date, std::int64_t days) {
  return Value::integer(is_finite_date(date) ? checked_date(date + days) : date);
}

// Moves the argument at `At` by the other.
template <std::size_t At, bool Backward>
Value shift(const Call& call) {
  const TimeZone utc;
  const TimeZone& zone = call.result_type() == kTimestampTz ? call.environment().time_zone : utc;
  const std::int64_t time = call.type_of(At) == kDate
                                ? convert_datetime(kDate, kTimestamp, call.integer(At), utc)
                                : call.integer(At);
  const Interval by = Interval::of(call[1 - At]);
  return Value::integer(add_interval(time, Backward ? by.negated() : by, zone));
}

// It wraps round at midnight.
template <std::size_t At, int Sign>
Value shift_time_of_day(const Call& call) {
  const Interval by = Interval::of(call[1 - At]);
  if (by.infinite_sign() != 0)
    throw SqlError(sqlstate::kDatetimeOverflow, "cannot move a time by an infinite interval");
  return Value::integer(floor_modulo(call.integer(At) + Sign * (by.micros % kMicrosPerDay), kMicrosPerDay));
}

template <std::size_t DateAt>
Value at_time_of_day(const Call& call) {
  const std::int64_t midnight = convert_datetime(kDate, kTimestamp, call.integer(DateAt), TimeZone());
  return Value::integer(is_finite_timestamp(midnight)
                            ? checked_timestamp(Int128{midnight} + call.integer(1 - DateAt))
                            : midnight);
}

Value make_time(const Call& call) {
  const double micros = std::rint(call.real(2) * 1e6);
  if (call.integer(0) >= 0 && call.integer(1) >= 0 && call.integer(1) < 60 && micros >= 0 &&
      micros <= kMicrosPerMinute) {
    const std::int64_t time =
        (call.integer(0) * 60 + call.integer(1)) * kMicrosPerMinute + static_cast<std::int64_t>(micros);
    if (time <= kMicrosPerDay) return Value::integer(time);
  }
  throw SqlError(sqlstate::kDatetimeOverflow, "time field value out of range: {}:{:02}:{:02}",
                 call.integer(0), call.integer(1), call.real(2));
}

void add_times_of_day(FunctionTable& table) {
  table.add("+", {kTime, kInterval}, kTime, shift_time_of_day<0, 1>);
  table.add("+", {kInterval, kTime}, kTime, shift_time_of_day<1, 1>);
  table.add("-", {kTime, kInterval}, kTime, shift_time_of_day<0, -1>);
  table.add("-", {kTime, kTime}, kInterval,
            [](const Call& c) { return Interval{c.integer(0) - c.integer(1)}.to_value(c.arena()); });
  table.add("+", {kDate, kTime}, kTimestamp, at_time_of_day<0>);
  table.add("+", {kTime, kDate}, kTimestamp, at_time_of_day<1>);
  table.add("make_time", {kInt4, kInt4, kFloat8}, kTime, make_time).named({{"hour"}, {"min"}, {"sec"}});
}

void add_shifts(FunctionTable& table, TypeId type, TypeId result) {
  const Volatility volatility = type == kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
  table.add("+", {type, kInterval}, result, shift<0, false>).volatility = volatility;
  table.add("+", {kInterval, type}, result, shift<1, false>).volatility = volatility;
  table.add("-", {type, kInterval}, result, shift<0, true>).volatility = volatility;
}

}  // namespace

void add_time_operators(FunctionTable& table) {
  table.add("+", {kDate, kInt4}, kDate, [](const Call& c) { return add_days(c.integer(0), c.integer(1)); });
  table.add("+", {kInt4, kDate}, kDate, [](const Call& c) { return add_days(c.integer(1), c.integer(0)); });
  table.add("-", {kDate, kInt4}, kDate, [](const Call& c) { return add_days(c.integer(0), -c.integer(1)); });
  table.add("-", {kDate, kDate}, kInt4, [](const Call& c) {
    if (!is_finite_date(c.integer(0)) || !is_finite_date(c.integer(1))) {
      throw SqlError(sqlstate::kDatetimeOverflow, "cannot subtract infinite dates");
    }
    return Value::integer(c.integer(0) - c.integer(1));
  });
  add_times_of_day(table);
  add_shifts(table, kDate, kTimestamp);
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    add_shifts(table, type, type);
    table.add("-", {type, type}, kInterval, [](const Call& c) {
      return timestamp_difference(c.integer(0), c.integer(1)).to_value(c.arena());
    });
  }

  table.add("+", {kInterval, kInterval}, kInterval,
            [](const Call& c) { return Interval::of(c[0]).plus(Interval::of(c[1])).to_value(c.arena()); });
  table.add("-", {kInterval, kInterval}, kInterval,
            [](const Call& c) { return Interval::of(c[0]).minus(Interval::of(c[1])).to_value(c.arena()); });
  table.add("-", {kInterval}, kInterval,
            [](const Call& c) { return Interval::of(c[0]).negated().to_value(c.arena()); });
  table.add("*", {kInterval, kFloat8}, kInterval,
            [](const Call& c) { return Interval::of(c[0]).times(c.real(1)).to_value(c.arena()); });
  table.add("*", {kFloat8, kInterval}, kInterval,
            [](const Call& c) { return Interval::of(c[1]).times(c.real(0)).to_value(c.arena()); });
  table.add("/", {kInterval, kFloat8}, kInterval,
            [](const Call& c) { return Interval::of(c[0]).divided_by(c.real(1)).to_value(c.arena()); });
}

}  // namespace tideline::sql
