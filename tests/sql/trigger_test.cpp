// What tests/differential cannot show of triggers: other sessions, rights, limits, and deliberate
// differences.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class TriggerTest : public EngineTest {
 protected:
  TriggerTest() : EngineTest({.query_memory_bytes = 32 * kMiB}) {
    given(
        "CREATE TABLE account (id int PRIMARY KEY, note text); INSERT INTO account VALUES (1, ''), (2, '');"
        "CREATE TABLE entry (account int REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE);"
        "INSERT INTO entry VALUES (1); CREATE SEQUENCE calls;"
        "CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$;"
        "CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS "
        "$$BEGIN PERFORM nextval('calls'); RETURN NULL; END$$;"
        "CREATE FUNCTION who() RETURNS trigger LANGUAGE plpgsql AS "
        "$$BEGIN RAISE NOTICE '%', current_user; RETURN OLD; END$$");
  }
};

TEST_F(TriggerTest, NeitherAKeptPlanNorAnOldSnapshotMissesANewTrigger) {
  TestSession other(node);
  for (const char* write :
       {"DELETE FROM entry", "DELETE FROM account", "TRUNCATE account CASCADE", "EXECUTE erase"}) {
    (void)other("DEALLOCATE ALL; PREPARE erase AS DELETE FROM entry");
    EXPECT_EQ(
        other(fmt::format("BEGIN; {}; ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE entry", write)),
        "1");
    (void)other("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    given("CREATE TRIGGER kept BEFORE DELETE OR TRUNCATE ON entry EXECUTE FUNCTION forbid()");
    EXPECT_EQ(other(write), "40001") << write;
    (void)other("ROLLBACK");
    EXPECT_EQ(other(write), "P0001") << write;
    given("DROP TRIGGER kept ON entry");
  }
}

TEST_F(TriggerTest, CreatingOneWaitsForWritersButNotForReaders) {
  TestSession other(node);
  given("SET lock_timeout = 20");
  const std::string_view create = "CREATE TRIGGER kept BEFORE DELETE ON entry EXECUTE FUNCTION forbid()";
  (void)other("BEGIN; DELETE FROM entry");
  EXPECT_EQ(sql(create), "55P03");
  (void)other("ROLLBACK; BEGIN; TABLE entry");
  given("RESET lock_timeout");
  given(create);
}

TEST_F(TriggerTest, APipelineFiresWhatItDeferredAtItsSync) {
  given(
      "CREATE CONSTRAINT TRIGGER late AFTER DELETE ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION "
      "forbid()");
  ASSERT_TRUE(sql.session->parse("", "DELETE FROM entry", {}));
  ASSERT_TRUE(sql.session->bind("", "", {}, {}));
  ASSERT_TRUE(sql.session->execute("", 0));
  const auto synced = sql.session->sync();
  ASSERT_FALSE(synced);
  EXPECT_EQ(synced.error().sqlstate, "P0001");
  EXPECT_EQ(sql("TABLE entry"), "1");
}

TEST_F(TriggerTest, NoTriggerMakesAnOrphan) {
  given(
      "CREATE TRIGGER skips BEFORE DELETE ON entry FOR EACH ROW EXECUTE FUNCTION tally();"
      "CREATE TRIGGER undoes BEFORE UPDATE ON entry FOR EACH ROW EXECUTE FUNCTION who()");
  expect({{"DELETE FROM account", "23503"},
          {"UPDATE account SET id = id + 10", "23503"},
          {"ALTER TABLE entry DISABLE TRIGGER ALL", "0A000"},
          {"ALTER TABLE account DISABLE TRIGGER ALL", "0A000"}});
}

TEST_F(TriggerTest, MakingOneTakesARightAndRemovingOneTakesTheOwner) {
  given("CREATE USER teller; GRANT SELECT, DELETE, TRUNCATE ON account, entry TO teller");
  TestSession teller(node, "teller");
  const std::string_view create =
      "CREATE TRIGGER mine AFTER DELETE ON entry FOR EACH ROW EXECUTE FUNCTION who()";
  EXPECT_EQ(teller(create), "42501");
  given("GRANT TRIGGER ON entry TO teller; REVOKE EXECUTE ON FUNCTION who FROM PUBLIC");
  EXPECT_EQ(teller(create), "42501");
  given("GRANT EXECUTE ON FUNCTION who TO teller");
  EXPECT_EQ(teller(create), "CREATE TRIGGER");
  for (const char* text :
       {"DROP TRIGGER mine ON entry", "ALTER TABLE entry DISABLE TRIGGER mine",
        "ALTER TRIGGER mine ON entry RENAME TO other", "COMMENT ON TRIGGER mine ON entry IS 'x'"})
    EXPECT_EQ(teller(text), "42501") << text;
}

TEST_F(TriggerTest, ItRunsAsWhoeverWroteTheRow) {
  given(
      "CREATE USER teller; GRANT SELECT, DELETE ON account, entry TO teller;"
      "CREATE CONSTRAINT TRIGGER late AFTER DELETE ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION "
      "who();"
      "CREATE FUNCTION erase() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM entry'");
  TestSession teller(node, "teller");
  for (const auto& [write, user] : {std::pair("DELETE FROM entry", "teller"),
                                    {"SELECT erase()", "admin"},
                                    {"DELETE FROM account", "admin"}}) {
    given("INSERT INTO entry VALUES (2)");
    teller.notices.clear();
    (void)teller(write);
    ASSERT_FALSE(teller.notices.empty()) << write;
    EXPECT_EQ(teller.notices.back(), user) << write;
    EXPECT_EQ(teller("SELECT current_user"), "teller");
  }
}

TEST_F(TriggerTest, AKeysActionLendsTheChildNoRights) {
  given(
      "CREATE USER teller; ALTER TABLE entry ADD CHECK (account < 3 OR nextval('calls') > 0);"
      "CREATE TRIGGER t BEFORE DELETE ON entry FOR EACH ROW WHEN (setval('calls', 7) > 0) "
      "EXECUTE FUNCTION who(); ALTER TABLE entry OWNER TO teller");
  expect({{"DELETE FROM account", "42501"},
          {"UPDATE account SET id = id + 2", "42501"},
          {"GRANT ALL ON calls TO teller; DELETE FROM account", "DELETE 2"}});
}

TEST_F(TriggerTest, WhatATriggerDefersAnewWaitsForTheCommit) {
  given(R"(CREATE TABLE hold (account int CONSTRAINT held REFERENCES account DEFERRABLE);
      CREATE FUNCTION hold_next() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN SET CONSTRAINTS held DEFERRED; INSERT INTO hold VALUES (3); RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON entry INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION hold_next())");
  expect({{"BEGIN; INSERT INTO entry VALUES (1); SET CONSTRAINTS ALL IMMEDIATE", "SET CONSTRAINTS"},
          {"COMMIT", "23503"},
          {"BEGIN; INSERT INTO entry VALUES (1); SET CONSTRAINTS late, held IMMEDIATE", "SET CONSTRAINTS"},
          {"INSERT INTO account VALUES (3); COMMIT; TABLE hold", "3"}});
}

TEST_F(TriggerTest, EventsSpillAndFollowSavepoints) {
  given(
      "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE "
      "FUNCTION tally();"
      "CREATE TRIGGER soon AFTER INSERT ON account FOR EACH ROW EXECUTE FUNCTION tally()");
  const auto insert = [](int first, int last) {
    return fmt::format("INSERT INTO account SELECT generate_series({}, {}), repeat('x', 20000)", first, last);
  };
  given(fmt::format("BEGIN; {}; SAVEPOINT s; {}; ROLLBACK TO s; {}", insert(11, 1010), insert(2001, 2100),
                    insert(3001, 3003)));
  expect({{"SELECT currval('calls')", "1103"}, {"COMMIT; SELECT currval('calls')", "2106"}});
}

TEST_F(TriggerTest, DeferredTriggersMayDeferMoreThanMemoryHolds) {
  given(
      "CREATE FUNCTION split() RETURNS trigger LANGUAGE plpgsql AS "
      "$$BEGIN INSERT INTO account VALUES (2 * NEW.id, NEW.note), (2 * NEW.id + 1, NEW.note); RETURN NULL; "
      "END$$;"
      "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW "
      "WHEN (NEW.id < 512) EXECUTE FUNCTION split()");
  given("INSERT INTO account VALUES (4, repeat('x', 20000))");
  EXPECT_EQ(sql("SELECT count(*) FROM account WHERE note = repeat('x', 20000)"), "255");
}

TEST_F(TriggerTest, EndlessTriggersMeetALimit) {
  given(
      "CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS "
      "$$BEGIN UPDATE account SET note = NEW.note WHERE id = 2; RETURN NULL; END$$;"
      "CREATE CONSTRAINT TRIGGER again AFTER UPDATE ON account DEFERRABLE FOR EACH ROW EXECUTE FUNCTION "
      "again()");
  expect({{"UPDATE account SET note = 'x'", "54001"},
          {"UPDATE account SET note = repeat('x', 500000)", "53200"}});
  const std::string deferred = "BEGIN; SET CONSTRAINTS ALL DEFERRED; UPDATE account SET note = 'x';";
  EXPECT_EQ(TestSession(node)(deferred + "SET LOCAL transaction_timeout = 500; COMMIT"), "25P04");
  EXPECT_EQ(sql("SELECT max(length(note)) FROM account"), "0");
}

TEST_F(TriggerTest, WhatIsNotBuiltIsRefused) {
  given("CREATE VIEW shown AS SELECT * FROM account");
  for (const char* text :
       {"CREATE TRIGGER t INSTEAD OF INSERT ON shown FOR EACH ROW EXECUTE FUNCTION who()",
        "CREATE TRIGGER t AFTER INSERT ON account REFERENCING NEW TABLE AS added EXECUTE FUNCTION who()",
        "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON account FROM entry FOR EACH ROW EXECUTE FUNCTION who()",
        "CREATE TRIGGER t AFTER INSERT ON account FOR EACH ROW WHEN ((NEW).id > 0) EXECUTE FUNCTION who()",
        "CREATE TRIGGER t AFTER INSERT ON account FOR EACH ROW WHEN ((NEW).id = 1) EXECUTE FUNCTION who()",
        "CREATE TRIGGER t BEFORE UPDATE ON account EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "SET session_replication_role = replica"})
    EXPECT_EQ(sql(text), "0A000") << text;
}

}  // namespace
}  // namespace tideline::sql_test
