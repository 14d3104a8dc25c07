// Messages with tagged fields, in the wire format of Protocol Buffers, so that releases can add and drop
// fields.
//
// A type lists its fields once, and that list serves both directions:
//
//     template <>
//     constexpr auto kFields<Fence> = std::tuple{Field{1, &Fence::timeline}, Field{2, &Fence::claimant}};
//
// A field that equals its type's zero is not sent, and one that is missing reads as zero. A reader skips tags
// that it does not know, but refuses those from kFirstRequiredTag on. Never give an old tag a new meaning.
#pragma once

#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"

namespace tideline {

// For a field that changes what the rest of its message means, so that skipping it would be unsafe.
inline constexpr std::uint32_t kFirstRequiredTag = 1000;

template <class Message, class Value>
struct Field {
  std::uint32_t tag;
  Value Message::* member;
};
template <class Message, class Value>
Field(std::uint32_t, Value Message::*) -> Field<Message, Value>;

template <class Message>
constexpr std::nullptr_t kFields = nullptr;

template <class Key, class Value>
constexpr auto kFields<std::pair<Key, Value>> =
    std::tuple{Field{1, &std::pair<Key, Value>::first}, Field{2, &std::pair<Key, Value>::second}};

[[nodiscard]] inline Error malformed_message() {
  return {ErrorCode::kCorrupt, "a peer sent a malformed message"};
}

template <class Message>
[[nodiscard]] Bytes encode_fields(const Message& message);
// kCorrupt if the bytes are malformed, and kUnsupported for a required field of a later release.
template <class Message>
[[nodiscard]] Result<Message> decode_fields(ByteView bytes);

namespace field_coding {

template <class T>
concept Nested = !std::is_null_pointer_v<decltype(kFields<T>)>;
template <class T>
concept Number = std::is_unsigned_v<T> || std::is_enum_v<T>;
template <class T>
concept SelfCoded = requires(const T& value) { T::decode(value.encode()); };
// Such as a position or a time. Padding would carry stray memory.
template <class T>
concept Raw = std::has_unique_object_representations_v<T> || std::is_floating_point_v<T>;
template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <class T>
concept Repeated = !std::same_as<T, Bytes> && requires(T& all) { all.clear(); };

// A map's entries have a constant key, which a reader could not fill.
template <class T>
struct Entry {
  using Type = T::value_type;
};
template <class T>
  requires requires { typename T::mapped_type; }
struct Entry<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

template <class T>
void write(protozero::pbf_writer& out, std::uint32_t tag, const T& value) {
  if constexpr (Optional<T>) {
    if (value) write(out, tag, *value);
  } else if constexpr (Repeated<T>) {
    for (const auto& each : value) write<typename Entry<T>::Type>(out, tag, each);
  } else if constexpr (Number<T>) {
    out.add_uint64(tag, static_cast<std::uint64_t>(value));
  } else if constexpr (std::same_as<T, Bytes>) {
    out.add_bytes(tag, value);
  } else if constexpr (Nested<T>) {
    out.add_bytes(tag, encode_fields(value));
  } else if constexpr (SelfCoded<T>) {
    out.add_bytes(tag, value.encode());
  } else {
    static_assert(Raw<T>, "list this type's fields");
    out.add_bytes(tag, bytes_of(value).data(), sizeof value);
  }
}

template <class T>
Result<> read(protozero::pbf_reader& in, T& value) {
  if constexpr (Optional<T>) {
    return read(in, value.emplace());
  } else if constexpr (Repeated<T>) {
    typename Entry<T>::Type each{};
    TRY(read(in, each));
    value.insert(value.end(), std::move(each));
  } else if constexpr (Number<T>) {
    if (in.wire_type() != protozero::pbf_wire_type::varint) return fail(malformed_message());
    const std::uint64_t number = in.get_uint64();
    value = static_cast<T>(number);
    if (static_cast<std::uint64_t>(value) != number) return fail(malformed_message());
  } else {
    if (in.wire_type() != protozero::pbf_wire_type::length_delimited) return fail(malformed_message());
    const protozero::data_view view = in.get_view();
    const ByteView bytes(view.data(), view.size());
    if constexpr (std::same_as<T, Bytes>) {
      value = bytes;
    } else if constexpr (Nested<T>) {
      value = TRY(decode_fields<T>(bytes));
    } else if constexpr (SelfCoded<T>) {
      value = TRY(T::decode(bytes));
    } else {
      if (bytes.size() != sizeof value) return fail(malformed_message());
      value = load<T>(bytes.data());
    }
  }
  return {};
}

template <class Message>
constexpr bool has_rising_tags() {
  std::uint32_t last = 0;
  const auto rises = [&](std::uint32_t tag) { return std::exchange(last, tag) < tag; };
  return std::apply([&](const auto&... field) { return (rises(field.tag) && ...); }, kFields<Message>);
}

}  // namespace field_coding

template <class Message>
Bytes encode_fields(const Message& message) {
  static_assert(field_coding::has_rising_tags<Message>(), "list each tag once, in order");
  Bytes bytes;
  protozero::pbf_writer out(bytes);
  const auto write = [&]<class Value>(std::uint32_t tag, const Value& value) {
    if (!(value == Value{})) field_coding::write(out, tag, value);
  };
  std::apply([&](const auto&... field) { (write(field.tag, message.*field.member), ...); }, kFields<Message>);
  return bytes;
}

template <class Message>
Result<Message> decode_fields(ByteView bytes) {
  Message message{};
  // A member's own default must not stand in for a zero that was left out.
  std::apply([&](const auto&... field) { ((message.*field.member = {}), ...); }, kFields<Message>);
  try {
    for (protozero::pbf_reader in(bytes.data(), bytes.size()); in.next();) {
      const std::uint32_t tag = in.tag();
      Result<> outcome;
      const auto take = [&](const auto& field) {
        if (field.tag == tag) outcome = field_coding::read(in, message.*field.member);
        return field.tag == tag;
      };
      if (std::apply([&](const auto&... field) { return (take(field) || ...); }, kFields<Message>)) {
        TRY(std::move(outcome));
      } else if (tag >= kFirstRequiredTag) {
        return fail(ErrorCode::kUnsupported, "a peer's message needs a later release; upgrade this program");
      } else {
        in.skip();
      }
    }
  } catch (const protozero::exception&) {
    return fail(malformed_message());
  }
  return message;
}

}  // namespace tideline
