#pragma once

#include <optional>
#include <string>
#include <vector>

#include "repo/backup/backup_list.h"

namespace tideline::repo {

struct Expiry {
  std::vector<BackupInfo> kept;
  std::vector<BackupInfo> removed;
  Lsn log_kept_from;
  std::vector<std::string> spared;  // Why more stays than was asked for.
  std::uint64_t log_objects_removed = 0;
  std::uint64_t bytes_removed = 0;
  bool still_full = false;  // So the log that went looks lost, until another run can note that it expired.
  bool versions_retained = false;  // The bucket keeps what was removed, so that freed no space yet.
};

struct Keep {
  // NOLINTNEXTLINE(google-explicit-constructor)
  Keep(std::size_t newest) : backups(newest) {}
  // Only scheduled backups count, and every moment of the last `span` stays restorable too.
  Keep(std::size_t scheduled, Duration span) : backups(scheduled), window(span) {}

  std::size_t backups;  // At least 1.
  std::optional<Duration> window;
  Duration grace{};        // For what an earlier timeline left; see grace.h.
  std::size_t months = 0;  // One backup of each stays too, and outlives the log; see long_keep.h.

  // Every moment of `span` stays restorable, and older backups outlive the log. The log of the last `backups`
  // stays in any case, so that a clock which is ahead cannot take it.
  struct Log {
    Duration span{};
    std::size_t backups = 1;
  };
  std::optional<Log> log;

  // The URL of the shard's other repository, if the caller knows; empty for none. A pin for any other then
  // holds everything, since nothing shows that what it has passed exists elsewhere.
  std::optional<std::string> other;
};

// Keeps the newest complete backups, the running ones, those that they build on, and all the log that any
// of these needs. It spares what readers and replicas need, and refuses while two shards use the repository.
// Safe beside backups, and safe to interrupt.
[[nodiscard]] Result<Expiry> expire(Repository& repository, Keep keep, bool dry_run,
                                    const std::stop_token& stop);

}  // namespace tideline::repo
