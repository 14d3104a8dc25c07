#include "node/config/settings.h"

#include <algorithm>

#include "tree/leaf_stub.h"

namespace tideline {

EtcdOptions etcd_options(const Config& config) {
  // A member on this machine is never lost together with the primary's, so it is asked first.
  std::vector<std::string> endpoints = config.etcd_endpoints;
  const std::string own_host = fmt::format("//{}:", config.peer_address.host);
  std::ranges::stable_partition(endpoints, [&](const std::string& url) { return url.contains(own_host); });
  return {.endpoints = std::move(endpoints),
          .prefix = config.etcd_prefix,
          .tls = config.etcd_tls,
          .loaded_tls = config.loaded_etcd_tls,
          .user = config.etcd_user,
          .password = config.etcd_password.value,
          .needs_agreement = config.etcd_peers.size() > 1};
}

Names etcd_hosts(const Config& config) {
  Names hosts;
  for (const auto& [name, address] : config.etcd_peers) hosts.push_back(name);
  return hosts;
}

Result<PeerIdentity> peer_identity(const Config& config, const std::string& shard_id) {
  PeerIdentity identity{.shard_id = shard_id, .secret = config.peer_secret.value, .name = config.name};
  if (config.uses_tls())
    identity.tls = config.loaded_tls ? config.loaded_tls : TRY(TlsContext::load(config.tls));
  return identity;
}

Address peer_route(const Config& config, const Member& member) {
  const auto route = config.peer_routes.find(member.name);
  return route == config.peer_routes.end() ? member.peer : route->second;
}

LogOptions log_options(const Config& config) {
  LogOptions options{.buffer_bytes = config.log_buffer, .limit_bytes = config.log_limit};
  if (config.log_segment != 0)
    options.smallest_segment_bytes = options.largest_segment_bytes = config.log_segment;
  return options;
}

PageOptions page_options(const Config& config) {
  PageOptions options{.cache_bytes = config.cache_size,
                      .redo_bytes = config.redo_distance,
                      .redo_time = config.redo_time,
                      .edit_bytes = config.edit_memory,
                      .stub_rules = config.leaf_stubs == "off" ? nullptr : &leaf_stub_rules(),
                      .checks_stubs = config.leaf_stubs == "checked"};
  // Otherwise the checkpointer alone could hold the log at its limit.
  if (config.log_limit != 0) options.redo_bytes = std::min(options.redo_bytes, config.log_limit / 4);
  return options;
}

}  // namespace tideline
