// The digests and encodings that logins, peers, etcd and the repository share.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace tideline {

inline constexpr std::size_t kSha256Bytes = 32;

[[nodiscard]] Bytes sha256(ByteView message);
[[nodiscard]] Bytes hmac_sha256(ByteView key, ByteView message);
// Gives kSha256Bytes.
[[nodiscard]] Bytes pbkdf2_sha256(ByteView password, ByteView salt, std::uint32_t rounds);

// Its time does not depend on where they differ.
[[nodiscard]] bool same_secret(ByteView given, ByteView expected);

[[nodiscard]] std::string to_base64(ByteView bytes);
// Accepts only the one spelling that to_base64() gives, and not the empty text.
[[nodiscard]] std::optional<Bytes> from_base64(std::string_view text);

}  // namespace tideline
