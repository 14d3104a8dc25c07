#pragma once

#include "node/links.h"
#include "node/repairs.h"
#include "node/service.h"
#include "node/standing.h"
#include "node/storage.h"
#include "shard/role.h"

namespace tideline {

// Follows the turn's leader: repairs the data folder, streams, replays, and serves once that is safe.
// Returns when the turn ends or the leader is lost. A node that serves goes on serving after that.
[[nodiscard]] role::Parted follow(Storage& storage, Standing& standing, Links& links, Service& service,
                                  Repairs& repairs, const Turn& turn);

}  // namespace tideline
