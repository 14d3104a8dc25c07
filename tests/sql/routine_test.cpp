// What tests/differential cannot show of functions: limits, rights, other sessions, and the call for
// triggers.
#include "sql/engine_fixture.h"
#include "sql/routine/calls.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

class RoutineTest : public EngineTest {
 protected:
  explicit RoutineTest(EngineOptions options = {}) : EngineTest(std::move(options)) {
    given(
        "CREATE TABLE account (id int PRIMARY KEY, cents bigint); INSERT INTO account VALUES (1, 10), (2, "
        "20)");
  }
};

TEST_F(RoutineTest, NoHandlerCatchesACancelOrATimeout) {
  const std::string_view endless =
      "DO $$BEGIN RAISE NOTICE 'begun'; LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END; END "
      "LOOP; END$$";
  sql.on_notice = [&] { sql.session->cancel(); };
  expect({{endless, "57014"}});
  sql.on_notice = nullptr;
  expect({{"DO 'BEGIN EXCEPTION WHEN query_canceled THEN NULL; END'", "0A000"},
          {fmt::format("SET statement_timeout = 20; {}", endless), "57014"}});
}

TEST_F(RoutineTest, RecursionEndsBeforeTheStackDoes) {
  std::string deep = "RETURN nested(n + 1)";
  for (int i = 0; i < 400; ++i) deep += " + 1";
  deep += ';';
  for (int i = 0; i < 190; ++i) deep = fmt::format("BEGIN {} END;", deep);
  given(fmt::format("CREATE FUNCTION nested(n int) RETURNS int LANGUAGE plpgsql AS '{}'", deep));
  given(
      "CREATE FUNCTION by_query(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT * FROM by_query(n + 1)';"
      "CREATE FUNCTION folded() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';"
      "SET check_function_bodies = off;"
      "CREATE OR REPLACE FUNCTION folded() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT folded()'");
  for (int i = 0; i < 20; ++i) deep = fmt::format("BEGIN {} END;", deep);
  expect({{"SELECT nested(1)", "54001"},
          {"SELECT by_query(1)", "54001"},
          {"SELECT folded()", "54001"},
          {fmt::format("DO '{}'", deep), "54001"},
          {"DO 'DECLARE r record := ROW(1); BEGIN LOOP r := ROW(ARRAY[r]); END LOOP; END'", "54001"}});
}

TEST_F(RoutineTest, OnlyASecurityDefinerLendsItsOwnersRights) {
  given(
      "CREATE USER teller;"
      "CREATE FUNCTION who() RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT current_user || session_user';"
      "CREATE VIEW asker AS SELECT who(); GRANT SELECT ON asker TO teller;"
      "CREATE FUNCTION total(n int) RETURNS text LANGUAGE sql AS 'SELECT who() || sum(cents)::int / n FROM "
      "account'");
  TestSession teller(node, "teller");
  EXPECT_EQ(sql("SELECT total(1)"), "adminadmin30");
  EXPECT_EQ(teller("SELECT total(1)"), "42501");
  EXPECT_EQ(teller("SELECT * FROM asker"), "tellerteller");
  given("ALTER FUNCTION total SECURITY DEFINER; ALTER FUNCTION who STABLE");
  EXPECT_EQ(teller("SELECT total(1), who()"), "adminteller30|tellerteller");
  EXPECT_EQ(teller("SELECT total(0)"), "22012");
  EXPECT_EQ(teller("DO 'BEGIN PERFORM total(0); EXCEPTION WHEN OTHERS THEN DELETE FROM account; END'"),
            "42501");
  EXPECT_EQ(teller("DROP FUNCTION total"), "42501");
  EXPECT_EQ(teller("CREATE FUNCTION mine() RETURNS int LANGUAGE sql AS 'SELECT 1'"), "42501");
  EXPECT_EQ(teller("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT total(1)"), "adminteller30");
  given("REVOKE EXECUTE ON FUNCTION total FROM PUBLIC");
  EXPECT_EQ(teller("SELECT total(1)"), "42501");
}

TEST_F(RoutineTest, OnlyAVolatileFunctionSeesWhatOthersCommitMeanwhile) {
  given(
      "CREATE FUNCTION total() RETURNS numeric LANGUAGE plpgsql AS "
      "$$BEGIN RAISE NOTICE 'now'; RETURN sum(cents) FROM account; END$$");
  TestSession other(node);
  sql.on_notice = [&] { other("UPDATE account SET cents = cents + 1 WHERE id = 1"); };
  expect({{"SELECT total()", "31"},
          {"ALTER FUNCTION total STABLE", "ALTER FUNCTION"},
          {"SELECT total()", "31"}});
}

TEST_F(RoutineTest, PreparedCallsFollowANewBodyAndNewColumns) {
  given(
      "CREATE FUNCTION first() RETURNS text LANGUAGE plpgsql AS "
      "'DECLARE a account; BEGIN SELECT * INTO a FROM account WHERE id = 1; RETURN a; END';"
      "CREATE PROCEDURE doubled(INOUT n int) LANGUAGE sql AS 'SELECT 2 * n'");
  TestSession other(node);
  ASSERT_TRUE(other.session->parse("first", "SELECT first()", {}));
  ASSERT_TRUE(other.session->parse("call", "CALL doubled($1)", {}));
  EXPECT_EQ(other.execute("first"), "(1,10)");
  EXPECT_EQ(other.execute("call", {"4"}), "8");
  EXPECT_EQ(other.tag, "CALL");
  ASSERT_TRUE(other.session->sync());
  given(
      "ALTER TABLE account ADD memo text DEFAULT 'x';"
      "CREATE OR REPLACE PROCEDURE doubled(INOUT n int) LANGUAGE sql AS 'SELECT 3 * n'");
  EXPECT_EQ(other.execute("first"), "(1,10,x)");
  EXPECT_EQ(other.execute("call", {"4"}), "12");
}

TEST_F(RoutineTest, ALockTimeoutThatABodySetsHolds) {
  TestSession other(node);
  other("BEGIN; DELETE FROM account");
  expect({{"DO 'BEGIN SET LOCAL lock_timeout = 1; DELETE FROM account; END'", "55P03"}});
}

TEST_F(RoutineTest, ADropWaitsForWhoeverIsAboutToNeedIt) {
  given("CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'");
  given("BEGIN; CREATE TABLE numbered (n int DEFAULT one())");
  TestSession other(node);
  auto dropped = blocked(other, "DROP FUNCTION one");
  given("COMMIT");
  EXPECT_EQ(dropped.get(), "2BP01");
}

TEST_F(RoutineTest, ARowVariableFollowsItsTablesColumns) {
  TestSession other(node);
  for (const auto& [change, row] : {std::pair("DROP b", "(1)"),
                                    {"ADD c int", "(1,2,)"},
                                    {"DROP b, ADD b int DEFAULT 5", "(1,5)"},
                                    {"DROP a, ADD c text DEFAULT 'new'", "(2,new)"},
                                    {"DROP a; ALTER TABLE t RENAME b TO a", "(2)"}}) {
    given(fmt::format(R"(CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2);
        CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$DECLARE r t; BEGIN
          SELECT * INTO r FROM t; ALTER TABLE t {}; RETURN (r = (SELECT t FROM t)) || r::text; END$$)",
                      change));
    EXPECT_EQ(other("SELECT f()"), fmt::format("true{}", row)) << change;
    given("DROP TABLE t");
  }
}

TEST_F(RoutineTest, ARowKeepsItsFieldsWhenItsTableIsAlteredDuringTheCall) {
  TestSession other(node);
  for (const std::string_view change :
       {"DROP fee", "DROP fee, ADD z int", "ADD z int", "ALTER fee TYPE text"}) {
    for (const std::string_view definition :
         {"t LANGUAGE plpgsql AS 'DECLARE r t; BEGIN SELECT * INTO r FROM t; RETURN r; END'",
          "SETOF t LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM t; END'",
          "t LANGUAGE plpgsql AS 'BEGIN RETURN first(); END'"}) {
      given(
          fmt::format("CREATE TABLE t (fee int, cents int, most int); INSERT INTO t VALUES (2, 100, 9999);"
                      "CREATE FUNCTION first() RETURNS t LANGUAGE sql AS 'SELECT * FROM t'; CREATE FUNCTION "
                      "f() RETURNS {}",
                      definition));
      given(fmt::format("BEGIN; LOCK t; ALTER TABLE t {}", change));
      auto read = blocked(other, "SELECT cents FROM f()");
      given("COMMIT");
      EXPECT_EQ(read.get(), "100") << change << ": " << definition;
      given("DROP TABLE t CASCADE");
    }
  }
  given(R"(DO $$DECLARE early account; late account; kept record; BEGIN
      SELECT * INTO kept FROM account WHERE id = 1;
      ALTER TABLE account DROP id, ADD note text DEFAULT 'new';
      SELECT * INTO late FROM account WHERE cents = 20;
      early := kept;
      late.cents := late.cents + early.cents;
      INSERT INTO account SELECT late.*;
    END$$)");
  expect({{"SELECT note FROM account WHERE cents = 30", "new"}});
}

TEST_F(RoutineTest, AnUpsertFailsIfItsOwnFunctionChangesTheRow) {
  given("CREATE FUNCTION erase() RETURNS int LANGUAGE sql AS 'DELETE FROM account RETURNING 1'");
  expect({{"INSERT INTO account VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET cents = erase()", "27000"}});
}

TEST_F(RoutineTest, AStrictQueryThatFindsNothingClearsFound) {
  expect(
      {{"DO $$DECLARE n int; BEGIN PERFORM 1; SELECT id INTO STRICT n FROM account WHERE id = 3;"
        "EXCEPTION WHEN no_data_found THEN GET DIAGNOSTICS n = ROW_COUNT; ASSERT NOT FOUND AND n = 0; END$$",
        "DO"}});
}

TEST_F(RoutineTest, ACastInASubscriptIsNoSlice) {
  expect({{"DO $$DECLARE a int[]; BEGIN a[1.2::int] := 5; ASSERT a = '{5}'; END$$", "DO"}});
}

TEST_F(RoutineTest, AKeyThatAFunctionAddsIsNotBrokenByItsCaller) {
  given(
      "CREATE TABLE card (holder int); INSERT INTO card VALUES (1); CREATE FUNCTION link() RETURNS int "
      "LANGUAGE plpgsql AS 'BEGIN ALTER TABLE card ADD FOREIGN KEY (holder) REFERENCES account; RETURN 7; "
      "END'");
  expect({{"DELETE FROM account WHERE id = 1 AND link() = 7", "0A000"},
          {"UPDATE account SET id = link() WHERE id = 1", "0A000"},
          {"INSERT INTO account VALUES (link(), 0)", "INSERT 0 1"}});
}

TEST_F(RoutineTest, AnIndexsFunctionCannotComeToGiveAnotherEntry) {
  given(
      "CREATE FUNCTION inner_(n bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT -n';"
      "CREATE FUNCTION outer_(n bigint) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN CASE n "
      "WHEN 1 THEN RETURN to_timestamp(n); WHEN 2 THEN RETURN count(*) FROM account; WHEN 3 THEN RETURN "
      "max(random()); "
      "ELSE RETURN inner_(n); END CASE; END$$;"
      "CREATE INDEX ON account (outer_(cents))");
  expect(
      {{"INSERT INTO account VALUES (3, 1)", "0A000"},
       {"INSERT INTO account VALUES (3, 2)", "0A000"},
       {"INSERT INTO account VALUES (3, 3)", "0A000"},
       {"ALTER FUNCTION outer_ STRICT", "0A000"},
       {"CREATE OR REPLACE FUNCTION inner_(n bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT n'",
        "0A000"},
       {"CREATE OR REPLACE FUNCTION inner_(n bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT -n'",
        "CREATE FUNCTION"},
       {"UPDATE account SET cents = cents + 10; SELECT id FROM account WHERE outer_(cents) = '-20'", "1"}});
}

TEST_F(RoutineTest, AnIndexsFunctionCannotFollowTheSession) {
  given(R"(CREATE SCHEMA own;
      CREATE FUNCTION own.cut() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$SELECT timestamptz '2030-01-01'$$;
      CREATE FUNCTION cut() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$SELECT timestamptz '2020-01-01'$$;
      CREATE FUNCTION late(t timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT t >= cut()';
      CREATE TABLE paid (id int, t timestamptz); CREATE INDEX ON paid (t) WHERE late(t);
      INSERT INTO paid VALUES (1, '2020-01-01 01:00+00'), (2, '2025-01-01 00:00+00'))");
  expect({{"SET search_path = own, public; DELETE FROM paid", "0A000"},
          {"SET TimeZone = 'America/New_York'", "SET"},
          {"DELETE FROM paid WHERE id = 1", "0A000"},
          {"DELETE FROM paid WHERE id = 2; SHOW TimeZone", "America/New_York"},
          {"RESET TimeZone; DELETE FROM paid", "DELETE 1"},
          {"SET enable_seqscan = off; SELECT count(*) FROM paid WHERE late(t)", "0"},
          {"DROP FUNCTION cut", "0A000"},
          {"ALTER FUNCTION cut RENAME TO old_cut", "0A000"},
          {"ALTER FUNCTION late RENAME TO tardy", "ALTER FUNCTION"},
          {"DROP FUNCTION cut, tardy CASCADE", "DROP FUNCTION"}});
}

TEST_F(RoutineTest, ASessionReadsNoIndexWhoseFunctionMeansSomethingElseToIt) {
  given(R"(CREATE SCHEMA own; CREATE SCHEMA empty;
      CREATE FUNCTION own.cut() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$SELECT timestamptz '2030-01-01'$$;
      CREATE FUNCTION cut() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$SELECT timestamptz '2020-01-01'$$;
      CREATE FUNCTION past(t timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT t >= "cut"()';
      CREATE FUNCTION late(t timestamptz) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT public.past(t)';
      CREATE TABLE paid (t timestamptz); CREATE INDEX ON paid (t) WHERE late(t); CREATE INDEX ON paid (past(t));
      INSERT INTO paid VALUES ('2020-01-01 01:00+00'), ('2025-01-01 00:00+00'); SET enable_seqscan = off;
      PREPARE counts AS SELECT (SELECT count(*) FROM paid WHERE late(t)) * 10 +
                               (SELECT count(*) FROM paid WHERE past(t) > false))");
  expect({{"EXECUTE counts", "22"},
          {"SET search_path = own, public; EXECUTE counts", "0"},
          {"SET search_path = empty, public; EXECUTE counts", "22"},
          {"SET TimeZone = 'America/New_York'; EXECUTE counts", "11"}});
}

TEST_F(RoutineTest, SettingsThatAFunctionDoesNotFollowLeaveItsIndexInUse) {
  given(
      R"(CREATE SCHEMA own; CREATE FUNCTION own.tag(int8) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT ''$$;
      CREATE FUNCTION tag(int8) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'no. 100' || $1::text$$;
      CREATE FUNCTION label(int8) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(public.tag($1))';
      CREATE INDEX labelled ON account (label(cents)))");
  TestSession other(node);
  EXPECT_TRUE(other("SET search_path = own, public; SET TimeZone = 'Asia/Tokyo'; SET enable_seqscan = off;"
                    "EXPLAIN SELECT * FROM account WHERE label(cents) = 'x'")
                  .contains("labelled"));
}

TEST_F(RoutineTest, AnIndexsFunctionCannotFollowTheRole) {
  given(R"(CREATE SCHEMA AUTHORIZATION CURRENT_USER;
      CREATE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
      CREATE FUNCTION public.fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
      CREATE FUNCTION tip() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 3';
      CREATE FUNCTION charged(int) RETURNS int LANGUAGE sql IMMUTABLE SET search_path = "$user", public
        AS 'SELECT $1 + fee()';
      CREATE FUNCTION tipped(int) RETURNS int LANGUAGE sql IMMUTABLE SET search_path = "$user", public
        AS 'SELECT $1 + tip()';
      CREATE TABLE charges (n int); CREATE INDEX ON charges (charged(n));
      CREATE TABLE tips (n int); CREATE INDEX ON tips (tipped(n)))");
  expect({{"INSERT INTO charges VALUES (1)", "0A000"}, {"INSERT INTO tips VALUES (1)", "INSERT 0 1"}});
}

TEST_F(RoutineTest, NoFunctionTakesOverACallOfAnIndexsFunction) {
  const auto create = [](std::string_view head, std::string_view result, std::string_view options = "") {
    return fmt::format("CREATE OR REPLACE FUNCTION {} RETURNS int8 LANGUAGE sql IMMUTABLE {} AS 'SELECT {}';",
                       head, options, result);
  };
  given("CREATE SCHEMA one; CREATE SCHEMA two;" + create("fee(int8)", "$1") + create("one.tax(int8)", "$1") +
        create("one.tip(int8)", "$1") + create("tipped(int8)", "tip($1)", "SET search_path = one") +
        create("base()", "1") + create("least_(n int8 = base())", "n") +
        create("total(net int8)", "fee(net::int) + one.tax(net) + tipped(net) + least_()") +
        create("spare(int)", "0"));
  given("BEGIN; CREATE INDEX ON account (total(id))");
  TestSession other(node);
  auto overload = blocked(other, "CREATE FUNCTION fee(int) RETURNS int8 LANGUAGE sql AS 'SELECT 0'");
  given("COMMIT");
  EXPECT_EQ(overload.get(), "0A000");
  for (const char* head : {"fee(int)", "two.fee(int8)", "one.tax(int)", "one.tip(int)", "base()"})
    EXPECT_EQ(other(create(head, "0")), "0A000") << head;
  for (const char* head : {"net(int)", "two.tax(int8)", "two.tip(int8)", "total(int)"})
    EXPECT_EQ(other(create(head, "0")), "CREATE FUNCTION") << head;
  expect({{"ALTER FUNCTION spare RENAME TO fee", "0A000"},
          {"ALTER FUNCTION spare RENAME TO tax", "ALTER FUNCTION"},
          {"ALTER FUNCTION tax SET SCHEMA one", "0A000"},
          {"ALTER SCHEMA one RENAME TO old; ALTER SCHEMA two RENAME TO one", "0A000"},
          {"DROP SCHEMA one CASCADE; ALTER SCHEMA two RENAME TO one", "0A000"},
          {"ALTER SCHEMA two RENAME TO three", "ALTER SCHEMA"},
          {"DELETE FROM account", "DELETE 2"}});
}

TEST_F(RoutineTest, ADefinersGrantToTheSessionUserGoesToItsCaller) {
  given(
      "CREATE USER teller; CREATE PROCEDURE enrol() SECURITY DEFINER LANGUAGE sql AS "
      "'GRANT SELECT ON account TO SESSION_USER'");
  TestSession teller(node, "teller");
  EXPECT_EQ(teller("CALL enrol(); SELECT count(*) FROM account"), "2");
}

TEST_F(RoutineTest, WhatIsNotBuiltIsRefused) {
  given("CREATE FUNCTION wiped() RETURNS int LANGUAGE sql AS 'DELETE FROM account RETURNING 1'");
  for (const std::string_view text :
       {"CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1",
        "CREATE FUNCTION f() RETURNS int LANGUAGE c AS 'f'",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql WINDOW AS 'SELECT 1'",
        "DO 'DECLARE c CURSOR FOR SELECT 1; BEGIN END'", "DO 'DECLARE c refcursor; BEGIN END'",
        "CREATE DOMAIN d AS int CHECK (wiped() > 0)", "CREATE TABLE holder (a account)",
        "ALTER TABLE account ADD n int DEFAULT wiped()",
        "CREATE INDEX ON account (((ROW(id, 1)::account).id))"})
    EXPECT_EQ(sql(text), "0A000") << text;
}

TEST_F(RoutineTest, ATriggerFunctionGetsItsEventAndGivesARow) {
  given(
      "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "
      "RAISE NOTICE '% % % % %.% % % %', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, "
      "TG_ARGV[0], OLD, to_json(NEW); "
      "IF TG_OP <> 'DELETE' THEN NEW.cents := NEW.cents + coalesce(OLD.cents, 0.6); END IF; RETURN NEW; "
      "END$$");
  const auto function = static_cast<Oid>(std::stoul(sql("BEGIN; SELECT 'audit'::regproc::oid")));
  Runtime& runtime = dynamic_cast<Connection&>(*sql.session).runtime();
  const Table& table = *runtime.catalog().tables.begin()->second;
  const std::array row = {Value::integer(1), Value::integer(5)};
  const std::vector<std::string> arguments = {"x"};
  Arena arena;
  const auto cents_after = [&](std::string_view operation, const Value* old_row, const Value* new_row) {
    const auto result = call_trigger(runtime, function,
                                     {table, "t", "BEFORE", operation, arguments, old_row, new_row}, arena);
    return result ? result->at(1).as_integer() : -1;
  };
  EXPECT_EQ(cents_after("INSERT", nullptr, row.data()), 6);
  EXPECT_EQ(cents_after("DELETE", row.data(), nullptr), -1);
  EXPECT_EQ(cents_after("UPDATE", row.data(), row.data()), 10);
  EXPECT_EQ(sql.notices.back(), R"(t BEFORE ROW UPDATE public.account x (1,5) {"id":1,"cents":5})");
}

class RoutineMemoryTest : public RoutineTest {
 protected:
  RoutineMemoryTest() : RoutineTest({.query_memory_bytes = 32 * kMiB}) {}
};

TEST_F(RoutineMemoryTest, VariablesCountAndSetsSpill) {
  given(
      "CREATE FUNCTION hoard(n int) RETURNS int LANGUAGE plpgsql AS "
      "$$DECLARE t text := repeat('x', 500000 + n); BEGIN IF n > 0 THEN RETURN hoard(n - 1); END IF; RETURN "
      "0; END$$;"
      "CREATE FUNCTION many() RETURNS SETOF text LANGUAGE plpgsql AS "
      "$$BEGIN FOR i IN 1..20000 LOOP RETURN NEXT repeat('x', 3000); END LOOP; END$$");
  expect(
      {{"SELECT hoard(200)", "53200"}, {"SELECT hoard(3)", "0"}, {"SELECT count(*) FROM many()", "20000"}});
}

}  // namespace
}  // namespace tideline::sql_test
