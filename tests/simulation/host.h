// A machine that runs a real node, and starts it again when it has ended.
#pragma once

#include "node/node.h"
#include "runtime/promise.h"
#include "simulation/stage.h"

namespace tideline::simulation {

class Host {
 public:
  // It starts soon. `repository` may be null.
  Host(const std::string& machine_name, Config settings, const std::shared_ptr<simulated::Disk>& repository);
  // The one whose node is running this task, if any.
  static Host* current();

  // These do not return to a task of the node.
  void kill(Duration down_for);
  void cut_power(Duration down_for);
  // As SIGTERM does, or SIGINT.
  void stop(bool hand_over, Duration down_for);
  // While it is down.
  void replace_folder(simulated::Volume volume);

  // Runs in the node's process, so `work` must own what it uses. False if the node is not running.
  bool launch(std::function<void(Node&)> work);
  template <class T>
  Result<T> ask(Duration patience, std::function<Result<T>(Node&)> work) {
    const Promise<Result<T>> answer;
    if (launch([answer, work](Node& node) { answer.keep(work(node)); }) &&
        answer.wait_until(deadline_in(patience)))
      return answer.get();
    return fail(ErrorCode::kTimeout, "{} did not answer", machine.name);
  }

  [[nodiscard]] bool up() const { return process != nullptr; }
  [[nodiscard]] bool is(NodeState state) const { return status && status->state == state; }
  [[nodiscard]] bool serves() const { return is(NodeState::kPrimary) || is(NodeState::kStandby); }
  // It serves, but still takes pages from the others.
  [[nodiscard]] bool has_gap() const {
    return is(NodeState::kStandby) && status->last_rejoin && !status->last_rejoin->whole_after;
  }
  [[nodiscard]] simulated::Mount& mount() const { return machine.mounts.at(machine.name); }
  [[nodiscard]] simulated::Disk& disk() const { return *mount().disk; }
  [[nodiscard]] Member member() const;
  [[nodiscard]] bool failed_disk_explains(std::string_view message) const;

  Machine& machine;
  Config config;
  Process* process = nullptr;
  Time down_until{};
  bool stray = false;         // Its name belongs to another machine.
  std::uint64_t folders = 0;  // How often it was given another.
  std::uint64_t starts = 0;
  bool has_served = false;
  std::optional<NodeStatus> status;  // Of this process, a moment ago.
  Time asked_at{};                   // For the newest status.
  // Hears each new status, in the node's process, while `status` is still the one before.
  std::function<void(const NodeStatus&)> on_status;
  std::function<void(std::string_view event, std::string_view message)> on_report;
  // Why the node may end itself.
  bool disk_has_failed = false;
  bool damaged = false;  // Until it has been resynced.

 private:
  void supervise();
  void run_node();
  Process* forget_process(Duration down_for);

  std::shared_ptr<Node> node_;
};

}  // namespace tideline::simulation
