// The repository's path leads somewhere else for a while: to an old copy, or to the bare mount point.
#pragma once

#include "simulation/restores.h"

namespace tideline::simulation {

class Mounts {
 public:
  Mounts(Shard& shard, Load& load) : shard_(shard), load_(load) {}

  // For some of a healthy shard's nodes, or all, while log is written and backups are asked for.
  void mislead(const std::function<void()>& meanwhile);

 private:
  std::shared_ptr<simulated::Disk> make_decoy(bool empty);
  void check_archive();
  void check_backup(Host& host, const std::string& id);

  Shard& shard_;
  Load& load_;
  std::vector<std::shared_ptr<simulated::Disk>> decoys_;  // A call may still be under way on one.
};

}  // namespace tideline::simulation
