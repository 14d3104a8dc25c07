#include "sql/catalog/given_numbers.h"

#include "base/memory.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

// Two databases begin alike. One goes on, and is given up for the other.
class GivenNumbersTest : public EngineTest {
 protected:
  // What `begun` does has not committed at the target.
  void roll_back(std::string_view shared, std::string_view later, std::string_view begun = "SELECT") {
    TestNode abandoned;
    abandoned.lead();
    TestSession other(abandoned);
    given(shared);
    ASSERT_TRUE(other.session->query(shared));
    ASSERT_TRUE(other.session->query(begun));
    Log& log = abandoned.storage.cache->log();
    Lsn at = log.end();
    ASSERT_TRUE(other.session->query(later));

    const Lsn end = log.end();
    ASSERT_TRUE(log.flushed().wait(end));
    GivenNumbers numbers;
    for (const AlignedBuffer buffer(kMaxRecordBytes); at < end;) {
      RecordCursor cursor({buffer.data(), tideline::must(log.read(at, end, buffer.span()))}, at);
      while (auto record = cursor.next()) {
        if (!log_has_names && record->kind == RecordKind::kPages) record->payload = {};
        tideline::must(numbers.add(*record));
      }
      at = cursor.position();
    }
    misses_some = numbers.misses_some();
    if (log_has_names) {
      EXPECT_FALSE(misses_some);
    }
    for (int times = 0; times < 2; ++times)
      tideline::must(tideline::must(GivenNumbers::decode(numbers.encode())).pass(*node.database));
  }

  bool log_has_names = true;  // That of 0.4.0 has none.
  bool misses_some = false;
};

TEST_F(GivenNumbersTest, OnlyASequenceWhoseColumnsTakeAnyBigintLeapsFar) {
  given(
      "CREATE TABLE plain (id bigserial PRIMARY KEY, other bigint GENERATED ALWAYS AS IDENTITY, small "
      "serial);"
      "CREATE TABLE wide_child (plain bigint REFERENCES plain);"
      "CREATE TABLE parent (id bigserial PRIMARY KEY); CREATE TABLE child (parent int REFERENCES parent);"
      "CREATE TABLE checked (id bigserial CHECK (id < 1000000000));"
      "CREATE TABLE parted (id bigserial) PARTITION BY RANGE (id);"
      "CREATE SEQUENCE loose; CREATE SEQUENCE shared; CREATE SEQUENCE shifted;"
      "CREATE TABLE users (a bigint DEFAULT nextval('shared'), b int DEFAULT nextval('shared'),"
      "                    c bigint DEFAULT nextval('shifted') * 10000000)");
  tideline::must(leap_past_lost_numbers(*node.database, 2, true, 0));
  for (const char* name : {"plain_id_seq", "plain_other_seq"})
    expect({{fmt::format("SELECT nextval('{}')", name), "1099511627778"}});
  for (const char* name :
       {"plain_small_seq", "parent_id_seq", "checked_id_seq", "parted_id_seq", "loose", "shared", "shifted"})
    expect({{fmt::format("SELECT nextval('{}')", name), "10000002"}});
}

TEST_F(GivenNumbersTest, EachSequenceGoesOnInItsOwnSteps) {
  roll_back(
      "CREATE SEQUENCE up START 3 INCREMENT 10; CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE idle;"
      "CREATE SEQUENCE ring MAXVALUE 9000 CYCLE; SELECT setval('ring', 8990)",
      "ALTER SEQUENCE up INCREMENT 1; SELECT nextval('up'), nextval('down'), nextval('ring')");
  expect({{"SELECT nextval('up'), nextval('down'), nextval('idle'), nextval('ring')", "1043|-1025|1|1015"}});
}

TEST_F(GivenNumbersTest, NoIdOfAnAbandonedSequenceIsGivenAgain) {
  std::string creations;
  for (int count = 0; count < 1100; ++count)
    creations += "CREATE SEQUENCE abandoned; DROP SEQUENCE abandoned;";
  roll_back("SELECT", creations);
  given("CREATE SEQUENCE kept");
  expect({{"SELECT 'kept'::regclass::oid::bigint >= 16384 + 1100", "t"}});
}

TEST_F(GivenNumbersTest, WhatWasDoneToASequenceLaterHidesNoNumber) {
  roll_back(
      "CREATE SEQUENCE dropped; CREATE SEQUENCE renamed; CREATE SEQUENCE remade; CREATE SEQUENCE set_back;"
      "CREATE TABLE t (id bigserial)",
      "SELECT nextval('dropped'); DROP SEQUENCE dropped;"
      "ALTER SEQUENCE renamed RENAME TO other; SELECT nextval('other');"
      "DROP SEQUENCE remade; CREATE SEQUENCE remade START 5000; SELECT nextval('remade');"
      "SELECT setval('set_back', 70), setval('set_back', 7);"
      "INSERT INTO t SELECT FROM generate_series(1, 2000); TRUNCATE t RESTART IDENTITY;"
      "INSERT INTO t DEFAULT VALUES; CREATE SEQUENCE fresh; SELECT nextval('fresh')");
  expect({{"SELECT nextval('dropped'), nextval('renamed'), nextval('remade'), nextval('set_back')",
           "1025|1025|6024|71"},
          {"INSERT INTO t DEFAULT VALUES RETURNING id", "2049"}});
}

TEST_F(GivenNumbersTest, NoSequenceGoesBackOrGivesANumberPastItsBounds) {
  roll_back("CREATE SEQUENCE ahead START 9000; CREATE SEQUENCE narrow MAXVALUE 5",
            "ALTER SEQUENCE ahead RESTART 1; ALTER SEQUENCE narrow NO MAXVALUE;"
            "SELECT nextval('ahead'), nextval('narrow')");
  expect({{"SELECT nextval('ahead')", "9000"}, {"SELECT nextval('narrow')", "2200H"}});
}

TEST_F(GivenNumbersTest, AChangeThatIsMadeAgainBringsNoNumberBack) {
  const std::string change =
      "ALTER SEQUENCE narrow AS bigint; ALTER SEQUENCE up INCREMENT 1; ALTER SEQUENCE down INCREMENT -1;";
  const std::string draw = "SELECT nextval('narrow'), nextval('up'), nextval('down')";
  roll_back(
      "CREATE SEQUENCE narrow AS smallint START 32767;"
      "CREATE SEQUENCE up INCREMENT 5000; CREATE SEQUENCE down INCREMENT -5000",
      change + draw);
  given(change);
  expect({{draw, "33791|5002|-5002"}});
}

TEST_F(GivenNumbersTest, ATableThatWasSwappedForACopyGivesNoKeyAgain) {
  roll_back("CREATE TABLE t (id serial PRIMARY KEY)",
            "CREATE TABLE fresh (id bigserial PRIMARY KEY); SELECT setval('fresh_id_seq', 5000);"
            "DROP TABLE t; ALTER TABLE fresh RENAME TO t; INSERT INTO t DEFAULT VALUES");
  expect({{"INSERT INTO t DEFAULT VALUES RETURNING id > 5001", "t"}});
}

TEST_F(GivenNumbersTest, NumbersOfARangeThatWasBegunBeforeASwapAreNotGivenAgain) {
  roll_back("CREATE TABLE t (id serial PRIMARY KEY)",
            "CREATE TABLE fresh (id serial PRIMARY KEY); INSERT INTO fresh DEFAULT VALUES;"
            "DROP TABLE t; ALTER TABLE fresh RENAME TO t; COMMIT; INSERT INTO t DEFAULT VALUES");
  expect({{"INSERT INTO t DEFAULT VALUES RETURNING id > 2", "t"}});
}

TEST_F(GivenNumbersTest, ACopyThatDrawsOnlyBeforeItsSwapGivesNoKeyAgain) {
  roll_back(
      "CREATE TABLE t (id serial PRIMARY KEY)",
      "CREATE TABLE fresh (id serial PRIMARY KEY); INSERT INTO fresh SELECT FROM generate_series(1, 2000);"
      "SELECT setval('fresh_id_seq', 7, false); DROP TABLE t; ALTER TABLE fresh RENAME TO t");
  expect({{"INSERT INTO t DEFAULT VALUES RETURNING id", "2049"}});
}

TEST_F(GivenNumbersTest, EachWayToTakeAnothersPlaceCarriesTheNumbers) {
  roll_back(
      "CREATE TABLE a (id serial); CREATE TABLE b (id serial); CREATE TABLE c (id serial);"
      "CREATE SEQUENCE d; CREATE SEQUENCE early; SELECT nextval('early')",
      "ALTER SEQUENCE d RENAME TO retired; ALTER SEQUENCE early RENAME TO d;"
      "ALTER TABLE a ADD wide bigserial; SELECT setval('a_wide_seq', 10);"
      "ALTER TABLE a DROP id; ALTER TABLE a RENAME wide TO id;"
      "CREATE SCHEMA next; CREATE TABLE next.b (id serial); SELECT setval('next.b_id_seq', 20);"
      "DROP TABLE b; ALTER TABLE next.b SET SCHEMA public;"
      "CREATE SEQUENCE loose; SELECT setval('loose', 30); ALTER SEQUENCE loose MAXVALUE 99 OWNED BY c.id");
  expect({{"SELECT nextval('a_id_seq'), nextval('b_id_seq'), nextval('c_id_seq'), nextval('d')",
           "11|21|31|1025"}});
}

TEST_F(GivenNumbersTest, ALogWithoutNamesShowsTheNumbersInItsEdits) {
  log_has_names = false;
  roll_back(
      "CREATE TABLE t (id bigserial PRIMARY KEY); SELECT setval('t_id_seq', 5000000000);"
      "CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE set_back; CREATE SEQUENCE idle;"
      "CREATE SEQUENCE ring MAXVALUE 9000 CYCLE; SELECT setval('ring', 8990)",
      "INSERT INTO t SELECT FROM generate_series(1, 2000); DROP TABLE t; SELECT nextval('down'), "
      "nextval('ring');"
      "SELECT setval('set_back', 70000), setval('set_back', 90000, false), setval('set_back', 7);"
      "CREATE TABLE other (n int); INSERT INTO other VALUES (1)");
  EXPECT_FALSE(misses_some);
  expect(
      {{"SELECT nextval('t_id_seq'), nextval('down'), nextval('set_back'), nextval('idle'), nextval('ring')",
        "5000002049|-1025|70001|1|1015"}});
}

TEST_F(GivenNumbersTest, ALogWithoutNamesIsKnownToHideARestartedSequence) {
  log_has_names = false;
  roll_back("CREATE SEQUENCE s", "SELECT nextval('s'); ALTER SEQUENCE s RESTART 5000; SELECT nextval('s')");
  EXPECT_TRUE(misses_some);
  expect({{"SELECT nextval('s') > 1", "t"}});
}

TEST_F(GivenNumbersTest, AMigrationThatIsOpenAtTheTargetHidesNoNumber) {
  roll_back("CREATE SEQUENCE restarted; CREATE TABLE t (id serial)", "COMMIT",
            "BEGIN; ALTER SEQUENCE restarted RESTART 2000; SELECT nextval('restarted');"
            "CREATE TABLE copy (id bigserial); INSERT INTO copy SELECT FROM generate_series(1, 1500);"
            "DROP TABLE t; ALTER TABLE copy RENAME TO t");
  expect({{"SELECT nextval('restarted'), nextval('t_id_seq')", "3024|2049"}});
}

TEST_F(GivenNumbersTest, NorDoesOneThatNeverCommits) {
  roll_back("CREATE SEQUENCE s", "ROLLBACK", "BEGIN; ALTER SEQUENCE s RESTART 2000; SELECT nextval('s')");
  expect({{"SELECT nextval('s')", "2001"}});
}

TEST_F(GivenNumbersTest, ARestartDoesNotPassForACycle) {
  roll_back("CREATE SEQUENCE ring MAXVALUE 999999 CYCLE; SELECT setval('ring', 5000)",
            "SELECT nextval('ring'); ALTER SEQUENCE ring RESTART; SELECT nextval('ring')");
  expect({{"SELECT nextval('ring')", "6025"}});
}

TEST_F(GivenNumbersTest, ARenamedCycleGoesOnFromItsLatestNumber) {
  roll_back("CREATE SEQUENCE ring CYCLE",
            "SELECT nextval('ring'); ALTER SEQUENCE ring RENAME TO circle;"
            "SELECT nextval('circle') FROM generate_series(1, 1500)");
  expect({{"SELECT nextval('ring')", "2049"}});
}

}  // namespace
}  // namespace tideline::sql_test
