#include "node/roles/leader.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "node/archiving/link_order.h"
#include "node/archiving/standby_backup.h"
#include "node/config/repo_settings.h"
#include "node/peers/standbys.h"
#include "node/roles/carried_numbers.h"
#include "node/roles/copies.h"
#include "node/roles/identity.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/members_mark.h"
#include "node/roles/notices.h"
#include "node/roles/rival_check.h"
#include "node/roles/sites/promoted_numbers.h"
#include "node/roles/sites/site_fence.h"
#include "node/roles/write_stop.h"
#include "repair/damaged_pages.h"
#include "repo/archive/archive_reader.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

constexpr Duration kBusyTick = 5ms;
constexpr Duration kIdleTick = 100ms;
constexpr Duration kNoticeRetryGap = 1s;
constexpr Duration kSuccessorGap = 1s;
constexpr Duration kLongestStranding = 5s;  // By then, a standby knows whether it reaches etcd.
constexpr int kTimeoutsToReconnect = 10;
constexpr Duration kLongestIsolation = 2s;  // etcd is read once a second.

Error deposed() { return {ErrorCode::kStopped, "a newer timeline was claimed"}; }

// While the repository is away, only what earlier primaries said shows how much of their log it has.
Lsn archived_earlier(Storage& storage, Links& links) {
  const Lsn seen = links.repo.tally_keeper().seen_at_least(Lsn::max());
  const Lsn started = storage.log().history().entries().back().start;
  return std::max(storage.archived(), seen == Lsn::max() ? Lsn() : std::min(seen, started));
}

}  // namespace

Leader::~Leader() {
  standing_.end_turn();
  standing_.set_activity(Standing::Activity::kIdle);
  const bool promoted = service_.instance() != nullptr && service_.instance()->promoted();
  if (promoted) {
    service_.instance()->interrupt();
    service_.shut_clients_out(NodeState::kCatchingUp, ended_because_);  // First, as the rest may be slow.
  }
  service_.leader.withdraw();
  mending_.stop();
  second_.reset();
  scheduler_.reset();
  settings_.reset();
  presence_.reset();
  if (promoted) service_.close_instance(NodeState::kCatchingUp, ended_because_);
  archiver_.reset();
  sync_keeper_.reset();
  close_sender_.reset();
  sender_.reset();
  storage_.keep_for_shard(storage_.needed_by_members());
}

Result<> Leader::run(const std::string& why, Order* order) {
  Log& log = storage_.log();
  const Lsn started = TRY(log.start_timeline(turn_.timeline));
  TRY(fault_point("promotion.timeline_started"));
  if (turn_.stop.stop_requested()) return fail(deposed());
  // Only a shard that has deleted no log could make a whole archive. A restored one's log starts past zero.
  if (links_.records.known()->timeline == Timeline() || log.start() == Lsn())
    links_.repo.tally_keeper().note_no_archive();
  if (links_.records.known()->timeline == Timeline()) links_.repo.tally_keeper().home().settle();
  SenderOptions options{
      .heartbeat = std::min<Duration>(100ms, config_.failover_timeout / 10),
      .silence_limit = config_.failover_timeout * 3,
      .lag_limit = config_.failover_timeout,
      .zone = zone_of(*links_.records.known(), config_.name),
      .on_change = [this] { standbys_changed_.ring(); },
      .limps = [this](const std::string& stream) { return links_.others->limping(plain_name(stream)); },
      .admit = std::bind_front(admit_standby, std::ref(links_))};
  if (links_.repo.repository()) {
    options.open_archive = [repository = links_.repo.repository(),
                            history = log.history()](const std::stop_token& stop) {
      return repo::read_archive(repository, history, stop);
    };
  }
  sender_ = LogSender::start(*links_.peer_server, log, std::move(options));
  close_sender_.emplace(turn_.stop, [this] { sender_->close(); });
  standing_.set_activity(Standing::Activity::kLeading);

  const ShardRecord recorded = TRY(record_timeline(started));
  TRY(check_unrivalled());
  standing_.became_primary(turn_.timeline, log.flushed().get());
  storage_.enter_timeline();
  storage_.heard_saved({});  // It has that log by now, or the loss was accepted.
  inherited_needs_ = inherit_needs();
  repairs_.resync_wanted = ResyncCause::kNone;
  TRY(fault_point("promotion.recorded"));
  sync_keeper_ =
      std::make_unique<SyncKeeper>(storage_, standing_, links_, *sender_, recorded, standbys_changed_);
  if (links_.repo.repository()) {
    const bool is_new = links_.repo.tally_keeper().began_without_archive() && !storage_.knows_of_archive();
    using enum repo::Archiver::IfAbsent;
    archiver_ =
        std::make_unique<ArchiveDuty>(storage_, links_, links_.repo, *sender_, is_new ? kCreate : kWait);
    presence_ = start_presence(storage_, links_, links_.repo, *sender_, *archiver_, service_);
  }
  const std::string reason =
      fmt::format("elected on timeline {} at {}: {}", turn_.timeline.number, started, why);
  if (!sync_keeper_->filled()) service_.shut_clients_out(NodeState::kCatchingUp, reason);
  TRY(finish_replay(started));

  Instance& instance = *service_.instance();
  std::optional<OnStop<std::function<void()>>> interrupt;
  interrupt.emplace(turn_.stop, [&instance] { instance.interrupt(); });
  instance.database().set_standby_horizon(Lsn());
  Result<> promoted = instance.promote(*sender_, *links_.records.known(), standing_.primary_clock());
  if (promoted) promoted = pass_promoted_numbers(victory_.claim, instance.database());
  if (promoted) promoted = leave_lost_numbers_behind(storage_, instance.database(), victory_.claim);
  interrupt.reset();
  // A damaged node must not campaign again.
  if (!promoted && !mending_.mend_before_retry(instance.cache(), turn_.stop)) TRY(service_.check_instance());
  TRY(promoted);
  TRY(pass_given_numbers(config_.data_dir, log, instance.database(), *instance.slots().keeper(), turn_.stop));
  instance.set_archived(archived_earlier(storage_, links_));
  // A standby's sessions stay, and can write from here on.
  if (standing_.view().serving()) standing_.set_state(NodeState::kPrimary, reason);
  instance.let_sessions_write();
  service_.clients->hold_logins({});
  TRY(fault_point("promotion.writable"));
  serve_copies(standing_, links_, service_);
  if (instance.backups() != nullptr) {
    settings_ = std::make_unique<SettingsKeeper::Lead>(links_, log.history());
    // A read-only copy fetches only what its clients read.
    const auto schedule = [this] {
      return storage_.control().state().is_read_only() ? repo::ScheduleOptions()
                                                       : schedule_options(links_.settings.current());
    };
    const auto retention = [this](WhichRepo which) {
      return std::bind_front(&SettingsKeeper::Lead::retention, settings_.get(), which);
    };
    if (links_.repo.second())
      second_ = std::make_unique<SecondLead>(storage_, links_, *sender_, *archiver_, service_,
                                             retention(WhichRepo::kSecond));
    if (second_) second_->stand_in_for(*presence_, instance.backups_into(links_.repo.second()), schedule);
    const repo::Scheduler::Policy policy{schedule, retention(WhichRepo::kFirst), links_.repo.second()};
    scheduler_ =
        repo::Scheduler::start(links_.repo.repository(), *instance.backups(), policy,
                               std::bind_front(back_up_on_standby, std::ref(storage_), std::ref(links_)));
  }
  service_.leader.offer(*this);

  const Task forgetting = start_task("lost-numbers", [this](const std::stop_token& stop) {
    forget_lost_numbers_once_saved(storage_, stop);
  });
  const Task forgetting_promoted = start_forgetting_promoted_numbers(links_, log);
  const Task watch = start_task("successor-watch", std::bind_front(&Leader::watch_for_successor, this));
  const Result<> outcome = tend(reason, order);
  ended_because_ = outcome.error().message;
  return outcome;
}

Result<> Leader::check_unrivalled() {
  if (victory_.accepts_loss) return {};
  const Result<> outcome =
      look_for_rivals(standing_, links_, victory_.claim, victory_.losses.members, turn_.stop);
  return turn_.stop.stop_requested() ? fail(deposed()) : outcome;
}

Result<ShardRecord> Leader::record_timeline(Lsn started) {
  ShardRecord record = *links_.records.known();
  for (Backoff pause(10ms, 500ms); record.timeline != turn_.timeline;) {
    ShardRecord next = record;
    TRY(record_leadership(next, turn_.timeline, standing_.self(),
                          victory_.alone ? Seats{} : TRY(first_sync_set(record, started))));
    note_closed(next, storage_.log().history());
    // Its free pages are not the blank ones of the restore, so all others must copy its own.
    if (victory_.predates_rollback)
      next.breaks.add({.kind = Break::Kind::kUndoneRollback, .timeline = turn_.timeline});
    next.breaks.note_fork(record.timeline, storage_.log().history().entries().back().start);
    TRY(check_unrivalled());
    if (const Result<> given = give_notice(links_, record, next, turn_.stop, victory_.losses.gone_for_good());
        !given) {
      standing_.set_reason(given.error().message);
      if (!sleep_for(kNoticeRetryGap, turn_.stop)) return fail(deposed());
      record = links_.records.refresh(turn_.stop).value_or(record);
      continue;
    }
    TRY(fault_point("promotion.before_record"));
    // Nothing is saved yet, so it does not matter which of several tries takes effect.
    auto stored = links_.records.swap(next, turn_.stop);
    if (stored) {
      record = *std::move(stored);
      break;
    }
    if (auto read = links_.records.refresh(turn_.stop); read && read->revision != record.revision) {
      record = *std::move(read);
      continue;
    }
    standing_.set_reason(stored.error().message);
    TRY(give_way_if_stranded(true));
    if (!sleep_for(pause.next(), turn_.stop)) return fail(deposed());
  }
  // A rollback may have left members out, who know nothing of it.
  if (victory_.claim.breaks.last_rollback().began(victory_.claim.timeline))
    store_members_mark(links_, record);
  return record;
}

Result<Seats> Leader::first_sync_set(const ShardRecord& record, Lsn started) {
  // A standby that is far behind may need long, so only a lack of progress ends the wait.
  Lsn furthest;
  Duration patience = config_.failover_timeout * 3;
  for (Instant progressed = now(); !turn_.stop.stop_requested();) {
    if (now() > progressed + patience) {
      if (!partner_prepares(record)) break;
      progressed = now();
    }
    std::vector<StandbyFitness> holders;
    Seats awaited;
    for (const StandbyProgress& standby : standbys_of(record, *sender_)) {
      if (!standby.connected || !may_be_sync(record, config_.name, standby.name)) continue;
      awaited.push_back({standby.name, standby.incarnation});
      if (standby.flushed > std::exchange(furthest, std::max(furthest, standby.flushed))) progressed = now();
      if (standby.flushed >= started)
        holders.push_back({standby.name,
                           rebuilding(standby) || standby.limps ? Fitness::kLastResort : Fitness::kFitToJoin,
                           standby.incarnation});
    }
    Seats chosen = choose_sync_set(record, config_.name, {}, holders);
    if (!chosen.empty()) return chosen;
    if (awaited.empty()) {
      standbys_changed_.sleep(kIdleTick, turn_.stop);
    } else {
      // Its disk or the archive is slow, and the next claim would begin that work again.
      patience = patience_for(record, config_.failover_timeout) * 3;
      (void)sender_->wait_for_flush(stream_seats(record, awaited), started, now() + kBusyTick, turn_.stop);
    }
  }
  if (turn_.stop.stop_requested()) return fail(deposed());
  return fail(ErrorCode::kTimeout, "no standby flushed the start of timeline {}", turn_.timeline.number);
}

bool Leader::partner_prepares(const ShardRecord& record) {
  const Canvass answers =
      links_.peers->canvass(record.members, {.patience = config_.failover_timeout}, turn_.stop);
  return std::ranges::any_of(answers.reports, [&](const NodeReport& other) {
    const bool hung = other.vitals.symptom && other.vitals.symptom->hung;
    return other.preparing && !hung && other.promised == turn_.timeline &&
           may_be_sync(record, config_.name, other.name);
  });
}

Result<> Leader::give_way_if_stranded(bool needs_etcd) {
  if (!needs_etcd || links_.records.answers()) unstranded_at_ = now();
  if (now() < unstranded_at_ + kLongestStranding) return {};
  unstranded_at_ = now();
  const ShardRecord record = *links_.records.known();
  const std::vector<NodeReport> reports =
      probe_members(standing_, links_, record, Mandate::kNone, config_.failover_timeout / 2, turn_.stop);
  if (!stands_in_the_way(record, config_.name, reports)) return {};
  standing_.end_turn();
  return fail(ErrorCode::kUnavailable, "it can save no write without etcd, which only the others reach");
}

void Leader::watch_for_successor(const std::stop_token& stop) {
  while (sleep_for(kSuccessorGap, stop)) {
    const ShardRecord record = *links_.records.known();
    std::vector<Member> apart = record.members;
    std::vector<Member> following;
    for (const StandbyProgress& standby : standbys()) {
      const Member* member = record.member(standby.name);
      if (!standby.present || member == nullptr) continue;
      following.push_back(*member);
      std::erase(apart, *member);
    }
    for (const NodeReport& report : links_.peers->canvass(apart, {.patience = kSuccessorGap}, stop).reports) {
      if (!supersedes(report, record)) continue;
      const std::uint64_t newer = report.newest_generation();
      standing_.led_under(newer);  // So that no election goes by this record again.
      standing_.resign(turn_.timeline);
      report_warning("role.superseded", "it stands down, since {} has a newer history", report.name);
      // Another etcd holds that record, so only the nodes' own disks keep the news through a restart.
      if (has_leapt_past(newer, record.generation)) spread_notice(links_, following, newer, kSuccessorGap);
      return;
    }
  }
}

Result<> Leader::finish_replay(Lsn started) {
  const std::string doubt = sync_keeper_->doubt();  // Only saved log is replayed.
  if (!standing_.view().serving())
    standing_.set_reason(doubt.empty() ? "replaying its log before it takes writes" : doubt);
  if (const Result<> opened = service_.open_instance(); !opened) {
    if (opened.error().code == ErrorCode::kCorrupt) service_.give_up_on(opened.error());
    return opened;
  }
  const Replayer& replayer = service_.instance()->replayer();
  const bool replayed = replayer.replayed().wait(started, kNever, turn_.stop);
  if (replayed) mending_.mend(service_.instance()->cache(), turn_.stop);
  TRY(service_.check_instance());
  if (!replayed) return fail(deposed());
  if (replayer.consistent()) return {};
  const Error damage{ErrorCode::kCorrupt, "its pages are ahead of the shard's whole log; resync it"};
  service_.give_up_on(damage);
  return fail(damage);
}

// Why clients should look elsewhere, although this node still leads as far as it knows.
std::optional<std::string> Leader::reason_to_refuse_clients(const std::vector<StandbyProgress>& standbys) {
  // Alone among several members, it could not keep the promise that a write is on two nodes.
  if (!admitted_before_ && !sync_keeper_->filled()) {
    return "elected; it takes writes once a standby has caught up, or the others are removed";
  }
  // The others have probably moved on, and clients that find this node first would wait here for ever.
  const Instant lately = now() - config_.failover_timeout;
  // Without etcd, no other standby can take a place in the sync set.
  const auto heard = [&](const StandbyProgress& standby) {
    return standby.last_heard > lately && sync_keeper_->could_save(standby);
  };
  const bool alone =
      !standbys.empty() && std::ranges::none_of(standbys, heard) && links_.records.last_read() < lately;
  if (isolation_.observe(alone) > kLongestIsolation) {
    return "it was the primary, but is cut off from etcd and from its synchronous standbys";
  }
  return std::nullopt;
}

Result<> Leader::tend(const std::string& reason, Order* order) {
  Log& log = storage_.log();
  Instance& instance = *service_.instance();
  const Lsn archived_at_start = archived_earlier(storage_, links_);
  for (bool open = false; !turn_.stop.stop_requested();) {
    if (const std::optional<WhichRepo> fenced = fence_met()) {
      writes_stopped_ = true;
      stand_down(*fenced, *fenced == WhichRepo::kFirst ? *archiver_ : second_->duty(), storage_, standing_,
                 links_, service_, turn_);
      return fail(ErrorCode::kStopped, "another site was promoted");
    }
    if (const std::string asker = take_stop_asker(); !asker.empty()) {
      writes_stopped_ = true;
      stop_writes_for(asker, *this, storage_, standing_, links_, service_, turn_.stop);
      writes_stopped_ = turn_.stop.stop_requested();
      (void)take_stop_asker();  // Whoever still wants a stop asks again.
      open = false;
      continue;
    }
    const std::vector<StandbyProgress> standbys = this->standbys();
    if (const auto refusal = reason_to_refuse_clients(standbys)) {
      if (std::exchange(open, false)) service_.shut_clients_out(NodeState::kCatchingUp, *refusal);
      standing_.set_reason(*refusal);
    } else if (!std::exchange(open, true)) {
      service_.let_clients_in(NodeState::kPrimary, reason);
      admitted_before_ = true;
    }
    if (order != nullptr) order->answer({});
    standing_.set_starved(starvation_.observe(sync_keeper_->starved()) > config_.failover_timeout / 4);
    TRY(give_way_if_stranded(sync_keeper_->starved()));
    if (const std::optional<Error> failure = mending_.failure_of(instance)) {
      standing_.end_turn();
      // A read of the patch files that merely failed is tried again when the cache next opens.
      if (failure->code == ErrorCode::kCorrupt)
        mark_unusable(storage_.control(), *failure, instance.damaged_pages());
      return fail(*failure);
    }

    instance.database().set_standby_horizon(standby_horizon(standbys));
    instance.set_archived(std::max(archived_at_start, leading_archive().archived));
    if (instance.take_wish_for_archive()) (void)drain_archive(now(), turn_.stop);
    hold_log_for_members(standbys);
    steer(standbys);

    const Lsn written = log.written().get();
    sleep_for(kBusyTick, turn_.stop);
    if (open) (void)log.written().wait(written + 1, now() + kIdleTick, turn_.stop);
  }
  if (standing_.stopping().stop_requested()) return fail(ErrorCode::kStopped, "the node is stopping");
  if (const std::string why = standing_.take_reason_for_giving_way();
      !why.empty() && standing_.vitals().gave_way)
    return fail(ErrorCode::kStopped, "{}", why);
  const std::string successor = standing_.view().leader;
  if (successor == config_.name) return fail(ErrorCode::kStopped, "it stood down");
  return fail(ErrorCode::kStopped, "deposed by {}", successor.empty() ? "a recovery of etcd" : successor);
}

void Leader::steer(const std::vector<StandbyProgress>& standbys) {
  const double strain = archiver_ ? strain_of(archiver_->status(), storage_.log().saved().get(), config_) : 0;
  Steering steering = steersman_.steer(standbys, leading_archive(), strain);
  service_.instance()->database().limit_log_rate(steering.limit ? steering.limit->bytes_per_second : 0);
  standing_.set_steering(std::move(steering));
}

repo::ArchiveStatus Leader::leading_archive() const {
  repo::ArchiveStatus first = archiver_ ? archiver_->status() : repo::ArchiveStatus();
  repo::ArchiveStatus second = second_ ? second_->duty().status() : repo::ArchiveStatus();
  return second.archived > first.archived ? std::move(second) : std::move(first);
}

// After a failover, clean-up waits for the standbys that have yet to report.
Lsn Leader::standby_horizon(const std::vector<StandbyProgress>& standbys) {
  const Lsn horizon = holds_of_standbys_.horizon(standbys, storage_.log().saved().get(), now());
  if (holds_of_standbys_.running_time() >=
      std::max(config_.failover_timeout * kTimeoutsToReconnect, StandbyHolds::kReconnectGrace))
    return horizon;
  const ShardRecord record = *links_.records.known();
  const bool awaited = std::ranges::any_of(record.members, [&](const Member& member) {
    return member.name != config_.name && member.name != victory_.predecessor &&
           !holds_of_standbys_.has_heard(member.name);
  });
  return awaited ? Lsn() : horizon;
}

// A member needs what the last primary said that it did, or else that any did.
LogNeeds Leader::inherit_needs() {
  const LogNeeds told = standing_.report().needs;
  const Lsn oldest = storage_.needed_by_members();
  const Lsn fork = storage_.log().history().entries().back().start;
  LogNeeds needs;
  const ShardRecord record = *links_.records.known();
  for (const Member& member : record.members) {
    const auto said = told.find(member.name);
    needs[member.name] = said == told.end() ? oldest : std::max(oldest, std::min(said->second, fork));
  }
  return needs;
}

void Leader::hold_log_for_members(const std::vector<StandbyProgress>& standbys) {
  const ShardRecord record = *links_.records.known();
  std::erase_if(member_needs_, [&](const auto& need) { return record.member(need.first) == nullptr; });
  std::erase_if(inherited_needs_, [&](const auto& need) { return record.member(need.first) == nullptr; });
  const Lsn archived = archiver_ ? archiver_->archived().get() : Lsn();
  if (presence_) links_.repo.tally_keeper().hear_seen({turn_.timeline, presence_->seen()});
  const Lsn seen = links_.repo.tally_keeper().seen_in(turn_.timeline);
  const Lsn saved = storage_.log().saved().get();
  Lsn floor = saved;
  LogNeeds by_member{{config_.name, saved}};
  std::map<std::string, Lsn> needs{{"", archiver_ ? std::min(archived, seen) : floor}};
  for (const Member& member : record.members) {
    if (member.name == config_.name) continue;
    MemberNeed& need = member_needs_[member.name];
    if (!need.hold) {
      // One that was added under this primary copies the present state.
      const auto inherited = inherited_needs_.find(member.name);
      need = {inherited != inherited_needs_.end()
                  ? inherited->second
                  : std::max({storage_.needed_by_members(), storage_.archived(), needs[""]}),
              storage_.log().retention().hold_all("standby " + member.name)};
    }
    const auto standby = std::ranges::find(standbys, member.name, &StandbyProgress::name);
    if (standby != standbys.end()) need.from = standby->flushed;
    const Lsn held = storage_.leaves_to_archive(need.from) ? std::max(need.from, archived) : need.from;
    need.hold.move_to(held);
    floor = std::min(floor, need.from);
    by_member[member.name] = std::min(saved, need.from);
    needs[stream_name(member.name, member.peer)] = held;
  }
  sender_->set_needs(std::move(needs));
  storage_.set_needs(std::move(by_member));
  storage_.keep_for_shard(floor, Lsn::max());  // The holds above say who needs it.
  storage_.set_archived(archived, seen);
  sender_->announce(storage_.archived(), floor);
  const std::string uploader = archiver_ ? archiver_->holder() : "";
  std::vector<std::string> spared;
  for (const Member& member : record.members) {
    if (member.name == uploader || record.is_barred(member.name))
      spared.push_back(stream_name(member.name, member.peer));
  }
  sender_->spare_from_relaying(std::move(spared));
}

std::vector<StandbyProgress> Leader::standbys() const {
  return standbys_of(*links_.records.known(), *sender_);
}

void Leader::stop_writes(std::string asker) {
  const MutexLock lock(mutex_);
  stop_asker_ = std::move(asker);
}

std::optional<WhichRepo> Leader::fence_met() const {
  if (second_ && second_->fenced()) return WhichRepo::kSecond;
  if (presence_ && presence_->fenced()) return WhichRepo::kFirst;
  return victory_.fenced;
}

std::string Leader::take_stop_asker() {
  const MutexLock lock(mutex_);
  return std::exchange(stop_asker_, {});
}

bool Leader::drain_archive(Instant deadline, const std::stop_token& stop) {
  if (second_) second_->drain(now(), stop);  // So that both work at once.
  const bool drained = !archiver_ || archiver_->drain(deadline, stop);
  if (second_) second_->drain(deadline, stop);
  return drained;
}

bool Leader::confirm_archived(Lsn to, Instant deadline, const std::stop_token& stop) {
  return drain_archive(deadline, stop) && (!presence_ || presence_->wait_for_second_look(to, deadline, stop));
}

Result<Lsn> Leader::confirmed_saved(Instant deadline, const std::stop_token& stop) {
  if (!sender_->confirm_leadership(sender_->ask_leadership(), deadline, stop))
    return fail(ErrorCode::kUnavailable, "no synchronous standby answers {}", config_.name);
  return storage_.log().saved().get();
}

void Leader::describe(NodeStatus& status) const {
  status.standbys = standbys();
  if (const std::string doubt = sync_keeper_->doubt(); !doubt.empty())
    status.etcd_troubles.push_back("commits wait: " + doubt);
  const Steering steering = standing_.steering();
  status.flow_limit = steering.limit;
  status.rejoins = steering.rejoins;
  std::erase_if(status.log_needs, [](const Retention::Need& need) { return need.from == Lsn::max(); });
  if (!archiver_) return;
  const repo::ArchiveStatus archive = archiver_->status();
  status.archived = std::max(status.archived, archive.archived);
  status.archiver = archiver_->holder();
  if (scheduler_) status.expiry_error = scheduler_->expiry_failure();
  if (second_) {
    status.second_repo = second_->status();
    for (const auto& [id, progress] : second_->backups().running())
      status.running_backups[id] = {progress.bytes_done, progress.bytes_total};
  }
  status.archive_delay = archive.delay;
  if (archive.failure) status.archive_error = archive.failure->message;
  if (const auto failure = presence_ ? presence_->failure() : std::nullopt)
    status.safeguard_error = failure->message;
}

}  // namespace tideline
