#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "runtime/clock.h"

namespace tideline::sql {

// Timestamps count microseconds from 2000-01-01, which is this long after 1970-01-01.
inline constexpr std::int64_t kEpochSeconds = 946'684'800;
[[nodiscard]] inline std::int64_t timestamp_of(WallTime time) {
  return time.time_since_epoch().count() - kEpochSeconds * 1'000'000;
}

// A zone of the system's tz database, or a fixed offset. Cheap to copy; UTC by default.
class TimeZone {
 public:
  TimeZone() = default;
  // A zone's name in any case, or a POSIX offset such as "UTC+3" or "GMT-05:30" (positive is west).
  static std::optional<TimeZone> find(std::string_view name);
  // What SET TimeZone takes: the above, hours east, or "INTERVAL '05:30'". Throws 22023.
  static TimeZone from_setting(std::string_view text);
  static TimeZone fixed(std::int32_t seconds_east, std::string name = {});

  [[nodiscard]] std::string_view name() const;  // As SHOW gives it.
  // Seconds east of UTC at an instant, and at a time on the zone's clocks. Both are in seconds
  // from 2000-01-01. A skipped or repeated clock time resolves as in PostgreSQL.
  [[nodiscard]] std::int32_t offset_at(std::int64_t utc_seconds) const;
  [[nodiscard]] std::int32_t offset_for_local(std::int64_t local_seconds) const;
  enum class Reading : std::uint8_t { kUtc, kLocal };
  // The offset that "CET" or "pdt" stands for near a time: by this zone's own use at any time, else by
  // custom.
  [[nodiscard]] std::optional<std::int32_t> abbreviation_offset(std::string_view word, std::int64_t seconds,
                                                                Reading reading) const;
  [[nodiscard]] std::string abbreviation_at(std::int64_t utc_seconds) const;  // Such as "CEST".
  [[nodiscard]] std::set<std::string> abbreviations() const;  // All that it has used, in lower case.

 private:
  struct Rules;
  [[nodiscard]] std::optional<std::int32_t> own_offset(std::string_view abbreviation, std::int64_t seconds,
                                                       Reading reading) const;
  // What it last meant here before that time, or else first meant.
  [[nodiscard]] std::optional<std::int32_t> latest_own_offset(const std::string& abbreviation,
                                                              std::int64_t seconds) const;

  std::shared_ptr<const Rules> rules_;
};

}  // namespace tideline::sql
