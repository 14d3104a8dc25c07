#include "node/roles/following/repair_run.h"

#include "base/logging.h"
#include "node/peers/standbys.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/page_sources.h"
#include "node/roles/shared_origin.h"
#include "pages/gap_fill.h"
#include "runtime/backoff.h"
#include "shard/rollback.h"

namespace tideline {
namespace {

constexpr Duration kTurnGap = 50ms;
constexpr Duration kLongestCensus = 5min;
constexpr int kTimeoutsToBeginRewind = 3;

}  // namespace

Result<> RepairRun::prepare() {
  TRY(link_.locate());
  while (true) {
    TRY(link_.connect());
    if (TRY(share_origin())) continue;
    const RepairPlan plan = TRY(choice_.choose());
    TRY(while_preparing(
        [&] { return keep_lost_numbers(node_.storage, choice_.record_or_worst_case(), plan.fork); }));
    node_.storage.make_room(std::min(
        {plan.fork, link_.primary().needed_by_others, link_.primary().archived.value_or(Lsn::max())}));
    if (plan.pages == PagesToCopy::kNone) return while_preparing([this] { return cut(); });
    link_.disconnect();
    if (plan.waits_for_record)
      return fail(ErrorCode::kUnavailable, "waiting for the timeline of {} to be recorded",
                  link_.leader().name);
    TRY(plan.follows_rollback ? follow_rollback(plan) : repair(plan));
  }
}

// Gives whether it did, and so must connect anew.
Result<bool> RepairRun::share_origin() {
  const RepairFacts known = choice_.facts();
  if (!link_.last_report().has_origin || known.log_end != Lsn() ||
      known.state.condition != Condition::kSound || known.resync != ResyncCause::kNone)
    return false;
  TRY(while_preparing([&]() -> Result<> {
    const Origin origin = TRY(ask_for_origin(node_.storage, node_.links, link_.leader(), node_.turn.stop));
    if (origin.page_count == 0)
      return node_.storage.control().update([&](ControlState& state) { state.origin = origin; });
    link_.disconnect();
    node_.service.close_instance(NodeState::kCatchingUp, "restoring on demand, like its primary");
    return take_on_origin(node_.storage, origin, link_.primary());
  }));
  return !link_.is_connected();
}

Result<> RepairRun::follow_rollback(const RepairPlan& plan) {
  if (node_.service.instance() != nullptr)
    node_.service.close_instance(NodeState::kRewinding, "the shard was rolled back");
  for (const Instant began = now(); !plan.log_first && !node_.turn.stop.stop_requested();
       sleep_for(kTurnGap, node_.turn.stop)) {
    const ShardRecord record = *node_.links.records.known();
    const std::vector<NodeReport> others =
        node_.links.peers
            ->canvass(record.members, {.patience = node_.config.failover_timeout / 2}, node_.turn.stop)
            .reports;
    const NodeReport* leader = report_of(others, link_.leader().name);
    const bool early = now() < began + node_.config.failover_timeout * kTimeoutsToBeginRewind;
    if (leader == nullptr || leader->starved ||
        !standbys_to_copy_from(record, others, link_.primary()).empty() ||
        !another_rewinds_first(record, node_.config.name, others, early))
      break;
  }
  return while_preparing([&] { return repair(plan); });
}

// A new primary that has no other standby waits for this, however long it takes.
Result<> RepairRun::while_preparing(const std::function<Result<>()>& work) {
  const bool nested = node_.standing.set_preparing(true);
  Result<> outcome = work();
  node_.standing.set_preparing(nested);
  return outcome;
}

Result<> RepairRun::cut() {
  const PrimaryFacts& primary = link_.primary();
  const History& history = primary.history;
  Log& log = node_.storage.log();
  const Lsn fork = log.history().fork_from(history);
  const Instance* const instance = node_.service.instance();
  if (log.saved().get() > fork || (instance != nullptr && newest_copy_in(instance->cache()) > fork)) {
    node_.service.close_instance(NodeState::kRewinding,
                                 "an operator gave up log that this node has replayed");
    // The checkpointer may have written past the fork meanwhile.
    if (needs_rewind(node_.storage.control().state(), history)) {
      return fail(ErrorCode::kConflict, "this node must rewind");
    }
  }
  return discard_tail(history);
}

Result<> RepairRun::discard_tail(const History& history) {
  const Lsn fork = node_.storage.log().history().fork_from(history);
  // A serving standby only loses a tail that it never showed to anyone.
  const bool rewinding = fork < node_.storage.log().end() && !node_.standing.view().serving();
  if (rewinding) begin_rewind(fork);
  return or_give_up(node_.service, cut_log(node_.storage, history, rewinding));
}

void RepairRun::begin_rewind(Lsn fork) {
  const std::uint64_t discarded = node_.storage.log().end().bytes_since(fork);
  const std::string damage = node_.storage.control().state().unusable_because;
  node_.standing.set_state(NodeState::kRewinding,
                           !damage.empty()
                               ? "fetching from the other nodes, since " + damage
                               : fmt::format("{} bytes of its log from {} on are not in that of {}",
                                             discarded, fork, link_.leader().name));
  node_.repairs.note_repair(RejoinMethod::kRewind, 0);
  node_.repairs.set_last_rewind(
      {.diverged = true, .source = link_.leader().name, .fork = fork, .discarded_log_bytes = discarded});
}

Result<> RepairRun::repair(const RepairPlan& plan) {
  RejoinMethod method = RejoinMethod::kReplay;
  if (plan.pages == PagesToCopy::kDiffering) {
    method = RejoinMethod::kResync;
    if (node_.repairs.resync_is_new.exchange(false)) TRY(drop_resync_mark(node_.storage.control()));
    node_.service.close_instance(
        NodeState::kResyncing,
        fmt::format("copying the pages that differ from those of {}", link_.leader().name));
  } else if (plan.pages == PagesToCopy::kDiverged) {
    method = RejoinMethod::kRewind;
    if (node_.service.instance() != nullptr)
      node_.service.close_instance(NodeState::kRewinding, "its pages have diverged");
    begin_rewind(plan.fork);
  } else {
    node_.service.close_instance(NodeState::kCatchingUp, "copying the pages that changed while it was away");
  }
  CopyProgress& progress = node_.repairs.copy_progress;
  progress.bytes_total = progress.bytes_done = progress.bytes_copied = 0;
  Repair repair(node_.storage, link_.primary(), plan, progress);
  Result<> outcome = while_preparing(
      [&] { return repair.prepare_log([this] { node_.standing.giving_up_log(); }, node_.turn.stop); });
  if (outcome) outcome = plan.log_first ? copy_while_streaming(repair) : copy_unless_needed(repair);
  if (outcome) outcome = repair.finish();
  node_.repairs.note_repair(method, progress.bytes_copied);
  if (!outcome && forgoes_resync(outcome.error())) {
    report_warning("resync.given_up", "{}", outcome.error().message);
    node_.repairs.give_up_resync(outcome.error());
    return {};
  }
  TRY(or_give_up(node_.service, std::move(outcome)));
  if (method == RejoinMethod::kResync) node_.repairs.resync_wanted = ResyncCause::kNone;
  RewindSummary summary = node_.repairs.last_rewind();
  summary.pages = repair.diverged_pages();
  if (method == RejoinMethod::kRewind) report_info("rewind.done", "copied {} pages", summary.pages);
  if (method == RejoinMethod::kRewind) node_.repairs.set_last_rewind(std::move(summary));
  return {};
}

// No source has a page, so this node's may be the last sound copy. It must serve for the others to get
// that.
bool RepairRun::forgoes_resync(const Error& error) const {
  return node_.repairs.resync_wanted == ResyncCause::kAsked && error.code == ErrorCode::kUnavailable &&
         node_.storage.control().state().condition == Condition::kSound && primary_is_damaged_;
}

Result<> RepairRun::copy(Repair& repair, const std::stop_token& stop) {
  const ShardRecord record = *node_.links.records.known();
  const Canvass answers =
      node_.links.peers->canvass(record.members, {.patience = node_.config.failover_timeout / 10}, stop);
  PageSources sources(node_.config, node_.links.peers->self(),
                      standbys_to_copy_from(record, answers.reports, link_.primary()), link_.leader(),
                      link_.primary(), stop);
  // Whatever made this node's pages wrong may have done the same to another standby's.
  if (node_.repairs.resync_wanted == ResyncCause::kAsked) sources.prefer_primary();
  Sources from = sources.sources();
  from.kept = [&](ByteView request) {
    return node_.links.peers->call(link_.leader(), Request::kKeptRecords, request, now() + kLongestCensus,
                                   stop);
  };
  Result<> outcome = repair.copy_pages(from, stop);
  primary_is_damaged_ = sources.primary_is_damaged();
  return outcome;
}

// A primary that loses its last sync standby needs this node's flush, and its pages wait for that too.
Result<> RepairRun::copy_unless_needed(Repair& repair) {
  const EitherStop needed(node_.turn.stop);
  const Task watch = start_task("repair-watch", [&](const std::stop_token& stop) {
    while (sleep_for(node_.config.failover_timeout / 4, stop)) {
      const auto report =
          node_.links.peers->ask(link_.leader(), {.patience = node_.config.failover_timeout}, stop);
      if (report && report->starved) needed.source().request_stop();
    }
  });
  return copy(repair, needed.token());
}

Result<> RepairRun::copy_while_streaming(Repair& repair) {
  TRY(link_.connect());
  const EitherStop ended(node_.turn.stop);
  Result<> outcome;
  {
    const OnStop fence(node_.turn.stop, [&] { link_.receiver().fence(); });
    outcome = link_.start_stream(ended, [] { return StandbyReport{.oldest_snapshot = kRebuilding}; });
    // A primary hands out pages only once its timeline is recorded, which may wait for this stream.
    for (Backoff pause(10ms, 1s); outcome;) {
      outcome = copy(repair, ended.token());
      if (outcome || outcome.error().code != ErrorCode::kUnavailable || forgoes_resync(outcome.error()) ||
          !sleep_for(pause.next(), ended.token()))
        break;
      node_.standing.set_reason(std::exchange(outcome, {}).error().message, false);
    }
    link_.end_stream();
  }
  link_.disconnect();
  return outcome || !link_.lost() ? outcome : fail(ErrorCode::kUnavailable, "{}", link_.lost()->message);
}

Result<> or_give_up(Service& service, Result<> outcome) {
  if (!outcome && outcome.error().code == ErrorCode::kCorrupt) service.give_up_on(outcome.error());
  return outcome;
}

}  // namespace tideline
