// What only a few sessions in step can show. tests/differential/test_pgoutput.py compares the messages.
#include "changes/consumer.h"
#include "sql/catalog/given_numbers.h"
#include "txn/notes.h"

namespace tideline::changes_test {
namespace {

class DecoderTest : public sql_test::EngineTest {
 protected:
  [[nodiscard]] Lsn end() const { return node.storage.log->end(); }
  [[nodiscard]] changes::DecoderOptions from_now() const {
    const Lsn restart = node.database->start_of_open_notes();
    return {.publications = {"p"}, .restart = restart, .confirmed = end()};
  }
  // The bytes of all notes that a statement logs.
  std::size_t noted_by(std::string_view statement) {
    const Lsn start = end();
    given(statement);
    const Lsn limit = end();
    CHECK(node.storage.log->flushed().wait(limit));
    const AlignedBuffer buffer(4 * kMiB);
    const std::size_t size = tideline::must(node.storage.log->read(start, limit, buffer.span()));
    std::size_t bytes = 0;
    RecordCursor cursor({buffer.data(), size}, start);
    while (const auto record = cursor.next()) {
      if (record->kind != RecordKind::kPages) continue;
      EXPECT_TRUE(sql::GivenNumbers().add(*record));  // A rollback reads these payloads too.
      if (txn::NotePiece::is_one(record->payload)) bytes += record->payload.size();
    }
    EXPECT_EQ(cursor.position(), limit);
    return bytes;
  }

  TestSession other{node};
};

TEST_F(DecoderTest, OnlyPublishedChangesAreNotedAndALargeValueOnlyByItsPages) {
  given("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE u (id int PRIMARY KEY, v text)");
  given("CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert')");
  Consumer consumer(node, from_now());
  EXPECT_EQ(noted_by("INSERT INTO u VALUES (1, 'a'), (2, repeat('x', 100000))"), 0);
  EXPECT_THAT(noted_by("INSERT INTO t VALUES (1, repeat('x', 100000))"),
              testing::AllOf(testing::Gt(0), testing::Lt(300)));
  EXPECT_EQ(noted_by("UPDATE t SET v = v || 'y'"), 0);
  EXPECT_EQ(noted_by("ALTER TABLE t ALTER id TYPE text"), 0);
  EXPECT_EQ(noted_by("VACUUM FULL t"), 0);
  EXPECT_EQ(noted_by("TRUNCATE t, u"), 0);
  EXPECT_EQ(consumer.read(), "B; R t id|v; I t 1|" + std::string(100000, 'x') + "; C");
}

TEST_F(DecoderTest, RowsKeepTheNamesAndLabelsOfTheirTime) {
  given("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, m mood)");
  given("CREATE PUBLICATION p FOR ALL TABLES");
  const changes::DecoderOptions options = from_now();
  EXPECT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1, 'sad')"), "INSERT 0 1");
  given("ALTER TYPE mood ADD VALUE 'glad'");
  EXPECT_EQ(other("INSERT INTO t VALUES (2, 'glad'); COMMIT"), "COMMIT");
  given(
      "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; ALTER TABLE t RENAME TO u; ALTER TABLE u ADD n int "
      "DEFAULT 7;"
      "UPDATE u SET m = m WHERE id = 1; DROP TABLE u; DROP TYPE mood; DROP PUBLICATION p");
  EXPECT_EQ(Consumer(node, options).read(),
            "B; Y; R t id|m; I t 1|sad; Y; R t id|m; I t 2|glad; C; B; Y; R u id|m|n; U u 1|blue|7; C");
}

TEST_F(DecoderTest, AWideTableIsDescribedEvenIfItsFirstWriterRollsBack) {
  std::string columns;
  for (int column = 0; column < 1000; ++column) columns += fmt::format(", column_number_{} int", column);
  given("CREATE PUBLICATION p FOR ALL TABLES; CREATE TABLE t (id int" + columns + ")");
  Consumer consumer(node, from_now());
  given("BEGIN; INSERT INTO t VALUES (1); ROLLBACK");
  given("INSERT INTO t VALUES (2)");
  const std::vector<Message> messages = consumer.read_until(end());
  ASSERT_EQ(messages.size(), 4);
  EXPECT_EQ(messages[1].new_row.back(), "column_number_999");
  EXPECT_EQ(messages[2].new_row[0], "2");
}

TEST_F(DecoderTest, PublishingWaitsForWritersThatLeftNoNotes) {
  given("CREATE SCHEMA s; CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int)");
  for (const auto& [write, publish] : std::initializer_list<std::pair<std::string, std::string>>{
           {"INSERT INTO t VALUES (1)", "CREATE PUBLICATION a FOR TABLE t WITH (publish = '')"},
           {"INSERT INTO t VALUES (2)", "ALTER PUBLICATION a SET (publish = 'insert')"},
           {"INSERT INTO u VALUES (1)", "ALTER PUBLICATION a ADD TABLE u"},
           {"ALTER TABLE u SET SCHEMA s", "CREATE PUBLICATION b FOR TABLES IN SCHEMA s"},
           {"INSERT INTO t VALUES (3)", "ALTER PUBLICATION b ADD TABLES IN SCHEMA public"},
           {"TRUNCATE t", "CREATE PUBLICATION d FOR ALL TABLES"},
           {"CREATE TABLE v (id int)", "CREATE PUBLICATION c FOR ALL TABLES"}}) {
    other("BEGIN; " + write);
    auto published = blocked(sql, publish);
    EXPECT_EQ(other("COMMIT"), "COMMIT");
    EXPECT_THAT(published.get(), testing::EndsWith("PUBLICATION"));
  }
}

// With a lock for each table, writers that begin in different tables would defeat it in turn.
TEST_F(DecoderTest, PublishingSucceedsAmongWritersOfEveryOrder) {
  constexpr int kTables = 8;
  for (int table = 0; table < kTables; ++table) given(fmt::format("CREATE TABLE t{} (n int)", table));
  std::atomic<int> started = 0;
  std::vector<std::jthread> writers;
  writers.reserve(kTables);
  for (int first = 0; first < kTables; ++first) {
    writers.emplace_back([&, first](const std::stop_token& stop) {
      TestSession session(node);
      for (++started; !stop.stop_requested();) {
        session(fmt::format("BEGIN; INSERT INTO t{} VALUES (1); SELECT pg_sleep(0.005)", first));
        EXPECT_EQ(session(fmt::format("INSERT INTO t{} VALUES (1); COMMIT", kTables - 1 - first)), "COMMIT");
      }
    });
  }
  while (started < kTables) std::this_thread::yield();
  expect({{"CREATE PUBLICATION p FOR ALL TABLES WITH (publish = '')", "CREATE PUBLICATION"},
          {"ALTER PUBLICATION p SET (publish = 'insert')", "ALTER PUBLICATION"},
          {"CREATE PUBLICATION q FOR TABLE t0, t1, t2, t3, t4, t5, t6, t7", "CREATE PUBLICATION"}});
}

TEST_F(DecoderTest, ASnapshotOlderThanThePublicationStillLeavesNotes) {
  given(
      "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE f (a int, b int); ALTER TABLE f REPLICA IDENTITY "
      "FULL");
  given("INSERT INTO f VALUES (1, 2)");
  EXPECT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t"), "0");
  given("CREATE PUBLICATION p FOR ALL TABLES");
  Consumer consumer(node, from_now());
  EXPECT_EQ(other("INSERT INTO t VALUES (1); SAVEPOINT s; DELETE FROM f"), "40001");
  EXPECT_EQ(other("ROLLBACK TO s; COMMIT"), "COMMIT");
  EXPECT_EQ(other("DELETE FROM f"), "DELETE 1");
  EXPECT_EQ(consumer.read(), "B; R t id; I t 1; C; B; R f a|b; D f 1|2; C");
}

TEST_F(DecoderTest, ANewConsumerGetsAllOfATransactionThatWasOpen) {
  given("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
  other("BEGIN; INSERT INTO t SELECT generate_series(1, 5000)");
  given("INSERT INTO t VALUES (0)");
  Consumer consumer(node, from_now());
  Consumer too_late(node, {.publications = {"p"}, .restart = end()});
  other("COMMIT");
  EXPECT_EQ(consumer.read_until(end()).size(), 5003);
  EXPECT_THROW(too_late.read(), sql::SqlError);
}

TEST_F(DecoderTest, ARollbackFreesTheRestartPosition) {
  given("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
  Consumer consumer(node, from_now());
  other("BEGIN; INSERT INTO t SELECT generate_series(1, 5000)");
  const Lsn written = end();
  EXPECT_EQ(consumer.read(), "");
  EXPECT_LT(consumer.decoder().restart_for(Lsn::max()), written);
  other("ROLLBACK");
  EXPECT_EQ(consumer.read(), "");
  EXPECT_GT(consumer.decoder().restart_for(Lsn::max()), written);
  EXPECT_GT(node.database->start_of_open_notes(), written);
}

TEST_F(DecoderTest, ABatchNotesARowThatItHadToWriteAgainOnce) {
  given("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 100), 0");
  given("CREATE PUBLICATION p FOR TABLE t WHERE (id BETWEEN 49 AND 52)");
  Consumer consumer(node, from_now());
  other("BEGIN; UPDATE t SET n = 10 WHERE id = 50; DELETE FROM t WHERE id = 51");
  auto updated = blocked(sql, "UPDATE t SET n = n + 1");
  other("COMMIT");
  EXPECT_EQ(updated.get(), "UPDATE 99");
  EXPECT_EQ(consumer.read(), "B; R t id|n; U t 50|10; D t 51|NULL; C; B; U t 49|1; U t 50|11; U t 52|1; C");
}

TEST_F(DecoderTest, AFunctionsWritesComeBetweenItsCallersAndAreUndoneWithItsBlock) {
  given(R"(
    CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE u (v text); CREATE PUBLICATION p FOR TABLE t;
    CREATE FUNCTION f(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO t VALUES (-n, repeat('i', 3000));
      INSERT INTO u VALUES (repeat('u', 3000));
      RETURN repeat('o', 3000 / (2 - n));
    EXCEPTION WHEN division_by_zero THEN RETURN 'caught';
    END $$)");
  Consumer consumer(node, from_now());
  given("INSERT INTO t SELECT n, f(n) FROM generate_series(1, 2) n");
  EXPECT_EQ(consumer.read(), fmt::format("B; R t id|v; I t -1|{}; I t 1|{}; I t 2|caught; C",
                                         std::string(3000, 'i'), std::string(3000, 'o')));
}

TEST_F(DecoderTest, AStandbyDecodesAndItsPromotionEndsOpenTransactions) {
  TestNode standby;
  standby.storage.follow(node.storage);
  const changes::DecoderOptions options = from_now();
  given("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES (1)");
  other("BEGIN; INSERT INTO t SELECT generate_series(2, 5000)");
  const Lsn written = end();
  standby.storage.catch_up_with(node.storage);
  Consumer consumer(standby, options);
  EXPECT_EQ(consumer.read(), "B; R t id; I t 1; C");
  EXPECT_LT(consumer.decoder().restart_for(Lsn::max()), written);
  standby.lead();
  EXPECT_EQ(TestSession(standby)("INSERT INTO t VALUES (2)"), "INSERT 0 1");
  EXPECT_EQ(consumer.read(), "B; I t 2; C");
  EXPECT_GT(consumer.decoder().restart_for(Lsn::max()), written);
}

}  // namespace
}  // namespace tideline::changes_test
