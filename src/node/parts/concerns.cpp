#include "node/parts/concerns.h"

#include <ranges>

#include "node/config/units.h"
#include "node/parts/settings_keeper.h"
#include "node/parts/status.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

using enum Concern::Kind;

constexpr Duration kDay = 24h;
constexpr Duration kCertificateWarning = 30 * kDay;
constexpr Duration kUnscheduledVerificationLasts = 31 * kDay;
constexpr Duration kFirstVerificationWithin = 3 * kDay;

// Scheduled work may miss one turn, and takes time itself.
Duration patience_for(Duration interval) { return interval * 2 + 1h; }

std::string age_of(WallTime then, WallTime time) {
  return format_duration(std::chrono::floor<std::chrono::minutes>(time - then));
}

void add_backup_concern(std::vector<Concern>& concerns, const repo::Overview& overview, const Config& config,
                        WallTime time) {
  if (!config.backup_at || overview.backups.empty()) return;
  std::string failure;
  WallTime since = time;
  for (const repo::BackupInfo& backup : std::views::reverse(overview.backups)) {
    since = backup.ended_at.value_or(backup.started_at);
    if (backup.restorable_on(overview.history)) break;
    if (failure.empty()) failure = backup.failure;
  }
  if (time - since < patience_for(config.backup_interval)) return;
  concerns.push_back(
      {kBackupOverdue, fmt::format("No backup has completed for {}{}{}. See: tideline backup list",
                                   age_of(since, time), failure.empty() ? "" : ": ", failure)});
}

void add_verification_concern(std::vector<Concern>& concerns, const repo::Inspection& repository,
                              const Config& config, WallTime time) {
  const Duration lasts =
      config.verify_interval > 0s ? patience_for(config.verify_interval) : kUnscheduledVerificationLasts;
  const auto& last = repository.verification;
  const auto is_old = [&](const repo::BackupInfo& backup) {
    return backup.state == repo::BackupState::kComplete &&
           time - backup.started_at > std::min(kFirstVerificationWithin, lasts);
  };
  if (!repository.findings.empty()) {
    const repo::Finding& finding = repository.findings.back();
    concerns.push_back(
        {kVerificationFailed,
         fmt::format("A verification failed at \"{}\". See: tideline backup report {}. Mend that, "
                     "and repeat that check with: tideline backup verify",
                     finding.check.describe(), finding.report)});
  } else if (last && !last->passed) {
    concerns.push_back(
        {kVerificationFailed, fmt::format("The last verification failed; see {} in the repository. Mend "
                                          "that, and run: tideline backup verify",
                                          last->key)});
  } else if (last ? time - last->time > lasts : std::ranges::any_of(repository.overview.backups, is_old)) {
    concerns.push_back(
        {kVerificationOld, fmt::format("The backups have not been verified{}. Run: tideline backup verify",
                                       last ? " for " + age_of(last->time, time) : "")});
  }
}

std::string weakness_of_copies(const ShardRecord& record) {
  const std::string& primary = record.primary;
  if (record.members.size() == 1) {
    return fmt::format("Only {} holds the data, and no node can take over. Add one with: tideline node add",
                       primary);
  }
  if (record.sync_set.empty())
    return fmt::format("Writes are saved on {} alone, until another node serves.", primary);
  const auto beside_primary = [&](const std::string& name) { return !may_be_sync(record, primary, name); };
  if (const auto near = std::ranges::find_if(record.sync_set, beside_primary);
      near != record.sync_set.end() && !record.is_barred(*near)) {
    return fmt::format("Writes are saved in the zone of {} alone, until a node in another zone serves.",
                       primary);
  }
  const auto has_zone = [](const Member& member) { return !member.zone.empty(); };
  const auto zoneless = std::ranges::find_if_not(record.members, has_zone);
  if (zoneless == record.members.end() || std::ranges::none_of(record.members, has_zone)) return "";
  return fmt::format(
      "{0} has no zone, so writes may be saved in one zone while it leads. Give it one with: "
      "tideline node replace {0}",
      zoneless->name);
}

void add_subscription_concerns(std::vector<Concern>& concerns, const NodeStatus& status) {
  for (const sql::SubscriptionActivity& subscription : status.subscriptions) {
    if (!subscription.error) continue;
    concerns.push_back(
        {kSubscriptionStopped,
         fmt::format("Subscription {} has stopped: {}. See TidelineSubscriptionStopped in the runbooks.",
                     subscription.name, subscription.error->message)});
  }
}

void add_slot_concerns(std::vector<Concern>& concerns, const NodeStatus& status, const Config& config) {
  for (const sql::ReplicationSlot& slot : status.slots) {
    if (slot.lost()) {
      concerns.push_back(
          {kSlotLost,
           fmt::format("Replication slot {} is lost, since {}. Drop it, and have its consumer copy anew.",
                       slot.name, slot.why_lost())});
    } else if (const std::uint64_t held = status.saved.bytes_since(slot.restart);
               held > config.slot_log_limit / 4) {
      concerns.push_back(
          {kSlotBehind, fmt::format("Replication slot {} needs {} of log, and is lost at {}. See "
                                    "TidelineSlotBehind in the runbooks.",
                                    slot.name, format_size(held), format_size(config.slot_log_limit))});
    }
  }
}

}  // namespace

std::vector<Concern> concerns_about(const repo::Inspection& repository, const Config& config, WallTime time) {
  std::vector<Concern> concerns;
  const repo::Overview& overview = repository.overview;
  if (overview.archive_end > Lsn() && repository.losses.empty() && repository.restorable().empty()) {
    concerns.push_back(
        {kNothingRestorable,
         "The repository can restore nothing until it has a backup. Run: tideline backup create"});
  }
  if (overview.conflict) {
    concerns.push_back(
        {kRepositoryConflict, fmt::format("Restores and expiry are refused, since {}.", *overview.conflict)});
  }
  add_backup_concern(concerns, overview, config, time);
  add_verification_concern(concerns, repository, config, time);
  return concerns;
}

std::vector<Concern> concerns_about(const NodeStatus& status, const Config& config, WallTime time) {
  std::vector<Concern> concerns;
  if (status.repository && !status.read_only) concerns = concerns_about(*status.repository, config, time);
  const auto schedule = [](const Config& of) {
    return std::tuple(of.backup_interval, of.backup_full_every, of.backup_keep, of.backup_max_rate);
  };
  if (!config.backup_at && schedule(config) != schedule(Config())) {
    concerns.push_back({kBackupsUnscheduled,
                        "Backups have settings, but none is taken without backup_at. Run: tideline settings "
                        "set backup_at=HH:MM"});
  }
  if (status.lacks_second_repo) {
    concerns.push_back(
        {kBackupsUnscheduled,
         fmt::format("{} has no second_repo, so the shard's second repository gets nothing while it leads. "
                     "Put those settings in its file, and restart it; or release that repository's pin.",
                     status.name)});
  }
  if (status.state == NodeState::kPrimary && status.record && !status.read_only) {
    if (std::string weakness = weakness_of_copies(*status.record); !weakness.empty())
      concerns.push_back({kSingleCopy, std::move(weakness)});
  }
  if (!status.safeguard_error.empty() && status.archive_error.empty()) {
    concerns.push_back(
        {kRepositoryUnguarded, fmt::format("Every node keeps its archived log, and it piles up, since {} "
                                           "fails at {}. Mend that, or run: tideline switchover",
                                           status.name, status.safeguard_error)});
  }
  if (!status.unusable_file.empty()) {
    concerns.push_back(
        {kFilesUnusable,
         fmt::format("{} may fail when it next restarts or leads: {}. Give the folder to the service's user.",
                     status.name, status.unusable_file)});
  }
  const auto first =
      std::ranges::min_element(status.certificate_ends, {}, [](const auto& each) { return each.second; });
  if (first != status.certificate_ends.end() && first->second - time < kCertificateWarning) {
    concerns.push_back(
        {kCertificateEnding,
         fmt::format("The {} of {} is good only until {}. See: tideline certificates renew --help",
                     first->first, status.name, format_time(first->second).substr(0, 10))});
  }
  if (!status.page_trouble.empty()) {
    concerns.push_back(
        {kPagesDiffer, fmt::format("On the disk of {}, {}. See TidelinePagesDiffer in the runbooks.",
                                   status.name, status.page_trouble)});
  }
  add_slot_concerns(concerns, status, config);
  add_subscription_concerns(concerns, status);
  if (status.sessions >= config.max_connections) {
    concerns.push_back(
        {kConnectionsFull,
         fmt::format(
             "{} turns clients away, since it has its max_connections of {}. See: tideline sessions list",
             status.name, config.max_connections)});
  }
  return concerns;
}

std::optional<Concern> concern_about(const SettingsView& settings, const std::string& node) {
  std::string differences;
  for (const auto& [key, value] : overruled(settings.shard, settings.file)) {
    differences += fmt::format("{}{} = \"{}\", but the shard has \"{}\"", differences.empty() ? "" : "; ",
                               key, value, settings.shard.values.at(key));
  }
  if (differences.empty()) return std::nullopt;
  return Concern{kBackupsUnscheduled,
                 fmt::format("The file of {} says {}. Make the files agree, or choose with `set` or `reset`; "
                             "see: tideline settings show",
                             node, differences)};
}

}  // namespace tideline
