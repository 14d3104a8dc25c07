// A scripted scenario: a shard of a given shape, and the steps that a test takes with it, in order. A step
// that cannot be taken ends the run. The seed still chooses the hardware, most settings and the order of
// tasks.
#pragma once

#include "simulation/client.h"
#include "simulation/faults.h"
#include "simulation/watch.h"

namespace tideline::simulation {

inline constexpr Duration kUntilStarted = 1000h;  // For Host::kill() and its kin.

struct Shape {
  std::vector<std::string> zones = {"", "", ""};  // Of n1, n2 and so on.
  std::function<void(Config&)> adjust = [](Config&) {};
};

// The data folder, and the marks that the machine keeps outside it.
struct MachineCopy {
  simulated::Volume disk;
  simulated::Volume marks;
};

class Script {
 public:
  // Returns once the shard is healthy, and n1 leads.
  explicit Script(const Shape& shape);

  [[nodiscard]] Host& node(std::string_view name);

  // Ends the run unless that comes to hold.
  void await(std::string_view what, const std::function<bool()>& holds, Duration patience = kRecoveryTime);
  // Ends the run if that ever fails to hold meanwhile.
  void keep(std::string_view what, const std::function<bool()>& holds, Duration lasts = kRecoveryTime);
  // The recorded primary, once it serves.
  Host& await_primary();
  // Until every member that runs serves under the recorded primary, and the record is confirmed.
  void await_health();
  // Until all that is saved is archived.
  void await_archive();

  [[nodiscard]] static Result<Client::Rows> try_sql(const Host& host, std::string_view text,
                                                    Duration patience = kRecoveryTime);
  // On the primary.
  Client::Rows sql(std::string_view text);

  // An operator's command, such as `[](Node& node) { return node.set_paused(true); }`. It must own what it
  // uses.
  template <class Work>
  auto command(std::string_view name, Host& host, Work work) {
    using Outcome = std::invoke_result_t<Work, Node&>;
    Outcome outcome = host.ask<typename Outcome::value_type>(3 * kRecoveryTime, std::move(work));
    tell("COMMAND {} ({}): {}", name, host.machine.name, outcome ? "done" : outcome.error().message);
    return outcome;
  }

  // Until start().
  static void power_off(Host& host);
  void start(Host& host);
  [[nodiscard]] static MachineCopy copy_of(const Host& host);
  // It is left off.
  static void put_back(Host& host, MachineCopy older);
  // What either sends the other arrives only afterwards.
  static void cut(Machine& one, Machine& other, Duration lasts);
  // From every other node, and from etcd.
  void isolate(Host& host, Duration lasts);
  // Until the next call.
  void set_repository_away(bool away);
  // Each request to either then takes so much longer.
  void slow_repository_down(Duration delay);

  Shard shard;
  Watch watch{shard};
  Faults faults{shard};  // For its traps.
};

}  // namespace tideline::simulation
