#include "txn/backlog.h"

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

bool never() { return false; }

void fall_behind(Backlog& backlog) {
  for (; !backlog.behind(); sleep_for(50ms)) backlog.report_round(0, true);
}

TEST(Backlog, HoldsBackOnlyThoseWhoLeaveChoresAndOnlyWhileCleanUpIsBehind) {
  const Instant began = now();
  Backlog backlog;
  backlog.report_round(0, true);
  EXPECT_TRUE(!backlog.behind() || now() - began >= 1s);
  fall_behind(backlog);
  Duration patience = Backlog::kFirstPatience;
  backlog.wait_for_turn(0, patience, never);
  const Instant asked = now();
  backlog.wait_for_turn(10, patience, never);
  EXPECT_GE(now() - asked, 1s);
  backlog.report_round(0, false);
  EXPECT_FALSE(backlog.behind());
}

TEST(Backlog, WaitsLongerEachTimeUntilCleanUpHasCaughtUpOrTheSessionIsCancelled) {
  Backlog backlog;
  fall_behind(backlog);
  Duration patience = 10ms;
  backlog.wait_for_turn(10, patience, never);
  EXPECT_EQ(patience, 20ms);
  patience = 1h;
  backlog.wait_for_turn(10, patience, [] { return true; });
  backlog.report_round(0, false);
  backlog.wait_for_turn(10, patience, never);
  EXPECT_EQ(patience, Backlog::kFirstPatience);
}

TEST_F(TransactionTest, UpdatesThatLeaveWholePagesOfVersionsWaitForCleanUp) {
  Client client(node);
  for (int row = 0; row < 100; ++row) must(client.insert(table, fmt::format("k{}", row), Bytes(500, 'a')));
  client.commit();
  for (int row = 0; row < 100; ++row) must(client.set(table, fmt::format("k{}", row), Bytes(500, 'b')));
  client.commit();
  fall_behind(node.database->parts().primary.load()->backlog);
  const Instant asked = now();
  must(client.insert(table, "next", "value"));
  EXPECT_GE(now() - asked, Backlog::kFirstPatience);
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
  fall_behind(parts.primary.load()->backlog);
  must(parts.cleaner->run_round());  // Too short for more than a quarter of the chores.
  EXPECT_LT(node.used_pages(), bloated - kRows * entry_bytes(9, 21) / kPageBytes / 2);
  EXPECT_EQ(late.all(table).size(), 2 + kRows / 10);
}

}  // namespace
}  // namespace tideline::txn
