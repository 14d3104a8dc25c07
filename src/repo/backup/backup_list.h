// What a repository holds, for people.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/history.h"
#include "repo/store/repository.h"

namespace tideline::repo {

inline constexpr const char* kScheduledSuffix = "-scheduled";

enum class BackupState : std::uint8_t { kRunning, kComplete, kFailed };
[[nodiscard]] std::string_view name_of(BackupState state);

struct BackupInfo {
  std::string id;
  BackupState state = BackupState::kFailed;
  std::string parent;        // Empty for a full backup.
  std::optional<Lsn> start;  // Where replay begins. Absent in a backup's first moments.
  std::uint64_t start_timeline = 0;
  Lsn end;            // The end mark, once it is complete: the earliest position that it restores to.
  Timeline timeline;  // Of the end mark, or else of the start.
  WallTime started_at;
  std::optional<WallTime> ended_at;
  std::uint64_t bytes = 0;       // As stored.
  std::uint64_t bytes_read = 0;  // Of pages, from the nodes.
  std::string failure;
  bool exact = true;                 // See Outcome::exact().
  bool damaged = false;              // An object that describes it is unreadable; it lists as failed.
  bool description_is_cold = false;  // That object is only in cold storage.
  // If it is only out of reach, as for lack of a right. Nothing is then proven about the backup.
  std::optional<Error> refusal;
  bool kept_by_hand = false;
  bool outlives_log = false;     // It is promised to restore only to its end mark.
  bool may_be_cold = false;      // So is every backup that builds on it.
  bool moved_away = false;       // Only its marks tell of it; see kept_marks.h.
  bool said_to_be_cold = false;  // By an operator. Nothing else tells a move from a loss.
  // When expiry passed it, a pin held the log of the timelines before this one; see pinned_log_end().
  std::uint64_t log_pinned_before = 0;

  [[nodiscard]] bool is_lost() const { return moved_away && !said_to_be_cold; }
  // kCorrupt if it is moved away. The cause is kColdStorage, unless it is lost.
  [[nodiscard]] Result<> require_in_place() const;
  [[nodiscard]] bool scheduled() const { return id.contains(kScheduledSuffix); }
  // Whether it is complete, and its end mark is part of that history.
  [[nodiscard]] bool restorable_on(const History& history) const {
    return state == BackupState::kComplete && history.timeline_until(end) == timeline;
  }
  [[nodiscard]] bool abandoned_by(const History& history) const {
    return state == BackupState::kComplete && !history.entries().empty() && !restorable_on(history);
  }
};

struct Outcome;
[[nodiscard]] BackupInfo info_of(std::string id, const Outcome& manifest);

// Oldest first: in log order within a history, and those that were given up before their successors.
[[nodiscard]] Result<std::vector<BackupInfo>> list_backups(Repository& repository,
                                                           const std::stop_token& stop);

// `backup` and those that it builds on, as far as they are listed, the full one last.
[[nodiscard]] std::vector<const BackupInfo*> listed_chain(const BackupInfo& backup,
                                                          const std::vector<BackupInfo>& backups);
// The log stands in for an incremental that is not exact, and for those built on it.
[[nodiscard]] Lsn replay_start_of(const BackupInfo& backup, const std::vector<BackupInfo>& backups);

// The first among `backup` and those that it builds on of which the list could learn nothing. Else null.
[[nodiscard]] const BackupInfo* unreadable_link(const BackupInfo& backup,
                                                const std::vector<BackupInfo>& backups);
// For those that must know about every backup: the first refusal.
[[nodiscard]] Result<> require_no_refusal(const std::vector<BackupInfo>& backups);

// Every id that has a folder, with those that expiry has removed only in part.
[[nodiscard]] Result<std::vector<std::string>> list_backup_ids(Repository& repository,
                                                               const std::stop_token& stop);

struct Overview {
  History history;  // The newest that was archived.
  Lsn archive_end;
  // The times that the archive spans; zero if unknown. The first only while it goes back to the beginning.
  WallTime first_time;
  WallTime last_time;
  bool from_beginning = false;  // It was begun with the shard, and expiry has left its first log.
  std::vector<BackupInfo> backups;
  std::optional<std::string> conflict;  // See conflict_among().
};
// It does not look for lost objects; an Inspector does.
[[nodiscard]] Result<Overview> overview(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
