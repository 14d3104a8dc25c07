#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using TimeRangeTest = EngineTest;

// Samoa skipped 30 December 2011, and St John's set its clocks back across midnight on 7 November 2010.
TEST_F(TimeRangeTest, AnIndexServesAFinerTypeAndMissesNoRow) {
  given(R"(CREATE TABLE plain (day date, at timestamp);
           INSERT INTO plain SELECT t, t FROM unnest('{2011-12-28, 2010-11-05}'::timestamp[]) s,
             generate_series(0, 240) n, LATERAL (SELECT s + n * interval '30 min' AS t) x;
           INSERT INTO plain VALUES ('infinity', 'infinity'), ('-infinity', '-infinity'), ('300000-01-01', NULL);
           CREATE TABLE indexed (day date, at timestamp); INSERT INTO indexed SELECT * FROM plain;
           CREATE INDEX ON indexed (day); CREATE INDEX ON indexed (at); SET enable_seqscan = off)");
  for (const char* test : {"day > now()", "now() >= at", "day = localtimestamp"})
    EXPECT_TRUE(sql(fmt::format("EXPLAIN SELECT * FROM indexed WHERE {}", test)).contains("Index Cond"))
        << test;

  for (const char* zone : {"UTC", "Pacific/Apia", "America/St_Johns"}) {
    given(fmt::format("SET TimeZone = '{}'", zone));
    for (const char* value :
         {"timestamptz '2011-12-30 10:00Z'", "timestamptz '2011-12-30 09:30Z'",
          "timestamptz '2010-11-07 02:30Z'", "timestamptz '2010-11-07 03:00Z'",
          "timestamptz '2010-11-07 03:30Z'", "timestamptz 'infinity'", "timestamptz '294276-12-31 00:00Z'",
          "timestamp '2011-12-30'", "timestamp '2011-12-30 12:00'", "timestamp '-infinity'"}) {
      for (const char* op : {"<", "<=", "=", ">=", ">"}) {
        for (const std::string& test :
             {fmt::format("day {} {}", op, value), fmt::format("{} {} at", value, op)}) {
          EXPECT_EQ(sql("SELECT count(*) FROM indexed WHERE " + test),
                    sql("SELECT count(*) FROM plain WHERE " + test))
              << zone << ": " << test;
        }
      }
    }
  }
}

}  // namespace
}  // namespace tideline::sql_test
