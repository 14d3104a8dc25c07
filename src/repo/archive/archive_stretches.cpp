#include "repo/archive/archive_stretches.h"

#include "runtime/task_local.h"

namespace tideline::repo {

Result<BulkReplay::Stretch> find_stretch(Repository& repository, ArchiveIndex& archive, Lsn from, Lsn limit,
                                         const std::stop_token& stop) {
  std::optional<Chunk> found = TRY(archive.covering(from));
  if (!found && from < TRY(archive.end()))
    return fail(ErrorCode::kNotFound, "the archive lacks the log at {}", from);
  if (!found) return fail(ErrorCode::kCorrupt, "the log ends at {}, short of the target {}", from, limit);
  const Lsn end = std::min(found->usable_end, limit);
  const auto load = [&repository, &history = archive.history(), chunk = *std::move(found), from, end,
                     stop]() -> Result<ByteView> {
    auto& [records, scratch] = task_local<ObjectBuffers>();
    TRY(load_chunk(repository, chunk, history, records, scratch, stop));
    for (const Lsn position : {from, end}) {
      const ByteView before = records.view().substr(0, position.bytes_since(chunk.start));
      if (position != chunk.usable_end && whole_prefix(before) != before.size())
        return fail(ErrorCode::kInvalid, "no record begins at {}", position);
    }
    return records.view().substr(from.bytes_since(chunk.start), end.bytes_since(from));
  };
  return BulkReplay::Stretch{end, load};
}

}  // namespace tideline::repo
