#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/result.h"

namespace tideline {

// Standard CRC32C. Pass an earlier result as `previous` to continue it.
std::uint32_t crc32c(ByteView bytes, std::uint32_t previous = 0);

// The envelope of every small stored object: an 8-byte magic, a version, the payload and a checksum.
struct Format {
  std::string_view magic;  // Exactly 8 characters.
  std::uint32_t version;
  std::uint32_t oldest_version = version;  // That open() still takes.

  [[nodiscard]] Bytes seal(ByteView payload) const;
  // Gives a view into `sealed`, which may have padding after it. Fails with kCorrupt, or with
  // kUnsupported for another version.
  [[nodiscard]] Result<ByteView> open(ByteView sealed) const;
};

}  // namespace tideline
