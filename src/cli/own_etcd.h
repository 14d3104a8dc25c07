// The etcd that a shard runs for itself, on the members named in `etcd_peers`.
#pragma once

#include <string>
#include <vector>

#include "node/config.h"

namespace tideline::cli {

inline constexpr std::size_t kEtcdMembers = 3;  // In a shard with that many nodes; a smaller one has one.

// Runs the member `name`. It lets in only holders of a certificate, from its first moment and on both
// its ports.
[[nodiscard]] Result<std::vector<std::string>> etcd_command(const Config& config, const std::string& name,
                                                            const Path& data_dir);
// Where a member with this peer address serves clients.
[[nodiscard]] std::string etcd_endpoint(Address peer);
// `etcd_peers` and `etcd_endpoints`, as KEY=VALUE.
[[nodiscard]] std::vector<std::string> etcd_settings(const std::map<std::string, Address>& peers);

// Gives the place of the member at `from` to one that will start, empty, at `to`. A member that still
// answers at `to` stays. It can be repeated until the new member has started.
[[nodiscard]] Result<> move_etcd_member(const Config& config, const Address& from, const Address& to);

}  // namespace tideline::cli
