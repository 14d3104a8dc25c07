#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace tideline {

std::uint32_t crc32c(ByteView bytes, std::uint32_t previous) {
  std::uint32_t state = ~previous;
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), kGiB);
    // The library only reads its buffer.
    auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes.remove_prefix(size);
  }
  return ~state;
}

Bytes Format::seal(ByteView payload) const {
  CHECK(magic.size() == 8);
  Bytes sealed;
  Encoder out(sealed);
  out.put_raw(magic).put(version).put<std::uint64_t>(payload.size()).put_raw(payload);
  out.put(crc32c(sealed));
  return sealed;
}

Result<ByteView> Format::open(ByteView sealed) const {
  Decoder in(sealed);
  if (in.get_raw(magic.size()) != magic) return fail(ErrorCode::kCorrupt, "damaged: no {} header", magic);
  const auto found_version = in.get<std::uint32_t>();
  const ByteView payload = in.get_raw(in.get<std::uint64_t>());
  const ByteView covered = sealed.substr(0, sealed.size() - in.rest().size());
  const auto checksum = in.get<std::uint32_t>();
  if (!in.ok() || checksum != crc32c(covered)) return fail(ErrorCode::kCorrupt, "damaged: wrong checksum");
  if (found_version != version) {
    return fail(ErrorCode::kUnsupported,
                "format version {} is unknown to this release, which reads version {}; upgrade Tideline",
                found_version, version);
  }
  return payload;
}

}  // namespace tideline
