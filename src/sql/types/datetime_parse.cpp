// Reads dates and timestamps in the forms that PostgreSQL takes.
#include <algorithm>
#include <array>
#include <cmath>

#include "sql/types/datetime.h"
#include "sql/types/datetime_fields.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::array<std::string_view, 12> kMonths = {"january",   "february", "march",    "april",
                                                      "may",       "june",     "july",     "august",
                                                      "september", "october",  "november", "december"};
constexpr std::string_view kWeekdays =
    " sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat "
    "saturday ";

// From 1; 0 for another word.
int month_named(std::string_view word) {
  if (word == "sept") return 9;
  const auto* month = std::ranges::find_if(
      kMonths, [word](std::string_view name) { return word == name || word == name.substr(0, 3); });
  return month == kMonths.end() ? 0 : static_cast<int>(month - kMonths.begin()) + 1;
}

bool is_keyword(std::string_view word) {
  return word == "t" || word == "j" || word == "am" || word == "pm" || word == "bc" || word == "ad" ||
         month_named(word) != 0;
}

int small_number(std::string_view digits) {
  const std::int64_t value = take_number(digits).value_or(0);
  if (!fits<std::int32_t>(value)) throw DatetimeFault::kFieldRange;
  return static_cast<int>(value);
}

// "+5", "-0530" or "+05:30:15", as seconds east.
std::int32_t parse_offset(std::string_view text) {
  const bool negative = take_sign(text);
  const std::size_t length = text.size();
  std::array<std::int64_t, 3> parts = {take_number(text).value_or(0)};
  if (text.empty() && length > 2) parts = {parts[0] / 100, parts[0] % 100};
  for (std::size_t i = 1; i < parts.size() && text.starts_with(':'); ++i) {
    text.remove_prefix(1);
    parts[i] = take_number(text).value_or(0);
  }
  if (parts[0] > 15 || parts[1] > 59 || parts[2] > 59 || std::ranges::min(parts) < 0)
    throw DatetimeFault::kZoneRange;
  if (!text.empty()) throw DatetimeFault::kSyntax;
  return static_cast<std::int32_t>((parts[0] * 3600 + parts[1] * 60 + parts[2]) * (negative ? -1 : 1));
}

class DatetimeParser {
 public:
  explicit DatetimeParser(const FormatContext& context) : context_(context) {}

  void read(const std::vector<Field>& fields) {
    has_only_words_ = std::ranges::count(fields, FieldKind::kWord, &Field::kind) == std::ssize(fields);
    for (const Field& field : fields) {
      const bool time_expected = std::exchange(after_t_, false);
      if (time_expected && (field.kind == FieldKind::kWord || field.kind == FieldKind::kSigned))
        throw DatetimeFault::kSyntax;
      switch (field.kind) {
        case FieldKind::kDate:
          date_or_zone(field.text, time_expected);
          break;
        case FieldKind::kTime:
          set_clock(parse_clock(field.text));
          break;
        case FieldKind::kSigned:
          set_offset(parse_offset(field.text));
          break;
        case FieldKind::kNumber:
          number_field(field.text, time_expected);
          break;
        case FieldKind::kWord:
          word(field.text);
          break;
      }
    }
    if (after_t_) throw DatetimeFault::kSyntax;
    if (!infinity_) settle();
  }

  // A date may come first, and a zone last. Neither counts.
  void read_time_of_day(const std::vector<Field>& fields) {
    const bool is_now = fields.size() == 1 && fields[0].text == "now";
    const bool has_date = fields.size() > 1 && fields[0].kind == FieldKind::kDate &&
                          (fields[1].kind == FieldKind::kTime || fields.back().kind == FieldKind::kDate);
    if (!has_date && !is_now) set_date(0);
    read(fields);
    if (overflows_ || time_of_day_ > kMicrosPerDay) throw DatetimeFault::kFieldRange;
    if (!has(kClock) || (zone_ && !has_date)) throw DatetimeFault::kSyntax;
  }

  [[nodiscard]] std::int64_t result(TypeId type) const {
    if (type == TypeId::kTime) return time_of_day_;
    if (infinity_)
      return type == TypeId::kDate ? std::clamp(*infinity_, kDateMinusInfinity, kDateInfinity) : *infinity_;
    if (type == TypeId::kDate) return checked_date(date_.to_date());
    const Int128 local = Int128{date_.to_date()} * kMicrosPerDay + time_of_day_;
    if (type == TypeId::kTimestamp) return checked_timestamp(local);
    std::optional<std::int32_t> offset = offset_;
    if (!abbreviation_.empty())
      offset = context_.time_zone.abbreviation_offset(
          abbreviation_, date_.to_date() * kSecondsPerDay + time_of_day_ / kMicrosPerSecond,
          TimeZone::Reading::kLocal);
    return checked_timestamp(offset ? local - kMicrosPerSecond * *offset
                                    : to_instant(local, zone_.value_or(context_.time_zone)));
  }

 private:
  // What has been read; each may be given once.
  static constexpr unsigned kYear = 1, kMonth = 2, kDay = 4, kClock = 8, kZone = 16, kEra = 32, kHalfDay = 64,
                            kWeekday = 128;
  static constexpr unsigned kWholeDate = kYear | kMonth | kDay;

  void claim(unsigned parts) {
    if ((seen_ & parts) != 0) throw DatetimeFault::kSyntax;
    seen_ |= parts;
  }
  [[nodiscard]] bool has(unsigned parts) const { return (seen_ & parts) == parts; }

  void set_clock(const ClockFields& clock) {
    if (clock.hours > 24) throw DatetimeFault::kFieldRange;
    time_of_day_ =
        ((clock.hours * 60 + clock.minutes) * 60 + clock.seconds) * kMicrosPerSecond + clock.micros;
    if (time_of_day_ > kMicrosPerDay) throw DatetimeFault::kFieldRange;
    claim(kClock);
  }
  void set_offset(std::int32_t seconds_east) {
    claim(kZone);
    offset_ = seconds_east;
  }
  void set_year(int year, std::size_t digits) {
    claim(kYear);
    date_.year = year;
    short_year_ = digits <= 2;
  }
  void set_date(std::int64_t date) {
    claim(kWholeDate);
    date_ = CivilDate::of(date);
  }

  void date_or_zone(std::string_view text, bool time_expected) {
    if (!time_expected && !has(kMonth | kDay)) return date_parts(text);
    if (is_digit(text[0]) || time_expected) {  // 040506-08
      const std::size_t minus = text.find('-');
      if (minus == std::string_view::npos || has(kClock)) throw DatetimeFault::kSyntax;
      set_offset(parse_offset(text.substr(minus)));
      return run_together(text.substr(0, minus));
    }
    claim(kZone);
    zone_ = TimeZone::find(text);
    if (!zone_) throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", text);
  }

  void date_parts(std::string_view text) {
    std::array<std::string_view, 3> numbers;
    std::size_t count = 0;
    while (!text.empty()) {
      while (!text.empty() && !is_digit(text[0]) && !is_letter(text[0])) text.remove_prefix(1);
      if (text.empty()) throw DatetimeFault::kSyntax;
      const std::string_view part(text.begin(),
                                  std::ranges::find_if_not(text, is_digit(text[0]) ? is_digit : is_letter));
      text.remove_prefix(std::min(text.size(), part.size() + 1));
      if (is_digit(part[0]) && count < numbers.size()) {
        numbers[count++] = part;
      } else if (!month_word(part)) {
        throw DatetimeFault::kSyntax;
      }
    }
    for (std::size_t i = 0; i < count; ++i) date_number(numbers[i]);
    if ((seen_ & ~kZone) != kWholeDate) throw DatetimeFault::kSyntax;
  }

  void number_field(std::string_view text, bool time_expected) {
    const std::size_t point = text.find('.');
    const bool any_date = (seen_ & kWholeDate) != 0;
    if (time_expected) return run_together(text);
    if (point != std::string_view::npos) return any_date ? run_together(text) : date_parts(text);
    if (text.size() >= 6 && (!any_date || !has(kClock))) return run_together(text);
    date_number(text);
  }

  // YYYYMMDD, YYMMDD, HHMMSS or HHMM.
  void run_together(std::string_view text) {
    const std::string_view digits = text.substr(0, text.find('.'));
    const std::size_t size = digits.size();
    if (size == text.size() && !has(kWholeDate) && size >= 6) {
      constexpr std::size_t kMaxYearDigits = 9;  // More are out of range, unless something else is wrong too.
      set_year(size - 4 > kMaxYearDigits ? 0 : small_number(digits.substr(0, size - 4)), size - 4);
      claim(kMonth | kDay);
      date_.month = small_number(digits.substr(size - 4, 2));
      date_.day = small_number(digits.substr(size - 2));
      return;
    }
    if (size != 4 && size != 6) throw DatetimeFault::kSyntax;
    claim(kClock);
    overflows_ = small_number(digits.substr(2, 2)) > 59 || small_number(digits.substr(4)) > 60;
    time_of_day_ = small_number(digits.substr(0, 2)) * kMicrosPerHour +
                   small_number(digits.substr(2, 2)) * kMicrosPerMinute +
                   small_number(digits.substr(4)) * kMicrosPerSecond +
                   std::llrint(parse_fraction(text.substr(size)) * 1e6);
  }

  // A number whose meaning follows from what came before it.
  void date_number(std::string_view digits) {
    const int value = small_number(digits);
    const unsigned known = seen_ & kWholeDate;
    const bool long_number = digits.size() >= 3;
    if (known == kWholeDate) return run_together(digits);
    const DateField first = context_.first_in_date;
    if (known == kYear && digits.size() == 3 && value >= 1 && value <= 366) {
      claim(kMonth | kDay);
      day_of_year_ = value;
    } else if (known == (kMonth | kDay) || ((long_number || first == DateField::kYear) &&
                                            (known == 0 || (known == kMonth && month_is_word_)))) {
      set_year(value, digits.size());
    } else if (known == (kYear | kMonth) && month_is_word_ && long_number && short_year_) {
      claim(kDay);  // "8 January 1999": the 8 was no year after all.
      date_.day = static_cast<int>(std::exchange(date_.year, value));
      short_year_ = false;
    } else if ((known & kMonth) == 0 && (known != 0 || first != DateField::kDay)) {
      claim(kMonth);
      date_.month = value;
    } else {
      claim(kDay);
      date_.day = value;
    }
  }

  bool month_word(std::string_view text) {
    const int month = month_named(text);
    if (month == 0) return false;
    if ((seen_ & (kMonth | kDay)) == kMonth && !month_is_word_ && date_.month >= 1 && date_.month <= 31) {
      claim(kDay);  // "8 January": the 8 was no month after all.
      date_.day = date_.month;
    } else {
      claim(kMonth);
    }
    date_.month = month;
    month_is_word_ = true;
    return true;
  }

  bool special_word(std::string_view text) {
    if (text == "infinity" || text == "+infinity" || text == "-infinity") {
      claim(kWholeDate | kClock | kZone);
      infinity_ = text[0] == '-' ? kTimestampMinusInfinity : kTimestampInfinity;
    } else if (text == "epoch") {
      set_date(-kEpochSeconds / kSecondsPerDay);
      set_clock({});
      set_offset(0);
    } else if (text == "allballs") {
      set_clock({});
      set_offset(0);
    } else if (text == "now" || text == "today" || text == "tomorrow" || text == "yesterday") {
      const std::int64_t local = to_local(context_.present(), context_.time_zone);
      set_date(floor_divide(local, kMicrosPerDay) + static_cast<int>(text == "tomorrow") -
               static_cast<int>(text == "yesterday"));
      if (text != "now") return true;
      set_clock({.micros = floor_modulo(local, kMicrosPerDay)});
      set_offset(static_cast<std::int32_t>((local - context_.transaction_time) / kMicrosPerSecond));
    } else {
      return false;
    }
    return true;
  }

  void word(const std::string& text) {
    if (text == "t") {
      if (!has(kWholeDate)) throw DatetimeFault::kSyntax;
      after_t_ = true;
    } else if (text == "am" || text == "pm") {
      claim(kHalfDay);
      afternoon_ = text == "pm";
    } else if (text == "ad" || text == "bc") {
      claim(kEra);
      before_christ_ = text == "bc";
    } else if (text == "j" || text == "jd" || text == "julian" || text == "dst") {
      if (has_only_words_) throw DatetimeFault::kSyntax;
      throw unsupported(fmt::format("\"{}\" in a date", text));
    } else if (context_.time_zone.abbreviation_offset(text, 0, TimeZone::Reading::kUtc)) {
      claim(kZone);
      abbreviation_ = text;
    } else if (kWeekdays.contains(" " + text + " ")) {
      claim(kWeekday);
    } else if (!month_word(text) && !special_word(text) && text != "at" && text != "on") {
      zone_ = TimeZone::find(text);
      if (!zone_) throw DatetimeFault::kSyntax;
      claim(kZone);
    }
  }

  void settle() {
    if (has(kYear)) {
      if (short_year_ && !before_christ_) date_.year += date_.year < 70 ? 2000 : 1900;
      if (date_.year <= 0) throw DatetimeFault::kFieldRange;
      if (before_christ_) date_.year = 1 - date_.year;
    }
    if (day_of_year_ != 0) date_ = CivilDate::of(CivilDate{date_.year, 1, day_of_year_}.to_date());
    if (date_.month < 1 || date_.month > 12 || date_.day < 1 ||
        date_.day > (has(kWholeDate) ? date_.days_in_month() : 31)) {
      throw DatetimeFault::kFieldRange;
    }
    if (has(kHalfDay)) {
      if (time_of_day_ >= 13 * kMicrosPerHour) throw DatetimeFault::kFieldRange;
      time_of_day_ = time_of_day_ % (12 * kMicrosPerHour) + (afternoon_ ? 12 * kMicrosPerHour : 0);
    }
    if (!has(kWholeDate)) throw DatetimeFault::kSyntax;
  }

  const FormatContext& context_;
  unsigned seen_ = 0;
  CivilDate date_;
  int day_of_year_ = 0;
  std::int64_t time_of_day_ = 0;
  std::optional<std::int64_t> infinity_;
  std::optional<std::int32_t> offset_;
  std::optional<TimeZone> zone_;
  std::string abbreviation_;
  bool short_year_ = false;
  bool month_is_word_ = false;
  bool before_christ_ = false;
  bool afternoon_ = false;
  bool after_t_ = false;
  bool has_only_words_ = false;
  bool overflows_ = false;  // The minutes or seconds of HHMMSS. A timestamp carries them over.
};

// The number in two digits, or one too large for any field.
[[gnu::always_inline]] inline int pair_at(std::string_view text, std::size_t at) {
  return is_digit(text[at]) && is_digit(text[at + 1]) ? 10 * (text[at] - '0') + (text[at + 1] - '0') : 10'000;
}

// "+02" or "-05:30", as microseconds east.
std::optional<std::int64_t> parse_iso_offset(std::string_view text) {
  if (text == "Z") return 0;
  if ((text[0] != '+' && text[0] != '-') || (text.size() != 3 && (text.size() != 6 || text[3] != ':')))
    return std::nullopt;
  const int hours = pair_at(text, 1);
  const int minutes = text.size() == 6 ? pair_at(text, 4) : 0;
  if (hours > 15 || minutes > 59) return std::nullopt;
  return (hours * 60 + minutes) * (text[0] == '-' ? -kMicrosPerMinute : kMicrosPerMinute);
}

// "2024-03-31 01:30:00.25+02", as dumps and drivers write it. Anything unusual gives nothing.
std::optional<std::int64_t> parse_iso(TypeId type, std::string_view text, const TimeZone& zone) {
  constexpr std::size_t kDateLength = 10;
  constexpr std::size_t kTimestampLength = 19;
  if (type == TypeId::kTime || text.size() < kDateLength || text[4] != '-' || text[7] != '-')
    return std::nullopt;
  const CivilDate date{100 * pair_at(text, 0) + pair_at(text, 2), pair_at(text, 5), pair_at(text, 8)};
  if (date.year < 1 || date.year > 9999 || date.month < 1 || date.month > 12 || date.day < 1 ||
      (date.day > 28 && date.day > date.days_in_month()))
    return std::nullopt;
  if (type == TypeId::kDate) return text.size() == kDateLength ? std::optional(date.to_date()) : std::nullopt;

  if (text.size() < kTimestampLength || (text[10] != ' ' && text[10] != 'T') || text[13] != ':' ||
      text[16] != ':')
    return std::nullopt;
  const int hours = pair_at(text, 11);
  const int minutes = pair_at(text, 14);
  const int seconds = pair_at(text, 17);
  if (hours > 23 || minutes > 59 || seconds > 59) return std::nullopt;
  std::int64_t time =
      date.to_date() * kMicrosPerDay + ((hours * 60 + minutes) * 60 + seconds) * kMicrosPerSecond;
  text.remove_prefix(kTimestampLength);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    for (std::int64_t unit = kMicrosPerSecond / 10; unit > 0 && !text.empty() && is_digit(text[0]);
         unit /= 10) {
      time += (text[0] - '0') * unit;
      text.remove_prefix(1);
    }
  }
  if (text.empty()) return type == TypeId::kTimestamp ? time : checked_timestamp(to_instant(time, zone));
  const std::optional<std::int64_t> offset = parse_iso_offset(text);
  if (!offset) return std::nullopt;
  return type == TypeId::kTimestamp ? time : time - *offset;
}

}  // namespace

std::int64_t parse_datetime(TypeId type, std::string_view text, const FormatContext& context) {
  if (const std::optional<std::int64_t> usual = parse_iso(type, text, context.time_zone)) return *usual;
  DatetimeParser parser(context);
  try {
    const std::vector<Field> fields = split_fields(text, is_keyword);
    type == TypeId::kTime ? parser.read_time_of_day(fields) : parser.read(fields);
  } catch (DatetimeFault fault) {
    if (fault == DatetimeFault::kFieldRange) {
      throw SqlError(sqlstate::kDatetimeOverflow, "date/time field value out of range: \"{}\"", text)
          .with_hint(context.first_in_date == DateField::kDay
                         ? "Dates are read with the day first. If the month comes first, SET DateStyle = MDY."
                         : "If the day comes before the month, SET DateStyle = DMY.");
    }
    if (fault == DatetimeFault::kZoneRange) {
      throw SqlError(sqlstate::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
                     text);
    }
    throw SqlError(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"",
                   type == TypeId::kTimestampTz ? info_of(type).sql_name : info_of(type).name, text);
  }
  return parser.result(type);
}

}  // namespace tideline::sql
