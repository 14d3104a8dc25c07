#include "txn/backlog.h"

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

bool never() { return false; }

void fall_behind(ChoreQueue& backlog) {
  for (; !backlog.behind(); sleep_for(50ms)) backlog.report_round(0, true);
}

TEST(Backlog, HoldsBackOnlyThoseWhoLeaveChoresAndOnlyWhileCleanUpIsBehind) {
  const Instant began = now();
  ChoreQueue backlog;
  backlog.report_round(0, true);
  EXPECT_TRUE(!backlog.behind() || now() - began >= 1s);
  fall_behind(backlog);
  Duration patience = ChoreQueue::kFirstPatience;
  backlog.wait_for_turn(0, patience, never);
  const Instant asked = now();
  backlog.wait_for_turn(10, patience, never);
  EXPECT_GE(now() - asked, 1s);
  backlog.report_round(0, false);
  EXPECT_FALSE(backlog.behind());
}

TEST(Backlog, WaitsLongerEachTimeUntilCleanUpHasCaughtUpOrTheSessionIsCancelled) {
  ChoreQueue backlog;
  fall_behind(backlog);
  Duration patience = 10ms;
  backlog.wait_for_turn(10, patience, never);
  EXPECT_EQ(patience, 20ms);
  patience = 1h;
  backlog.wait_for_turn(10, patience, [] { return true; });
  backlog.report_round(0, false);
  backlog.wait_for_turn(10, patience, never);
  EXPECT_EQ(patience, ChoreQueue::kFirstPatience);
}

TEST(Backlog, AFewChoresPassAtOnceButNotWithoutEnd) {
  ChoreQueue backlog;
  fall_behind(backlog);
  backlog.report_round(40, true);
  const auto waits = [&](std::uint64_t chores) {
    bool waited = false;
    Duration patience = 1h;
    backlog.wait_for_turn(chores, patience, [&] { return waited = true; });
    return waited;
  };
  EXPECT_FALSE(waits(20));  // The whole grant.
  EXPECT_TRUE(waits(1000));
  EXPECT_FALSE(waits(6));
  EXPECT_TRUE(waits(6));
  backlog.report_round(40, true);
  EXPECT_FALSE(waits(6));
}

TEST_F(TransactionTest, UpdatesThatLeaveWholePagesOfVersionsWaitForCleanUp) {
  Client client(node);
  for (int row = 0; row < 100; ++row) must(client.insert(table, fmt::format("k{}", row), Bytes(500, 'a')));
  client.commit();
  for (int row = 0; row < 100; ++row) must(client.set(table, fmt::format("k{}", row), Bytes(500, 'b')));
  client.commit();
  fall_behind(node.database->parts().primary.load()->backlog.pages);
  const Instant asked = now();
  must(client.insert(table, "next", "value"));
  EXPECT_GE(now() - asked, ChoreQueue::kFirstPatience);
}

TEST_F(TransactionTest, CleanUpThatIsBehindStripsALeafOfAllThatNoSnapshotNeeds) {
  constexpr std::size_t kRows = 40'000;
  const auto key = [](std::size_t row) { return fmt::format("k{:08}", row * 7919 % kRows); };
  Client client(node);
  for (std::size_t row = 0; row < kRows; ++row) must(client.insert(table, key(row), "value"));
  client.commit();
  node.clean_up();

  Client early(node, Isolation::kRepeatableRead);
  ASSERT_EQ(early.get(table, "a"), "1");
  for (std::size_t row = 0; row < kRows; ++row) {
    if (row % 10 != 0) must(client.erase(table, key(row)));
    if (row % 100 == 99) client.commit();
  }
  node.clean_up();
  Client late(node, Isolation::kRepeatableRead);
  ASSERT_EQ(late.get(table, "a"), "1");
  for (std::size_t row = 0; row < kRows; row += 10) must(client.erase(table, key(row)));
  client.commit();
  early.commit();

  ASSERT_TRUE(node.storage.log->saved().wait(node.storage.log->end()));
  const std::uint64_t bloated = node.used_pages();
  Database::Parts& parts = node.database->parts();
  fall_behind(parts.primary.load()->backlog.rows);
  must(parts.cleaner->run_round());  // Too short for more than a quarter of the chores.
  EXPECT_LT(node.used_pages(), bloated - kRows * entry_bytes(9, 21) / kPageBytes / 2);
  EXPECT_EQ(late.all(table).size(), 2 + kRows / 10);
}

}  // namespace
}  // namespace tideline::txn
