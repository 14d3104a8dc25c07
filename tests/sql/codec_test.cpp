#include <gtest/gtest.h>

#include <map>
#include <random>

#include "sql/error.h"
#include "sql/types/io.h"
#include "sql/types/key_codec.h"
#include "sql/types/row_codec.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// Each list ascends, and a value after "=" equals the one before it.
const std::map<TypeId, std::vector<std::string_view>>& samples() {
  static const std::map<TypeId, std::vector<std::string_view>> lists = {
      {kBool, {"f", "t"}},
      {kInt2, {"-32768", "0", "32767"}},
      {kInt4, {"-2147483648", "0", "2147483647"}},
      {kInt8,
       {"-9223372036854775808", "-65537", "-257", "-256", "-2", "-1", "0", "1", "255", "256",
        "9223372036854775807"}},
      {kFloat8, {"-inf", "-1.5", "-5e-324", "-0", "=0", "5e-324", "1e308", "inf", "nan", "=-nan"}},
      {kNumeric,
       {"-inf",
        "-1e300",
        "-9223372036854775808",
        "-10",
        "-1.01",
        "-1",
        "-0.001",
        "0",
        "=0.00",
        "=0e-300",
        "1e-300",
        "140737488355328e-300",
        "0.1",
        "=0.100",
        "0.11",
        "1",
        "1.000000000000000000000001",
        "10",
        "100",
        "=100.00000000000000000000",
        "9223372036854775808",
        "inf",
        "nan"}},
      {kText, {"", "\1", "\2", "a", "a\1", "a ", "ab", "b", "é"}},
      {kBpchar, {"", "= ", "a", "=a  ", "a b"}},
      {kBytea, {"\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\x0100", "\\xfe", "\\xff", "\\xffff"}},
      {kUuid,
       {"00000000-0000-0000-0000-000000000000", "80000000-0000-0000-0000-000000000001",
        "ffffffffffffffffffffffffffffffff"}},
      {kDate, {"-infinity", "0001-01-01 BC", "Jan 8, 1999", "2000-01-01", "infinity"}},
      {kTimestampTz,
       {"-infinity", "1999-12-31T23:59:59.999999Z", "2000-01-01", "=2000-01-01 01:00 Europe/Oslo",
        "infinity"}},
      {kInterval,
       {"-infinity", "-1 mon", "-1 day -00:00:01", "-1 us", "0", "1 day -1 us", "P1D", "=24 hours", "1-0",
        "infinity"}},
      {kTime, {"00:00", "04:05:06.5", "4:05 pm", "=160500", "24:00"}},
      {kVarbit, {"", "0", "00", "01", "1", "100000000", "xff"}},
      {kInet,
       {"9.9.9.9/0", "10.0.0.0/8", "10.1.2.3/8", "10.0.0.0/9", "10.0.0.1", "::/0", "::ffff:1.2.3.4",
        "ff::1/64"}},
      {kCidr, {"10/8", "=10.0.0.0/8", "192.168.1", "2001:db8::/32"}},
      {kJsonb,
       {"[]", "null", R"("a\n")", "-1.5", "1", "=1.0", "false", "true", "[1, []]", "{}",
        R"({"a": [null, {"b": 1e5}]})"}},
      {array_of(kText), {"{}", "{\"\"}", "{a}", "{a,b}", "{a,NULL}", "{NULL}"}},
  };
  return lists;
}

class CodecTest : public testing::Test {
 protected:
  struct Ranked {
    Value value;
    int rank;
  };
  std::vector<Ranked> ranked(TypeId type) {
    std::vector<Ranked> all;
    int rank = 0;
    for (const std::string_view text : samples().at(type)) {
      const bool same = text.starts_with('=');
      all.push_back({parse_text(type, text.substr(same ? 1 : 0), context, arena), same ? rank : ++rank});
    }
    return all;
  }
  static Bytes key_of(TypeId type, Value value, KeyOrder order) {
    Bytes key;
    append_key(type, value, order, key);
    return key;
  }

  FormatContext context;
  Arena arena;
};

TEST_F(CodecTest, KeysAndComparisonsAgreeWithTheOrderOfValues) {
  for (const auto& [type, texts] : samples()) {
    for (const auto [a, a_rank] : ranked(type)) {
      for (const auto [b, b_rank] : ranked(type)) {
        SCOPED_TRACE(to_text(type, a, context) + " and " + to_text(type, b, context));
        EXPECT_TRUE((compare(type, a, b) <=> 0) == (a_rank <=> b_rank));
        EXPECT_TRUE((key_of(type, a, {}) <=> key_of(type, b, {})) == (a_rank <=> b_rank));
        EXPECT_TRUE((key_of(type, a, {true}) <=> key_of(type, b, {true})) == (b_rank <=> a_rank));
        EXPECT_EQ(key_of(type, a, {}).starts_with(key_of(type, b, {})), a_rank == b_rank);
      }
    }
  }
}

TEST_F(CodecTest, KeysReadBackAndPlaceNulls) {
  for (const auto& [type, texts] : samples()) {
    for (const auto [value, rank] : ranked(type)) {
      for (const KeyOrder order : {KeyOrder{false, false}, {false, true}, {true, false}, {true, true}}) {
        const Bytes null = key_of(type, {}, order);
        const Bytes key = key_of(type, value, order) + null;
        EXPECT_EQ(null < key, order.nulls_first);
        EXPECT_NE(key[0], kAfterKeyPrefix);
        ByteView rest = key;
        const Value read = take_key(type, order, rest, arena);
        EXPECT_TRUE(key_is_lossless(type) ? identical(read, value) : compare(type, read, value) == 0)
            << to_text(type, value, context);
        EXPECT_TRUE(take_key(type, order, rest, arena).is_null());
        EXPECT_EQ(rest, "");
      }
    }
  }
}

TEST_F(CodecTest, ValuesSurviveTextBinaryAndStorage) {
  for (const auto& [type, texts] : samples()) {
    RowCodec codec;
    for (int i = 0; i < 3; ++i) codec.add_column(type);
    for (const auto [value, rank] : ranked(type)) {
      const std::string text = to_text(type, value, context);
      EXPECT_EQ(to_text(type, parse_text(type, text, context, arena), context), text);
      Bytes binary;
      write_binary(type, value, context, binary);
      EXPECT_TRUE(identical(parse_binary(type, binary, context, arena), value)) << text;

      Bytes row;
      codec.encode(std::array{value, Value(), value}, row);
      std::array<Value, 3> read;
      codec.decode(row, std::array<std::uint16_t, 2>{1, 2}, read);
      EXPECT_TRUE(read[0].is_null() && read[1].is_null() && identical(read[2], value)) << text;
    }
  }
}

TEST_F(CodecTest, ChangingAnAmountMovesNoOtherByteOfItsRow) {
  RowCodec codec;
  for (const TypeId type : {kNumeric, kText, kInt8}) codec.add_column(type);
  Bytes before;
  Bytes after;
  codec.encode(std::array{Value::decimal(5, 2), Value::bytes("holder"), Value()}, before);
  codec.encode(std::array{Value::decimal(-999'999'999'999, 2), Value::bytes("holder"), Value::integer(1)},
               after);
  EXPECT_EQ(before.find("holder"), after.find("holder"));
}

TEST_F(CodecTest, OldRowsReadAddedColumnsAndDamagedRowsAreRefused) {
  RowCodec codec;
  codec.add_column(kInt8, {}, false);
  for (int i = 0; i < 7; ++i) codec.add_column(kText);
  std::vector<Value> values(10, Value::bytes("old"));
  Bytes row;
  codec.encode(values, row);
  codec.add_column(kInt4, Value::integer(42));
  codec.add_column(kText);
  values[0] = Value::integer(-1);
  codec.decode(row, values);
  EXPECT_EQ(values[0].as_integer(), -1);
  EXPECT_EQ(values[7].as_bytes(), "old");
  EXPECT_EQ(values[8].as_integer(), 42);
  EXPECT_TRUE(values[9].is_null());

  for (std::size_t size = 0; size < row.size(); ++size)
    EXPECT_THROW(codec.decode(row.substr(0, size), values), SqlError);
  ++row[0];
  EXPECT_THROW(codec.decode(row, values), SqlError);
}

TEST_F(CodecTest, OnlyWellFormedUtf8IsText) {
  EXPECT_NO_THROW(check_utf8("plain ASCII, \u0080 \u07FF \u0800 \uD7FF \uE000 \U00010000 \U0010FFFF"));
  using namespace std::string_view_literals;
  for (const std::string_view bad :
       {"\x80"sv, "\xC0\xAF"sv, "\xE0\x9F\xBF"sv, "\xED\xA0\x80"sv, "\xF0\x8F\xBF\xBF"sv,
        "\xF4\x90\x80\x80"sv, "\xE2\x82"sv, "caf\xE9 au lait"sv, "eight by\0tes and more"sv}) {
    EXPECT_THROW(check_utf8(bad), SqlError) << bad;
  }
}

// Most telling under the sanitizers.
TEST_F(CodecTest, MangledInputIsRefusedOrIsAValueThatReadsBack) {
  std::mt19937 random(1);  // NOLINT(*-msc*): repeatable on purpose.
  auto inputs = samples();
  inputs[kJsonb] = {R"({"a": [1e5, "\ud83d\ude42\n", null], "": {}})"};
  inputs[kJsonpath] = {R"(strict $.a."b\""[0, 1 to last - 1].* ? (@ == 1.5e3 && !exists($v.size())))"};
  const auto mangle = [&](Bytes bytes, std::string_view alphabet) {
    for (auto edits = 1 + random() % 3; edits > 0; --edits) {
      bytes.replace(random() % (bytes.size() + 1), random() % 2, random() % 4 == 0 ? 11 : random() % 2,
                    alphabet[random() % alphabet.size()]);
    }
    return bytes;
  };
  for (const auto& [type, texts] : inputs) {
    for (int round = 0; round < 3000; ++round) {
      arena.reset();
      const Bytes sample(texts[random() % texts.size()]);
      try {
        Bytes input;
        const bool binary = round % 3 == 0;
        if (binary) write_binary(type, parse_text(type, sample, context, arena), context, input);
        input =
            binary ? mangle(input, {"\0\1\x40\x7F\x80\xFF", 6}) : mangle(sample, "0199-+.:/ eTx_,{}[]\"\\");
        const Value value =
            binary ? parse_binary(type, input, context, arena) : parse_text(type, input, context, arena);
        const Bytes key = key_of(type, value, {});
        ByteView rest = key;
        EXPECT_EQ(compare(type, take_key(type, {}, rest, arena), value), 0) << to_text(type, value, context);
      } catch (const SqlError& error) {
        EXPECT_FALSE(error.state.starts_with("XX")) << error.message;
      }
    }
  }
}

}  // namespace
}  // namespace tideline::sql
