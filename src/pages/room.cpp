#include "pages/room.h"

#include "log/tightest_disk.h"
#include "pages/parts.h"
#include "runtime/fault.h"

namespace tideline {

Result<std::uint64_t> bytes_to_place(PageFiles& files, std::span<const PageId> pages) {
  std::uint64_t bytes = 0;
  for (const PageId page : pages) {
    if (files.may_lack_place(page, TRY(files.version_of(page)))) bytes += kPageBytes;
  }
  return bytes;
}

Result<PagesToPlace> pages_to_place(PageCache& cache, Lsn since) {
  PagesToPlace all;
  const std::vector<PageRange> ranges = TRY(cache.source().changed_since(since));
  for (const PageRange& range : ranges) {
    all.count += range.count;
    for (PageId page = range.first; page < range.first + range.count; page = page + 1)
      all.new_bytes += TRY(bytes_to_place(*cache.parts().files, {&page, 1}));
  }
  return all;
}

std::uint64_t bytes_absent_from(PageCache& cache) {
  const AbsentPages* const absent = cache.parts().files->absent();
  return absent != nullptr ? std::max<std::uint64_t>(absent->count(), 1) * kPageBytes : 0;
}

Result<> require_room(const Path& folder, std::uint64_t bytes) {
  ReservedDisk disk = with_reserve(TRY(disk_space(folder)), LogOptions().reserve_bytes);
  if (!fault_point("pages.disk_space")) disk.free_bytes = 0;
  // Below half the reserve, a standby takes no log.
  const std::uint64_t needed = bytes + disk.reserve_bytes / 2;
  if (bytes == 0 || disk.free_bytes >= needed) return {};
  return fail(ErrorCode::kDiskFull, "it takes {} MiB of free space on the disk of {}, which has {} MiB",
              needed / kMiB + 1, folder.string(), disk.free_bytes / kMiB);
}

}  // namespace tideline
