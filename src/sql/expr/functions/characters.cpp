// Functions that take a text character by character, or split it.
#include <algorithm>
#include <array>
#include <map>

#include "sql/expr/function.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

std::string_view take_character(std::string_view& text) {
  const std::string_view character =
      text.substr(0, static_cast<std::uint8_t>(text[0]) < 0x80 ? 1 : first_characters(text, 1).size());
  text.remove_prefix(character.size());
  return character;
}

Value chr(const Call& call) {
  const std::int64_t code = call.integer(0);
  if (code < 0) throw SqlError(sqlstate::kInvalidParameterValue, "character number must be positive");
  if (code == 0 || code > 0x10FFFF || (code >= 0xD800 && code <= 0xDFFF))
    throw SqlError(sqlstate::kLimitExceeded, "requested character not valid for encoding: {}", code);
  std::string text;
  append_utf8(static_cast<char32_t>(code), text);
  return call.keep(text);
}

Value reverse(const Call& call) {
  std::string_view rest = call.text(0);
  const std::size_t size = rest.size();
  char* const reversed = call.allocate(size);
  if (call.type_of(0) == kBytea || is_ascii(rest))
    std::ranges::reverse_copy(std::exchange(rest, {}), reversed);
  while (!rest.empty()) {
    const std::string_view character = take_character(rest);
    store_raw(reversed + rest.size(), character);
  }
  return Value::bytes({reversed, size});
}

Value translate(const Call& call) {
  std::array<std::optional<std::string_view>, 0x80> of_ascii;
  std::map<std::string_view, std::optional<std::string_view>> of_others;
  MemoryCharge charge(call.environment().memory);
  if (call[1].is_large()) charge.add(std::min<std::size_t>(call.text(1).size() / 2, 0x110000) * 96);
  for (std::string_view from = call.text(1), to = call.text(2); !from.empty();) {
    const std::string_view character = take_character(from);
    const std::string_view replacement = to.empty() ? to : take_character(to);
    auto& entry = character.size() == 1 ? of_ascii.at(character[0]) : of_others[character];
    if (!entry) entry = replacement;
  }
  std::string text;
  for (std::string_view rest = call.text(0); !rest.empty();) {
    const std::string_view character = take_character(rest);
    if (character.size() == 1 && !of_ascii.at(character[0])) {
      text += character[0];
    } else {
      const auto other = of_others.find(character);
      text += (other != of_others.end() ? other->second
                                        : (character.size() == 1 ? of_ascii.at(character[0]) : character))
                  .value_or("");
    }
  }
  return call.keep(text);
}

// Without a separator, into characters. The third argument stands for NULL.
Value split(const Call& call) {
  if (call[0].is_null()) return {};
  ArrayBuilder fields;
  const auto add = [&](std::string_view field) {
    fields.add(call.args.size() == 3 && !call[2].is_null() && field == call.text(2) ? Value()
                                                                                    : Value::bytes(field));
  };
  std::string_view rest = call.text(0);
  if (call[1].is_null()) {
    while (!rest.empty()) add(take_character(rest));
  } else if (!rest.empty()) {
    for (std::size_t at = 0;
         !call.text(1).empty() && (at = find_in(rest, call.text(1))) != std::string_view::npos;
         rest.remove_prefix(at + call.text(1).size()))
      add(rest.substr(0, at));
    add(rest);
  }
  return fields.finish(call.arena());
}

std::unique_ptr<ValueSet> split_to_rows(const Call& call) {
  return set_of_copied_elements(call, split(call));
}

template <int Base>
Value in_base(const Call& call) {
  const std::uint64_t bits = call.type_of(0) == kInt4 ? static_cast<std::uint32_t>(call.integer(0))
                                                      : static_cast<std::uint64_t>(call.integer(0));
  if (Base == 16) return call.keep(fmt::format("{:x}", bits));
  return call.keep(Base == 8 ? fmt::format("{:o}", bits) : fmt::format("{:b}", bits));
}

}  // namespace

void add_character_functions(FunctionTable& table) {
  table.add("ascii", {kText}, kInt4, [](const Call& c) {
    std::string_view text = c.text(0);
    return Value::integer(text.empty() ? 0 : take_code_point(text));
  });
  table.add("chr", {kInt4}, kText, chr);
  for (const TypeId type : {kText, kBytea}) {
    table.add("reverse", {type}, type, reverse);
    table.add("bit_length", {type}, kInt4,
              [](const Call& c) { return Value::integer(8 * std::ssize(c.text(0))); });
  }
  table.add("translate", {kText, kText, kText}, kText, translate);
  for (const std::size_t count : {2, 3}) {
    table.add("string_to_array", std::vector(count, kText), array_of(kText), split).taking_nulls();
    table.add("string_to_table", std::vector(count, kText), kText).taking_nulls().open = split_to_rows;
  }
  for (const TypeId type : {kInt4, kInt8}) {
    table.add("to_hex", {type}, kText, in_base<16>);
    table.add("to_oct", {type}, kText, in_base<8>);
    table.add("to_bin", {type}, kText, in_base<2>);
  }
  table
      .add("num_nulls", {kAnyType}, kInt4,
           [](const Call& c) { return Value::integer(std::ranges::count_if(c.args, &Value::is_null)); })
      .taking_nulls()
      .repeating_last();
  table
      .add("num_nonnulls", {kAnyType}, kInt4,
           [](const Call& c) { return Value::integer(std::ranges::count(c.args, false, &Value::is_null)); })
      .taking_nulls()
      .repeating_last();
}

}  // namespace tideline::sql
