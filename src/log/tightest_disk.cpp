#include "log/tightest_disk.h"

#include <algorithm>

#include "log/data_folder.h"

namespace tideline {

ReservedDisk with_reserve(DiskSpace disk, std::uint64_t most_reserve_bytes) {
  return {disk.free_bytes, std::min(most_reserve_bytes, disk.total_bytes / 8)};
}

Result<ReservedDisk> tightest_disk(const Path& data_dir, std::uint64_t most_reserve_bytes) {
  ReservedDisk tightest = with_reserve(TRY(disk_space(data_dir)), most_reserve_bytes);
  for (const char* folder : data_folder::kVolumes) {
    const Result<DiskSpace> found = disk_space(data_dir / folder);
    if (!found && found.error().code == ErrorCode::kNotFound) continue;
    const ReservedDisk disk = with_reserve(TRY(found), most_reserve_bytes);
    if (disk.free_bytes + tightest.reserve_bytes < tightest.free_bytes + disk.reserve_bytes) tightest = disk;
  }
  return tightest;
}

}  // namespace tideline
