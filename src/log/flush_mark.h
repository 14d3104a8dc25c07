// What each flush leaves in its segments' headers once it is durable, and before it counts. A log that ends
// before such a mark was damaged, since a power cut tears only a flush that has none yet.
#pragma once

#include "log/history.h"
#include "runtime/file.h"

namespace tideline {

struct FlushMark {
  Timeline timeline;  // Of the record that ends there.
  Lsn durable;
  auto operator<=>(const FlushMark&) const = default;
};
static_assert(sizeof(FlushMark) == 24);

// The latest in the segment that holds `from` and in all later ones. Zero if they have none.
[[nodiscard]] Result<FlushMark> read_flush_mark(const Path& data_dir, Lsn from);

}  // namespace tideline
