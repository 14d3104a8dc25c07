#include "cli/status.h"

#include <gtest/gtest.h>

#include <regex>

namespace tideline::cli {
namespace {

TEST(Status, DrawsEachBackupOnTheTimelineOfItsEnd) {
  const Json timelines =
      Json::parse(R"([{"timeline": 1, "start_lsn": "0/0"}, {"timeline": 3, "start_lsn": "0/50"}])");
  const Json backups = Json::parse(R"([{"state": "complete", "end_lsn": "0/50", "incremental": false},
                                       {"state": "failed", "end_lsn": null, "incremental": false},
                                       {"state": "complete", "end_lsn": "0/60", "incremental": true}])");
  const std::string picture =
      std::regex_replace(draw_timelines(timelines, backups), std::regex("\033\\[\\d+m"), "");
  EXPECT_EQ(picture,
            "TIMELINE  BEGAN AT  ● full backup  ○ incremental\n"
            "1         0/0       ╶───●──╮\n"
            "3         0/50             ╰───○───▶\n");
}

TEST(Status, APrimaryThatWasReplacedIsNotNamed) {
  Survey survey{.record = ShardRecord{.timeline = {2, 0}}};
  survey.nodes.push_back({.member = {"n1"}, .status = {{"state", "primary"}, {"timeline", 1U}}});
  EXPECT_EQ(survey.primary(), nullptr);
  survey.nodes.push_back({.member = {"n2"}, .status = {{"state", "primary"}, {"timeline", 2U}}});
  EXPECT_EQ(survey.primary(), &survey.nodes.back());
}

}  // namespace
}  // namespace tideline::cli
