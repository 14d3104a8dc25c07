#include "simulation/predicaments.h"

#include "shard/sync_set.h"

namespace tideline::simulation {

void Predicaments::play_one() {
  // Once a node has deleted log, an empty one has to clone.
  if (dice().one_in(2)) write_and_checkpoint(3 * kMiB);
  using P = Predicaments;
  (this->*dice().pick(std::array{&P::lose_one_node, &P::lose_primary_beside_stall, &P::depose_unawares,
                                 &P::restart_one_of_the_last_two, &P::restart_one_of_the_last_two,
                                 &P::impersonate_the_last_standby, &P::resync_the_last_standby,
                                 &P::leave_a_standby_behind, &P::lose_etcd, &P::leave_the_sync_set_in_doubt,
                                 &P::lose_etcd_and_hide_a_newcomer, &P::turn_etcd_back_behind_its_witnesses,
                                 &P::lend_the_last_standbys_address, &P::outrun_replay, &P::fill_etcd,
                                 &P::strand_the_primary, &P::stall_a_successor}))();
  bring_all_back();
}

void Predicaments::lose_one_node() {
  Host& host = dice().one_in(2) ? shard_.primary() : *dice().pick(shard_.members());
  dice().one_in(3) ? stall(host) : take_away(host);
  load_.await_writes("the loss of one node");
}

// Writers are waiting for their turns when the node goes.
void Predicaments::outrun_replay() {
  const Duration batch_time = shard_.settings.failover_timeout * 2 / 5;
  for (std::size_t batch = 0; batch < 6 * standbys().size(); ++batch)
    faults_.set_trap("replay.batch", [batch_time](Host&) { pass(batch_time); });
  load_.burst(6 * kMiB);
  pass(batch_time);
  lose_one_node();
}

void Predicaments::lose_primary_beside_stall() {
  const std::vector<Host*> others = standbys();
  if (others.size() < 3) return lose_one_node();
  stall(dice().one_in(2) ? *others.front() : *dice().pick(others));
  if (dice().one_in(2)) pass(dice().spread(10ms, 2s));
  take_away(shard_.primary());
  load_.await_writes("the loss of the primary beside a stalled standby");
}

// Only its clients still reach it.
void Predicaments::depose_unawares() {
  Host& primary = shard_.primary();
  tell("CUT OFF {}", primary.machine.name);
  std::vector<Machine*> others{&shard_.etcd.machine};
  for (Host& host : shard_.hosts) others.push_back(&host.machine);
  for (Machine* other : others) {
    faults_.cut(primary.machine, *other, 4s);
    faults_.cut(*other, primary.machine, 4s);
  }
  // The writers wait for it for longer than it goes on believing.
  if (eventually(4s,
                 [&] { return &shard_.primary() != &primary && shard_.primary().is(NodeState::kPrimary); }))
    load_.pay_at(shard_.primary());
  load_.await_writes("the primary was cut off");
}

void Predicaments::restart_one_of_the_last_two() {
  Host& last = leave_one_standby();
  Host& one = dice().one_in(2) ? shard_.primary() : last;
  dice().one_in(3) ? one.cut_power(dice().between(0s, 2s)) : faults_.lose_folder(one, dice().between(0s, 2s));
  load_.await_writes("the return of one of the last two nodes");
}

void Predicaments::impersonate_the_last_standby() {
  Host& primary = shard_.primary();
  Host* last = &leave_one_standby();
  if (dice().one_in(2)) {
    faults_.run_copy(*last, 5s);
  } else {
    faults_.replace_machine(*last, dice().between(0s, 2s));
    if (last->stray) last = &shard_.hosts.back();
  }
  pass(dice().between(0s, 3s));
  faults_.cut(last->machine, primary.machine, 1500ms);
  faults_.cut(primary.machine, last->machine, 1500ms);
  pass(dice().between(200ms, 1500ms));
  primary.kill(5s);
}

void Predicaments::lend_the_last_standbys_address() {
  Host& last = leave_one_standby();
  Host* const copy = faults_.run_copy(last, 0s);
  if (copy == nullptr) return;
  shard_.address_is_lent = true;
  ++last.folders;
  world().network.route_to(copy->machine);
  world().network.break_connections(last.machine, 2);
  pass(dice().between(100ms, 1s));
  world().network.route_to(last.machine);
  pass(dice().between(0s, 1s));
  copy->kill(1000h);
  ++last.folders;
  load_.await_writes("a copy had the last standby's address");
  shard_.address_is_lent = false;
}

void Predicaments::resync_the_last_standby() {
  Host& last = leave_one_standby();
  last.launch([](Node& node) { (void)node.resync({}); });
  pass(dice().spread(500us, 200ms));
  if (dice().one_in(2)) return faults_.lose_folder(shard_.primary(), 0s);
  shard_.primary().kill(0s);
  load_.await_writes("a restart of the primary while its last standby is resynced");
}

void Predicaments::leave_a_standby_behind() {
  take_away(*dice().pick(standbys()));
  write_and_checkpoint(3 * kMiB);
  if (dice().one_in(2)) lead_with_a_newcomer();
  write_and_checkpoint(2 * kMiB);
  restores_.back_up(shard_.primary());
  dice().one_in(3) ? restores_.restore_beside_expiry() : (void)restores_.expire(1);
}

void Predicaments::leave_the_sync_set_in_doubt() {
  Host& primary = shard_.primary();
  const Duration timeout = shard_.settings.failover_timeout;
  const ShardRecord before = shard_.record();
  for (Host* host : standbys()) {
    if (!before.is_sync(host->config.name)) continue;
    const Duration lasts = dice().between(timeout / 2, 3 * timeout);
    faults_.cut(host->machine, primary.machine, lasts);
    faults_.cut(primary.machine, host->machine, lasts);
  }
  faults_.set_trap("sync_set.before_swap", [=, this](Host& swapping) {
    faults_.cut_from_etcd(swapping, 3 * timeout);
    const bool newcomers = dice().one_in(2);
    for (Host* host : standbys()) {
      if (newcomers && !before.is_sync(host->config.name))
        faults_.cut(swapping.machine, host->machine, 3 * timeout);
    }
  });
  pass(dice().between(timeout, 3 * timeout));
  primary.kill(dice().between(0s, 3s));
}

// The primary tries to replace a sync standby, which then returns and has to save the writes.
void Predicaments::fill_etcd() {
  const Duration timeout = shard_.settings.failover_timeout;
  Host& primary = shard_.primary();
  (dice().one_in(2) ? shard_.etcd.full : shard_.etcd.fills_up) = true;
  tell("ETCD is full");
  const ShardRecord before = shard_.record();
  for (Host* host : standbys()) {
    if (!before.is_sync(host->config.name) || dice().one_in(3)) continue;
    faults_.cut(host->machine, primary.machine, dice().between(timeout, 2 * timeout));
  }
  pass(4 * timeout);
  shard_.etcd.full = true;
  std::vector<Host*> seated = standbys();
  std::erase_if(seated, [&](const Host* host) { return !shard_.record().is_sync(host->config.name); });
  if (seated.size() > 1) take_away(*dice().pick(seated));
  if (!shard_.record().electing()) load_.await_writes("a change that a full etcd refused");
  shard_.etcd.full = shard_.etcd.fills_up = false;
  pass(1s);  // Until the primary tries etcd again.
}

void Predicaments::strand_the_primary() {
  constexpr Duration kCut = 25s;
  if (standbys().size() < 3) return lose_one_node();
  Host& primary = shard_.primary();
  faults_.cut_from_etcd(primary, kCut);
  pass(dice().between(100ms, 3s));
  const ShardRecord record = shard_.record();
  for (Host* host : standbys()) {
    if (record.is_sync(host->config.name)) take_away(*host);
  }
  const auto could_partner = [&](const Host* host) {
    return !record.is_sync(host->config.name) && may_be_sync(record, host->config.name, primary.config.name);
  };
  if (std::ranges::none_of(standbys(), could_partner)) return;
  if (!eventually(kCut - 4s, [&] { return &shard_.primary() != &primary; }))
    broken("stuck", "a primary without etcd does not give way: {}", shard_.describe());
  load_.await_writes("the primary alone lost etcd");
}

void Predicaments::stall_a_successor() {
  constexpr Duration kStall = 12s;
  const Timeline before = shard_.record().claimed;
  Host& successor = *dice().pick(standbys());
  faults_.set_trap("election.before_claim", [=, this, &primary = shard_.primary()](Host& stalled) {
    pass(kStall);
    // It then asks in vain whether the offer stands.
    if (!shard_.record().is_sync(stalled.config.name) && dice().one_in(2))
      faults_.cut(stalled.machine, primary.machine, 3s);
  });
  const Time began = true_time();
  const Result<std::string> outcome = commands_.switchover(successor.config.name);
  load_.await_writes("a switchover to a node that stalls");
  if (outcome || true_time() > began + kStall)
    broken("stuck", "clients waited for a node that stalls: {}", shard_.describe());
  pass(kStall);
  if (shard_.record().claimed != before) broken("wrong primary", "a switchover took effect after it failed");
}

void Predicaments::lose_etcd() {
  const auto snapshot = shard_.etcd.entries;
  if (dice().one_in(2)) must("a switchover", commands_.switchover(""));
  pass(dice().spread(100ms, 2s));
  tell("ETCD loses its data");
  if (dice().one_in(2)) {
    shard_.etcd.go_back_to({});
  } else {
    shard_.etcd.go_back_to(snapshot);
  }
  for (std::uint64_t left = dice().below(3); left > 0; --left) {
    pass(dice().spread(10ms, 1s));
    (dice().one_in(2) ? shard_.primary() : *dice().pick(shard_.members()))
        .cut_power(dice().spread(100ms, 2s));
  }
  pass(dice().between(0s, 2s));
  recover_etcd({});
}

// Only one disk is lost, but the nodes that answer at first have never heard of the one that has the other
// copy.
void Predicaments::lose_etcd_and_hide_a_newcomer() {
  Host& primary = shard_.primary();
  for (Host* host : standbys()) take_away(*host);
  Host* const added = commands_.add_member();
  if (added == nullptr) return;
  load_.await_writes("a newcomer replaced all standbys");
  if (!eventually(kRecoveryTime, [&] { return added->serves(); }))
    broken("stuck", "a new member does not serve: {}", shard_.describe());
  await_archive();
  tell("ETCD loses its data, and {} its disk", primary.machine.name);
  primary.cut_power(1000h);
  added->kill(dice().between(1s, 4s));
  shard_.etcd.go_back_to({});
  if (dice().one_in(2)) faults_.take_repository_away(dice().between(1s, 4s));
  bring_all_back();
  recover_etcd({{primary.config.name}});
}

// The old sync set never learns that it was replaced, and those who know are down when etcd forgets it.
void Predicaments::turn_etcd_back_behind_its_witnesses() {
  if (standbys().size() < 3) return lose_etcd();
  constexpr Duration kCut = 10s;
  const Time healed = true_time() + kCut;
  const auto snapshot = shard_.etcd.entries;
  std::vector<Host*> witnesses = shard_.members();
  std::erase_if(witnesses, [&](const Host* host) { return shard_.record().is_sync(host->config.name); });
  for (Host* host : standbys()) {
    if (std::ranges::count(witnesses, host) > 0) continue;
    faults_.cut(host->machine, shard_.etcd.machine, kCut);
    faults_.cut(shard_.etcd.machine, host->machine, kCut);
    for (Host* witness : witnesses) {
      faults_.cut(host->machine, witness->machine, kCut);
      faults_.cut(witness->machine, host->machine, kCut);
    }
  }
  pass(2s);
  load_.await_writes("the loss of the sync set");
  await_archive();
  if (true_time() >= healed) return;
  tell("ETCD goes back to a snapshot");
  for (Host* host : witnesses) {
    host->cut_power(1h);
    away_.push_back(host);
  }
  pass(100ms);
  shard_.etcd.go_back_to(snapshot);
  if (dice().one_in(2)) faults_.take_repository_away(kCut + 6s);
  pass(healed - true_time() + dice().between(1s, 6s));
  bring_all_back();
  recover_etcd({});
}

Reach Predicaments::await_archive() {
  const Reach saved = shard_.ledger.saved();
  if (!eventually(kRecoveryTime, [&] { return restores_.make_restore_point().has_value(); }))
    broken("stuck", "the archive does not catch up: {}", shard_.describe());
  return saved;
}

void Predicaments::recover_etcd(const Losses& losses) {
  Result<ShardRecord> recovered;
  const auto recover = [&] {
    recovered = dice().pick(shard_.members())->ask<ShardRecord>(kRecoveryTime, [losses](Node& node) {
      return node.recover_record(losses, false);
    });
    return recovered || recovered.error().message.contains("nothing to recover");
  };
  if (!eventually(kRecoveryTime, recover)) broken("stuck", "recover-etcd: {}", recovered.error().message);
}

Host& Predicaments::leave_one_standby() {
  std::vector<Host*> others = standbys();
  Host& last = *dice().pick(others);
  std::erase(others, &last);
  for (Host* host : others) take_away(*host);
  load_.await_writes("the loss of all standbys but one");
  if (dice().one_in(2)) faults_.take_repository_away(dice().between(1s, 4s));
  const Names only{last.config.name};
  if (!eventually(kRecoveryTime, [&] { return shard_.record().sync_set == only; }))
    broken("stuck", "lost standbys stay in the sync set: {}", shard_.describe());
  pass(dice().between(200ms, 2s));
  return last;
}

void Predicaments::lead_with_a_newcomer() {
  const Host* added = commands_.add_member();
  if (added == nullptr || !eventually(kRecoveryTime, [&] { return added->serves(); }))
    broken("stuck", "a new member does not serve: {}", shard_.describe());
  must("switching over to a new member", commands_.switchover(added->config.name));
  if (shard_.record().primary != added->config.name)
    broken("wrong primary", "{} does not lead", added->config.name);
}

void Predicaments::write_and_checkpoint(std::uint64_t bytes) {
  load_.burst(bytes);
  load_.await_end_of_burst();
  for (Host* host : shard_.members()) host->launch([](Node& node) { (void)node.checkpoint(0s, {}); });
  pass(shard_.settings.archive_interval + 500ms);
}

std::vector<Host*> Predicaments::standbys() {
  std::vector<Host*> hosts = shard_.members();
  std::erase(hosts, &shard_.primary());
  return hosts;
}

void Predicaments::take_away(Host& host) {
  tell("AWAY {}", host.machine.name);
  dice().one_in(2) ? host.kill(1h) : host.cut_power(1h);
  away_.push_back(&host);
}

void Predicaments::stall(Host& host) {
  tell("STALL {}", host.machine.name);
  host.disk().stalled_until = true_time() + 1h;
  away_.push_back(&host);
}

void Predicaments::bring_all_back() {
  for (Host* host : std::exchange(away_, {})) host->down_until = host->disk().stalled_until = {};
}

}  // namespace tideline::simulation
