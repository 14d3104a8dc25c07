#include "node/archiving/archive_rota.h"

#include <gmock/gmock.h>

#include <functional>

namespace tideline {
namespace {

using testing::ElementsAre;

// Time passes in steps, in which the holder either archives all there is or nothing.
struct Rota : testing::Test {
  void pass(Duration time, const std::function<bool(const std::string&)>& works) {
    for (const Instant end = at + time; at < end; at += 100ms) {
      if (const std::string name = rota.choose(standbys, at); name != rota.holder()) {
        rota.appoint(name, at);
        holders.push_back(name);
      }
      const bool progressed = works(rota.holder());
      delay = progressed ? Duration() : delay + 100ms;
      rota.observe({delay, progressed, false}, at);
    }
  }
  void pass(Duration time) {
    pass(time, [](const std::string&) { return true; });
  }

  ArchiveRota rota{"p", 1s};
  std::vector<ArchiveRota::Candidate> standbys{{"a", 17}, {"b", 17}, {"c", 0}, {"d", 0}};
  Instant at = Instant() + 100h;
  Duration delay{};
  std::vector<std::string> holders;
};

TEST_F(Rota, TheLeastBurdenedStandbyKeepsTheDuty) {
  pass(1h);
  standbys[3].burden = 1;
  pass(500ms);
  standbys[3].burden = 0;
  pass(1min);
  EXPECT_THAT(holders, ElementsAre("d"));
  standbys[3].burden = 17;
  pass(6s);
  EXPECT_THAT(holders, ElementsAre("d", "c"));
}

TEST_F(Rota, ThePrimaryArchivesOnlyWhileNoStandbyCan) {
  pass(1s);
  const auto all = std::exchange(standbys, {});
  pass(1s);
  standbys = all;
  pass(2s);
  EXPECT_THAT(holders, ElementsAre("d", "p", "c")) << "one that fell behind may do so again";
}

TEST_F(Rota, ALastResortArchivesOnlyWhileNobodyElseCan) {
  standbys = {{"near", 17}, {"far", 0}};
  pass(1s);
  standbys[1].last_resort = true;
  pass(1min);
  EXPECT_THAT(std::exchange(holders, {}), ElementsAre("far", "near"));
  pass(1min, [](const std::string& name) { return name != "near"; });
  EXPECT_THAT(holders, testing::Not(testing::Contains("far")));
  pass(1h, [](const std::string& name) { return name == "far"; });
  EXPECT_EQ(rota.holder(), "far");
  EXPECT_EQ(delay, Duration());
  pass(1h);
  EXPECT_EQ(rota.holder(), "near");
}

TEST_F(Rota, OneThatStallsIsRelievedWithinSeconds) {
  pass(1s);
  pass(5s, [](const std::string& name) { return name != "d"; });
  EXPECT_EQ(delay, Duration());
  pass(1h, [](const std::string& name) { return name != "d"; });
  EXPECT_THAT(holders, ElementsAre("d", "c"));
}

TEST_F(Rota, ThePrimaryIsFoundIfItAloneReachesTheRepository) {
  const auto only_primary = [](const std::string& name) { return name == "p"; };
  pass(1min, only_primary);
  EXPECT_EQ(std::vector(holders.begin(), holders.begin() + 5),
            (std::vector<std::string>{"d", "c", "b", "a", "p"}));
  for (int step = 0; step < 10'000; ++step) {
    pass(1s, only_primary);
    ASSERT_LT(delay, 5s) << "trying a standby again costs little";
  }
}

TEST_F(Rota, AfterAnOutageOfTheRepositoryTheBestStandbyArchives) {
  for (Duration outage = 10s; outage < 20min; outage += 37s) {
    holders.clear();
    pass(outage, [](const std::string&) { return false; });
    EXPECT_LT(holders.size(), 6 + outage / 30s);
    pass(11min);
    EXPECT_GE(rota.holder(), "c");
    EXPECT_NE(rota.holder(), "p");
  }
}

}  // namespace
}  // namespace tideline
