#pragma once

#include "node/archiving/archive_duty.h"
#include "node/archiving/second_inspection.h"
#include "node/parts/status.h"
#include "repo/archive/presence.h"
#include "repo/upkeep/scheduler.h"

namespace tideline {

class Service;

// What the primary does for the second repository: it begins it, has a standby fill it, leaves its pulse and
// the shard's settings there, and expires its backups. While the first is away, it also takes them.
// Thread-safe.
class SecondLead {
 public:
  using Retention = std::function<Result<std::optional<repo::Keep>>(const std::stop_token&)>;

  SecondLead(Storage& storage, Links& links, LogSender& sender, const ArchiveDuty& first, Service& service,
             Retention retention);

  // Once, from the thread that made it. `first` must outlive it.
  void stand_in_for(const repo::Presence& first, std::unique_ptr<repo::BackupRunner> runner,
                    std::function<repo::ScheduleOptions()> schedule);

  // For `backup create`, which would soon give up. kConflict until the first has been away for long.
  [[nodiscard]] Result<> start_backup(const repo::BackupRequest& request) const;
  [[nodiscard]] repo::BackupRunner& backups() const { return *runner_; }

  [[nodiscard]] ArchiveDuty& duty() { return duty_; }
  // As Archiver::drain(), but it waits only briefly, and not at all for a repository that is in trouble.
  void drain(Instant deadline, const std::stop_token& stop);
  [[nodiscard]] bool fenced() const { return presence_.fenced(); }
  [[nodiscard]] SecondRepoStatus status() const;

 private:
  void run(const std::stop_token& stop);
  Result<> pass_on_settings(const std::stop_token& stop);
  Result<> expire(const std::stop_token& stop);

  Links& links_;
  const History history_;
  const Retention retention_;
  std::uint64_t settings_version_ = 0;  // These three are the task's.
  Instant settings_seen_at_;
  std::vector<std::string> expired_with_;  // The backups that the last expiry left.

  mutable Mutex mutex_;
  std::string founding_failure_ GUARDED_BY(mutex_);
  std::string upkeep_failure_ GUARDED_BY(mutex_);

  ArchiveDuty duty_;
  repo::Presence presence_;
  SecondInspection inspection_{links_, history_};
  const repo::Presence* first_ = nullptr;
  std::unique_ptr<repo::BackupRunner> runner_;
  std::unique_ptr<repo::Scheduler> scheduler_;
  Task task_;
};

}  // namespace tideline
