// Files with holes: stretches that read as zeros and take no disk space.
#pragma once

#include "runtime/file.h"

namespace tideline {

// False where the file system cannot. Like a write, it is durable after the next sync, and a crash may tear
// it.
[[nodiscard]] Result<bool> punch_hole(const File& file, std::uint64_t offset, std::uint64_t length);
// The disk space that the file takes. Zero if that cannot be told.
[[nodiscard]] std::uint64_t occupied_bytes(const File& file);

}  // namespace tideline
