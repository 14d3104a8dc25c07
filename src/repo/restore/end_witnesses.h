// A listing's last name does not prove that the archive ends there. Pulses and complete backups say how far
// it once reached, and on which timeline.
#pragma once

#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"
#include "repo/backup/backup_list.h"

namespace tideline::repo {

// Read them before the archive is opened, since it only grows.
struct EndWitnesses {
  std::vector<BackupInfo> backups;
  std::vector<Pulse> pulses;
  std::vector<Timeline> damaged_pulses;

  static Result<EndWitnesses> read(Repository& repository, const std::stop_token& stop);

  // All give kCorrupt, and name the witness.
  // That the repository has all that it ever had of the archive's own history, which now ends at `end`.
  [[nodiscard]] Result<> confirm_end(const ArchiveIndex& archive, Lsn end) const;
  // That too, and that it has lost no newer timeline. For the archive of the present history.
  [[nodiscard]] Result<> confirm_newest(const ArchiveIndex& archive, Lsn end) const;
  // That no damaged pulse could have told of more: of the archive's history, or with `or_newer` of a later
  // one.
  [[nodiscard]] Result<> confirm_intact(const ArchiveIndex& archive, Lsn end, bool or_newer) const;
};

}  // namespace tideline::repo
