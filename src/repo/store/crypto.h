// The few primitives that the repository needs of OpenSSL.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "repo/store/pace.h"

struct evp_cipher_ctx_st;

namespace tideline::repo {

using Tag = std::array<char, 16>;

// Slow on purpose, since a key may be a passphrase.
[[nodiscard]] Bytes stretch_key(ByteView user_key, ByteView salt);
[[nodiscard]] Bytes derive_key(ByteView master_key, ByteView label);

// AES-256-GCM. Use each nonce once with a key. The input may begin at `to`. For one thread.
class Cipher {
 public:
  explicit Cipher(ByteView key);

  [[nodiscard]] Tag encrypt(std::uint32_t nonce, ByteView associated, ByteView plain, char* to, Pace pace);
  [[nodiscard]] bool decrypt(std::uint32_t nonce, ByteView associated, ByteView encrypted, char* to, Tag tag);

 private:
  void run(std::uint32_t nonce, ByteView associated, ByteView from, char* to, bool encrypting, Pace pace);
  bool finish();

  std::shared_ptr<evp_cipher_ctx_st> context_;
};

[[nodiscard]] std::string sha256_hex(ByteView bytes);
// Only because S3 asks for it.
[[nodiscard]] Bytes md5(ByteView bytes);

}  // namespace tideline::repo
