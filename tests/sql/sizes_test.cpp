#include <gmock/gmock.h>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using SizesTest = EngineTest;

TEST_F(SizesTest, FollowWhatIsStored) {
  given("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE, s text); CREATE VIEW v AS SELECT 1");
  expect({{"SELECT pg_relation_size('t'), pg_indexes_size('t'), pg_table_size('v'), pg_table_size(1)",
           "8192|8192|0|NULL"},
          {"INSERT INTO t SELECT i, i, repeat('x', 100) FROM generate_series(1, 20000) i;"
           "SELECT pg_table_size('t') BETWEEN 2e6 AND 5e6, pg_relation_size('t_pkey'),"
           "pg_indexes_size('t') = pg_relation_size('t_n_key'),"
           "pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t'),"
           "pg_database_size(current_database()) > pg_total_relation_size('t')",
           "t|0|t|t|t"},
          {"SELECT reltuples BETWEEN 17000 AND 23000, relpages * 8192 = pg_table_size(oid), n_live_tup = "
           "reltuples "
           "FROM pg_class JOIN pg_stat_user_tables ON relid = oid",
           "t|t|t"},
          {"DO $$ DECLARE before bigint := pg_table_size('t'); BEGIN "
           "INSERT INTO t SELECT 0, 0, string_agg(md5(i::text), '') FROM generate_series(1, 9999) i;"
           "ASSERT pg_table_size('t') > before + 100000; END $$",
           "DO"},
          {"TRUNCATE t; SELECT pg_total_relation_size('t')", "16384"},
          {"SELECT pg_database_size('other')", "3D000"}});
}

TEST_F(SizesTest, RowsAreEstimatedWhateverTheirLengths) {
  given(
      "CREATE TABLE t (k text PRIMARY KEY, s text); CREATE INDEX ON t (s);"
      "INSERT INTO t SELECT md5(i::text), repeat('x', ((i % 100 / 100.0) ^ 4 * 1500)::int) "
      "FROM generate_series(1, 20000) i");
  expect(
      {{"SELECT reltuples BETWEEN 16000 AND 24000 FROM pg_class WHERE relname IN ('t', 't_s_idx')", "t;t"}});
}

TEST_F(SizesTest, WrittenRowsAreCountedOneByOneAndInBatches) {
  given(R"(CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE idle (n int);
           CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE);
           INSERT INTO t SELECT i, 0 FROM generate_series(1, 5000) i; INSERT INTO child VALUES (1), (1);
           INSERT INTO t VALUES (1, 0), (0, 0) ON CONFLICT (id) DO UPDATE SET n = 1;
           INSERT INTO t VALUES (2, 0) ON CONFLICT DO NOTHING;
           DELETE FROM t WHERE id = 1; DELETE FROM child; ALTER TABLE child DROP CONSTRAINT child_id_fkey;
           UPDATE t SET n = 2 WHERE id > 1000; DELETE FROM t WHERE id > 2000)");
  expect({{"BEGIN; UPDATE t SET id = -1 WHERE id = 0; ROLLBACK", "ROLLBACK"},
          {"SELECT relname, n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables ORDER BY 1",
           "child|2|0|2;idle|0|0|0;t|5001|4002|3001"}});
}

TEST_F(SizesTest, ArePrintedAsInPostgres) {
  expect({{"SELECT pg_size_pretty(n) FROM unnest('{10239, 10240, 10485247, 10485248, -10752}'::int8[]) n",
           "10239 bytes;10 kB;10239 kB;10 MB;-11 kB"},
          {"SELECT pg_size_pretty(1e21), pg_size_pretty(1.5)", "888178 PB|1.5 bytes"}});
}

TEST_F(SizesTest, RefusalsNameWhatIsMissing) {
  given("PREPARE q AS SELECT 1");
  EXPECT_EQ(sql("EXPLAIN EXECUTE q"), "0A000");
  EXPECT_EQ(sql.error.message, "EXPLAIN of EXECUTE is not supported");
  expect({{"SELECT pgp_sym_encrypt('a', 'b')", "0A000"}});
  EXPECT_THAT(sql("EXPLAIN ANALYZE SELECT pg_sleep(0.02)"),
              testing::ContainsRegex("actual time=[1-9][0-9]+\\."));
}

}  // namespace
}  // namespace tideline::sql_test
