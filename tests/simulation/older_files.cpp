#include "simulation/older_files.h"

namespace tideline::simulation {
namespace {

void checkpoint(Host& host) {
  (void)host.ask<void>(5s, [](Node& node) { return node.checkpoint(0s, {}); });
}

}  // namespace

Result<> churn(const Host& primary) {
  Client client = TRY(Client::connect(primary.config, 3s));
  TRY(
      client.query("CREATE TABLE churn (id int PRIMARY KEY, filler text);"
                   "INSERT INTO churn SELECT id, '' FROM generate_series(1, 20) id",
                   3s));
  for (int round = 0; round < 60; ++round) {
    TRY(client.query(fmt::format("UPDATE churn SET filler = repeat(md5('{}'), 40)", round), 3s));
    pass(30ms);
  }
  TRY(client.query("DROP TABLE churn", 3s));
  return {};
}

Host& lean_on_an_older_file(Shard& shard, Load& load, Faults& faults, Commands& commands,
                            Restores& restores) {
  std::vector<Host*> others = shard.members();
  Host& host = dice().one_in(2) ? shard.primary() : *dice().pick(others);
  std::erase_if(others, [&](const Host* other) { return other == &host || other == &shard.primary(); });
  Host& absent = *dice().pick(others);

  for (Host* each : {&host, &absent}) checkpoint(*each);
  restores.back_up(host);
  const simulated::Volume older = host.disk().volume.copy();
  absent.kill(1h);
  load.await_writes("the loss of a standby");
  if (dice().one_in(4)) (void)commands.switchover("");
  load.burst(200 * kKiB);
  (void)churn(shard.primary());
  checkpoint(host);
  pass(shard.settings.archive_interval + 500ms);

  faults.turn_back(host, older, Faults::Files::kAny);
  if (eventually(5s, [&] { return host.serves(); }) && !host.damaged) {
    restores.back_up(host, true);
    if (&host != &shard.primary()) (void)commands.switchover(host.config.name);
  }
  absent.down_until = {};
  eventually(5s, [&] { return absent.serves(); });
  return host;
}

}  // namespace tideline::simulation
