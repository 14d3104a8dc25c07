// A rewind without a primary: the pages come from a repository, as they were at the fork. For a node that
// follows an archive which has parted from its log, as when the old site returns.
#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// Whether its log and page versions tell every page that differs at the fork. Its log must be open.
[[nodiscard]] bool can_rewind_to(const Storage& storage, const History& history);

// On the role thread. With the instance closed, it lists the commits that it gives up, and leaves a sound
// folder whose log has that history. If it fails, it may be repeated.
[[nodiscard]] Result<> rewind_to_archive(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                                         const std::shared_ptr<repo::Repository>& followed,
                                         const History& history, const std::stop_token& stop);

}  // namespace tideline
