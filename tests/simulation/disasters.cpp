#include "simulation/disasters.h"

#include <fmt/ranges.h>

#include "node/roles/archived_log.h"

namespace tideline::simulation {

void Disasters::play_one() {
  if (dice().one_in(4)) return lose_one_in_a_power_cut();
  dice().one_in(3) ? stop_for_a_rollback() : lose_the_last_two();
}

// No loss is accepted, so the ledger gives nothing up.
void Disasters::lose_one_in_a_power_cut() {
  std::vector<Host*> survivors = shard_.members();
  Host* const lost = dice().one_in(2) ? &shard_.primary() : dice().pick(survivors);
  std::erase(survivors, lost);
  const ShardRecord before = shard_.record();
  const auto may_save = [&](const Host* host) { return !before.is_barred(host->config.name); };
  if (std::ranges::count_if(survivors, may_save) < 2) return stop_for_a_rollback();
  pass(dice().between(0s, 1s));
  tell("POWER CUT, and {} stays off", lost->machine.name);
  lost->cut_power(1000h);
  for (Host* host : survivors) host->cut_power(dice().between(1s, 3s));
  load_.stop_writing();

  const Names names{lost->config.name};
  insist(
      "failover --without", [&] { return dice().pick(survivors); },
      [names](Node& node) { return node.failover(std::nullopt, {.members = names}); });
  check_survivors(survivors, {});
}

void Disasters::lose_the_last_two() {
  Host& last = predicaments_.leave_one_standby();
  Host& primary = shard_.primary();
  std::vector<Host*> survivors = shard_.members();
  std::erase_if(survivors, [&](const Host* host) { return host == &last || host == &primary; });
  const Reach archived = predicaments_.await_archive();
  pass(dice().between(0s, 1s));
  tell("LOST {} and {}", primary.machine.name, last.machine.name);
  for (Host* host : {&primary, &last}) host->cut_power(1000h);
  load_.stop_writing();

  const Losses losses{{primary.config.name, last.config.name}, dice().one_in(5)};
  shard_.ledger.give_up_all_but(losses.repository ? Reach() : archived);
  if (!dice().one_in(3)) hide_repository();
  const bool etcd_too = dice().one_in(2);
  if (etcd_too) shard_.etcd.go_back_to({});
  predicaments_.bring_all_back();
  if (etcd_too) {
    const auto asked = [&] { return newest_copy_or(survivors); };
    insist("recover-etcd --accept-data-loss", asked, [losses](Node& node) -> Result<> {
      TRY(node.recover_record(losses, true));
      return {};
    });
  } else {
    insist(
        "failover --accept-data-loss", [&] { return dice().pick(survivors); },
        [losses](Node& node) { return node.failover(losses, {}); });
  }
  check_survivors(survivors, losses.members);
}

// The command itself works on a restored folder. This is the judgement that lets it give up every member's
// log.
void Disasters::stop_for_a_rollback() {
  if (dice().one_in(3)) faults_.take_repository_away(dice().between(1s, 8s));
  pass(dice().between(0s, 1s));
  std::vector<Host*> running = shard_.members();
  if (dice().one_in(2))
    std::ranges::stable_partition(running, [&](Host* host) { return host != &shard_.primary(); });
  for (Host* host : running) {
    tell("STOP {}", host->machine.name);
    dice().one_in(6) ? host->kill(1000h) : host->stop(dice().one_in(2), 1000h);
    pass(dice().spread(1ms, 1s));
  }
  if (!eventually(kRecoveryTime, [&] { return std::ranges::none_of(running, &Host::up); }))
    broken("stuck", "the nodes do not stop: {}", shard_.describe());
  load_.stop_writing();

  const ArchivedLog archive = must(
      "reading the archive", account_for_archive(shard_.repository().get(), shard_.record(), {}, {}, {}, {}));
  const Result<> allowed = require_all_archived(shard_.record(), archive);
  count(allowed ? "command: rollback" : "rollbacks refused");
  if (!allowed) return;
  const Reach acknowledged = shard_.ledger.acknowledged();
  if (const Reach kept = restores_.restore_the_end(); !covers(kept, acknowledged))
    broken("lost write", "a rollback would keep {} of {}", kept, acknowledged);
}

void Disasters::hide_repository() {
  const Duration lasts = dice().between(1s, 6s);
  if (dice().one_in(2)) return faults_.take_repository_away(lasts);
  tell("UNMOUNTED repository for {:.2f} s", to_seconds(lasts));
  const auto mount = [this](const std::shared_ptr<simulated::Disk>& disk) {
    for (Host& host : shard_.hosts) host.machine.mounts.at("store").disk = disk;
  };
  mount(world().add_machine("blank", "127.0.1.250").mounts.at("blank").disk);
  start_task("mount", [=, this](const std::stop_token&) {
    pass(lasts);
    mount(shard_.store);
  }).detach();
}

// The command asks the node with the newest copy of the record, which may be one that was removed.
Host* Disasters::newest_copy_or(const std::vector<Host*>& survivors) {
  const auto generation = [](const Host* host) {
    return host->up() && host->status && host->status->record ? host->status->record->generation : 0;
  };
  Host* asked = dice().pick(survivors);
  // One that is starting may have the newest.
  if (std::ranges::any_of(survivors, [&](const Host* host) { return generation(host) == 0; })) return asked;
  std::uint64_t newest = generation(std::ranges::max(survivors, {}, generation));
  for (Host& host : shard_.hosts) {
    if (!host.stray && generation(&host) > newest) newest = generation(asked = &host);
  }
  return asked;
}

void Disasters::insist(std::string_view command, const std::function<Host*()>& choose,
                       const std::function<Result<>(Node&)>& work) {
  Result<> outcome;
  const auto done = [&] {
    Host& host = *choose();
    outcome = host.ask<void>(kRecoveryTime, work);
    tell("COMMAND {} ({}): {}", command, host.machine.name, outcome ? "done" : outcome.error().message);
    if (!outcome) pass(200ms);
    return outcome.has_value();
  };
  if (!eventually(kRecoveryTime, done)) broken("stuck", "{}: {}", command, outcome.error().message);
  count(fmt::format("command: {}", command));
}

void Disasters::check_survivors(const std::vector<Host*>& survivors, const Names& lost) {
  for (const std::string& name : lost) {
    if (shard_.record().member(name) != nullptr)
      insist(
          "node remove", [primary = &shard_.primary()] { return primary; },
          [name](Node& node) { return node.remove_member(name, true); });
  }
  const Reach kept = shard_.ledger.saved();
  for (const Host* host : survivors) {
    Result<Reach> held;
    if (!eventually(kRecoveryTime, [&] {
          return (held = load_.audit(host->config, host->machine.name)) && covers(*held, kept);
        })) {
      broken(held ? "lost write" : "stuck", "{} has {}, and {} were archived: {}", host->machine.name,
             held ? fmt::to_string(*held) : held.error().message, kept, shard_.describe());
    }
  }
}

}  // namespace tideline::simulation
