// A statement that is short of memory, descriptors or threads is refused, or does without.
#include <sys/resource.h>

#include "runtime/fault.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class ShortageTest : public EngineTest {
 protected:
  ShortageTest()
      : EngineTest({.work_memory_bytes = 8 * kMiB, .query_memory_bytes = 32 * kMiB, .helper_threads = 2}) {}
};

TEST_F(ShortageTest, ARowIsPaidForBeforeItIsBuilt) {
  std::string columns = "c0 text";
  std::string values = "x";
  for (int i = 1; i < 40; ++i) {
    columns += fmt::format(", c{} text", i);
    values += ", x";
  }
  given(fmt::format("CREATE TABLE wide ({})", columns));
  const auto insert = [&](int bytes) {
    return sql(fmt::format("INSERT INTO wide SELECT {} FROM (SELECT repeat('x', {}) x OFFSET 0) one", values,
                           bytes));
  };
  EXPECT_EQ(insert(1'000'000), "53200");
  EXPECT_EQ(insert(100'000), "INSERT 0 1");
}

TEST_F(ShortageTest, ChecksAndPostponedEntriesArePaidFor) {
  given(
      "CREATE TABLE checked (n int CHECK (repeat('x', n) <> repeat('y', n))); CREATE TABLE covered (n int, "
      "body text)");
  for (int i = 0; i < 40; ++i) given("CREATE INDEX ON covered (n) INCLUDE (body)");
  expect(
      {{"INSERT INTO checked VALUES (16000000)", "53200"},
       {"INSERT INTO covered SELECT n, repeat('x', n / 20 * 1000000) FROM generate_series(1, 20) n", "53200"},
       {"INSERT INTO covered SELECT n, 'x' FROM generate_series(1, 20) n", "INSERT 0 20"}});
}

TEST_F(ShortageTest, AScanAndASortDoWithoutHelpersForWhichThereIsNoThread) {
  given(
      "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT n, -n FROM generate_series(1, "
      "200000) n");
  std::atomic<int> refusals = 0;
  const std::thread::id main_thread = std::this_thread::get_id();
  const ArmedFault no_thread("task.start", [&]() -> Result<> {
    if (std::this_thread::get_id() != main_thread) return {};
    ++refusals;
    return fail(ErrorCode::kIo, "injected");
  });
  EXPECT_EQ(sql("SELECT id FROM t ORDER BY n OFFSET 199999"), "1");
  EXPECT_GT(refusals, 0);
}

class FewFilesTest : public EngineTest {
 protected:
  FewFilesTest() : EngineTest({.work_memory_bytes = 256 * kKiB}) {
    CHECK(getrlimit(RLIMIT_NOFILE, &usual_) == 0);
  }
  void SetUp() override {
    const rlimit few{kDescriptors, usual_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  }
  void TearDown() override { ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual_), 0); }

  static constexpr int kDescriptors = 200;

 private:
  rlimit usual_{};
};

TEST_F(FewFilesTest, TemporaryFilesTakeAQuarterOfTheDescriptors) {
  const auto spill = [this](int number) {
    return sql(
        fmt::format("DECLARE c{0} CURSOR FOR SELECT repeat('x', 1000) || n FROM generate_series(1, 600) n "
                    "ORDER BY 1; MOVE c{0}",
                    number));
  };
  given("BEGIN");
  for (int number = 0; number < kDescriptors / 4; ++number) ASSERT_EQ(spill(number), "MOVE 1") << number;
  EXPECT_EQ(spill(kDescriptors), "53000");
  given("ROLLBACK; BEGIN");
  EXPECT_EQ(spill(0), "MOVE 1");
}

}  // namespace
}  // namespace tideline::sql_test
