// The steps of I10 that a candidate takes, around the decisions of shard/election.h.
#pragma once

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// Asks every member how it stands, which binds nobody. The answers include this node's own. It stops
// waiting for the silent ones once the rest make the course clear.
[[nodiscard]] std::vector<NodeReport> probe_members(Standing& standing, Links& links,
                                                    const ShardRecord& record, Mandate mandate,
                                                    Duration patience, const std::stop_token& stop,
                                                    const std::string& except = {});

// A claim that this node won the right to lead: its log holds every saved byte.
struct Victory {
  Turn turn;
  ShardRecord claim;
  bool alone = false;  // See starts_alone().
  bool predates_rollback = false;
  std::string predecessor;
  Losses losses;  // As an operator declared.
  bool accepts_loss = false;
  std::optional<WhichRepo> fenced;  // It leads only to archive its last log there; see sites/site_fence.h.
};

// Steps 1 to 3, and fetching the best log. `probed` is what `record` was judged by. `called_off` counts until
// the claim.
[[nodiscard]] Result<Victory> campaign(Storage& storage, Standing& standing, Links& links, Service& service,
                                       const ShardRecord& record, Reports probed, Mandate mandate,
                                       Losses losses, const std::stop_token& called_off);

}  // namespace tideline
