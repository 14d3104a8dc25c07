// Scripted scenarios of a rollback beside standbys that are out of reach.
#include <fmt/ranges.h>

#include "repo/archive/pulse.h"
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kLongCut = 30s;

// A schedule of backups would expire the target.
Shape shape_of(std::size_t nodes) {
  return {.zones = std::vector<std::string>(nodes),
          .adjust = [](Config& config) { config.backup_at.reset(); }};
}

// Makes a payment that a rollback by n3 is to undo.
RollbackRequest make_a_mistake(Script& script) {
  script.sql("CREATE TABLE payments (id int PRIMARY KEY)");
  const Timeline timeline = script.shard.record().timeline;
  const Lsn good = must("a restore point", script.command("restore-point", script.node("n1"), [](Node& node) {
    return node.restore_point("good", {});
  }));
  script.sql("INSERT INTO payments VALUES (1)");
  script.await_health();
  return {.target = {.lsn = good, .timeline = {timeline.number, repo::id_prefix_of(timeline)}},
          .running = {"n1", "n2", "n3"}};
}

Result<RollbackSummary> roll_back(Script& script, const RollbackRequest& request) {
  return script.command("rollback", script.node("n3"),
                        [request](Node& node) { return node.roll_back(request, {}); });
}

bool shows_the_mistake(const Host& host) {
  const Result<Client::Rows> rows = Script::try_sql(host, "TABLE payments", 1s);
  return rows && !rows->empty();
}

void require_it_undone(Script& script) {
  script.keep("n2 does not show what was undone", [&] { return !shows_the_mistake(script.node("n2")); }, 3s);
  script.await_health();
  if (shows_the_mistake(script.node("n2"))) broken("wrong rollback", "n2 has kept the payment");
}

TEST(Rollback, AStandbyThatIsCutOffAtAnyStepNeverShowsWhatWasUndone) {
  for (const char* step : {"rollback.writes_stopped", "rollback.before_record", "rollback.members_closed",
                           "rollback.after_record"}) {
    SCOPED_TRACE(step);
    play_script(shape_of(3), [step](Script& script) {
      const RollbackRequest request = make_a_mistake(script);
      script.faults.set_trap(step, [&](Host&) { script.isolate(script.node("n2"), kLongCut); });
      const Result<RollbackSummary> outcome = roll_back(script, request);
      if (outcome) return require_it_undone(script);
      if (!outcome.error().message.contains("n2 does not answer")) must("the rollback", outcome);
      script.await_health();
      if (script.sql("TABLE payments").empty()) broken("lost write", "a refused rollback took effect");
    });
  }
}

TEST(Rollback, AStandbyThatStartsAfterTheLastLookWaits) {
  play_script(shape_of(4), [](Script& script) {
    RollbackRequest request = make_a_mistake(script);
    request.running.emplace_back("n4");
    Host& late = script.node("n2");
    script.faults.set_trap("rollback.members_closed", [&](Host&) {
      late.kill(0s);
      script.await("n2 follows n1 again", [&] { return late.status && late.status->following == "n1"; });
      script.keep("n2 lets no client in", [&] { return !late.serves(); }, 10s);
    });
    must("the rollback", roll_back(script, request));
    require_it_undone(script);
  });
}

// To the rollback's leader, a node that was killed again looks as one behind a firewall does.
TEST(Rollback, RefusesIfAStandbyThatWasStoppedHasServedSince) {
  play_script(shape_of(4), [](Script& script) {
    RollbackRequest request = make_a_mistake(script);
    Host& late = script.node("n2");
    const auto look = [&] {
      request.dry_run = true;
      request.permissions.reset();
      request.permissions = must("a dry run", roll_back(script, request)).permissions;
      request.dry_run = false;
    };
    late.kill(kUntilStarted);
    script.await_health();
    request.running = {"n1", "n3", "n4"};
    look();
    script.start(late);
    script.await_health();
    late.kill(kUntilStarted);
    script.await_health();
    const Result<RollbackSummary> outcome = roll_back(script, request);
    if (outcome) broken("wrong rollback", "it passed over n2, which may still serve");
    if (!outcome.error().message.contains("n2 does not answer")) must("the rollback", outcome);
    script.await_health();
    look();
    must("the rollback", roll_back(script, request));
  });
}

TEST(Rollback, StandbysServeAgainIfItsLeaderFailsBeforeTheDecision) {
  play_script(shape_of(3), [](Script& script) {
    const RollbackRequest request = make_a_mistake(script);
    script.faults.set_trap("rollback.members_closed", [&](Host& leader) {
      script.await("n2 is closed", [&] { return !script.node("n2").serves(); });
      Script::power_off(leader);
    });
    script.node("n3").launch([request](Node& node) { (void)node.roll_back(request, {}); });
    script.await("n3 has failed", [&] { return !script.node("n3").up(); });
    script.await_health();
    if (!shows_the_mistake(script.node("n2"))) broken("lost write", "n2 lacks the payment");
  });
}

}  // namespace
}  // namespace tideline::simulation
