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

using openssl::in;
using openssl::out;
using openssl::size_of;

}  // namespace

Bytes stretch_key(ByteView user_key, ByteView salt) { return pbkdf2_sha256(user_key, salt, kStretchRounds); }

Bytes derive_key(ByteView master_key, ByteView label) { return hmac_sha256(master_key, label); }

Cipher::Cipher(ByteView key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  CHECK(key.size() == kKeyBytes && context_);
  CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, in(key), nullptr, 1) == 1);
}

void Cipher::run(std::uint32_t nonce, ByteView associated, ByteView from, char* to, bool encrypting,
                 Pace pace) {
  const std::array<std::uint32_t, 3> whole_nonce{nonce};
  int length = 0;
  CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, in(bytes_of(whole_nonce)),
                          encrypting ? 1 : 0) == 1);
  if (!associated.empty())
    CHECK(EVP_CipherUpdate(context_.get(), nullptr, &length, in(associated), size_of(associated)) == 1);
  for (std::size_t at = 0; at < from.size(); at += kStepBytes, end_step(pace)) {
    const ByteView step = from.substr(at, kStepBytes);
    CHECK(EVP_CipherUpdate(context_.get(), out(ByteSpan(to + at, step.size())), &length, in(step),
                           size_of(step)) == 1);
  }
}

bool Cipher::finish() {
  unsigned char unused = 0;
  int length = 0;
  return EVP_CipherFinal_ex(context_.get(), &unused, &length) == 1;
}

Tag Cipher::encrypt(std::uint32_t nonce, ByteView associated, ByteView plain, char* to, Pace pace) {
  run(nonce, associated, plain, to, true, pace);
  Tag tag;
  CHECK(finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool Cipher::decrypt(std::uint32_t nonce, ByteView associated, ByteView encrypted, char* to, Tag tag) {
  run(nonce, associated, encrypted, to, false, Pace::kFlatOut);
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  return finish();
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
