// Backups, and the second promise.
#pragma once

#include "repo/restore/restore.h"
#include "simulation/load.h"
#include "simulation/turnover.h"

namespace tideline::simulation {

// For a new shard of that name. It stays down until that is founded.
Host& add_lone_host(Shard& shard, const std::string& name);
void found_lone_shard(Host& host);
// Into the folder of a host that is down, from the repository of `source`. Gives the target's position.
Lsn restore_on_demand(Host& host, const Config& source, const repo::RestoreTarget& target, bool read_only);

// Gives the one node of a new shard with that name, once it serves.
Host& restore_into_a_shard(Shard& shard, const std::string& name, const repo::RestoreTarget& target,
                           const std::string& what, const std::function<void()>& meanwhile = {});

class Restores {
 public:
  Restores(Shard& shard, Load& load);

  Result<> start_backup(Host& host);
  // Gives its id once it is complete.
  std::string back_up(Host& host, bool incremental = false);
  Result<> expire(std::size_t keep);
  Result<> make_restore_point();
  void restore_beside_expiry();
  Reach restore_the_end() { return restore({}, "the archive's end"); }

  // Once the writers have stopped and the shard is well.
  void check();

 private:
  struct Point {
    std::string name;
    Lsn position;
    Reach saved_before;
    TransferId first_after;
  };

  void check_incrementals(const repo::Overview& overview);
  // Starts a shard of one node from it.
  Reach restore(const repo::RestoreTarget& target, const std::string& what,
                const std::function<void()>& meanwhile = {});

  Shard& shard_;
  Load& load_;
  const Lsn has_tables_;
  std::vector<Point> points_;
  std::optional<Client::Rows>
      last_rows_;  // Of the turnover's tables on the shard, once that has been played.
  std::size_t numbers_ = 0;
};

}  // namespace tideline::simulation
