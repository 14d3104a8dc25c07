#include "base/scram.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using SchemaTest = EngineTest;

TEST_F(SchemaTest, IsTransactional) {
  TestSession other(node);
  given("BEGIN; CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1)");
  EXPECT_EQ(other("SELECT * FROM t"), "42P01");
  expect({{"SAVEPOINT s; TRUNCATE t; SELECT * FROM t", ""},
          {"DROP TABLE t; CREATE TABLE t (b text); ROLLBACK TO s; SELECT * FROM t", "1"},
          {"COMMIT; BEGIN; DROP TABLE t; ROLLBACK", "ROLLBACK"},
          {"CREATE TABLE t (a int)", "42P07"},
          {"CREATE TABLE IF NOT EXISTS t (a int)", "CREATE TABLE"},
          {"CREATE TABLE u (a int); SELECT 1 / 0", "22012"},
          {"DROP TABLE u", "42P01"},
          {"DROP TABLE t_pkey", "42809"},
          {"DROP INDEX t_pkey", "2BP01"}});
  EXPECT_EQ(other("SELECT * FROM t"), "1");
}

TEST_F(SchemaTest, AddsKeysAfterLoading) {
  given(R"(CREATE TABLE t (a int, b numeric, c text); CREATE INDEX by_c ON t (c);
           INSERT INTO t VALUES (2, 1.50, 'x'), (1, 1.5, 'y'), (NULL, 3, 'z'))");
  expect({{"ALTER TABLE t ADD PRIMARY KEY (a)", "23502"},
          {"ALTER TABLE t ADD PRIMARY KEY (b)", "23505"},
          {"ALTER TABLE t ADD UNIQUE (b)", "23505"},
          {"ALTER TABLE t ADD CHECK (b < 3)", "23514"},
          {"DELETE FROM t WHERE a IS NULL; ALTER TABLE ONLY public.t ADD CONSTRAINT k PRIMARY KEY (b, a)",
           "ALTER TABLE"},
          {"SELECT * FROM t", "1|1.5|y;2|1.50|x"},
          {"SELECT b FROM t WHERE c = 'x'", "1.50"},
          {"INSERT INTO t VALUES (1, 1.500, 'w')", "23505"},
          {"ALTER TABLE t DROP CONSTRAINT k; INSERT INTO t VALUES (1, 1.500, 'w')", "INSERT 0 1"},
          {"SELECT a FROM t WHERE c > 'w' ORDER BY c", "2;1"}});
}

TEST_F(SchemaTest, AddsColumns) {
  given("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
  expect({{"ALTER TABLE t ADD b int NOT NULL", "23502"},
          {"ALTER TABLE t ADD b text NOT NULL DEFAULT 'old', ADD c date", "ALTER TABLE"},
          {"ALTER TABLE t ALTER b SET DEFAULT 'new'; INSERT INTO t VALUES (3)", "INSERT 0 1"},
          {"ALTER TABLE t ADD d serial UNIQUE", "ALTER TABLE"},
          {"ALTER TABLE t ADD d int", "42701"},
          {"SELECT * FROM t", "1|old|NULL|1;2|old|NULL|2;3|new|NULL|3"}});
}

TEST_F(SchemaTest, DrawsFromSequences) {
  given(
      "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START 5), n smallserial); CREATE SEQUENCE s "
      "MAXVALUE 2");
  expect({{"INSERT INTO t DEFAULT VALUES RETURNING *", "5|1"},
          {"INSERT INTO t VALUES (1)", "428C9"},
          {"INSERT INTO t OVERRIDING SYSTEM VALUE VALUES (1) RETURNING *", "1|2"},
          {"TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES RETURNING *", "5|1"},
          {"SELECT currval('s')", "55000"},
          {"BEGIN; SELECT nextval('s'); ROLLBACK; SELECT nextval('s'), currval('s'), lastval()", "2|2|2"},
          {"SELECT nextval('s')", "2200H"},
          {"ALTER SEQUENCE s NO MAXVALUE INCREMENT 10; SELECT nextval('s')", "12"},
          {"SELECT setval('s', 40, false), nextval('s')", "40|40"},
          {"DROP SEQUENCE t_n_seq", "2BP01"},
          {"DROP TABLE t; SELECT nextval('t_n_seq')", "42P01"}});
}

TEST_F(SchemaTest, LoadsWhatPgDumpWrites) {
  given(R"(
    SET statement_timeout = 0; SET transaction_timeout = 0; SET client_encoding = 'UTF8';
    SET standard_conforming_strings = on; SELECT pg_catalog.set_config('search_path', '', false);
    SET check_function_bodies = false; SET xmloption = content; SET client_min_messages = warning;
    SET row_security = off; SET default_tablespace = ''; SET default_table_access_method = heap;
    CREATE TABLE public.t (id bigint NOT NULL, n integer NOT NULL, kind character(1) DEFAULT 'a'::bpchar,
      CONSTRAINT known CHECK ((kind = ANY (ARRAY['a'::bpchar, 'b'::bpchar]))));
    ALTER TABLE public.t OWNER TO admin; COMMENT ON COLUMN public.t.kind IS 'What it is';
    ALTER TABLE public.t ALTER COLUMN id ADD GENERATED ALWAYS AS IDENTITY (
      SEQUENCE NAME public.t_id_seq START WITH 1 INCREMENT BY 1 NO MINVALUE NO MAXVALUE CACHE 1);
    CREATE SEQUENCE public.t_n_seq AS integer START WITH 1 INCREMENT BY 1 NO MINVALUE NO MAXVALUE CACHE 1;
    ALTER SEQUENCE public.t_n_seq OWNER TO admin; ALTER SEQUENCE public.t_n_seq OWNED BY public.t.n;
    ALTER TABLE ONLY public.t ALTER COLUMN n SET DEFAULT nextval('public.t_n_seq'::regclass);
    SELECT pg_catalog.setval('public.t_id_seq', 7, true);
    ALTER TABLE ONLY public.t ADD CONSTRAINT t_pkey PRIMARY KEY (id);
    CREATE INDEX recent ON public.t USING btree (n DESC) WHERE (kind = 'a'::bpchar);
    GRANT SELECT ON TABLE public.t TO PUBLIC)");
  expect({{"SELECT * FROM t", "42P01"}, {"INSERT INTO public.t DEFAULT VALUES RETURNING *", "8|1|a"}});
}

TEST_F(SchemaTest, SurvivesARestart) {
  given("CREATE TABLE t (id serial PRIMARY KEY, at date DEFAULT '2020-02-03' CHECK (at > '2000-01-01'))");
  given("INSERT INTO t DEFAULT VALUES; BEGIN; COMMIT; BEGIN; CREATE TABLE lost (a int)");
  sql.session.reset();
  node.restart();
  TestSession after(node);
  EXPECT_EQ(after("INSERT INTO t DEFAULT VALUES RETURNING id > 1, at"), "t|2020-02-03");
  EXPECT_EQ(after("INSERT INTO t (at) VALUES ('1999-01-01')"), "23514");
  EXPECT_EQ(after("CREATE TABLE lost (b int)"), "CREATE TABLE");
}

TEST_F(SchemaTest, OnlyARestoredShardGetsANewSuperuserPassword) {
  given("ALTER ROLE admin PASSWORD 'changed'");
  sql.session.reset();
  const auto verifier = [&] { return must(node.engine->find_role("admin")).value_or(Role()).verifier; };
  node.restart();
  EXPECT_TRUE(ScramVerifier::parse(verifier()));
  node.restart("restored");
  EXPECT_EQ(verifier(), "verifier of restored");
}

TEST_F(SchemaTest, RolesMayDoWhatTheyWereGranted) {
  given(
      R"(CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY, secret text); INSERT INTO t (secret) VALUES ('s');
           CREATE USER auditor PASSWORD 'a' IN ROLE pg_read_all_data; CREATE USER app; CREATE ROLE nobody;
           GRANT INSERT, UPDATE ON t TO app)");
  TestSession auditor(node, "auditor");
  EXPECT_EQ(auditor("SELECT secret FROM t"), "s");
  for (const std::string_view text :
       {"INSERT INTO t DEFAULT VALUES", "UPDATE t SET id = 1", "DELETE FROM t", "TRUNCATE t", "DROP TABLE t",
        "SELECT * FROM t FOR UPDATE", "COPY t FROM STDIN", "CREATE TABLE mine (a int)",
        "CREATE INDEX ON t (id)", "SELECT nextval('t_id_seq')", "SELECT setval('t_id_seq', 1)",
        "GRANT ALL ON t TO auditor", "BEGIN; LOCK t", "ROLLBACK; ALTER ROLE auditor SUPERUSER",
        "ALTER ROLE admin PASSWORD 'x'", "CREATE ROLE friend", "GRANT pg_write_all_data TO auditor",
        "COMMENT ON TABLE t IS 'x'", "ALTER TABLE t OWNER TO auditor"}) {
    EXPECT_EQ(auditor(text), "42501") << text;
  }
  EXPECT_EQ(auditor("ALTER ROLE auditor PASSWORD 'b'"), "ALTER ROLE");

  TestSession app(node, "app");
  EXPECT_EQ(app("INSERT INTO t DEFAULT VALUES"), "INSERT 0 1");
  EXPECT_EQ(app("UPDATE t SET id = 5"), "UPDATE 2");
  EXPECT_EQ(app("UPDATE t SET id = 5 WHERE secret = 's'"), "42501");
  EXPECT_EQ(app("UPDATE t SET id = NULL"), "23502");
  EXPECT_EQ(app.error.detail, "");
  expect({{"DROP ROLE app", "2BP01"}, {"REVOKE ALL ON t FROM app", "REVOKE"}, {"DROP ROLE admin", "55006"}});
  EXPECT_EQ(app("INSERT INTO t DEFAULT VALUES"), "42501");
  EXPECT_FALSE(node.engine->connect({.user = "nobody"}, app));
}

TEST_F(SchemaTest, AWriterWaitsForAnIndexAndThenMaintainsIt) {
  given("CREATE TABLE t (id int PRIMARY KEY, a int)");
  TestSession writer(node);
  ASSERT_EQ(writer("INSERT INTO t VALUES (1, 1)"), "INSERT 0 1");
  given("BEGIN; CREATE INDEX ON t (a)");
  auto insert = blocked(writer, "INSERT INTO t VALUES (2, 2)");
  given("COMMIT");
  EXPECT_EQ(insert.get(), "INSERT 0 1");
  EXPECT_EQ(sql("SELECT id FROM t WHERE a = 2"), "2");
}

TEST_F(SchemaTest, AnOldSnapshotKeepsItsSchemaAndMayNotWriteThroughIt) {
  given("CREATE TABLE t (id int, a int); INSERT INTO t VALUES (1, 1)");
  TestSession old(node);
  ASSERT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("UPDATE t SET a = 2; ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX ON t (a)");
  EXPECT_EQ(old("SELECT id FROM t WHERE a = 1"), "1");
  EXPECT_EQ(old("INSERT INTO t VALUES (1, 3)"), "40001");
}

TEST_F(SchemaTest, AnIndexBuiltUnderAnOldSnapshotShowsNoNewerRows) {
  given("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)");
  TestSession old(node);
  ASSERT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("UPDATE t SET a = 2");
  EXPECT_EQ(old("CREATE INDEX ON t (a); SELECT id FROM t WHERE a = 1"), "1");
  EXPECT_EQ(old("COMMIT; SELECT id FROM t WHERE a = 2"), "1");
}

TEST_F(SchemaTest, AStandbyFollowsTheCatalogAndThenLeads) {
  given("CREATE TABLE t (a int); INSERT INTO t VALUES (1)");
  node.database->set_standby_horizon(Lsn());
  TestNode standby;
  standby.storage.follow(node.storage);
  standby.storage.catch_up_with(node.storage);
  TestSession reader(standby);
  EXPECT_EQ(reader.reported["in_hot_standby"], "on");
  EXPECT_EQ(reader("SELECT *, pg_is_in_recovery() FROM t"), "1|t");
  EXPECT_EQ(reader("INSERT INTO t VALUES (2)"), "25006");
  EXPECT_EQ(reader("SHOW transaction_read_only"), "on");
  EXPECT_EQ(reader("SELECT * FROM t"), "1");

  given("DROP TABLE t; CREATE TABLE t (b text); INSERT INTO t VALUES ('new')");
  standby.storage.catch_up_with(node.storage);
  EXPECT_EQ(reader("SELECT * FROM t"), "new");

  standby.lead();
  EXPECT_EQ(reader("SHOW in_hot_standby"), "off");
  EXPECT_EQ(reader("INSERT INTO t VALUES ('mine')"), "INSERT 0 1");
  EXPECT_EQ(reader.reported["in_hot_standby"], "off");
}

}  // namespace
}  // namespace tideline::sql_test
