#include "simulation/rejoins.h"

#include "simulation/older_files.h"

namespace tideline::simulation {
namespace {

constexpr std::array<std::string_view, 14> kSteps{
    "gap.before_edits",        "gap.pack_installed",  "leap.before_restart",
    "gap.before_list",         "gap.batch",           "gap.before_whole",
    "rewind.planned",          "rewind.marked",       "rewind.batch_copied",
    "rewind.before_sync",      "rewind.before_cut",   "rewind.finished",
    "catch_up.before_restart", "follow.before_stream"};

void cut_off(Shard& shard, Faults& faults, Host& host, Duration lasts) {
  std::vector<Machine*> others{&shard.etcd.machine};
  for (Host& other : shard.hosts) others.push_back(&other.machine);
  for (Machine* other : others) {
    faults.cut(host.machine, *other, lasts);
    faults.cut(*other, host.machine, lasts);
  }
}

// More than a small cache holds, so that pages reach the disk past the fork.
Result<> run_ahead(Shard& shard, Faults& faults, Host& primary) {
  Client client = TRY(Client::connect(primary.config, 3s));
  TRY(client.query("CREATE TABLE IF NOT EXISTS doomed (id int PRIMARY KEY, filler text)", 3s));
  cut_off(shard, faults, primary, 2s);
  TRY(client.query(
      "BEGIN; INSERT INTO doomed SELECT id, repeat(md5(id::text), 40) FROM generate_series(1, 4000) id",
      1500ms));
  return {};
}

// Until the node passes `step`, others use the trap up.
void lie_in_wait(Faults& faults, std::string_view step, const std::weak_ptr<std::function<void()>>& disturb,
                 const Host& victim) {
  faults.set_trap(step, [=, &faults, &victim](const Host& host) {
    if (disturb.expired()) return;
    if (&host != &victim) return lie_in_wait(faults, step, disturb, victim);
    const std::function<void()> action = *disturb.lock();
    action();
  });
}

}  // namespace

void disturb_a_rejoin(Shard& shard, Load& load, Faults& faults) {
  Host& old = shard.primary();
  (void)run_ahead(shard, faults, old);
  dice().one_in(2) ? old.kill(1h) : old.cut_power(1h);
  load.await_writes("the loss of a primary that ran ahead");
  const std::string_view step = dice().pick(kSteps);
  if (!step.starts_with("rewind") || dice().one_in(3)) (void)churn(shard.primary());

  const auto disturb = std::make_shared<std::function<void()>>([&, way = dice().below(4)] {
    const Duration lasts = dice().between(0s, 3s);
    count(std::array{"rejoins killed", "rejoins killed", "rejoins cut off", "rejoins overtaken"}.at(way));
    if (way == 0) old.kill(lasts);
    if (way == 1) old.cut_power(lasts);
    if (way == 2) cut_off(shard, faults, old, lasts);
    if (way == 3) shard.primary().kill(lasts);
    if (way == 3) pass(dice().between(0s, 2s));
  });
  lie_in_wait(faults, step, disturb, old);
  old.down_until = {};
  if (!eventually(kRecoveryTime, [&] { return old.serves(); }))
    broken("stuck", "{} does not rejoin: {}", old.machine.name, shard.describe());
  const std::optional<Rejoin> rejoin = old.status->last_rejoin;
  if (rejoin && rejoin->method == RejoinMethod::kResync)
    broken("needless resync", "{} was disturbed at {}", old.machine.name, step);
}

}  // namespace tideline::simulation
