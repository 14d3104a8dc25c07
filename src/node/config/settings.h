// Turns a node's settings into the options of the folders that it wires together.
#pragma once

#include <string>

#include "log/log.h"
#include "node/config/config.h"
#include "pages/pages.h"
#include "replication/peer.h"
#include "shard/record.h"

namespace tideline {

[[nodiscard]] EtcdOptions etcd_options(const Config& config);
// The members of the shard's own etcd, which go by the names of their machines' nodes.
[[nodiscard]] Names etcd_hosts(const Config& config);
// With it, a tool can read any node's pages and their digests through RemotePages.
[[nodiscard]] Result<PeerIdentity> peer_identity(const Config& config, const std::string& shard_id);
[[nodiscard]] Address peer_route(const Config& config, const Member& member);

[[nodiscard]] LogOptions log_options(const Config& config);
[[nodiscard]] PageOptions page_options(const Config& config);

}  // namespace tideline
