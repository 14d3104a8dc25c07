// Operators and functions of inet and cidr.
#include "sql/types/network.h"

#include <algorithm>
#include <functional>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using Address = NetworkAddress;
using Bits = Address::Bits;

// Whether one network holds the other, and the lengths of their masks pass the test.
template <class Test>
Value nested(const Call& call) {
  Address left = Address::of(call[0]);
  Address right = Address::of(call[1]);
  if (left.width != right.width || !Test()(left.mask_length, right.mask_length)) return Value::boolean(false);
  left.mask_length = right.mask_length = std::min(left.mask_length, right.mask_length);
  return Value::boolean(left.network().address == right.network().address);
}

Value overlap(const Call& call) {
  return Value::boolean(nested<std::less<>>(call).is_true() || nested<std::greater_equal<>>(call).is_true());
}

std::pair<Address, Address> of_one_family(const Call& call) {
  const std::pair both(Address::of(call[0]), Address::of(call[1]));
  if (both.first.width == both.second.width) return both;
  throw SqlError(sqlstate::kInvalidParameterValue, "cannot combine inet values of different sizes");
}

template <class Operation>
Value combine(const Call& call) {
  const auto [left, right] = of_one_family(call);
  return Address{Operation()(left.address, right.address), left.width,
                 std::max(left.mask_length, right.mask_length)}
      .to_value(call.arena());
}

SqlError out_of_range() { return {sqlstate::kNumericOutOfRange, "result is out of range"}; }

// Moves the argument at `At` by the other.
template <std::size_t At, bool Backward>
Value shift(const Call& call) {
  Address moved = Address::of(call[At]);
  const std::int64_t by = call.integer(1 - At);
  const Bits distance = by < 0 ? -static_cast<Bits>(by) : static_cast<Bits>(by);
  const bool falls = (by < 0) != Backward;
  if (distance > (falls ? moved.address : moved.all_ones() - moved.address)) throw out_of_range();
  moved.address += falls ? -distance : distance;
  return moved.to_value(call.arena());
}

Value difference(const Call& call) {
  const auto [left, right] = of_one_family(call);
  const Bits wrapped = left.address - right.address;
  if ((left.address < right.address ? ~wrapped : wrapped) > INT64_MAX) throw out_of_range();
  return Value::integer(static_cast<std::int64_t>(wrapped));
}

Value set_mask_length(const Call& call) {
  Address value = Address::of(call[0]);
  const std::int64_t length = call.integer(1) == -1 ? value.width : call.integer(1);
  if (length < 0 || length > value.width)
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid mask length: {}", length);
  value.mask_length = static_cast<int>(length);
  return (call.result_type() == kCidr ? value.network() : value).to_value(call.arena());
}

Address inverse(Address of) { return {of.address ^ of.all_ones(), of.width, of.mask_length}; }
Address broadcast(Address of) { return {of.address | of.host_mask(), of.width, of.mask_length}; }
Address network(Address of) { return of.network(); }
Address host_mask(Address of) { return {of.host_mask(), of.width, of.width}; }
Address net_mask(Address of) { return inverse(host_mask(of)); }

template <Address (*Change)(Address)>
Value changed(const Call& call) {
  return Change(Address::of(call[0])).to_value(call.arena());
}

}  // namespace

void add_network_functions(FunctionTable& table) {
  table.add("<<", {kInet, kInet}, kBool, nested<std::greater<>>);
  table.add("<<=", {kInet, kInet}, kBool, nested<std::greater_equal<>>);
  table.add(">>", {kInet, kInet}, kBool, nested<std::less<>>);
  table.add(">>=", {kInet, kInet}, kBool, nested<std::less_equal<>>);
  table.add("&&", {kInet, kInet}, kBool, overlap);
  table.add("&", {kInet, kInet}, kInet, combine<std::bit_and<>>);
  table.add("|", {kInet, kInet}, kInet, combine<std::bit_or<>>);
  table.add("~", {kInet}, kInet, changed<inverse>);
  table.add("+", {kInet, kInt8}, kInet, shift<0, false>);
  table.add("+", {kInt8, kInet}, kInet, shift<1, false>);
  table.add("-", {kInet, kInt8}, kInet, shift<0, true>);
  table.add("-", {kInet, kInet}, kInt8, difference);
  table.add("broadcast", {kInet}, kInet, changed<broadcast>);
  table.add("network", {kInet}, kCidr, changed<network>);
  table.add("hostmask", {kInet}, kInet, changed<host_mask>);
  table.add("netmask", {kInet}, kInet, changed<net_mask>);
  for (const TypeId type : {kInet, kCidr}) table.add("set_masklen", {type, kInt4}, type, set_mask_length);
  table.add("host", {kInet}, kText, [](const Call& c) { return c.keep(Address::of(c[0]).to_string(false)); });
  table.add("masklen", {kInet}, kInt4,
            [](const Call& c) { return Value::integer(Address::of(c[0]).mask_length); });
  table.add("family", {kInet}, kInt4,
            [](const Call& c) { return Value::integer(Address::of(c[0]).width == 32 ? 4 : 6); });
  table.add("inet_same_family", {kInet, kInet}, kBool,
            [](const Call& c) { return Value::boolean(Address::of(c[0]).width == Address::of(c[1]).width); });
}

}  // namespace tideline::sql
