// Keys, triggers, locks and constraints act on a partitioned table as they do on a plain one.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class PartitionRulesTest : public EngineTest {
 protected:
  PartitionRulesTest() {
    given(R"(CREATE TABLE p (k int, id int, note text) PARTITION BY LIST (k);
             CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2))");
  }

  void given_trigger(std::string_view occasion, std::string_view body) {
    given(fmt::format(R"(
        CREATE OR REPLACE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; RETURN NEW; END$$;
        CREATE OR REPLACE TRIGGER act {} FOR EACH ROW EXECUTE FUNCTION act())",
                      body, occasion));
  }

  TestSession other{node};
};

TEST_F(PartitionRulesTest, ReindexDoesNotValidateAnIndexThatAPartitionLacks) {
  given("CREATE UNIQUE INDEX once ON ONLY p (k, id)");
  expect({{"REINDEX INDEX CONCURRENTLY once", "0A000"},
          {"REINDEX INDEX once", "REINDEX"},
          {"SELECT indisvalid FROM pg_index WHERE indexrelid = 'once'::regclass", "f"}});
}

TEST_F(PartitionRulesTest, ARowThatABatchHandsBackHasItsOwnTableoid) {
  given(R"(INSERT INTO p SELECT k, id, repeat('x', CASE id % 10 WHEN 0 THEN 5000 ELSE 1 END)
           FROM generate_series(1, 2) k, generate_series(1, 100) id; ALTER TABLE p ADD origin text)");
  expect({{"UPDATE p SET origin = tableoid::regclass::text", "UPDATE 200"},
          {"SELECT count(*) FROM p WHERE origin <> 'p' || k", "0"}});
}

TEST_F(PartitionRulesTest, ChildrenFollowTheKeyThatAMovedRowIsStoredWith) {
  given(R"(ALTER TABLE p ADD PRIMARY KEY (k, id); INSERT INTO p VALUES (1, 1, 'Ann'), (2, 1, 'Bob');
           CREATE TABLE lines (k int, id int, FOREIGN KEY (k, id) REFERENCES p ON UPDATE CASCADE);
           INSERT INTO lines VALUES (1, 1))");
  given_trigger("BEFORE INSERT ON p", "RETURN NULL");
  EXPECT_EQ(sql("UPDATE p SET k = 2 WHERE k = 1"), "23503");
  given_trigger("BEFORE INSERT ON p", "NEW.id := 2");
  expect({{"UPDATE p SET k = 2 WHERE k = 1", "UPDATE 1"}, {"SELECT note FROM p NATURAL JOIN lines", "Ann"}});
}

TEST_F(PartitionRulesTest, ARowCannotLeaveAMiddleLevelThatAKeyRefersTo) {
  given(R"(CREATE TABLE p3 PARTITION OF p (PRIMARY KEY (k, id)) FOR VALUES IN (3) PARTITION BY RANGE (id);
           CREATE TABLE p3_all PARTITION OF p3 DEFAULT; INSERT INTO p VALUES (3, 1);
           CREATE TABLE legs (k int, id int, FOREIGN KEY (k, id) REFERENCES p3 ON DELETE CASCADE);
           INSERT INTO legs VALUES (3, 1))");
  expect({{"UPDATE p SET k = 1", "0A000"}, {"SELECT * FROM legs", "3|1"}});
}

TEST_F(PartitionRulesTest, AnActionHasTheDefaultAndTheOwnerOfTheTableWithTheKey) {
  given(R"(CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2), (7);
           ALTER TABLE p ALTER id SET DEFAULT 1, ADD FOREIGN KEY (id) REFERENCES accounts ON DELETE SET DEFAULT;
           ALTER TABLE p1 ALTER id SET DEFAULT 7; INSERT INTO p VALUES (1, 2);
           CREATE USER clerk; ALTER TABLE p OWNER TO clerk)");
  given_trigger("BEFORE UPDATE ON p", "NEW.note := current_user");
  expect({{"DELETE FROM accounts WHERE id = 2; SELECT id, note FROM p", "1|clerk"}});
}

TEST_F(PartitionRulesTest, ATriggerCannotChangeThePartitionsThatACascadeWrites) {
  given(
      R"(CREATE TABLE months (k int PRIMARY KEY); INSERT INTO months VALUES (1); INSERT INTO p VALUES (1, 1);
           ALTER TABLE p ADD FOREIGN KEY (k) REFERENCES months ON UPDATE CASCADE)");
  for (const std::string_view change :
       {"TRUNCATE p2", "CREATE INDEX ON p2 (id)", "ALTER TABLE p2 ADD CHECK (id > 1)", "DROP TABLE p2",
        "ALTER TABLE p DETACH PARTITION p2", "CREATE TABLE p3 PARTITION OF p FOR VALUES IN (3)"}) {
    given_trigger("BEFORE UPDATE ON p1", change);
    EXPECT_EQ(sql("BEGIN; UPDATE months SET k = 2"), "55006") << change;
    given("ROLLBACK");
  }
}

TEST_F(PartitionRulesTest, ATriggerCannotNarrowTheDefaultPartitionThatACascadeWrites) {
  given(R"(CREATE TABLE months (k int PRIMARY KEY); INSERT INTO months VALUES (4);
           CREATE TABLE rest PARTITION OF p (FOREIGN KEY (k) REFERENCES months ON UPDATE CASCADE) DEFAULT;
           INSERT INTO p VALUES (4, 1))");
  given_trigger("BEFORE UPDATE ON rest", "CREATE TABLE p3 PARTITION OF p FOR VALUES IN (3)");
  EXPECT_EQ(sql("UPDATE months SET k = 3"), "55006");
}

TEST_F(PartitionRulesTest, AReplacedTriggerIsEnabledInEachPartition) {
  given_trigger("BEFORE INSERT ON p", "RAISE 'closed'");
  given("ALTER TABLE p DISABLE TRIGGER act; INSERT INTO p VALUES (1)");
  given_trigger("BEFORE INSERT ON p", "RAISE 'closed'");
  EXPECT_EQ(sql("INSERT INTO p VALUES (1)"), "P0001");
}

TEST_F(PartitionRulesTest, NothingIsAttachedUnderAShareLock) {
  given("CREATE TABLE p3 (LIKE p)");
  given("BEGIN; LOCK p IN SHARE MODE");
  EXPECT_EQ(other("SET lock_timeout = 1; ALTER TABLE p ATTACH PARTITION p3 FOR VALUES IN (3)"), "55P03");
}

TEST_F(PartitionRulesTest, ALockThatWaitedForAnAttachmentCoversTheNewParent) {
  given("CREATE TABLE p3 (LIKE p)");
  given("BEGIN; ALTER TABLE p ATTACH PARTITION p3 FOR VALUES IN (3)");
  auto locked = blocked(other, "BEGIN; LOCK p3");
  given("COMMIT");
  ASSERT_EQ(locked.get(), "LOCK TABLE");
  EXPECT_EQ(sql("SET lock_timeout = 1; INSERT INTO p VALUES (3)"), "55P03");
}

TEST_F(PartitionRulesTest, ALockThatWaitedForAnAttachmentCoversTheNewPartition) {
  given(
      "CREATE TABLE p3 PARTITION OF p FOR VALUES IN (3) PARTITION BY LIST (id); CREATE TABLE leaf (LIKE p)");
  given("BEGIN; ALTER TABLE p3 ATTACH PARTITION leaf FOR VALUES IN (1)");
  ASSERT_EQ(other("BEGIN; SET lock_timeout = 1; LOCK p IN SHARE MODE"), "55P03");
  auto locked = blocked(other, "ROLLBACK; BEGIN; LOCK p IN SHARE MODE");
  given("COMMIT");
  ASSERT_EQ(locked.get(), "LOCK TABLE");
  EXPECT_EQ(sql("SET lock_timeout = 1; INSERT INTO leaf VALUES (3, 1)"), "55P03");
}

}  // namespace
}  // namespace tideline::sql_test
