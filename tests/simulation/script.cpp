#include "simulation/script.h"

namespace tideline::simulation {

Script::Script(const Shape& shape) : shard(shape.adjust, shape.zones) {
  await_health();
  while (shard.record().primary != "n1") {
    (void)command("switchover", shard.primary(), [](Node& node) { return node.switchover("n1"); });
    await_health();
  }
}

Host& Script::node(std::string_view name) {
  const auto found =
      std::ranges::find_if(shard.hosts, [&](const Host& host) { return host.machine.name == name; });
  if (found == shard.hosts.end()) broken("wrong script", "there is no machine {}", name);
  return *found;
}

void Script::await(std::string_view what, const std::function<bool()>& holds, Duration patience) {
  if (!eventually(patience, holds)) broken("stuck", "waiting until {}: {}", what, shard.describe());
}

void Script::keep(std::string_view what, const std::function<bool()>& holds, Duration lasts) {
  if (eventually(lasts, [&] { return !holds(); }))
    broken("wrong outcome", "it is no longer true that {}: {}", what, shard.describe());
}

Host& Script::await_primary() {
  await("a primary serves",
        [&] { return !shard.record().electing() && shard.primary().is(NodeState::kPrimary); });
  return shard.primary();
}

void Script::await_health() {
  const auto is_well = [&](const Host* host) {
    if (!host->up()) return host->down_until > true_time() + kRecoveryTime;
    return host->serves() && host->status->history.newest() == shard.record().claimed &&
           shard.record().seat(host->config.name).incarnation != Incarnation::kNone &&
           (host == &shard.primary() || host->status->following == shard.record().primary);
  };
  // A status is a moment old, and the sync set fills a moment later.
  for (int looks = 0; looks < 2; ++looks) {
    pass(1s);
    await_primary();
    await("the shard is healthy",
          [&] { return shard.record().confirmed && std::ranges::all_of(shard.members(), is_well); });
  }
}

void Script::await_archive() {
  const auto ask_status = [](Node& node) -> Result<NodeStatus> { return node.status(); };
  const Lsn saved = must("status", await_primary().ask<NodeStatus>(kRecoveryTime, ask_status)).saved;
  await("the log is archived",
        [&] { return shard.primary().status && shard.primary().status->archived >= saved; });
}

Result<Client::Rows> Script::try_sql(const Host& host, std::string_view text, Duration patience) {
  tell("SQL on {}: {}", host.machine.name, text);
  return TRY(Client::connect(host.config, patience)).query(text, patience);
}

Client::Rows Script::sql(std::string_view text) { return must(text, try_sql(await_primary(), text)); }

void Script::power_off(Host& host) {
  tell("POWER OFF {}", host.machine.name);
  host.cut_power(kUntilStarted);
}

void Script::start(Host& host) {
  host.down_until = {};
  await("a node starts", [&] { return host.status.has_value(); });
}

MachineCopy Script::copy_of(const Host& host) {
  return {host.disk().volume.copy(), host.machine.mounts.at("marks").disk->volume.copy()};
}

void Script::put_back(Host& host, MachineCopy older) {
  power_off(host);
  pass(100ms);  // For what was under way.
  host.replace_folder(std::move(older.disk));
  host.machine.mounts.at("marks").disk->volume = std::move(older.marks);
}

void Script::cut(Machine& one, Machine& other, Duration lasts) {
  one.links[&other].cut_until = other.links[&one].cut_until = true_time() + lasts;
}

void Script::isolate(Host& host, Duration lasts) {
  tell("ISOLATE {}", host.machine.name);
  cut(host.machine, shard.etcd.machine, lasts);
  for (Host& other : shard.hosts) {
    if (&other != &host) cut(host.machine, other.machine, lasts);
  }
}

void Script::slow_repository_down(Duration delay) {
  tell("REPOSITORY takes {} s more", to_seconds(delay));
  world().at_fault_point = [delay, before = world().at_fault_point](std::string_view point) {
    if (point == "repo.store") pass(delay);
    return before(point);
  };
}

void Script::set_repository_away(bool away) {
  tell("REPOSITORY {}", away ? "away" : "back");
  for (Host& host : shard.hosts) {
    for (const char* which : {"store", "second"})
      host.machine.mounts.at(which).failing_until = away ? true_time() + kUntilStarted : Time();
  }
}

}  // namespace tideline::simulation
