#pragma once

#include "runtime/file.h"

namespace tideline {

struct ReservedDisk {
  std::uint64_t free_bytes;
  std::uint64_t reserve_bytes;  // Below this, writes are refused.
};

// The reserve is `most_reserve_bytes`, or an eighth of a small disk.
[[nodiscard]] ReservedDisk with_reserve(DiskSpace disk, std::uint64_t most_reserve_bytes);

// The log and the pages may each have a disk of their own. This is the one that is closest to its reserve.
[[nodiscard]] Result<ReservedDisk> tightest_disk(const Path& data_dir, std::uint64_t most_reserve_bytes);

}  // namespace tideline
