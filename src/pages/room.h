// The disk space that copying pages into a node takes. A copy goes into the page's place, and a page that is
// logged, vacant, absent or past the end has none yet.
#pragma once

#include <span>

#include "base/ids.h"
#include "runtime/file.h"

namespace tideline {

class PageCache;
class PageFiles;

[[nodiscard]] Result<std::uint64_t> bytes_to_place(PageFiles& files, std::span<const PageId> pages);

struct PagesToPlace {
  std::uint64_t count = 0;
  std::uint64_t new_bytes = 0;
};
// For the pages that changed past `since`.
[[nodiscard]] Result<PagesToPlace> pages_to_place(PageCache& cache, Lsn since);

// What a restore on demand has yet to fetch. Zero only if the node is whole.
[[nodiscard]] std::uint64_t bytes_absent_from(PageCache& cache);

// kDiskFull unless the folder's disk can give so much, and still take log afterwards.
[[nodiscard]] Result<> require_room(const Path& folder, std::uint64_t bytes);

}  // namespace tideline
