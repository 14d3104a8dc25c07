// A rewind without a primary: the pages come from a repository, as they were at the fork. For a node that
// follows an archive which has parted from its log, as when the old site returns.
#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// On the role thread. With the instance closed, it lists the commits that it gives up, and leaves a sound
// folder whose log has that history. False if only filling the folder anew can do that. If it fails, it may
// be repeated.
[[nodiscard]] Result<bool> rewind_to_archive(Storage& storage, Standing& standing, Links& links,
                                             Repairs& repairs,
                                             const std::shared_ptr<repo::Repository>& followed,
                                             const History& history, const std::stop_token& stop);

// Before the log past `fork` is cut. Nothing here says whether the other site has read its numbers, so they
// are kept for this shard's next primary.
[[nodiscard]] Result<> keep_numbers_of_followed_log(Storage& storage, Lsn fork);

}  // namespace tideline
