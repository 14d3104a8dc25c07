// Restore gathers facts, makes a printable plan, and only then writes.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "log/control.h"
#include "repo/restore/log_search.h"

namespace tideline::repo {

// At most one of the first four; none means the archive's end. The first three are inclusive.
struct RestoreTarget {
  std::optional<Lsn> lsn;
  std::optional<WallTime> time;
  std::optional<std::string> name;
  std::optional<Lsn> before_commit;  // By its position.
  std::string backup;                // Empty: the newest that can reach the target.
  TimelineChoice timeline;
};

// Whether a restore point may have this name.
[[nodiscard]] Result<> check_restore_point_name(std::string_view name);

struct RestorePlan {
  std::vector<BackupInfo> backups;  // A full one, then its incrementals. Empty: replay from position 0.
  History history;                  // Up to the target.
  History archive_history;          // The one that the log is read under.
  Lsn replay_start;
  Lsn target;  // A record boundary.
  std::optional<ArchivedCommit> last_commit;
  std::uint64_t page_bytes = 0;
  std::vector<std::string> warnings;
  // A used folder may hold old pages that look right, as when it came from a backup that is not exact.
  bool doubts_used_folder = false;
  bool later_log_expired = false;  // So the target is short of the archive's end, though none was given.

  [[nodiscard]] Lsn needs_from() const {
    return backups.empty() ? Lsn() : backups.front().start.value_or(Lsn());
  }
};

// A quick plan looks for lost objects only as far as a few seconds allow.
enum class Planning : bool { kThorough, kQuick };

// Changes nothing. Refuses a gap in the log and a target that cannot be reached.
[[nodiscard]] Result<RestorePlan> plan_restore(Repository& repository, const RestoreTarget& target,
                                               const std::stop_token& stop,
                                               Planning planning = Planning::kThorough);

// Enough for a few threads, each with an object and a zone.
inline constexpr std::uint64_t kLeastRestoreMemory = 256 * kMiB;

struct RestoreOptions {
  std::uint64_t cache_bytes = kGiB;
  std::size_t threads = 0;                // 0 suits the machine.
  std::uint64_t noting_bytes = 2 * kGiB;  // Of pages, between resume points.
  Urgency urgency = Urgency::kBulk;       // Leaves room for the commits of a node on the same disk.
  bool reuse = false;                     // Take over a folder that holds another state of the shard.
  bool accept_data_loss = false;          // Even if the archive lacks some of that.
  // From the shard's record: that timeline's primary has stopped, and acknowledged nothing past there.
  Timeline stopped_timeline;
  Lsn stopped_at;
};

// In bytes, of pages and log together.
struct Progress {
  std::atomic<std::uint64_t> total = 0;
  std::atomic<std::uint64_t> done = 0;
  std::atomic<std::uint64_t> kept = 0;    // Of the backup's pages, which the folder had already.
  std::atomic<bool> unprotected = false;  // It could not write its lease, so expiry does not know of it.
};

[[nodiscard]] bool is_unfinished_restore(const ControlState& state);

// Whether restore() would take this folder.
[[nodiscard]] Result<> check_restore_folder(const Path& data_dir, const RestoreOptions& options);

// Makes `data_dir` a data folder without a shard id, whose log is empty and begins at the target, for
// the first primary of a new shard. Unless it is reused, it must be absent, empty, or left by a restore that
// did not finish, which this carries on. Until the last step its condition is `unusable`.
[[nodiscard]] Result<> restore(const std::shared_ptr<Repository>& from, const RestorePlan& plan,
                               const Path& data_dir, const RestoreOptions& options, Progress& progress,
                               const std::stop_token& stop);
// The same for the folder of a running node, which stays a member of its shard. No page of it is kept.
[[nodiscard]] Result<> restore_member(const std::shared_ptr<Repository>& from, const RestorePlan& plan,
                                      Control& control, const RestoreOptions& options, Progress& progress,
                                      const std::stop_token& stop);

}  // namespace tideline::repo
