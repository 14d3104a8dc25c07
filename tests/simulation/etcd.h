// Stands in for etcd: a linearizable store whose answers get lost, and whose writes land late.
#pragma once

#include "shard/record.h"
#include "simulation/stage.h"

namespace tideline::simulation {

struct EtcdServer {
  // From then on, Etcd::connect() leads here.
  static EtcdServer& start();

  // It restarts on other data.
  void go_back_to(std::map<std::string, EtcdEntry> older) {
    entries = std::move(older);
    ++restarts;
  }

  Machine& machine;
  Process& process;
  Time away_until{};
  bool full = false;      // It refuses every write.
  bool fills_up = false;  // It stores the next write, and refuses that too.
  std::map<std::string, EtcdEntry> entries;
  std::int64_t revision = 0;
  int restarts = 0;
  std::size_t members = 1;  // They share the entries, and restart together.
  std::size_t silent_members = 0;
  std::map<std::string, ShardRecord> newest_records;  // By shard, even if it has lost them since.
};

}  // namespace tideline::simulation
