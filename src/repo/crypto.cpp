#include "repo/crypto.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/openssl.h"
#include "base/result.h"

namespace tideline::repo {
namespace {

constexpr int kKeyBytes = 32;
constexpr int kStretchRounds = 100'000;

using Cipher = openssl::Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

const unsigned char* as_unsigned(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* as_writable(ByteSpan bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
int length_of(ByteView bytes) { return static_cast<int>(bytes.size()); }

Cipher run_cipher(ByteView key, ByteView associated, ByteSpan data, bool encrypting) {
  constexpr std::array<unsigned char, 12> kNonce{};
  Cipher cipher(EVP_CIPHER_CTX_new());
  int length = 0;
  CHECK(key.size() == kKeyBytes && cipher);
  CHECK(EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, as_unsigned(key), kNonce.data(),
                          encrypting ? 1 : 0) == 1);
  CHECK(EVP_CipherUpdate(cipher.get(), nullptr, &length, as_unsigned(associated), length_of(associated)) ==
        1);
  CHECK(EVP_CipherUpdate(cipher.get(), as_writable(data), &length, as_writable(data),
                         length_of(view_of(data))) == 1);
  return cipher;
}

bool finish(const Cipher& cipher) {
  unsigned char unused = 0;
  int length = 0;
  return EVP_CipherFinal_ex(cipher.get(), &unused, &length) == 1;
}

}  // namespace

Bytes stretch_key(ByteView user_key, ByteView salt) {
  Bytes key(kKeyBytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(user_key.data(), length_of(user_key), as_unsigned(salt), length_of(salt),
                          kStretchRounds, EVP_sha256(), kKeyBytes, as_writable(key)) == 1);
  return key;
}

Bytes derive_key(ByteView master_key, ByteView label) {
  Bytes key(kKeyBytes, '\0');
  CHECK(HMAC(EVP_sha256(), master_key.data(), length_of(master_key), as_unsigned(label), label.size(),
             as_writable(key), nullptr) != nullptr);
  return key;
}

Tag encrypt(ByteView one_time_key, ByteView associated, ByteSpan data) {
  const Cipher cipher = run_cipher(one_time_key, associated, data, true);
  Tag tag;
  CHECK(finish(cipher) &&
        EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool decrypt(ByteView one_time_key, ByteView associated, ByteSpan data, Tag tag) {
  const Cipher cipher = run_cipher(one_time_key, associated, data, false);
  CHECK(EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  return finish(cipher);
}

std::string sha256_hex(ByteView bytes) {
  std::array<unsigned char, 32> digest{};
  CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace tideline::repo
