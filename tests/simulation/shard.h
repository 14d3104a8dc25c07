// The machines of one shard, with settings that the seed chooses.
#pragma once

#include <deque>

#include "repo/store/repository.h"
#include "simulation/etcd.h"
#include "simulation/host.h"
#include "simulation/ledger.h"

namespace tideline::simulation {

// How long a shard that has all it needs may take over anything.
inline constexpr Duration kRecoveryTime = 40s;

inline constexpr const char* kSecondRepo = "/second/repository";

class Shard {
 public:
  // The caller's machine mounts the repository too. With `zones`, the shard has one node in each of those.
  explicit Shard(
      const std::function<void(Config&)>& adjust = [](Config&) {},
      const std::vector<std::string>& zones = {});

  // For a node that is not a member yet.
  Host& add_host(const std::optional<std::string>& zone = {});
  // Another machine with the same name and settings, and an empty disk.
  Host& add_double(const Host& original);
  [[nodiscard]] Config config_for(const std::string& name);
  // Its machines go down and lose their disks, and are registered as a new shard. The repository moves to
  // `origin`.
  void found_anew();

  [[nodiscard]] const ShardRecord& record() const { return etcd.newest_records.at(settings.shard); }
  [[nodiscard]] std::vector<Host*> members();
  // The recorded one.
  [[nodiscard]] Host& primary();
  [[nodiscard]] std::shared_ptr<repo::Repository> repository() const;
  // Ends the run unless the second repository comes to hold all saved log and every backup.
  void await_second();
  // What each member says that it is doing.
  [[nodiscard]] std::string describe();

  EtcdServer& etcd = EtcdServer::start();
  const std::shared_ptr<simulated::Disk> store;
  const std::shared_ptr<simulated::Disk> second_store = std::make_shared<simulated::Disk>();
  std::shared_ptr<simulated::Disk> origin;
  Config settings;
  std::deque<Host> hosts;
  Ledger ledger;
  bool address_is_lent = false;  // A copy may be acting as a member.
  // Hears of each machine that is added from now on.
  std::function<void(Host&)> on_host;

 private:
  Host& add(const std::string& machine_name, Config config);
  void found();

  bool zoned_ = dice().one_in(2);
  std::size_t addresses_ = 0;
  std::string id_;
};

}  // namespace tideline::simulation
