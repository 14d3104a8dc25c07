// Time decides when to try something, never whether it is safe.
#pragma once

#include <chrono>
#include <stop_token>
#include <string>

namespace tideline {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

inline constexpr Instant kNever = Instant::max();

inline Instant now() { return std::chrono::steady_clock::now(); }
inline WallTime wall_now() {
  return std::chrono::time_point_cast<std::chrono::microseconds>(std::chrono::system_clock::now());
}
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// "2027-01-04T21:00:00.500000Z"
[[nodiscard]] std::string format_time(WallTime time);

// False when a stop was requested.
bool sleep_for(Duration duration, const std::stop_token& stop = {});

}  // namespace tideline
