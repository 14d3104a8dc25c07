// The last act of some runs: an operator gives a command that accepts a loss. Nothing may be lost but what
// only those held that were declared lost.
#pragma once

#include "simulation/predicaments.h"

namespace tideline::simulation {

class Disasters {
 public:
  Disasters(Shard& shard, Load& load, Faults& faults, Restores& restores, Predicaments& predicaments)
      : shard_(shard), load_(load), faults_(faults), restores_(restores), predicaments_(predicaments) {}

  // The shard must be healthy. Nothing can follow it.
  void play_one();

 private:
  void lose_the_last_two();
  void lose_one_in_a_power_cut();
  void stop_for_a_rollback();

  // For a while, and in one of the ways that could pass for an empty archive.
  void hide_repository();
  Host* newest_copy_or(const std::vector<Host*>& survivors);
  void insist(std::string_view command, const std::function<Host*()>& choose,
              const std::function<Result<>(Node&)>& work);
  void check_survivors(const std::vector<Host*>& survivors, const Names& lost);

  Shard& shard_;
  Load& load_;
  Faults& faults_;
  Restores& restores_;
  Predicaments& predicaments_;
};

}  // namespace tideline::simulation
