// Batches that name their rows by ctid, beside other sessions.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

TEST_F(EngineTest, RowsThatAreNamedByCtidAreLockedOrPassedOverOnceChanged) {
  TestSession other(node);
  for (const std::string_view key : {"", "PRIMARY KEY"}) {
    given(fmt::format(
        "CREATE TABLE jobs (id int {}, done bool); INSERT INTO jobs VALUES (1, true), (2, true)", key));
    ASSERT_EQ(other("BEGIN; SELECT count(ctid) FROM (SELECT ctid FROM jobs FOR UPDATE) batch"), "2");
    expect({{"SELECT id FROM jobs FOR UPDATE NOWAIT", "55P03"}});
    ASSERT_EQ(other("UPDATE jobs SET done = false WHERE id = 1"), "UPDATE 1");
    auto purge = blocked(sql, "DELETE FROM jobs WHERE ctid IN (SELECT ctid FROM jobs WHERE done)");
    EXPECT_EQ(other("COMMIT"), "COMMIT");
    EXPECT_EQ(purge.get(), "DELETE 1");
    given("DROP TABLE jobs");
  }
}

}  // namespace
}  // namespace tideline::sql_test
