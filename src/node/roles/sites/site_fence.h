// What a shard does when it meets the fence of one that was promoted in its place (repo/archive/fence.h). It
// notes that in its record, and from then on no node leads or serves.
#pragma once

#include "node/parts/service.h"
#include "repo/archive/archiver.h"

namespace tideline {

// kDenied once the record has that note.
[[nodiscard]] Result<> require_unfenced(const ShardRecord& record);

// For a candidate. One that serves leaves the look to its presence, as its last primary did. kDenied if the
// shard was replaced. Gives a repository whose promotion still waits for this shard's last log.
[[nodiscard]] Result<std::optional<WhichRepo>> look_for_fence(Standing& standing, Links& links,
                                                              const ShardRecord& record);

// For a primary, on its role thread. It shuts its clients out, hands its log over if that is still wanted,
// and answers the fence. Returns when the turn has ended.
void stand_down(WhichRepo fenced, repo::Archiver& archiver, Storage& storage, Standing& standing,
                Links& links, Service& service, const Turn& turn);

}  // namespace tideline
