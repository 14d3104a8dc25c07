// Scripted scenarios in which the primary and a synchronous standby crash together, and only one returns.
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr Duration kLongEnough = 20s;

enum class Returns : bool { kStandby, kPrimary };
enum class Mishap : std::uint8_t { kNone, kSecondCrash, kReboot, kOlderFolder };

void crash_both(Returns returns, Mishap mishap) {
  SCOPED_TRACE(returns == Returns::kPrimary ? "the primary returns" : "the standby returns");
  play_script({.zones = std::vector<std::string>(5)}, [=](Script& script) {
    script.sql("CREATE TABLE paid (id int)");
    script.await_health();
    const Names sync_set = script.shard.record().sync_set;
    Host& primary = script.node("n1");
    Host& standby = script.node(sync_set.front());
    Host& back = returns == Returns::kPrimary ? primary : standby;
    const MachineCopy older = Script::copy_of(back);

    // Only those two have the payment.
    for (Host* other : script.shard.members()) {
      if (other != &primary && other != &standby) script.isolate(*other, 200ms);
    }
    script.sql("INSERT INTO paid VALUES (1)");
    primary.kill(kUntilStarted);
    standby.kill(kUntilStarted);
    if (mishap == Mishap::kReboot) Script::power_off(back);
    if (mishap == Mishap::kOlderFolder) {
      const auto memory = back.machine.run_files;
      Script::put_back(back, {older.disk.copy(), older.marks.copy()});
      back.machine.run_files = memory;
    }
    pass(3s);
    if (mishap == Mishap::kSecondCrash)
      script.faults.set_trap("election.before_claim", [&](Host&) { back.kill(1s); });
    script.start(back);
    if (mishap == Mishap::kReboot || mishap == Mishap::kOlderFolder) {
      const Timeline before = script.shard.record().timeline;
      script.keep("nobody leads", [&] { return script.shard.record().timeline == before; }, kLongEnough);
      script.start(&back == &primary ? standby : primary);
    }
    script.await_health();
    if (script.sql("TABLE paid").empty()) broken("lost write", "the payment is gone");
  });
}

TEST(Bequest, EitherSaverWillDoIfItsMachineRanOn) {
  for (const Returns returns : {Returns::kStandby, Returns::kPrimary}) {
    crash_both(returns, Mishap::kNone);
    crash_both(returns, Mishap::kSecondCrash);
  }
}

TEST(Bequest, NeitherWillDoAfterARebootOrOnAnOlderFolder) {
  for (const Returns returns : {Returns::kStandby, Returns::kPrimary}) {
    crash_both(returns, Mishap::kReboot);
    crash_both(returns, Mishap::kOlderFolder);
  }
}

// A later process joins the sync set without a notice, so only etcd's word shows that there was none.
TEST(Bequest, WillNotDoIfEtcdMayHaveForgottenThatTheStandbyRanElsewhere) {
  const auto with_notices = [](Config& config) {
    config.etcd_endpoints.emplace_back("http://127.0.1.1:2381");
  };
  play_script({.zones = std::vector<std::string>(4), .adjust = with_notices}, [](Script& script) {
    script.sql("CREATE TABLE paid (id int)");
    script.await_health();
    script.await_archive();
    Host& primary = script.node("n1");
    Host& standby = script.node(script.shard.record().sync_set.front());
    for (Host* other : script.shard.members()) {
      if (other != &primary && other != &standby) script.isolate(*other, kLongEnough);
    }
    script.await("one standby saves", [&] {
      const ShardRecord& record = script.shard.record();
      return record.confirmed && record.sync_set == Names{standby.config.name};
    });
    pass(1s);
    const auto older_etcd = script.shard.etcd.entries;
    script.set_repository_away(true);
    standby.kill(kUntilStarted);
    const MachineCopy older = Script::copy_of(standby);
    const auto first_machine = std::exchange(standby.machine.run_files, {});

    script.start(standby);
    script.sql("INSERT INTO paid VALUES (1)");
    Script::power_off(primary);
    Script::put_back(standby, {older.disk.copy(), older.marks.copy()});
    standby.machine.run_files = first_machine;
    script.shard.etcd.go_back_to(older_etcd);
    script.set_repository_away(false);
    script.start(standby);

    const Timeline before = script.shard.record().timeline;
    script.keep("nobody leads", [&] { return script.shard.record().timeline == before; }, 2 * kLongEnough);
  });
}

}  // namespace
}  // namespace tideline::simulation
