#include "node/archiving/second_watch.h"

#include "node/config/repo_settings.h"
#include "repo/archive/archive_index.h"

namespace tideline {
namespace {

// So long has the first repository to get the log from the nodes.
constexpr int kIntervalsOfPatience = 3;

// The log as it was at the last look.
struct Earlier {
  History history;
  Lsn start;
  Lsn saved;
};

Result<> look(Storage& storage, repo::Repository& second, const Earlier& log, const std::stop_token& stop) {
  // Members catch up only from the first.
  const Lsn wanted = std::min(log.saved, storage.needed_by_members());
  const Lsn from = std::max({storage.released(), storage.in_second(), log.start});
  if (from >= wanted) return {};
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(second, log.history, stop));
  storage.note_in_second(log.history, std::min(wanted, TRY(archive.reach(from, wanted))));
  return {};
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
