// Functions on text, and those that text and bytea share. Positions count characters in text.
#include <algorithm>
#include <array>
#include <memory_resource>

#include "runtime/task.h"
#include "sql/expr/function.h"
#include "sql/types/numbers.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
constexpr std::size_t kAbsent = std::string_view::npos;

// False if any piece is NULL; all are evaluated even so.
bool gather_pieces(const Expr& node, EvalContext& context, std::pmr::vector<ByteView>& pieces) {
  bool present = true;
  for (const ExprPtr& arg : node.args) {
    if (arg->function == node.function) {
      present &= gather_pieces(*arg, context, pieces);
    } else if (const Value value = arg->evaluate(context); value.is_null()) {
      present = false;
    } else {
      pieces.push_back(value.as_bytes());
    }
  }
  return present;
}

// Copies each piece of a || b || c ... once.
Value concatenate(const Expr& node, EvalContext& context) {
  constexpr std::size_t kUsualPieces = 12;
  alignas(ByteView) std::array<char, kUsualPieces * sizeof(ByteView)> room;  // NOLINT(*-member-init)
  std::pmr::monotonic_buffer_resource memory(room.data(), room.size());
  std::pmr::vector<ByteView> pieces(&memory);
  pieces.reserve(kUsualPieces);
  if (!gather_pieces(node, context, pieces)) return {};
  std::size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  check_value_size(size);
  char* whole = context.arena->allocate(size);
  char* at = whole;
  for (const ByteView piece : pieces) at = store_raw(at, piece);
  return Value::bytes({whole, size});
}

std::int64_t length_of(const Call& call, std::string_view text) {
  return static_cast<std::int64_t>(call.type_of(0) == kBytea ? text.size() : count_characters(text));
}

std::string_view prefix_of(const Call& call, std::string_view text, std::int64_t length) {
  const auto count = static_cast<std::size_t>(std::max<std::int64_t>(length, 0));
  return call.type_of(0) == kBytea ? text.substr(0, count) : first_characters(text, count);
}

std::string_view after(const Call& call, std::string_view text, std::int64_t skipped) {
  return text.substr(prefix_of(call, text, skipped).size());
}

Value length(const Call& call) {
  return Value::integer(
      length_of(call, call.type_of(0) == kBpchar ? without_padding(call.text(0)) : call.text(0)));
}

Value substring(const Call& call) {
  const std::string_view rest = after(call, call.text(0), call.integer(1) - 1);
  if (call.args.size() == 2) return Value::bytes(rest);
  if (call.integer(2) < 0) throw SqlError(sqlstate::kSubstringError, "negative substring length not allowed");
  return Value::bytes(
      prefix_of(call, rest, call.integer(2) + std::min<std::int64_t>(call.integer(1) - 1, 0)));
}

Value overlay(const Call& call) {
  if (call.integer(2) <= 0)
    throw SqlError(sqlstate::kSubstringError, "negative substring length not allowed");
  const std::int64_t replaced = call.args.size() == 4 ? call.integer(3) : length_of(call, call.text(1));
  const std::int64_t resumed = checked_integer(kInt4, call.integer(2) + replaced);
  return call.keep(std::string(prefix_of(call, call.text(0), call.integer(2) - 1))
                       .append(call.text(1))
                       .append(after(call, call.text(0), resumed - 1)));
}

Value position(const Call& call) {
  const std::size_t at = find_in(call.text(0), call.text(1));
  return Value::integer(at == kAbsent ? 0 : length_of(call, call.text(0).substr(0, at)) + 1);
}

Value repeat(const Call& call) {
  const std::string_view text = call.text(0);
  const std::size_t size = text.size() * static_cast<std::size_t>(std::max<std::int64_t>(call.integer(1), 0));
  if (size == 0) return Value::bytes({});
  char* whole = call.allocate(size);
  store_raw(whole, text);
  for (std::size_t done = text.size(); done < size; done *= 2)
    std::memcpy(whole + done, whole, std::min(done, size - done));
  return Value::bytes({whole, size});
}

// A character's other case may take more or fewer bytes.
std::string_view map_characters(const Call& call, std::string_view text, auto map) {
  char* const mapped = call.arena().allocate(text.size() + text.size() / 2);
  char* end = mapped;
  for (std::string character; !text.empty(); character.clear()) {
    append_utf8(map(take_code_point(text)), character);
    end = std::ranges::copy(character, end).out;
  }
  check_value_size(end - mapped);
  return {mapped, end};
}

template <char (*InAscii)(char), char32_t (*InGeneral)(char32_t, Casing)>
std::string_view in_case(const Call& call, std::string_view text) {
  if (call.expr.casing != Casing::kAscii && !is_ascii(text))
    return map_characters(call, text, [&](char32_t c) { return InGeneral(c, call.expr.casing); });
  char* mapped = call.allocate(text.size());
  std::ranges::transform(text, mapped, InAscii);
  return {mapped, text.size()};
}

Value lower(const Call& call) { return Value::bytes(in_lower_case(call, 0)); }
Value upper(const Call& call) { return Value::bytes(in_case<to_upper, upper_of>(call, call.text(0))); }

Value initcap(const Call& call) {
  const Casing casing = call.expr.casing;
  bool in_word = false;
  return Value::bytes(map_characters(call, call.text(0), [&](char32_t c) {
    const bool is_alphanumeric = (c >= '0' && c <= '9') || is_in_class(c, CharacterClass::kAlpha, casing);
    return std::exchange(in_word, is_alphanumeric) ? lower_of(c, casing) : upper_of(c, casing);
  }));
}

template <bool Left, bool Right>
Value trim(const Call& call) {
  std::string_view text = call.text(0);
  const std::string_view unwanted = call.args.size() == 2 ? call.text(1) : " ";
  const auto is_unwanted = [&](std::string_view character) {
    constexpr std::size_t kQuickSetBytes = 256;
    if (unwanted.size() > kQuickSetBytes) call.environment().check_interrupts();
    return unwanted.contains(character);
  };
  while (Left && !text.empty() && is_unwanted(first_characters(text, 1)))
    text.remove_prefix(first_characters(text, 1).size());
  while (Right && !text.empty()) {
    const std::string_view shorter = clip_to_bytes(text, text.size() - 1);
    if (!is_unwanted(text.substr(shorter.size()))) break;
    text = shorter;
  }
  return Value::bytes(text);
}

template <bool Left>
Value pad(const Call& call) {
  constexpr std::int64_t kLongPadding = 256'000;
  if (call.integer(1) >= kLongPadding) step_aside();  // Its arguments may all be small.
  const std::string_view text = prefix_of(call, call.text(0), call.integer(1));
  const std::string_view fill = call.args.size() == 3 ? call.text(2) : " ";
  const std::int64_t fill_length = length_of(call, fill);
  std::string padding;
  for (std::int64_t missing = call.integer(1) - length_of(call, text); missing > 0 && !fill.empty();
       missing -= fill_length) {
    check_value_size(padding.append(prefix_of(call, fill, missing)).size());
  }
  return call.keep(Left ? padding.append(text) : padding.insert(0, text));
}

Value replace(const Call& call) {
  if (call.text(1).empty()) return call[0];
  std::string result;
  std::string_view rest = call.text(0);
  for (std::size_t at = find_in(rest, call.text(1)); at != kAbsent; at = find_in(rest, call.text(1))) {
    check_value_size(result.append(rest.substr(0, at)).append(call.text(2)).size());
    rest.remove_prefix(at + call.text(1).size());
  }
  return call.keep(result.append(rest));
}

Value split_part(const Call& call) {
  if (call.integer(2) == 0)
    throw SqlError(sqlstate::kInvalidParameterValue, "field position must not be zero");
  const std::string_view separator = call.text(1);
  const auto next_separator = [separator](std::string_view rest) {
    return separator.empty() ? kAbsent : find_in(rest, separator);
  };
  const auto skip_fields = [&](std::string_view& rest, std::int64_t most) {
    std::int64_t skipped = 0;
    for (std::size_t at = 0; skipped < most && (at = next_separator(rest)) != kAbsent; ++skipped)
      rest.remove_prefix(at + separator.size());
    return skipped;
  };
  std::string_view rest = call.text(0);
  std::int64_t before = call.integer(2) - 1;
  if (std::string_view all = rest; before < 0) before += skip_fields(all, std::ssize(all)) + 2;
  if (before < 0 || skip_fields(rest, before) < before) return Value::bytes({});
  return Value::bytes(rest.substr(0, next_separator(rest)));
}

template <bool Separated>
Value join_arguments(const Call& call) {
  if (Separated && call[0].is_null()) return {};
  std::string result;
  bool first = true;
  for (std::size_t i = Separated ? 1 : 0; i < call.args.size(); ++i) {
    if (call[i].is_null()) continue;
    if (!std::exchange(first, false) && Separated) result += call.text(0);
    write_text(call.type_of(i), call[i], call.environment(), result);
    check_value_size(result.size());
  }
  return call.keep(result);
}

template <bool Left, bool Right>
void add_trim(FunctionTable& table, std::string_view name) {
  table.add(name, {kText}, kText, trim<Left, Right>);
  table.add(name, {kText, kText}, kText, trim<Left, Right>);
  table.refuse(name, {kBytea, kBytea});
}

void add_shared(FunctionTable& table, TypeId type) {
  table.add("||", {type, type}, type).evaluator = concatenate;
  table.add("length", {type}, kInt4, length);
  table.add("overlay", {type, type, kInt4}, type, overlay);
  table.add("overlay", {type, type, kInt4, kInt4}, type, overlay);
  table.add("position", {type, type}, kInt4, position);
  for (const std::string_view name : {"substr", "substring"}) {
    table.add(name, {type, kInt4}, type, substring);
    table.add(name, {type, kInt4, kInt4}, type, substring);
  }
}

}  // namespace

std::size_t find_in(std::string_view text, std::string_view part) {
  if (part.empty()) return 0;
  const void* found = text.empty() ? nullptr : memmem(text.data(), text.size(), part.data(), part.size());
  return found == nullptr ? kAbsent : static_cast<std::size_t>(static_cast<const char*>(found) - text.data());
}

std::string_view in_lower_case(const Call& call, std::size_t argument) {
  return in_case<to_lower, lower_of>(call, call.text(argument));
}

void add_string_functions(FunctionTable& table) {
  add_shared(table, kText);
  add_shared(table, kBytea);
  table.add("||", {kText, kAnyAsText}, kText);
  table.add("||", {kAnyAsText, kText}, kText);
  table.refuse("substring", {kText, kText, kText});
  table.refuse("length", {kBytea, kName});

  table.add("length", {kBpchar}, kInt4, length);
  for (const TypeId type : {kText, kBpchar}) {
    table.add("char_length", {type}, kInt4, length);
    table.add("character_length", {type}, kInt4, length);
  }
  for (const TypeId type : {kText, kBpchar, kBytea}) {
    table.add("octet_length", {type}, kInt4,
              [](const Call& c) { return Value::integer(std::ssize(c.text(0))); });
  }
  table.add("strpos", {kText, kText}, kInt4, position);
  table.add("starts_with", {kText, kText}, kBool,
            [](const Call& c) { return Value::boolean(c.text(0).starts_with(c.text(1))); });
  table.add("left", {kText, kInt4}, kText, [](const Call& c) {
    return Value::bytes(
        prefix_of(c, c.text(0), c.integer(1) + (c.integer(1) < 0 ? length_of(c, c.text(0)) : 0)));
  });
  table.add("right", {kText, kInt4}, kText, [](const Call& c) {
    return Value::bytes(after(c, c.text(0), (c.integer(1) < 0 ? 0 : length_of(c, c.text(0))) - c.integer(1)));
  });
  table.add("repeat", {kText, kInt4}, kText, repeat);
  table.add("lower", {kText}, kText, lower).reading_case();
  table.add("upper", {kText}, kText, upper).reading_case();
  table.add("initcap", {kText}, kText, initcap).reading_case();
  add_trim<true, true>(table, "btrim");
  add_trim<true, false>(table, "ltrim");
  add_trim<false, true>(table, "rtrim");
  table.add("lpad", {kText, kInt4}, kText, pad<true>);
  table.add("lpad", {kText, kInt4, kText}, kText, pad<true>);
  table.add("rpad", {kText, kInt4}, kText, pad<false>);
  table.add("rpad", {kText, kInt4, kText}, kText, pad<false>);
  table.add("replace", {kText, kText, kText}, kText, replace);
  table.add("split_part", {kText, kText, kInt4}, kText, split_part);
  table.add("concat", {kAnyType}, kText, join_arguments<false>).stable().taking_nulls().repeating_last();
  table.add("concat_ws", {kText, kAnyType}, kText, join_arguments<true>)
      .stable()
      .taking_nulls()
      .repeating_last();
  table.add("pg_name_byte", {kName, kInt4}, kChar, [](const Call& c) {  // For name[i].
    if (c.integer(1) < 0 || std::cmp_greater(c.integer(1), kMaxNameBytes)) return Value();
    const auto at = static_cast<std::size_t>(c.integer(1));
    return Value::integer(at < c.text(0).size() ? static_cast<std::uint8_t>(c.text(0)[at]) : 0);
  });
}

}  // namespace tideline::sql
