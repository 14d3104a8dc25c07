// What each flush leaves in its segments' headers once it is durable. A log that ends before such a mark was
// damaged, since a power cut tears only a flush that has none yet.
#pragma once

#include <algorithm>

#include "log/history.h"
#include "runtime/clock.h"
#include "runtime/file.h"

namespace tideline {

struct FlushMark {
  Timeline timeline;  // Of the record that ends there.
  Lsn durable;
  auto operator<=>(const FlushMark&) const = default;
};
static_assert(sizeof(FlushMark) == 24);

// How long a late mark waits for a flush to carry it. One that goes alone may hold the next commit up.
[[nodiscard]] constexpr Duration longest_mark_delay(Duration mark_time) {
  return std::max<Duration>(1ms, 3 * mark_time);
}

// The latest in the segment that holds `from` and in all later ones. Zero if they have none.
[[nodiscard]] Result<FlushMark> read_flush_mark(const Path& data_dir, Lsn from);

}  // namespace tideline
