// Turns a node's settings into the options of the folders that it wires together.
#include "node/node.h"

namespace tideline {

EtcdOptions etcd_options(const Config& config) {
  return {.endpoints = config.etcd_endpoints,
          .prefix = config.etcd_prefix,
          .tls = config.etcd_tls,
          .user = config.etcd_user,
          .password = config.etcd_password.value};
}

Result<PeerIdentity> peer_identity(const Config& config, const std::string& shard_id) {
  PeerIdentity identity{.shard_id = shard_id, .secret = config.peer_secret.value, .name = config.name};
  if (config.uses_tls()) identity.tls = TRY(TlsContext::load(config.tls));
  return identity;
}

}  // namespace tideline
