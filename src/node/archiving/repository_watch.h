#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "node/repository/last_place.h"
#include "repo/upkeep/inspection.h"
#include "runtime/task.h"

namespace tideline {

// The primary looks for what the repository has lost. Every node puts lost log back while it has it.
// A standby also tries whether it could archive.
class RepositoryWatch {
 public:
  // At the default interval, that passes over a week's archive at peak in four hours.
  static constexpr std::int64_t kListingsForEachLook = 24;
  [[nodiscard]] static Duration gap_between_looks(const Config& config);

  explicit RepositoryWatch(Storage& storage, Standing& standing, Links& links, RepositoryLink& link);

  void reload(const Config& config);
  void describe(NodeStatus& status) const;
  void forget_place() { last_place_.forget(); }

 private:
  [[nodiscard]] repo::RepositoryOptions options() const;
  void watch(const std::stop_token& stop);
  Result<> inspect(repo::Inspector& inspector, const std::stop_token& stop);
  Result<> refill(repo::Repository& repository, Lsn from, const std::stop_token& stop);

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  RepositoryLink& link_;
  LastPlace last_place_{config_};
  // Not the node's own, which keeps to the first repository that it meets, and so would refuse one begun
  // anew.
  std::shared_ptr<repo::Repository> repository_;
  Lsn archived_at_last_look_;
  mutable Mutex mutex_;  // Guards the next four.
  repo::RepositoryOptions options_;
  std::optional<repo::Inspection> inspection_;
  std::string error_;
  bool lacks_second_ = false;
  Task task_;
};

}  // namespace tideline
