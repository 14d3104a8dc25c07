#pragma once

#include <atomic>
#include <mutex>

#include "repo/archive/pulse.h"
#include "repo/backup/backup.h"
#include "repo/backup/page_copy.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {

// One run of one backup, in the background:
//
//   lease -> plan -> pieces -> the log is archived through the end mark -> manifest
//
// Thread-safe. Destruction stops it promptly and writes nothing, so that another run can carry on.
class BackupJob {
 public:
  BackupJob(std::shared_ptr<Repository> repository, BackupSource source, const BackupOptions& options,
            BackupRequest request);

  [[nodiscard]] BackupProgress progress() const;
  [[nodiscard]] Result<BackupProgress> wait(const std::stop_token& stop) const;
  void cancel();

 private:
  using Phase = BackupProgress::Phase;

  void note_cause(ErrorCode code);
  void run(const std::stop_token& shutdown);
  [[nodiscard]] std::optional<std::string> refusal_of_a_copy(const std::vector<Pulse>& pulses) const;
  Result<Outcome> attempt();
  Result<BackupPlan> begin();
  Result<BackupPlan> make_plan();
  Result<Outcome> copy(const BackupPlan& plan);
  Result<> await_archive(const History& history, Lsn from, Lsn to);
  Result<> renew_lease(const std::stop_token& stop);
  void keep_lease(const std::stop_token& stop);
  void enter(Phase phase, std::string failure = {}, std::string entry = {});

  const std::shared_ptr<Repository> repository_;
  const std::shared_ptr<Repository> patient_;  // The same. Once the backup has begun, it waits out an outage.
  const BackupSource source_;
  const BackupOptions options_;
  const BackupRequest request_;
  const WallTime began_ = wall_now();
  WallTime::duration behind_primary_{};  // Zero unless it matters.
  std::stop_source ending_;              // On a shutdown, a cancel, or an outcome that someone else wrote.
  const std::stop_token stop_ = ending_.get_token();
  const BackupFolder folder_;
  std::vector<std::string> leases_;  // The keys of this run's; only the renewing thread uses it.
  std::atomic<bool> cancelled_ = false;
  CopyCounters counters_;

  mutable Mutex mutex_;
  mutable CondVar changed_;
  BackupProgress progress_;  // Guarded by mutex_.

  Task thread_;
};

}  // namespace tideline::repo
