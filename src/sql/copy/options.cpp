#include "sql/copy/options.h"

#include <algorithm>
#include <map>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Format = CopyOptions::Format;

void require(bool holds, SqlState state, std::string_view message) {
  if (!holds) throw SqlError(state, "{}", message);
}

// Hands out each option once, so that what is left over is unknown.
class GivenOptions {
 public:
  explicit GivenOptions(NodeList options) {
    for (const Node* node : options) {
      require(left_.emplace(node->def_elem->defname, node->def_elem).second, sqlstate::kSyntaxError,
              "conflicting or redundant options");
    }
  }
  const PgQuery__DefElem* take(std::string_view name) {
    const auto taken = left_.extract(name);
    return taken ? taken.mapped() : nullptr;
  }
  void expect_none_left() const {
    if (left_.empty()) return;
    const auto& [name, option] = *left_.begin();
    if (name == "default" || name == "on_error" || name == "reject_limit" || name == "log_verbosity") {
      throw unsupported(fmt::format("the COPY option {}", name), option->location);
    }
    throw SqlError(sqlstate::kSyntaxError, "option \"{}\" not recognized", name).at(option->location);
  }

 private:
  std::map<std::string_view, const PgQuery__DefElem*> left_;
};

Format format_of(const PgQuery__DefElem* option) {
  const std::string name = option == nullptr ? "text" : option_text(*option);
  if (name == "csv") return Format::kCsv;
  if (name == "binary") return Format::kBinary;
  if (name == "text") return Format::kText;
  throw SqlError(sqlstate::kInvalidParameterValue, "COPY format \"{}\" not recognized", name)
      .at(option->location);
}

CopyOptions::Header header_of(const PgQuery__DefElem* option) {
  using enum CopyOptions::Header;
  if (option == nullptr) return kNone;
  if (option->arg != nullptr && NODE_IS(*option->arg, STRING) && lowercase(option_text(*option)) == "match")
    return kMatching;
  return option_flag(*option) ? kPresent : kNone;
}

char character_of(const PgQuery__DefElem* option, char usual) {
  if (option == nullptr) return usual;
  const std::string text = option_text(*option);
  require(text.size() == 1, sqlstate::kFeatureNotSupported,
          fmt::format("COPY {} must be a single one-byte character", option->defname));
  return text[0];
}

std::vector<bool> chosen_columns(const PgQuery__DefElem* option, std::span<const CopyColumn> columns,
                                 bool right_direction) {
  std::vector<bool> chosen(columns.size());
  if (option == nullptr) return chosen;
  require(right_direction, sqlstate::kInvalidParameterValue,
          fmt::format("COPY {} cannot be used in this direction", option->defname));
  if (option->arg != nullptr && NODE_IS(*option->arg, A_STAR)) {
    chosen.flip();
    return chosen;
  }
  require(option->arg != nullptr && NODE_IS(*option->arg, LIST), sqlstate::kInvalidParameterValue,
          fmt::format("argument to option \"{}\" must be a list of column names", option->defname));
  for (const std::string& name : strings_of(NODES(*option->arg->list, items))) {
    const auto column = std::ranges::find(columns, name, &CopyColumn::name);
    require(column != columns.end(), sqlstate::kUndefinedColumn,
            fmt::format("column \"{}\" is not among those copied", name));
    chosen[static_cast<std::size_t>(column - columns.begin())] = true;
  }
  return chosen;
}

void check_encoding(const PgQuery__DefElem* option) {
  if (option == nullptr) return;
  const std::string name = lowercase(option_text(*option));
  if (name != "utf8" && name != "utf-8" && name != "unicode") {
    throw unsupported(fmt::format("the encoding \"{}\"", name), option->location)
        .with_hint("Convert the file to UTF-8.");
  }
}

}  // namespace

bool copy_is_binary(NodeList options) {
  return format_of(GivenOptions(options).take("format")) == Format::kBinary;
}

CopyOptions::CopyOptions(NodeList options, std::span<const CopyColumn> columns, Direction direction) {
  GivenOptions given(options);
  format = format_of(given.take("format"));
  const bool in = direction == Direction::kIn;
  const auto take_unless = [&given](std::string_view name, bool forbidden, SqlState state) {
    const PgQuery__DefElem* option = given.take(name);
    require(option == nullptr || !forbidden, state,
            fmt::format("COPY {} cannot be used with this format", name));
    return option;
  };
  const auto text_option = [&](std::string_view name) {
    return take_unless(name, format == Format::kBinary, sqlstate::kSyntaxError);
  };
  const auto csv_option = [&](std::string_view name) {
    return take_unless(name, !csv(), sqlstate::kFeatureNotSupported);
  };

  delimiter = character_of(text_option("delimiter"), csv() ? ',' : '\t');
  if (const PgQuery__DefElem* option = text_option("null")) {
    null = option_text(*option);
  } else if (!csv()) {
    null = "\\N";
  }
  header = header_of(given.take("header"));
  quote = character_of(csv_option("quote"), '"');
  escape = character_of(csv_option("escape"), quote);
  force_quote = chosen_columns(csv_option("force_quote"), columns, !in);
  force_not_null = chosen_columns(csv_option("force_not_null"), columns, in);
  force_null = chosen_columns(csv_option("force_null"), columns, in);
  check_encoding(given.take("encoding"));
  // FREEZE only spares PostgreSQL later work; it changes no result here.
  const PgQuery__DefElem* freeze = given.take("freeze");
  given.expect_none_left();

  constexpr SqlState kInvalid = sqlstate::kInvalidParameterValue;
  require(freeze == nullptr || !option_flag(*freeze) || in, kInvalid,
          "COPY FREEZE cannot be used with COPY TO");
  require(header != Header::kMatching || in, sqlstate::kFeatureNotSupported,
          "cannot use \"match\" with HEADER in COPY TO");
  require(header == Header::kNone || format != Format::kBinary, sqlstate::kFeatureNotSupported,
          "cannot specify HEADER in BINARY mode");
  require(delimiter != '\n' && delimiter != '\r', kInvalid,
          "COPY delimiter cannot be newline or carriage return");
  require(null.find_first_of("\r\n") == std::string::npos, kInvalid,
          "COPY null representation cannot use newline or carriage return");
  require(csv() || !std::string_view("\\.abcdefghijklmnopqrstuvwxyz0123456789").contains(delimiter), kInvalid,
          fmt::format("COPY delimiter cannot be \"{}\"", delimiter));
  require(!csv() || delimiter != quote, kInvalid, "COPY delimiter and quote must be different");
  require(!null.contains(delimiter), kInvalid,
          "COPY delimiter character must not appear in the NULL specification");
  require(!csv() || !null.contains(quote), kInvalid,
          "CSV quote character must not appear in the NULL specification");
}

}  // namespace tideline::sql
