#include "node/roles/archived_log.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

TEST(CarriedOn, ALongerSecondCountsUpToWhereTheFirstsNewerTimelineBegins) {
  const History old = History().branch({1, 11}, Lsn());
  const ArchivedLog first{old.branch({2, 22}, Lsn(300)), Lsn(100)};
  const auto reach = [&](const ArchivedLog& second) {
    const ArchivedLog log = carried_on(first, second, {}).value_or(first);
    EXPECT_EQ(log.history, first.history);
    return log.end;
  };
  EXPECT_EQ(reach({old, Lsn(50)}), Lsn(100));
  EXPECT_EQ(reach({old, Lsn(200)}), Lsn(200));
  EXPECT_EQ(reach({old, Lsn(400)}), Lsn(300));
  EXPECT_EQ(reach({History().branch({1, 99}, Lsn()), Lsn(200)}), Lsn(100));
}

}  // namespace
}  // namespace tideline
