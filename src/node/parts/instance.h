// All that a node derives from its log: the cache, replay, transactions, SQL, and what it serves
// from them. A deposed primary destroys it whole (I11), and so does a rewind before it starts.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "changes/slot_service.h"
#include "changes/subscriber/subscription_service.h"
#include "node/config/config.h"
#include "node/parts/storage.h"
#include "pgwire/server.h"
#include "redo/replayer.h"
#include "replication/primary_clock.h"
#include "replication/sender.h"
#include "repo/backup/backup.h"
#include "shard/record.h"
#include "sql/engine.h"
#include "txn/database.h"

namespace tideline {

// What an instance needs of other nodes, etcd and the repository.
struct InstanceLinks {
  changes::SlotLinks slots;
  std::shared_ptr<repo::Repository> repository;  // May be null.
  // Whether a damaged page will be mended once replay has ended.
  std::function<bool()> mends_after_replay = [] { return false; };
  std::function<bool()> may_write_new_formats;  // See EngineOptions.
  std::function<std::vector<sql::StandbyInfo>(const LogSender&)> describe_standbys;
  // Whether the catalog is still that of the shard that this one follows, or followed.
  std::function<bool()> has_other_sites_catalog = [] { return false; };
  bool read_only = false;  // See Origin.
};

// It changes whenever saved commits are given up, which voids the tickets of gateways' sessions.
[[nodiscard]] Bytes era_of(const ShardRecord& record);

// For the role thread. Once it serves, other threads may use its parts through a loan.
class Instance {
 public:
  // Starts replaying saved log.
  static Result<std::unique_ptr<Instance>> open(const Config& config, Storage& storage, InstanceLinks links);
  Instance(const Config& config, std::unique_ptr<PageCache> cache, InstanceLinks links = {});
  // Requires that no client session is left.
  ~Instance();

  // Until it is promoted.
  [[nodiscard]] Replayer& replayer() const { return *replayer_; }

  // Set once the pages or the log turn out to be damaged, the cache is stuck, or replay has stopped.
  enum class Pages : bool { kCount, kMendedInPlace };
  [[nodiscard]] std::optional<Error> failure(Pages pages = Pages::kCount) const;
  // From any thread: makes that so.
  void note_damage(std::vector<PageId> pages);
  // Those that failure() is about, if any.
  [[nodiscard]] std::vector<PageId> damaged_pages() const;

  // Requires consistent pages. False until the first primary's catalog has been replayed.
  [[nodiscard]] Result<bool> ready_for_clients();
  // Offers the pages to peers and backups. `repository` may be null. It adds its own parts to `source`. Does
  // nothing the second time.
  void serve_copies(PeerServer& server, const std::shared_ptr<repo::Repository>& repository,
                    repo::BackupSource source);

  // Requires that replay has reached the log's end. `sender` must outlive this.
  [[nodiscard]] Result<> promote(LogSender& sender, const ShardRecord& record,
                                 const PrimaryClock& predecessor);
  // After that, and after all else that a new primary does to its data.
  void let_sessions_write() { sessions_may_write_ = true; }
  // For sequences: see txn::DatabaseOptions.
  void set_archived(Lsn archived) { archived_ = archived; }
  // Whether a session has begun to wait for the archive since the last call.
  [[nodiscard]] bool take_wish_for_archive() { return archive_is_awaited_.exchange(false); }
  [[nodiscard]] bool promoted() const { return sender_.load() != nullptr; }
  // From any thread: fails every wait, now and later.
  void interrupt();

  [[nodiscard]] PageCache& cache() const { return *cache_; }
  [[nodiscard]] txn::Database& database() { return database_; }
  [[nodiscard]] sql::Engine& sql() const { return *sql_; }
  [[nodiscard]] changes::SlotService& slots() { return slots_; }
  [[nodiscard]] changes::SubscriptionService& subscriptions() { return subscriptions_; }
  [[nodiscard]] const Histogram& commit_times() const { return commit_times_; }
  // Null without a repository.
  [[nodiscard]] repo::BackupRunner* backups() const { return backups_.get(); }
  // Once there are backups(): others that this node alone takes into the second repository.
  [[nodiscard]] std::unique_ptr<repo::BackupRunner> backups_into(
      const std::shared_ptr<repo::Repository>& second) const;

 private:
  [[nodiscard]] Result<> open_sql();
  [[nodiscard]] Result<> admit_write(bool frees_space) const;

  const Config& config_;
  const InstanceLinks links_;
  std::atomic<LogSender*> sender_ = nullptr;
  std::atomic<bool> refuses_writes_ = false;
  std::atomic<bool> sessions_may_write_ = false;
  std::atomic<Lsn> archived_{};
  std::atomic<bool> archive_is_awaited_ = false;
  sql::Role site_superuser_;
  Histogram commit_times_;
  mutable Mutex mutex_;
  std::vector<PageId> noted_damage_;  // Guarded by mutex_.
  // In the order of dependence.
  const std::unique_ptr<PageCache> cache_;
  std::unique_ptr<Replayer> replayer_;
  txn::Database database_;
  changes::SlotService slots_{database_, links_.slots};
  changes::SubscriptionService subscriptions_;
  std::unique_ptr<sql::Engine> sql_;
  std::unique_ptr<PeerService> page_service_;
  std::unique_ptr<PageSource> backup_reads_;
  repo::BackupSource backup_source_;
  std::unique_ptr<repo::BackupRunner> backups_;
};

}  // namespace tideline
