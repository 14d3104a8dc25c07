#include "repo/archive/named_end.h"

#include <ranges>

#include "repo/archive/chunk.h"

namespace tideline::repo {
namespace {

// Zero if it has no chunk.
Result<Lsn> end_of(Store& store, const StreamName& stream, const std::stop_token& stop) {
  const Listing batches = TRY(store.list(stream.folder(), stop));
  Lsn end;
  for (const std::string& batch : std::views::reverse(batches.folders)) {
    for (const auto& object : TRY(store.list(stream.folder() + '/' + batch, stop)).objects) {
      const std::optional<ChunkName> chunk = ChunkName::parse(object.name);
      // One past an unfinished upload does not count.
      if (chunk && (end == Lsn() || chunk->start <= std::max(end, chunk->confirmed))) end = chunk->end;
    }
    if (end != Lsn()) break;
  }
  return end;
}

}  // namespace

Result<NamedEnd> named_end(Store& store, const std::stop_token& stop) {
  const Listing streams = TRY(store.list(kLogFolder, stop));
  NamedEnd found;
  for (const std::string& name : std::views::reverse(streams.folders)) {
    const std::optional<StreamName> stream = StreamName::parse(name);
    if (!stream) continue;
    if (found.position != Lsn() && stream->timeline != found.timeline) break;
    if (const Lsn end = TRY(end_of(store, *stream, stop)); end > found.position)
      found = {stream->timeline, end};
  }
  return found;
}

}  // namespace tideline::repo
