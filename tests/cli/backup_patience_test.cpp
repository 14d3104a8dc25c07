#include <gtest/gtest.h>

#include "cli/backup_driver.h"

namespace tideline::cli {
namespace {

TEST(BackupPatience, IsShortWithNodesAndLongWithTheRepository) {
  const Instant began = now();
  BackupPatience patience;
  EXPECT_EQ(patience.deadline_after_interruption(began, false), began + 30s);
  EXPECT_EQ(patience.deadline_after_interruption(began + 9s, false), began + 30s);
  EXPECT_EQ(patience.deadline_after_interruption(began + 10s, true), began + 10s + 10min);
  EXPECT_EQ(patience.deadline_after_interruption(began + 5min, false), began + 5min + 30s);
  EXPECT_EQ(patience.deadline_after_interruption(began + 6min, true), began + 10s + 10min);
}

}  // namespace
}  // namespace tideline::cli
