#include "shard/whole_copies.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

TEST(WholeCopies, ANodeThatLacksPagesMakesUpOnlyForItsLike) {
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}});
  record.growing = false;
  std::vector<NodeReport> reports;
  for (const char* name : {"n1", "n2", "n3"})
    reports.push_back({.name = name, .end = Lsn(100), .sound = true});
  reports[2].lacks_pages = true;
  const Result<> refused = require_two_whole_copies(record, reports, "n2");
  ASSERT_FALSE(refused);
  // A replacement has added its new node by then.
  EXPECT_THAT(refused.error().message, testing::Not(testing::HasSubstr("Nothing was changed")));
  EXPECT_TRUE(require_two_whole_copies(record, reports, "n3"));
  reports[1].lacks_pages = true;
  EXPECT_TRUE(require_two_whole_copies(record, reports, "n2"));
}

TEST(WholeCopies, ABarredNodeStaysWhileItHasTheOnlyOtherCopy) {
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}});
  record.barred = {"n3"};
  std::vector<NodeReport> reports;
  for (const char* name : {"n1", "n3", "n2"})
    reports.push_back({.name = name, .end = Lsn(100), .sound = true});
  EXPECT_TRUE(require_two_whole_copies(record, reports, "n3"));
  reports.pop_back();
  EXPECT_FALSE(require_two_whole_copies(record, reports, "n3"));
}

}  // namespace
}  // namespace tideline
