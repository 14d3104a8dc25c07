#include "node/parts/backup_reads.h"

#include "log/data_folder.h"
#include "pages/room.h"

namespace tideline {

BackupReads::BackupReads(PageCache& cache, const Path& data_dir)
    : cache_(cache), pages_dir_(data_dir / data_folder::kPages) {}

Result<Lsn> BackupReads::read(std::span<const PageId> pages, ByteSpan into) {
  const std::uint64_t absent_bytes = bytes_absent_from(cache_);
  if (absent_bytes == 0) return cache_.source().read(pages, into);
  // Or the backup would take the room that the filler leaves for writes.
  if (const Result<> room = require_room(pages_dir_, absent_bytes); !room)
    return fail(ErrorCode::kUnavailable, "to fetch the other pages, {}", room.error().message);
  Result<Lsn> read = cache_.source().read(pages, into);
  if (!read && read.error().code == ErrorCode::kIo) read.error().code = ErrorCode::kUnavailable;
  return read;
}

}  // namespace tideline
