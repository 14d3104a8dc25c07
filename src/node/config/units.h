// Sizes, durations and times, as people write and read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/clock.h"

namespace tideline {

// "8GiB", "1.5 MB", "0". A trailing "/s" is allowed, for rates.
[[nodiscard]] Result<std::uint64_t> parse_size(std::string_view text);
// "200ms", "5min", "0". The units are us, ms, s, min, h and d.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);
// "2027-01-04 23:00:00.5+02:00" or "2027-01-04T21:00:00Z". The zone is required.
[[nodiscard]] Result<WallTime> parse_time(std::string_view text);

[[nodiscard]] std::string format_size(std::uint64_t bytes);    // "1.5 GiB"
[[nodiscard]] std::string format_duration(Duration duration);  // "340 ms", "2 h 05 min"
[[nodiscard]] std::string format_time_briefly(WallTime time);  // "2027-01-04 21:00:00Z"

// As the parsers take them, with nothing rounded: "1536MiB", "90min".
[[nodiscard]] std::string exact_size(std::uint64_t bytes);
[[nodiscard]] std::string exact_duration(Duration duration);

}  // namespace tideline
