#include "repo/restore/end_witnesses.h"

#include <algorithm>

namespace tideline::repo {
namespace {

std::unexpected<Error> lost(Lsn end, const std::string& witness) {
  return fail(ErrorCode::kCorrupt, "the newest log is missing from the repository: it ends at {}, but {}",
              end, witness);
}

std::unexpected<Error> lost(Lsn end, const Pulse& pulse) {
  return lost(end, fmt::format("the primary of timeline {} had archived up to {}", name_of(pulse.timeline()),
                               pulse.archived));
}

std::unexpected<Error> lost(Lsn end, const BackupInfo& backup) {
  return lost(end, fmt::format("backup {} was complete at {} on timeline {}", backup.id, backup.end,
                               name_of(backup.timeline)));
}

}  // namespace

Result<EndWitnesses> EndWitnesses::read(Repository& repository, const std::stop_token& stop) {
  EndWitnesses witnesses{TRY(list_backups(repository, stop))};
  LastPulses last = TRY(read_last_pulses(repository, stop));
  witnesses.pulses = std::move(last.intact);
  witnesses.damaged_pulses = std::move(last.damaged);
  return witnesses;
}

Result<> EndWitnesses::confirm_end(const ArchiveIndex& archive, Lsn end) const {
  for (const Pulse& pulse : pulses) {
    if (pulse.admitted && std::min(pulse.archived, pulse.history.fork_from(archive.history())) > end)
      return lost(end, pulse);
  }
  for (const BackupInfo& backup : backups) {
    if (backup.restorable_on(archive.history()) && backup.end > end) return lost(end, backup);
  }
  return {};
}

Result<> EndWitnesses::confirm_newest(const ArchiveIndex& archive, Lsn end) const {
  // One that is no newer than some stream was passed over for a reason, such as a claim.
  const auto has_vanished = [&](Timeline timeline) {
    return timeline > archive.history().newest() &&
           (archive.streams().empty() || timeline > archive.streams().front().name.timeline) &&
           std::ranges::count(archive.claim().dismissed, timeline) == 0;
  };
  for (const Pulse& pulse : pulses) {
    if (pulse.admitted && has_vanished(pulse.timeline()) &&
        pulse.archived > std::min(end, pulse.history.entries().back().start))
      return lost(end, pulse);
  }
  for (const BackupInfo& backup : backups) {
    if (backup.state == BackupState::kComplete && has_vanished(backup.timeline)) return lost(end, backup);
  }
  return confirm_end(archive, end);
}

Result<> EndWitnesses::confirm_intact(const ArchiveIndex& archive, Lsn end, bool or_newer) const {
  const History& history = archive.history();
  for (const Timeline timeline : damaged_pulses) {
    const bool matters = descends(history, timeline)
                             ? timeline == history.newest() || end < history.entries().back().start
                             : or_newer && timeline > history.newest() &&
                                   std::ranges::count(archive.claim().dismissed, timeline) == 0;
    if (!matters) continue;
    return fail(ErrorCode::kCorrupt,
                "the last pulse of timeline {} is damaged, so nothing shows that the log ended at {}",
                name_of(timeline), end);
  }
  return {};
}

}  // namespace tideline::repo
