#include "repo/store/crypto.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "base/crypto.h"
#include "base/openssl.h"
#include "base/result.h"

namespace tideline::repo {
namespace {

constexpr int kKeyBytes = 32;
constexpr int kStretchRounds = 100'000;
constexpr std::size_t kStepBytes = 256 * kKiB;

using Cipher = openssl::Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

using openssl::in;
using openssl::out;
using openssl::size_of;

Cipher run_cipher(ByteView key, ByteView associated, ByteSpan data, bool encrypting, Pace pace) {
  constexpr std::array<unsigned char, 12> kNonce{};
  Cipher cipher(EVP_CIPHER_CTX_new());
  int length = 0;
  CHECK(key.size() == kKeyBytes && cipher);
  CHECK(EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, in(key), kNonce.data(),
                          encrypting ? 1 : 0) == 1);
  CHECK(EVP_CipherUpdate(cipher.get(), nullptr, &length, in(associated), size_of(associated)) == 1);
  for (std::size_t at = 0; at < data.size(); at += kStepBytes, end_step(pace)) {
    const ByteSpan step = data.subspan(at, std::min(kStepBytes, data.size() - at));
    CHECK(EVP_CipherUpdate(cipher.get(), out(step), &length, out(step), size_of(view_of(step))) == 1);
  }
  return cipher;
}

bool finish(const Cipher& cipher) {
  unsigned char unused = 0;
  int length = 0;
  return EVP_CipherFinal_ex(cipher.get(), &unused, &length) == 1;
}

}  // namespace

Bytes stretch_key(ByteView user_key, ByteView salt) { return pbkdf2_sha256(user_key, salt, kStretchRounds); }

Bytes derive_key(ByteView master_key, ByteView label) { return hmac_sha256(master_key, label); }

Tag encrypt(ByteView one_time_key, ByteView associated, ByteSpan data, Pace pace) {
  const Cipher cipher = run_cipher(one_time_key, associated, data, true, pace);
  Tag tag;
  CHECK(finish(cipher) &&
        EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool decrypt(ByteView one_time_key, ByteView associated, ByteSpan data, Tag tag) {
  const Cipher cipher = run_cipher(one_time_key, associated, data, false, Pace::kFlatOut);
  CHECK(EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  return finish(cipher);
}

Bytes md5(ByteView bytes) {
  Bytes digest(16, '\0');
  CHECK(EVP_Digest(bytes.data(), bytes.size(), out(digest), nullptr, EVP_md5(), nullptr) == 1);
  return digest;
}

std::string sha256_hex(ByteView bytes) {
  const Bytes digest = sha256(bytes);
  return fmt::format("{:02x}", fmt::join(in(digest), in(digest) + digest.size(), ""));
}

}  // namespace tideline::repo
