// Decodes what clients send. Pure functions of untrusted bytes; views point into the message.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/engine.h"

namespace tideline::pgwire {

using sql::Diagnostic;
using sql::Outcome;

[[nodiscard]] std::unexpected<Diagnostic> error(std::string_view sqlstate, std::string message,
                                                std::string hint = {});
[[nodiscard]] std::unexpected<Diagnostic> fatal(std::string_view sqlstate, std::string message,
                                                std::string hint = {});

// The protocol's big-endian fields. Past the end it yields zeros, and finish() fails.
class Fields {
 public:
  explicit Fields(ByteView body) : in_(body) {}

  template <std::integral T>
  T number() {
    return std::byteswap(in_.get<T>());
  }
  ByteView bytes(std::uint64_t size) { return in_.get_raw(size); }
  std::string_view text() {
    // The names of portals and statements are mostly empty.
    const ByteView rest = in_.rest();
    const std::string_view value = in_.get_raw(rest.starts_with('\0') ? 0 : rest.find('\0'));
    in_.get_raw(1);
    return value;
  }

  [[nodiscard]] bool ok() const { return in_.ok(); }
  [[nodiscard]] Outcome<> finish() const {
    if (in_.finished()) return {};
    return malformed();
  }

 private:
  [[nodiscard]] std::unexpected<Diagnostic> malformed() const;

  Decoder in_;
};

// What the first four bytes of an opening packet may hold.
inline constexpr std::uint32_t kProtocolVersion = 3U << 16;
inline constexpr std::uint32_t kCancelRequest = (1234U << 16) | 5678U;
inline constexpr std::uint32_t kTlsRequest = (1234U << 16) | 5679U;
inline constexpr std::uint32_t kGssRequest = (1234U << 16) | 5680U;
// These two are Tideline's own. See frames.h.
inline constexpr std::uint32_t kGatewayRequest = (1234U << 16) | 7700U;
inline constexpr std::uint32_t kGatewayPassRequest = (1234U << 16) | 7701U;

struct Startup {
  sql::Login login;
  bool newer_version = false;
  std::vector<std::string> unknown_extensions;  // The parameters named "_pq_.*".
};
[[nodiscard]] Outcome<Startup> decode_startup(ByteView packet);

// A connection reuses these two, so that decoding allocates nothing.
struct ParseRequest {
  std::string_view statement;
  std::string_view text;
  std::vector<std::uint32_t> parameter_types;

  [[nodiscard]] Outcome<> decode(ByteView body);
};

struct BindRequest {
  std::string_view portal;
  std::string_view statement;
  std::vector<sql::WireFormat> parameter_formats;
  std::vector<sql::BoundParameter> parameters;
  std::vector<sql::WireFormat> result_formats;

  [[nodiscard]] Outcome<> decode(ByteView body);
};

// What Describe and Close act on.
struct Target {
  bool is_portal = false;
  std::string_view name;
};
[[nodiscard]] Outcome<Target> decode_target(ByteView body);

}  // namespace tideline::pgwire
