#pragma once

#include "cli/shard_link.h"
#include "repo/backup/backup.h"

namespace tideline::cli {

// How long a backup may go without getting further, across all the nodes that it tries. Begin anew at
// progress.
class BackupPatience {
 public:
  [[nodiscard]] Instant deadline_after_interruption(Instant time, bool repository_away);
  [[nodiscard]] bool in_outage() const { return outage_until_ && !stuck_until_; }

 private:
  std::optional<Instant> stuck_until_;
  std::optional<Instant> outage_until_;
};

// Has a node take the backup, with a progress line, and has another carry it on if that one is lost.
// `from` names the first node; empty means the one that disturbs commits least. Succeeds only once the backup
// is complete.
// Gives BackupProgress::entry.
[[nodiscard]] Result<std::string> drive_backup(const ShardLink& link, repo::BackupRequest request,
                                               const std::vector<std::string>& from);

// Ends the running backup `id`, or all if that is empty, and gives their ids.
[[nodiscard]] Result<Names> cancel_backups(const ShardLink& link, const std::string& id);

}  // namespace tideline::cli
