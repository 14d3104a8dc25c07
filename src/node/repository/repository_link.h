#pragma once

#include "node/config/shard_settings.h"
#include "node/repository/tally_keeper.h"
#include "node/repository/whole_look.h"
#include "repo/store/repository.h"

namespace tideline {

// For a node's start. Beside an encrypted first, a second without a key must exist already.
[[nodiscard]] Result<> require_key_for_second(const Config& config, repo::Repository& second);

// The shard's repositories as this node reaches them. Thread-safe.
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
  // Null if it has no second one.
  [[nodiscard]] const std::shared_ptr<repo::Repository>& second() const { return second_; }
  [[nodiscard]] const std::shared_ptr<repo::Repository>& one(WhichRepo which) const {
    return which == WhichRepo::kFirst ? repository_ : second_;
  }
  [[nodiscard]] WholeLook& look(WhichRepo which) const {
    return which == WhichRepo::kFirst ? look_ : look_at_second_;
  }
  [[nodiscard]] TallyKeeper& tally_keeper() const { return *tally_keeper_; }
  // Fails while the first one hangs for this node, which should then leave its work to another.
  [[nodiscard]] Result<> require_no_hang() const;

 private:
  void use_reloaded() REQUIRES(reloading_);

  const Config& config_;
  std::unique_ptr<TallyKeeper> tally_keeper_;
  Mutex reloading_;  // Also held while the next two are set.
  std::shared_ptr<repo::Repository> repository_;
  std::shared_ptr<repo::Repository> second_;
  mutable WholeLook look_;
  mutable WholeLook look_at_second_;
  std::optional<Config> reloaded_ GUARDED_BY(reloading_);
};

// Requires a repository. Its errors are those of a WholeLook.
[[nodiscard]] Result<std::set<std::uint64_t>> read_all_notices(const RepositoryLink& link, std::uint64_t term,
                                                               const std::stop_token& stop);

}  // namespace tideline
