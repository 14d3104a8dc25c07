// The repository's note of each accepted loss. The leap of sequences is archived only later, and the next
// loss may take it together with etcd and every node that knew of it. That one would then leap to the same
// numbers.
#pragma once

#include "node/parts/links.h"
#include "shard/losses.h"

namespace tideline {

// The timeline of the newest. It is zero if there is none, or if the repository is given up.
[[nodiscard]] Result<Timeline> last_noted_loss(Links& links, const Losses& losses,
                                               const std::stop_token& stop);

// Adds the loss that begins with `claim.claimed`, which must be later than `last_noted`, and notes it.
void record_loss(Links& links, ShardRecord& claim, Timeline last_noted, const Losses& losses,
                 const std::stop_token& stop);

}  // namespace tideline
