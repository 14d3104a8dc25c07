// One member of a shard. It recovers, follows, rewinds, campaigns and leads by itself.
#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "node/common/audit_keeper.h"
#include "node/config/config.h"
#include "node/config/settings.h"
#include "node/parts/repairs.h"
#include "node/parts/settings_keeper.h"
#include "node/parts/status.h"
#include "node/roles/drain.h"
#include "node/roles/rollback_request.h"
#include "node/roles/sites/promotion_request.h"
#include "node/watches/holdups.h"
#include "repair/rewind.h"
#include "repo/backup/backup.h"
#include "shard/losses.h"
#include "shard/rehearsal.h"
#include "sql/engine.h"

namespace tideline {

struct DiscardedTransaction {
  Lsn position;
  WallTime time;
  std::uint64_t transaction = 0;
  std::vector<sql::DescribedWrite> writes;  // Empty while the node does not serve.
};

struct DiscardedReport {
  Lsn fork;
  Timeline timeline;
  std::uint64_t log_bytes = 0;
  std::uint64_t unlisted_bytes = 0;
  std::vector<DiscardedTransaction> transactions;
};

// Thread-safe. Operations block until they are done, and status() shows their progress. In the wrong
// role they fail with kUnavailable. Destruction stops the node, once no call is running.
class Node {
 public:
  // Takes the data folder and returns at once; the node waits for etcd and its peers by itself.
  static Result<std::unique_ptr<Node>> start(const Config& from_file);
  virtual ~Node() = default;

  // Ends the node's work and fails running and later operations. A primary first hands its role over,
  // if `hand_over` and a standby can take it.
  virtual void stop(bool hand_over) = 0;
  [[nodiscard]] virtual NodeStatus status() = 0;
  // kUnavailable unless the node serves under a recorded primary.
  [[nodiscard]] virtual Result<Rehearsal> rehearse() = 0;
  // Takes the credentials of `config` for new connections, and notes what its file now says.
  virtual void reload(const Config& config) = 0;
  [[nodiscard]] virtual SettingsView settings() = 0;
  // On the primary.
  [[nodiscard]] virtual Result<> change_settings(const SettingChanges& changes,
                                                 const std::stop_token& stop) = 0;

  // On the primary. Drains, then hands over to `to`, or to the best standby when that is empty. Gives
  // the new primary's name once it is recorded.
  [[nodiscard]] virtual Result<std::string> switchover(const std::string& to, const Drain& drain) = 0;
  [[nodiscard]] Result<std::string> switchover(const std::string& to) { return switchover(to, {}); }
  // On the node that is to lead. The plan changes nothing. An operator declares the disks of `lost` gone.
  [[nodiscard]] virtual Result<FailoverPlan> plan_failover(const Names& lost) = 0;
  // Without `accepted`, it gives up no saved write.
  [[nodiscard]] virtual Result<> failover(const std::optional<Losses>& accepted, const Losses& lost) = 0;
  // In a shard that follows, on the node that is to lead.
  [[nodiscard]] virtual Result<PromotionSummary> promote(const PromotionRequest& request,
                                                         const std::stop_token& stop) = 0;

  // On any node. Adding a member, or removing one of the sync set, needs the primary. For `accept_one_copy`,
  // see shard/whole_copies.h.
  [[nodiscard]] virtual Result<> set_paused(bool paused) = 0;
  [[nodiscard]] virtual Lender<AuditKeeper>& audit_keeper() = 0;
  [[nodiscard]] virtual Result<> revoke_certificates(const Serials& serials) = 0;
  [[nodiscard]] virtual Result<> set_barred(const std::string& name, bool bar, bool accept_one_copy) = 0;
  // `replaced` is empty, or a standby that is to go. If that is silent, it must stay off.
  [[nodiscard]] virtual Result<> add_member(const Member& member, bool barred,
                                            const std::string& replaced) = 0;
  [[nodiscard]] virtual Result<> remove_member(const std::string& name, bool accept_one_copy) = 0;
  // What this machine recalls of that shard, even beside an empty folder. See NodeReport::members_mark.
  [[nodiscard]] virtual std::uint64_t members_mark(const std::string& shard_id) = 0;
  // After etcd lost or rolled back its data: writes the shard record anew from what the nodes know.
  // The members in `losses` leave the shard.
  [[nodiscard]] virtual Result<ShardRecord> recover_record(const Losses& losses, bool accept_data_loss) = 0;

  // On a serving node; see repo::BackupRunner.
  [[nodiscard]] virtual Result<> start_backup(const repo::BackupRequest& request) = 0;
  [[nodiscard]] virtual Result<> start_backup_in_second(const repo::BackupRequest& request) = 0;
  [[nodiscard]] virtual Result<repo::BackupProgress> backup_progress(const std::string& id) = 0;
  virtual void cancel_backup(const std::string& id) = 0;
  [[nodiscard]] virtual Result<> checkpoint(Duration spread, const std::stop_token& stop) = 0;
  // On the primary. Returns once the point is saved and archived.
  [[nodiscard]] virtual Result<Lsn> restore_point(const std::string& name, const std::stop_token& stop) = 0;
  // On the standby that is to lead afterwards, or on the only node. See node/roles/rollback.h.
  [[nodiscard]] virtual Result<RollbackSummary> roll_back(const RollbackRequest& request,
                                                          const std::stop_token& stop) = 0;

  // Compares this node's history with the primary's. Unless `dry_run`, waits until the node serves.
  [[nodiscard]] virtual Result<RewindSummary> rewind(bool dry_run, const std::stop_token& stop) = 0;
  // On any node but the primary. Waits until it serves again.
  [[nodiscard]] virtual Result<Rejoin> resync(const std::stop_token& stop) = 0;
  [[nodiscard]] virtual Result<std::vector<sql::DescribedWrite>> describe_commit(ByteView summary) = 0;
  // kNotFound if the node never discarded anything.
  [[nodiscard]] virtual Result<DiscardedReport> discarded() = 0;

  // kUnavailable unless the node serves. The engine lasts for the call, which must be short.
  [[nodiscard]] virtual Result<> with_sql(const std::function<Result<>(sql::Engine&)>& use) = 0;
  [[nodiscard]] virtual std::vector<sql::SessionInfo> sessions() = 0;
  [[nodiscard]] virtual Result<CommitWatch> watch_commits() = 0;
  virtual bool kill_session(std::uint32_t id) = 0;
};

// `tideline rewind` for a node that is not running: the same steps as at its start, without serving.
[[nodiscard]] Result<RewindSummary> rewind_stopped_node(const Config& config, bool dry_run,
                                                        CopyProgress& progress, const std::stop_token& stop);

}  // namespace tideline
