#include "node/archiving/second_watch.h"

#include "node/config/repo_settings.h"
#include "repo/archive/archive_index.h"

namespace tideline {
namespace {

// So long has the first repository to get the log from the nodes.
constexpr int kIntervalsOfPatience = 3;
constexpr std::size_t kChunksAtOnce = 12;  // It must keep up with a shard at its peak.

// The log as it was at the last look.
struct Earlier {
  History history;
  Lsn start;
  Lsn saved;
};

// Gives how far it got. A name does not show that the log's only other copy is sound.
Result<Lsn> read_back(repo::Repository& second, repo::ArchiveIndex& archive, Lsn from, Lsn until,
                      const std::stop_token& stop) {
  std::vector<repo::Chunk> chunks;
  while (from < until && chunks.size() < kChunksAtOnce) {
    const auto chunk = TRY(archive.covering(from));
    if (!chunk) break;
    from = chunks.emplace_back(*chunk).usable_end;
  }
  TRY(parallel_for("second-read", chunks.size(), chunks.size(), [&](std::size_t index) {
    repo::ObjectBuffers buffers;
    return repo::load_chunk(second, chunks[index], archive.history(), buffers.contents, buffers.scratch,
                            stop);
  }));
  return std::min(from, until);
}

Result<> look(Storage& storage, repo::Repository& second, const Earlier& log, const std::stop_token& stop) {
  // Members catch up only from the first.
  const Lsn wanted = std::min(log.saved, storage.needed_by_members());
  Lsn from = std::max({storage.released(), storage.in_second(), log.start});
  if (from >= wanted) return {};
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(second, log.history, stop));
  while (true) {
    const Lsn reached = TRY(read_back(second, archive, from, wanted, stop));
    if (std::exchange(from, reached) == reached) return {};
    storage.note_in_second(log.history, reached);
  }
}

}  // namespace

Task start_second_watch(Storage& storage, Links& links) {
  if (links.config.repo.empty() || links.config.second_repo.empty()) return {};
  return start_task("second-watch", [&](const std::stop_token& stop) {
    for (Earlier earlier; sleep_for(kIntervalsOfPatience * upkeep_interval(links.config), stop);) {
      if (!links.joined) continue;
      (void)look(storage, *links.repo.second(), earlier, stop);  // The primary reports an outage.
      const auto log = storage.borrow_log();
      earlier = log ? Earlier{log->history(), log->start(), log->saved().get()} : Earlier();
    }
  });
}

}  // namespace tideline
