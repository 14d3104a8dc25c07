// The few primitives that the repository needs of OpenSSL.
#pragma once

#include <array>
#include <string>

#include "base/bytes.h"
#include "repo/store/pace.h"

namespace tideline::repo {

using Tag = std::array<char, 16>;

// Slow on purpose, since a key may be a passphrase.
[[nodiscard]] Bytes stretch_key(ByteView user_key, ByteView salt);
[[nodiscard]] Bytes derive_key(ByteView master_key, ByteView label);

// AES-256-GCM in place, with a fixed nonce: use each key once.
[[nodiscard]] Tag encrypt(ByteView one_time_key, ByteView associated, ByteSpan data, Pace pace);
[[nodiscard]] bool decrypt(ByteView one_time_key, ByteView associated, ByteSpan data, Tag tag);

[[nodiscard]] std::string sha256_hex(ByteView bytes);
// Only because S3 asks for it.
[[nodiscard]] Bytes md5(ByteView bytes);

}  // namespace tideline::repo
