// Scripted scenarios of elections and changes of members.
#include <fmt/ranges.h>

#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr const char* kCreate = "CREATE TABLE payments (id int PRIMARY KEY)";
constexpr const char* kPay = "INSERT INTO payments VALUES (1)";

void require_the_payment(Script& script) {
  if (const Client::Rows rows = script.sql("TABLE payments"); rows != Client::Rows{{"1"}})
    broken("lost write", "{} leads with the payments {}", script.shard.record().primary, rows);
}

// Each does all that the record of etcd and the machine of n1 are to forget.
class Forgetting {
 public:
  static constexpr Duration kCut = 2min;

  // Cuts the standbys off.
  explicit Forgetting(Script& script) : script_(script) {
    script.sql(kCreate);
    script.await_archive();
    for (Host* member : script.shard.members()) {
      if (member != &script.node("n1")) script.isolate(*member, kCut);
    }
    pass(100ms);
    machine_ = Script::copy_of(script.node("n1"));
    record_ = script.shard.etcd.entries;
    members_ = script.shard.members();
  }

  // Only the old members run afterwards, and each has restarted.
  void put_back() {
    for (Host& host : script_.shard.hosts) Script::power_off(host);
    Script::put_back(script_.node("n1"), std::move(machine_));
    pass(heals_ - true_time() + 2s);
    tell("ETCD goes back");
    script_.shard.etcd.go_back_to(record_);
    for (Host* member : members_) member->down_until = {};
  }

  void require_that_nobody_leads() {
    const auto none_leads = [&] {
      return std::ranges::none_of(members_, [](const Host* host) { return host->is(NodeState::kPrimary); });
    };
    script_.keep("nobody leads without the payment", none_leads, 5min);
  }

 private:
  Script& script_;
  const Time heals_ = true_time() + kCut;
  MachineCopy machine_;
  std::map<std::string, EtcdEntry> record_;
  std::vector<Host*> members_;
};

// The one that is alone in the sync set can only go last.
void remove_the_standbys(Script& script) {
  script.await("n1 is the only member", [&] {
    for (const Host* member : script.shard.members()) {
      const auto remove = [name = member->config.name](Node& node) { return node.remove_member(name, true); };
      if (member != &script.node("n1")) (void)script.command("node remove", script.node("n1"), remove);
    }
    return script.shard.members().size() == 1;
  });
}

class SlowRepository : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(Roles, SlowRepository, testing::Values(1200ms, 10s));

TEST_P(SlowRepository, StillShowsAChangeOfMembers) {
  play_script({}, [](Script& script) {
    Forgetting forgetting(script);
    remove_the_standbys(script);
    script.sql(kPay);
    script.await_archive();
    forgetting.put_back();
    script.slow_repository_down(GetParam());
    forgetting.require_that_nobody_leads();
  });
}

TEST_P(SlowRepository, StillShowsWhatThePrimaryOfAPairSavedAlone) {
  play_script({.zones = {"", ""}}, [](Script& script) {
    Forgetting forgetting(script);
    script.set_repository_away(true);  // So only its archive can tell.
    remove_the_standbys(script);
    script.set_repository_away(false);
    script.sql(kPay);
    script.await_archive();
    forgetting.put_back();
    script.slow_repository_down(GetParam());
    forgetting.require_that_nobody_leads();
  });
}

TEST_P(SlowRepository, OnlyDelaysASingleNodeAfterACrash) {
  play_script({.zones = {""}}, [](Script& script) {
    script.sql(kCreate);
    script.sql(kPay);
    script.await_archive();
    Script::power_off(script.node("n1"));
    ++script.shard.etcd.restarts;
    script.slow_repository_down(GetParam());
    script.start(script.node("n1"));
    script.await("n1 leads", [&] { return script.node("n1").is(NodeState::kPrimary); }, 100 * GetParam());
    require_the_payment(script);
  });
}

TEST(Roles, AShardStartsAfterAPowerCutWhileTheRepositoryHangs) {
  play_script({}, [](Script& script) {
    script.sql(kCreate);
    script.sql(kPay);
    for (Host& host : script.shard.hosts) host.cut_power(1s);
    ++script.shard.etcd.restarts;
    script.shard.store->stalled_until = true_time() + kUntilStarted;
    require_the_payment(script);
  });
}

TEST(Roles, AStandbyTakesOverWithWhatWasSaved) {
  play_script({}, [](Script& script) {
    script.sql(kCreate);
    script.sql(kPay);
    Script::power_off(script.node("n1"));
    require_the_payment(script);
    script.start(script.node("n1"));
    script.await_health();
    script.watch.check_pages();
  });
}

}  // namespace
}  // namespace tideline::simulation
