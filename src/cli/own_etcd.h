// The etcd that a shard runs for itself, on the members named in `etcd_peers`.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "node/config/config.h"

namespace tideline::cli {

inline constexpr std::size_t kEtcdMembers = 3;  // In a shard with that many nodes; a smaller one has one.

// Runs the member `name`. It lets in only holders of a certificate, from its first moment and on both
// its ports.
[[nodiscard]] Result<std::vector<std::string>> etcd_command(const Config& config, const std::string& name,
                                                            const Path& data_dir, bool joins = false);
// Given the zone of each member: the one whose loss would stop etcd.
[[nodiscard]] std::optional<std::string> zone_with_majority(const std::vector<std::string>& zones);
[[nodiscard]] std::string etcd_peer_url(const Address& peer);
// Where a member with this peer address serves clients.
[[nodiscard]] std::string etcd_endpoint(Address peer);
// `etcd_peers` and `etcd_endpoints`, as KEY=VALUE.
[[nodiscard]] std::vector<std::string> etcd_settings(const std::map<std::string, Address>& peers);

// The new node `name` inherits the place of the node that it `replaces`, or else of another that `has_left`.
// Gives the settings that change, as KEY=VALUE: none if no place is free.
[[nodiscard]] Result<std::vector<std::string>> fill_place_in_etcd(
    const Config& config, const std::string& name, const Address& peer, const std::string& replaces,
    const std::function<bool(const std::string&)>& has_left);

}  // namespace tideline::cli
