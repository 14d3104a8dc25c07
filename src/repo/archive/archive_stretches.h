#pragma once

#include "redo/bulk_replay.h"
#include "repo/archive/archive_index.h"

namespace tideline::repo {

// The log from `from` to the end of its chunk, or to `limit`. Both must be record boundaries.
[[nodiscard]] Result<BulkReplay::Stretch> find_stretch(Repository& repository, ArchiveIndex& archive,
                                                       Lsn from, Lsn limit, const std::stop_token& stop);

}  // namespace tideline::repo
