// Machines, disks and a network that exist only in this process, and whose every choice follows from a seed.
#pragma once

#include <deque>

#include "runtime/simulated/network.h"
#include "runtime/stand_in.h"

namespace tideline::simulated {

// It takes the operating system's place for the rest of this process, and is never destroyed: what a crashed
// task held is not freed. So give each simulation a process of its own.
class World final : public StandIn {
 public:
  static World& begin(std::uint64_t seed);

  // With an empty disk at /NAME.
  Machine& add_machine(std::string name, std::string host);
  Process& start_process(Machine& machine);
  // Ends its processes, and loses some of what was not synced on its own disk.
  void cut_power(Machine& machine, Time until);

  Instant now() override { return scheduler.read_clock(); }
  WallTime wall_now() override;
  Duration processor_time() override { return scheduler.process().used; }
  std::size_t cpu_count() override { return scheduler.process().machine->cpus; }
  void start_task(std::string name, std::function<void()> body) override;
  FileSystem& file_system() override { return *file_system_; }
  std::map<std::string, std::shared_ptr<RunFile>>& run_files() override {
    return scheduler.process().machine->run_files;
  }
  Result<std::unique_ptr<Stream>> connect(const Address& to, Instant deadline) override;
  Result<std::unique_ptr<Listener>> listen(const Address& on) override { return network.listen(on); }
  Result<> fault_point(std::string_view name) override;

  Dice dice;
  Scheduler scheduler{dice};
  Network network{scheduler};
  std::function<Result<>(std::string_view name)> at_fault_point;

 private:
  explicit World(std::uint64_t seed);

  const std::unique_ptr<FileSystem> file_system_;
  std::deque<Machine> machines_;
  std::deque<Process> processes_;
};

}  // namespace tideline::simulated
