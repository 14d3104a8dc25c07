#include "node/config/units.h"

#include <fmt/chrono.h>

#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <regex>
#include <span>

#include "base/bytes.h"

namespace tideline {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

constexpr std::array<Unit, 9> kSizeUnits{{{"B", 1},
                                          {"KiB", 0x1p10},
                                          {"MiB", 0x1p20},
                                          {"GiB", 0x1p30},
                                          {"TiB", 0x1p40},
                                          {"kB", 1e3},
                                          {"MB", 1e6},
                                          {"GB", 1e9},
                                          {"TB", 1e12}}};
constexpr std::size_t kBinarySizeUnits = 5;
constexpr std::array<Unit, 6> kTimeUnits{
    {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}}};

// Leaves room to add a clock reading without overflow.
constexpr double kLargestQuantity = 0x1p61;

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  if (text == "0") return 0;
  double number = 0;
  const auto parsed =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  if (parsed.ec != std::errc{} || !std::isfinite(number) || number < 0) return std::nullopt;
  text.remove_prefix(parsed.ptr - text.data());
  if (text.starts_with(' ')) text.remove_prefix(1);
  for (const Unit& unit : units) {
    if (text == unit.name && number * unit.factor <= kLargestQuantity) {
      return std::llround(number * unit.factor);
    }
  }
  return std::nullopt;
}

// In the largest unit that divides it.
std::string exact_quantity(std::uint64_t amount, std::span<const Unit> units) {
  if (amount == 0) return "0";
  const Unit* best = &units.front();
  for (const Unit& unit : units) {
    if (unit.factor > best->factor && amount % static_cast<std::uint64_t>(unit.factor) == 0) best = &unit;
  }
  return fmt::format("{}{}", amount / static_cast<std::uint64_t>(best->factor), best->name);
}

std::tm calendar_of(WallTime time) {
  return fmt::gmtime(std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count());
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  const auto bytes =
      parse_quantity(text.ends_with("/s") ? text.substr(0, text.size() - 2) : text, kSizeUnits);
  if (!bytes) {
    return fail(ErrorCode::kInvalid, "\"{}\" is not a size; write it with a unit, such as 512MiB or 8GiB",
                text);
  }
  return *bytes;
}

Result<Duration> parse_duration(std::string_view text) {
  const auto nanoseconds = parse_quantity(text, kTimeUnits);
  if (!nanoseconds) {
    return fail(ErrorCode::kInvalid,
                "\"{}\" is not a duration; write it with a unit, such as 500ms, 10s, 5min, 2h or 1d", text);
  }
  return Duration(*nanoseconds);
}

Result<WallTime> parse_time(std::string_view text) {
  namespace chrono = std::chrono;
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::kInvalid,
                "\"{}\" {}; write it like 2027-01-04T21:00:00Z or \"2027-01-04 23:00:00.5+02:00\"", text,
                why);
  };
  constexpr std::size_t kLongestTime = 64;
  const std::regex shape(
      R"((\d{4})-(\d\d)-(\d\d)[T ](\d\d):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)? ?(Z|UTC|([+-])(\d\d)(?::?(\d\d))?)?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (text.size() > kLongestTime || !std::regex_match(text.begin(), text.end(), parts, shape)) {
    return refuse("is not a time");
  }
  if (!parts[8].matched) return refuse("has no time zone");

  const auto number = [&](std::size_t index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  const auto date = chrono::year(number(1)) / number(2) / number(3);
  if (!date.ok() || number(4) > 23 || number(5) > 59 || number(6) > 59 || number(10) > 15 ||
      number(11) > 59) {
    return refuse("does not exist");
  }
  const auto offset = chrono::hours(number(10)) + chrono::minutes(number(11));
  const chrono::microseconds fraction(std::stoi((parts[7].str() + "000000").substr(0, 6)));
  return chrono::sys_days(date) + chrono::hours(number(4)) + chrono::minutes(number(5)) +
         chrono::seconds(number(6)) + fraction + (parts[9] == "-" ? offset : -offset);
}

std::string format_size(std::uint64_t bytes) {
  const auto size = static_cast<double>(bytes);
  std::size_t unit = 0;
  while (unit + 1 < kBinarySizeUnits && size >= kSizeUnits[unit + 1].factor) ++unit;
  const double amount = size / kSizeUnits[unit].factor;
  const bool whole = amount >= 100 || amount == std::floor(amount);
  return fmt::format("{:.{}f} {}", amount, whole ? 0 : 1, kSizeUnits[unit].name);
}

std::string format_duration(Duration duration) {
  const double seconds = to_seconds(duration);
  if (duration < 1s) return fmt::format("{:.0f} ms", seconds * 1000);
  if (duration < 1min)
    return fmt::format("{:.{}f} s", seconds, duration % 1s == 0s || duration >= 10s ? 0 : 1);
  const auto two_units = [](auto large, std::string_view large_unit, auto small,
                            std::string_view small_unit) {
    return small == 0 ? fmt::format("{} {}", large, large_unit)
                      : fmt::format("{} {} {:02} {}", large, large_unit, small, small_unit);
  };
  if (duration < 1h) return two_units(duration / 1min, "min", duration % 1min / 1s, "s");
  if (duration < 48h) return two_units(duration / 1h, "h", duration % 1h / 1min, "min");
  return two_units(duration / 24h, "d", duration % 24h / 1h, "h");
}

std::string exact_size(std::uint64_t bytes) { return exact_quantity(bytes, kSizeUnits); }
std::string exact_duration(Duration duration) { return exact_quantity(duration.count(), kTimeUnits); }

std::string format_time_briefly(WallTime time) { return fmt::format("{:%F %T}Z", calendar_of(time)); }

}  // namespace tideline
