// Corners that random faults seldom reach. Where one awaits writes, the shard has all that
// docs/failover.md says it needs.
#pragma once

#include "simulation/commands.h"
#include "simulation/faults.h"

namespace tideline::simulation {

class Predicaments {
 public:
  Predicaments(Shard& shard, Load& load, Faults& faults, Commands& commands, Restores& restores)
      : shard_(shard), load_(load), faults_(faults), commands_(commands), restores_(restores) {}

  // The shard must be healthy.
  void play_one();
  Host& leave_one_standby();
  void bring_all_back();
  // Gives what was saved before the call, once that is archived.
  Reach await_archive();
  void recover_etcd(const Losses& losses);
  std::vector<Host*> standbys();

 private:
  void lose_one_node();
  void outrun_replay();
  void lose_primary_beside_stall();
  void depose_unawares();
  void restart_one_of_the_last_two();
  void impersonate_the_last_standby();
  void lend_the_last_standbys_address();
  void resync_the_last_standby();
  void leave_a_standby_behind();
  void lose_etcd();
  void lose_etcd_and_hide_a_newcomer();
  void turn_etcd_back_behind_its_witnesses();
  void leave_the_sync_set_in_doubt();
  void fill_etcd();
  void strand_the_primary();
  void stall_a_successor();

  void lead_with_a_newcomer();
  void write_and_checkpoint(std::uint64_t bytes);
  void take_away(Host& host);
  void stall(Host& host);

  Shard& shard_;
  Load& load_;
  Faults& faults_;
  Commands& commands_;
  Restores& restores_;
  std::vector<Host*> away_;
};

}  // namespace tideline::simulation
