// Scripted scenarios of a shard that follows another, takes its place, and gives it back.
#include "simulation/sites.h"

#include "repo/archive/pulse.h"
#include "repo/restore/pin.h"
#include "repo/store/notices.h"
#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr std::int64_t kLeap = 10'000'000;
constexpr const char* kDraw = "SELECT nextval('s')";

void play_sites(const std::function<void(Script&, Sites&)>& steps) {
  play_script(Sites::shape(), [&](Script& script) {
    Sites sites(script);
    steps(script, sites);
    end_run();  // While the western hosts still exist.
  });
}

std::int64_t number_in(const Client::Rows& rows) { return std::stoll(rows.at(0).at(0)); }

void require_between(std::int64_t low, std::int64_t drawn, std::int64_t high) {
  if (drawn <= low || drawn > high) broken("wrong number", "{} is not in ({}, {}]", drawn, low, high);
}

void free_some_pages(Sites& sites, const Site& site) {
  sites.sql(site, "CREATE TABLE scrap AS SELECT i, md5(i::text) FROM generate_series(1, 3000) i");
  sites.sql(site, "DROP TABLE scrap");
  pass(3s);  // For the clean-up.
}

void pay_a_little(Sites& sites, const Site& site) {
  const Task payer = sites.pay_at(site);
  sites.await_payments(20);
}

void move(Sites& sites, const Site& from, const Site& to) {
  {
    const Task payer = sites.pay_at(from);
    sites.await_payments(20);
    if (!must("the move", sites.promote(to, {.planned = true})).lacks_nothing)
      broken("lost write", "it says so");
  }
  sites.account_for_payments(to);
  sites.await_fence(from);
  sites.follow(from, to);
  sites.await_health(from);
}

// The old site goes on for a while beside a link that is cut, and then loses its power.
void lose(Sites& sites, const Site& lost, const Site& heir) {
  {
    const Task payer = sites.pay_at(lost);
    sites.await_payments(20);
    sites.set_cut_off(true);
    sites.await_payments(20 + dice().below(200));
    Sites::power_off(lost);
  }
  must("the promotion", sites.promote(heir, {}));
  sites.await_health(heir);
}

void bring_back(Sites& sites, const Site& old, const Site& leader) {
  sites.set_cut_off(false);
  Sites::power_on(old);
  sites.await_fence(old);
  sites.follow(old, leader);
  sites.await_health(old);
}

TEST(Sites, AFollowerKeepsUpThroughFailoversAndPowerCuts) {
  play_sites([](Script&, Sites& sites) {
    {
      const Task payer = sites.pay_at(sites.east);
      sites.back_up(sites.east);
      sites.found_west();
      for (int round = 0; round < 3; ++round) {
        sites.await_primary(sites.east).cut_power(dice().spread(100ms, 3s));
        pass(dice().spread(10ms, 2s));
        dice().pick(sites.west.hosts)->cut_power(dice().spread(100ms, 3s));
        sites.await_payments(20);
        sites.await_health(sites.east);
      }
    }
    sites.await_same_rows(sites.west, sites.east);
    if (Script::try_sql(*sites.west.hosts.front(), "DELETE FROM payments"))
      broken("wrong outcome", "it wrote");
  });
}

TEST(Sites, ADelayHoldsAMistakeBackAndAPromotionCanGiveItUp) {
  play_sites([](Script& script, Sites& sites) {
    pay_a_little(sites, sites.east);
    const Client::Rows good = sites.sql(sites.east, Sites::kRows);
    pass(30s);
    sites.found_west([](Config&) {}, 30s);
    sites.await_same_rows(sites.west, sites.east);
    sites.sql(sites.east, "DELETE FROM payments");
    Host& reader = *sites.west.hosts.front();
    const auto is_spared = [&] { return Script::try_sql(reader, Sites::kRows) == good; };
    script.keep("the mistake is held back", is_spared, 20s);
    must("pausing", script.command("pause", reader, [](Node& node) { return node.set_paused(true); }));
    script.keep("it stays so", is_spared, 20s);
    if (sites.promote(sites.west, {})) broken("lost write", "it gave up archived log unasked");
    must("the promotion", sites.promote(sites.west, {.accept_data_loss = true}));
    sites.account_for_payments(sites.west);
    pay_a_little(sites, sites.west);
    sites.await_fence(sites.east);
  });
}

TEST(Sites, AMoveThereAndBackLosesNothingAndNoSequenceLeaps) {
  play_sites([](Script&, Sites& sites) {
    sites.sql(sites.east, "CREATE SEQUENCE s");
    sites.sql(sites.east, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    const std::int64_t first = number_in(sites.sql(sites.east, kDraw));
    sites.found_west();
    move(sites, sites.east, sites.west);
    const std::int64_t second = number_in(sites.sql(sites.west, kDraw));
    move(sites, sites.west, sites.east);
    require_between(first, second, first + 10'000);
    require_between(second, number_in(sites.sql(sites.east, kDraw)), second + 10'000);
    if (sites.sql(sites.east, "SELECT 1 FROM pg_replication_slots WHERE wal_status <> 'lost'").empty())
      broken("wrong outcome", "the slot is lost");
    sites.compare_pages_of(sites.east);
  });
}

TEST(Sites, ALostSiteRewindsAndListsExactlyWhatTheOtherLacks) {
  play_sites([](Script&, Sites& sites) {
    sites.sql(sites.east, "CREATE SEQUENCE s");
    sites.back_up(sites.east);
    sites.found_west();
    lose(sites, sites.east, sites.west);
    require_between(kLeap, number_in(sites.sql(sites.west, kDraw)), 3 * kLeap);
    pay_a_little(sites, sites.west);
    bring_back(sites, sites.east, sites.west);
    if (sites.account_for_payments(sites.west, &sites.east) < 20) broken("wrong list", "it is too short");
    for (const Host* host : sites.east.hosts) {
      if (host->status->last_rejoin->method == RejoinMethod::kResync)
        broken("needless resync", "{} was filled anew", host->config.name);
    }
    sites.await_same_rows(sites.east, sites.west);
  });
}

TEST(Sites, NoNodeRewindsBeforeItsDiskHasRoomForTheList) {
  play_sites([](Script&, Sites& sites) {
    sites.found_west();
    sites.set_cut_off(true);
    // The list has each version, so it is far larger than the pages that the rewind takes back.
    sites.sql(sites.east,
              "INSERT INTO payments (amount, receipt) SELECT -n, repeat('x', 1000) "
              "FROM generate_series(1, 200) n");
    for (int version = 0; version < 40; ++version)
      sites.sql(sites.east, "UPDATE payments SET amount = amount - 1");
    lose(sites, sites.east, sites.west);
    sites.set_cut_off(false);
    Sites::power_on(sites.east);
    sites.await_fence(sites.east);
    for (Host* host : sites.east.hosts) host->disk().capacity = host->disk().volume.used_bytes() + 10 * kMiB;
    sites.follow(sites.east, sites.west);
    pass(10s);
    for (Host* host : sites.east.hosts) host->disk().capacity = simulated::Disk().capacity;
    sites.await_health(sites.east);
    sites.account_for_payments(sites.west, &sites.east);
  });
}

// The first repository lets the old primary go beyond the leap that the follower knows of.
TEST(Sites, TheOldSiteKeepsItsLostNumbersThroughItsRewind) {
  play_sites([](Script&, Sites& sites) {
    sites.sql(sites.east, "CREATE SEQUENCE s");
    sites.found_west();
    sites.set_cut_off(true);
    sites.sql(sites.east, fmt::format("SELECT setval('s', {})", 100 * kLeap));
    const std::int64_t given = number_in(sites.sql(sites.east, kDraw));
    pass(1s);  // For the standbys.
    Sites::power_off(sites.east);
    must("the promotion", sites.promote(sites.west, {}));
    bring_back(sites, sites.east, sites.west);
    move(sites, sites.west, sites.east);
    require_between(given, number_in(sites.sql(sites.east, kDraw)), INT64_MAX);
  });
}

TEST(Sites, NoSessionDrawsBeforeTheNumbersOfGivenUpLogArePassed) {
  for (const char* step : {"election.claimed", "promotion.recorded", "promotion.writable"}) {
    SCOPED_TRACE(step);
    play_sites([step](Script& script, Sites& sites) {
      sites.sql(sites.east, "CREATE SEQUENCE s");
      sites.found_west();
      must("pausing", script.command("pause", *sites.west.hosts.front(),
                                     [](Node& node) { return node.set_paused(true); }));
      pass(3s);  // Until every node has read that.
      sites.sql(sites.east, fmt::format("SELECT setval('s', {})", 100 * kLeap));
      const std::int64_t given = number_in(sites.sql(sites.east, kDraw));
      sites.await_copy(sites.east);
      Sites::power_off(sites.east);
      const Task eager = start_task("drawer", [&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); pass(100ms)) {
          if (const auto rows = Script::try_sql(*dice().pick(sites.west.hosts), kDraw, 1s))
            require_between(given, number_in(*rows), INT64_MAX);
        }
      });
      script.faults.set_trap(step, [](Host& host) { dice().one_in(2) ? host.cut_power(1s) : pass(500ms); });
      (void)sites.promote(sites.west, {.accept_data_loss = true});
      sites.await_health(sites.west);
      require_between(given, number_in(sites.sql(sites.west, kDraw)), given + 20 * kLeap);
      sites.await("the record is rid of them", [&] { return !sites.record(sites.west).given_numbers; });
    });
  }
}

TEST(Sites, AFollowerChangesItsMembersAndRecoversItsEtcdWithoutAPrimary) {
  play_sites([](Script& script, Sites& sites) {
    sites.found_west();
    Host& asked = *sites.west.hosts.back();
    Script::power_off(*sites.west.hosts.front());
    sites.west.hosts.erase(sites.west.hosts.begin());
    must("removing",
         script.command("node remove", asked, [](Node& node) { return node.remove_member("w1", false); }));
    const Member added = sites.add_western_host().member();
    must("adding", script.command("node add", asked,
                                  [added](Node& node) { return node.add_member(added, false, ""); }));
    sites.await_health(sites.west);
    pass(2s);  // Until every node has read the record.
    std::erase_if(script.shard.etcd.entries, [](const auto& entry) { return entry.first.ends_with("/far"); });
    must("recovering",
         script.command("recover-etcd", asked, [](Node& node) { return node.recover_record({}, false); }));
    move(sites, sites.east, sites.west);
    sites.compare_pages_of(sites.west);
  });
}

TEST(Sites, NoticesOfTheOtherSitesEtcdHoldNoElectionUp) {
  play_sites([](Script& script, Sites& sites) {
    sites.found_west();
    must("a notice", repo::store_notice(*sites.repository_of(sites.west), 0, 500 * kGenerationsAnEpoch, {}));
    lose(sites, sites.east, sites.west);
    Sites::power_off(sites.west);
    ++script.shard.etcd.restarts;
    Sites::power_on(sites.west);
    pay_a_little(sites, sites.west);
  });
}

TEST(Sites, AFollowerThatHasBootedPinsNoBackupsAndNoneStayForTheOldSitesRepository) {
  play_sites([](Script&, Sites& sites) {
    sites.back_up(sites.east);
    sites.found_west([](Config& config) {
      config.second_repo.clear();
      config.second_values.clear();
    });
    const auto pins = [&] { return must("pins", repo::list_pins(*sites.repository_of(sites.west), {})); };
    if (pins().empty()) broken("wrong script", "the first repository has no pin in the second");
    Sites::power_off(sites.west);
    pass(5s);
    Sites::power_on(sites.west);
    sites.await_health(sites.west);
    lose(sites, sites.east, sites.west);
    pass(10s);  // For a few pulses.
    for (const repo::Pin& pin : pins()) broken("wrong outcome", "expiry waits for {}", pin.describe());
  });
}

// Its backup then lies on a timeline that is given up, and has left out pages that were in use at the target.
TEST(Sites, AFollowerGoesBackWithARollbackToBeforeItsFill) {
  play_sites([](Script& script, Sites& sites) {
    sites.sql(sites.east, "CREATE TABLE kept AS SELECT i, md5(i::text) FROM generate_series(1, 3000) i");
    const Timeline timeline = sites.record(sites.east).timeline;
    const Lsn good =
        must("a restore point", script.command("restore-point", script.node("n1"),
                                               [](Node& node) { return node.restore_point("good", {}); }));
    sites.sql(sites.east, "DROP TABLE kept");
    pass(3s);
    sites.back_up(sites.east);
    sites.found_west();
    const RollbackRequest request{
        .target = {.lsn = good, .timeline = {timeline.number, repo::id_prefix_of(timeline)}},
        .running = {"n1", "n2", "n3"}};
    must("the rollback", script.command("rollback", script.node("n3"),
                                        [request](Node& node) { return node.roll_back(request, {}); }));
    pay_a_little(sites, sites.east);
    sites.await_same_rows(sites.west, sites.east);
    for (const Host* host : sites.west.hosts) {
      if (number_in(must("reading", Script::try_sql(*host, "SELECT count(md5) FROM kept"))) != 3000)
        broken("wrong rollback", "{} lacks rows", host->config.name);
    }
  });
}

TEST(Sites, ASiteThatIsCutOffCannotFailOverPastTheFence) {
  play_sites([](Script& script, Sites& sites) {
    sites.found_west();
    {
      const Task payer = sites.pay_at(sites.east);
      sites.set_cut_off(true);
      must("the promotion", sites.promote(sites.west, {}));
      sites.await_primary(sites.east).kill(1s);
      sites.await_payments(20);
      pay_a_little(sites, sites.west);
      sites.set_cut_off(false);
      sites.await_fence(sites.east);
    }
    const auto force = [](Node& node) {
      return node.failover(Losses{.repository = true, .second_repository = true}, {});
    };
    if (script.command("failover", script.node("n2"), force))
      broken("two primaries", "the old site leads again");
    bring_back(sites, sites.east, sites.west);
    sites.account_for_payments(sites.west, &sites.east);
    sites.await_same_rows(sites.east, sites.west);
  });
}

// Each round ends with a power cut at one step of the old site's return.
TEST(Sites, TakeTurnsWithBackupsFreedPagesAndPowerCuts) {
  play_sites([](Script& script, Sites& sites) {
    sites.found_west();
    const Site* leader = &sites.east;
    const Site* follower = &sites.west;
    for (int round = 0; round < 3; ++round, std::swap(leader, follower)) {
      if (dice().one_in(2)) free_some_pages(sites, *leader);
      if (dice().one_in(2)) sites.back_up(*leader);
      if (dice().one_in(3)) {
        move(sites, *leader, *follower);
      } else {
        sites.await_copy(*leader);
        lose(sites, *leader, *follower);
        script.faults.set_trap(dice().pick(std::array{"rewind.planned", "rewind.marked", "rewind.before_cut",
                                                      "rewind.finished", "follow.fetched"}),
                               [](Host& host) { host.cut_power(1s); });
        bring_back(sites, *leader, *follower);
        sites.account_for_payments(*follower, leader);
      }
      sites.await_same_rows(*leader, *follower);
      sites.compare_pages_of(*follower);
    }
  });
}

// One node of either site loses its power at a step of the command, which the operator then repeats.
void change_places_despite_a_power_cut(Script& script, Sites& sites, const Site& from, const Site& to) {
  script.faults.set_trap(
      dice().pick(std::array{"promote.fenced", "fence.writes_stopped", "fence.recorded", "fence.promised",
                             "election.before_claim", "election.claimed", "election.fenced",
                             "promotion.timeline_started", "promotion.before_record", "promotion.recorded",
                             "promotion.before_bootstrap", "promotion.writable", "archive.before_history",
                             "archive.after_history", "archive.before_chunk"}),
      [](Host& host) { host.cut_power(dice().spread(100ms, 10s)); });
  const bool planned = dice().one_in(2);
  const Task old_payer = sites.pay_at(from);
  const Task new_payer = sites.pay_at(to);
  sites.await_payments(20);
  for (int tries = 0; !sites.record(to).follows.empty(); ++tries, pass(dice().spread(10ms, 5s))) {
    if (tries > 20) broken("stuck", "{} cannot be promoted", to.name);
    (void)sites.promote(to, {.planned = planned && tries < 2});
  }
  sites.await_health(to);
  sites.await_fence(from);
  sites.await_payments(20);
}

TEST(Sites, APromotionSurvivesAPowerCutAtAnyStep) {
  play_sites([](Script& script, Sites& sites) {
    sites.found_west();
    change_places_despite_a_power_cut(script, sites, sites.east, sites.west);
    if (sites.record(sites.west).breaks.last_promotion().kind == Break::Kind::kMove)
      sites.account_for_payments(sites.west);
    bring_back(sites, sites.east, sites.west);
    sites.account_for_payments(sites.west, &sites.east);
    sites.await_same_rows(sites.east, sites.west);
  });
}

}  // namespace
}  // namespace tideline::simulation
