// Scripted scenarios in which `pg_xact_status` settles a commit that is in doubt.
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kShortWait = 3s;

// Empty if the id does not come.
std::string begin_payment(Client& client, const char* confirm) {
  const auto rows =
      client.query(fmt::format("BEGIN; SET LOCAL tideline.confirm = '{}'; INSERT INTO paid VALUES "
                               "(pg_current_xact_id()::text) RETURNING id",
                               confirm),
                   kShortWait);
  return rows ? rows->at(0).at(0) : "";
}

std::string status_on(const Host& host, const std::string& id) {
  const auto rows = Script::try_sql(host, fmt::format("SELECT coalesce(pg_xact_status('{}'), 'null')", id));
  return rows ? rows->at(0).at(0) : rows.error().message;
}

TEST(Fates, SettleEachCommitThatACrashLeftInDoubt) {
  play_script({}, [](Script& script) {
    script.sql("CREATE TABLE paid (id text)");
    for (int round = 0; round < 8; ++round) {
      Host& primary = script.await_primary();
      Client client = must("connecting", Client::connect(primary.config, kRecoveryTime));
      const std::string id = begin_payment(client, "statement");
      if (round % 2 == 0) script.isolate(primary, 1s);
      (void)client.send_query("COMMIT", kShortWait);
      pass(dice().spread(10us, 20ms));
      primary.kill(dice().spread(1ms, 3s));
      script.await_health();
      const std::string status = status_on(script.await_primary(), id);
      const bool is_paid = !script.sql(fmt::format("SELECT id FROM paid WHERE id = '{}'", id)).empty();
      if (status != (is_paid ? "committed" : "aborted")) broken("wrong answer", "{} is {}", id, status);
      for (const Host* each : script.shard.members())
        script.await("every node says so", [&] { return status_on(*each, id) == status; });
    }
  });
}

TEST(Fates, APrimaryThatIsCutOffGivesNoIdNotEvenAsAProvisionalAnswer) {
  play_script({}, [](Script& script) {
    script.sql("CREATE TABLE paid (id text)");
    Client client = must("connecting", Client::connect(script.node("n1").config, kRecoveryTime));
    script.isolate(script.node("n1"), 10s);
    if (!begin_payment(client, "commit").empty()) broken("wrong answer", "an unsaved id has left");
  });
}

TEST(Fates, NoTransactionGetsTheIdOfOneThatWasLost) {
  play_script({}, [](Script& script) {
    script.sql("CREATE TABLE paid (id text)");
    script.await_archive();
    script.await_health();
    Script::power_off(script.node("n3"));
    script.await("n2 alone saves", [&] { return script.shard.record().sync_set == Names{"n2"}; });
    script.set_repository_away(true);
    // More than one logged range of numbers.
    script.sql("DO 'BEGIN FOR i IN 1..5000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END'");
    const std::string lost = script.sql("SELECT txid_current()").at(0).at(0);
    Script::power_off(script.node("n1"));
    Script::put_back(script.node("n2"), {});
    script.set_repository_away(false);
    script.start(script.node("n3"));
    const auto accept_loss = [](Node& node) { return node.failover(Losses{.members = {"n1", "n2"}}, {}); };
    script.await("the loss is accepted",
                 [&] { return script.command("failover", script.node("n3"), accept_loss).has_value(); });
    script.start(script.node("n2"));
    script.await_health();
    if (std::stoull(script.sql("SELECT txid_current()").at(0).at(0)) <= std::stoull(lost))
      broken("wrong answer", "{} will be given again", lost);
    if (status_on(script.await_primary(), lost) != "null") broken("wrong answer", "{} has a fate", lost);
  });
}

}  // namespace
}  // namespace tideline::simulation
