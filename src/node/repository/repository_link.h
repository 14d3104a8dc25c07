#pragma once

#include "node/repository/tally_keeper.h"
#include "repo/store/repository.h"

namespace tideline {

// One repository as this node reaches it. Each duty in node/archiving is given the one that it works on.
// Thread-safe.
class RepositoryLink {
 public:
  explicit RepositoryLink(const Config& config) : config_(config) {}

  [[nodiscard]] Result<> open(const std::string& shard_id, RecordCache& records, Peers& peers);
  // New credentials, which may come before open().
  void reload(const Config& from_file);

  // Empty if the shard has none.
  [[nodiscard]] const std::string& url() const { return config_.repo; }
  // The rest is for those who know that open() has returned. This is null if the shard has none.
  [[nodiscard]] const std::shared_ptr<repo::Repository>& repository() const { return repository_; }
  [[nodiscard]] TallyKeeper& tally_keeper() const { return *tally_keeper_; }

 private:
  const Config& config_;
  std::unique_ptr<TallyKeeper> tally_keeper_;
  Mutex reloading_;  // Also held while repository_ is set.
  std::shared_ptr<repo::Repository> repository_;
  std::optional<repo::RepositoryOptions> reloaded_ GUARDED_BY(reloading_);
};

}  // namespace tideline
