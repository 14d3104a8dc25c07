// Makes a shard that follows an ordinary one, led by this node. See README.md.
#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "node/roles/sites/promotion_request.h"

namespace tideline {

// For any thread but the role thread. Returns once the node is the recorded primary.
[[nodiscard]] Result<PromotionSummary> promote(Standing& standing, Links& links,
                                               const PromotionRequest& request, const std::stop_token& stop);

}  // namespace tideline
