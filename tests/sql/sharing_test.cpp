// Long statements, run as a server runs them, take turns with others and can be stopped.
#include <random>

#include "engine_fixture.h"
#include "runtime/fixture.h"
#include "runtime/holds.h"

namespace tideline::sql_test {
namespace {

class SharingTest : public EngineTest {
 protected:
  explicit SharingTest(std::uint64_t query_memory_bytes = kGiB)
      : EngineTest({.work_memory_bytes = kMiB, .query_memory_bytes = query_memory_bytes}) {}

  // Gives the answer, and fails if the statement kept its worker for long or blocked it.
  std::string shared(const std::string& text) {
    const std::uint64_t before = worker_holds();
    std::string answer;
    on_light_tasks(1, [&](std::size_t) {
      begin_request(false);
      answer = sql(text);
      yield_task();  // A turn is judged when it ends.
    });
    EXPECT_EQ(worker_holds(), before) << text.substr(0, 100);
    return answer;
  }

  void create_tables(int count) {
    given("CREATE SCHEMA old");
    std::string text;
    for (int i = 0; i < count; ++i)
      text += fmt::format("CREATE TABLE old.t{}(id bigserial PRIMARY KEY, b text UNIQUE);", i);
    given(text);
  }
};

TEST_F(SharingTest, LongCallsOnLargeValuesRunAside) {
  for (const char* call :
       {"upper(repeat('ab', 5000000))", "md5(repeat('ab', 8000000))", "lpad('', 8000000, 'é')",
        "encode(decode(repeat('ab', 5000000), 'hex'), 'hex')", "replace(repeat('ab', 5000000), 'a', 'cd')",
        "('[' || repeat('{\"a\":1.5},', 200000) || '1]')::jsonb::text",
        "(repeat('7', 60000)::numeric * repeat('3', 60000)::numeric / repeat('9', 50000)::numeric)::text"})
    EXPECT_EQ(shared(fmt::format("SELECT length({}) > 0", call)), "t") << call;
}

TEST_F(SharingTest, ALongPaddingRunsAsideThoughItsArgumentsAreSmall) {
  std::string text = "SELECT n FROM generate_series(16000000, 16000000) n WHERE true";
  for (const char fill : std::string_view("abcdefgh"))
    text += fmt::format(" AND rpad('', n, '{}') IS NOT NULL", fill);
  EXPECT_EQ(shared(text), "16000000");
}

TEST_F(SharingTest, ARegularExpressionCanBeStopped) {
  std::minstd_rand random(1);
  std::string text;
  for (int i = 0; i < 15000; ++i) text += "ab"[random() / 7 % 2];
  given("SET statement_timeout = '50ms'");
  EXPECT_EQ(shared(fmt::format("SELECT repeat('{}', 100) ~ 'a[ab]{{900}}[cd]'", text)), "57014");
}

TEST_F(SharingTest, ALongMatchMeansWhatAShortOneDoes) {
  for (const char* pattern :
       {"^xa", "^a", "bé$", "b$", "^x(ab)*é$", "^x(ab)*$", "B.$", "aa|bb", "q*", "^q|é$", "[^a-z]"}) {
    for (const char* op : {"~", "~*"}) {
      const auto match = [&](int times) {
        return shared(fmt::format("SELECT 'x' || repeat('ab', {}) || 'é' {} '{}'", times, op, pattern));
      };
      EXPECT_EQ(match(300'000), match(3)) << op << pattern;
    }
  }
}

TEST_F(SharingTest, ASortThatSpillsMakesNoBlockingCall) {
  EXPECT_EQ(shared("SELECT g FROM generate_series(1, 100000) g ORDER BY -g OFFSET 99999"), "1");
}

TEST_F(SharingTest, ACancelledRollbackToASavepointCanBeTakenUpAgain) {
  given("CREATE TABLE t(id int PRIMARY KEY); BEGIN; INSERT INTO t VALUES (0); SAVEPOINT s");
  given("INSERT INTO t SELECT g * 7919 % 100003 FROM generate_series(1, 50000) g");
  given("SET statement_timeout = '1ms'");
  EXPECT_EQ(shared("ROLLBACK TO s"), "57014");
  expect({{"SELECT 1", "25P02"},
          {"ROLLBACK TO s", "ROLLBACK"},
          {"COMMIT", "COMMIT"},
          {"SELECT count(*) FROM t", "1"}});
}

// Too little for a catalog for each table.
class LittleMemoryTest : public SharingTest {
 protected:
  LittleMemoryTest() : SharingTest(32 * kMiB) {}
};

TEST_F(LittleMemoryTest, ManyTablesAreChangedInOneStatement) {
  create_tables(300);
  given(
      "CREATE ROLE app; CREATE VIEW reader AS SELECT * FROM old.t7; CREATE TABLE keeper(id int DEFAULT "
      "nextval('old.t9_id_seq'))");
  EXPECT_EQ(shared("GRANT SELECT ON ALL TABLES IN SCHEMA old TO app"), "GRANT");
  EXPECT_EQ(shared("DROP SCHEMA old CASCADE"), "DROP SCHEMA");
  expect({{"SELECT * FROM reader", "42P01"}, {"INSERT INTO keeper DEFAULT VALUES RETURNING id", "NULL"}});
}

}  // namespace
}  // namespace tideline::sql_test
