#include "node/roles/follower.h"

#include "base/logging.h"
#include "node/archiving/archive_deputy.h"
#include "node/common/time_limit.h"
#include "node/common/waiting.h"
#include "node/parts/missing_volume.h"
#include "node/peers/standbys.h"
#include "node/roles/copies.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/page_sources.h"
#include "node/roles/resync_room.h"
#include "node/roles/shared_origin.h"
#include "pages/replay_target.h"
#include "repair/executor.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "shard/rollback.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr Duration kCurrentWithin = 750ms;  // A node serves once it is no further behind than this.
constexpr Duration kLagSampleGap = 20ms;
constexpr Duration kNoticeTime = 30ms;
constexpr Duration kNamingTime = 2s;
constexpr Duration kLongestProof = 5s;
constexpr Duration kDamageCheckGap = 500ms;
constexpr std::uint64_t kLeastLeadBytes = 64 * kMiB;  // Of the log over replay. Less would leave links idle.
constexpr std::uint64_t kRoomForEachUnreplayedByte = 8;
constexpr std::uint64_t kLeastUnreplayedBytes = 2 * kMiB;
constexpr Duration kTurnGap = 50ms;
constexpr Duration kLongestCensus = 5min;
constexpr Duration kLongestStuckReplay = 5s;
constexpr int kTimeoutsToBeginRewind = 3;
constexpr int kRoundTripsToStream = 6;
constexpr std::size_t kConduitsBetweenMachines = 8;  // A network may cap each connection; loopback does not.

class Follower {
 public:
  Follower(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
           const Turn& turn)
      : config_(links.config),
        storage_(storage),
        standing_(standing),
        links_(links),
        service_(service),
        repairs_(repairs),
        turn_(turn) {}

  role::Parted run() {
    Result<> outcome = prepare();
    if (outcome) outcome = stream();
    if (outcome && by_pages_ && !receiver_->failure() && !turn_.stop.stop_requested())
      outcome = copy_and_stream();
    if (outcome && caught_up_for_resync_ && !turn_.stop.stop_requested()) outcome = resync_and_stream();
    disconnect();                           // The receiver's threads use the instance.
    storage_.discarded_rows.await_pages();  // It may lead next.
    if (Result<> well = service_.check_instance(); !well) outcome = well;

    parting_.why = outcome ? lost_.value_or(Error{ErrorCode::kStopped, "the turn ended"}) : outcome.error();
    if (lost_ && lost_->code == ErrorCode::kNotFound) {
      report_warning("follow.log_gone", "resyncing, because {}", lost_->message);
      repairs_.resync_wanted = ResyncCause::kLogGone;
    }
    return parting_;
  }

 private:
  // Leaves a receiver whose primary's history the log has adopted.
  Result<> prepare() {
    if (links_.records.known()->member(turn_.leader) == nullptr) TRY(read_record());  // Just added.
    const ShardRecord record = *links_.records.known();
    const Member* leader = record.member(turn_.leader);
    if (leader == nullptr) return fail(ErrorCode::kNotFound, "{} is not a member", turn_.leader);
    leader_ = *leader;
    while (true) {
      TRY(connect());
      if (TRY(share_origin())) continue;
      const RepairPlan plan = TRY(choose());
      TRY(while_preparing([&] { return keep_lost_numbers(storage_, record_or_worst_case(), plan.fork); }));
      storage_.make_room(
          std::min({plan.fork, primary_.needed_by_others, primary_.archived.value_or(Lsn::max())}));
      if (plan.pages == PagesToCopy::kNone) return while_preparing([this] { return cut(); });
      disconnect();
      if (plan.waits_for_record)
        return fail(ErrorCode::kUnavailable, "waiting for the timeline of {} to be recorded", leader_.name);
      TRY(plan.follows_rollback ? follow_rollback(plan) : repair(plan));
    }
  }

  // Gives whether it did, and so must connect anew.
  Result<bool> share_origin() {
    const RepairFacts known = facts();
    if (!primary_has_origin_ || known.log_end != Lsn() || known.state.condition != Condition::kSound ||
        known.resync != ResyncCause::kNone)
      return false;
    TRY(while_preparing([&]() -> Result<> {
      const Origin origin = TRY(ask_for_origin(storage_, links_, leader_, turn_.stop));
      if (origin.page_count == 0)
        return storage_.control().update([&](ControlState& state) { state.origin = origin; });
      disconnect();
      service_.close_instance(NodeState::kCatchingUp, "restoring on demand, like its primary");
      return take_on_origin(storage_, origin, primary_);
    }));
    return receiver_ == nullptr;
  }

  Result<> follow_rollback(const RepairPlan& plan) {
    if (service_.instance() != nullptr)
      service_.close_instance(NodeState::kRewinding, "the shard was rolled back");
    for (const Instant began = now(); !plan.log_first && !turn_.stop.stop_requested();
         sleep_for(kTurnGap, turn_.stop)) {
      const ShardRecord record = *links_.records.known();
      const std::vector<NodeReport> others =
          links_.peers->canvass(record.members, {.patience = config_.failover_timeout / 2}, turn_.stop)
              .reports;
      const NodeReport* leader = report_of(others, leader_.name);
      const bool early = now() < began + config_.failover_timeout * kTimeoutsToBeginRewind;
      if (leader == nullptr || leader->starved || !standbys_to_copy_from(record, others, primary_).empty() ||
          !another_rewinds_first(record, config_.name, others, early))
        break;
    }
    return while_preparing([&] { return repair(plan); });
  }

  // A new primary that has no other standby waits for this, however long it takes.
  Result<> while_preparing(const std::function<Result<>()>& work) {
    const bool nested = standing_.set_preparing(true);
    Result<> outcome = work();
    standing_.set_preparing(nested);
    return outcome;
  }

  // What the copy itself takes is made up by log.
  Result<> copy_and_stream() {
    disconnect();
    parting_.streamed = false;
    TRY(repair(*std::exchange(by_pages_, std::nullopt)));
    TRY(prepare());
    return stream();
  }

  Result<> resync_and_stream() {
    disconnect();
    parting_.streamed = false;
    TRY(prepare());
    return stream();
  }

  void disconnect() {
    if (receiver_) lost_ = receiver_->failure();
    receiver_.reset();
  }

  Result<> connect() {
    const Duration patience = config_.failover_timeout;
    const Instant asked_at = now();
    const NodeReport report =
        TRY(links_.peers->ask(leader_, {.request = Request::kAwaitLeader, .patience = patience}, turn_.stop));
    if (!report.leading) return fail(ErrorCode::kUnavailable, "{} does not lead", leader_.name);
    const Duration handshakes = std::min(now() - asked_at, patience / 2) * kRoundTripsToStream;
    TRY(links_.repo.tally_keeper().hear_from(leader_, turn_.timeline, turn_.stop));
    parting_.last_heard = now();

    // The rest of the timeout is for asking the others.
    ReceiverOptions options{.silence_limit = patience * 3 / 4,
                            .zone = zone_of(*links_.records.known(), config_.name),
                            .server = links_.peer_server.get(),
                            .locate = [&links = links_](const std::string& name) {
                              return locate_stream(links.config, *links.records.known(), name);
                            }};
    if (config_.uses_tls()) options.conduits = kConduitsBetweenMachines;
    PeerIdentity self = links_.peers->self();
    self.name = stream_name(self.name, config_.peer_address);
    auto admitted =
        LogReceiver::connect(self, peer_route(config_, leader_), options, now() + patience + handshakes);
    if (!admitted && admitted.error().code == ErrorCode::kDenied) {
      links_.address_confirmed = false;
      if (standing_.view().serving())
        service_.shut_clients_out(NodeState::kCatchingUp, admitted.error().message);
    }
    receiver_ = TRY(std::move(admitted));
    const Timeline timeline = receiver_->greeting().history.newest();
    standing_.promise(timeline, leader_.name);
    if (timeline != turn_.timeline || !standing_.may_follow(timeline)) {
      return fail(ErrorCode::kConflict, "{} leads timeline {}, not {}", leader_.name, timeline.number,
                  turn_.timeline.number);
    }
    TRY(require_known_history(receiver_->greeting().history));
    primary_ = primary_facts(config_, receiver_->greeting(), report);
    links_.address_confirmed = true;
    hear(report);
    storage_.heard_saved(receiver_->greeting().saved);
    heard_saved_ = receiver_->greeting().saved;
    return {};
  }

  // This log may be all that is left to show that etcd has gone back in time.
  Result<> require_known_history(const History& leaders) {
    const NodeReport own = standing_.report();
    if (repairs_.resync_wanted == ResyncCause::kAsked ||
        !has_forgotten_timeline(own, leaders, *links_.records.known()))
      return {};
    TRY(read_record());
    if (!has_forgotten_timeline(own, leaders, *links_.records.known())) return {};
    return fail(ErrorCode::kConflict,
                "{} has writes of timeline {}, which {} lacks, so etcd has gone back in time; run `tideline "
                "recover-etcd`, or give them up with `tideline resync {}`",
                config_.name, last_written(own).number, leader_.name, config_.name);
  }

  void hear(const NodeReport& leader) {
    if (!leader.needs.empty()) storage_.set_needs(leader.needs);
    standing_.led_under(leader.record_generation);
    primary_names_all_ = leader.gives_notice;
    primary_was_cut_off_ = leader.was_cut_off;
    primary_has_origin_ = leader.has_origin;
  }

  RepairFacts facts() const {
    RepairFacts facts = repair_facts(config_, storage_, *links_.records.known(), primary_);
    if (!resync_waits()) facts.resync = repairs_.resync_wanted;
    return facts;
  }

  bool resync_waits() const { return catches_up_first_ && repairs_.resync_wanted == ResyncCause::kAsked; }

  bool must_catch_up_before_resync() const {
    if (repairs_.resync_wanted != ResyncCause::kAsked || caught_up_for_resync_) return false;
    const RepairPlan unasked =
        plan_repair(repair_facts(config_, storage_, *links_.records.known(), primary_));
    if (unasked.pages != PagesToCopy::kNone || !require_volumes(storage_.control())) return false;
    return lacks_room_to_resync(config_.data_dir, primary_.log_end.bytes_since(unasked.fork));
  }

  // A rollback takes a timeline of its own before its election, and only the record tells it from a failover.
  bool may_have_missed_rollback() const {
    const std::uint64_t known = links_.records.known()->claimed.number;
    const History own = standing_.report().history;
    return std::ranges::any_of(primary_.history.entries(), [&](const History::Entry& entry) {
      const bool has_followed =
          std::ranges::count(own.entries(), entry.timeline, &History::Entry::timeline) > 0;
      return !has_followed && known < entry.timeline.number && entry.timeline.number < turn_.timeline.number;
    });
  }

  // This node may hold what the shard has given up.
  Result<> read_record_without_clients() {
    if (standing_.view().serving())
      service_.shut_clients_out(NodeState::kCatchingUp, "asking etcd whether the shard has gone back");
    TRY(links_.records.refresh(turn_.stop));
    return {};
  }

  // Clients stay only if etcd answers at once.
  Result<> read_record() {
    if (links_.records.refresh(TimeLimit(config_.failover_timeout / 4, turn_.stop).token())) return {};
    return read_record_without_clients();
  }

  bool knows_timeline() const { return links_.records.known()->claimed.number >= turn_.timeline.number; }

  // A timeline that etcd has not told of may have come with a loss of data.
  ShardRecord record_or_worst_case() const {
    const bool is_known = knows_timeline();
    ShardRecord record = *links_.records.known();
    if (!is_known) record.lossy_timeline = turn_.timeline.number;
    return record;
  }

  Result<RepairPlan> choose() {
    if (may_have_missed_rollback()) TRY(read_record());
    if (const NodeReport own = standing_.report();
        !knows_timeline() && own.history.fork_from(primary_.history) < own.end)
      (void)links_.records.refresh(TimeLimit(config_.failover_timeout / 4, turn_.stop).token());
    catches_up_first_ = must_catch_up_before_resync();
    const bool record_is_current = knows_timeline();
    const RepairPlan plan = plan_repair(facts());
    if (plan.pages != PagesToCopy::kDiverged || record_is_current) return plan;
    TRY(read_record_without_clients());  // Only etcd says whether this timeline came with a loss of data.
    return plan_repair(facts());
  }

  // The log arrives and is replayed meanwhile. Without an answer, that will do.
  std::optional<RepairPlan> weigh(RepairFacts known, const std::stop_token& stop) {
    const auto absence = survey_absence(config_, links_.peers->self(), leader_, storage_.log(), known, stop);
    if (!absence) {
      report_info("catch_up.chosen", "by log, since {}", absence.error().message);
      return std::nullopt;
    }
    known.absence = *absence;
    const RepairPlan plan = plan_repair(known);
    report_info("catch_up.chosen",
                "by {}: replay would take as long as copying {} MiB, and {} MiB of pages changed",
                plan.pages == PagesToCopy::kChanged ? "pages" : "log", plan.costs.by_log / kMiB,
                plan.costs.by_pages / kMiB);
    return plan.pages == PagesToCopy::kChanged ? std::optional(plan) : std::nullopt;
  }

  Result<> cut() {
    const PrimaryFacts& primary = primary_;
    const History& history = primary.history;
    Log& log = storage_.log();
    const Lsn fork = log.history().fork_from(history);
    if (log.saved().get() > fork) {
      service_.close_instance(NodeState::kRewinding, "an operator gave up log that this node has replayed");
      // The checkpointer may have written past the fork meanwhile.
      if (needs_rewind(storage_.control().state(), history)) {
        return fail(ErrorCode::kConflict, "this node must rewind");
      }
    }
    return discard_tail(history);
  }

  Result<> discard_tail(const History& history) {
    const Lsn fork = storage_.log().history().fork_from(history);
    // A serving standby only loses a tail that it never showed to anyone.
    const bool rewinding = fork < storage_.log().end() && !standing_.view().serving();
    if (rewinding) begin_rewind(fork);
    return or_give_up(cut_log(storage_, history, rewinding));
  }

  void begin_rewind(Lsn fork) {
    const std::uint64_t discarded = storage_.log().end().bytes_since(fork);
    const std::string damage = storage_.control().state().unusable_because;
    standing_.set_state(NodeState::kRewinding,
                        !damage.empty() ? "fetching from the other nodes, since " + damage
                                        : fmt::format("{} bytes of its log from {} on are not in that of {}",
                                                      discarded, fork, leader_.name));
    repairs_.note_repair(RejoinMethod::kRewind, 0);
    repairs_.set_last_rewind(
        {.diverged = true, .source = leader_.name, .fork = fork, .discarded_log_bytes = discarded});
  }

  Result<> repair(const RepairPlan& plan) {
    RejoinMethod method = RejoinMethod::kReplay;
    if (plan.pages == PagesToCopy::kDiffering) {
      method = RejoinMethod::kResync;
      if (repairs_.resync_is_new.exchange(false)) TRY(drop_resync_mark(storage_.control()));
      service_.close_instance(NodeState::kResyncing,
                              fmt::format("copying the pages that differ from those of {}", leader_.name));
    } else if (plan.pages == PagesToCopy::kDiverged) {
      method = RejoinMethod::kRewind;
      if (service_.instance() != nullptr)
        service_.close_instance(NodeState::kRewinding, "its pages have diverged");
      begin_rewind(plan.fork);
    } else {
      service_.close_instance(NodeState::kCatchingUp, "copying the pages that changed while it was away");
    }
    CopyProgress& progress = repairs_.copy_progress;
    progress.bytes_total = progress.bytes_done = progress.bytes_copied = 0;
    Repair repair(storage_, primary_, plan, progress);
    Result<> outcome = while_preparing(
        [&] { return repair.prepare_log([this] { standing_.giving_up_log(); }, turn_.stop); });
    if (outcome) outcome = plan.log_first ? copy_while_streaming(repair) : copy_unless_needed(repair);
    if (outcome) outcome = repair.finish();
    repairs_.note_repair(method, progress.bytes_copied);
    if (!outcome && forgoes_resync(outcome.error())) {
      report_warning("resync.given_up", "{}", outcome.error().message);
      repairs_.give_up_resync(outcome.error());
      return {};
    }
    TRY(or_give_up(std::move(outcome)));
    if (method == RejoinMethod::kResync) repairs_.resync_wanted = ResyncCause::kNone;
    RewindSummary summary = repairs_.last_rewind();
    summary.pages = repair.diverged_pages();
    if (method == RejoinMethod::kRewind) report_info("rewind.done", "copied {} pages", summary.pages);
    if (method == RejoinMethod::kRewind) repairs_.set_last_rewind(std::move(summary));
    return {};
  }

  // No source has a page, so this node's may be the last sound copy. It must serve for the others to get
  // that.
  bool forgoes_resync(const Error& error) const {
    return repairs_.resync_wanted == ResyncCause::kAsked && error.code == ErrorCode::kUnavailable &&
           storage_.control().state().condition == Condition::kSound && primary_is_damaged_;
  }

  Result<> copy(Repair& repair, const std::stop_token& stop) {
    const ShardRecord record = *links_.records.known();
    const Canvass answers =
        links_.peers->canvass(record.members, {.patience = config_.failover_timeout / 10}, stop);
    PageSources sources(config_, links_.peers->self(),
                        standbys_to_copy_from(record, answers.reports, primary_), leader_, primary_, stop);
    // Whatever made this node's pages wrong may have done the same to another standby's.
    if (repairs_.resync_wanted == ResyncCause::kAsked) sources.prefer_primary();
    Sources from = sources.sources();
    from.kept = [&](ByteView request) {
      return links_.peers->call(leader_, Request::kKeptRecords, request, now() + kLongestCensus, stop);
    };
    Result<> outcome = repair.copy_pages(from, stop);
    primary_is_damaged_ = sources.primary_is_damaged();
    return outcome;
  }

  // A primary that loses its last sync standby needs this node's flush, and its pages wait for that too.
  Result<> copy_unless_needed(Repair& repair) {
    const EitherStop needed(turn_.stop);
    const Task watch = start_task("repair-watch", [&](const std::stop_token& stop) {
      while (sleep_for(config_.failover_timeout / 4, stop)) {
        const auto report = links_.peers->ask(leader_, {.patience = config_.failover_timeout}, stop);
        if (report && report->starved) needed.source().request_stop();
      }
    });
    return copy(repair, needed.token());
  }

  Result<> copy_while_streaming(Repair& repair) {
    TRY(connect());
    const EitherStop ended(turn_.stop);
    Result<> outcome;
    {
      const OnStop fence(turn_.stop, [&] { receiver_->fence(); });
      outcome = start_stream(ended, [] { return StandbyReport{.oldest_snapshot = kRebuilding}; });
      // A primary hands out pages only once its timeline is recorded, which may wait for this stream.
      for (Backoff pause(10ms, 1s); outcome;) {
        outcome = copy(repair, ended.token());
        if (outcome || outcome.error().code != ErrorCode::kUnavailable || forgoes_resync(outcome.error()) ||
            !sleep_for(pause.next(), ended.token()))
          break;
        standing_.set_reason(std::exchange(outcome, {}).error().message, false);
      }
      end_stream();
    }
    disconnect();
    return outcome || !lost_ ? outcome : fail(ErrorCode::kUnavailable, "{}", lost_->message);
  }

  template <class T>
  Result<T> or_give_up(Result<T> outcome) {
    if (!outcome && outcome.error().code == ErrorCode::kCorrupt) service_.give_up_on(outcome.error());
    return outcome;
  }

  Result<> stream() {
    TRY(fault_point("follow.before_stream"));
    if (resync_waits()) {
      service_.shut_clients_out(NodeState::kCatchingUp, following() + ", to catch up before its resync");
    } else if (standing_.view().serving()) {
      standing_.set_reason(following());
      serving_ = true;
    } else {
      service_.shut_clients_out(NodeState::kCatchingUp, following());
    }
    const RepairFacts at_start = facts();
    if (service_.instance() != nullptr) storage_.discarded_rows.await_pages();

    // The link is scarcest, so the log comes first.
    const EitherStop ended(turn_.stop);
    const OnStop fence(turn_.stop, [&] { receiver_->fence(); });
    Result<> outcome = start_stream(
        ended,
        [this, redo = at_start.state.redo] {
          const auto instance = service_.replaying.borrow();
          if (!instance) return StandbyReport{.replayed = redo, .oldest_snapshot = redo};
          const bool serving = serving_;
          return StandbyReport{.replayed = instance->replayer().replayed().get(),
                               .oldest_snapshot = oldest_snapshot(instance->database()),
                               .serving = serving,
                               .unread = serving && instance->database().unread()};
        },
        [this, own_end = storage_.log().end()] { return horizon(own_end); },
        std::bind_front(&Follower::disk_limit, this, at_start.state.redo,
                        primary_.history.entries().back().start));
    if (outcome) outcome = or_give_up(service_.open_instance());
    parting_.streamed = outcome.has_value();
    if (outcome && std::exchange(cache_is_cold_, false) && worth_surveying(at_start))
      by_pages_ = weigh(at_start, ended.token());
    if (!outcome || by_pages_) {
      end_stream();
      return outcome;
    }

    const auto archiving = offer_to_archive(storage_, links_, links_.repo);
    service_.clients->hold_logins({});
    if (await_passing_of_lost_numbers(ended.token()) && !serving_) outcome = catch_up(ended.token());
    if (outcome && serving_) wait_for_trouble(ended.token());

    // An election may follow. Clients that look for a primary would meanwhile go round all nodes, and
    // pay for a login on each.
    service_.clients->hold_logins(now() + config_.failover_timeout / 2);
    end_stream();
    return outcome;
  }

  // Log that arrives further ahead of replay than this leaves the log's buffer, and must be read back from
  // the disk.
  Lsn horizon(Lsn own_end) const {
    const auto instance = service_.replaying.borrow();
    if (serving_) return Lsn::max();
    const Lsn replayed = instance ? instance->replayer().replayed().get() : Lsn();
    return std::max(replayed, own_end) + std::max(config_.log_buffer / 2, kLeastLeadBytes);
  }

  // Replay needs room for new pages before any log can go. So missed log must not take the disk ahead of it.
  // Nor may it leave a crash more than `redo_distance` to replay. Once the node serves, flow control sees to
  // that.
  Lsn disk_limit(Lsn redo, Lsn timeline_start) const {
    const Lsn saved = heard_saved_;
    if (storage_.log().end() >= saved) return Lsn::max();  // Replay may be waiting for this flush.
    if (saved <= timeline_start) return Lsn::max();  // So may the election, and no log goes before that ends.
    const auto instance = service_.replaying.borrow();
    const Lsn replayed = instance ? instance->replayer().replayed().get() : redo;
    const std::uint64_t room = storage_.log().disk_room().for_writes.bytes_since(replayed);
    if (instance) redo = ReplayTarget(instance->cache()).redo();
    const Lsn recoverable = serving_ ? Lsn::max() : redo + config_.redo_distance;
    return std::max(std::min(replayed + room / kRoomForEachUnreplayedByte, recoverable),
                    replayed + kLeastUnreplayedBytes);
  }

  // On the receiver's threads.
  Lsn oldest_snapshot(txn::Database& database) {
    if (!serving_) return database.oldest_snapshot();
    const Instant time = now();
    saved_trail_.note(time, heard_saved_);
    return database.let_go_until(kept_for_lag(saved_trail_, time, kLongestUsualLag),
                                 kept_for_lag(saved_trail_, time, kLagWithoutReaders));
  }

  Result<> start_stream(const EitherStop& ended, std::function<StandbyReport()> report,
                        std::function<Lsn()> horizon = {}, std::function<Lsn()> disk_limit = {}) {
    storage_.enter_timeline();
    standing_.hears_primary_until(now() + config_.failover_timeout);
    standing_.set_following(storage_.log().flushed(), primary_.log_end,
                            {turn_.timeline, receiver_->greeting().lineage});
    return receiver_->start(
        storage_.log(), {.report = std::move(report),
                         .on_progress =
                             [this](const PrimaryProgress& primary) {
                               standing_.hears_primary_until(primary.last_heard + config_.failover_timeout);
                               standing_.set_primary_clock(primary.clock);
                               heard_saved_ = primary.saved;
                               storage_.keep_for_shard(primary.retention_floor);
                               storage_.set_archived(primary.archived,
                                                     links_.repo.tally_keeper().seen_in(turn_.timeline));
                             },
                         .on_lost = [ended = ended.source()](const Error&) { ended.request_stop(); },
                         .horizon = std::move(horizon),
                         .disk_limit = std::move(disk_limit)});
  }

  void end_stream() {
    receiver_->fence();
    standing_.set_activity(Standing::Activity::kIdle);
    parting_.last_heard = receiver_->primary().last_heard;
  }

  std::string following() const {
    return fmt::format("following {} on timeline {}", leader_.name, turn_.timeline.number);
  }

  // Also for a standby that goes on serving, since it had not yet replayed what it has cut.
  bool await_passing_of_lost_numbers(const std::stop_token& stop) {
    for (Backoff pause(5ms, kDamageCheckGap); !hand_over_lost_numbers(links_, leader_, stop);) {
      if (service_.instance()->failure() || !sleep_for(pause.next(), stop)) return false;
    }
    return true;
  }

  // I11 and I14. It must reach all that was saved when it connected, which covers whatever it showed
  // before a restart, and that must include this timeline's start.
  Result<> catch_up(const std::stop_token& stop) {
    Instance& instance = *service_.instance();
    const Watermark& replayed = instance.replayer().replayed();
    const PrimaryGreeting& primary = receiver_->greeting();
    // Until the primary has noticed this stream, it may clean up what a first query here would need.
    sleep_for(kNoticeTime, stop);
    const Lsn least =
        std::max({primary.saved, receiver_->primary().saved, primary.history.entries().back().start + 1});
    await_unrivalled_primary(stop);
    PositionTrail saved(kCurrentWithin);
    while (!stop.stop_requested() && !instance.failure()) {
      saved.note(now(), receiver_->primary().saved);
      if (!replayed.wait(std::max(least, saved.since(now() - kCurrentWithin)), now() + kLagSampleGap, stop))
        continue;
      if (resync_waits()) return make_room_for_resync(stop);
      const Lsn reached = replayed.get();
      if (instance.replayer().consistent() && TRY(instance.ready_for_clients())) {
        serving_ = true;
        // Under a heavy load, replay may never be idle enough to see this itself.
        ReplayTarget(instance.cache()).note_caught_up();
        serve_copies(standing_, links_, service_);
        if (!await_sync_set(stop)) break;
        standing_.rejoined(repairs_.finish_rejoin());
        service_.let_clients_in(NodeState::kStandby, following());
        break;
      }
      (void)replayed.wait(reached + 1, now() + kLagSampleGap, stop);
    }
    return {};
  }

  [[nodiscard]] bool is_needed_in_sync_set(const ShardRecord& record) const {
    if (record.growing) return true;
    if (record.timeline != turn_.timeline || !may_be_sync(record, record.primary, config_.name)) return false;
    return std::ranges::any_of(record.sync_set, [&](const std::string& seated) {
      return !record.is_barred(seated) && !may_be_sync(record, record.primary, seated);
    });
  }

  // No client may come in while writes are saved on one disk, or in one zone if this is another. The primary
  // must hear before this that the node could serve, since it seats a far one only then.
  bool await_sync_set(const std::stop_token& stop) {
    for (Backoff pause(5ms, kDamageCheckGap); is_needed_in_sync_set(*links_.records.known());) {
      standing_.set_reason(following() + ", which has yet to record a synchronous standby in etcd", false);
      if (service_.instance()->failure() || !sleep_for(pause.next(), stop)) return false;
      (void)links_.records.refresh(stop);
    }
    return true;
  }

  Result<> make_room_for_resync(const std::stop_token& stop) {
    const auto on_wait = [this](const std::string& owner) {
      standing_.set_reason(fmt::format("{}. Its resync waits for room, which log takes that is kept for: {}",
                                       following(), owner));
    };
    const Result<> shed =
        shed_replayed_log(storage_.control(), storage_.log(), service_.instance()->cache(), on_wait, stop);
    // The pages are in doubt, so a failed checkpoint is one more reason to go on.
    if (!shed && !stop.stop_requested()) report_warning("resync.log_kept", "{}", shed.error().message);
    caught_up_for_resync_ = !stop.stop_requested();
    return {};
  }

  // An older disk takes this machine's member of etcd back too, which may then name a deposed primary. What
  // that one has saved does not cover what this node showed before. But it names no new process.
  void await_unrivalled_primary(const std::stop_token& stop) {
    if (!config_.etcd_peers.contains(config_.name)) return;
    const auto may_serve = [this] {
      return primary_names_all_ ? links_.records.known()->seat(config_.name) == standing_.self()
                                : !primary_was_cut_off_;
    };
    const Instant named_by = now() + kNamingTime;
    for (Backoff pause(5ms, kDamageCheckGap); !may_serve() && !service_.instance()->failure();) {
      standing_.set_reason(following() + ", which has yet to show that it still leads", false);
      if (!sleep_for(pause.next(), stop)) return;
      ask_leader(stop);
      (void)links_.records.refresh(stop);
      // etcd may take no writes.
      if (now() > named_by && !may_serve() &&
          links_.peers->call(leader_, Request::kRuleOutRivals, {}, now() + kLongestProof, stop))
        return;
    }
  }

  void wait_for_trouble(const std::stop_token& stop) {
    const Instance& instance = *service_.instance();
    while (!stop.stop_requested() && !instance.failure()) {
      (void)instance.replayer().replayed().wait(Lsn::max(), now() + kDamageCheckGap, stop);
      if (stop.stop_requested() || instance.failure()) return;
      ask_leader(stop);
    }
  }

  void ask_leader(const std::stop_token& stop) {
    const auto report = links_.peers->ask(leader_, {.patience = kDamageCheckGap}, stop);
    if (!report || !report->leading) return;
    hear(*report);
    relieve_if_stuck(*report);
  }

  // A winner that lacks pages cannot finish its replay while their repository is away. A whole node can.
  void relieve_if_stuck(const NodeReport& leader) {
    if (std::exchange(leader_replayed_, leader.replayed) != leader.replayed) leader_moved_at_ = now();
    const ShardRecord record = *links_.records.known();
    if (!leader.lacks_pages || leader.replayed > primary_.history.entries().back().start ||
        now() < leader_moved_at_ + kLongestStuckReplay || storage_.control().state().lacks_pages() ||
        record.paused || record.is_barred(config_.name))
      return;
    report_warning("election.relieving", "{} cannot fetch the pages that it lacks, so this node takes over",
                   leader_.name);
    (void)standing_.order(Mandate::kTakeOver, {});
  }

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  Repairs& repairs_;
  const Turn& turn_;
  Member leader_;
  PrimaryFacts primary_;  // As of the connection.
  std::atomic<bool> serving_ = false;
  std::atomic<Lsn> heard_saved_;
  PositionTrail saved_trail_{kLongestUsualLag};  // For the receiver's threads, once those run.
  bool primary_names_all_ = false;
  bool primary_was_cut_off_ = false;
  bool cache_is_cold_ = service_.instance() == nullptr;  // A warm one is worth more than a copy saves.
  bool primary_is_damaged_ = false;  // It had no sound copy of a page that the last repair asked for.
  bool primary_has_origin_ = false;
  bool catches_up_first_ = false;
  bool caught_up_for_resync_ = false;
  Lsn leader_replayed_;
  Instant leader_moved_at_ = now();
  std::optional<RepairPlan> by_pages_;
  role::Parted parting_;
  std::optional<Error> lost_;  // Why the last stream ended.
  std::unique_ptr<LogReceiver> receiver_;
};

}  // namespace

role::Parted follow(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                    const Turn& turn) {
  return Follower(storage, standing, links, service, repairs, turn).run();
}

}  // namespace tideline
