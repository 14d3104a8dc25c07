// The names of conditions, which only libpg_query knows.
#include <gtest/gtest.h>
#include <malloc.h>

#include "sql/parser/parser.h"

namespace tideline::sql {
namespace {

TEST(ConditionNames, AnUnknownOneCostsNoMemory) {
  constexpr std::size_t kAttempts = 10'000;
  const auto bytes_after = [](std::size_t attempts) {
    for (std::size_t i = 0; i < attempts; ++i) EXPECT_EQ(sqlstate_named("no_such"), std::nullopt);
    return mallinfo2().uordblks;
  };
  const std::size_t before = bytes_after(100);
  EXPECT_LT(bytes_after(kAttempts), before + 8 * kAttempts);  // A lost block takes 32 bytes.
  EXPECT_EQ(sqlstate_named("division_by_zero"), "22012");
}

}  // namespace
}  // namespace tideline::sql
