#include "node/parts/links.h"

#include "node/config/settings.h"

namespace tideline {

Result<> Links::join(const std::string& shard_id, Incarnation incarnation) {
  PeerIdentity identity = TRY(peer_identity(config, shard_id));
  identity.incarnation = incarnation;
  peer_server = TRY(PeerServer::start(identity, config.peer_listen));
  peers = std::make_unique<Peers>(config, identity);
  others = std::make_unique<PeerWatch>(config, identity);
  TRY(repo.open(shard_id, records, *peers));
  records.start_copying();
  joined = true;
  return {};
}

Result<> Links::await_own_report() const {
  constexpr Duration kPatience = 30s;
  if (report_is_whole.wait_until(now() + kPatience)) return {};
  return fail(ErrorCode::kUnavailable, "{} is still opening its log, and does not answer for it yet; retry",
              config.name);
}

}  // namespace tideline
