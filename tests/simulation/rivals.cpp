#include "simulation/rivals.h"

namespace tideline::simulation {
namespace {

constexpr Duration kUntilBroughtBack = 1h;
constexpr Duration kTimeToErr = 8s;

void cut_apart(Machine& one, Machine& other, Time until) {
  one.links[&other].cut_until = other.links[&one].cut_until = until;
}

}  // namespace

void Rivals::play_one() {
  settle();
  if (shard_.etcd.members == 1 || dice().one_in(2)) {
    dice().one_in(2) ? wake_a_deposed_primary() : leave_the_standbys_behind();
    return recover();
  }
  dice().one_in(2) ? fail_over_beside_far_standbys() : fail_over_with_two_candidates();
  shard_.etcd.silent_members = 0;
  for (Host& host : shard_.hosts) host.down_until = {};
}

// It wakes to its standbys' last answers. Of all who knew better, only one runs, and on an older disk.
void Rivals::wake_a_deposed_primary() {
  Host& deposed = shard_.primary();
  const std::vector<Host*> others = standbys();
  Host& forgetful = *dice().pick(others);
  simulated::Volume older = forgetful.disk().volume.copy();
  const auto snapshot = shard_.etcd.entries;
  tell("FREEZE {}", deposed.machine.name);
  const Time wakes = deposed.process->frozen_until = true_time() + 6s;
  refuse_the_repository(wakes);
  const auto has_successor = [&] {
    return &shard_.primary() != &deposed && shard_.primary().is(NodeState::kPrimary);
  };
  if (!eventually(4s, has_successor)) return;
  load_.pay_at(shard_.primary());
  if (true_time() + 200ms >= wakes) return;

  tell("ETCD goes back, and {} to an older disk", forgetful.machine.name);
  count("deposed primaries woken");
  for (Host* host : others) host->kill(kUntilBroughtBack);
  pass(100ms);
  forgetful.replace_folder(std::move(older));
  forgetful.down_until = {};
  shard_.etcd.go_back_to(snapshot);
  pass(wakes - true_time() + kTimeToErr);
}

void Rivals::leave_the_standbys_behind() {
  Host& primary = shard_.primary();
  const std::vector<Host*> others = standbys();
  const auto snapshot = shard_.etcd.entries;
  const Time healed = true_time() + 15s;
  tell("CUT OFF all standbys");
  Host& added = shard_.add_host();
  for (Host* host : others) {
    for (Machine* machine : {&primary.machine, &added.machine, &shard_.etcd.machine})
      cut_apart(host->machine, *machine, healed);
  }
  const auto replace = [&added, old = others.front()->config.name](Node& node) {
    return node.add_member(added.member(), false, old);
  };
  if (!primary.ask<void>(5s, replace)) return;
  if (!eventually(5s, [&] { return shard_.record().is_sync(added.config.name); })) return;
  refuse_the_repository(dice().one_in(2) ? healed : healed + kTimeToErr);
  load_.pay_at(primary);
  if (true_time() + 200ms >= healed) return;

  tell("ETCD goes back");
  count("newcomers forgotten");
  for (Host* host : {&primary, &added}) host->cut_power(kUntilBroughtBack);
  pass(100ms);
  shard_.etcd.go_back_to(snapshot);
  pass(healed - true_time() + kTimeToErr);
}

void Rivals::fail_over_beside_far_standbys() {
  const Time ends = true_time() + 20s;
  Host& primary = shard_.primary();
  Host& far = *standbys().back();
  const simulated::Slowness distance{dice().between(30ms, 45ms), ends};
  for (Host* host : standbys()) {
    if (host != &far)
      far.machine.links[&host->machine].slowness = host->machine.links[&far.machine].slowness = distance;
  }
  const bool repository_hangs = dice().one_in(2);
  for (Host& host : shard_.hosts)
    host.machine.mounts.at("store").hung_until = repository_hangs ? ends : Time();
  count("failovers beside a far standby");
  lose_with_a_member_of_etcd(primary);
  await_successor(primary, repository_hangs ? 8s : 4s);
  pass(ends - true_time());
}

void Rivals::fail_over_with_two_candidates() {
  while (shard_.members().size() < 5) {
    const Host* added = commands_.add_member();
    if (added == nullptr || !eventually(kRecoveryTime, [&] { return added->serves(); }))
      broken("stuck", "a new member does not serve: {}", shard_.describe());
  }
  settle();
  std::vector<Host*> spares = standbys();
  std::erase_if(spares, [&](const Host* host) { return shard_.record().is_sync(host->config.name); });
  dice().pick(spares)->kill(kUntilBroughtBack);
  // The first has given notice by then.
  faults_.set_trap("election.before_claim", [this](Host& first) {
    cut_apart(first.machine, shard_.etcd.machine, true_time() + kUntilBroughtBack);
  });
  Host& primary = shard_.primary();
  count("failovers with several candidates");
  lose_with_a_member_of_etcd(primary);
  await_successor(primary, kRecoveryTime);
  for (Host& host : shard_.hosts) cut_apart(host.machine, shard_.etcd.machine, true_time());
}

// Until the primary has left in etcd all that an election goes by.
void Rivals::settle() {
  const auto is_settled = [&] {
    const ShardRecord& record = shard_.record();
    return record.confirmed && record.incarnations.size() == record.members.size();
  };
  pass(2s);
  if (!eventually(kRecoveryTime, is_settled))
    broken("stuck", "the record is not confirmed: {}", shard_.describe());
}

void Rivals::refuse_the_repository(Time until) {
  repository_returns_ = until;
  for (Host& host : shard_.hosts) {
    for (const char* which : {"store", "second"}) host.machine.mounts.at(which).failing_until = until;
  }
}

void Rivals::lose_with_a_member_of_etcd(Host& host) {
  tell("AWAY {}, and a member of etcd", host.machine.name);
  shard_.etcd.silent_members = 1;
  host.kill(kUntilBroughtBack);
}

void Rivals::await_successor(const Host& lost, Duration patience) {
  if (!eventually(patience,
                  [&] { return &shard_.primary() != &lost && shard_.primary().is(NodeState::kPrimary); }))
    broken("stuck", "no failover within {} s: {}", to_seconds(patience), shard_.describe());
}

void Rivals::recover() {
  for (Host& host : shard_.hosts) host.down_until = {};
  // A node that has yet to open its log sees nothing to recover.
  pass(std::max<Duration>(5s, repository_returns_ - true_time()));
  predicaments_.recover_etcd({});
}

}  // namespace tideline::simulation
