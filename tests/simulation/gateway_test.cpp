// Payers without idempotency keys, behind a gateway.
#include "repo/archive/pulse.h"
#include "simulation/keyless_payers.h"
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

void pay_through(const std::function<void(Script&, KeylessPayers&)>& disturb) {
  play_script({}, [&](Script& script) {
    KeylessPayers payers(script.shard);
    disturb(script, payers);
    script.faults.wait_out();
    payers.await_more();
    script.await_health();
    payers.check();
  });
}

void switch_over(Script& script) {
  script.shard.primary().launch([](Node& node) { (void)node.switchover(""); });
}

TEST(Gateway, EachPaymentIsMadeOnceOrRefusedInAStorm) {
  pay_through([](Script& script, KeylessPayers&) {
    for (const Time end = true_time() + 10s; true_time() < end; pass(dice().between(0s, 1s)))
      dice().one_in(5) ? switch_over(script) : script.faults.inject_one();
  });
}

TEST(Gateway, APrimaryThatFailsJustBeforeItAnswersLeavesNoDoubt) {
  pay_through([](Script& script, KeylessPayers& payers) {
    for (int round = 0; round < 6; ++round) {
      script.faults.set_trap("gateway.frame", [](Host& host) {
        if (dice().one_in(3))
          host.process->frozen_until = true_time() + 5s;
        else
          dice().one_in(2) ? host.kill(1s) : host.cut_power(1s);
      });
      pass(dice().between(1s, 3s));
      payers.await_more();
    }
  });
}

// The gateway then resumes on the same node, whose old session may still be at work.
TEST(Gateway, BrokenLinksLeaveNoDoubt) {
  pay_through([](Script& script, KeylessPayers&) {
    Machine& own = *world().scheduler.process().machine;
    for (int round = 0; round < 60; ++round, pass(dice().spread(1ms, 300ms))) {
      Machine& primary = script.shard.primary().machine;
      // Frames are then lost, while later requests still arrive.
      if (dice().one_in(2)) primary.links[&own].cut_until = true_time() + 50ms;
      pass(dice().between(0ms, 40ms));
      world().network.break_connections(primary, 2);
    }
  });
}

TEST(Gateway, AReaderOutlastsEveryNodeAndMissesNoWrite) {
  play_script({}, [](Script& script) {
    const auto gateway = start_gateway(script.shard, true);
    Client writer = connect_through(*gateway, script.shard);
    must("creating the table", writer.query("CREATE TABLE paid (id int)", kRecoveryTime));
    Client reader = connect_through(*gateway, script.shard, true);
    must("preparing", reader.query("PREPARE counted AS SELECT count(*) FROM paid", kRecoveryTime));
    for (std::size_t paid = 1; paid <= 9; ++paid) {
      must("paying", writer.query("INSERT INTO paid VALUES (1)", kRecoveryTime));
      must("sending",
           reader.send_query("DO 'BEGIN PERFORM pg_sleep(0.01); END'; EXECUTE counted", kRecoveryTime));
      pass(dice().between(0ms, 20ms));
      script.node(fmt::format("n{}", paid % 3 + 1)).kill(1s);
      const std::string seen = must("reading", reader.read_answer(kRecoveryTime)).at(0).at(0);
      if (seen != std::to_string(paid)) broken("stale read", "it saw {} of {} payments", seen, paid);
      pass(1s);
      script.await_health();
    }
    if (gateway->stats().unmoved != 0) broken("stuck", "a session did not move");
  });
}

TEST(Gateway, AReceiptIsNotShownBeforeItIsSaved) {
  play_script({}, [](Script& script) {
    const auto gateway = start_gateway(script.shard);
    Client client = connect_through(*gateway, script.shard);
    must("creating the table", client.query("CREATE TABLE paid (id int)", kRecoveryTime));
    Host& primary = script.node("n1");
    script.isolate(primary, 20s);
    must("sending", client.send_query("INSERT INTO paid VALUES (1)", kRecoveryTime));
    pass(50ms);
    world().network.break_connections(primary.machine, 1);  // It resumes where its commit is only logged.
    must("paying", client.read_answer(kRecoveryTime));
    Script::power_off(primary);
    script.await("another leads", [&] { return script.shard.record().primary != "n1"; });
    if (script.sql("TABLE paid").size() != 1)
      broken("lost write", "the payment was answered, but is not there once");
  });
}

TEST(Gateway, ARequestThatEndsItsPrimaryIsSentAgainOnlyOnce) {
  play_script({}, [](Script& script) {
    const auto gateway = start_gateway(script.shard);
    Client client = connect_through(*gateway, script.shard);
    must("sending", client.send_query("SELECT pg_sleep(1000)", kRecoveryTime));
    for (int crashes = 0; crashes < 2; ++crashes) {
      script.await("it runs", [&] { return gateway->stats().moves == static_cast<std::uint64_t>(crashes); });
      script.await_health();
      script.shard.primary().kill(1s);
    }
    const Result<Client::Rows> outcome = client.read_answer(kRecoveryTime);
    if (outcome || !outcome.error().message.starts_with("40001"))
      broken("wrong answer", "it gave {}", outcome ? "rows" : outcome.error().message);
    must("going on", client.query("SELECT 1", kRecoveryTime));
  });
}

TEST(Gateway, ARollbackDoesNotMakeItPayAgain) {
  play_script({.adjust = [](Config& config) { config.backup_at.reset(); }}, [](Script& script) {
    const auto gateway = start_gateway(script.shard);
    Client client = connect_through(*gateway, script.shard);
    must("creating the table", client.query("CREATE TABLE paid (id int)", kRecoveryTime));
    const Timeline timeline = script.shard.record().timeline;
    const Lsn good =
        must("a restore point", script.command("restore-point", script.node("n1"),
                                               [](Node& node) { return node.restore_point("good", {}); }));
    // The payment is saved, but its answer does not arrive.
    script.node("n1").machine.links[world().scheduler.process().machine].cut_until = true_time() + 4min;
    must("sending", client.send_query("INSERT INTO paid VALUES (1)", kRecoveryTime));
    script.await("it is paid", [&] {
      const auto rows = Script::try_sql(script.node("n2"), "TABLE paid");
      return rows && !rows->empty();
    });
    const RollbackRequest request{
        .target = {.lsn = good, .timeline = {timeline.number, repo::id_prefix_of(timeline)}},
        .running = {"n1", "n2", "n3"}};
    must("the rollback", script.command("rollback", script.node("n3"),
                                        [request](Node& node) { return node.roll_back(request, {}); }));
    const Result<Client::Rows> outcome = client.read_answer(5min);
    if (outcome || !outcome.error().message.starts_with("08007"))
      broken("wrong answer", "the payment that was undone gave {}",
             outcome ? "success" : outcome.error().message);
    if (!script.sql("TABLE paid").empty()) broken("wrong rollback", "the payment was made again");
  });
}

}  // namespace
}  // namespace tideline::simulation
