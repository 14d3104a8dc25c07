#include "sql/copy/hints.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Its fields as column names are usually written. Quoted delimiters are not expected here.
std::vector<std::string> names_in(std::string_view text, char delimiter) {
  std::vector<std::string> names;
  for (const auto field : std::views::split(text, delimiter)) {
    std::string& name = names.emplace_back(lowercase(trim_spaces({field.begin(), field.end()})));
    std::erase(name, '"');
  }
  return names;
}

std::string fault_of_line(const RefusedLine& line) {
  if (line.text.starts_with(kByteOrderMark))
    return "The line starts with a byte order mark. Save the file as UTF-8 without one.";
  if (trim_spaces(line.text).empty() || line.text == "\x1A") return "The line is blank. Remove it.";
  if (line.text.find_first_not_of(line.options.delimiter) == std::string_view::npos)
    return "The line has only empty fields. Remove it.";
  if (line.text.starts_with("sep=") || line.heading.starts_with("sep="))
    return "Remove the spreadsheet's \"sep=\" line, and give its character as DELIMITER.";
  if (line.options.csv() && line.text == "\\.")
    return "In CSV, \"\\.\" is data and does not end the input. Remove it, or use psql 18.";
  if (line.fields.empty() || line.columns.size() == 1) return {};
  for (const auto& [other, written] : {std::pair(';', "';'"), {'\t', "E'\\t'"}, {',', "','"}, {'|', "'|'"}}) {
    if (other == line.options.delimiter || !line.fields[0].text.contains(other)) continue;
    return fmt::format("The fields may be separated by another character. Try DELIMITER {}.", written);
  }
  return {};
}

std::string fault_of_layout(const RefusedLine& line) {
  std::vector<std::string> wanted;
  for (const CopyColumn& column : line.columns) wanted.push_back(lowercase(column.name));
  const auto count_wanted = [&](const std::vector<std::string>& names) {
    return std::ranges::count_if(
        wanted, [&](const std::string& name) { return std::ranges::count(names, name) > 0; });
  };
  constexpr std::size_t kMostExaminedBytes = 128 * kKiB;
  if (line.number == 1 && line.options.header == CopyOptions::Header::kNone)
    return "If this line names the columns, add HEADER.";
  if (names_in(line.text.substr(0, kMostExaminedBytes), line.options.delimiter) == wanted)
    return "This line names the columns, but HEADER skips only the first. Remove the lines above it.";
  if (line.fields.size() > wanted.size() && line.fields.back().text.empty())
    return "The line ends with a delimiter or an empty column.";
  if (line.heading.empty()) return {};
  const std::vector<std::string> named = names_in(line.heading, line.options.delimiter);
  if (named != wanted && 2 * count_wanted(named) > std::ssize(wanted)) {
    return "The heading names other columns, or another order. COPY goes by position: list the file's "
           "columns "
           "after the table's name, and use HEADER MATCH.";
  }
  if (count_wanted(named) == 0 && line.number == 2 && (named.size() == 1 || named[1].empty()) &&
      wanted.size() > 1)
    return "The first line looks like a title. Remove all lines above the one that names the columns.";
  return {};
}

std::string fault_of_value(const RefusedLine& line) {
  if (!line.bad_column) return {};
  const std::string_view value = line.fields[*line.bad_column].text;
  const TypeId type = line.columns[*line.bad_column].type.id;
  if (info_of(type).category == 'N' && std::ranges::any_of(value, is_digit)) {
    return fmt::format("Write the number like {}, with no grouping, unit or brackets.",
                       is_integer(type) ? "-1234" : "-1234.56");
  }
  if (info_of(type).category == 'D' && value.find_first_not_of("0123456789.") == std::string_view::npos &&
      !value.empty())
    return "This may be a spreadsheet's number for a day. Write dates like 2026-01-31.";
  if (type == TypeId::kUuid && value != trim_spaces(value)) return "Remove the spaces around the value.";
  return {};
}

}  // namespace

bool is_ambiguous_date(std::string_view text) {
  constexpr unsigned kMonths = 12;
  // Every row of a load comes here, and most begin with the year.
  if (text.size() > 2 && is_digit(text[0]) && is_digit(text[1]) && is_digit(text[2])) return false;
  text = trim_spaces(text);
  std::array<unsigned, 2> numbers{};
  for (unsigned& number : numbers) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc() || end - text.begin() > 2 || number > kMonths || end == text.end()) return false;
    text = {end + 1, text.end()};
  }
  return numbers[0] != numbers[1];
}

std::string likely_cause(const RefusedLine& line) {
  for (const auto find : {fault_of_line, fault_of_layout, fault_of_value}) {
    if (std::string cause = find(line); !cause.empty()) return cause;
  }
  return {};
}

}  // namespace tideline::sql
