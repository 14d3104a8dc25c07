// Planned and forced changes of primary.
#pragma once

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "node/roles/drain.h"

namespace tideline {

// How long a primary and its successor wait for each other.
[[nodiscard]] Duration handover_patience(const Config& config);

// See Node::switchover(). One caller at a time.
[[nodiscard]] Result<std::string> hand_over(Storage& storage, Standing& standing, Links& links,
                                            Service& service, const std::string& to, const Drain& drain);

// Before a primary stops without a successor: lets commits finish, and archives them. Gives a position past
// which it acknowledges nothing, if every session has ended.
[[nodiscard]] std::optional<Lsn> wind_down(Storage& storage, Standing& standing, Links& links,
                                           Service& service);
// Once the role thread has ended: sets ShardRecord::stopped_at if this is the primary, and etcd answers soon.
void record_stop(Storage& storage, Standing& standing, Links& links, std::optional<Lsn> drained_at);

[[nodiscard]] Result<FailoverPlan> plan_forced_failover(Standing& standing, Links& links, const Names& lost);
// Accepts a loss only where the plan shows that one is possible.
[[nodiscard]] Result<> force_failover(Standing& standing, Links& links, const std::optional<Losses>& accepted,
                                      const Losses& lost);

// The error for an operation that needs the primary.
[[nodiscard]] Error not_primary(const Links& links);

}  // namespace tideline
