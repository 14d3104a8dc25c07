// Operators and functions of bit and varbit.
#include <algorithm>
#include <functional>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// `is_set` is asked about each place, from the left.
Value make_bits(const Call& call, std::int64_t size, const auto& is_set) {
  char* digits = call.allocate(static_cast<std::size_t>(size));
  for (std::int64_t i = 0; i < size; ++i) digits[i] = is_set(i) ? '1' : '0';
  return Value::bytes({digits, static_cast<std::size_t>(size)});
}

// False outside the string.
bool bit_at(std::string_view digits, std::int64_t place) {
  return place >= 0 && place < std::ssize(digits) && digits[static_cast<std::size_t>(place)] == '1';
}

std::int64_t length_of(const Call& call) { return std::ssize(call.text(0)); }

template <class Operation>
Value combine(const Call& call) {
  if (call.text(0).size() != call.text(1).size())
    throw SqlError("22026", "cannot combine bit strings of different sizes");
  return make_bits(call, length_of(call), [&](std::int64_t i) {
    return Operation()(bit_at(call.text(0), i), bit_at(call.text(1), i));
  });
}

Value invert(const Call& call) {
  return make_bits(call, length_of(call), [&](std::int64_t i) { return !bit_at(call.text(0), i); });
}

template <int Sign>
Value shift(const Call& call) {
  return make_bits(call, length_of(call),
                   [&](std::int64_t i) { return bit_at(call.text(0), i + Sign * call.integer(1)); });
}

std::int64_t checked_place(const Call& call) {
  if (call.integer(1) >= 0 && call.integer(1) < length_of(call)) return call.integer(1);
  throw SqlError("2202E", "bit index {} out of valid range (0..{})", call.integer(1), length_of(call) - 1);
}

Value set_bit(const Call& call) {
  const std::int64_t place = checked_place(call);
  if (call.integer(2) != 0 && call.integer(2) != 1)
    throw SqlError(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
  return make_bits(call, length_of(call), [&](std::int64_t i) {
    return i == place ? call.integer(2) == 1 : bit_at(call.text(0), i);
  });
}

Value substring(const Call& call) {
  const bool has_length = call.args.size() == 3;
  if (has_length && call.integer(2) < 0)
    throw SqlError(sqlstate::kSubstringError, "negative substring length not allowed");
  const auto within = [&](std::int64_t place) {
    return static_cast<std::size_t>(std::clamp<std::int64_t>(place, 0, length_of(call)));
  };
  const std::int64_t start = call.integer(1) - 1;
  return Value::bytes(call.text(0)
                          .substr(0, within(has_length ? start + call.integer(2) : length_of(call)))
                          .substr(within(start)));
}

// Its last bits, with the sign repeated before them.
Value from_integer(const Call& call) {
  const std::int64_t size = std::max<std::int64_t>(call.integer(1), 1);
  return make_bits(call, size, [&](std::int64_t i) {
    return ((call.integer(0) >> std::min<std::int64_t>(size - 1 - i, 63)) & 1) != 0;
  });
}

}  // namespace

void add_bit_functions(FunctionTable& table) {
  table.refuse("overlay", {kBit, kBit, kInt4});
  table.refuse("overlay", {kBit, kBit, kInt4, kInt4});
  table.add("&", {kBit, kBit}, kBit, combine<std::logical_and<>>);
  table.add("|", {kBit, kBit}, kBit, combine<std::logical_or<>>);
  table.add("#", {kBit, kBit}, kBit, combine<std::not_equal_to<>>);
  table.add("~", {kBit}, kBit, invert);
  table.add("<<", {kBit, kInt4}, kBit, shift<1>);
  table.add(">>", {kBit, kInt4}, kBit, shift<-1>);
  table.add("||", {kVarbit, kVarbit}, kVarbit,
            [](const Call& c) { return c.keep(std::string(c.text(0)).append(c.text(1))); });
  for (const std::string_view name : {"length", "bit_length"})
    table.add(name, {kBit}, kInt4, [](const Call& c) { return Value::integer(length_of(c)); });
  table.add("octet_length", {kBit}, kInt4,
            [](const Call& c) { return Value::integer((length_of(c) + 7) / 8); });
  table.add("bit_count", {kBit}, kInt8,
            [](const Call& c) { return Value::integer(std::ranges::count(c.text(0), '1')); });
  table.add("get_bit", {kBit, kInt4}, kInt4,
            [](const Call& c) { return Value::boolean(bit_at(c.text(0), checked_place(c))); });
  table.add("set_bit", {kBit, kInt4, kInt4}, kBit, set_bit);
  table.add("substring", {kBit, kInt4}, kBit, substring);
  table.add("substring", {kBit, kInt4, kInt4}, kBit, substring);
  table.add("position", {kBit, kBit}, kInt4, [](const Call& c) {
    return Value::integer(c.text(0).empty() ? 0
                                            : static_cast<std::int64_t>(find_in(c.text(0), c.text(1)) + 1));
  });
  for (const TypeId type : {kInt4, kInt8}) table.add("bit", {type, kInt4}, kBit, from_integer);
}

}  // namespace tideline::sql
