#include "simulation/host.h"

#include "runtime/task.h"

namespace tideline::simulation {
namespace {

constexpr Duration kStatusInterval = 100ms;

std::map<const Machine*, Host*>& hosts() {
  static std::map<const Machine*, Host*> all;
  return all;
}

}  // namespace

Host::Host(const std::string& machine_name, Config settings,
           const std::shared_ptr<simulated::Disk>& repository)
    : machine(world().add_machine(machine_name, settings.peer_address.host)), config(std::move(settings)) {
  hosts()[&machine] = this;
  if (repository) machine.mounts["store"].disk = repository;
  config.data_dir = "/" + machine.name + "/data";
  start_task("supervisor", [this](const std::stop_token&) { supervise(); }).detach();
}

Host* Host::current() {
  const auto found = hosts().find(world().scheduler.process().machine);
  return found != hosts().end() && found->second->process == &world().scheduler.process() ? found->second
                                                                                          : nullptr;
}

Member Host::member() const {
  return {config.name, config.zone, config.peer_address, config.client_address, config.admin_address};
}

bool Host::failed_disk_explains(std::string_view message) const {
  return disk_has_failed && message.contains(std::generic_category().message(EIO));
}

void Host::supervise() {
  for (;; pass(dice().between(10ms, 90ms))) {
    if (up() || true_time() < std::max(down_until, machine.off_until)) continue;
    ++starts;
    disk_has_failed = true_time() < mount().failing_until;
    process = &world().start_process(machine);
    world().scheduler.start(*process, "main", [this] { run_node(); });
  }
}

void Host::run_node() {
  tell("starts");
  auto started = Node::start(config);
  if (!started) {
    if (!failed_disk_explains(started.error().message) && started.error().code != ErrorCode::kDiskFull)
      broken("crash", "{} does not start: {}", machine.name, started.error().message);
    kill(500ms);
  }
  node_ = *std::move(started);
  for (; node_; pass(kStatusInterval)) {
    asked_at = true_time();
    NodeStatus fresh = std::shared_ptr(node_)->status();
    if (!node_) return;
    if (on_status) on_status(fresh);
    status = std::move(fresh);
    has_served = has_served || serves();
  }
}

bool Host::launch(std::function<void(Node&)> work) {
  if (node_)
    world().scheduler.start(*process, "admin", [node = node_, work = std::move(work)] { work(*node); });
  return node_ != nullptr;
}

Process* Host::forget_process(Duration down_for) {
  down_until = std::max(down_until, true_time() + down_for);
  status.reset();
  new std::shared_ptr(std::move(node_));  // A crash runs no destructor.
  return std::exchange(process, nullptr);
}

void Host::kill(Duration down_for) {
  if (Process* ending = forget_process(down_for)) world().scheduler.end(*ending, false);
}

void Host::cut_power(Duration down_for) {
  forget_process(down_for);
  world().cut_power(machine, std::max(machine.off_until, true_time() + std::min<Duration>(down_for, 4s)));
}

void Host::stop(bool hand_over, Duration down_for) {
  if (!node_) return;
  status.reset();
  world().scheduler.start(*process, "main", [=, this, node = std::move(node_)]() mutable {
    node->stop(hand_over);
    while (node.use_count() > 1) pass(10ms);
    node.reset();
    kill(down_for);
  });
}

void Host::replace_folder(simulated::Volume volume) {
  CHECK(!up());
  disk().volume = std::move(volume);
  ++folders;
}

}  // namespace tideline::simulation
