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

// Has etcd and the whole machine of n1 forget all that happens after it is made.
class Forgetting {
 public:
  static constexpr Duration kCut = 1min;

  explicit Forgetting(Script& script) : script_(script), members_(script.shard.members()) {
    script.sql(kCreate);
    script.await_archive();
    pass(1s);  // For the standbys.
    machine_ = Script::copy_of(script.node("n1"));
    record_ = script.shard.etcd.entries;
  }

  void cut_the_standbys_off() {
    for (Host* member : members_) {
      if (member != &script_.node("n1")) script_.isolate(*member, kCut);
    }
    heals_ = true_time() + kCut;
  }

  // It stays off.
  void retire(Host& host) { std::erase(members_, &host); }

  // Only the old members run afterwards, and each has restarted.
  void put_back() {
    for (Host& host : script_.shard.hosts) Script::power_off(host);
    Script::put_back(script_.node("n1"), std::move(machine_));
    pass(std::max<Duration>(heals_ - true_time(), 0s) + 2s);
    tell("ETCD goes back");
    script_.shard.etcd.go_back_to(record_);
    for (Host* member : members_) member->down_until = {};
  }

  void require_that_nobody_leads(const std::function<void()>& at_each_look = [] {}) {
    const auto none_leads = [&] {
      at_each_look();
      return std::ranges::none_of(members_, [](const Host* host) { return host->is(NodeState::kPrimary); });
    };
    script_.keep("nobody leads without the payment", none_leads, 1min);
  }

 private:
  Script& script_;
  std::vector<Host*> members_;
  Time heals_ = true_time();
  MachineCopy machine_;
  std::map<std::string, EtcdEntry> record_;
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
    forgetting.cut_the_standbys_off();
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
    forgetting.cut_the_standbys_off();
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

// Each name in a listing takes so long. With the longer time, no listing ever ends.
class SlowListing : public testing::TestWithParam<Duration> {
 protected:
  static void slow_listings_down() {
    world().at_fault_point = [delay = GetParam(), before = world().at_fault_point](std::string_view point) {
      if (point == "repo.store.listed_name") pass(delay);
      return before(point);
    };
  }

  static bool says_that_it_waits(Script& script) {
    return std::ranges::any_of(script.shard.hosts, [](const Host& host) {
      return host.status && host.status->reason.contains("waiting for the repository, which is slow");
    });
  }

  static void require_a_wait(Script& script, Forgetting& forgetting) {
    slow_listings_down();
    bool said_so = false;
    for (int minute = 0; minute < 3; ++minute) {
      forgetting.require_that_nobody_leads([&] { said_so = said_so || says_that_it_waits(script); });
    }
    if (!said_so) broken("silent wait", "no node says that it waits for the repository");
  }
};
INSTANTIATE_TEST_SUITE_P(Roles, SlowListing, testing::Values(20s, 1h));

TEST_P(SlowListing, HidesNoChangeOfMembers) {
  play_script({}, [](Script& script) {
    Forgetting forgetting(script);
    forgetting.cut_the_standbys_off();
    remove_the_standbys(script);
    script.sql(kPay);
    script.await_archive();
    forgetting.put_back();
    require_a_wait(script, forgetting);
  });
}

TEST_P(SlowListing, HidesNothingThatThePrimaryOfAPairSavedAlone) {
  play_script({.zones = {"", ""}}, [](Script& script) {
    Forgetting forgetting(script);
    forgetting.cut_the_standbys_off();
    script.set_repository_away(true);
    remove_the_standbys(script);
    script.set_repository_away(false);
    script.sql(kPay);
    script.await_archive();
    forgetting.put_back();
    require_a_wait(script, forgetting);
  });
}

TEST_P(SlowListing, DelaysAnElectionUntilItEndsOrTheRepositoryIsGivenUp) {
  play_script({.zones = {"", ""}}, [](Script& script) {
    script.sql(kCreate);
    script.sql(kPay);
    script.await_archive();
    for (Host* member : script.shard.members()) Script::power_off(*member);
    ++script.shard.etcd.restarts;
    slow_listings_down();
    for (Host* member : script.shard.members()) script.start(*member);
    script.await("a node says that it waits", [&] { return says_that_it_waits(script); });
    if (GetParam() == 1h) {
      (void)script.command("failover", script.node("n1"),
                           [](Node& node) { return node.failover(Losses{.repository = true}, {}); });
    }
    const auto leads = [](const Host& host) { return host.is(NodeState::kPrimary); };
    script.await("a node leads", [&] { return std::ranges::any_of(script.shard.hosts, leads); }, 30min);
    require_the_payment(script);
  });
}

TEST(Roles, ASingleNodeThatNeedsNoRepositoryDoesNotWaitForASlowOne) {
  for (const bool crashes : {false, true}) {
    play_script({.zones = {""}}, [crashes](Script& script) {
      Host& only = script.node("n1");
      script.sql(kCreate);
      script.sql(kPay);
      script.await_archive();
      script.slow_repository_down(10s);
      const Timeline before = script.shard.record().timeline;
      crashes ? only.kill(1s) : only.stop(false, 1s);
      script.await("n1 has stopped", [&] { return !only.up(); });
      script.await("n1 leads again", [&] { return script.shard.record().timeline != before; }, 30s);
      require_the_payment(script);
    });
  }
}

Result<> add(Script& script, const Host& added, const std::string& replaced = "") {
  return script.command("node add", script.node("n1"), [member = added.member(), replaced](Node& node) {
    return node.add_member(member, false, replaced);
  });
}

// Whatever the shard makes of the payment, it must not lose one that it has acknowledged.
void pay_and_forget(Script& script, Forgetting& forgetting) {
  pass(10s);
  const bool is_saved = Script::try_sql(script.node("n1"), kPay, 20s).has_value();
  forgetting.put_back();
  script.set_repository_away(true);
  if (is_saved) return forgetting.require_that_nobody_leads();
  script.await_primary();
}

class Newcomer : public testing::TestWithParam<std::vector<std::string>> {};
INSTANTIATE_TEST_SUITE_P(Roles, Newcomer,
                         testing::Values(std::vector<std::string>{"", ""},
                                         std::vector<std::string>{"", "", ""},
                                         std::vector<std::string>{"a", "a", "b", "b", "c"}));

TEST_P(Newcomer, IsRefusedWhileNoStandbyAnswers) {
  play_script({.zones = GetParam()}, [](Script& script) {
    const Host& added = script.shard.add_host("d");
    Forgetting forgetting(script);
    forgetting.cut_the_standbys_off();
    const Result<> outcome = add(script, added);
    pay_and_forget(script, forgetting);
    if (outcome) broken("wrong outcome", "the node was added");
  });
}

TEST_P(Newcomer, SavesNoWriteIfTheStandbysFallSilentAsItIsAdded) {
  play_script({.zones = GetParam()}, [](Script& script) {
    const Host& added = script.shard.add_host("d");
    Forgetting forgetting(script);
    script.faults.set_trap("members.before_add", [&](Host&) { forgetting.cut_the_standbys_off(); });
    must("adding", add(script, added));
    pay_and_forget(script, forgetting);
  });
}

TEST_P(Newcomer, IsLetInOnceAStandbyReturns) {
  play_script({.zones = GetParam()}, [](Script& script) {
    const std::vector<Host*> old = script.shard.members();
    const Host& added = script.shard.add_host("d");
    script.faults.set_trap("members.before_add", [&](Host& primary) {
      for (Host* host : old) {
        if (host != &primary) Script::power_off(*host);
      }
    });
    must("adding", add(script, added));
    script.keep("it does not serve", [&] { return !added.serves(); });
    script.start(*old.back());
    script.await("it saves writes",
                 [&] { return added.serves() && script.shard.record().is_sync(added.config.name); });
  });
}

TEST_P(Newcomer, IsRememberedByAStandbyThatFailsAfterwards) {
  play_script({.zones = GetParam()}, [](Script& script) {
    const Host& added = script.shard.add_host("d");
    Forgetting forgetting(script);
    must("adding", add(script, added));
    forgetting.cut_the_standbys_off();
    script.sql(kPay);
    forgetting.put_back();
    script.set_repository_away(true);
    forgetting.require_that_nobody_leads();
  });
}

TEST_P(Newcomer, SavesWritesInPlaceOfAStandbyThatStaysOff) {
  play_script({.zones = GetParam()}, [](Script& script) {
    const Host& added = script.shard.add_host("d");
    Forgetting forgetting(script);
    forgetting.cut_the_standbys_off();
    must("replacing", add(script, added, "n2"));
    forgetting.retire(script.node("n2"));
    script.sql(kPay);
    forgetting.put_back();
    script.set_repository_away(true);
    forgetting.require_that_nobody_leads();
  });
}

TEST(Roles, ASingleNodeGainsAMemberOnlyWithItsRepository) {
  play_script({.zones = {""}}, [](Script& script) {
    const Host& added = script.shard.add_host();
    Forgetting forgetting(script);
    script.set_repository_away(true);
    if (add(script, added)) broken("wrong outcome", "the node was added");
    script.set_repository_away(false);
    script.faults.set_trap("members.before_add", [&](Host&) { script.set_repository_away(true); });
    must("adding", add(script, added));
    script.keep("it does not serve", [&] { return !added.serves(); });
    script.set_repository_away(false);
    script.await("it serves", [&] { return added.serves(); });
    script.set_repository_away(true);
    script.sql(kPay);
    forgetting.put_back();
    script.set_repository_away(false);
    forgetting.require_that_nobody_leads();
  });
}

TEST(Roles, ASingleNodeNeedsNoRepositoryAfterACrashUnlessItsMachineOrEtcdHasRestarted) {
  play_script({.zones = {""}}, [](Script& script) {
    Host& only = script.node("n1");
    script.sql(kCreate);
    script.await_archive();
    pass(1s);
    script.set_repository_away(true);
    script.sql(kPay);
    only.kill(1s);
    require_the_payment(script);

    script.sql("CREATE TABLE refunds (id int)");
    only.kill(1s);
    if (dice().one_in(2)) {
      only.cut_power(1s);
    } else {
      ++script.shard.etcd.restarts;
    }
    script.keep("it waits", [&] { return !only.is(NodeState::kPrimary); });
    script.set_repository_away(false);
    require_the_payment(script);
  });
}

TEST(Roles, TheSyncSetSpansTwoZonesAgainAfterARestart) {
  play_script({.zones = {"a", "a", "b", "b", "c"}}, [](Script& script) {
    script.sql(kCreate);
    Script::power_off(script.node("n5"));
    script.await("zone b has both seats",
                 [&] { return script.shard.record().sync_set == Names{"n3", "n4"}; });
    script.start(script.node("n5"));
    script.await("n5 has a seat", [&] { return script.shard.record().is_sync("n5"); });
    script.await_health();
    script.set_repository_away(true);
    for (const char* name : {"n3", "n4"}) Script::power_off(script.node(name));
    script.shard.etcd.away_until = true_time() + kUntilStarted;
    script.sql(kPay);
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

// With three members silent, only the note of etcd's processes rules a rival out.
TEST(Roles, ARestartOfEtcdThatFailsNoReadIsSoonNoted) {
  play_script({.zones = {"", "", "", "", ""}}, [](Script& script) {
    script.sql(kCreate);
    pass(dice().between(20s, 30s));  // By then the primary's looks are rare.
    ++script.shard.etcd.restarts;
    pass(2s);
    const ShardRecord record = script.shard.record();
    std::vector<Host*> standbys = script.shard.members();
    std::erase(standbys, &script.await_primary());
    standbys.erase(
        std::ranges::find_if(standbys, [&](const Host* host) { return !record.is_sync(host->config.name); }));
    for (Host* standby : standbys) Script::power_off(*standby);
    script.sql(kPay);
  });
}

}  // namespace
}  // namespace tideline::simulation
