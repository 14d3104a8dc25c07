// A kept file that was away during a rollback comes back with positions that were used again. Internal to the
// log.
#pragma once

#include "log/history.h"
#include "runtime/file.h"

namespace tideline {

// Where kept files overlap, takes from each the positions at which it holds another history than this one.
// Their names can then decide which file counts. It opens no file unless some overlap.
[[nodiscard]] Result<> cut_abandoned_files(const Path& log_folder, const History& history);

}  // namespace tideline
