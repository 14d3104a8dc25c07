#include "sql/types/network.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Bits = NetworkAddress::Bits;

constexpr std::size_t kMaxTextBytes = 100;
// As the protocol numbers them.
constexpr char kFamilyOfIpv4 = 2;
constexpr char kFamilyOfIpv6 = 3;

Bits bits_in(ByteView bytes) {
  Bits bits = 0;
  for (const char byte : bytes) bits = bits << 8 | static_cast<std::uint8_t>(byte);
  return bits;
}

Bytes octets_of(const NetworkAddress& value) {
  Bytes octets;
  for (int shift = value.width - 8; shift >= 0; shift -= 8)
    octets += static_cast<char>(value.address >> shift);
  return octets;
}

std::optional<int> number_up_to(int most, std::string_view digits) {
  std::uint8_t number = 0;
  const auto [end, failure] = std::from_chars(digits.begin(), digits.end(), number);
  if (failure != std::errc() || end != digits.end() || number > most) return std::nullopt;
  return number;
}

// By the old classes of addresses, but at least as long as what was written.
int implied_mask_length(Bits first_octet, int written_bits) {
  if (first_octet >= 240) return 32;
  if (first_octet == 224 && written_bits == 8) return 4;
  if (first_octet >= 224 || first_octet < 128) return written_bits;
  return std::max(written_bits, first_octet >= 192 ? 24 : 16);
}

// Octets may be left off the end.
std::optional<NetworkAddress> parse_ipv4(TypeId type, std::string_view text, std::optional<int> mask_length) {
  Bits address = 0;
  int written = 0;
  for (const auto part : std::views::split(text, '.')) {
    const std::optional<int> octet = number_up_to(255, {part.begin(), part.end()});
    if (!octet || written == 32) return std::nullopt;
    written += 8;
    address |= static_cast<Bits>(*octet) << (32 - written);
  }
  if (written == 0 || (type == TypeId::kInet && mask_length.value_or(32) / 8 > written / 8))
    return std::nullopt;
  return NetworkAddress{address, 32, mask_length.value_or(implied_mask_length(address >> 24, written))};
}

std::optional<NetworkAddress> parse_address(TypeId type, std::string_view text) {
  if (text.size() > kMaxTextBytes) return std::nullopt;
  const int width = text.contains(':') ? 128 : 32;
  std::optional<int> mask_length;
  if (const std::size_t slash = text.find('/'); slash != std::string_view::npos) {
    mask_length = number_up_to(width, text.substr(slash + 1));
    if (!mask_length) return std::nullopt;
    text = text.substr(0, slash);
  }
  if (width == 32) return parse_ipv4(type, text, mask_length);
  std::array<char, 16> octets{};
  if (inet_pton(AF_INET6, std::string(text).c_str(), octets.data()) != 1) return std::nullopt;
  return NetworkAddress{bits_in({octets.data(), octets.size()}), width, mask_length.value_or(width)};
}

NetworkAddress checked(TypeId type, const NetworkAddress& value, SqlState state) {
  if (type == TypeId::kInet || (value.address & value.host_mask()) == 0) return value;
  throw SqlError(state, "invalid cidr value: \"{}\"", value.to_string(true))
      .with_detail("Value has bits set to right of mask.");
}

}  // namespace

NetworkAddress NetworkAddress::of(Value value) {
  const ByteView bytes = value.as_bytes();
  const ByteView half = bytes.substr(bytes.size() / 2);
  return {bits_in(half.substr(1)), static_cast<std::uint8_t>(bytes[0]), static_cast<std::uint8_t>(half[0])};
}

Value NetworkAddress::to_value(Arena& arena) const {
  return Value::bytes(arena.copy(static_cast<char>(width) + octets_of(network()) +
                                 static_cast<char>(mask_length) + octets_of(*this)));
}

std::string NetworkAddress::to_string(bool with_mask) const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(width == 32 ? AF_INET : AF_INET6, octets_of(*this).data(), text.data(), text.size());
  return with_mask ? fmt::format("{}/{}", text.data(), mask_length) : text.data();
}

NetworkAddress parse_network(TypeId type, std::string_view text) {
  const std::optional<NetworkAddress> value = parse_address(type, text);
  if (value) return checked(type, *value, sqlstate::kInvalidTextRepresentation);
  if (type == TypeId::kCidr && lowercase(text.substr(0, 2)) == "0x" && text.size() > 2 &&
      text.find_first_not_of("0123456789abcdefABCDEF/", 2) == std::string_view::npos)
    throw unsupported("a cidr in hexadecimal");
  throw invalid_input(info_of(type).name, text);
}

NetworkAddress parse_network_binary(TypeId type, BinaryReader& in) {
  const char family = in.get<char>();
  const int mask_length = in.get<std::uint8_t>();
  in.take(1);
  const std::size_t size = in.get<std::uint8_t>();
  const int width = 8 * static_cast<int>(size);
  if ((family != kFamilyOfIpv4 && family != kFamilyOfIpv6) || width != (family == kFamilyOfIpv4 ? 32 : 128) ||
      mask_length > width)
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid external \"{}\" value",
                   info_of(type).name);
  return checked(type, {bits_in(in.take(size)), width, mask_length}, sqlstate::kInvalidBinaryRepresentation);
}

void write_network(TypeId type, Value value, Bytes& out) {
  const NetworkAddress address = NetworkAddress::of(value);
  out += address.to_string(type == TypeId::kCidr || address.mask_length != address.width);
}

void write_network_binary(TypeId type, Value value, Bytes& out) {
  const NetworkAddress address = NetworkAddress::of(value);
  out.append({address.width == 32 ? kFamilyOfIpv4 : kFamilyOfIpv6, static_cast<char>(address.mask_length),
              static_cast<char>(type == TypeId::kCidr), static_cast<char>(address.width / 8)});
  out += octets_of(address);
}

}  // namespace tideline::sql
