#include "node/node.h"

#include "log/pages_vetted.h"
#include "log/tightest_disk.h"
#include "node/archiving/repository_vetting.h"
#include "node/archiving/repository_watch.h"
#include "node/archiving/second_watch.h"
#include "node/archiving/verify_duty.h"
#include "node/config/repo_settings.h"
#include "node/duties/housekeeping.h"
#include "node/duties/origin_duty.h"
#include "node/duties/page_vetting.h"
#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "node/roles/fill_watch.h"
#include "node/roles/handover.h"
#include "node/roles/leader.h"
#include "node/roles/manual_rewind.h"
#include "node/roles/members_mark.h"
#include "node/roles/membership.h"
#include "node/roles/notices.h"
#include "node/roles/record_recovery.h"
#include "node/roles/roles.h"
#include "node/roles/rollback.h"
#include "node/roles/room_watch.h"
#include "node/roles/sites/promotion.h"
#include "node/roles/sites/site_members.h"
#include "node/watches/page_check.h"
#include "node/watches/self_check.h"
#include "repo/restore/restore.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Duration kRestorePointTime = 60s;

class RunningNode final : public Node {
 public:
  RunningNode(const Config& config, std::unique_ptr<Control> control, std::unique_ptr<pgwire::Server> clients)
      : config_(config),
        storage_(config_, std::move(control)),
        standing_(
            config_.name,
            [this](NodeReport& report) {
              storage_.describe(report);
              report.level = kOwnLevel;
              report.notices = links_.notice.held();
              // Its giver had read a record of that epoch.
              if (const std::uint64_t newest = newest_of(report.notices); newest != NoticeFile::kUnreadable)
                report.led_generation = std::max(report.led_generation, epoch_of(newest));
              report.reaches_etcd = links_.records.answers();
              if (const auto open = service_.replaying.borrow()) report.replayed = open->cache().applied();
            },
            &storage_.bequest()),
        links_(config_, storage_.control().state().shard_id,
               [this](const ShardRecord& record) { note(record); }),
        service_(storage_, standing_, links_, repairs_, std::move(clients)),
        housekeeping_(storage_, standing_, links_, service_),
        repository_watch_(storage_, standing_, links_, links_.repo),
        verify_duty_(start_verify_duty(standing_, links_, links_.repo)),
        second_watch_(start_second_watch(storage_, links_)),
        vetting_{start_repository_vetting(links_, service_, WhichRepo::kFirst),
                 start_repository_vetting(links_, service_, WhichRepo::kSecond)},
        origin_duty_(start_origin_duty(storage_, links_)),
        self_check_(standing_, links_),
        role_thread_(start_task(
            "role",
            [this](const std::stop_token&) { run_roles(storage_, standing_, links_, service_, repairs_); })),
        page_check_(storage_, standing_, links_, service_, [this] { (void)RunningNode::switchover("", {}); }),
        room_watch_(
            start_room_watch(storage_, standing_, links_, service_,
                             [this](const std::string& to) { return RunningNode::switchover(to, {}); })),
        fill_watch_(start_fill_watch(storage_, standing_, links_, repairs_, [this](const std::string& to) {
          return RunningNode::switchover(to, {});
        })) {}
  RunningNode(const RunningNode&) = delete;
  RunningNode& operator=(const RunningNode&) = delete;
  ~RunningNode() override { RunningNode::stop(false); }

  void stop(bool hand_over) override {
    const std::scoped_lock lock(stop_mutex_);
    if (!role_thread_.joinable()) return;
    call_off_drain();
    const bool handed_over = hand_over && switchover("", {});
    // A switchover that fails lets clients in again.
    const std::unique_lock undisturbed(switchover_mutex_, std::try_to_lock);
    const std::optional<Lsn> drained_at =
        handed_over ? std::nullopt : wind_down(storage_, standing_, links_, service_);
    standing_.close();
    role_thread_.join();
    if (!handed_over) record_stop(storage_, standing_, links_, undisturbed ? drained_at : std::nullopt);
  }

  NodeStatus status() override {
    const Standing::View view = standing_.view();
    const NodeReport report = standing_.report();
    NodeStatus status{.name = report.name,
                      .state = view.state,
                      .reason = view.reason,
                      .record = links_.records.known(),
                      .etcd_error = links_.records.error(),
                      .etcd_troubles = housekeeping_.etcd_troubles(),
                      .following = report.hears_primary ? view.leader : "",
                      .trusted = report.trusted,
                      .role_changes = view.role_changes,
                      .history = links_.joined ? report.history : storage_.control().state().history,
                      .redo = storage_.control().state().redo,
                      .flushed = report.end,
                      .replayed = report.replayed,
                      .archived = report.archived,
                      .time_until_full = housekeeping_.time_until_full(),
                      .last_rejoin = view.last_rejoin,
                      .sessions = service_.clients->stats().sessions};
    status.incarnation = report.incarnation;
    status.members_need = storage_.needed_by_members();
    if (status.record && !status.record->follows.empty()) {
      status.following = status.record->follows;
      status.follow = links_.following.status();
    }
    status.vitals = report.vitals;
    status.saving_stalled = standing_.saving_stalled();
    status.kept_log = storage_.control().kept().statistics();
    status.strays = links_.strays.recent();
    if (const auto disk = tightest_disk(config_.data_dir, LogOptions().reserve_bytes))
      status.disk_free_bytes = disk->free_bytes;
    describe_lacking_pages(status);
    status.pages_vetted = pages_are_vetted();
    if (const auto instance = service_.replaying.borrow()) {
      status.pages = instance->cache().statistics();
      status.commit_times = instance->commit_times().counts();
    }
    if (const auto instance = service_.serving.borrow()) describe_work(*instance, status);
    if (const auto log = storage_.borrow_log()) describe_log(*log, status);
    if (const auto leader = service_.leader.borrow()) leader->describe(status);
    repository_watch_.describe(status);
    self_check_.describe(status);
    page_check_.describe(status);
    status.mendings = repairs_.mendings;
    const Config settings = links_.settings.current();
    status.schedules_backups = settings.backup_at.has_value();
    status.concerns = concerns_about(status, settings, wall_now());
    if (auto concern = concern_about(links_.settings.view(), status.name))
      status.concerns.push_back(*std::move(concern));
    if (view.state == NodeState::kRewinding || view.state == NodeState::kResyncing) {
      status.copy = {repairs_.copy_progress.bytes_done, repairs_.copy_progress.bytes_total};
    }
    return status;
  }

  Result<Rehearsal> rehearse() override {
    // A standby's copy of the record may be seconds old.
    TRY(links_.records.refresh(standing_.stopping()));
    return self_check_.rehearse(standing_.stopping());
  }

  void reload(const Config& config) override {
    links_.records.set_etcd_password(config.etcd_password.value);
    links_.repo.reload(config);
    storage_.origin().reload(config);
    repository_watch_.reload(config);
    self_check_.note_certificates(config);
    links_.settings.reload(config);
  }

  SettingsView settings() override { return links_.settings.view(); }
  Result<> change_settings(const SettingChanges& changes, const std::stop_token& stop) override {
    const auto leader = service_.leader.borrow();
    if (!leader) return fail(not_primary(links_));
    if (leader->settings() == nullptr) return fail(no_repository());
    return leader->settings()->change(changes, EitherStop(stop, leader.recalled()).token());
  }

  Result<std::string> switchover(const std::string& to, const Drain& drain) override {
    const std::unique_lock lock(switchover_mutex_, std::try_to_lock);
    if (!lock) return fail(ErrorCode::kConflict, "a switchover is already under way");
    const EitherStop either(drain.stop, drains_called_off_.get_token());
    is_draining_ = drain.time > Drain::kShortest;
    Result<std::string> successor =
        hand_over(storage_, standing_, links_, service_, to, {.time = drain.time, .stop = either.token()});
    is_draining_ = false;
    return successor;
  }
  Result<FailoverPlan> plan_failover(const Names& lost) override {
    if (links_.records.follows()) return fail(only_follows());
    return plan_forced_failover(standing_, links_, lost);
  }
  Result<> failover(const std::optional<Losses>& accepted, const Losses& lost) override {
    TRY(force_failover(standing_, links_, accepted, lost));
    if (accepted && accepted->repository) repository_watch_.forget_place();
    return {};
  }
  Result<PromotionSummary> promote(const PromotionRequest& request, const std::stop_token& stop) override {
    const std::unique_lock lock(switchover_mutex_, std::try_to_lock);
    if (!lock) return fail(ErrorCode::kConflict, "a change of primary is already under way");
    return tideline::promote(standing_, links_, request, stop);
  }

  Result<> set_paused(bool paused) override {
    return change_record([&](ShardRecord& record) -> Result<> {
      record.paused = paused;
      return {};
    });
  }
  Result<> revoke_certificates(const Serials& serials) override {
    return change_record([&](ShardRecord& record) -> Result<> {
      if (record.level < FeatureLevel::kRelease7)
        return fail(ErrorCode::kUnsupported, "the upgrade of the shard is not complete");
      if (serials.contains(0)) return fail(ErrorCode::kInvalid, "zero is no serial number");
      record.revoked.insert(serials.begin(), serials.end());
      return {};
    });
  }
  Result<> set_barred(const std::string& name, bool bar, bool accept_one_copy) override {
    const std::scoped_lock lock(members_mutex_);
    if (bar && !accept_one_copy && !links_.records.follows())
      TRY(check_copies_without(standing_, links_, name, standing_.stopping()));
    return change_record([&](ShardRecord& record) { return record.set_barred(name, bar); });
  }
  Result<> add_member(const Member& member, bool barred, const std::string& replaced) override {
    if (links_.records.follows()) return add_to_followers(links_, member, barred, standing_.stopping());
    return add_to_shard(standing_, links_, service_, member, barred, replaced);
  }
  Result<> remove_member(const std::string& name, bool accept_one_copy) override {
    const std::scoped_lock lock(members_mutex_);
    if (links_.records.follows()) return remove_from_followers(links_, name, standing_.stopping());
    return remove_from_shard(standing_, links_, service_, name, accept_one_copy);
  }
  std::uint64_t members_mark(const std::string& shard_id) override {
    return read_members_mark({.id = shard_id}, config_);
  }
  Result<ShardRecord> recover_record(const Losses& losses, bool accept_data_loss) override {
    auto recovered = recover_shard_record(standing_, links_, losses, accept_data_loss);
    if (recovered && losses.repository) repository_watch_.forget_place();
    return recovered;
  }

  Result<> start_backup(const repo::BackupRequest& request) override {
    if (links_.records.follows()) return fail(only_follows());
    if (!fault_point("backup.asked")) return fail(not_serving());
    return with_backups([&](repo::BackupRunner& backups) { return backups.start(request); });
  }
  Result<> start_backup_in_second(const repo::BackupRequest& request) override {
    const auto leader = service_.leader.borrow();
    if (!leader) return fail(not_primary(links_));
    if (leader->second() == nullptr) return fail(ErrorCode::kInvalid, "the shard has no second repository");
    return leader->second()->start_backup(request);
  }
  Result<repo::BackupProgress> backup_progress(const std::string& id) override {
    if (const auto leader = service_.leader.borrow(); leader && leader->second() != nullptr) {
      if (auto progress = leader->second()->backups().progress(id)) return progress;
    }
    return with_backups([&](repo::BackupRunner& backups) { return backups.progress(id); });
  }
  void cancel_backup(const std::string& id) override {
    if (const auto leader = service_.leader.borrow(); leader && leader->second() != nullptr)
      leader->second()->backups().cancel(id);
    (void)with_backups([&](repo::BackupRunner& backups) -> Result<> {
      backups.cancel(id);
      return {};
    });
  }

  Result<> checkpoint(Duration spread, const std::stop_token& stop) override {
    const auto instance = service_.serving.borrow();
    if (!instance) return fail(not_serving());
    return instance->cache().checkpoint(spread, EitherStop(stop, instance.recalled()).token());
  }

  Result<Lsn> restore_point(const std::string& name, const std::stop_token& stop) override {
    TRY(repo::check_restore_point_name(name));
    if (config_.repo.empty()) return fail(no_repository());
    const auto leader = service_.leader.borrow();
    if (!leader) return fail(not_primary(links_));
    const EitherStop either(stop, leader.recalled());
    const Instant deadline = now() + kRestorePointTime;
    Log& log = storage_.log();
    TRY(log.admit());
    const Lsn point = log.append(RecordKind::kRestorePoint, name);
    if (!log.saved().wait(point, deadline, either.token()) ||
        !leader->drain_archive(deadline, either.token())) {
      return fail(ErrorCode::kTimeout,
                  "the restore point at {} is not archived yet, and may never be; see `tideline status`",
                  point);
    }
    // The second look makes many requests in series, which takes minutes with a slow store.
    if (!leader->confirm_archived(point, now() + repo::kOutagePatience, either.token())) {
      return fail(ErrorCode::kTimeout,
                  "the restore point at {} was stored, but could not be confirmed; see `tideline status` and "
                  "`tideline backup points`",
                  point);
    }
    return point;
  }

  Result<RollbackSummary> roll_back(const RollbackRequest& request, const std::stop_token& stop) override {
    if (config_.repo.empty()) return fail(no_repository());
    if (links_.records.follows()) return fail(only_follows());
    return tideline::roll_back(storage_, standing_, links_, service_, repairs_, request, stop);
  }

  Result<RewindSummary> rewind(bool dry_run, const std::stop_token& stop) override {
    const bool was_serving = standing_.view().serving();
    const RewindSummary plan = TRY(plan_node_rewind(storage_, standing_, links_, repairs_, stop));
    if (dry_run || (was_serving && !plan.diverged)) return plan;
    TRY(outcome_of(standing_.wait(
        [](const Standing::View& view) { return view.serving() || view.state == NodeState::kUnusable; },
        kNever, stop)));
    const RewindSummary done = repairs_.last_rewind();
    return done.diverged ? done : plan;
  }

  Result<Rejoin> resync(const std::stop_token& stop) override {
    const std::unique_lock lock(resync_mutex_, std::try_to_lock);
    if (!lock) return fail(ErrorCode::kConflict, "{} is already being resynced", config_.name);
    (void)repairs_.take_resync_failure();  // Of a request that nobody waited for.
    repairs_.resync_is_new = true;
    repairs_.resync_wanted = ResyncCause::kAsked;
    if (!standing_.end_turn_unless_leading()) {
      repairs_.resync_wanted = ResyncCause::kNone;
      return fail(ErrorCode::kInvalid, "{} is the primary; run `tideline switchover` first", config_.name);
    }
    const Standing::View view = standing_.wait(
        [&](const Standing::View& now) {
          const bool ended = now.serving() || now.state == NodeState::kUnusable;
          return now.state == NodeState::kPrimary || (ended && repairs_.resync_wanted == ResyncCause::kNone);
        },
        kNever, stop);
    const bool never_began = repairs_.resync_wanted.exchange(ResyncCause::kNone) != ResyncCause::kNone &&
                             view.state != NodeState::kResyncing;
    if (never_began || view.state == NodeState::kPrimary) {
      return fail(ErrorCode::kUnavailable, "{} found no primary to resync from: {}", config_.name,
                  view.reason);
    }
    if (const std::optional<Error> why = repairs_.take_resync_failure()) {
      return fail(
          ErrorCode::kConflict,
          "{} was not resynced, as it may have the last sound copy of a page. Run `tideline switchover`, "
          "and resync the damaged node first. It found this while {}",
          config_.name, why->message);
    }
    TRY(outcome_of(view));
    return view.last_rejoin.value_or(Rejoin{.method = RejoinMethod::kResync});
  }

  Result<std::vector<sql::DescribedWrite>> describe_commit(ByteView summary) override {
    if (const auto instance = service_.serving.borrow()) return instance->sql().describe_commit(summary);
    return fail(ErrorCode::kUnavailable, "{} does not serve", config_.name);
  }

  Result<DiscardedReport> discarded() override {
    storage_.discarded_rows.await_listing();
    const Discarded discarded = TRY(read_discarded(config_.data_dir));
    DiscardedReport report{.fork = discarded.fork,
                           .timeline = discarded.timeline,
                           .log_bytes = discarded.log_bytes,
                           .unlisted_bytes = discarded.unlisted_bytes};
    for (const DiscardedCommit& commit : discarded.commits) {
      report.transactions.push_back({commit.position, commit.time, commit.transaction});
      const auto instance = service_.serving.borrow();
      if (instance) report.transactions.back().writes = instance->sql().describe_commit(commit.summary);
    }
    return report;
  }

  Lender<AuditKeeper>& audit_keeper() override { return service_.audit_keeper; }
  Result<> with_sql(const std::function<Result<>(sql::Engine&)>& use) override {
    const auto instance = service_.serving.borrow();
    return instance ? use(instance->sql()) : fail(not_serving());
  }

  std::vector<sql::SessionInfo> sessions() override {
    const auto instance = service_.serving.borrow();
    return instance ? instance->sql().sessions() : std::vector<sql::SessionInfo>{};
  }
  Result<CommitWatch> watch_commits() override {
    const auto instance = service_.serving.borrow();
    if (!instance) return fail(not_serving());
    return tideline::watch_commits(instance->sql(), instance->commit_times(), instance.recalled());
  }
  bool kill_session(std::uint32_t id) override {
    const auto instance = service_.serving.borrow();
    return instance && instance->sql().kill_session(id);
  }

 private:
  void note(const ShardRecord& record) {
    standing_.read_from_etcd(record);
    links_.notice.mend(record.generation);
    if (!links_.is_member(record) && standing_.view().activity != Standing::Activity::kIdle)
      standing_.end_turn();
  }

  // An open cache knows better how much is absent.
  void describe_lacking_pages(NodeStatus& status) {
    const ControlState state = storage_.control().state();
    const Origin origin = state.origin.value_or(Origin());
    status.has_gap = state.gap_from.has_value();
    status.read_only = origin.read_only;
    status.pages.absent_bytes = origin.page_count * kPageBytes;
    if (origin.page_count > 0) status.fetch_error = storage_.origin().trouble();
  }

  // It may last an hour, and would keep a node that stops from handing over.
  void call_off_drain() {
    drains_called_off_.request_stop();
    if (is_draining_) const std::scoped_lock ended(switchover_mutex_);
  }

  // Once that is so, a status no longer needs the disk for it.
  bool pages_are_vetted() { return pages_vetted_ || (pages_vetted_ = !needs_vetting(storage_)); }

  static void describe_work(Instance& instance, NodeStatus& status) {
    const txn::DatabaseStatistics statistics = instance.database().statistics();
    status.rollbacks = statistics.rollbacks;
    status.deadlocks = statistics.deadlocks;
    status.read_delay = statistics.read_delay;
    status.readable_from = instance.database().history_start();
    if (const changes::SlotKeeper* keeper = instance.slots().keeper()) status.slots = keeper->slots();
    status.subscriptions = instance.subscriptions().activities();
    if (instance.backups() == nullptr) return;
    for (const auto& [id, progress] : instance.backups()->running())
      status.running_backups[id] = {progress.bytes_done, progress.bytes_total};
  }

  static void describe_log(Log& log, NodeStatus& status) {
    const LogStatistics statistics = log.statistics();
    status.log_start = log.start();
    status.saved = log.saved().get();
    status.log_needs = log.retention().needs();
    status.log_bytes = statistics.disk_bytes;
    status.log_bytes_per_second = statistics.bytes_per_second;
    if (const Result<> admitted = log.admit(); !admitted) status.refusing_writes = admitted.error().message;
  }

  Result<> change_record(const std::function<Result<>(ShardRecord&)>& change) {
    TRY(links_.records.update(change, standing_.stopping()));
    return {};
  }

  template <class Use>
  std::invoke_result_t<Use, repo::BackupRunner&> with_backups(const Use& use) {
    const auto instance = service_.serving.borrow();
    if (!instance) return fail(not_serving());
    if (instance->backups() == nullptr) return fail(no_repository());
    return use(*instance->backups());
  }

  Result<> outcome_of(const Standing::View& view) const {
    if (view.serving()) return {};
    const bool unusable = view.state == NodeState::kUnusable;
    return fail(unusable ? ErrorCode::kCorrupt : ErrorCode::kStopped, "{} is {}: {}", config_.name,
                name_of(view.state), view.reason);
  }

  Error not_serving() const {
    return {ErrorCode::kUnavailable,
            fmt::format("{} is {}; use another node", config_.name, name_of(standing_.view().state))};
  }
  static Error no_repository() { return {ErrorCode::kInvalid, "the shard has no repository; set `repo`"}; }

  const Config config_;
  Storage storage_;
  Standing standing_;
  Links links_;
  Repairs repairs_;
  Service service_;
  Housekeeping housekeeping_;
  RepositoryWatch repository_watch_;
  Task verify_duty_;
  Task second_watch_;
  std::array<Task, 2> vetting_;
  Task origin_duty_;
  SelfCheck self_check_;
  std::atomic<bool> pages_vetted_ = false;
  Mutex stop_mutex_;
  Mutex members_mutex_;  // Two requests at once must not each count on the other's copy.
  Mutex switchover_mutex_;
  std::stop_source drains_called_off_;
  std::atomic<bool> is_draining_ = false;
  Mutex resync_mutex_;
  Task role_thread_;
  PageCheck page_check_;
  Task room_watch_;
  Task fill_watch_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::start(const Config& from_file) {
  const Config config = with_shard_settings(from_file);
  const PeerIdentity identity = TRY(peer_identity(config, ""));
  if (!config.repo.empty()) TRY(repo::Repository::open(repository_options(config)));
  if (!config.second_repo.empty()) {
    const auto second = repo::Repository::open(repository_options(config.for_second()));
    if (!second) return fail(second.error().context("second_repo, whose settings all begin with second_"));
    TRY(require_key_for_second(config, **second));
  }
  auto control = TRY(Control::open(config.data_dir, Control::IfDamaged::kAwaitResync));
  // No earlier release has used an empty folder.
  if (control->state().history.entries().empty()) (void)note_pages_vetted(config.data_dir);
  auto clients = TRY(pgwire::Server::start({.listen = config.client_listen,
                                            .tls = identity.tls,
                                            .max_connections = config.max_connections,
                                            .decoy_secret = config.peer_secret.value}));
  return std::make_unique<RunningNode>(config, std::move(control), std::move(clients));
}

}  // namespace tideline
