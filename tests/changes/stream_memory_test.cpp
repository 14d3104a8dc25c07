#include "changes/stream_memory.h"

#include <sys/resource.h>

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

std::size_t peak_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * kKiB;
}

TEST_F(StreamMemory, AValueWithAHugeTextIsNotWrittenBeforeItsTurn) {
  given("CREATE TABLE t (amounts numeric[]); CREATE PUBLICATION p FOR ALL TABLES");
  const Lsn start = node.storage.log->end();
  given("INSERT INTO t SELECT array_agg(1e-10000) FROM generate_series(1, 200)");
  const Lsn middle = node.storage.log->end();
  given("INSERT INTO t SELECT array_agg(1e-10000) FROM generate_series(1, 80000)");
  account.pause = [] { throw std::range_error("it waits"); };
  Consumer consumer(node, {.publications = {"p"}, .restart = start, .confirmed = start, .account = account});
  std::size_t zeros = 0;
  for (const Message& message : consumer.read_until(middle))
    if (message.kind == 'I') zeros += std::ranges::count(message.text(), '0');
  EXPECT_EQ(zeros, 2'000'000);

  StreamCharge first_in_line(account);
  first_in_line.await(100 * kMiB);
  const std::size_t before = peak_bytes();
  EXPECT_THROW((void)consumer.read_until(node.storage.log->end()), std::range_error);
  EXPECT_LT(peak_bytes() - before, 200 * kMiB);
}

}  // namespace
}  // namespace tideline::changes_test
