#include <gmock/gmock.h>

#include "sql/copy/format.h"
#include "sql/error.h"
#include "sql/parser/parser.h"

namespace tideline::sql {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;

class CopyFormatTest : public testing::Test {
 protected:
  // The rows as "1|a;", or else the error. Input arrives whole, and again a byte at a time.
  std::string read(std::string_view options, std::string_view data) {
    const std::string whole = read_pieces(options, data, data.size());
    EXPECT_EQ(read_pieces(options, data, 1), whole);
    return whole;
  }

  Bytes write(std::string_view options, std::span<const Value> row) {
    const Script script(fmt::format("COPY t TO STDOUT ({})", options));
    const auto writer =
        make_copy_writer(NODES(*script.statements()[0]->copy_stmt, options), columns_, environment_);
    Bytes out;
    writer->header(out);
    writer->row(row, out);
    writer->trailer(out);
    return out;
  }

 private:
  std::string read_pieces(std::string_view options, std::string_view data, std::size_t piece_size) {
    const Script script(fmt::format("COPY t FROM STDIN ({})", options));
    const auto source = [&]() -> std::optional<ByteView> {
      const ByteView piece = data.substr(0, piece_size);
      data.remove_prefix(piece.size());
      return piece.empty() ? std::nullopt : std::optional(piece);
    };
    try {
      const auto reader = make_copy_reader(NODES(*script.statements()[0]->copy_stmt, options), "t", columns_,
                                           environment_, source);
      std::string rows;
      Arena arena;
      for (std::array<Value, 2> row; reader->next(row, arena);) {
        rows += to_text(TypeId::kText, row[0], environment_) + "|" +
                to_text(TypeId::kNumeric, row[1], environment_) + ";";
      }
      return rows;
    } catch (const SqlError& error) {
      return fmt::format("{} {} [{}] {}", error.state, error.message, error.context, error.hint);
    }
  }

  std::vector<CopyColumn> columns_ = {{"name", TypeId::kText}, {"amount", TypeId::kNumeric}};
  Environment environment_;
};

TEST_F(CopyFormatTest, WhatIsWrittenReadsBack) {
  for (const std::string_view options :
       {"FORMAT text", "FORMAT binary", "FORMAT csv, HEADER", "DELIMITER '|', NULL ''",
        R"(FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\', NULL 'a')"}) {
    for (const std::string_view text :
         {"a", "\\N", "\\.", "a,b;c|\t\"'\\", "x\r\ny\n", " é ", "\xEF\xBB\xBFmark"}) {
      EXPECT_EQ(read(options, write(options, std::array{Value::bytes(text), Value()})),
                fmt::format("{}|null;", text))
          << options;
    }
  }
}

TEST_F(CopyFormatTest, TextHasEscapesAndAnEndMarker) {
  EXPECT_EQ(read("FORMAT text", "\\101\\x42\\q\\\n\t1\n\\N\t\\N\n\\.\nignored"), "ABq\n|1;null|null;");
  EXPECT_THAT(read("FORMAT text", "a\\.\t1\n"), HasSubstr("22P04"));
  EXPECT_THAT(read("FORMAT text", "\\xff\t1\n"), HasSubstr("22021"));
}

TEST_F(CopyFormatTest, CsvTellsEmptyFromNull) {
  EXPECT_EQ(read("FORMAT csv", ",\n\"\",1"), "null|null;|1;");
  EXPECT_EQ(read("FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (amount)", ",\"\"\n"), "|null;");
}

TEST_F(CopyFormatTest, CsvFromSpreadsheetsLoadsLikeACleanFile) {
  EXPECT_EQ(read("FORMAT csv", "\xEF\xBB\xBF\"a\",1.50\r\nb,2\r\n"), "a|1.50;b|2;");
  EXPECT_EQ(read("FORMAT csv, HEADER MATCH", "\xEF\xBB\xBFname,amount\ra,1\r"), "a|1;");
}

TEST_F(CopyFormatTest, OtherSpreadsheetHabitsAreNamed) {
  for (const auto& [data, cause] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {"a;1\n", "DELIMITER ';'"},
           {"a;1,50\nb;2,5,0\n", "DELIMITER ';'"},
           {"sep=;\na;1\n", "\"sep=\" line"},
           {"name,amount\n", "add HEADER"},
           {"a,1\n\n", "line 2: \"\"] The line is blank"},
           {"a,1\r\nb,2\n", "line 2] This line ends differently"},
           {"caf\xE9,1\n", "Windows-1252"},
           {"\xFF\xFE"s + "a\0,\0001\0\n\0"s, "UTF-16"},
           {"\"a\nb\",1\nc,$2\n", "line 3, column amount: \"$2\""},
           {"a,1\n\"b,2\n", "unterminated CSV quoted field"}}) {
    EXPECT_THAT(read("FORMAT csv", data), HasSubstr(cause));
  }
  for (const auto& [data, cause] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {"amount,name\n1,a\n", "another order"},
           {"name,note,amount\na,x,1\n", "other columns"},
           {"sep=,\nname,amount\n", "\"sep=\" line"},
           {"March\nname,amount\n", "HEADER skips only the first"},
           {"March\nby Ann\n", "looks like a title"},
           {"name,amount\na,\"1,234.50\"\n", "no grouping"}}) {
    EXPECT_THAT(read("FORMAT csv, HEADER", data), HasSubstr(cause));
  }
}

TEST_F(CopyFormatTest, BinaryInputCutInsideARowIsRefused) {
  const Bytes whole = write("FORMAT binary", std::array{Value::bytes("a"), Value::decimal(15, 1)});
  constexpr std::size_t kHeaderBytes = 19;
  for (std::size_t size = 0; size < whole.size() - 2; ++size) {
    EXPECT_EQ(read("FORMAT binary", whole.substr(0, size)).starts_with("22P04"), size != kHeaderBytes)
        << size;
  }
  EXPECT_THAT(read("FORMAT binary", whole + "x"), HasSubstr("after EOF marker"));
}

TEST_F(CopyFormatTest, WrongOptionsAreRefused) {
  for (const auto& [options, state] : {std::pair("FORMAT xml", "22023"),
                                       {"HEADER, HEADER", "42601"},
                                       {"QUOTE 'x'", "0A000"},
                                       {"DELIMITER 'n'", "22023"},
                                       {"FORMAT binary, NULL ''", "42601"},
                                       {"colour 'red'", "42601"},
                                       {"ON_ERROR ignore", "0A000"},
                                       {"ENCODING 'latin1'", "0A000"}}) {
    EXPECT_THAT(read(options, ""), testing::StartsWith(state)) << options;
  }
}

}  // namespace
}  // namespace tideline::sql
