// The rollback of a running shard, on the node that is to lead after it. repair/README.md has the steps.
#pragma once

#include "node/parts/service.h"
#include "node/roles/rollback_request.h"

namespace tideline {

// From any thread. It returns once this node has the target's state and may lead. A stop request before the
// shard's record is changed leaves the shard as it was. After that, the nodes finish by themselves.
[[nodiscard]] Result<RollbackSummary> roll_back(Storage& storage, Standing& standing, Links& links,
                                                Service& service, Repairs& repairs,
                                                const RollbackRequest& request, const std::stop_token& stop);

// On any other member: kDiskFull if it could not take its pages back to `fork`.
[[nodiscard]] Result<> require_room_to_follow(Service& service, const Config& config, Lsn fork);

// On the role thread, before each turn: finishes a rollback that this node has staged, or drops it for good.
[[nodiscard]] Result<> settle_rollback(Storage& storage, Standing& standing, Links& links, Repairs& repairs);

}  // namespace tideline
