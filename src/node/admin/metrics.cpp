#include <limits>

#include "node/admin/metric_list.h"
#include "node/admin/routes.h"

namespace tideline::admin {
namespace {

void add_role(Metrics& metrics, const NodeStatus& status) {
  using enum NodeState;
  for (const NodeState state : {kPrimary, kStandby, kCatchingUp, kRewinding, kResyncing, kUnusable}) {
    metrics.add("state", "1 for the node's state.", status.state == state,
                Label{"state", std::string(name_of(state))});
  }
  metrics.add("version", "1, labelled with the program's version.", 1, Label{"version", TIDELINE_VERSION});
  metrics.add("timeline", "The newest timeline in the node's log.", status.history.newest().number);
  metrics.add("role_changes_total", "Changes of state since the process began.", status.role_changes);
  metrics.add("etcd_reachable", "1 while etcd answers.", status.etcd_error.empty());
  metrics.add("etcd_degraded", "1 while a member of etcd is away, or etcd has an alarm.",
              !status.etcd_troubles.empty());
  metrics.add("sessions", "Open SQL sessions.", status.sessions);
  metrics.add_histogram("commit_seconds", "From a commit's place in the log until it may be answered.",
                        status.commit_times);
  for (const Wait wait : kWaits) {
    metrics.add("waited_seconds_total", "What sessions have waited for inside the node, added up.",
                to_seconds(total_waited(wait)), Label{"for", std::string(name_of(wait))});
  }
  if (status.record)
    metrics.add("failover_paused", "1 while automatic failover is off.", status.record->paused);
  if (status.follow && status.record) {
    if (const std::optional<Duration> lag = status.follow->lag())
      metrics.add("follow_lag_seconds", "How far the node is behind the shard that it follows.",
                  to_seconds(*lag));
    metrics.add("follow_delay_seconds", "How far it is meant to be behind.",
                to_seconds(status.record->follow_delay));
    metrics.add("follow_stalled", "1 while it cannot go on replaying that shard's archive.",
                !status.follow->trouble.empty());
  }
  if (status.last_rejoin) {
    metrics.add("last_rejoin_seconds", "How long the node last took to serve again.",
                to_seconds(status.last_rejoin->took),
                Label{"method", std::string(name_of(status.last_rejoin->method))});
  }
  if (status.last_rejoin && status.last_rejoin->whole_after) {
    metrics.add("last_rejoin_whole_seconds", "How long it then took to need no other node's pages.",
                to_seconds(*status.last_rejoin->whole_after),
                Label{"method", std::string(name_of(status.last_rejoin->method))});
  }
}

void add_work(Metrics& metrics, const NodeStatus& status, const Holdups& holdups) {
  for (std::size_t cause = 0; cause < Holdups::kNames.size(); ++cause) {
    metrics.add("sessions_waiting", "Sessions whose commit is held up now.", holdups.sessions(cause),
                Label{"cause", std::string(Holdups::kNames.at(cause))});
  }
  metrics.add("oldest_transaction_seconds", "The age of the oldest open transaction.",
              to_seconds(holdups.oldest_transaction()));
  const auto& holder = holdups.holder();
  metrics.add("blocking_transaction_seconds", "The age of the oldest transaction that keeps others waiting.",
              to_seconds(holder ? holder->transaction_age.value_or(Duration()) : Duration()));
  metrics.add("rollbacks_total", "Writing transactions that failed or rolled back.", status.rollbacks);
  metrics.add("deadlocks_total", "Deadlocks that were broken.", status.deadlocks);
  metrics.add("cores", "The processors that the node may use.", cpu_count());
  const auto left = [](const WorkProgress& work) {
    return work.bytes_total - std::min(work.bytes_done, work.bytes_total);
  };
  std::uint64_t of_backups = 0;
  for (const auto& [id, work] : status.running_backups) of_backups += left(work);
  for (const auto& [work, bytes] :
       {std::pair{"backup", of_backups},
        {"repair", status.has_gap && !status.copy ? status.pages.absent_bytes
                                                  : left(status.copy.value_or(WorkProgress()))},
        {"restore", status.read_only || status.has_gap ? 0 : status.pages.absent_bytes}})
    metrics.add("copy_left_bytes", "What running work has yet to copy.", bytes, Label{"work", work});
}

void add_concerns(Metrics& metrics, const NodeStatus& status) {
  for (const std::string_view name : Concern::kNames) {
    metrics.add("concern", "1 while this would spoil a restore or a failover.",
                std::ranges::count(status.concerns, name, &Concern::name) > 0,
                Label{"kind", std::string(name)});
  }
  for (const auto& [setting, end] : status.certificate_ends) {
    metrics.add("certificate_end_timestamp_seconds", "When a loaded certificate stops being valid.",
                to_seconds(end.time_since_epoch()), Label{"setting", setting});
  }
  if (const auto& found = status.rehearsal) {
    metrics.add("rehearsal_passed", "1 if a standby could take over, or a primary could lose any standby.",
                found->weakness.empty(), Label{"as", found->as_primary ? "primary" : "standby"});
  }
  metrics.add("limping", "1 while the node is much slower than its peers.", status.vitals.limping());
  for (const Resource resource : kResources) {
    metrics.add("delay_seconds", "How long the node has lately waited for each resource.",
                to_seconds(status.vitals.delays.of(resource)),
                Label{"resource", std::string(name_of(resource))});
  }
  metrics.add("backups_scheduled", "1 if the node would take backups as primary.", status.schedules_backups);
  metrics.add("repository_usable", "1 unless this node's last look at the repository failed.",
              status.repository_error.empty());
}

void add_subscriptions(Metrics& metrics, const NodeStatus& status) {
  for (const sql::SubscriptionActivity& each : status.subscriptions) {
    const Label label{"subscription", each.name};
    metrics.add("subscription_streaming", "1 while the subscription applies its publisher's changes.",
                each.state() == "streaming", label);
    metrics.add("subscription_lag_seconds",
                "The age of the last commit that it applied, or 0 if no more has come.", to_seconds(each.lag),
                label);
  }
}

void add_second_repo(Metrics& metrics, const SecondRepoStatus& second) {
  metrics.add("second_repo_delay_seconds",
              "The age of the oldest saved log that the second repository lacks.", to_seconds(second.delay));
  metrics.add("second_repo_backup_delay_seconds", "The age of the oldest backup that it has yet to get.",
              to_seconds(second.backup_delay));
  metrics.add("second_repo_failing", "1 while archiving, copying or expiry fails there.",
              !second.error.empty());
}

void add_slots(Metrics& metrics, const NodeStatus& status) {
  for (const sql::ReplicationSlot& slot : status.slots) {
    if (slot.lost()) continue;
    const Label label{"slot", slot.name};
    metrics.add("slot_active", "1 while a session holds the replication slot.",
                static_cast<bool>(slot.holder), label);
    metrics.add("slot_lag_bytes", "Saved log that the slot's consumer has not confirmed.",
                status.saved.bytes_since(slot.confirmed), label);
    metrics.add("slot_held_bytes", "Log that the slot keeps in the archive.",
                status.saved.bytes_since(slot.restart), label);
  }
}

void add_storage(Metrics& metrics, const NodeStatus& status) {
  for (const auto& [name, position] : {std::pair{"flushed", status.flushed},
                                       {"saved", status.saved},
                                       {"replayed", status.replayed},
                                       {"archived", status.archived},
                                       {"redo", status.redo}}) {
    metrics.add("log_position_bytes", "Positions in the log.", position.offset(), Label{"mark", name});
  }
  metrics.add("log_bytes", "Log kept on disk.", status.log_bytes);
  std::map<std::string, std::uint64_t> held;
  for (const Retention::Need& need : status.log_needs) {
    held.emplace(need.owner, status.flushed.bytes_since(std::max(need.from, status.log_start)));
  }
  for (const auto& [holder, bytes] : held) {
    metrics.add("log_held_bytes", "Log that each holder still needs.", bytes, Label{"holder", holder});
  }
  metrics.add("disk_free_bytes", "Free space under the data folder.", status.disk_free_bytes);
  metrics.add(
      "seconds_until_full", "Until writes are refused, at the recent growth.",
      status.time_until_full ? to_seconds(*status.time_until_full) : std::numeric_limits<double>::infinity());
  metrics.add("refusing_writes", "1 while writes are refused for lack of space.",
              !status.refusing_writes.empty());
  metrics.add("data_bytes", "The disk space that the page files and the kept log take.",
              status.pages.disk_bytes + status.kept_log.disk_bytes);
  metrics.add("kept_log_bytes", "Old log that is kept for the large values in it.",
              status.kept_log.disk_bytes);
  metrics.add("kept_log_moved_bytes_total", "Large values copied to free the space around them.",
              status.kept_log.moved_bytes);
  metrics.add("cache_pages", "Pages in the cache.", status.pages.cached_pages);
  metrics.add("cache_dirty_pages", "Cached pages that are not yet written.", status.pages.dirty_pages);
  metrics.add("pages_read_total", "Pages read from disk.", status.pages.disk_reads);
  metrics.add("pages_decompressed_total", "Reads that a compressed copy in the cache spared the disk.",
              status.pages.pages_unpacked);
  metrics.add("cache_compressed_bytes", "The part of the cache that holds compressed pages.",
              status.pages.packed_bytes);
  metrics.add("cache_edits_bytes", "The part of the cache that holds edits of pages.",
              status.pages.pending_bytes);
  const StubStatistics& stubs = status.pages.stubs;
  metrics.add("cache_stubs_bytes", "The part of the cache that holds stubs of leaves.", stubs.bytes);
  metrics.add("cache_stubs", "Leaves that have a stub.", stubs.count);
  metrics.add("stub_insertions_total", "Insertions that read no leaf, thanks to its stub.", stubs.edits);
  metrics.add("stub_lookups_total", "Lookups of a key that read no leaf, likewise.", stubs.reads);
  metrics.add("stub_rewrites_total", "Leaves that were logged whole, so that a stub can use their room.",
              stubs.rewrites);
  metrics.add("stubs_wrong_total", "Stubs that failed a check, and were not used.", stubs.wrong);
  metrics.add("pages_written_total", "Pages written to disk.", status.pages.pages_written);
  metrics.add("pages_merged_total", "Pages whose edits were written together with their neighbours'.",
              status.pages.pages_merged);
  metrics.add("merge_backlog_bytes", "Edits beyond their share of the cache, which wait for the disk.",
              status.pages.merge_backlog_bytes);
  metrics.add("pages_logged_total", "Pages of large values that stayed in the log, and were not written.",
              status.pages.pages_logged);
  metrics.add("pages_checked_total", "Pages compared in the background.", status.pages_checked);
  metrics.add("mendings_total", "Times that damaged pages were fetched from other nodes.", status.mendings);
  metrics.add("checkpoints_total", "Finished checkpoints.", status.pages.checkpoints);
}

// Members that never connected count too: they are the ones that pin the log unseen.
void add_standbys(Metrics& metrics, const NodeStatus& status, const ShardRecord& record) {
  std::size_t synchronous = 0;
  for (const Member& member : record.members) {
    if (member.name == status.name) continue;
    const auto seen = std::ranges::find(status.standbys, member.name, &StandbyProgress::name);
    const StandbyProgress standby = seen == status.standbys.end() ? StandbyProgress{} : *seen;
    const Label label{"standby", member.name};
    metrics.add("standby_connected", "1 while the standby streams log.", standby.connected, label);
    metrics.add("standby_lag_bytes", "Saved log that the standby has not replayed.",
                status.saved.bytes_since(std::max(standby.replayed, status.log_start)), label);
    if (standby.connected && record.is_sync(member.name)) ++synchronous;
  }
  metrics.add("members", "Registered nodes.", record.members.size());
  metrics.add("sync_standbys_connected", "Connected members of the sync set.", synchronous);
}

void add_backups(Metrics& metrics, const repo::Inspection& inspection) {
  const repo::Overview& overview = inspection.overview;
  metrics.add("archive_gaps", "Stretches of log that the repository has lost.",
              inspection.losses.gaps.size());
  metrics.add("backups_broken", "Backups that have lost an object.", inspection.losses.backups.size());
  WallTime newest;
  std::size_t failed_since = 0;
  for (const repo::BackupInfo& backup : overview.backups) {
    if (backup.restorable_on(overview.history) && !inspection.why_broken(backup))
      newest = backup.ended_at.value_or(newest);
  }
  for (const repo::BackupInfo& backup : overview.backups) {
    if (backup.state == repo::BackupState::kFailed && backup.started_at > newest) ++failed_since;
  }
  metrics.add("last_backup_timestamp_seconds", "When the newest complete backup ended; 0 if there is none.",
              to_seconds(newest.time_since_epoch()));
  const auto& verification = inspection.verification;
  metrics.add("last_verification_timestamp_seconds", "When the last verification began; 0 if there was none.",
              verification ? to_seconds(verification->time.time_since_epoch()) : 0);
  metrics.add("backups_failed", "Backups that failed since the newest complete one.", failed_since);
}

}  // namespace

std::string metrics_of(const NodeStatus& status, const Holdups& holdups) {
  Metrics metrics({{"shard", status.record ? status.record->name : ""}, {"node", status.name}});
  add_role(metrics, status);
  add_work(metrics, status, holdups);
  add_storage(metrics, status);
  add_concerns(metrics, status);
  if (status.state == NodeState::kPrimary) {
    metrics.add("archive_delay_seconds", "The age of the oldest saved log that is not archived.",
                to_seconds(status.archive_delay));
    metrics.add("archive_failing", "1 while the repository refuses the log.", !status.archive_error.empty());
    if (status.second_repo) add_second_repo(metrics, *status.second_repo);
    add_slots(metrics, status);
    add_subscriptions(metrics, status);
    if (status.record) add_standbys(metrics, status, *status.record);
    if (status.repository) add_backups(metrics, *status.repository);
  }
  return metrics.text();
}

}  // namespace tideline::admin
