// What `promote` asks of a node, and hears from it.
#pragma once

#include <string>

#include "base/ids.h"
#include "runtime/clock.h"

namespace tideline {

struct PromotionRequest {
  bool planned = false;  // Refuses unless the old primary has stopped, and archived everything.
  // Goes on without archived log that the node is paused before, or cannot get.
  bool accept_data_loss = false;
  bool dry_run = false;
};

struct PromotionSummary {
  Lsn end;                           // Of the followed log that the shard goes on from.
  WallTime as_of;                    // It has every commit until then. Zero if that is unknown.
  bool lacks_nothing = false;        // The old primary has said so.
  bool heeds_fence = false;          // No node of the old site runs 0.6.0.
  std::string unreachable;           // Why the repository was neither read nor fenced. Empty if it was.
  std::uint64_t given_up_bytes = 0;  // Of archived log.
};

}  // namespace tideline
