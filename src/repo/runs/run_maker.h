#pragma once

#include "repo/archive/archiver.h"

namespace tideline::repo {

// Stores the runs of what an archiver stores, and merges them into ever longer ones. It never holds the
// archive up: what it has no memory for, it later reads back from there. A run that cannot be made is left
// out. `leftover` paces that reading, and the merges.
[[nodiscard]] std::shared_ptr<ArchiveFollower> start_making_runs(
    std::shared_ptr<Repository> repository, History history, const ArchiveOptions& options,
    std::shared_ptr<Leftover> leftover = nullptr);

}  // namespace tideline::repo
