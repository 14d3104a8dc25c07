#include "base/fields.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <vector>

#include "support/support.h"

namespace tideline {
namespace {

struct Inner {
  std::uint8_t small = 0;
  bool operator==(const Inner&) const = default;
};

struct Earlier {
  std::string name;
  std::uint64_t limit = 7;
  bool operator==(const Earlier&) const = default;
};

struct Later {
  std::string name;
  std::uint64_t limit = 0;
  std::optional<Inner> inner;
  std::vector<std::string> names;
  std::set<std::uint64_t> numbers;
  std::map<std::string, double> shares;
  bool changes_all = false;
  bool operator==(const Later&) const = default;
};

struct Wider {
  std::uint64_t small = 0;
};

}  // namespace

template <>
constexpr auto kFields<Inner> = std::tuple{Field{1, &Inner::small}};
template <>
constexpr auto kFields<Wider> = std::tuple{Field{1, &Wider::small}};
template <>
constexpr auto kFields<Earlier> = std::tuple{Field{1, &Earlier::name}, Field{2, &Earlier::limit}};
template <>
constexpr auto kFields<Later> = std::tuple{Field{1, &Later::name},
                                           Field{2, &Later::limit},
                                           Field{3, &Later::inner},
                                           Field{4, &Later::names},
                                           Field{5, &Later::numbers},
                                           Field{6, &Later::shares},
                                           Field{kFirstRequiredTag, &Later::changes_all}};

namespace {

Later full_message() {
  return {.name = "n1",
          .limit = ~0ULL,
          .inner = Inner(),
          .names = {"", "b"},
          .numbers = {0, 9},
          .shares = {{"", 0}, {"a", 0.5}}};
}

TEST(Fields, ZerosInsideListsAndOptionalsSurvive) {
  EXPECT_EQ(must(decode_fields<Later>(encode_fields(full_message()))), full_message());
  EXPECT_EQ(encode_fields(Later()), "");
}

TEST(Fields, AnEarlierReaderSkipsWhatItDoesNotKnowUnlessThatIsRequired) {
  Later later = full_message();
  EXPECT_EQ(must(decode_fields<Earlier>(encode_fields(later))), (Earlier{"n1", ~0ULL}));
  later.changes_all = true;
  EXPECT_TRUE(fails_with(decode_fields<Earlier>(encode_fields(later)), ErrorCode::kUnsupported));
}

TEST(Fields, AMissingFieldIsZeroAndNotTheMembersDefault) {
  EXPECT_EQ(must(decode_fields<Earlier>(encode_fields(Earlier{.limit = 0}))).limit, 0U);
}

TEST(Fields, AWrongKindACutValueAndAnOverflowAreRefused) {
  const Bytes bytes = encode_fields(Earlier{"name", 0});
  EXPECT_TRUE(fails_with(decode_fields<Inner>(bytes), ErrorCode::kCorrupt));
  EXPECT_TRUE(fails_with(decode_fields<Earlier>(bytes.substr(0, bytes.size() - 1)), ErrorCode::kCorrupt));
  EXPECT_TRUE(fails_with(decode_fields<Inner>(encode_fields(Wider{256})), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace tideline
