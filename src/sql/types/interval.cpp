#include "sql/types/interval.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "sql/error.h"

namespace tideline::sql {
namespace {

using enum TimeUnit;

struct UnitInfo {
  std::string_view words;  // The first is its name.
  std::int64_t length;     // Microseconds up to a week, then months.
  int field_bit;           // In an interval's modifier, or 0.
};

constexpr auto kUnits = std::to_array<UnitInfo>({
    {" microsecond microseconds us usec usecs usecond useconds ", 1, 0},
    {" millisecond milliseconds ms msec msecs msecond mseconds ", 1000, 0},
    {" second seconds s sec secs ", kMicrosPerSecond, 1 << 12},
    {" minute minutes m min mins ", kMicrosPerMinute, 1 << 11},
    {" hour hours h hr hrs ", kMicrosPerHour, 1 << 10},
    {" day days d ", kMicrosPerDay, 1 << 3},
    {" week weeks w ", 7 * kMicrosPerDay, 0},
    {" month months mon mons ", 1, 1 << 1},
    {" quarter qtr ", 3, 0},
    {" year years y yr yrs ", 12, 1 << 2},
    {" decade decades dec decs ", 120, 0},
    {" century centuries c cent ", 1200, 0},
    {" millennium millennia millenniums mil mils ", 12'000, 0},
});

const UnitInfo& about(TimeUnit unit) { return kUnits[static_cast<std::size_t>(unit)]; }

std::string_view name_of(TimeUnit unit) {
  return about(unit).words.substr(1, about(unit).words.find(' ', 1) - 1);
}

[[noreturn]] void throw_interval_range() {
  throw SqlError(sqlstate::kDatetimeOverflow, "interval out of range");
}

int sign_of(Int128 value) { return static_cast<int>(value > 0) - static_cast<int>(value < 0); }

// The sum of two infinities, either of which may be absent (0).
Interval combine_infinities(int left, int right) {
  if (left == -right) throw_interval_range();
  return Interval::infinite(left + right);
}

// Fractions of a month flow down into days, and those of a day into time; nothing flows up.
template <class Scale>
Interval scaled(const Interval& interval, double by, Scale scale) {
  const auto to_micro_precision = [](double value) { return std::rint(value * 1e6) / 1e6; };
  constexpr auto kDaySeconds = static_cast<double>(kSecondsPerDay);
  const double months = scale(interval.months, by);
  const double days = scale(interval.days, by);
  if (!float_fits<std::int32_t>(months) || !float_fits<std::int32_t>(days)) throw_interval_range();
  const double spare_days = to_micro_precision((months - std::trunc(months)) * kDaysPerMonth);
  double spare_seconds =
      to_micro_precision((days - std::trunc(days) + spare_days - std::trunc(spare_days)) * kDaySeconds);
  const double carried_days = std::trunc(spare_seconds / kDaySeconds);
  spare_seconds -= carried_days * kDaySeconds;
  const double micros = std::rint(scale(static_cast<double>(interval.micros), by) + spare_seconds * 1e6);
  if (!float_fits<std::int64_t>(micros)) throw_interval_range();
  return Interval::finite(static_cast<std::int64_t>(months),
                          static_cast<std::int64_t>(std::trunc(days) + std::trunc(spare_days) + carried_days),
                          static_cast<std::int64_t>(micros));
}

int infinite_sign_of(std::int64_t time) { return is_finite_timestamp(time) ? 0 : sign_of(time); }

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view word) {
  if (word.contains(' ')) return std::nullopt;
  const std::string spaced = fmt::format(" {} ", word);
  const auto* unit =
      std::ranges::find_if(kUnits, [&](const UnitInfo& info) { return info.words.contains(spaced); });
  if (unit == kUnits.end()) return std::nullopt;
  return static_cast<TimeUnit>(unit - kUnits.begin());
}

std::int64_t micros_in(TimeUnit unit) { return about(unit).length; }
std::int64_t months_in(TimeUnit unit) { return about(unit).length; }

TimeUnit IntervalLimits::largest_unit() const {
  for (const TimeUnit unit : {kYear, kMonth, kDay, kHour, kMinute}) {
    if ((fields & about(unit).field_bit) != 0) return unit;
  }
  return kSecond;
}

TimeUnit IntervalLimits::smallest_unit() const {
  for (const TimeUnit unit : {kSecond, kMinute, kHour, kDay, kMonth}) {
    if ((fields & about(unit).field_bit) != 0) return unit;
  }
  return kYear;
}

std::string IntervalLimits::to_string() const {
  std::string text;
  if (fields != kAllFields) {
    text = fmt::format(" {}", name_of(largest_unit()));
    if (smallest_unit() != largest_unit()) text += fmt::format(" to {}", name_of(smallest_unit()));
  }
  return precision == kAnyPrecision ? text : fmt::format("{}({})", text, precision);
}

Interval Interval::finite(Int128 months, Int128 days, Int128 micros) {
  if (!fits<std::int32_t>(months) || !fits<std::int32_t>(days) || !fits<std::int64_t>(micros))
    throw_interval_range();
  const Interval result{static_cast<std::int64_t>(micros), static_cast<std::int32_t>(days),
                        static_cast<std::int32_t>(months)};
  if (result.infinite_sign() != 0) throw_interval_range();
  return result;
}

Interval Interval::infinite(int sign) {
  using Narrow = std::numeric_limits<std::int32_t>;
  return sign > 0 ? Interval{kTimestampInfinity, Narrow::max(), Narrow::max()}
                  : Interval{kTimestampMinusInfinity, Narrow::min(), Narrow::min()};
}

Interval Interval::from_span(Int128 span) {
  const auto take = [&span](std::int64_t unit) {
    using Narrow = std::numeric_limits<std::int32_t>;
    const Int128 count = std::clamp<Int128>(span / unit, Narrow::min(), Narrow::max());
    span -= count * unit;
    return static_cast<std::int32_t>(count);
  };
  const std::int32_t whole_months = take(kDaysPerMonth * kMicrosPerDay);
  const std::int32_t whole_days = take(kMicrosPerDay);
  return {static_cast<std::int64_t>(span), whole_days, whole_months};
}

int Interval::infinite_sign() const {
  return static_cast<int>(*this == infinite(1)) - static_cast<int>(*this == infinite(-1));
}

Interval Interval::negated() const { return Interval{}.minus(*this); }

Interval Interval::plus(const Interval& other) const {
  if (infinite_sign() != 0 || other.infinite_sign() != 0)
    return combine_infinities(infinite_sign(), other.infinite_sign());
  return finite(Int128{months} + other.months, Int128{days} + other.days, Int128{micros} + other.micros);
}

Interval Interval::minus(const Interval& other) const {
  if (infinite_sign() != 0 || other.infinite_sign() != 0)
    return combine_infinities(infinite_sign(), -other.infinite_sign());
  return finite(Int128{months} - other.months, Int128{days} - other.days, Int128{micros} - other.micros);
}

Interval Interval::times(double factor) const {
  if (std::isnan(factor)) throw_interval_range();
  if (infinite_sign() == 0 && !std::isinf(factor)) return scaled(*this, factor, std::multiplies<double>());
  if (factor == 0 || span() == 0) throw_interval_range();
  return infinite(factor < 0 ? -sign_of(span()) : sign_of(span()));
}

Interval Interval::divided_by(double divisor) const {
  if (divisor == 0) throw_division_by_zero();
  if (infinite_sign() == 0) return scaled(*this, divisor, std::divides<double>());
  if (!std::isfinite(divisor)) throw_interval_range();
  return divisor < 0 ? negated() : *this;
}

Interval Interval::truncated(TimeUnit unit) const {
  if (infinite_sign() != 0) return *this;
  if (unit >= kMonth) return {0, 0, static_cast<std::int32_t>(months - months % months_in(unit))};
  return {unit == kDay ? 0 : micros - micros % micros_in(unit), days, months};
}

Interval Interval::fitted(IntervalLimits limits) const {
  if (infinite_sign() != 0) return *this;
  if (limits.smallest_unit() != kSecond) return truncated(limits.smallest_unit());
  return finite(months, days, round_micros(micros, limits.precision));
}

std::int64_t add_interval(std::int64_t time, const Interval& interval, const TimeZone& zone) {
  if (const int sign = interval.infinite_sign(); sign != 0) {
    if (infinite_sign_of(time) == -sign) return checked_timestamp(time);  // Opposite infinities have no sum.
    return sign > 0 ? kTimestampInfinity : kTimestampMinusInfinity;
  }
  if (!is_finite_timestamp(time)) return time;
  if (interval.months != 0) {
    const std::int64_t local = to_local(time, zone);
    CivilDate date = CivilDate::of(floor_divide(local, kMicrosPerDay));
    const std::int64_t months = date.year * 12 + date.month - 1 + interval.months;
    date.year = floor_divide(months, 12);
    date.month = static_cast<int>(floor_modulo(months, 12)) + 1;
    date.day = std::min(date.day, date.days_in_month());
    time = checked_timestamp(
        to_instant(Int128{date.to_date()} * kMicrosPerDay + floor_modulo(local, kMicrosPerDay), zone));
  }
  if (interval.days != 0) {
    time = checked_timestamp(to_instant(to_local(time, zone) + Int128{interval.days} * kMicrosPerDay, zone));
  }
  return checked_timestamp(Int128{time} + interval.micros);
}

Interval timestamp_difference(std::int64_t left, std::int64_t right) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) {
    return combine_infinities(infinite_sign_of(left), -infinite_sign_of(right));
  }
  const std::int64_t micros = Interval::finite(0, 0, Int128{left} - right).micros;
  return Interval::finite(0, micros / kMicrosPerDay, micros % kMicrosPerDay);
}

void write_interval(const Interval& interval, Bytes& out) {
  if (interval.infinite_sign() != 0) {
    out += interval.infinite_sign() < 0 ? "-infinity" : "infinity";
    return;
  }
  const std::size_t start = out.size();
  bool after_negative = false;
  const auto begin_part = [&](std::int64_t value) {
    if (out.size() > start) out += ' ';
    if (after_negative && value > 0) out += '+';
    after_negative = value < 0;
  };
  for (const auto& [count, unit] :
       {std::pair(interval.months / 12, "year"), {interval.months % 12, "mon"}, {interval.days, "day"}}) {
    if (count == 0) continue;
    begin_part(count);
    out += fmt::format("{} {}{}", count, unit, count == 1 ? "" : "s");
  }
  if (interval.micros == 0 && out.size() > start) return;
  begin_part(interval.micros);
  if (interval.micros < 0) out += '-';
  const auto bits = static_cast<std::uint64_t>(interval.micros);
  write_clock_time(interval.micros < 0 ? -bits : bits, out);
}

void write_iso_interval(const Interval& interval, Bytes& out) {
  if (interval.infinite_sign() != 0) return write_interval(interval, out);
  const auto part = [&out](std::int64_t count, char unit) {
    if (count != 0) out += fmt::format("{}{}", count, unit);
  };
  out += interval == Interval{} ? "PT0S" : "P";
  part(interval.months / 12, 'Y');
  part(interval.months % 12, 'M');
  part(interval.days, 'D');
  if (interval.micros == 0) return;
  out += 'T';
  part(interval.micros / kMicrosPerHour, 'H');
  part(interval.micros % kMicrosPerHour / kMicrosPerMinute, 'M');
  const std::int64_t micros = std::abs(interval.micros % kMicrosPerMinute);
  if (micros == 0) return;
  out += fmt::format("{}{}.{:06}", interval.micros < 0 ? "-" : "", micros / kMicrosPerSecond,
                     micros % kMicrosPerSecond);
  out.erase(out.find_last_not_of('0') + 1);
  if (out.back() == '.') out.pop_back();
  out += 'S';
}

}  // namespace tideline::sql
