#include "repo/archive/refill.h"

#include <algorithm>
#include <ranges>

#include "repo/archive/archive_index.h"
#include "repo/archive/landmarks.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kStreamsWithMendedHistories = 64;

}  // namespace

Result<> put_histories_back(Repository& repository, const ArchiveIndex& archive,
                            const std::stop_token& stop) {
  for (const ArchiveIndex::Stream& stream :
       archive.streams() | std::views::take(kStreamsWithMendedHistories)) {
    const History history = history_of(stream.name.timeline, archive.history());
    if (history.entries().empty()) continue;
    const auto found = repository.get(stream.name.history_key(), stop);
    if (found || (found.error().code != ErrorCode::kNotFound && found.error().code != ErrorCode::kCorrupt))
      continue;
    // Expiry may just have taken the whole stream.
    if (history != archive.history() && TRY(repository.list(stream.name.folder(), stop)).folders.empty())
      continue;
    TRY(repository.connect_to_write(stop));
    if (found.error().code == ErrorCode::kCorrupt) TRY(repository.remove(stream.name.history_key(), stop));
    TRY(repository.put(stream.name.history_key(), history.encode(), stop));
  }
  return {};
}

Result<std::vector<Gap>> lost_between(ArchiveIndex& archive, Lsn from, Lsn to) {
  Lsn first = Lsn::max();
  for (const ArchiveIndex::Stream& stream : archive.streams()) first = std::min(first, stream.name.first);
  std::vector<Gap> gaps = TRY(archive.gaps(std::max(from, first), to));
  if (gaps.empty()) return gaps;
  const Lsn expired = TRY(archive.expired_before());
  std::erase_if(gaps, [&](const Gap& gap) { return gap.to <= expired; });
  return gaps;
}

Result<std::uint64_t> refill_archive(Repository& repository, Log& log, Lsn from, Lsn archived,
                                     const ArchiveOptions& options, const std::stop_token& stop) {
  const Lsn to = std::min({archived, log.saved().get(), log.flushed().get()});
  const History history = log.history();
  ArchiveIndex archive = TRY(ArchiveIndex::open(repository, history, stop));
  TRY(put_histories_back(repository, archive, stop));
  std::vector<Gap> gaps = TRY(lost_between(archive, std::max(from, log.start()), to));
  if (gaps.empty()) return 0;

  Retention::Hold hold = log.retention().hold_all("a gap in the archive");
  hold.move_to(gaps.front().from);
  std::erase_if(gaps, [&](const Gap& gap) { return gap.to <= hold.position(); });
  if (gaps.empty()) return 0;
  gaps.front().from = std::max(gaps.front().from, hold.position());

  const History written = history_before(history, gaps.back().to);
  const StreamName stream{written.newest(), gaps.front().from, StreamName::new_nonce()};
  TRY(repository.connect_to_write(stop));
  TRY(repository.put(stream.history_key(), written.encode(), stop));
  Blob records;
  Blob scratch;
  Lsn batch;
  std::uint64_t chunks = 0;
  std::uint64_t bytes = 0;
  for (const Gap& gap : gaps) {
    LandmarkFinder finder(written, TRY(archive.time_before(gap.from)));
    for (Lsn next = gap.from; next < gap.to; next = next + records.size()) {
      TRY(read_chunk(log, next, gap.to, options, records));
      if (chunks++ % options.chunks_in_batch == 0) batch = next;
      for (const std::string& key : finder.keys_for(records.view(), next)) TRY(repository.put(key, {}, stop));
      const std::string name = ChunkName::describe(records.view(), next, next, options).to_string();
      TRY(repository.put(stream.batch_folder(batch) + '/' + name, records.view(), scratch, stop));
      bytes += records.size();
      hold.move_to(next);
    }
  }
  TRY(repository.put(stream.end_key(gaps.back().to), {}, stop));
  return bytes;
}

Result<> check_writable(Repository& repository, const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  Blob identity;
  TRY(repository.store().get(kIdentityKey, identity, stop));
  const Result<> stored = repository.store().put(kIdentityKey, identity, stop);
  return !stored && stored.error().code == ErrorCode::kExists ? Result<>() : stored;
}

}  // namespace tideline::repo
