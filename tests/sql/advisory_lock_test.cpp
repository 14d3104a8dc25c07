#include "engine_fixture.h"

namespace tideline::sql_test {
namespace {

class AdvisoryLockTest : public EngineTest {
 protected:
  std::string is_free(std::string_view key) {
    return other(fmt::format("SELECT pg_try_advisory_xact_lock({})", key));
  }

  TestSession other{node};
};

TEST_F(AdvisoryLockTest, LastsAsLongAsItsScope) {
  given("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s");
  given(
      "SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2), pg_advisory_lock(3), pg_advisory_lock(3)");
  EXPECT_EQ(is_free("1") + is_free("2") + is_free("3") + is_free("0, 1"), "ffft");
  given("ROLLBACK TO s");
  EXPECT_EQ(is_free("1") + is_free("2") + is_free("3"), "ftf");
  given("ROLLBACK; SELECT pg_advisory_unlock(3)");
  EXPECT_EQ(is_free("1") + is_free("3"), "tf");
  sql.session.reset();
  EXPECT_EQ(is_free("3"), "t");
}

TEST_F(AdvisoryLockTest, NewcomersQueueButAHolderDoesNot) {
  TestSession third(node);
  given("SELECT pg_advisory_lock_shared(1)");
  EXPECT_EQ(third("SELECT pg_try_advisory_xact_lock_shared(1)"), "t");
  auto exclusive = blocked(other, "SELECT pg_advisory_xact_lock(1), 'got'");
  EXPECT_EQ(third("SELECT pg_try_advisory_xact_lock_shared(1)"), "f");
  auto shared = blocked(third, "SELECT pg_advisory_lock_shared(1), 'got'");
  given("SELECT pg_advisory_lock(1)");
  given("SELECT pg_advisory_unlock_all()");
  EXPECT_EQ(exclusive.get() + shared.get(), "|got|got");
}

TEST_F(AdvisoryLockTest, AWaiterThatGivesUpLetsThoseBehindItPass) {
  TestSession third(node);
  given("SELECT pg_advisory_lock_shared(1)");
  auto exclusive = blocked(other, "SELECT pg_advisory_lock(1)");
  auto shared = blocked(third, "SELECT pg_advisory_lock_shared(1), 'got'");
  other.session->cancel();
  EXPECT_EQ(exclusive.get() + shared.get(), "57014|got");
  EXPECT_EQ(other("SET lock_timeout = 1; SELECT pg_advisory_lock(1)"), "55P03");
}

TEST_F(AdvisoryLockTest, ADeadlockWithARowLockHasOneVictim) {
  given("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
  given("BEGIN; SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(other("BEGIN; DELETE FROM t"), "DELETE 1");
  auto waiting = blocked(other, "SELECT 1 FROM pg_advisory_xact_lock(1)");
  const std::string mine = sql("SELECT id FROM t FOR UPDATE");
  EXPECT_EQ((std::set{mine, waiting.get()}), (std::set<std::string>{"1", "40P01"}));
}

TEST_F(AdvisoryLockTest, ThereIsALimit) {
  const std::string lock = "SELECT count(pg_advisory_xact_lock(n)::text) FROM generate_series(1, ";
  expect({{lock + "200001) n", "53200"}, {lock + "2) n", "2"}});
}

TEST(AdvisoryLock, IsNeverGrantedByADeposedPrimary) {
  std::uint64_t asked = 0;
  std::uint64_t last_answered = UINT64_MAX;
  const auto confirm = [&](std::uint64_t ticket, Instant, const std::stop_token&) -> Result<> {
    if (ticket > last_answered) return fail(ErrorCode::kUnavailable, "deposed");
    return {};
  };
  TestNode node({.leadership = {.ask = [&] { return ++asked; }, .confirm = confirm}});
  node.lead();
  // A confirmation from before the grant must not do, nor may the ways in which a read goes without one.
  for (const std::string_view before :
       {"SELECT", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT", "BEGIN; CREATE TABLE t (a int)"}) {
    TestSession sql(node);
    last_answered = UINT64_MAX;
    sql(before);
    ASSERT_TRUE(sql.session->release_output());
    EXPECT_EQ(sql("SELECT pg_try_advisory_lock(1)"), "t");
    last_answered = asked;
    EXPECT_FALSE(sql.session->release_output()) << before;
  }
}

}  // namespace
}  // namespace tideline::sql_test
