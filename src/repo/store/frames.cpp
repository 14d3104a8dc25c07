#include "repo/store/frames.h"

#include <algorithm>

#include "base/checksum.h"

namespace tideline::repo {

FrameDirectory::Span FrameDirectory::holding(ByteRange contents) const {
  const auto first = std::ranges::upper_bound(content_starts, contents.offset) - 1;
  const auto end = std::ranges::lower_bound(content_starts, contents.end());
  return {static_cast<std::size_t>(first - content_starts.begin()),
          static_cast<std::size_t>(end - content_starts.begin())};
}

FrameSeal::FrameSeal(ByteView master_key, ByteView object) : object_crc_(crc32c(object)) {
  if (!master_key.empty()) cipher_.emplace(derive_key(master_key, object));
}

std::uint32_t FrameSeal::checksum(std::uint32_t place, ByteView body) const {
  return crc32c(body, crc32c(bytes_of(place), object_crc_));
}

char* FrameSeal::close(std::uint32_t place, ByteView body, char* out) {
  if (cipher_) {
    store(out + body.size(), cipher_->encrypt(place, {}, body, out, Pace::kFlatOut));
  } else {
    if (body.data() != out) store_raw(out, body);
    store(out + body.size(), checksum(place, body));
  }
  return out + body.size() + extra_bytes();
}

bool FrameSeal::open(std::uint32_t place, ByteView sealed, char* out) {
  if (sealed.size() < extra_bytes()) return false;
  const ByteView body = sealed.substr(0, sealed.size() - extra_bytes());
  const char* proof = &sealed[body.size()];
  if (cipher_) return cipher_->decrypt(place, {}, body, out, load<Tag>(proof));
  if (body.data() != out) store_raw(out, body);
  return load<std::uint32_t>(proof) == checksum(place, body);
}

}  // namespace tideline::repo
