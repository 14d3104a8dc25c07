#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

#include "sql/engine.h"

namespace tideline::sql {
namespace {

constexpr int kIterations = 4096;
using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string base64(std::span<const unsigned char> bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), bytes.data(),
                  static_cast<int>(bytes.size()));
  return text;
}

Digest hmac(const Digest& key, std::string_view text) {
  Digest digest{};
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr));
  return digest;
}

}  // namespace

std::string make_verifier(std::string_view password) {
  std::array<unsigned char, 16> salt{};
  CHECK(RAND_bytes(salt.data(), static_cast<int>(salt.size())) == 1);
  Digest salted{};
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), salt.data(),
                          static_cast<int>(salt.size()), kIterations, EVP_sha256(),
                          static_cast<int>(salted.size()), salted.data()) == 1);
  const Digest client_key = hmac(salted, "Client Key");
  Digest stored_key{};
  SHA256(client_key.data(), client_key.size(), stored_key.data());
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", kIterations, base64(salt), base64(stored_key),
                     base64(hmac(salted, "Server Key")));
}

}  // namespace tideline::sql
