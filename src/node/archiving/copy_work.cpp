#include "node/archiving/copy_work.h"

#include "base/logging.h"
#include "node/archiving/link_order.h"
#include "node/config/repo_settings.h"
#include "repo/upkeep/mirror.h"

namespace tideline {

CopyWork::CopyWork(Links& links, History history)
    : links_(links),
      history_(std::move(history)),
      task_(start_task("repo-mirror", [this](const std::stop_token& stop) { run(stop); })) {}

CopyReport CopyWork::report() const {
  const MutexLock lock(mutex_);
  CopyReport report = report_;
  if (report.lacking == 0 && now() > looked_at_ + 10s + 2 * upkeep_interval(links_.config))
    report.lacking = CopyReport::kUnknown;
  return report;
}

void CopyWork::run(const std::stop_token& stop) {
  repo::Mirror there(links_.repo.repository(), links_.repo.second(), history_);
  repo::Mirror back(links_.repo.second(), links_.repo.repository(), history_);
  const auto leftover = leftover_for_copies(*links_.others);
  const auto on_lacking = [this](std::size_t backups, WallTime since) {
    const MutexLock lock(mutex_);
    report_.lacking = backups;
    report_.lacking_since = since;
    looked_at_ = now();
  };
  for (bool failed_before = false; !stop.stop_requested(); sleep_for(upkeep_interval(links_.config), stop)) {
    const std::size_t months = links_.settings.current().for_second().backup_keep_monthly;
    Result<> outcome = there.catch_up({months, leftover, on_lacking}, stop);
    if (const MutexLock lock(mutex_); outcome) looked_at_ = now();
    if (Result<> returned = back.catch_up({.leftover = leftover}, stop); outcome)
      outcome = std::move(returned);
    // One failure may only be a meeting with expiry.
    const bool lasts = std::exchange(failed_before, !outcome) && !outcome && !stop.stop_requested();
    const MutexLock lock(mutex_);
    if (lasts && report_.failure.empty()) report_warning("backup.not_copied", "{}", outcome.error().message);
    report_.failure = lasts ? outcome.error().message : "";
  }
}

}  // namespace tideline
