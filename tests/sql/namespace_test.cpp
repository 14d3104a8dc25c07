// Schemas and users' types: privileges, races and restarts. tests/differential has the rest.
#include "engine_fixture.h"

namespace tideline::sql_test {
namespace {

class NamespaceTest : public EngineTest {
 protected:
  TestSession other{node};
};

TEST_F(NamespaceTest, ASchemaGuardsWhatIsInIt) {
  given("CREATE USER ann; CREATE SCHEMA books; CREATE TABLE books.t (a int); GRANT SELECT ON books.t TO ann");
  given("CREATE TABLE books.secret (a int); CREATE TYPE books.e AS ENUM ('a')");
  TestSession ann(node, "ann");
  EXPECT_EQ(ann("SELECT count(*) FROM books.t"), "42501");
  EXPECT_EQ(ann("SET search_path = books"), "SET");
  EXPECT_EQ(ann("SELECT count(*) FROM t"), "42P01");
  EXPECT_EQ(ann("CREATE SCHEMA mine"), "42501");
  given("GRANT USAGE ON SCHEMA books TO ann; GRANT CREATE ON DATABASE ledger TO ann");
  EXPECT_EQ(ann("SELECT count(*) FROM t"), "0");
  EXPECT_EQ(ann("SELECT table_name FROM information_schema.tables WHERE table_schema = 'books'"), "t");
  for (const std::string_view refused :
       {"CREATE TABLE u (a int)", "DROP SCHEMA books CASCADE", "DROP TYPE e", "ALTER TYPE e ADD VALUE 'b'",
        "CREATE DOMAIN d AS int", "SELECT rolpassword FROM pg_authid"})
    EXPECT_EQ(ann(refused), "42501") << refused;
  EXPECT_EQ(ann("CREATE SCHEMA ann; RESET search_path; CREATE TABLE u (a int); SELECT current_schema"),
            "ann");
  EXPECT_EQ(sql("DROP TABLE ann.u; REVOKE SELECT ON books.t FROM ann; DROP ROLE ann"), "2BP01");
}

TEST_F(NamespaceTest, NothingIsLeftInADroppedSchemaOrWithADroppedType) {
  given("CREATE SCHEMA s; CREATE TYPE e AS ENUM ('a')");
  given("BEGIN; CREATE TABLE s.t (a int CHECK ('a'::e IS NOT NULL))");
  TestSession third(node);
  auto schema = blocked(other, "DROP SCHEMA s");
  auto type = blocked(third, "DROP TYPE e");
  given("COMMIT");
  EXPECT_EQ(schema.get() + type.get(), "2BP012BP01");

  given("BEGIN; DROP SCHEMA s CASCADE; DROP TYPE e");
  auto in_schema = blocked(other, "CREATE TABLE s.u (a int)");
  auto of_type = blocked(third, "CREATE TABLE u (a e)");
  given("COMMIT");
  EXPECT_EQ(in_schema.get() + of_type.get(), "4270442704");
}

TEST_F(NamespaceTest, ADomainsNewConstraintHoldsForEveryWriter) {
  given("CREATE DOMAIN d AS int; CREATE TABLE t (a d)");
  EXPECT_EQ(other("BEGIN; INSERT INTO t VALUES (-1)"), "INSERT 0 1");
  auto altered = blocked(sql, "ALTER DOMAIN d ADD CHECK (VALUE > 0)");
  EXPECT_EQ(other("COMMIT"), "COMMIT");
  EXPECT_EQ(altered.get(), "23514");

  EXPECT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("ALTER DOMAIN d ADD CHECK (VALUE < 10)");
  EXPECT_EQ(other("INSERT INTO t VALUES (10)"), "23514");
  sql.copy_input = {"10\n"};
  EXPECT_EQ(sql("COPY t FROM STDIN"), "23514");
}

TEST_F(NamespaceTest, AWriteThatWaitedShowsALabelNewerThanItsSnapshot) {
  given(
      "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, s e); INSERT INTO t VALUES (1, 'a')");
  given("BEGIN; ALTER TYPE e ADD VALUE 'b'; UPDATE t SET s = 'b'");
  auto updated = blocked(other, "UPDATE t SET id = 1 RETURNING s, s::text");
  given("COMMIT");
  EXPECT_EQ(updated.get(), "b|b");
}

TEST_F(NamespaceTest, LabelsKeepTheirOrderUntilThereIsNoRoom) {
  given("CREATE TYPE e AS ENUM ('a', 'z')");
  for (int i = 10; i < 54; ++i) given(fmt::format("ALTER TYPE e ADD VALUE 'm{}' BEFORE 'z'", i));
  expect({{"ALTER TYPE e ADD VALUE 'n' BEFORE 'z'", "54000"},
          {"SELECT array_agg(v::text ORDER BY v) = array_agg(v::text ORDER BY v::text), count(DISTINCT v) "
           "FROM unnest(enum_range(NULL::e)) v",
           "t|46"}});
  EXPECT_EQ(sql(fmt::format(R"(SELECT '5'::pg_numbered."{}" IS NULL)", sql("SELECT 'e'::regtype::oid"))),
            "22P03");
}

TEST(Namespaces, SurviveARestartAndARenaming) {
  TestNode node;
  node.lead();
  EXPECT_EQ(TestSession(node)(
                "CREATE SCHEMA s; CREATE TYPE s.e AS ENUM ('b', 'a'); CREATE DOMAIN s.d AS s.e DEFAULT 'a';"
                "CREATE TABLE s.t (k s.e PRIMARY KEY DEFAULT 'b', v s.d); INSERT INTO s.t VALUES ('a', 'b');"
                "ALTER TYPE s.e RENAME VALUE 'b' TO 'c'; ALTER SCHEMA s RENAME TO r"),
            "ALTER SCHEMA");
  node.restart();
  EXPECT_EQ(TestSession(node)("INSERT INTO r.t DEFAULT VALUES; SELECT * FROM r.t ORDER BY k"), "c|a;a|c");
}

TEST_F(EngineTest, ALabelOfAFullEnumCanBeRenamed) {
  std::string labels = "'0'";
  for (int i = 1; i < 100'000; ++i) labels += fmt::format(",'{}'", i);
  given(fmt::format("CREATE TYPE code AS ENUM ({})", labels));
  expect({{"ALTER TYPE code RENAME VALUE '0' TO 'none'", "ALTER TYPE"},
          {"ALTER TYPE code ADD VALUE 'more'", "54000"}});
}

}  // namespace
}  // namespace tideline::sql_test
