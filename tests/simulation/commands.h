// An operator who gives any command at any time, but leaves those that accept a loss to disasters.h.
#pragma once

#include "simulation/restores.h"

namespace tideline::simulation {

class Commands {
 public:
  Commands(Shard& shard, Restores& restores);

  // Returns at once.
  void issue_one();
  // Waits for the commands under way, then resumes failover and lifts bars. False if it must be tried again.
  bool undo_restrictions();

  // As the runbook says. False if it must be tried again.
  bool resync_if_damaged(Host& host);

  // Null if it was refused.
  Host* add_member();
  Result<std::string> switchover(const std::string& to);

 private:
  struct Kind {
    std::string_view name;
    std::function<Result<>(Host& host)> run;
  };

  std::vector<Kind> kinds();
  Result<> remove_member(Host& host);

  Shard& shard_;
  Restores& restores_;
  std::vector<Kind> chosen_;
  std::size_t under_way_ = 0;
  std::size_t removals_ = 0;
  std::size_t additions_ = 0;
};

}  // namespace tideline::simulation
