// Acts for the rule of shard/rivals.h. In some, etcd forgets a rival. In the others there is none, and the
// shard must go on.
#pragma once

#include "simulation/predicaments.h"

namespace tideline::simulation {

class Rivals {
 public:
  Rivals(Shard& shard, Load& load, Faults& faults, Commands& commands, Predicaments& predicaments)
      : shard_(shard), load_(load), faults_(faults), commands_(commands), predicaments_(predicaments) {}

  // The shard must be healthy.
  void play_one();

 private:
  void wake_a_deposed_primary();
  void leave_the_standbys_behind();
  void fail_over_beside_far_standbys();
  void fail_over_with_two_candidates();

  void settle();
  void refuse_the_repository(Time until);
  void lose_with_a_member_of_etcd(Host& host);
  void await_successor(const Host& lost, Duration patience);
  void recover();
  std::vector<Host*> standbys() { return predicaments_.standbys(); }

  Shard& shard_;
  Load& load_;
  Faults& faults_;
  Commands& commands_;
  Predicaments& predicaments_;
  Time repository_returns_{};
};

}  // namespace tideline::simulation
