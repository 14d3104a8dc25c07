#pragma once

#include "base/ids.h"
#include "runtime/file.h"

namespace tideline {

// Reads those of the segments that hold this log again, as an open log does so only once. The caller holds
// it.
[[nodiscard]] Result<bool> has_intact_headers(const Path& data_dir, Lsn from, Lsn to);

}  // namespace tideline
