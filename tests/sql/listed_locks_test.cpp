// What pg_locks shows of tables and rows.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class ListedLocksTest : public EngineTest {
 protected:
  ListedLocksTest() { given("CREATE TABLE t AS SELECT 1 AS n"); }
};

TEST_F(ListedLocksTest, ATableHasTheModeThatWasAskedFor) {
  for (const auto& [mode, shown] : {std::pair("ACCESS SHARE", "AccessShareLock"),
                                    {"ROW SHARE", "RowShareLock"},
                                    {"ROW EXCLUSIVE", "RowExclusiveLock"},
                                    {"SHARE UPDATE EXCLUSIVE", "ShareUpdateExclusiveLock"},
                                    {"SHARE", "ShareLock"},
                                    {"SHARE ROW EXCLUSIVE", "ShareRowExclusiveLock"},
                                    {"EXCLUSIVE", "ExclusiveLock"},
                                    {"ACCESS EXCLUSIVE", "AccessExclusiveLock"}}) {
    given(fmt::format("BEGIN; LOCK t IN {} MODE", mode));
    expect({{"SELECT mode FROM pg_locks WHERE relation = 't'::regclass AND granted; ROLLBACK", shown}});
  }
}

TEST_F(ListedLocksTest, WaitersForTablesAndRowsShow) {
  TestSession other(node);
  for (const auto& [held, wanted, shown] :
       {std::tuple("LOCK t", "TABLE t", "relation|t|AccessShareLock"),
        {"LOCK t IN SHARE MODE", "BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE; COMMIT",
         "relation|t|ShareUpdateExclusiveLock"},
        {"UPDATE t SET n = 2", "UPDATE t SET n = 3", "transactionid|NULL|ShareLock"}}) {
    given(fmt::format("BEGIN; {}", held));
    auto waiting = blocked(other, wanted);
    expect({{"SELECT locktype, relation::regclass, mode FROM pg_locks WHERE NOT granted", shown}});
    given("COMMIT");
    waiting.wait();
  }
}

}  // namespace
}  // namespace tideline::sql_test
