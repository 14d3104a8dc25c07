// What a flush can leave in its segment's header: how far the log was durable when it began. A log that ends
// before such a mark was damaged, since a power cut tears only the flush that is under way.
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
