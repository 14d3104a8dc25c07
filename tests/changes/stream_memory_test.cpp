#include "changes/stream_memory.h"

#include "changes/consumer.h"

namespace tideline::changes_test {
namespace {

using changes::StreamCharge;

class StreamMemory : public sql_test::EngineTest {
 protected:
  sql::MemoryBudget budget{64 * kMiB};
  sql::MemoryAccount payer{budget};
  changes::StreamPool pool;
  changes::StreamAccount account{.pool = &pool, .budget = &budget, .session = &payer};
};

TEST_F(StreamMemory, OnlyTheFirstInLineGoesOnWithoutRoom) {
  StreamCharge first(account);
  first.await(100 * kMiB);
  int pauses = 0;
  account.pause = [&] {
    if (++pauses == 3) first.release();
  };
  StreamCharge second(account);
  second.await(10 * kMiB);
  EXPECT_EQ(pauses, 0);
  EXPECT_FALSE(StreamCharge(account).try_resize(10 * kMiB));
  second.await(100 * kMiB);
  EXPECT_EQ(pauses, 3);
  EXPECT_EQ(budget.used(), 0);
}

TEST_F(StreamMemory, AStreamWithoutRoomGivesTheSameRows) {
  constexpr int kTables = 4;
  std::string columns;  // So many that two descriptions need room.
  for (int n = 0; n < 600; ++n) columns += fmt::format(", c{} int", n);
  for (int n = 0; n < kTables; ++n) given(fmt::format("CREATE TABLE t{} (body text{})", n, columns));
  given("CREATE PUBLICATION p FOR ALL TABLES");
  const Lsn start = node.storage.log->end();
  given("BEGIN");
  for (int n = 0; n < 3 * kTables; ++n)
    given(fmt::format("INSERT INTO t{} VALUES (repeat(md5('{}'), {}))", n % kTables, n, 16 << n));
  given("COMMIT");
  const auto rows_with = [&](const changes::StreamAccount& its) {
    Consumer consumer(node, {.publications = {"p"}, .restart = start, .confirmed = start, .account = its});
    std::vector<std::string> rows;
    for (const Message& message : consumer.read_until(node.storage.log->end()))
      if (message.kind == 'I') rows.push_back(message.text());
    return rows;
  };
  StreamCharge all_room(account);
  ASSERT_TRUE(all_room.try_resize(17 * kMiB));
  const std::vector<std::string> rows = rows_with(account);
  EXPECT_EQ(std::ssize(rows), 3 * kTables);
  EXPECT_TRUE(rows == rows_with({}));
}

}  // namespace
}  // namespace tideline::changes_test
