#include "repo/archive/chunk_finder.h"

#include "repo/archive/archive_index.h"

namespace tideline::repo {

Result<Chunk> ChunkFinder::covering(Lsn position, const std::stop_token& stop) {
  constexpr std::size_t kMostKnown = 100'000;
  MutexLock lock(mutex_);
  if (const auto found = known_.upper_bound(position);
      found != known_.end() && found->second.start <= position)
    return found->second;
  lock.unlock();
  ArchiveIndex archive = TRY(ArchiveIndex::open(repository_, history_, stop));
  std::optional<Chunk> chunk = TRY(archive.covering(position));
  if (!chunk) return fail(ErrorCode::kNotFound, "the archive lacks the log at {}", position);
  lock.lock();
  if (known_.size() > kMostKnown) known_.clear();
  for (const Chunk& other : archive.listed_beside(*chunk)) known_.insert_or_assign(other.usable_end, other);
  return *std::move(chunk);
}

Result<> ChunkFinder::heed(Result<> read) {
  if (!read && is_about_contents(read.error())) {
    const MutexLock lock(mutex_);
    known_.clear();
  }
  return read;
}

}  // namespace tideline::repo
