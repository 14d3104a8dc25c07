#pragma once

#include "simulation/restores.h"

namespace tideline::simulation {

// Restores a target on demand too, and compares that with the plain restore.
class TwinRestore {
 public:
  // Before the plain one's node has started.
  explicit TwinRestore(Host& plain);
  // Once it serves.
  void compare(Shard& shard, const repo::RestoreTarget& target, const std::string& what) const;

 private:
  Host& plain_;
  const std::vector<PageSource::Digest> pages_;
};

}  // namespace tideline::simulation
