#include "node/archiving/second_lead.h"

#include "base/logging.h"
#include "node/archiving/presence.h"
#include "node/config/repo_settings.h"
#include "repo/archive/claim.h"
#include "repo/restore/pin.h"
#include "repo/restore/reader_lease.h"
#include "repo/upkeep/mirror.h"

namespace tideline {
namespace {

constexpr Duration kLongestDrain = 1s;
constexpr Duration kSlowestRetry = 1min;
constexpr Duration kGapBetweenSettingsLooks = 1min;
constexpr int kQuietFailures = 3;  // Expiry gives way to a restore or a copy that is just starting.

}  // namespace

SecondLead::SecondLead(Storage& storage, Links& links, LogSender& sender, const ArchiveDuty& first,
                       Service& service, Retention retention)
    : links_(links),
      history_(storage.log().history()),
      retention_(std::move(retention)),
      duty_(first, WhichRepo::kSecond),
      presence_(links.repo.second(), pulsing_primary(storage, links, sender, duty_, service)),
      task_(start_task("second-repo", [this](const std::stop_token& stop) { run(stop); })) {}

void SecondLead::stand_in_for(const repo::Presence& first, std::unique_ptr<repo::BackupRunner> runner,
                              std::function<repo::ScheduleOptions()> schedule) {
  const auto while_first_is_away = [&first, schedule = std::move(schedule)] {
    const repo::ScheduleOptions options = schedule();
    return first.failure(std::min(options.every, repo::kOutagePatience)) ? options : repo::ScheduleOptions();
  };
  const auto keep_all = [](const std::stop_token&) { return std::optional<repo::Keep>(); };  // See expire().
  first_ = &first;
  runner_ = std::move(runner);
  scheduler_ = repo::Scheduler::start(links_.repo.second(), *runner_,
                                      {while_first_is_away, keep_all, links_.repo.repository()});
}

Result<> SecondLead::start_backup(const repo::BackupRequest& request) const {
  if (first_->failure(std::min(links_.settings.current().backup_interval, repo::kOutagePatience) / 2))
    return runner_->start(request);
  return fail(ErrorCode::kConflict, "the first repository has not been away for long");
}

void SecondLead::drain(Instant deadline, const std::stop_token& stop) {
  const repo::ArchiveStatus archive = duty_.status();
  if (archive.failure || archive.delay > links_.config.archive_interval + kLongestDrain) return;
  (void)duty_.drain(std::min(deadline, now() + kLongestDrain), stop);
}

SecondRepoStatus SecondLead::status() const {
  const repo::ArchiveStatus archive = duty_.status();
  const CopyReport copies = duty_.copies();
  SecondRepoStatus status{.url = links_.config.second_repo,
                          .archiver = duty_.holder(),
                          .archived = archive.archived,
                          .delay = archive.delay};
  if (copies.lacking != CopyReport::kUnknown) status.backups_lacking = copies.lacking;
  if (status.backups_lacking > 0U) status.backup_delay = wall_now() - copies.lacking_since;
  const SecondInspection::Report inspected = inspection_.report();
  if (status.backups_lacking) *status.backups_lacking += inspected.broken_backups;
  const std::optional<Error> pulse_failure = presence_.failure();
  const MutexLock lock(mutex_);
  for (const std::string& error :
       {archive.failure ? founding_failure_ : "", archive.failure ? archive.failure->message : "",
        pulse_failure ? pulse_failure->message : "", copies.failure, upkeep_failure_, inspected.problem}) {
    if (status.error.empty()) status.error = error;
  }
  return status;
}

void SecondLead::run(const std::stop_token& stop) {
  const Duration interval = upkeep_interval(links_.config);
  for (Backoff pause(20ms, interval);;) {
    const Result<> found =
        repo::found_second(*links_.repo.repository(), *links_.repo.second(), history_, stop);
    {
      const MutexLock lock(mutex_);
      founding_failure_ = found ? "" : found.error().message;
    }
    if (found) break;
    if (!sleep_for(pause.next(), stop)) return;
  }
  Backoff retry(interval, kSlowestRetry);
  for (int failures = 0; sleep_for(failures == 0 ? interval : retry.next(), stop);) {
    Result<> outcome = pass_on_settings(stop);
    if (outcome) outcome = expire(stop);
    failures = outcome ? 0 : failures + 1;
    if (outcome) retry.reset();
    const bool lasts = !outcome && (failures > kQuietFailures || outcome.error().code == ErrorCode::kDenied);
    const MutexLock lock(mutex_);
    upkeep_failure_ = lasts ? outcome.error().message : "";
  }
}

Result<> SecondLead::pass_on_settings(const std::stop_token& stop) {
  StoredSettings settings = links_.settings.view().shard;
  const std::uint64_t version = settings.version;
  if (version == 0 || (version == settings_version_ && now() < settings_seen_at_ + kGapBetweenSettingsLooks))
    return {};
  repo::Repository& second = *links_.repo.second();
  const StoredSettings stored = TRY(repo::load_settings_to_mend(second, stop));
  if (stored.values != settings.values || stored.files != settings.files) {
    TRY(second.connect_to_write(stop));
    TRY(repo::require_admitted(second, history_, stop));
    settings.version = std::max(version, stored.version + 1);
    TRY(repo::store_settings(second, settings, stop));
  }
  settings_version_ = version;
  settings_seen_at_ = now();
  return {};
}

// After each backup that arrives, and each move of the pin.
Result<> SecondLead::expire(const std::stop_token& stop) {
  if (!links_.settings.current().backup_at) return {};
  repo::Repository& second = *links_.repo.second();
  std::vector<std::string> names = TRY(repo::list_backup_ids(second, stop));
  for (const repo::Pin& pin : TRY(repo::named_pins(second, stop))) names.push_back(pin.name());
  if (TRY(repo::is_being_read(second, stop))) names.emplace_back();
  if (names == expired_with_) return {};
  const auto outcome = [&]() -> Result<> {
    const std::optional<repo::Keep> keep = TRY(retention_(stop));
    if (!keep) return {};
    // Only the first repository shows that all nodes have moved, and so may be a copy.
    TRY(repo::sole_pulse(*links_.repo.repository(), stop));
    const repo::Expiry expiry = TRY(repo::expire(second, *keep, false, stop));
    for (const repo::BackupInfo& backup : expiry.removed) std::erase(names, backup.id);
    if (expiry.still_full) return fail(ErrorCode::kDiskFull, "it is full, even afterwards");
    if (expiry.bytes_removed > 0) {
      report_info("backup.expired", "expired {} backups, and the log before {}, in {}", expiry.removed.size(),
                  expiry.log_kept_from, second.url());
    }
    return {};
  }();
  if (!outcome && repo::lacks_right(outcome.error())) {
    return fail(
        ErrorCode::kDenied,
        "expiry: {}. If its key may not delete, set second_backup_keep and second_log_keep to 0 and 0s",
        outcome.error().message);
  }
  if (!outcome) return fail(outcome.error().context("expiry"));
  expired_with_ = std::move(names);
  return {};
}

}  // namespace tideline
