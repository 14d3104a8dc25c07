#include "simulation/shard.h"

#include "node/config/repo_settings.h"

namespace tideline::simulation {
namespace {

template <class T>
T one_of(std::initializer_list<T> choices) {
  return dice().pick(choices);
}

// Small, so that a few megabytes of transfers reach eviction, checkpoints and the deletion of log.
Config choose_settings() {
  Config config{.peer_secret = {.value = "the nodes' own secret"},
                .superuser_password = {.value = "password"},
                .etcd_endpoints = {"http://127.0.1.1:2379"},
                .repo = "/store/repository"};
  config.repo_compression = dice().below(2);
  config.archive_interval = one_of<Duration>({200ms, 1s});
  config.cache_size = one_of({2 * kMiB, 4 * kMiB, 16 * kMiB});
  config.edit_memory = one_of<std::uint64_t>({0, 8 * kKiB, 32 * kKiB});
  config.leaf_stubs = dice().one_in(2) ? "checked" : "on";
  config.log_buffer = 4 * kMiB;
  config.log_segment = one_of<std::uint64_t>({0, 64 * kKiB, 256 * kKiB});
  config.standby_log_limit = one_of<std::uint64_t>({0, 0, 0, kMiB});
  config.redo_distance = one_of({kMiB, kGiB});
  config.redo_time = one_of<Duration>({200ms, 1s, 10s});
  config.failover_timeout = one_of<Duration>({500ms, 1s});
  if (dice().one_in(4)) {
    config.backup_at = DailyTime();
    config.backup_interval = 5s;
    config.backup_full_every = 2;
    config.backup_keep = 1 + dice().below(2);
  }
  if (dice().one_in(3)) {
    config.second_repo = kSecondRepo;
    config.second_values["repo_compression"] = std::to_string(dice().below(2));
  }
  return config;
}

}  // namespace

Shard::Shard(const std::function<void(Config&)>& adjust, const std::vector<std::string>& zones)
    : store(world().add_machine("store", "127.0.1.2").mounts.at("store").disk), settings(choose_settings()) {
  world().scheduler.process().machine->mounts["store"].disk = store;
  world().scheduler.process().machine->mounts["second"].disk = second_store;
  adjust(settings);
  etcd.members = settings.etcd_endpoints.size();
  second_store->latency = dice().spread(200us, 5ms);
  store->latency = dice().spread(200us, 5ms);
  world().network.latency = dice().spread(100us, 2ms);
  world().scheduler.preempts_one_in = one_of({4, 16, 256});

  tell("cache_size {} MiB, redo_distance {} MiB, redo_time {} s, standby_log_limit {}, failover_timeout {} s",
       settings.cache_size / kMiB, settings.redo_distance / kMiB, to_seconds(settings.redo_time),
       settings.standby_log_limit, to_seconds(settings.failover_timeout));

  zoned_ = zoned_ && zones.empty();
  for (const std::string& zone : zones) add_host(zone);
  for (int left = zones.empty() ? one_of({3, 3, 3, 4, 5}) : 0; left > 0; --left) add_host();
  found();
}

void Shard::found_anew() {
  origin = std::make_shared<simulated::Disk>();
  origin->latency = dice().spread(500us, 10ms);
  world().scheduler.process().machine->mounts["origin"].disk = origin;
  for (Host& host : hosts) {
    host.cut_power(1000h);
    host.replace_folder({});
    host.machine.mounts["origin"].disk = origin;
  }
  pass(5s);  // For what was under way.
  origin->volume = store->volume.copy();
  store->volume = {};
  second_store->volume = {};
  etcd.go_back_to({});
  found();
}

void Shard::found() {
  std::vector<Member> founders;
  std::ranges::transform(hosts, std::back_inserter(founders), &Host::member);
  id_ =
      must("registering", ShardStore(EtcdOptions()).create(ShardRecord::fresh(settings.shard, founders))).id;
}

Config Shard::config_for(const std::string& name) {
  Config config = settings;
  const std::string host = fmt::format("127.0.0.{}", ++addresses_);
  config.name = name;
  if (zoned_) config.zone = fmt::format("zone-{}", addresses_);
  config.client_listen = config.client_address = {host, 5432};
  config.peer_listen = config.peer_address = {host, 5433};
  config.admin_listen = config.admin_address = {host, 5434};
  return config;
}

Host& Shard::add(const std::string& machine_name, Config config) {
  Host& host = hosts.emplace_back(machine_name, std::move(config), store);
  host.machine.cpus = one_of({1, 2, 4});
  host.machine.clock = {.start = dice().between(1min, 100h), .rate = one_of({1.0, 1.0, 1.0, 0.9, 1.1})};
  host.disk().latency = dice().between(300us, 1ms);
  host.machine.mounts["second"].disk = second_store;
  if (origin) host.machine.mounts["origin"].disk = origin;
  if (on_host) on_host(host);
  return host;
}

Host& Shard::add_host(const std::optional<std::string>& zone) {
  const std::string name = fmt::format("n{}", hosts.size() + 1);
  Config config = config_for(name);
  config.zone = zone.value_or(config.zone);
  Host& host = add(name, std::move(config));
  world().network.route_to(host.machine);
  return host;
}

Host& Shard::add_double(const Host& original) {
  return add(fmt::format("{}.{}", original.config.name, hosts.size() + 1), original.config);
}

std::vector<Host*> Shard::members() {
  const ShardRecord& present = record();
  std::vector<Host*> found;
  for (Host& host : hosts) {
    if (!host.stray && present.member(host.config.name) != nullptr) found.push_back(&host);
  }
  return found;
}

Host& Shard::primary() {
  const std::string name = record().primary;
  return *std::ranges::find_if(hosts,
                               [&](const Host& host) { return !host.stray && host.config.name == name; });
}

std::shared_ptr<repo::Repository> Shard::repository() const {
  return must("opening the repository", repo::Repository::open(repository_options(settings, id_)));
}

void Shard::await_second() {
  SecondRepoStatus second;
  Lsn saved = Lsn::max();
  const auto caught_up = [&] {
    const std::optional<NodeStatus>& status = primary().status;
    if (!status || !status->second_repo) return false;
    second = *status->second_repo;
    saved = std::min(saved, status->saved);
    return second.archived >= saved && second.backups_lacking == 0U && second.error.empty();
  };
  if (!eventually(3 * kRecoveryTime, caught_up))
    broken("stuck", "the second repository stays at {} of {}, and lacks {} backups: {}", second.archived,
           saved, second.backups_lacking.value_or(0), second.error);
}

std::string Shard::describe() {
  std::string text;
  for (const Host* host : members()) {
    text += !host->status ? fmt::format("[{} is {}] ", host->machine.name, host->up() ? "silent" : "down")
                          : fmt::format("[{} is {}: {}] ", host->machine.name, name_of(host->status->state),
                                        host->status->reason);
  }
  return text;
}

}  // namespace tideline::simulation
