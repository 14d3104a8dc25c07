#pragma once

#include <map>
#include <memory>

#include "node/archiving/archive_duty.h"
#include "node/archiving/presence.h"
#include "node/archiving/second_lead.h"
#include "node/duties/paused_mending.h"
#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "node/peers/standbys.h"
#include "node/roles/campaign.h"
#include "node/roles/standby_holds.h"
#include "node/roles/steersman.h"
#include "node/roles/sync_keeper.h"
#include "repo/upkeep/scheduler.h"
#include "runtime/sync.h"

namespace tideline {

// One tenure as primary, from step 4 of I10 until the turn ends.
class Leader {
 public:
  Leader(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
         Victory victory)
      : config_(links.config),
        storage_(storage),
        standing_(standing),
        links_(links),
        service_(service),
        repairs_(repairs),
        victory_(std::move(victory)),
        turn_(victory_.turn) {}
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;
  // Leaves nothing that was derived from unsaved log (I11).
  ~Leader();

  // On the role thread. Answers `order`, if there is one, on becoming primary. Ends only in an error.
  [[nodiscard]] Result<> run(const std::string& why, Order* order);

  // The rest is for other threads, through Service::leader.
  [[nodiscard]] Timeline timeline() const { return turn_.timeline; }
  [[nodiscard]] std::vector<StandbyProgress> standbys() const;
  [[nodiscard]] SyncKeeper& sync_keeper() const { return *sync_keeper_; }
  // Whether all that is saved now was archived in time.
  [[nodiscard]] bool drain_archive(Instant deadline, const std::stop_token& stop);
  // The same for the log before `to`, which must not have gone only into a stale copy of the repository.
  [[nodiscard]] bool confirm_archived(Lsn to, Instant deadline, const std::stop_token& stop);
  // At least all that the shard had saved when the call began. A deposed primary fails.
  [[nodiscard]] Result<Lsn> confirmed_saved(Instant deadline, const std::stop_token& stop);
  // Returns at once; see write_stop.h.
  void stop_writes(std::string asker);
  [[nodiscard]] bool has_stopped_writes() const { return writes_stopped_; }
  void describe(NodeStatus& status) const;
  // Null without a repository.
  [[nodiscard]] SettingsKeeper::Lead* settings() const { return settings_.get(); }
  // Null without a second one.
  [[nodiscard]] SecondLead* second() const { return second_.get(); }

 private:
  [[nodiscard]] Result<> check_unrivalled();
  [[nodiscard]] Result<ShardRecord> record_timeline(Lsn started);
  [[nodiscard]] Result<Seats> first_sync_set(const ShardRecord& record, Lsn started);
  [[nodiscard]] bool partner_prepares(const ShardRecord& record);
  // Fails, and ends the turn, once this node has needed etcd in vain for a while, and another could lead.
  [[nodiscard]] Result<> give_way_if_stranded(bool needs_etcd);
  // Ends the turn once a member that does not follow shows a newer history, which its etcd may not know of.
  void watch_for_successor(const std::stop_token& stop);
  [[nodiscard]] Result<> finish_replay(Lsn started);
  [[nodiscard]] Result<> tend(const std::string& reason, Order* order);
  [[nodiscard]] std::optional<WhichRepo> fence_met() const;
  [[nodiscard]] std::string take_stop_asker();
  [[nodiscard]] Lsn standby_horizon(const std::vector<StandbyProgress>& standbys);
  [[nodiscard]] std::optional<std::string> reason_to_refuse_clients(
      const std::vector<StandbyProgress>& standbys);
  // Admits no more than all who work off the log can carry, and tells the others who is behind.
  void steer(const std::vector<StandbyProgress>& standbys);
  // That of the repository which is further. Commits wait for no other.
  [[nodiscard]] repo::ArchiveStatus leading_archive() const;
  [[nodiscard]] LogNeeds inherit_needs();
  void hold_log_for_members(const std::vector<StandbyProgress>& standbys);

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  Repairs& repairs_;
  const Victory victory_;
  const Turn& turn_;
  bool admitted_before_ = false;
  std::atomic<bool> writes_stopped_ = false;
  Steersman steersman_{storage_, links_};
  Spell isolation_;
  Spell starvation_;
  Instant unstranded_at_ = now();
  std::string ended_because_ = "its promotion failed";
  Mutex mutex_;
  std::string stop_asker_ GUARDED_BY(mutex_);

  Doorbell standbys_changed_;
  std::unique_ptr<LogSender> sender_;
  std::optional<OnStop<std::function<void()>>> close_sender_;
  std::unique_ptr<SyncKeeper> sync_keeper_;
  std::unique_ptr<ArchiveDuty> archiver_;
  std::unique_ptr<repo::Presence> presence_;
  std::unique_ptr<SettingsKeeper::Lead> settings_;
  std::unique_ptr<repo::Scheduler> scheduler_;
  std::unique_ptr<SecondLead> second_;
  struct MemberNeed {
    Lsn from;  // It may be older than this node's log, and so than the hold.
    Retention::Hold hold;
  };
  std::map<std::string, MemberNeed> member_needs_;
  LogNeeds inherited_needs_;
  StandbyHolds holds_of_standbys_;
  PausedMending mending_{links_};
};

}  // namespace tideline
