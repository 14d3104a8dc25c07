#include "base/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/openssl.h"
#include "base/result.h"

namespace tideline {

using openssl::in;
using openssl::out;
using openssl::size_of;

Bytes sha256(ByteView message) {
  Bytes digest(kSha256Bytes, '\0');
  CHECK(EVP_Digest(message.data(), message.size(), out(digest), nullptr, EVP_sha256(), nullptr) == 1);
  return digest;
}

Bytes hmac_sha256(ByteView key, ByteView message) {
  Bytes digest(kSha256Bytes, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), size_of(key), in(message), message.size(), out(digest), nullptr) !=
        nullptr);
  return digest;
}

Bytes pbkdf2_sha256(ByteView password, ByteView salt, std::uint32_t rounds) {
  Bytes key(kSha256Bytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), size_of(password), in(salt), size_of(salt),
                          static_cast<int>(rounds), EVP_sha256(), size_of(key), out(key)) == 1);
  return key;
}

bool same_secret(ByteView given, ByteView expected) {
  return given.size() == expected.size() && CRYPTO_memcmp(given.data(), expected.data(), given.size()) == 0;
}

std::string to_base64(ByteView bytes) {
  std::string text(((bytes.size() + 2) / 3 * 4) + 1, '\0');
  text.resize(EVP_EncodeBlock(out(text), in(bytes), size_of(bytes)));
  return text;
}

std::optional<Bytes> from_base64(std::string_view text) {
  if (text.empty() || text.size() % 4 != 0) return std::nullopt;
  Bytes bytes(text.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(out(bytes), in(text), size_of(text)) < 0) return std::nullopt;
  bytes.resize(bytes.size() - std::ranges::count(text.substr(text.size() - 2), '='));
  if (to_base64(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace tideline
