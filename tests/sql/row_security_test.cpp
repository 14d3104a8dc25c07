// What PostgreSQL cannot be asked: tests/differential/test_random_rights.py compares the rest.
#include <regex>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class RowSecurityTest : public EngineTest {
 protected:
  RowSecurityTest() : EngineTest({}, {.history_window = 1h}) {
    tideline::must(node.database->clean_up());
    given(R"(CREATE USER ann; CREATE USER bob;
             CREATE TABLE accounts (id int PRIMARY KEY, tenant text, iban text, n int CHECK (n < 100));
             CREATE INDEX ON accounts (n); CREATE UNIQUE INDEX ON accounts (iban);
             INSERT INTO accounts SELECT i, CASE i % 2 WHEN 1 THEN 'ann' ELSE 'bob' END,
                    CASE i % 2 WHEN 1 THEN i::text ELSE 'SECRET' || i END, i % 50 FROM generate_series(1, 4000) i;
             CREATE TABLE members (who text, tenant text); INSERT INTO members VALUES ('ann', 'ann');
             GRANT ALL ON accounts, members TO PUBLIC)");
  }

  void police(std::string_view condition = "tenant = current_user") {
    given(
        fmt::format("ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS own ON accounts;"
                    "CREATE POLICY own ON accounts USING ({})",
                    condition));
  }
};

// Each would fail with another tenant's number in its message, if it met such a row.
constexpr std::array kProbes{
    "SELECT count(*) FROM {0} WHERE iban::int > 0",
    "SELECT count(*) FROM {0} WHERE id = 2 AND iban::int > 0",
    "SELECT count(*) FROM {0} WHERE (id = 1 AND iban::int > 0) OR (n = 2 AND iban::int > 0) OR id = 4",
    "SELECT count(*) FROM members m LEFT JOIN {0} a ON a.id < 9 WHERE a.iban::int > 0 AND a.id > 0",
    "SELECT count(*) FROM members m FULL JOIN {0} a ON a.iban::int = length(m.who)",
    "SELECT count(*) FROM generate_series(1, 500) g JOIN {0} a ON a.iban::int = g",
    "SELECT count(*) FROM generate_series(1, 9) g WHERE EXISTS (SELECT FROM {0} a WHERE a.iban::int = g)",
    "SELECT count(*) FROM generate_series(1, 9) g WHERE g IN (SELECT iban::int FROM {0})",
    "SELECT count(*) FROM (SELECT * FROM {0} UNION ALL SELECT * FROM {0}) u WHERE iban::int > 0",
    "SELECT id FROM {0} ORDER BY iban::int LIMIT 1",
    "SELECT count(*) FROM {0} WHERE iban::int > random()",
    "EXPLAIN ANALYZE SELECT FROM {0} WHERE iban::int = 1"};

TEST_F(RowSecurityTest, ExplainIsTheSameWhetherHiddenRowsMatchOrNot) {
  given(R"(INSERT INTO accounts SELECT i, 'bob', i::text, 77 FROM generate_series(5001, 9000) i;
           CREATE VIEW mine WITH (security_barrier) AS
             SELECT a.* FROM accounts a JOIN members m USING (tenant) WHERE who = current_user;
           GRANT SELECT ON mine TO ann)");
  police("tenant IN (SELECT tenant FROM members WHERE who = current_user AND id > 0)");
  TestSession ann(node, "ann");
  for (const char* relation : {"accounts", "mine"}) {
    for (const char* options :
         {"COSTS", "ANALYZE, TIMING off, SUMMARY off", "ANALYZE, TIMING off, SUMMARY off, FORMAT json"}) {
      for (const char* test : {"= {}", "BETWEEN {0} AND {0}", "IN ({}, 99)"}) {
        const auto plan = [&](TestSession& session, int value) {
          const std::string text = session(fmt::format("EXPLAIN ({}) SELECT * FROM {} WHERE n {}", options,
                                                       relation, fmt::format(fmt::runtime(test), value)));
          return std::regex_replace(text, std::regex(fmt::format(R"(([=\[{{(] ?){}\b)", value)), "$1?");
        };
        EXPECT_GT(plan(ann, 77).size(), 20U);
        EXPECT_EQ(plan(ann, 77), plan(ann, 78));
        EXPECT_NE(plan(sql, 77), plan(sql, 78));
      }
    }
  }
}

TEST_F(RowSecurityTest, APolicyBesideOneThatIsTrueNeedsNoRightsAndDoesNotRun) {
  police("tenant IN (SELECT tenant FROM members)");
  given("REVOKE ALL ON members FROM PUBLIC");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("SELECT count(*) FROM accounts"), "42501");
  given("CREATE POLICY everything ON accounts USING (true)");
  EXPECT_EQ(ann("SELECT count(*) FROM accounts"), "4000");
  EXPECT_EQ(ann("SELECT count(*) FROM accounts WHERE tenant IN (SELECT tenant FROM members)"), "42501");
}

TEST_F(RowSecurityTest, NoConditionMeetsAHiddenRow) {
  TestSession ann(node, "ann");
  ASSERT_EQ(ann(fmt::format(fmt::runtime(kProbes[0]), "accounts")), "22P02");
  for (const std::string_view policy :
       {"tenant = current_user", "tenant IN (SELECT tenant FROM members WHERE who = current_user)",
        "EXISTS (SELECT FROM members m WHERE m.tenant = accounts.tenant)", "tenant = 'ann' AND random() < 2",
        "(n = 2 AND tenant = 'ann') OR (n = 1 AND tenant = 'ann') OR (id = 4 AND tenant = 'ann')"}) {
    police(policy);
    for (const std::string_view probe : kProbes)
      EXPECT_NE(ann(fmt::format(fmt::runtime(probe), "accounts")), "22P02") << policy << '\n' << probe;
    for (const std::string_view write :
         {"UPDATE accounts SET n = n WHERE iban::int > 0", "DELETE FROM accounts WHERE iban::int < 0",
          "SELECT FROM accounts WHERE iban::int < 0 FOR UPDATE",
          "INSERT INTO accounts VALUES (2, 'ann', '-2', 1) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE "
          "accounts.iban::int > 0"})
      EXPECT_NE(ann(write), "22P02") << policy << '\n' << write;
  }
}

TEST_F(RowSecurityTest, ABarrierKeepsConditionsOutButStillFindsAKey) {
  given(
      R"(CREATE VIEW mine AS SELECT a.* FROM accounts a JOIN members USING (tenant) WHERE who = current_user;
           GRANT SELECT ON mine TO ann)");
  TestSession ann(node, "ann");
  ASSERT_EQ(ann(fmt::format(fmt::runtime(kProbes[1]), "mine")), "22P02");
  given("ALTER VIEW mine SET (security_barrier)");
  for (const std::string_view probe : kProbes)
    EXPECT_NE(ann(fmt::format(fmt::runtime(probe), "mine")), "22P02") << probe;
  EXPECT_TRUE(ann("EXPLAIN SELECT * FROM mine WHERE id = 3").contains("accounts_pkey"));
}

TEST_F(RowSecurityTest, NoFailureBehindABarrierTellsOfAHiddenRow) {
  given(R"(CREATE VIEW mine WITH (security_barrier) AS SELECT id, iban, n, iban::int AS number
             FROM accounts JOIN members USING (tenant) WHERE who = current_user;
           CREATE FUNCTION fails() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'met'; END$$;
           GRANT SELECT ON mine TO ann)");
  TestSession ann(node, "ann");
  // Each would fail only if the hidden row's number is past 'S'. The last would show that number.
  for (const std::string_view probe : {"iban < 'S' OR fails() = 1", "iban > 'S' AND n <> fails()",
                                       "iban < 'S' OR current_user::text::int = 1",
                                       "iban < 'S' OR (SELECT who::int FROM members) = 1", "number = 1"})
    EXPECT_EQ(ann(fmt::format("SELECT count(*) FROM mine WHERE id = 2 AND ({})", probe)), "0") << probe;
  EXPECT_TRUE(ann("EXPLAIN SELECT * FROM mine WHERE id IN (1, 3)").contains("accounts_pkey"));
}

TEST_F(RowSecurityTest, ACascadeThatFailsShowsNoHiddenRow) {
  police();
  given(R"(CREATE TABLE kinds (n int PRIMARY KEY); INSERT INTO kinds SELECT generate_series(0, 49);
           ALTER TABLE accounts ADD FOREIGN KEY (n) REFERENCES kinds ON UPDATE CASCADE;
           GRANT ALL ON kinds TO ann)");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("UPDATE kinds SET n = 100 WHERE n = 2"), "23514");
  EXPECT_EQ(ann.error.detail, "");
  EXPECT_EQ(sql("UPDATE kinds SET n = 100 WHERE n = 2"), "23514");
  EXPECT_TRUE(sql.error.detail.contains("SECRET"));
}

TEST_F(RowSecurityTest, ACheckThatReadsItsOwnTableCountsAsRecursion) {
  police();
  given("ALTER POLICY own ON accounts WITH CHECK (n IN (SELECT n FROM accounts other))");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("SELECT count(*) FROM accounts"), "2000");
  EXPECT_EQ(ann("UPDATE accounts SET n = 1 WHERE id = 1"), "42P17");
}

TEST_F(RowSecurityTest, ErrorsShowNoValues) {
  police();
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("UPDATE accounts SET n = 100 WHERE id = 1"), "23514");
  EXPECT_EQ(ann.error.detail, "");
  EXPECT_EQ(ann("UPDATE accounts SET iban = '3' WHERE id = 1"), "23505");
  EXPECT_EQ(ann.error.detail, "");
}

TEST_F(RowSecurityTest, SharedPlansFollowTheRoleAndThePolicy) {
  TestSession ann(node, "ann");
  TestSession bob(node, "bob");
  given("GRANT bob TO ann WITH INHERIT FALSE");
  for (TestSession* each : {&ann, &bob}) {
    ASSERT_TRUE(each->session->parse("q", "SELECT min(id) FROM accounts", {}));
    ASSERT_TRUE(each->session->sync());
  }
  EXPECT_EQ(bob("SELECT min(id) FROM accounts"), "1");
  police();
  const auto run = [](TestSession& each) {
    std::string answer = each.execute("q");
    EXPECT_TRUE(each.session->sync());
    return answer;
  };
  EXPECT_EQ(run(ann), "1");
  EXPECT_EQ(run(bob), "2");
  EXPECT_EQ(ann("SET ROLE bob"), "SET");
  EXPECT_EQ(run(ann), "2");
  EXPECT_EQ(ann("SET row_security = off"), "SET");
  EXPECT_EQ(run(ann), "42501");
}

TEST_F(RowSecurityTest, AWriterThatWaitedTestsThePolicyAgain) {
  police();
  TestSession ann(node, "ann");
  for (const std::string statement : {"UPDATE accounts SET n = 0 WHERE id = 1 RETURNING iban",
                                      "SELECT iban FROM accounts WHERE id = 1 FOR UPDATE"}) {
    given("UPDATE accounts SET tenant = 'ann' WHERE id = 1");
    given("BEGIN; UPDATE accounts SET tenant = 'bob' WHERE id = 1");
    auto answer = blocked(ann, statement);
    given("COMMIT");
    EXPECT_EQ(answer.get(), "") << statement;
  }
}

TEST_F(RowSecurityTest, EveryRowOfALargeWriteIsChecked) {
  police();
  TestSession ann(node, "ann");
  given("DROP INDEX accounts_iban_idx");
  EXPECT_EQ(ann("UPDATE accounts SET tenant = CASE id WHEN 3001 THEN 'bob' ELSE 'ann' END"), "42501");
  EXPECT_EQ(ann("INSERT INTO accounts SELECT -i, CASE i WHEN 900 THEN 'bob' ELSE 'ann' END FROM "
                "generate_series(1, 999) i"),
            "42501");
  EXPECT_EQ(ann("COPY accounts FROM STDIN"), "0A000");
  EXPECT_EQ(ann("COPY accounts (id) TO STDOUT"), "COPY 2000");
  EXPECT_EQ(ann("DELETE FROM accounts"), "DELETE 2000");
}

TEST_F(RowSecurityTest, ATriggerCannotTakeARowPastTheCheck) {
  police();
  given(
      R"(CREATE FUNCTION give() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tenant = ''bob''; RETURN NEW; END';
           CREATE TRIGGER give BEFORE INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION give())");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("INSERT INTO accounts VALUES (-1, 'ann')"), "42501");
  EXPECT_EQ(ann("UPDATE accounts SET n = 1 WHERE id = 1"), "42501");
}

TEST_F(RowSecurityTest, TheNewestPolicyHoldsUnderAnOldSnapshot) {
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM members"), "1");
  police();
  EXPECT_EQ(ann("SELECT count(*) FROM accounts"), "2000");
}

TEST_F(RowSecurityTest, TheNewestPolicyHoldsInThePast) {
  TestSession ann(node, "ann");
  const auto count_at = [&](const std::string& moment) {
    EXPECT_EQ(ann(fmt::format("SET tideline.as_of = '{}'", moment)), "SET");
    return ann("SELECT count(*) FROM accounts");
  };
  const std::string open = sql("SELECT pg_current_wal_lsn()");
  police();
  EXPECT_EQ(count_at(open), "2000");
  const std::string policed = sql("SELECT pg_current_wal_lsn()");
  given("ALTER TABLE accounts DISABLE ROW LEVEL SECURITY");
  EXPECT_EQ(count_at(policed), "2000");
  // The past has members who have left since.
  police("tenant IN (SELECT tenant FROM members WHERE who = current_user)");
  EXPECT_EQ(count_at(open), "42501");
}

TEST_F(RowSecurityTest, APolicyKeepsItsMeaningAndWhatItNeeds) {
  police("EXISTS (SELECT FROM members m WHERE m.tenant = accounts.tenant AND who = current_user) AND n >= 0");
  TestSession ann(node, "ann");
  expect({{"DROP TABLE members", "2BP01"},
          {"ALTER TABLE members DROP who", "2BP01"},
          {"ALTER TABLE accounts DROP n", "2BP01"},
          {"ALTER TABLE accounts ALTER n TYPE bigint", "0A000"},
          {"ALTER TABLE accounts RENAME TO m", "0A000"},
          {"ALTER TABLE accounts RENAME tenant TO holder; ALTER TABLE accounts RENAME n TO k;"
           "ALTER TABLE members ADD holder text; ALTER TABLE accounts RENAME TO held",
           "ALTER TABLE"},
          {"SELECT substring(qual FROM 'WHERE.*') FROM pg_policies",
           "WHERE m.tenant = held.holder AND who = current_user) AND k >= 0)"}});
  EXPECT_EQ(ann("SELECT count(*) FROM held"), "2000");
  given("DROP TABLE members CASCADE");
  EXPECT_EQ(ann("SELECT count(*) FROM held"), "0");
}

TEST_F(RowSecurityTest, AnOwnersCodeCannotSetTheRole) {
  given(
      R"(CREATE FUNCTION become(r text) RETURNS text SECURITY DEFINER LANGUAGE sql AS $$SELECT set_config('role', r, false)$$;
           CREATE FUNCTION choose(r text) RETURNS text LANGUAGE sql AS $$SELECT set_config('role', r, false)$$;
           CREATE ROLE clerks; GRANT clerks TO ann)");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("SELECT become('clerks')"), "42501");
  EXPECT_EQ(ann("SELECT choose('admin')"), "42501");
  EXPECT_EQ(ann("SELECT choose('clerks'); SELECT current_user"), "clerks");
  given("DROP ROLE clerks; CREATE ROLE clerks SUPERUSER");
  EXPECT_EQ(ann("SELECT count(*) FROM accounts"), "28000");
  EXPECT_EQ(ann("RESET ROLE; SELECT current_user"), "ann");
}

TEST_F(RowSecurityTest, LoginsHaveAnEndAndALimit) {
  given("ALTER ROLE ann PASSWORD 'x' CONNECTION LIMIT 1");
  EXPECT_NE(tideline::must(node.engine->find_role("ann"))->verifier, "");
  given("ALTER ROLE ann VALID UNTIL '2001-01-01'");
  EXPECT_EQ(tideline::must(node.engine->find_role("ann"))->verifier, "");
  std::optional<TestSession> first(std::in_place, node, "ann");
  EXPECT_EQ(node.engine->connect({.user = "ann"}, sql).error().sqlstate, "53300");
  first.reset();
  EXPECT_TRUE(node.engine->connect({.user = "ann"}, sql));
}

TEST(NewRights, AreRefusedWhileAnOlderNodeMayRun) {
  std::atomic<bool> is_raised = false;
  TestNode node({.may_write_new_formats = [&] { return is_raised.load(); }});
  node.lead();
  TestSession sql(node);
  ASSERT_EQ(sql("CREATE TABLE t (n int); CREATE ROLE a IN ROLE pg_read_all_data; CREATE ROLE b"),
            "CREATE ROLE");
  const std::array statements{"ALTER TABLE t ENABLE ROW LEVEL SECURITY",
                              "CREATE POLICY p ON t USING (true)",
                              "GRANT SELECT (n) ON t TO a",
                              "CREATE VIEW v WITH (security_barrier) AS SELECT 1",
                              "GRANT a TO b",
                              "GRANT pg_monitor TO b",
                              "ALTER ROLE a CREATEROLE",
                              "ALTER ROLE b SET role = a",
                              "ALTER ROLE b VALID UNTIL '2030-01-01'",
                              "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO a"};
  for (const char* statement : statements) EXPECT_EQ(sql(statement), "0A000") << statement;
  is_raised = true;
  for (const char* statement : statements) EXPECT_NE(sql(statement), "0A000") << statement;
}

}  // namespace
}  // namespace tideline::sql_test
