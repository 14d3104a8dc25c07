#include "node/roles/sites/archive_follower.h"

#include "base/logging.h"
#include "base/memory.h"
#include "node/common/time_limit.h"
#include "node/roles/copies.h"
#include "node/roles/sites/archive_fill.h"
#include "node/roles/sites/archive_rewind.h"
#include "node/roles/sites/replay_gate.h"
#include "repair/executor.h"
#include "repo/archive/archive_reader.h"
#include "repo/archive/claim.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 200ms;
constexpr Duration kLookGapInPromotion = 10ms;  // Writes may be waiting.
constexpr Duration kRetryGap = 500ms;
constexpr Duration kChoreGap = 1s;
constexpr Duration kLongestPass = 2s;  // Then it looks whether the archive has another history.
constexpr Duration kFirstPatience = 5s;
constexpr Duration kLongestPatience = 1min;
constexpr Duration kLongestHold = 30s;
constexpr std::size_t kFetchBytes = 4 * kMiB;
constexpr std::uint64_t kLongestLeadBytes = kGiB;  // Of the log over replay.

class ArchiveFollower {
 public:
  ArchiveFollower(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                  const Turn& turn)
      : storage_(storage),
        standing_(standing),
        links_(links),
        service_(service),
        repairs_(repairs),
        turn_(turn) {}

  // Succeeds if it is to begin anew at once.
  Result<> run() {
    // A promise that the record does not explain is one to a node that is being promoted.
    if (!standing_.informed() || turn_.timeline > record_.claimed) {
      if (TRY(links_.records.refresh(standing_.stopping())).claimed >= turn_.timeline) return {};
      return fail(ErrorCode::kConflict, "etcd has gone back in time; run `tideline recover-etcd`");
    }
    if (!links_.is_member(record_)) {
      service_.close_instance(NodeState::kCatchingUp, "it is no member");
      return fail(ErrorCode::kDenied, "it is no member of {}; see `tideline node add`", config_.shard);
    }
    if (needs_fill()) return fill(NodeState::kResyncing, "filling from " + repository_->url());
    TRY(open_log());
    if (holds_followed_log()) {
      TRY(replay_own_log());
    } else if (service_.instance() != nullptr) {
      service_.close_instance(NodeState::kCatchingUp, "the shard now follows another");
    }
    return follow();
  }

 private:
  struct Archive {
    History history;
    Lsn end;
    Instant seen_at;
  };

  bool needs_fill() const {
    const ControlState state = storage_.control().state();
    return repairs_.resync_wanted != ResyncCause::kNone || state.condition == Condition::kResyncing ||
           repo::is_unfinished_restore(state) ||
           (state.condition == Condition::kSound && state.history.entries().empty());
  }

  // The plan comes first, so a repository that cannot fill the folder leaves it as it is.
  Result<> fill(NodeState state, const std::string& reason) {
    if (record_.paused)
      return fail(ErrorCode::kUnavailable,
                  "it would fill past the others, so it waits for `tideline resume`");
    const repo::RestorePlan plan = TRY(plan_fill(*repository_, record_.follow_delay, turn_.stop));
    service_.close_instance(state, reason);
    if (storage_.has_log()) {
      const Lsn fork = storage_.log().history().fork_from(plan.archive_history);
      TRY(keep_numbers_of_followed_log(storage_, fork));
      TRY(note_discarded_log(storage_, fork, fork));
    }
    standing_.giving_up_log();
    TRY(fill_from_archive(storage_, links_, repairs_, repository_, plan, turn_.stop));
    repairs_.resync_wanted = ResyncCause::kNone;
    links_.following.set({});
    return {};
  }

  // The followed shard has given up log that this node holds.
  Result<> go_back(const History& history) {
    const std::string reason = fmt::format("the shard that it follows has given up the log past {}",
                                           storage_.log().history().fork_from(history));
    gate_.reset();
    service_.close_instance(NodeState::kRewinding, reason);
    links_.following.set({});
    const Result<bool> rewound =
        rewind_to_archive(storage_, standing_, links_, repairs_, repository_, history, turn_.stop);
    if (rewound) return *rewound ? Result<>() : fill(NodeState::kResyncing, reason);
    return fail(rewound.error().code, "it cannot rewind: {}. If that lasts, run `tideline resync {}`",
                rewound.error().message, config_.name);
  }

  Result<> open_log() {
    const Result<> opened = or_give_up(storage_.open_log());
    const ControlState state = storage_.control().state();
    if (state.condition != Condition::kUnusable) return opened;
    const std::string reason =
        fmt::format("{}; run `tideline resync {}`", state.unusable_because, config_.name);
    service_.close_instance(NodeState::kUnusable, reason);
    return fail(ErrorCode::kCorrupt, "{}", reason);
  }

  Result<> or_give_up(Result<> outcome) {
    if (!outcome && outcome.error().code == ErrorCode::kCorrupt &&
        storage_.control().state().condition != Condition::kUnusable)
      service_.give_up_on(outcome.error());
    return outcome;
  }

  // A shard that has led before may hold log that was never saved.
  bool is_followed(const History& history) const { return history.newest().number > record_.claimed.number; }
  bool holds_followed_log() const {
    return is_followed(storage_.log().history()) && storage_.control().state().condition == Condition::kSound;
  }

  // All of it came from the archive, and it covers whatever this node has shown.
  Result<> replay_own_log() {
    Log& log = storage_.log();
    storage_.enter_timeline();
    TRY(or_give_up(service_.open_instance()));
    Instance& instance = *service_.instance();
    while (!instance.replayer().replayed().wait(log.end(), now() + kLookGap / 10, turn_.stop)) {
      if (turn_.stop.stop_requested()) return fail(ErrorCode::kStopped, "the turn ended");
      TRY(service_.check_instance());
      log.saved().raise(log.flushed().get());
    }
    gate_.emplace(instance, TRY(txn::LoggedHorizon::from(instance.cache())),
                  std::min(config_.standby_hold_time, kLongestHold));
    expected_ = log.end();
    return {};
  }

  Result<> follow() {
    while (goes_on()) {
      if (service_.instance() != nullptr && service_.instance()->failure()) {
        gate_.reset();
        return service_.check_instance();
      }
      const Result<Archive> archive = look();
      Result<bool> at_rest = archive ? Result<bool>(true) : fail(archive.error());
      if (archive && !record_.paused) {
        Log& log = storage_.log();
        if (log.history().fork_from(archive->history) < log.end() ||
            needs_rewind(storage_.control().state(), archive->history) || storage_.control().state().gap_from)
          return go_back(archive->history);
        if (log.history() != archive->history) TRY(cut_log(storage_, archive->history, false));
        storage_.enter_timeline();
        if (!gate_) TRY(replay_own_log());
        at_rest = fetch(*archive);
      }
      if (turn_.stop.stop_requested()) break;
      do_chores(archive);
      publish(at_rest ? "" : at_rest.error().message);
      if (!at_rest.value_or(true)) continue;
      TRY(serve());
      const Duration look_gap = links_.following.ignores_delay ? kLookGapInPromotion : kLookGap;
      sleep_for(at_rest ? look_gap : kRetryGap, turn_.stop);
    }
    return {};
  }

  bool goes_on() {
    record_ = *links_.records.known();
    return !turn_.stop.stop_requested() && !record_.follows.empty() && links_.is_member(record_) &&
           followed_repository(links_) == repository_;
  }

  Result<Archive> look() {
    const TimeLimit limit(patience_, turn_.stop);
    Result<Archive> archive = read_index(limit.token());
    if (archive || !limit.token().stop_requested()) return archive;
    patience_ = std::min(patience_ * 2, kLongestPatience);
    return fail(ErrorCode::kTimeout, "{} does not answer", repository_->url());
  }

  Result<Archive> read_index(const std::stop_token& stop) {
    const Instant began = now();
    const Log& log = storage_.log();
    repo::ArchiveIndex index = TRY(repo::ArchiveIndex::open_timeline(*repository_, 0, stop));
    const Archive archive{index.history(), TRY(index.end()), began};
    if (!is_followed(archive.history))
      return fail(ErrorCode::kUnavailable, "no other shard has archived to {} yet", repository_->url());
    const LogTip own{log.history().timeline_until(log.end()), log.end()};
    if (LogTip{archive.history.newest(), archive.end} < own && index.claim().allows(log.history())) {
      return fail(ErrorCode::kUnavailable, "{} is an old copy, or has lost log: it ends at {}",
                  repository_->url(), archive.end);
    }
    if (archive.history != log.history()) {
      if (const auto conflict = repo::conflict_among(TRY(repo::read_pulses(*repository_, stop))))
        return fail(ErrorCode::kConflict, "{}", *conflict);
    }
    if (status_.as_of == WallTime() && holds_followed_log())
      status_.as_of = TRY(index.time_before(log.start()));
    status_.archive_end = archive.end;
    return archive;
  }

  // Gives whether it has all that it should have by now.
  Result<bool> fetch(const Archive& archive) {
    Log& log = storage_.log();
    if (std::exchange(read_under_, archive.history) != archive.history)
      reader_ = repo::read_archive(repository_, archive.history, turn_.stop);
    const Watermark& replayed = service_.instance()->replayer().replayed();
    for (const Instant until = now() + kLongestPass; log.end() < archive.end;) {
      const Lsn from = log.end();
      if (now() > until || !replayed.wait(Lsn(from.bytes_since(Lsn(kLongestLeadBytes))), until, turn_.stop))
        return false;
      const Result<std::size_t> size = reader_->read(from, archive.end, buffer_.span());
      if (!size && repo::is_about_contents(size.error())) {
        return fail(size.error().code, "{}. If that has expired or is lost, run `tideline resync {}`",
                    size.error().message, config_.name);
      }
      const ByteView records(buffer_.data(), TRY(size));
      if (!goes_on() || record_.paused) return true;
      const ByteView due = take_due(records, from);
      if (!due.empty()) TRY(log.receive(from, due));
      TRY(fault_point("follow.fetched"));
      if (due.empty() || due.size() < records.size()) break;
    }
    return true;
  }

  // All before the first commit that is younger than the delay.
  ByteView take_due(ByteView records, Lsn start) {
    const Duration delay = links_.following.ignores_delay ? 0s : record_.follow_delay;
    const WallTime present = wall_now();
    Lsn end = start;
    std::optional<WallTime> latest;
    for (RecordCursor cursor(records, start); const auto record = cursor.next();) {
      const std::optional<WallTime> time = repo::logged_at(*record);
      if (time && delay > 0s && present - *time < delay) break;
      end = record->end;
      if (time) latest = time;
      // A full disk has it read some again.
      if (record->start >= expected_) gate_->expect(*record);
    }
    if (latest && end > expected_) times_.emplace_back(end, *latest);
    expected_ = std::max(expected_, end);
    return records.substr(0, end.bytes_since(start));
  }

  void do_chores(const Result<Archive>& archive) {
    if (!gate_ || now() < next_chores_) return;
    next_chores_ = now() + kChoreGap;
    // After a promotion, the others may have no repository to catch up from.
    const Lsn flushed = storage_.log().flushed().get();
    Lsn needed = flushed;
    for (const NodeReport& other :
         links_.peers->canvass(record_.members, {.patience = kLookGap}, turn_.stop).reports) {
      if (other.sound && other.end > Lsn()) needed = std::min(needed, other.end);
    }
    storage_.keep_for_shard(needed);
    storage_.make_room(flushed);
    // The first repository may lack what the second has, and this node may come to archive there.
    const bool is_first = repository_ == links_.repo.repository();
    if (!is_first) storage_.note_in_second(storage_.log().history(), flushed);
    storage_.set_archived(is_first ? flushed : Lsn(), flushed);
    if (archive && archive->end <= flushed && std::exchange(end_at_chores_, archive->end) == archive->end)
      note_idleness(*archive);
  }

  // A primary that writes nothing says so by its pulse. One that is lost does not, so the lag grows.
  void note_idleness(const Archive& archive) {
    const auto pulses = repo::read_pulses(*repository_, TimeLimit(patience_, turn_.stop).token());
    for (const repo::Pulse& pulse : pulses.value_or(std::vector<repo::Pulse>())) {
      if (pulse.history == archive.history && pulse.saved <= archive.end)
        times_.emplace_back(archive.end, pulse.time);
    }
  }

  void publish(const std::string& trouble) {
    const Lsn replayed = gate_ ? service_.instance()->replayer().replayed().get() : Lsn();
    for (; !times_.empty() && times_.front().first <= replayed; times_.pop_front())
      status_.as_of = std::max(status_.as_of, times_.front().second);
    if (status_.trouble.empty() && !trouble.empty()) report_warning("follow.stalled", "{}", trouble);
    if (!status_.trouble.empty() && trouble.empty()) report_info("follow.resumed", "it follows again");
    status_.trouble = trouble;
    links_.following.set(status_);
    if (!trouble.empty() && !standing_.view().serving()) standing_.set_reason(trouble, false);
  }

  Result<> serve() {
    if (!gate_ || standing_.view().serving()) return {};
    Instance& instance = *service_.instance();
    if (!instance.replayer().replayed().wait(storage_.log().end(), now() + kLongestPass, turn_.stop) ||
        !instance.replayer().consistent())
      return {};
    if (!TRY(instance.ready_for_clients())) {
      standing_.set_reason("the shard that it follows is younger than the delay");
      return {};
    }
    publish(status_.trouble);
    serve_copies(standing_, links_, service_);
    service_.clients->hold_logins({});
    return service_.serve_as_standby_if([] { return Result<>(); }, "following " + repository_->url());
  }

  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  Repairs& repairs_;
  const Turn& turn_;
  const Config& config_ = links_.config;
  const std::shared_ptr<repo::Repository> repository_ = followed_repository(links_);
  const AlignedBuffer buffer_{kFetchBytes};
  ShardRecord record_ = *links_.records.known();
  FollowStatus status_ = links_.following.status();
  Duration patience_ = kFirstPatience;
  Instant next_chores_;
  Lsn end_at_chores_;
  Lsn expected_;                                // The gate knows the log up to here.
  std::deque<std::pair<Lsn, WallTime>> times_;  // The log up to there has every commit until then.
  History read_under_;
  std::unique_ptr<LogSource> reader_;
  std::optional<ReplayGate> gate_;  // While the instance replays followed log.
};

}  // namespace

const std::shared_ptr<repo::Repository>& followed_repository(const Links& links) {
  const bool second = links.repo.second() && links.records.known()->follows == links.config.second_repo;
  return links.repo.one(second ? WhichRepo::kSecond : WhichRepo::kFirst);
}

void follow_archive(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                    const Turn& turn) {
  const Result<> outcome = followed_repository(links)
                               ? ArchiveFollower(storage, standing, links, service, repairs, turn).run()
                               : fail(ErrorCode::kInvalid, "it has no repository to follow; set `repo`");
  if (outcome || turn.stop.stop_requested()) return;
  FollowStatus status = links.following.status();
  standing.set_reason(outcome.error().message, status.trouble != outcome.error().message);
  status.trouble = outcome.error().message;
  links.following.set(std::move(status));
  sleep_for(kRetryGap, turn.stop);
}

}  // namespace tideline
