#include "node/repository/repository_link.h"

#include "node/config/repo_settings.h"

namespace tideline {

Result<> RepositoryLink::open(const std::string& shard_id, RecordCache& records, Peers& peers) {
  tally_keeper_ = std::make_unique<TallyKeeper>(config_, records, peers);
  if (url().empty()) return {};
  repo::RepositoryOptions options = repository_options(config_, shard_id);
  options.all_read_frames = [&records] { return records.known().value_or(ShardRecord()).upgraded; };
  auto opened = TRY(repo::Repository::open(options, tally_keeper_->tally()));
  const MutexLock lock(reloading_);
  if (reloaded_) opened->reload(*reloaded_);
  repository_ = std::move(opened);
  return {};
}

void RepositoryLink::reload(const Config& from_file) {
  const MutexLock lock(reloading_);
  reloaded_ = repository_options(from_file);
  if (repository_) repository_->reload(*reloaded_);
}

}  // namespace tideline
