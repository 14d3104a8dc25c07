// to_date(), and to_timestamp() of a text.
#include <algorithm>
#include <charconv>

#include "sql/expr/functions/calendar.h"
#include "sql/expr/functions/time_pattern.h"

namespace tideline::sql {
namespace {

using enum TimeField;

// What the text gave. As in PostgreSQL, a zero counts as not given.
struct Given {
  std::int64_t& operator[](TimeField field) { return numbers.at(std::to_underlying(field)); }

  std::array<std::int64_t, std::to_underlying(kIsoDayOfWeek) + 1> numbers{};
  std::optional<bool> by_iso_weeks;
  bool on_12_hour_clock = false;
  int year_digits = 0;
  int fraction_digits = 0;
  int zone_sign = 0;
  std::string_view zone_name;
  std::optional<std::int32_t> named_offset;  // What the name stands for, unless the date says otherwise.
};

SqlError bad_format(std::string_view why) { return {sqlstate::kInvalidDatetimeFormat, "{}", why}; }

class TimeReader {
 public:
  TimeReader(std::string_view text, const TimeZone& zone) : rest_(text), zone_(zone) {}

  Given read(std::span<const TimePart> parts, Overseer& overseer) {
    for (std::size_t i = 0; i < parts.size() && !rest_.empty(); ++i) {
      if (rest_.size() > kKiB) overseer.check_interrupts();
      const TimePart& part = parts[i];
      if (!exact_ && part.field != kExact && (part.is_field() || i == 0)) skip_spaces();
      if (!part.is_field()) {
        pass_over(part);
        continue;
      }
      // Only before another number does one end with its width.
      const bool is_last = i + 1 == parts.size();
      any_width_ = part.unpadded || part.ordinal != '\0' || is_last ||
                   !(parts[i + 1].is_number() || is_digit(parts[i + 1].text[0]));
      part_ = &part;
      choose_calendar(part.field);
      if (part.is_number()) {
        read_number(part);
      } else {
        read_word(part);
      }
      if (exact_) continue;
      spare_ = 0;
      skip_spaces();
    }
    return given_;
  }

 private:
  [[nodiscard]] SqlError invalid() const {
    return bad_format(
        fmt::format(R"(invalid value "{}" for "{}")", first_characters(rest_, 10), part_->text));
  }
  void skip(std::size_t characters) { rest_.remove_prefix(first_characters(rest_, characters).size()); }
  void skip_spaces() {
    for (; !rest_.empty() && is_space(rest_[0]); ++spare_) skip(1);
  }

  void pass_over(const TimePart& part) {
    if (exact_) return skip(1);
    if (part.field == kSeparator ? !rest_.empty() && is_separator(rest_[0]) : spare_ <= 0) return skip(1);
    --spare_;
  }

  void choose_calendar(TimeField field) {
    if (field < kYear && field != kMonthName && field != kRomanMonth) return;
    const bool iso = field >= kIsoYear;
    if (std::exchange(given_.by_iso_weeks, iso).value_or(iso) != iso)
      throw bad_format("invalid combination of date conventions")
          .with_hint("Do not mix Gregorian and ISO week dates.");
  }

  void set(TimeField field, std::int64_t value) {
    if (given_[field] != 0 && given_[field] != value)
      throw bad_format(fmt::format("conflicting values for \"{}\" field in formatting string", part_->text));
    given_[field] = value;
  }

  // From at most so many characters after any spaces. With `all`, it must use them up.
  std::int64_t take_integer(std::size_t most, bool all) {
    std::string_view text = rest_;
    while (!text.empty() && is_space(text[0])) text.remove_prefix(1);
    text = text.substr(0, most);
    if (all && text.size() < most) throw invalid();
    const bool negative = take_sign(text);
    std::uint32_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error == std::errc::invalid_argument || (all && end != text.end())) throw invalid();
    if (error != std::errc() || value > std::uint32_t{INT32_MAX} + (negative ? 1 : 0))
      throw SqlError(sqlstate::kDatetimeOverflow, "value for \"{}\" in source string is out of range",
                     part_->text);
    rest_ = {end, rest_.end()};
    return negative ? -std::int64_t{value} : value;
  }
  std::int64_t take_integer() { return take_integer(any_width_ ? rest_.size() : part_->width, !any_width_); }

  bool take_word(std::string_view word) {
    if (!std::ranges::equal(rest_.substr(0, word.size()), word, {}, to_lower, to_lower)) return false;
    rest_.remove_prefix(word.size());
    return true;
  }
  // Its place among the names.
  std::int64_t take_name(std::span<const std::string_view> names,
                         std::size_t letters = std::string_view::npos) {
    const auto found = std::ranges::find_if(
        names, [&](std::string_view name) { return take_word(name.substr(0, letters)); });
    if (found == names.end()) throw invalid();
    return found - names.begin();
  }

  [[nodiscard]] std::optional<std::int32_t> offset_named(std::string_view name) const {
    // A fixed zone, such as UTC+3, has no history, but has an abbreviation.
    if (lowercase(zone_.abbreviation_at(0)) == lowercase(name)) return zone_.offset_at(0);
    return zone_.abbreviation_offset(name, 0, TimeZone::Reading::kUtc);
  }

  bool take_zone_name() {
    constexpr std::size_t kLongest = 10;
    const std::string_view start = rest_.substr(0, kLongest);
    for (std::size_t size = std::ranges::find_if_not(start, is_letter) - start.begin(); size > 0; --size) {
      const std::optional<std::int32_t> offset = offset_named(start.substr(0, size));
      if (!offset) continue;
      // The name of a zone such as UTC+3 means just that.
      given_.zone_name =
          zone_.name().contains('/') || offset != zone_.offset_at(0) ? start.substr(0, size) : "";
      given_.named_offset = offset;
      given_.zone_sign = 0;
      skip(size);
      return true;
    }
    if (!start.empty() && is_letter(start[0])) throw invalid();
    return false;
  }

  void read_offset(bool with_minutes) {
    // A minus may have been taken for a separator.
    given_.zone_sign = spare_ > 0 && *(rest_.data() - 1) == '-' ? -1 : 1;
    if (!rest_.empty() && std::string_view("+- ").contains(rest_[0])) {
      given_.zone_sign = rest_[0] == '-' ? -1 : 1;
      skip(1);
    }
    set(kZoneHour, take_integer());
    if (with_minutes && take_word(":")) set(kZoneMinute, take_integer());
  }

  void read_word(const TimePart& part) {
    using Pair = std::array<std::string_view, 2>;
    const bool dotted = part.text.ends_with('.');
    switch (part.field) {
      case kEra:
        return set(kEra, take_name(dotted ? Pair{"a.d.", "b.c."} : Pair{"ad", "bc"}));
      case kHalfOfDay:
        given_.on_12_hour_clock = true;
        return set(kHalfOfDay, take_name(dotted ? Pair{"a.m.", "p.m."} : Pair{"am", "pm"}));
      case kDayName:
        set(kDayOfWeek, take_name(kDayNames, part.width));
        ++given_[kDayOfWeek];
        return;
      case kMonthName:
        return set(kMonth, take_name(kMonthNames, part.width) + 1);
      case kRomanMonth:
        for (int month = 12; month > 0; --month) {
          if (take_word(roman_numeral(month, true))) return set(kMonth, month);
        }
        throw invalid();
      case kExact:
        exact_ = true;
        return;
      default:
        if (part.field != kZoneName || !take_zone_name()) read_offset(part.field != kZoneHour);
    }
  }

  void read_year_with_comma() {
    const std::int64_t thousands = take_integer(rest_.size(), false);
    if (!take_word(",")) throw invalid();
    set(kYear, 1000 * thousands + take_integer(3, false));
    given_.year_digits = 4;
  }

  void read_year(const TimePart& part, std::int64_t year, std::size_t digits) {
    set(kYear, year);
    given_.year_digits = part.width;
    if (part.width == 4 || digits >= 4) return;
    // The nearest to 2020.
    if (year >= 70 && year < 100) {
      given_[kYear] += 1900;
    } else {
      given_[kYear] += year < 520 ? 2000 : 1000;
    }
  }

  void read_number(const TimePart& part) {
    if (part.field == kYearWithComma) {
      read_year_with_comma();
    } else {
      const std::size_t before = rest_.size();
      const std::int64_t value = take_integer();
      store(part, value, before - rest_.size());
    }
    if (part.ordinal != '\0' && part.field != kZoneMinute) skip(2);
  }

  void store(const TimePart& part, std::int64_t value, std::size_t digits) {
    const auto set_fraction = [&](TimeField field, std::size_t places) {
      set(field, value);
      for (; digits < places; ++digits) given_[field] *= 10;
    };
    switch (part.field) {
      case kYear:
      case kIsoYear:
        return read_year(part, value, digits);
      case kHour12:
        given_.on_12_hour_clock = true;
        return set(kHour24, value);
      case kMillisecond:
        return set_fraction(kMillisecond, 3);
      case kFraction:
        given_.fraction_digits = part.width;
        [[fallthrough]];
      case kMicrosecond:
        return set_fraction(kMicrosecond, 6);
      case kIsoDayOfWeek:
        set(kDayOfWeek, value);
        given_[kDayOfWeek] = value >= 7 ? 1 : value + 1;
        return;
      case kZoneMinute:
        if (given_.zone_sign == 0) given_.zone_sign = 1;
        return set(kZoneMinute, value);
      case kQuarter:
        return;
      default:
        return set(part.field, value);
    }
  }

  std::string_view rest_;
  const TimeZone& zone_;
  Given given_;
  const TimePart* part_ = nullptr;
  bool exact_ = false;
  bool any_width_ = false;
  std::int64_t spare_ = 0;  // Spaces that were skipped, less the pattern's characters that matched nothing.
};

SqlError out_of_range(std::string_view text) {
  return {sqlstate::kDatetimeOverflow, "date/time field value out of range: \"{}\"", text};
}

std::optional<std::int64_t> year_of(Given& given) {
  const std::int64_t sign = given[kEra] != 0 ? -1 : 1;
  const std::int64_t century = sign * given[kCentury];
  const std::int64_t year = given[kYear];
  if (year != 0 && (century == 0 || given.year_digits > 2)) return sign * year + (sign * year < 0 ? 1 : 0);
  if (century == 0) return std::nullopt;
  if (year == 0) return 100 * (century > 0 ? century - 1 : century) + 1;
  if (year % 100 == 0) return 100 * century + (century < 0 ? 1 : 0);
  return century > 0 ? 100 * (century - 1) + year % 100 : 100 * (century + 1) - year % 100 + 1;
}

std::int64_t date_of(Given& given, std::string_view text) {
  const std::optional<std::int64_t> year = year_of(given);
  if (!std::in_range<std::int32_t>(year.value_or(0))) throw out_of_range(text);
  CivilDate date{year.value_or(0), 1, 1};
  bool is_whole = false;
  const auto take_date = [&](std::int64_t day) { date = CivilDate::of(day), is_whole = true; };
  if (given[kJulianDay] != 0) take_date(given[kJulianDay] - kJulianDayOfEpoch);
  if (given[kIsoWeek] != 0) {
    const std::int64_t weekday = given[kDayOfWeek];
    take_date(start_of_iso_year(date.year) + 7 * (given[kIsoWeek] - 1) +
              (weekday > 1 ? weekday - 2 : 6 * static_cast<int>(weekday != 0)));
  }
  if (given[kWeekOfYear] != 0) given[kDayOfYear] = 7 * given[kWeekOfYear] - 6;
  if (given[kWeekOfMonth] != 0) given[kDay] = 7 * given[kWeekOfMonth] - 6;
  std::int64_t month = given[kMonth] != 0 ? given[kMonth] : date.month;
  std::int64_t day = given[kDay] != 0 ? given[kDay] : date.day;
  is_whole = is_whole || (year && given[kMonth] != 0 && given[kDay] != 0);
  if (const std::int64_t nth = given[kDayOfYear] + given[kIsoDayOfYear];
      nth != 0 && (month <= 1 || day <= 1)) {
    if (date.year == 0 && given[kEra] == 0)
      throw bad_format("cannot calculate day of year without year information");
    if (given[kIsoDayOfYear] != 0) return start_of_iso_year(date.year) + nth - 1;
    CivilDate found = CivilDate::of(CivilDate{date.year, 1, 1}.to_date() + nth - 1);
    if (nth < 0) found = {date.year, 1, 0};
    if (found.year != date.year) found.month = 13;
    if (month <= 1) month = found.month;
    if (day <= 1)
      day = found.month == 13 ? nth - day_of_year(CivilDate{date.year, 12, 31}.to_date()) : found.day;
    is_whole = is_whole || year;
  }
  if (month < 1 || month > 12 || day < 1 || day > 31) throw out_of_range(text);
  date = {date.year, static_cast<int>(month), 1};
  if (is_whole && day > date.days_in_month()) throw out_of_range(text);
  return date.to_date() + day - 1;
}

void settle_hour(Given& given) {
  std::int64_t& hour = given[kHour24];
  if (hour == 0) hour = given[kSecondOfDay] / 3600;
  if (!given.on_12_hour_clock) return;
  if (hour < 1 || hour > 12)
    throw bad_format(fmt::format("hour \"{}\" is invalid for the 12-hour clock", hour));
  hour = hour % 12 + 12 * given[kHalfOfDay];
}

std::int64_t time_of_day(Given& given, std::string_view text) {
  const auto either = [&](TimeField field, std::int64_t otherwise) {
    return given[field] != 0 ? given[field] : otherwise;
  };
  const std::int64_t seconds = given[kSecondOfDay];
  const std::int64_t hour = given[kHour24];
  const std::int64_t minute = either(kMinute, seconds % 3600 / 60);
  const std::int64_t second = either(kSecond, seconds % 60);
  const std::int64_t micros = 1000 * given[kMillisecond] + given[kMicrosecond];
  if (std::min({hour, minute, second, micros}) < 0 || hour >= 24 || std::max(minute, second) >= 60 ||
      micros >= kMicrosPerSecond)
    throw out_of_range(text);
  return hour * kMicrosPerHour + minute * kMicrosPerMinute + second * kMicrosPerSecond + micros;
}

Value read_time(const Call& call) {
  constexpr std::int64_t kMostZoneHours = 15;
  const TimeZone& zone = call.environment().time_zone;
  Given given = with_pattern<TimePattern>(call, [&](const TimePattern& pattern) {
    return TimeReader(call.text(0), zone).read(pattern.parts, call.environment());
  });
  settle_hour(given);
  const std::int64_t day = date_of(given, call.text(0));
  const std::int64_t time = time_of_day(given, call.text(0));
  const std::int64_t hours = given[kZoneHour];
  const std::int64_t minutes = given[kZoneMinute];
  if (given.zone_sign != 0 && (std::min(hours, minutes) < 0 || hours > kMostZoneHours || minutes >= 60))
    throw SqlError(sqlstate::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
                   call.text(0));
  const std::int64_t date = checked_date(day);
  if (call.result_type() == TypeId::kDate) return Value::integer(date);

  const std::int64_t local = checked_timestamp(Int128{date} * kMicrosPerDay + time);
  const std::int64_t seconds = floor_divide(local, kMicrosPerSecond);
  std::int64_t offset = given.zone_sign * (3600 * hours + 60 * minutes);
  if (given.zone_sign == 0) {
    offset = given.named_offset.value_or(zone.offset_for_local(seconds));
    if (!given.zone_name.empty())
      offset = zone.abbreviation_offset(given.zone_name, seconds, TimeZone::Reading::kLocal).value_or(offset);
  }
  const std::int64_t instant = checked_timestamp(local - offset * kMicrosPerSecond);
  return Value::integer(
      given.fraction_digits == 0 ? instant : checked_timestamp(round_micros(instant, given.fraction_digits)));
}

}  // namespace

void add_text_to_time(FunctionTable& table) {
  table.add("to_date", {TypeId::kText, TypeId::kText}, TypeId::kDate, read_time).stable();
  table.add("to_timestamp", {TypeId::kText, TypeId::kText}, TypeId::kTimestampTz, read_time).stable();
}

}  // namespace tideline::sql
