#include <gtest/gtest.h>

#include "sql/session/shape.h"

namespace tideline::sql {
namespace {

TEST(Literals, OnlyTheirKindsAreLeftInAShape) {
  const auto masked = [](std::string_view text) {
    Bytes key;
    Literals literals;
    return take_literals(text, key, literals) ? key : "none";
  };
  EXPECT_EQ(masked("SELECT 1, 2.5, 'a' FROM t1"), masked("SELECT 70, 0.25, 'it''s' FROM t1"));
  EXPECT_NE(masked("SELECT 1 FROM t1"), masked("SELECT 1 FROM t2"));
  EXPECT_NE(masked("SELECT 1"), masked("SELECT 3000000000"));
  EXPECT_EQ(masked("SELECT $1"), "none");
}

}  // namespace
}  // namespace tideline::sql
