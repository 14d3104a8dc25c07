#include "simulation/restores.h"

#include <fmt/ranges.h>

#include "node/config/repo_settings.h"
#include "node/repository/origin_link.h"
#include "repo/restore/incremental_check.h"
#include "repo/upkeep/expire.h"
#include "simulation/twin_restore.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 10s;

void restore_through_power_cuts(Host& host, const std::string& what, const std::function<void()>& meanwhile,
                                const std::function<Result<>()>& restore) {
  const Promise<Result<>> restored;
  const auto start = [&] {
    world().scheduler.start(world().start_process(host.machine), "restore",
                            [&] { restored.keep(restore()); });
  };
  start();
  // A lease that is left behind would hold up the expiry that `meanwhile` runs.
  for (Duration life = 1ms; !meanwhile && life < 2s && !restored.wait_until(deadline_in(life));
       life += dice().between(Duration(), 2 * life)) {
    world().cut_power(host.machine, true_time());
    count("power cuts in restores");
    start();
  }
  if (meanwhile) {
    while (!host.disk().volume.find(host.config.data_dir) && !restored.wait_until(deadline_in(1ms))) {
    }
    host.machine.mounts.at("store").hung_until = true_time() + 3s;
    meanwhile();
  }
  if (!restored.wait_until(deadline_in(60s))) broken("stuck", "restoring {} does not end", what);
  must("restoring " + what, restored.get());
  host.cut_power(0s);
}

}  // namespace

Restores::Restores(Shard& shard, Load& load)
    : shard_(shard),
      load_(load),
      has_tables_(must(
          "status", shard.primary().ask<Lsn>(kPatience, [](Node& node) { return node.status().saved; }))) {}

Result<> Restores::start_backup(Host& host) {
  const repo::BackupRequest request{.id = repo::new_backup_id(),
                                    .incremental = dice().one_in(2),
                                    .max_rate = dice().below(2) * 2 * kMiB,
                                    .checkpoint_spread = dice().one_in(4) ? 1s : 0s};
  return host.ask<void>(kPatience, [request](Node& node) { return node.start_backup(request); });
}

std::string Restores::back_up(Host& host, bool incremental) {
  const repo::BackupRequest request{.id = repo::new_backup_id(), .incremental = incremental};
  must("a backup", host.ask<void>(kPatience, [request](Node& node) { return node.start_backup(request); }));
  const auto ask = [id = request.id](Node& node) { return node.backup_progress(id); };
  repo::BackupProgress progress;
  eventually(kRecoveryTime, [&] {
    return (progress = must("a backup", host.ask<repo::BackupProgress>(kPatience, ask))).finished();
  });
  if (progress.phase != repo::BackupProgress::Phase::kComplete)
    broken("stuck", "a backup is {}: {}", name_of(progress.phase), progress.failure);
  return request.id;
}

Result<> Restores::expire(std::size_t keep) {
  TRY(repo::expire(*shard_.repository(), keep, false, {}));
  return {};
}

Result<> Restores::make_restore_point() {
  Point point{.name = fmt::format("point-{}", ++numbers_), .saved_before = shard_.ledger.saved()};
  point.position = TRY(shard_.primary().ask<Lsn>(
      kPatience, [name = point.name](Node& node) { return node.restore_point(name, {}); }));
  point.first_after = shard_.ledger.next_id();
  points_.push_back(point);
  return {};
}

Host& add_lone_host(Shard& shard, const std::string& name) {
  Config config = shard.config_for("restored");
  config.shard = name;
  config.repo.clear();
  config.second_repo.clear();
  config.backup_at.reset();
  Host& host = *new Host(config.shard, config, shard.store);
  host.machine.mounts["second"].disk = shard.second_store;
  host.down_until = simulated::kForever;
  world().network.route_to(host.machine);
  return host;
}

void found_lone_shard(Host& host) {
  must("registering",
       ShardStore(EtcdOptions()).create(ShardRecord::fresh(host.config.shard, {host.member()})));
  host.down_until = {};
}

Lsn restore_on_demand(Host& host, const Config& source, const repo::RestoreTarget& target, bool read_only) {
  Lsn position;
  restore_through_power_cuts(host, "on demand", {}, [&]() -> Result<> {
    // The power may have gone just after the last step.
    const Result<ControlState> state = Control::peek(host.config.data_dir);
    if (state && state->origin && state->condition == Condition::kSound) return {};
    const auto repository = TRY(repo::Repository::open(repository_options(source)));
    const repo::RestorePlan plan = TRY(repo::plan_restore(*repository, target, {}, repo::Planning::kQuick));
    position = plan.target;
    return repo::restore_on_demand(repository, plan, host.config.data_dir, {origin_place(source), read_only},
                                   {});
  });
  return position;
}

Host& restore_into_a_shard(Shard& shard, const std::string& name, const repo::RestoreTarget& target,
                           const std::string& what, const std::function<void()>& meanwhile) {
  tell("RESTORE {}", what);
  count("restores");
  Host& host = add_lone_host(shard, name);
  restore_through_power_cuts(host, what, meanwhile, [&] {
    const auto repository = shard.repository();
    repo::Progress progress;
    const repo::RestorePlan plan = must("planning " + what, repo::plan_restore(*repository, target, {}));
    // The power may have gone just after the last step.
    const repo::RestoreOptions options{.cache_bytes = 16 * kMiB, .noting_bytes = 16 * kKiB, .reuse = true};
    Result<> restored = repo::restore(repository, plan, host.config.data_dir, options, progress, {});
    count("restores that kept pages", progress.kept != 0 ? 1 : 0);
    return restored;
  });
  // Only while the repository stands still do both get the same plan.
  std::optional<TwinRestore> twin;
  if (std::ranges::none_of(shard.hosts, &Host::up) && dice().one_in(4)) twin.emplace(host);

  found_lone_shard(host);
  if (!eventually(30s, [&] { return host.serves(); })) broken("wrong restore", "{} does not serve", what);
  if (twin) twin->compare(shard, target, what);
  return host;
}

Reach Restores::restore(const repo::RestoreTarget& target, const std::string& what,
                        const std::function<void()>& meanwhile) {
  Host& host = restore_into_a_shard(shard_, fmt::format("restored-{}", ++numbers_), target, what, meanwhile);
  if (last_rows_) {
    pass(1s);  // Clean-up must do no harm either.
    const bool is_at_end = !target.lsn && !target.name;
    if (Turnover::audit(host.config, what) != *last_rows_ && is_at_end)
      broken("wrong restore", "{} has other rows than the shard", what);
  }
  const Reach reach = must("reading " + what, load_.audit(host.config, what));
  host.kill(1000h);
  return reach;
}

void Restores::restore_beside_expiry() {
  if (shard_.settings.backup_at) return;  // It could expire the backup before the restore begins.
  const std::string older = back_up(shard_.primary());
  restore({.backup = older}, "a backup beside its expiry", [&] {
    back_up(shard_.primary());
    (void)expire(1);
  });
}

void Restores::check_incrementals(const repo::Overview& overview) {
  const auto repository = shard_.repository();
  for (const repo::BackupInfo& backup : overview.backups) {
    if (backup.parent.empty() || !backup.restorable_on(overview.history)) continue;
    count("incrementals");
    const repo::Outcome manifest =
        must("a manifest", repo::BackupFolder(*repository, backup.id, {}).manifest());
    if (!manifest.exact()) broken("wrong restore", "{} would be passed over", backup.id);
    const auto checked = repo::check_against_log(repository, backup.id, manifest.plan, overview.history, {});
    if (!checked) broken("wrong restore", "{}", checked.error().message);
  }
}

void Restores::check() {
  if (dice().one_in(3)) {
    Turnover(shard_).play([&](bool incremental) { back_up(*dice().pick(shard_.members()), incremental); });
    last_rows_ = Turnover::audit(shard_.primary().config, "the shard");
  }
  const Reach saved = shard_.ledger.saved();
  if (!eventually(60s, [&] { return make_restore_point().has_value(); }))
    broken("stuck", "the archive does not catch up: {}", shard_.describe());
  if (!shard_.settings.second_repo.empty()) {
    pass(200ms);  // For a status that has the restore point.
    shard_.await_second();
    // A shard that was restored has no log from the beginning, and its backup may still be on its way.
    if (!shard_.origin && dice().one_in(2)) {
      count("runs that restore from the second repository");
      shard_.settings = shard_.settings.for_second();
    }
  }

  const auto repository = shard_.repository();
  repo::Overview overview;
  const auto settled = [&] {
    overview = must("listing", repo::overview(*repository, {}));
    return shard_.settings.backup_at ||
           std::ranges::count(overview.backups, repo::BackupState::kRunning, &repo::BackupInfo::state) == 0;
  };
  if (!eventually(60s, settled)) broken("stuck", "a backup runs for ever");
  // A schedule would go on expiring.
  for (Host& host : shard_.hosts) host.kill(1000h);
  settled();
  std::erase_if(overview.backups,
                [](const repo::BackupInfo& backup) { return backup.state != repo::BackupState::kComplete; });
  count("complete backups", overview.backups.size());

  check_incrementals(overview);

  // One that is pinned after a boot may outlive the log, and then promises only its end mark.
  for (const repo::BackupInfo& pinned : overview.backups) {
    if (pinned.outlives_log && pinned.timeline == overview.history.newest())
      broken("wrong restore", "{} has lost its later log, though no boot came after it", pinned.id);
    if (pinned.outlives_log && pinned.end >= has_tables_)
      restore({.lsn = pinned.end, .backup = pinned.id}, "the end mark of " + pinned.id);
  }
  std::erase_if(overview.backups, std::mem_fn(&repo::BackupInfo::outlives_log));
  const std::string backup = overview.backups.empty()         ? ""
                             : last_rows_ && dice().one_in(2) ? overview.backups.back().id
                                                              : dice().pick(overview.backups).id;
  if (const Reach reach =
          restore({.backup = backup}, "the archive's end from " + (backup.empty() ? "its start" : backup));
      !covers(reach, saved))
    broken("wrong restore", "the archive's end has {}, not {}", reach, saved);
  if (overview.backups.empty()) return;

  const repo::BackupInfo& base = dice().pick(overview.backups);
  const Point& point = dice().pick(points_);
  if (point.position < base.end || &point == &points_.back()) {
    if (base.end >= has_tables_) restore({.lsn = base.end, .backup = base.id}, "the end mark of " + base.id);
    return;
  }
  const Reach reach = restore({.name = point.name, .backup = base.id}, point.name);
  const std::set<TransferId> held = shard_.ledger.transfers_in(reach);
  if (!covers(reach, point.saved_before) || held.lower_bound(point.first_after) != held.end())
    broken("wrong restore", "{} has {}, and {} were saved before it", point.name, reach, point.saved_before);
}

}  // namespace tideline::simulation
