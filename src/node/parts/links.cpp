#include "node/parts/links.h"

#include "node/config/repo_settings.h"
#include "node/config/settings.h"

namespace tideline {

Result<> Links::join(const std::string& shard_id, Incarnation incarnation) {
  PeerIdentity identity = TRY(peer_identity(config, shard_id));
  identity.incarnation = incarnation;
  peer_server = TRY(PeerServer::start(identity, config.peer_listen));
  peers = std::make_unique<Peers>(config, identity);
  others = std::make_unique<PeerWatch>(config, identity);
  tally_keeper = std::make_unique<TallyKeeper>(config, records, *peers);
  if (!config.repo.empty()) {
    auto opened = TRY(repo::Repository::open(repository_options(config, shard_id), tally_keeper->tally()));
    const std::scoped_lock lock(reloading_);
    if (reloaded_) opened->reload(*reloaded_);
    repository = std::move(opened);
  }
  records.start_copying();
  joined = true;
  return {};
}

void Links::reload_repository(const Config& from_file) {
  const std::scoped_lock lock(reloading_);
  reloaded_ = repository_options(from_file);
  if (repository) repository->reload(*reloaded_);
}

}  // namespace tideline
