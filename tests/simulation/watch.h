// Holds what nodes say about themselves against the promises.
#pragma once

#include "simulation/shard.h"

namespace tideline::simulation {

// Ends the run unless `members`, which must all serve, hold the pages of `primary`.
void require_same_pages(const ShardRecord& record, const std::vector<Host*>& members, const Host& primary);

class Watch {
 public:
  explicit Watch(Shard& shard) : shard_(shard) {}

  void note(const Host& host, const NodeStatus& status);
  void hear(const Host& host, std::string_view event, std::string_view message);
  // Every member must serve.
  void check_pages();

 private:
  struct Absence {
    std::uint64_t starts;
    Lsn has_at_most;
  };

  // What a primary called saved, and the recorded sync standbys that have yet to be seen without it.
  struct Claim {
    Lsn saved;
    Time made;
    std::map<const Host*, std::uint64_t> starts;
  };

  void check_second_copy(const Host& host, const NodeStatus& status);
  void note_absences(Lsn saved);
  void check_deletion(const Host& by, const NodeStatus& status);

  Shard& shard_;
  Lsn archived_;
  std::deque<Claim> claims_;
  std::map<const Host*, Absence> absences_;
};

}  // namespace tideline::simulation
