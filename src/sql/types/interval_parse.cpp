// Reads intervals as "1 day 02:03:04 ago", as "1-2" and as ISO 8601's "P1Y2M3DT4H".
#include <charconv>
#include <cmath>
#include <ranges>

#include "sql/types/datetime_fields.h"
#include "sql/types/interval.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TimeUnit;

class IntervalSum {
 public:
  // `fraction` has the sign of the whole amount, and flows into smaller units.
  void add(std::int64_t whole, double fraction, TimeUnit unit) {
    if (unit < kDay) {
      micros_ += Int128{whole} * micros_in(unit);
      add_micros(fraction * static_cast<double>(micros_in(unit)));
    } else if (unit == kDay) {
      days_ += whole;
      add_micros(fraction * kMicrosPerDay);
    } else if (unit == kWeek) {
      days_ += Int128{whole} * 7;
      add_days(fraction * 7);
    } else if (unit == kMonth) {
      months_ += whole;
      add_days(fraction * kDaysPerMonth);
    } else {
      const std::int64_t years = months_in(unit) / 12;
      years_ += Int128{whole} * years;
      months_ += std::llrint(fraction * static_cast<double>(years) * 12);
    }
    check();
  }

  void set_clock(const ClockFields& clock, bool negative) {
    micros_ =
        ((Int128{clock.hours} * 60 + clock.minutes) * 60 + clock.seconds) * kMicrosPerSecond + clock.micros;
    check();
    if (negative) micros_ = -micros_;
  }

  void negate() {
    for (Int128* part : {&years_, &months_, &days_, &micros_}) *part = -*part;
    check();
  }

  [[nodiscard]] Interval total() const { return Interval::finite(12 * years_ + months_, days_, micros_); }

 private:
  void add_micros(double micros) {
    const double whole = std::trunc(micros);
    micros_ += static_cast<std::int64_t>(whole) + static_cast<int>(micros - whole > 0.5) -
               static_cast<int>(micros - whole < -0.5);
  }
  void add_days(double days) {
    days_ += static_cast<std::int64_t>(days);
    add_micros((days - std::trunc(days)) * kMicrosPerDay);
  }
  void check() const {
    if (!fits<std::int32_t>(years_) || !fits<std::int32_t>(months_) || !fits<std::int32_t>(days_) ||
        !fits<std::int64_t>(micros_)) {
      throw DatetimeFault::kFieldRange;
    }
  }

  Int128 years_ = 0;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 micros_ = 0;
};

// Reads fields from the last to the first, so that each number's unit is known when it is met.
class UnitParser {
 public:
  explicit UnitParser(IntervalLimits limits) : limits_(limits), unit_(limits.smallest_unit()) {}

  Interval parse(const std::vector<Field>& fields) {
    std::span<const Field> rest = fields;
    if (fields.size() == 1 && fields[0].kind == FieldKind::kWord) {
      std::string_view word = fields[0].text;
      const bool negative = take_sign(word);
      if (word == "infinity") return Interval::infinite(negative ? -1 : 1);
    }
    const bool ago = !rest.empty() && rest.back().text == "ago";
    if (ago) {
      rest = rest.first(rest.size() - 1);
      unit_.reset();
    }
    for (const Field& field : std::views::reverse(rest)) {
      if (field.kind == FieldKind::kWord) {
        unit_ = find_time_unit(field.text);
        if (!unit_ || unit_ == kQuarter || std::exchange(unit_unused_, true)) throw DatetimeFault::kSyntax;
        continue;
      }
      if (field.text.contains(':')) {
        clock(field);
      } else {
        amount(field.text);
      }
      unit_unused_ = false;
    }
    if (seen_ == 0 || unit_unused_) throw DatetimeFault::kSyntax;
    if (ago) sum_.negate();
    return sum_.total();
  }

 private:
  void claim(TimeUnit smallest, TimeUnit largest) {
    const unsigned units = (2U << static_cast<int>(largest)) - (1U << static_cast<int>(smallest));
    if ((seen_ & units) != 0) throw DatetimeFault::kSyntax;
    seen_ |= units;
  }

  void clock(const Field& field) {
    std::string_view text = field.text;
    const bool negative = take_sign(text);
    try {
      sum_.set_clock(
          parse_clock(text, limits_.largest_unit() == kMinute && limits_.smallest_unit() == kSecond),
          negative);
    } catch (DatetimeFault fault) {
      throw field.kind == FieldKind::kTime ? fault : DatetimeFault::kSyntax;
    }
    claim(kMicrosecond, kHour);
    unit_ = kDay;
  }

  void amount(std::string_view text) {
    const int sign = text.starts_with('-') ? -1 : 1;
    if (text.starts_with('+')) text.remove_prefix(1);
    std::int64_t whole = take_number(text).value_or(0);
    if (text.starts_with('-')) {  // Years and months.
      text.remove_prefix(1);
      const std::int64_t months = take_number(text).value_or(0);
      if (months < 0 || months > 11 || !fits<std::int32_t>(whole)) throw DatetimeFault::kFieldRange;
      if (!text.empty()) throw DatetimeFault::kSyntax;
      whole = 12 * whole + sign * months;
      unit_ = kMonth;
    }
    const double fraction = sign * parse_fraction(text);
    if (!unit_) throw DatetimeFault::kSyntax;
    sum_.add(whole, fraction, *unit_);
    claim(unit_ == kSecond && fraction != 0 ? kMicrosecond : *unit_, *unit_);
    if (unit_ == kHour) unit_ = kDay;
  }

  IntervalLimits limits_;
  IntervalSum sum_;
  std::optional<TimeUnit> unit_;
  bool unit_unused_ = false;
  unsigned seen_ = 0;
};

Interval parse_iso_8601(std::string_view text) {
  constexpr std::array kDateUnits = {kYear, kMonth, kWeek, kDay};
  constexpr std::array kTimeUnits = {kHour, kMinute, kSecond};
  IntervalSum sum;
  bool in_time = false;
  for (text.remove_prefix(1); !text.empty(); text.remove_prefix(1)) {
    if (text[0] == 'T') {
      in_time = true;
      continue;
    }
    double amount = 0;
    const auto [end, failure] = std::from_chars(text.begin(), text.end(), amount);
    if (failure != std::errc()) throw DatetimeFault::kSyntax;
    if (!(std::abs(amount) <= 1e15)) throw DatetimeFault::kFieldRange;
    text = {end, text.end()};
    if (text.empty() || text[0] == (in_time ? ':' : '-') || text[0] == 'T') {
      if (text.find_first_not_of("0123456789.-:TeE") != std::string_view::npos) throw DatetimeFault::kSyntax;
      throw unsupported("ISO 8601's alternative format for intervals");
    }
    const std::size_t unit = std::string_view(in_time ? "HMS" : "YMWD").find(text[0]);
    if (unit == std::string_view::npos) throw DatetimeFault::kSyntax;
    sum.add(static_cast<std::int64_t>(amount), amount - std::trunc(amount),
            in_time ? kTimeUnits[unit] : kDateUnits[unit]);
  }
  return sum.total();
}

// The units that may run straight into the next number, as in "1h30m".
bool is_keyword(std::string_view word) {
  return word == "y" || word == "mon" || word == "d" || word == "h" || word == "m" || word == "s" ||
         word == "dec";
}

}  // namespace

Interval parse_interval(std::string_view text, IntervalLimits limits) {
  try {
    const bool iso = text.size() > 1 && text[0] == 'P';
    return (iso ? parse_iso_8601(text) : UnitParser(limits).parse(split_fields(text, is_keyword)))
        .fitted(limits);
  } catch (DatetimeFault fault) {
    if (fault == DatetimeFault::kSyntax) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type interval: \"{}\"",
                     text);
    }
    throw SqlError(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", text);
  }
}

}  // namespace tideline::sql
