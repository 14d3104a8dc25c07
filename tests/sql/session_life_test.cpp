// What lasts from one statement of a session to the next, and what must not.
#include "runtime/fault.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class SessionLife : public EngineTest {
 protected:
  SessionLife() : session(*sql.session) { given("CREATE TABLE t (id int PRIMARY KEY, due date)"); }
  Session& session;
};

TEST_F(SessionLife, ACancelStopsTheRestOfABatchAndItsCommit) {
  expect({{"INSERT INTO t VALUES (1); SELECT pg_cancel_backend(pg_backend_pid()); INSERT INTO t VALUES (2)",
           "57014"},
          {"INSERT INTO t VALUES (1); SELECT pg_cancel_backend(pg_backend_pid())", "57014"}});
  ASSERT_TRUE(session.parse("insert", "INSERT INTO t VALUES ($1)", {}));
  EXPECT_EQ(sql.execute("insert", {"1"}), "INSERT 0 1");
  session.cancel();
  EXPECT_EQ(sql.execute("insert", {"2"}), "57014");
  EXPECT_EQ(sql.execute("insert", {"3"}), "INSERT 0 1");
  session.cancel();
  EXPECT_EQ(sql.answer(session.sync()), "57014");
  EXPECT_EQ(sql("SELECT count(*) FROM t"), "0");
}

TEST_F(SessionLife, ACancelledBuildStillGivesItsIndexUp) {
  given("INSERT INTO t VALUES (1)");
  const ArmedFault armed("index.before_batch", [&]() -> Result<> {
    session.cancel();
    return fail(ErrorCode::kCancelled, "cancelled");
  });
  expect({{"CREATE INDEX CONCURRENTLY ON t (due)", "57014"},
          {"SELECT indisready FROM pg_index WHERE NOT indisvalid", "f"}});
}

TEST_F(SessionLife, ACancelWhileTheClientIsAwaitedStopsNothing) {
  given("BEGIN");
  session.cancel();
  EXPECT_EQ(sql("INSERT INTO t VALUES (1); COMMIT"), "COMMIT");
  ASSERT_TRUE(session.parse("", "INSERT INTO t VALUES (2)", {}));
  session.cancel();
  session.client_paused();
  EXPECT_EQ(sql.execute(""), "INSERT 0 1");
  EXPECT_TRUE(session.sync());
}

TEST_F(SessionLife, ATransactionPastItsTimeoutDoesNotCommit) {
  given("BEGIN; INSERT INTO t VALUES (1)");
  sleep_for(2ms);
  EXPECT_EQ(sql("SET transaction_timeout = 1; COMMIT"), "25P04");
  EXPECT_EQ(TestSession(node)("SELECT count(*) FROM t"), "0");
}

TEST_F(SessionLife, AStatementThatHasEndedDoesNotTimeOutAtSync) {
  given("CREATE TABLE child (parent int REFERENCES t INITIALLY DEFERRED); INSERT INTO t VALUES (1)");
  ASSERT_TRUE(session.parse("insert", "INSERT INTO child VALUES (1)", {}));
  ASSERT_TRUE(session.parse("lift", "SET statement_timeout = 0", {}));
  // The last statement starts under the short timeout, and checks nothing.
  ASSERT_TRUE(session.parse("shorten", "SET statement_timeout = 1", {}));
  for (const std::string_view statement : {"insert", "shorten", "lift"}) sql.execute(statement);
  sleep_for(2ms);
  EXPECT_TRUE(session.sync());
  EXPECT_EQ(sql("TABLE child"), "1");
}

TEST_F(SessionLife, PreparingAStatementOpensNoTransactionThatCouldIdle) {
  given("SET idle_in_transaction_session_timeout = '1h'");
  ASSERT_TRUE(session.parse("", "INSERT INTO t VALUES (1)", {}) && session.describe_statement(""));
  EXPECT_EQ(session.idle_deadline(), kNever);
  EXPECT_NE(session.stall_deadline(), kNever);
  EXPECT_EQ(sql.execute(""), "INSERT 0 1");
  EXPECT_NE(session.idle_deadline(), kNever);
}

TEST_F(SessionLife, AnOrderOfDatesThatWasUndoneIsNoLongerChosen) {
  const auto copy_warns = [&] {
    sql.notices.clear();
    sql.copy_input = {"1\t03/04/2024\n"};
    given("TRUNCATE t; COPY t FROM STDIN");
    return !sql.notices.empty();
  };
  for (const std::string_view undone :
       {"BEGIN; SET DateStyle = DMY; ROLLBACK", "BEGIN; SET LOCAL DateStyle = DMY; COMMIT",
        "SET DateStyle = DMY; RESET ALL", "SET DateStyle = MDY; RESET DateStyle", "SET DateStyle = ISO"}) {
    given(undone);
    EXPECT_TRUE(copy_warns()) << undone;
  }
  given("SET DateStyle = MDY; COMMIT; BEGIN; SET DateStyle = DMY; ROLLBACK; SET DateStyle = ISO");
  EXPECT_FALSE(copy_warns());
}

TEST_F(SessionLife, TheNameOfTheDatabaseMustBeText) {
  const auto refused = node.engine->connect({.user = "admin", .database = "B\xfcro"}, sql);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().sqlstate, "22021");
  EXPECT_TRUE(refused.error().fatal());
}

TEST_F(SessionLife, TooManyWritersAreToldToTryAgain) {
  std::deque<TestSession> writers;
  std::string answer = "INSERT 0 1";
  while (answer == "INSERT 0 1" && writers.size() <= 4096)
    answer = writers.emplace_back(node)(fmt::format("BEGIN; INSERT INTO t VALUES ({})", writers.size()));
  EXPECT_EQ(answer, "53000");
  EXPECT_EQ(writers.front()("COMMIT"), "COMMIT");
  EXPECT_EQ(sql("INSERT INTO t VALUES (-1)"), "INSERT 0 1");
}

}  // namespace
}  // namespace tideline::sql_test
