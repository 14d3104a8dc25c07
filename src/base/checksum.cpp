#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace tideline {

#ifdef __x86_64__
namespace {

// Most edits and records are this short, and the library spends longer setting up than this takes.
constexpr std::size_t kShortBytes = 128;

[[gnu::target("sse4.2")]] std::uint32_t short_crc(ByteView bytes, std::uint64_t state) {
  for (; bytes.size() >= 8; bytes.remove_prefix(8))
    state = _mm_crc32_u64(state, load<std::uint64_t>(bytes.data()));
  auto narrow = static_cast<std::uint32_t>(state);
  if (bytes.size() >= 4) {
    narrow = _mm_crc32_u32(narrow, load<std::uint32_t>(bytes.data()));
    bytes.remove_prefix(4);
  }
  for (const char byte : bytes) narrow = _mm_crc32_u8(narrow, static_cast<std::uint8_t>(byte));
  return narrow;
}

}  // namespace
#endif

std::uint32_t crc32c(ByteView bytes, std::uint32_t previous) {
  std::uint32_t state = ~previous;
#ifdef __x86_64__
  if (bytes.size() <= kShortBytes && __builtin_cpu_supports("sse4.2")) return ~short_crc(bytes, state);
#endif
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
  sealed.reserve(magic.size() + sizeof version + sizeof(std::uint64_t) + payload.size() +
                 sizeof(std::uint32_t));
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
  if (found_version < oldest_version || found_version > version) {
    return fail(ErrorCode::kUnsupported,
                "format version {} is unknown to this release, which reads version {}; upgrade Tideline",
                found_version, version);
  }
  return payload;
}

}  // namespace tideline
