#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "shard/role.h"

namespace tideline {

// Follows the turn's leader: repairs the data folder, streams, replays, and serves once that is safe.
// Returns when the turn ends or the leader is lost. A node that serves goes on serving after that.
[[nodiscard]] role::Parted follow(Storage& storage, Standing& standing, Links& links, Service& service,
                                  Repairs& repairs, const Turn& turn);

}  // namespace tideline
