// Shuts removed nodes out. The shard's record lists their certificates, and each node hands that list to its
// own ports, and to its machine's member of etcd. What a machine has heard stays, even if etcd forgets it.
#pragma once

#include "node/admin/client.h"
#include "node/node.h"
#include "runtime/task.h"

namespace tideline::admin {

// Before the node starts: applies what the machine has heard. kDenied if that names the node itself.
[[nodiscard]] Result<> recall_revocations(const Config& config);
// Before etcd starts, which lets nobody in without its list.
[[nodiscard]] Result<> give_etcd_a_revocation_list(const Config& config);

// Calls `on_own` once the node's own certificate is revoked. It must then end, since it hears of no later
// record, and would help to elect by its old one if etcd went back to that.
[[nodiscard]] Task watch_revocations(Node& node, const Config& config,
                                     std::function<Credentials()> credentials,
                                     std::function<void(const Error&)> on_own);

}  // namespace tideline::admin
