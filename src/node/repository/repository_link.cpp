#include "node/repository/repository_link.h"

#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "node/repository/last_place.h"
#include "repo/store/notices.h"
#include "repo/upkeep/mirror.h"

namespace tideline {

Result<> require_key_for_second(const Config& config, repo::Repository& second) {
  constexpr Duration kPatience = 5s;
  Result<> allowed = repo::require_key_for_new_second(!config.repo_key.value.empty(), second.is_encrypted());
  // One that this node has known may only be unmounted.
  if (allowed || LastPlace(config).get().url == second.url() ||
      TallyFile::read(config.data_dir).value_or(TallyFile()).count_of_second(second.url()) != 0)
    return {};
  const Result<> found = second.connect(TimeLimit(kPatience, {}).token());
  return !found && found.error().code == ErrorCode::kNotFound ? allowed : Result<>();
}

Result<> RepositoryLink::open(const std::string& shard_id, RecordCache& records, Peers& peers) {
  tally_keeper_ = std::make_unique<TallyKeeper>(config_, shard_id, records, peers);
  if (url().empty()) return {};
  auto opened = TRY(repo::Repository::open(repository_options(config_, shard_id), tally_keeper_->tally()));
  std::shared_ptr<repo::Repository> second;
  if (!config_.second_repo.empty())
    second = TRY(repo::Repository::open(repository_options(config_.for_second(), shard_id),
                                        tally_keeper_->tally_of_second()));
  if (second) {
    second->make_second_to(*opened, [first = url()](repo::Repository& self, const std::stop_token& stop) {
      return repo::require_paired(self, first, stop);
    });
  }
  const MutexLock lock(reloading_);
  repository_ = std::move(opened);
  second_ = std::move(second);
  if (reloaded_) use_reloaded();
  return {};
}

Result<> RepositoryLink::require_no_hang() const {
  if (!repository_ || !repository_->store().hangs()) return {};
  return fail(ErrorCode::kUnavailable, "{} does not answer on {}", url(), config_.name);
}

void RepositoryLink::reload(const Config& from_file) {
  const MutexLock lock(reloading_);
  reloaded_ = from_file;
  use_reloaded();
}

// The file may already have the two in each other's places, for the next start.
void RepositoryLink::use_reloaded() {
  const bool swapped =
      !config_.repo.empty() && reloaded_->second_repo == config_.repo && reloaded_->repo != config_.repo;
  const Config other = reloaded_->for_second();
  if (repository_) repository_->reload(repository_options(swapped ? other : *reloaded_));
  const Config& of_second = swapped ? *reloaded_ : other;
  if (second_ && of_second.repo == second_->url()) second_->reload(repository_options(of_second));
}

Result<std::set<std::uint64_t>> read_all_notices(const RepositoryLink& link, std::uint64_t term,
                                                 const std::stop_token& stop) {
  std::set<std::uint64_t> notices;
  TRY(link.look(WhichRepo::kFirst).take(*link.repository(), stop, [&]() -> Result<> {
    notices = TRY(repo::read_notices(*link.repository(), term, stop));
    return {};
  }));
  return notices;
}

}  // namespace tideline
