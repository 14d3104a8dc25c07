// All that goes wrong, within what docs/guarantees.md assumes. Each fault ends by itself.
#pragma once

#include "simulation/shard.h"

namespace tideline::simulation {

class Faults {
 public:
  // Each seed leaves some kinds out, so that the others come often.
  explicit Faults(Shard& shard);

  void inject_one();
  // Returns once every fault has ended, and every stray is off.
  void wait_out();

  // These do nothing while another node's disk counts as lost.
  void lose_folder(Host& host, Duration down_for);
  void replace_machine(Host& host, Duration lasts);
  // Null if there are too many machines.
  Host* run_copy(Host& host, Duration lasts);
  // Spoils a sector of its pages or log.
  void damage(Host& host);
  // A disk that loses writes needs no repair unless they were of pages, patches or log.
  enum class Files : bool { kAny, kHarmless };
  // Restarts a node that serves, with one file or one block as it is in `older`.
  void turn_back(Host& host, const simulated::Volume& older, Files files);
  void cut(Machine& from, Machine& to, Duration lasts);
  // Does that to the next node that passes a fault point whose name starts so.
  void set_trap(std::string_view prefix, std::function<void(Host&)> action);
  void cut_from_etcd(Host& host, Duration lasts);
  void take_repository_away(Duration lasts, const std::string& which = "store");

 private:
  struct Kind {
    std::string_view name;
    std::uint64_t weight;
    std::function<void(Host& host, Duration lasts)> inject;
  };
  struct Trap {
    std::string_view prefix;
    std::uint64_t passes_left;
    std::function<void(Host&)> action;
  };

  struct OldFolder {
    simulated::Volume volume;
    std::uint64_t folders;  // The host's count at the time.
  };

  std::vector<Kind> kinds();
  Host& victim();
  Time end_after(Duration lasts);
  bool may_lose_disk_of(Host& host);
  void split(Duration lasts);
  void fill_disk(Host& host, Duration lasts);
  void set_any_trap(Duration lasts);
  void spring_traps(std::string_view point);

  Shard& shard_;
  std::vector<Kind> chosen_;  // Each as often as its weight.
  std::vector<Trap> traps_;
  std::map<const Host*, OldFolder> old_folders_;
  Host* without_disk_ = nullptr;  // Until it serves again.
  Time calm_at_{};
};

}  // namespace tideline::simulation
