#include "runtime/simulated/world.h"

#include "base/ids.h"
#include "runtime/simulated/disks.h"

namespace tideline::simulated {
namespace {

constexpr std::chrono::sys_days kFirstDay = std::chrono::year(2027) / 1 / 1;

}  // namespace

World::World(std::uint64_t seed) : dice(seed), file_system_(simulate_file_system(scheduler)) {}

World& World::begin(std::uint64_t seed) {
  CHECK(stand_in == nullptr);
  static auto* const world = new World(seed);
  stand_in = world;
  replace_random_source([](ByteSpan into) {
    for (char& byte : into) byte = static_cast<char>(world->dice.bits());
  });
  return *world;
}

Machine& World::add_machine(std::string name, std::string host) {
  Machine& machine = machines_.emplace_back(std::move(name), std::move(host));
  machine.mounts[machine.name].disk = std::make_shared<Disk>();
  machine.mounts["marks"].disk = std::make_shared<Disk>();  // See mark_folder().
  return machine;
}

Process& World::start_process(Machine& machine) {
  for (auto& [name, mount] : machine.mounts) mount.device.emplace();
  return processes_.emplace_back(Process{.machine = &machine, .clock = machine.clock});
}

void World::cut_power(Machine& machine, Time until) {
  machine.off_until = until;
  machine.run_files.clear();
  machine.mounts.at(machine.name).disk->volume.lose_power(dice);
  machine.mounts.at("marks").disk->volume.lose_power(dice);
  // The newest comes last, and may be the caller's.
  for (Process& process : processes_) {
    if (process.machine == &machine && process.alive) scheduler.end(process, true);
  }
}

WallTime World::wall_now() {
  return std::chrono::floor<std::chrono::microseconds>(kFirstDay + scheduler.time() +
                                                       scheduler.process().machine->wall_error);
}

void World::start_task(std::string name, std::function<void()> body) {
  scheduler.start(scheduler.process(), std::move(name), std::move(body));
}

Result<std::unique_ptr<Stream>> World::connect(const Address& to, Instant deadline) {
  return network.connect(to, deadline);
}

Result<> World::fault_point(std::string_view name) {
  scheduler.maybe_preempt();
  return at_fault_point ? at_fault_point(name) : Result<>();
}

}  // namespace tideline::simulated
