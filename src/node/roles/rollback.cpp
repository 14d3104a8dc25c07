#include "node/roles/rollback.h"

#include "base/logging.h"
#include "log/data_folder.h"
#include "node/common/time_limit.h"
#include "node/roles/archived_log.h"
#include "node/roles/carried_numbers.h"
#include "node/roles/leader.h"
#include "node/roles/notices.h"
#include "node/roles/rollback_fence.h"
#include "pages/patches.h"
#include "repair/damaged_pages.h"
#include "repair/pages_past.h"
#include "repair/staged_rollback.h"
#include "repo/archive/archive_reader.h"
#include "repo/archive/claim.h"
#include "repo/restore/past_pages.h"
#include "repo/restore/reader_lease.h"
#include "runtime/fault.h"
#include "shard/rollback.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr Duration kLongestDecision = 1min;  // Writes are stopped meanwhile.
constexpr Duration kLongestClaim = 5s;
constexpr Duration kLongestCount = 20s;  // Of a member's changed pages.
constexpr std::uint64_t kStagedAtOnceBytes = 64 * kMiB;
constexpr Duration kLookGap = 10ms;
constexpr Duration kAskGap = 1s;

// Where the node's history leaves the way to the target.
Lsn fork_of(const History& own, const repo::RestorePlan& plan) {
  return std::min(own.fork_from(plan.history), plan.target);
}

// A restore left the pages blank that were free then. No version or log tells which of them were in use
// earlier, and an earlier backup would fill others that the nodes have blank (I1).
Result<> require_no_restore_since(Lsn position, const History& history, const ShardRecord& record) {
  const Break refill = record.breaks.last_refill();
  for (const auto& [timeline, start] : history.entries()) {
    if (timeline.number > refill.timeline.number || start < position) continue;
    return fail(ErrorCode::kUnsupported,
                "the shard was {} since that target or its full backup. Stop "
                "it, and use `tideline restore --reuse` and `tideline rollback NODE`",
                refill == record.breaks.last_promotion() ? "promoted" : "rolled back to a restored folder");
  }
  return {};
}

Result<> naming_short_node(const std::string& name, Result<> room) {
  if (room || room.error().code != ErrorCode::kDiskFull) return room;
  return fail(ErrorCode::kDiskFull, "{} has no room for this rollback: {}. Make room, and retry", name,
              room.error().message);
}

// One that is away cannot tell.
Result<> require_room_on_others(Links& links, const RollbackRequest& request, Lsn fork,
                                const std::stop_token& stop) {
  const std::vector<Member> members = links.records.known()->members;
  return parallel_for("rollback-room", members.size(), members.size(), [&](std::size_t index) -> Result<> {
    const Member& member = members[index];
    if (member.name == links.config.name || std::ranges::count(request.lost, member.name) > 0) return {};
    const Result<Bytes> answer =
        links.peers->call(member, Request::kRoomToGoBack, bytes_of(fork), now() + kLongestCount, stop);
    if (answer || answer.error().code != ErrorCode::kDiskFull) return {};
    return naming_short_node(member.name, fail(answer.error()));
  });
}

Result<repo::RestorePlan> make_plan(Standing& standing, Links& links, const RollbackRequest& request,
                                    const std::stop_token& stop) {
  const std::string& self = links.config.name;
  if (!standing.view().serving()) return fail(ErrorCode::kUnavailable, "{} does not serve", self);
  if (standing.report().has_gap)
    return fail(ErrorCode::kUnavailable,
                "{} still copies the pages that changed while it was away; retry soon", self);
  const ShardRecord record = TRY(links.records.refresh(stop));
  if (std::ranges::count(request.lost, self) > 0)
    return fail(ErrorCode::kInvalid, "{} is to lead; it cannot be left out", self);
  for (const Member& member : record.members) {
    if (member.name == self || std::ranges::count(request.lost, member.name) > 0) continue;
    if (record.primary == self)
      return fail(ErrorCode::kInvalid, "{} is the primary, and a standby must prepare a rollback", self);
  }
  repo::RestorePlan plan =
      TRY(repo::plan_restore(*links.repo.repository(), request.target, stop,
                             request.dry_run ? repo::Planning::kQuick : repo::Planning::kThorough));
  const History own = standing.report().history;
  for (const History& history : {own, plan.history})
    TRY(require_no_restore_since(std::min(plan.needs_from(), fork_of(own, plan)), history, record));
  return plan;
}

// All up to the swap of the record, in one turn of the role thread. It changes neither pages nor log.
class Preparation {
 public:
  Preparation(Storage& storage, Standing& standing, Links& links, const RollbackRequest& request,
              const repo::RestorePlan& plan, RollbackSummary& summary)
      : config_(links.config),
        storage_(storage),
        standing_(standing),
        links_(links),
        request_(request),
        plan_(plan),
        summary_(summary) {}

  Result<> run(CopyProgress& progress, const std::stop_token& stop) {
    before_ = TRY(links_.records.refresh(stop));
    if (before_.electing() || before_.timeline != storage_.log().history().newest() ||
        storage_.control().state().condition != Condition::kSound || storage_.control().state().gap_from)
      return fail(ErrorCode::kConflict, "a failover or a repair is under way");
    lease_ = TRY(repo::ReaderLease::take(repository_, plan_.needs_from(), stop));
    staged_.history = summary_.history =
        TRY(history_after_rollback(*repository_, before_.claimed, plan_.history, plan_.target,
                                   request_.accept_data_loss, before_.level, stop));
    if (!others_save_writes(stop)) TRY(stop_writes(TimeLimit(kLongestDecision, stop).token()));
    TRY(stage_pages(progress, stop));
    TRY(fault_point("rollback.staged"));
    if (!fault_point("rollback.goes_on")) sleep_for(24h, stop);

    standing_.set_reason("reading the log that the rollback gives up");
    GivenUpReader given_up(repository_, staged_.history, [&](std::uint64_t done, std::uint64_t total) {
      progress.bytes_done = done;
      progress.bytes_total = total;
    });
    TRY(given_up.read(TRY(archive(stop)), stop));
    TRY(require_all_in_reach(links_, request_, stop));
    TRY(require_room_on_others(links_, request_, fork_of(storage_.log().history(), plan_), stop));
    TRY(given_up.read_on(TRY(archive(stop)), stop));  // So that little is left for after writes have stopped.
    if (!request_.accept_data_loss) TRY(given_up.found.require_all_read());
    return decide(given_up, TimeLimit(kLongestDecision, stop).token());
  }

 private:
  Result<ArchivedLog> archive(const std::stop_token& stop) const {
    return account_for_archive(repository_.get(), before_, storage_.log().history(), {}, {}, stop);
  }

  // Otherwise commits would hang while this node is busy.
  bool others_save_writes(const std::stop_token& stop) const {
    const Canvass answers =
        links_.peers->canvass(before_.members, {.patience = config_.failover_timeout}, stop);
    return std::ranges::any_of(answers.reports, [&](const NodeReport& other) {
      return other.hears_primary && may_be_sync(before_, before_.primary, other.name);
    });
  }

  Result<> stage_pages(CopyProgress& progress, const std::stop_token& stop) {
    Control& control = storage_.control();
    const Lsn fork = fork_of(storage_.log().history(), plan_);
    staged_.pages = TRY(stored_pages_past(control, storage_.log(), fork));
    // The redo pointer will be the target, so the pages that lack a change before it count too.
    TRY(add_patched_pages(control, staged_.pages));
    TRY(add_edited_pages(*repo::read_archive(repository_, plan_.archive_history, stop),
                         std::min(fork, control.state().redo), plan_.target, staged_.pages));
    summary_.pages = staged_.pages.size();
    TRY(naming_short_node(config_.name, staged_.take_room(control)));

    // A fill may be using the data folder's own.
    const Path scratch = config_.data_dir / data_folder::kRollback / data_folder::kRestoreScratch;
    const auto past = TRY(repo::PastPages::open(repository_, repo::PastMoment::of(plan_), {scratch}, stop));
    staged_.backed_up_pages = past->backed_up_pages();
    const auto read = [&](std::span<const PageId> pages, ByteSpan into) {
      return past->read(pages, into, stop);
    };
    return staged_.store_pages(config_.data_dir, read, std::min(config_.cache_size, kStagedAtOnceBytes),
                               progress);
  }

  // A primary that misses this node's answers goes on, so it may have to be asked again.
  Result<> ask_to_stop(const ShardRecord& record, const std::stop_token& stop) {
    if (before_.primary == config_.name) return {};
    if (asked_at_ && (record.stopped_at || now() < *asked_at_ + kAskGap)) return {};
    TRY(links_.peers->call(*before_.member(before_.primary), Request::kStopWrites, config_.name,
                           now() + kLongestDecision, stop));
    asked_at_ = now();
    return {};
  }

  // Gives a record that shows the stop. The primary takes no write without changing that record.
  Result<ShardRecord> stop_writes(const std::stop_token& stop) {
    do {
      ShardRecord record = TRY(links_.records.refresh(stop));
      if (record.claimed != before_.claimed) return fail(ErrorCode::kConflict, "the primary changed");
      if (!links_.is_member(record))
        return fail(ErrorCode::kConflict, "{} was removed from the shard", config_.name);
      TRY(ask_to_stop(record, stop));
      if (record.stopped_at) return record;
    } while (before_.primary != config_.name && sleep_for(kLookGap, stop));
    return fail(ErrorCode::kTimeout, "{} did not record that it has stopped", before_.primary);
  }

  Result<> decide(GivenUpReader& given_up, const std::stop_token& stop) {
    standing_.set_reason("stopping writes for the rollback");
    const ShardRecord stopped = TRY(stop_writes(stop));
    const ArchivedLog archived = TRY(archive(stop));
    const bool all_archived = require_all_archived(stopped, archived).has_value();
    if (!all_archived && !request_.accept_data_loss) {
      return fail(ErrorCode::kConflict,
                  "the archive ends at {}, but {} saved its log up to {}. Retry once `tideline status` shows "
                  "all log archived, or add --accept-data-loss to give up the later commits without a copy",
                  archived.end, stopped.primary, stopped.stopped_at.value_or(Lsn()));
    }
    if (!all_archived) summary_.archive_ends_early_at = archived.end;
    TRY(given_up.read_on(archived, stop));
    summary_.given_up = std::move(given_up.found);
    summary_.given_up.count_leaps(stopped, archived);
    if (!request_.accept_data_loss) TRY(summary_.given_up.require_all_read());

    const Break rollback = summary_.given_up.as_break(Break::Kind::kRollback, stopped, staged_.history);
    TRY(leave_given_numbers(config_.data_dir, rollback.timeline, summary_.given_up));
    TRY(staged_.store_plan(config_.data_dir, summary_.given_up.discarded));
    TRY(fault_point("rollback.before_record"));
    // The primary may still be replacing this node in its sync set.
    while (true) {
      const ShardRecord record = TRY(stop_writes(stop));
      if (record.stopped_at != stopped.stopped_at)
        return fail(ErrorCode::kConflict, "{} took writes again", record.primary);
      const ShardRecord next =
          TRY(with_rollback(record, config_.name, rollback, request_.lost, all_archived));
      TRY(give_notice(links_, record, next, stop, request_.lost));
      TRY(close_all_members(links_, request_, record, stop));
      TRY(fault_point("rollback.members_closed"));
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "it was interrupted");
      const Result<ShardRecord> swapped = links_.records.swap(next, stop);
      if (swapped) return fault_point("rollback.after_record");
      if (swapped.error().code != ErrorCode::kConflict) return fail(swapped.error());
    }
  }

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  const RollbackRequest& request_;
  const repo::RestorePlan& plan_;
  RollbackSummary& summary_;
  const std::shared_ptr<repo::Repository> repository_ = links_.repo.repository()->patient();
  std::unique_ptr<repo::ReaderLease> lease_;
  ShardRecord before_;
  StagedRollback staged_;
  std::optional<Instant> asked_at_;
};

// A swap that began the timeline may still be on its way, so the answer is no only after another swap.
Result<bool> was_recorded(Links& links, Timeline timeline, const std::stop_token& stop) {
  if (links.records.known()->timeline == timeline) return true;
  while (true) {
    const ShardRecord record = TRY(links.records.refresh(stop));
    if (record.timeline == timeline || !record.stopped_at) return record.timeline == timeline;
    const Result<ShardRecord> touched = links.records.swap(record, stop);
    if (touched) return false;
    if (touched.error().code != ErrorCode::kConflict) return fail(touched.error());
  }
}

// Not once the shard has gone on without this rollback. If this fails, the primary claims the repository
// later, as after a forced failover.
void claim_repository(Links& links, const History& history, const std::stop_token& stop) {
  const TimeLimit limit(kLongestClaim, stop);
  const Result<ShardRecord> record = links.records.refresh(limit.token());
  if (!record || record->timeline != history.newest()) return;
  const std::array both{links.repo.repository(), links.repo.second()};
  (void)parallel_for("rollback-claim", both.size(), both.size(), [&](std::size_t index) -> Result<> {
    if (both[index]) (void)repo::claim(*both[index], history, limit.token());
    return {};
  });
}

Result<> finish(const StagedRollback& staged, Storage& storage, Standing& standing, Links& links,
                CopyProgress& progress) {
  const Config& config = links.config;
  const auto [timeline, target] = staged.history.entries().back();
  standing.set_state(NodeState::kRewinding, fmt::format("rolling back to {}", target));
  standing.giving_up_log();
  const ShardRecord record = *links.records.known();
  links.records.write_copy();  // Should etcd be lost now, nothing else shows the rollback.
  // The others would otherwise go on until they next read the record.
  const Task fence = start_task("rollback-fence", [&](const std::stop_token& stop) {
    const Bytes payload = encode(Fence{staged.history.newest(), config.name});
    (void)links.peers->canvass(
        record.members, {.request = Request::kFence, .payload = payload, .patience = config.failover_timeout},
        stop);
  });
  claim_repository(links, staged.history, standing.stopping());  // Expiry goes by the claimed history.
  TRY(storage.open_log());
  const Lsn fork = std::min(storage.log().history().fork_from(staged.history), target);
  TRY(staged.apply(storage, progress, standing.stopping()));
  storage.enter_timeline();
  storage.heard_saved({});
  storage.set_needs({});
  storage.keep_for_shard(std::min(storage.needed_by_members(), fork));
  claim_repository(links, staged.history, standing.stopping());  // The old primary may have pulsed since.
  report_warning("rollback.done", "took {} pages back to {}", staged.pages.size(), target);
  standing.set_state(NodeState::kCatchingUp, fmt::format("rolled back to {}", target));
  return fault_point("rollback.applied");
}

}  // namespace

Result<RollbackSummary> roll_back(Storage& storage, Standing& standing, Links& links, Service& service,
                                  Repairs& repairs, const RollbackRequest& request,
                                  const std::stop_token& stop) {
  const repo::RestorePlan plan = TRY(make_plan(standing, links, request, stop));
  RollbackSummary summary{.target = plan.target};
  if (request.dry_run) {
    const auto instance = service.serving.borrow();
    if (!instance) return fail(ErrorCode::kUnavailable, "{} does not serve", links.config.name);
    const Lsn fork = fork_of(standing.report().history, plan);
    const PagesToPlace pages = TRY(pages_to_place(instance->cache(), fork));
    summary.pages = pages.count;
    TRY(naming_short_node(links.config.name, StagedRollback::require_room_for(links.config.data_dir, pages)));
    const EitherStop either(stop, instance.recalled());
    TRY(require_all_in_reach(links, request, either.token()));
    TRY(require_room_on_others(links, request, fork, either.token()));
    summary.permissions = ask_for_permissions(links, either.token()).value_or(Bytes());
    return summary;
  }

  Result<> prepared = fail(ErrorCode::kConflict, "{} is stopping or campaigning", links.config.name);
  Result<> settled;
  const auto work = [&](const Turn& turn) {
    service.close_instance(NodeState::kRewinding,
                           fmt::format("fetching pages as they were at {}, for a rollback", plan.target));
    standing.set_preparing(true);
    prepared = storage.open_log();
    const EitherStop interrupted(stop, turn.stop);
    // Its lease keeps the target's backup until the repository knows of the new history.
    Preparation preparation(storage, standing, links, request, plan, summary);
    if (prepared) prepared = preparation.run(repairs.copy_progress, interrupted.token());
    standing.set_preparing(false);
    if (!prepared && turn.stop.stop_requested())
      prepared = fail(ErrorCode::kConflict, "a node's role changed meanwhile; retry");
    settled = settle_rollback(storage, standing, links, repairs);
  };
  const Promise<bool> done = TRY(standing.reserve_next_turn(work));
  if (const auto leader = service.leader.borrow()) {
    leader->stop_writes(links.config.name);
  } else {
    standing.end_turn_if_reserved();
  }
  (void)done.get();
  if (!settled) {
    return fail(settled.error().code, "{}. The rollback may have begun; see `tideline status`",
                settled.error().message);
  }
  if (!summary.history.entries().empty() &&
      repo::descends(standing.report().history, summary.history.newest()))
    return summary;
  if (prepared) return fail(ErrorCode::kConflict, "the rollback was overtaken; see `tideline status`");
  return fail(prepared.error().context("the shard was not rolled back"));
}

Result<> require_room_to_follow(Service& service, const Config& config, Lsn fork) {
  const auto instance = service.replaying.borrow();
  if (!instance) return fail(ErrorCode::kUnavailable, "the pages of {} are closed", config.name);
  return require_room(config.data_dir / data_folder::kPages,
                      TRY(pages_to_place(instance->cache(), fork)).new_bytes);
}

Result<> settle_rollback(Storage& storage, Standing& standing, Links& links, Repairs& repairs) {
  const Path& data_dir = links.config.data_dir;
  const auto carry_out = [&]() -> Result<> {
    const std::optional<StagedRollback> staged = TRY(StagedRollback::find(data_dir));
    if (!staged) return {};
    if (!staged->has_begun(storage.control().state()) &&
        !TRY(was_recorded(links, staged->history.newest(), standing.stopping())))
      return {};
    return finish(*staged, storage, standing, links, repairs.copy_progress);
  };
  const Result<> outcome = carry_out();
  if (!outcome && outcome.error().code != ErrorCode::kCorrupt) {
    standing.set_reason("finishing a rollback: " + outcome.error().message);
    return outcome;
  }
  if (!outcome) mark_unusable(storage.control(), outcome.error().context("finishing a rollback"));
  TRY(StagedRollback::remove(data_dir));
  return outcome;
}

}  // namespace tideline
