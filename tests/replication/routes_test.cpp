#include "replication/routes.h"

#include <gmock/gmock.h>

#include <random>

#include "replication/router.h"
#include "support/support.h"

namespace tideline {
namespace {

using testing::ElementsAre;

Place sync(std::string name, std::string zone = "") {
  return {std::move(name), std::move(zone), true, true, true};
}
Place other(std::string name, std::string zone = "") {
  return {std::move(name), std::move(zone), false, true, true};
}
Place unfit(Place place) {
  place.fit = false;
  return place;
}

std::vector<std::string> feeders(const std::vector<Place>& places, const std::string& zone = "") {
  std::vector<std::string> all;
  for (const auto& [name, route] : plan_routes(zone, places)) all.push_back(route.feeder);
  return all;
}

TEST(Routes, EachOfTheSyncSetFeedsOneOther) {
  EXPECT_THAT(feeders({sync("a"), sync("b"), other("c"), other("d")}), ElementsAre("", "", "a", "b"));
}

TEST(Routes, AZoneGetsTheLogOnce) {
  EXPECT_THAT(feeders({sync("a", "y"), sync("b", "z"), other("c", "x"), other("d", "y")}, "x"),
              ElementsAre("", "", "b", "a"));
  EXPECT_THAT(feeders({sync("a", "y"), sync("b", "z"), other("c", "x"), other("d", "x")}, "x"),
              ElementsAre("", "", "a", "c"));
}

TEST(Routes, AnotherTakesThePlaceOfAFailingMemberOfTheSyncSet) {
  EXPECT_THAT(feeders({unfit(sync("a", "y")), sync("b", "z"), other("c", "x"), other("d", "y")}, "x"),
              ElementsAre("", "", "b", ""));
  EXPECT_THAT(feeders({unfit(sync("a")), unfit(sync("b")), unfit(other("c"))}), ElementsAre("", "", ""));
}

TEST(Routes, OneThatIsBehindDrawsOnAllThatAreNot) {
  const auto routes = plan_routes("", {{sync("a"), sync("b"), unfit(other("c")), other("d")}});
  EXPECT_EQ(routes.at("c").feeder, "b");
  EXPECT_THAT(routes.at("c").helpers, ElementsAre("a", "b", "d"));
  EXPECT_THAT(routes.at("a").helpers, ElementsAre("b", "d"));
  EXPECT_EQ(must(Route::decode(routes.at("c").encode())), routes.at("c"));
}

TEST(Routes, OneThatStarvesAlsoDrawsOnThePrimaryAndOnThoseWellAheadOfIt) {
  std::vector<Place> places{sync("a")};
  for (const auto& [name, mib] : {std::pair{"b", 500}, {"c", 450}, {"d", 100}}) {
    places.push_back({.name = name, .starved = true, .sound = true, .flushed = Lsn(mib * kMiB)});
  }
  auto routes = plan_routes("", places);
  EXPECT_THAT(routes.at("a").helpers, ElementsAre());
  EXPECT_THAT(routes.at("c").helpers, ElementsAre("a", ""));
  EXPECT_THAT(routes.at("d").helpers, ElementsAre("a", "b", "c", ""));
  EXPECT_EQ(must(Route::decode(routes.at("d").encode())), routes.at("d"));

  places[1].sound = false;
  EXPECT_THAT(plan_routes("", places).at("d").helpers, ElementsAre("a", "c", ""));
}

TEST(Hunger, LastsFromFailingToGainUntilHavingCaughtUp) {
  Hunger hunger;
  Instant at{1h};
  const auto after_a_second = [&](std::uint64_t mib) {
    return hunger.judge({mib * kMiB, mib * kMiB}, at += 1s, 1s);
  };
  EXPECT_FALSE(after_a_second(1) || after_a_second(900) || after_a_second(800));
  EXPECT_TRUE(after_a_second(810) && after_a_second(100));
  EXPECT_FALSE(after_a_second(10) || after_a_second(200));
}

TEST(Hunger, SparesAStandbyThatGainsInReplayOnly) {
  Hunger hunger;
  Instant at{1h};
  EXPECT_FALSE(hunger.judge({900 * kMiB, 3 * kGiB}, at += 1s, 1s));
  EXPECT_FALSE(hunger.judge({950 * kMiB, 2 * kGiB}, at += 1s, 1s));
  EXPECT_TRUE(hunger.judge({990 * kMiB, 2 * kGiB}, at += 1s, 1s));
}

std::map<std::string, Route> mesh_of(const std::vector<Place>& places) {
  auto routes = plan_routes("", places);
  weave_mesh(routes, places, kKiB);
  return routes;
}
Place relay(Place place) {
  place.may_relay = true;
  return place;
}

TEST(Routes, InAMeshThePrimarySendsEachShareOnce) {
  const auto routes = mesh_of({relay(sync("a")), relay(sync("b")), other("c"), relay(other("d"))});
  EXPECT_THAT(routes.at("a").shares, ElementsAre("", "b", "d", "", "b", "d"));
  EXPECT_THAT(routes.at("c").shares, ElementsAre("a", "b", "d", "a", "b", "d"));
  EXPECT_EQ(must(Route::decode(routes.at("a").encode())), routes.at("a"));
}

TEST(Routes, AMeshNeedsTwoRelays) {
  std::vector places{relay(sync("a")), sync("b"), other("c")};
  EXPECT_EQ(mesh_of(places), plan_routes("", places));
  places[1].may_relay = true;
  EXPECT_NE(mesh_of(places), plan_routes("", places));
}

TEST(LinkGauge, SaysFullAfterALastingQueueUntilTheRateHasFallen) {
  LinkGauge gauge;
  Instant at = now();
  Lsn written(kGiB);
  const auto run = [&](Duration how_long, std::uint64_t mb_s, std::uint64_t queued_ms,
                       Duration round_trip = 1ms) {
    for (const Instant end = at + how_long; at < end; at += 100ms) {
      written = written + mb_s * 100'000;
      gauge.note({written, Lsn(written.offset() - mb_s * queued_ms * 1000), round_trip}, at);
    }
    return gauge.full();
  };
  EXPECT_FALSE(run(5s, 900, 2));
  EXPECT_FALSE(run(300ms, 900, 50) || run(1s, 900, 2)) << "a hiccup";
  EXPECT_FALSE(run(5s, 200, 50, 40ms) || run(1s, 10, 0)) << "a long way";
  EXPECT_FALSE(run(5s, 10, 500) || run(1s, 200, 2)) << "a slow disk";
  EXPECT_TRUE(run(2100ms, 200, 30));
  EXPECT_TRUE(run(1min, 190, 2)) << "the mesh has no queue, but a tree would";
  EXPECT_TRUE(run(3s, 0, 0));
  EXPECT_FALSE(run(15s, 100, 2));

  EXPECT_TRUE(run(700ms, 300, 2) || run(2100ms, 300, 30));
  EXPECT_TRUE(run(20s, 400, 30)) << "the mesh carries more";
  EXPECT_TRUE(run(1s, 210, 2));
  EXPECT_FALSE(run(3100ms, 200, 30)) << "now it carries less";
  EXPECT_FALSE(run(20s, 300, 30));
}

TEST(Routes, EveryPlanLeadsToThePrimaryThroughFitStandbys) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<Place> places;
    for (std::size_t count = random() % 9; places.size() < count;) {
      places.push_back({std::to_string(places.size()), std::to_string(random() % 3), random() % 4 == 0,
                        random() % 4 != 0, random() % 6 != 0});
    }
    const auto routes = plan_routes("0", places);
    ASSERT_EQ(routes.size(), places.size());
    for (const Place& place : places) {
      ASSERT_TRUE(routes.at(place.name).feeder.empty() || !place.awaited);
      std::size_t hops = 0;
      for (std::string at = routes.at(place.name).feeder; !at.empty(); at = routes.at(at).feeder) {
        ASSERT_TRUE(places[std::stoul(at)].fit);
        ASSERT_LT(++hops, places.size());
      }
    }
  }
}

}  // namespace
}  // namespace tideline
