// to_char() of times and intervals.
#include <algorithm>

#include "sql/expr/functions/calendar.h"
#include "sql/expr/functions/time_pattern.h"
#include "sql/types/interval.h"

namespace tideline::sql {
namespace {

using enum TimeField;

class TimeWriter {
 public:
  TimeWriter(std::int64_t time, const TimeZone* zone)
      : zone_(zone), utc_seconds_(floor_divide(time, kMicrosPerSecond)) {
    if (zone != nullptr) offset_ = zone->offset_at(utc_seconds_);
    const std::int64_t local = time + offset_ * kMicrosPerSecond;
    date_ = floor_divide(local, kMicrosPerDay);
    civil_ = CivilDate::of(date_);
    micros_ = floor_modulo(local, kMicrosPerDay);
  }
  explicit TimeWriter(const Interval& interval)
      : is_interval_(true),
        civil_{interval.months / 12, interval.months % 12, interval.days},
        micros_(interval.micros) {}

  std::string write(const TimePattern& pattern) {
    for (const TimePart& part : pattern.parts) {
      const std::size_t start = out_.size();
      if (part.is_number()) {
        write_numeric_field(part);
      } else {
        write_word(part);
      }
      if (part.ordinal != '\0' && part.field > kZoneMinute && out_.size() > start)
        out_ += ordinal_ending(std::string_view(out_).substr(start), part.ordinal == 'T');
      check_value_size(out_.size());
    }
    return std::move(out_);
  }

 private:
  void require_date() const {
    if (!is_interval_) return;
    throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid format specification for an interval value")
        .with_hint("Intervals are not tied to specific calendar dates.");
  }

  // A minus counts towards the width.
  void number(std::int64_t value, int width) {
    const std::size_t start = out_.size();
    write_integer(value, out_);
    const int missing = width - static_cast<int>(out_.size() - start);
    if (missing > 0) out_.insert(start + (value < 0 ? 1 : 0), missing, '0');
  }

  // In the case of the pattern's own letters.
  void word(const TimePart& part, std::string_view text, std::size_t width = 0) {
    const std::size_t start = out_.size();
    for (const char c : text) {
      const char model = part.text[out_.size() == start || !is_letter(part.text[1]) ? 0 : 1];
      out_ += model == to_lower(model) ? to_lower(c) : to_upper(c);
    }
    if (!part.unpadded && text.size() < width) out_.append(width - text.size(), ' ');
  }

  void name(const TimePart& part, std::string_view whole) {
    word(part, whole.substr(0, part.width), part.translated ? 0 : part.width);
  }

  void write_word(const TimePart& part) {
    const bool dotted = part.text.ends_with('.');
    if (part.field > kExact && part.field != kHalfOfDay && part.field != kRomanMonth) require_date();
    switch (part.field) {
      case kEra:
        return word(part, civil_.year > 0 ? (dotted ? "A.D." : "AD") : (dotted ? "B.C." : "BC"));
      case kHalfOfDay:
        return word(part,
                    micros_ / kMicrosPerHour % 24 < 12 ? (dotted ? "A.M." : "AM") : (dotted ? "P.M." : "PM"));
      case kDayName:
        return name(part, kDayNames.at(days_since_sunday(date_)));
      case kMonthName:
        return name(part, kMonthNames.at(civil_.month - 1));
      case kRomanMonth: {
        if (civil_.month == 0 && civil_.year == 0) return;
        const int of_whole_years = civil_.year > 0 ? 12 : 1;
        const int month = civil_.month < 0 ? 13 + civil_.month : civil_.month;
        return word(part, roman_numeral(month == 0 ? of_whole_years : month, true), part.width);
      }
      case kZoneName:
        if (zone_ != nullptr) {
          const std::string abbreviation = zone_->abbreviation_at(utc_seconds_);
          out_ += part.text[0] == 't' ? lowercase(abbreviation) : abbreviation;
        }
        return;
      case kZoneOffset:
      case kZoneHour:
        out_ += offset_ < 0 ? '-' : '+';
        number(std::abs(offset_) / 3600, part.unpadded && part.field == kZoneOffset ? 0 : 2);
        if (part.field == kZoneHour || offset_ % 3600 == 0) return;
        out_ += ':';
        return number(std::abs(offset_) % 3600 / 60, 2);
      default:
        if (!part.is_field()) out_ += part.text;
    }
  }

  [[nodiscard]] std::int64_t shown_year(std::int64_t year) const {
    return is_interval_ ? year : std::abs(signed_year(year));
  }
  [[nodiscard]] std::int64_t year_day() const {
    return is_interval_ ? (12 * civil_.year + civil_.month) * kDaysPerMonth + civil_.day : day_of_year(date_);
  }

  void write_numeric_field(const TimePart& part) {
    constexpr std::array<std::int64_t, 7> kPowers = {1, 10, 100, 1000, 10'000, 100'000, 1'000'000};
    const auto padded = [&](std::int64_t value, bool wider = false) {
      number(value, part.unpadded ? 0 : part.width + static_cast<int>(wider));
    };
    const auto with_sign = [&](std::int64_t value) { padded(value, value < 0); };
    const std::int64_t hour = micros_ / kMicrosPerHour;
    if (part.field == kDayOfWeek || part.field == kIsoDayOfWeek || part.field == kZoneMinute) require_date();
    if (is_interval_ && (part.field >= kIsoYear || part.field == kJulianDay))
      throw unsupported(fmt::format("{} for an interval", part.text));
    switch (part.field) {
      case kZoneMinute:
        return number(std::abs(offset_) % 3600 / 60, 2);
      case kHour12:
        return padded(hour % 12 == 0 ? 12 : hour % 12, hour < 0);
      case kHour24:
        return with_sign(hour);
      case kMinute:
        return with_sign(micros_ / kMicrosPerMinute % 60);
      case kSecond:
        return with_sign(micros_ / kMicrosPerSecond % 60);
      case kSecondOfDay:
        return number(micros_ / kMicrosPerSecond, 0);
      case kCentury:
        if (is_interval_) return with_sign(civil_.year / 100);
        return with_sign(civil_.year > 0 ? (civil_.year + 99) / 100 : civil_.year / 100 - 1);
      case kQuarter:
        if (civil_.month != 0) number((civil_.month - 1) / 3 + 1, 0);
        return;
      case kJulianDay:
        return number(date_ + kJulianDayOfEpoch, 0);
      case kYear:
      case kIsoYear: {
        const std::int64_t year = shown_year(part.field == kYear ? civil_.year : iso_year(date_));
        return padded(part.width == 4 ? year : year % kPowers.at(part.width), year < 0 && part.width > 1);
      }
      case kYearWithComma:
        number(shown_year(civil_.year) / 1000, 0);
        out_ += ',';
        return number(shown_year(civil_.year) % 1000, 3);
      case kMonth:
        return with_sign(civil_.month);
      case kDay:
        return padded(civil_.day);
      case kDayOfYear:
        return padded(year_day());
      case kDayOfWeek:
        return padded(days_since_sunday(date_) + 1);
      case kWeekOfYear:
        return padded((year_day() - 1) / 7 + 1);
      case kWeekOfMonth:
        return padded((std::int64_t{civil_.day} - 1) / 7 + 1);
      case kIsoWeek:
        return padded(iso_week(date_));
      case kIsoDayOfYear:
        return padded(day_of_iso_year(date_));
      case kIsoDayOfWeek:
        return padded(days_since_monday(date_) + 1);
      default:  // Fractions of a second.
        return number(micros_ % kMicrosPerSecond / kPowers.at(6 - part.width), part.width);
    }
  }

  bool is_interval_ = false;
  const TimeZone* zone_ = nullptr;
  std::int64_t utc_seconds_ = 0;
  std::int32_t offset_ = 0;
  std::int64_t date_ = 0;
  CivilDate civil_;  // Of an interval too.
  std::int64_t micros_ = 0;
  std::string out_;
};

Value to_char(const Call& call) {
  const bool is_interval = call.type_of(0) == TypeId::kInterval;
  if (call.text(1).empty() ||
      (is_interval ? Interval::of(call[0]).infinite_sign() != 0 : !is_finite_timestamp(call.integer(0))))
    return {};
  const TimeZone* zone = call.type_of(0) == TypeId::kTimestampTz ? &call.environment().time_zone : nullptr;
  TimeWriter writer = is_interval ? TimeWriter(Interval::of(call[0])) : TimeWriter(call.integer(0), zone);
  return with_pattern<TimePattern>(
      call, [&](const TimePattern& pattern) { return call.keep(writer.write(pattern)); });
}

}  // namespace

void add_time_to_text(FunctionTable& table) {
  for (const TypeId type : {TypeId::kTimestampTz, TypeId::kTimestamp, TypeId::kInterval})
    table.add("to_char", {type, TypeId::kText}, TypeId::kText, to_char).stable();
}

}  // namespace tideline::sql
