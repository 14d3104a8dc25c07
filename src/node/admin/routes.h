// What a node serves on its admin port. docs/monitoring.md describes it for users.
#pragma once

#include "node/admin/server.h"
#include "node/node.h"

namespace tideline::admin {

class AuditOutbox;

// Both must outlive the routes.
[[nodiscard]] Routes routes_for(Node& node, AuditOutbox& outbox);

[[nodiscard]] Json json_of(const NodeStatus& status);
[[nodiscard]] Json json_of(const Rejoin& rejoin);
[[nodiscard]] Json json_of(const RewindSummary& summary);
[[nodiscard]] Json json_of(const RollbackSummary& summary);
[[nodiscard]] Json json_of(const History& history);
[[nodiscard]] Json json_of(const Member& member);
[[nodiscard]] Json json_of(const repo::Losses& losses);
[[nodiscard]] repo::Losses losses_in(const Json& json);
[[nodiscard]] Json json_of(const repo::Coverage& coverage);
[[nodiscard]] repo::Coverage coverage_in(const Json& json);

// In Prometheus's text format.
[[nodiscard]] std::string metrics_of(const NodeStatus& status, const Holdups& holdups);

}  // namespace tideline::admin
