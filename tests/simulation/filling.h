// A shard that was restored on demand, and lacks pages for most of its run.
#pragma once

#include "simulation/faults.h"
#include "simulation/restores.h"

namespace tideline::simulation {

class Filling {
 public:
  // Gives the shard data that transfers do not touch, loses all its machines, and restores it.
  Filling(Shard& shard, Load& load, Faults& faults, Restores& restores);

  // A fault of the origin, or at a step of fetching.
  void inject_one();
  void wait_out() const;
  // With the shard well: checks those data, lets every member become whole, and takes the origin away.
  void finish();

 private:
  void restore_from(const std::string& backup);
  void use_stock(const std::stop_token& stop);
  void audit_stock(const Host& host) const;
  void spoil_an_object(Duration lasts);
  [[nodiscard]] Config origin_settings() const;
  [[nodiscard]] std::shared_ptr<repo::Repository> origin() const;

  Shard& shard_;
  Faults& faults_;
  std::map<std::uint64_t, std::uint64_t> turns_;  // The acknowledged changes of each row of the stock.
  std::map<const Machine*, Time> held_until_;     // Their fillers hardly get on.
  bool holds_ = true;
  Time calm_at_{};
  Task user_;
};

}  // namespace tideline::simulation
