#include "node/roles/handover.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "node/roles/leader.h"
#include "node/roles/peer_service.h"
#include "node/roles/record_check.h"
#include "node/roles/saved_mark.h"
#include "node/roles/stop_note.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kCatchUpTime = 10s;
constexpr Duration kTakeOverTime = 30s;
constexpr int kTimeoutsToClaim = 4;  // Clients are shut out meanwhile.
constexpr Duration kLastArchiveTime = 3s;
constexpr Duration kLastRecordTime = 1s;
constexpr Duration kLastCheckpointTime = 10s;
constexpr std::uint64_t kQuickReplayBytes = 64 * kMiB;

Result<Member> choose_successor(Storage& storage, Links& links, const Leader& leader,
                                const std::string& wanted, const std::stop_token& stop) {
  const ShardRecord record = TRY(links.records.refresh(stop));
  if (wanted == links.config.name) return fail(ErrorCode::kInvalid, "{} is already the primary", wanted);
  if (!wanted.empty() && record.member(wanted) == nullptr) {
    return fail(ErrorCode::kNotFound, "shard {} has no node {}", record.name, wanted);
  }
  if (record.is_barred(wanted))
    return fail(ErrorCode::kInvalid, "{0} is barred from leading; first run `tideline node unbar {0}`",
                wanted);
  Names with_gaps;
  for (const Instant began = now();;) {
    std::vector<StandbyProgress> fit = leader.standbys();
    const bool any_connected = std::ranges::any_of(fit, &StandbyProgress::connected);
    std::erase_if(fit, [&](const StandbyProgress& standby) {
      return !standby.present || !standby.serving || record.member(standby.name) == nullptr ||
             record.is_barred(standby.name) || (!wanted.empty() && standby.name != wanted);
    });
    const std::size_t passed_over = std::erase_if(
        fit, [&](const StandbyProgress& standby) { return std::ranges::count(with_gaps, standby.name) > 0; });
    if (fit.empty() && passed_over > 0) {
      const std::string name = std::exchange(with_gaps, {}).front();
      if (now() < began + kCatchUpTime && sleep_for(100ms, stop)) continue;
      return fail(ErrorCode::kTimeout,
                  "{} still copies the pages that changed while it was away; retry once it is whole", name);
    }
    if (fit.empty()) {
      // A standby that has just begun to serve says so with its next report.
      if (any_connected && now() < began + links.config.failover_timeout && sleep_for(5ms, stop)) continue;
      return fail(ErrorCode::kUnavailable, "{} as a standby now; see `tideline status`",
                  wanted.empty() ? "no node serves" : wanted + " does not serve");
    }
    const Lsn end = storage.log().end();
    const StandbyProgress& best = *std::ranges::max_element(fit, {}, [&](const StandbyProgress& standby) {
      return std::tuple(standby.room.for_writes > end, standby.current(),
                        !links.others->too_weak(standby.name), standby.replayed);
    });
    // It would refuse the role, but only after the clients have been drained.
    if (const auto report = links.peers->ask(*record.member(best.name),
                                             {.patience = links.config.failover_timeout / 10}, stop);
        report && report->has_gap) {
      with_gaps.push_back(best.name);
      continue;
    }
    const std::uint64_t lag = storage.log().written().get().bytes_since(best.replayed);
    // Writes pause while it replays what it lacks.
    if (best.replay_lag != Lag::kFar && best.flush_lag != Lag::kFar) return *record.member(best.name);
    if (now() > began + kCatchUpTime || !sleep_for(20ms, stop)) {
      return fail(ErrorCode::kTimeout, "{} is {} MiB behind; retry once it has caught up", best.name,
                  lag / kMiB);
    }
  }
}

// A claim that is under way fails on the changed record, and the successor asks again before its next.
// False if it has claimed already.
bool withdraw_offer(Standing& standing, Links& links, const Member& successor, Timeline timeline,
                    const std::stop_token& stop) {
  standing.set_withdrawn(successor.name, true);
  while (const auto record = links.records.refresh(stop)) {
    if (record->claimed != timeline) return false;
    const auto touched = links.records.swap(*record, stop);
    if (touched || touched.error().code != ErrorCode::kConflict) break;
  }
  return true;
}

Result<> offer_role(Standing& standing, Links& links, const Member& successor, Timeline timeline) {
  standing.set_withdrawn(successor.name, false);
  const Duration patience = handover_patience(links.config);
  const EitherStop given_up(standing.stopping());
  const Task watch = start_task("handover-watch", [&](const std::stop_token& stop) {
    if (sleep_for(patience, stop) && standing.report().promised == timeline &&
        withdraw_offer(standing, links, successor, timeline, stop))
      given_up.source().request_stop();
  });
  // A successor that fell silent after its claim must not hold up this node's next switchover.
  const Task comeback = start_task("handover-watch", [&](const std::stop_token& stop) {
    const std::string& self = links.config.name;
    (void)standing.wait([&](const Standing::View& view) { return view.leader != self; }, kNever, stop);
    (void)standing.wait(
        [&](const Standing::View& view) { return view.leader == self && view.state == NodeState::kPrimary; },
        kNever, stop);
    given_up.source().request_stop();
  });
  const auto answer = links.peers->call(successor, Request::kTakeOver, bytes_of(timeline),
                                        now() + patience + kTakeOverTime, given_up.token());
  if (answer) return {};
  standing.set_withdrawn(successor.name, true);
  if (!given_up.token().stop_requested()) return fail(answer.error());
  return fail(ErrorCode::kTimeout, "it has not taken over, so {} stays the primary", links.config.name);
}

}  // namespace

Duration handover_patience(const Config& config) {
  return std::max<Duration>(config.failover_timeout, 1s) * kTimeoutsToClaim;
}

Error not_primary(const Links& links) {
  return {ErrorCode::kUnavailable,
          fmt::format("{} is not the primary; see `tideline status`", links.config.name)};
}

// The successor holds an ordinary election, so nothing here bears on safety. Draining first only
// means that no client is left unsure of a commit.
Result<std::string> hand_over(Storage& storage, Standing& standing, Links& links, Service& service,
                              const std::string& to, const Drain& drain) {
  Member successor;
  Timeline timeline;
  Result<> drained;
  {
    const auto leader = service.leader.borrow();
    if (!leader || standing.view().state != NodeState::kPrimary) return fail(not_primary(links));
    timeline = leader->timeline();
    successor = TRY(choose_successor(storage, links, *leader, to, leader.recalled()));
    const Instant deadline = TRY(await_open_transactions(service, drain, leader.recalled()));
    // The first choice only refuses early. That standby may have fallen behind meanwhile.
    if (drain.time > Drain::kShortest)
      successor = TRY(choose_successor(storage, links, *leader, to, leader.recalled()));
    report_info("switchover.started", "handing over to {}", successor.name);
    drained = close_sessions(storage, service,
                             fmt::format("node {} is handing over to {}", links.config.name, successor.name),
                             drain, deadline, leader.recalled());
  }
  const auto taken = [&]() -> Result<> {
    TRY(drained);
    TRY(fault_point("switchover.drained"));
    return offer_role(standing, links, successor, timeline);
  }();
  if (taken) return successor.name;

  if (const auto leader = service.leader.borrow(); leader && leader->timeline() == timeline) {
    service.reopen();
  }
  return fail(taken.error().context("handing over to " + successor.name));
}

std::optional<Lsn> wind_down(Storage& storage, Standing& standing, Links& links, Service& service) {
  const Standing::View before = standing.view();
  std::optional<Lsn> drained_at;
  if (const auto leader = service.leader.borrow()) {
    if (service.drain(fmt::format("node {} is stopping", links.config.name), now() + Drain::kShortest))
      drained_at = storage.log().saved().get();
    if (!leader->drain_archive(now() + kLastArchiveTime, leader.recalled()))
      report_warning("archive.behind",
                     "stopping with log that is not archived; the next primary archives it");
  }
  // The pages are in memory now. After the next start, replay would have to read them.
  if (const auto instance = service.serving.borrow();
      instance && instance->cache().applied() >= storage.control().state().redo + kQuickReplayBytes) {
    (void)instance->cache().move_redo_pointer(TimeLimit(kLastCheckpointTime, instance.recalled()).token());
  }
  // A change of state may have let clients in again.
  const bool steady =
      before.state == NodeState::kPrimary && standing.view().role_changes == before.role_changes;
  return steady ? drained_at : std::nullopt;
}

void record_stop(Storage& storage, Standing& standing, Links& links, std::optional<Lsn> drained_at) {
  const Seat self = standing.self();
  const auto leads = [&](const ShardRecord& record) {
    return record.seat(record.primary) == self && record.timeline == storage.log().history().newest();
  };
  const std::optional<ShardRecord> known = links.records.known();
  if (!known || !storage.has_log() || !leads(*known)) return;
  // Until it has a standby, it does not know how much of its predecessors' log was saved.
  const Lsn stopped_at = std::max(drained_at.value_or(storage.log().saved().get()),
                                  storage.log().history().entries().back().start);
  const auto note_stop = [&](ShardRecord& record) -> Result<> {
    if (leads(record)) record.set_stop(stopped_at, wall_now());
    return {};
  };
  const auto stored = links.records.update(note_stop, TimeLimit(kLastRecordTime, {}).token());
  if (!stored && known->marked) (void)leave_stop_note(links.config.data_dir, {known->timeline, stopped_at});
  // An etcd on this machine may go back in time together with the folder. Any etcd may be lost.
  if (stored && stored->stopped_at && !links.config.etcd_peers.contains(links.config.name)) {
    links.records.write_copy();  // So that `recover-etcd` expects no mark on another machine.
    SavedMark::remove_from_memory(*stored, links.config);
  }
}

Result<FailoverPlan> plan_forced_failover(Standing& standing, Links& links, const Names& lost) {
  if (!links.joined)
    return fail(ErrorCode::kUnavailable, "{} has not joined its shard yet", links.config.name);
  TRY(links.await_own_report());
  const std::stop_token stop = standing.stopping();
  const ShardRecord record = TRY(links.records.refresh(stop));
  const std::vector<NodeReport> reports =
      probe_members(standing, links, record, Mandate::kTakeOver, links.config.failover_timeout, stop);
  const NodeReport& best = best_log(record, reports, links.config.name);
  FailoverPlan plan{.silent = still_needed(record, reports, lost),
                    .unheard = unheard_members(record, reports),
                    .log_end = tip_of(record, best).end,
                    .best_owner = best.name};
  if (plan.silent.empty()) {
    const Result<> current = check_record_is_current(standing, links, record, reports, stop, lost);
    if (record.awaits_archive || (!current && current.error().code == ErrorCode::kUnavailable))
      plan.silent = plan.unheard.empty() ? Names{"a newer copy of " + best.name} : plan.unheard;
  }
  plan.may_lose = !plan.silent.empty();
  return plan;
}

Result<> force_failover(Standing& standing, Links& links, const std::optional<Losses>& accepted,
                        const Losses& lost) {
  const FailoverPlan plan = TRY(plan_forced_failover(standing, links, lost.members));
  // Such a primary can change the members only on a timeline that has given up all its witnesses.
  const bool gives_up_witnesses = accepted && (accepted->repository || !links.repo.repository()) &&
                                  standing.view().state == NodeState::kPrimary && !plan.unheard.empty() &&
                                  plan.unheard.size() + 1 == links.records.known()->members.size();
  if (!plan.may_lose && !gives_up_witnesses) {
    // Such a node still cannot lead if it is the last one left, which accepting the loss allows.
    const Result<> taken = take_over(standing, links, Mandate::kTakeOver, lost);
    if (taken || !accepted || taken.error().code != ErrorCode::kUnavailable) return taken;
  } else if (!accepted) {
    return fail(ErrorCode::kInvalid,
                "saved writes past {} may exist only on {}; start that, or pass --accept-data-loss",
                plan.log_end, fmt::join(plan.silent, " and "));
  }
  if (plan.may_lose || gives_up_witnesses) TRY(account_for_members(plan.unheard, *accepted));
  // Elections that need the archive keep beginning by themselves, and one may overtake the order.
  constexpr int kAttempts = 5;
  for (int attempt = 1;; ++attempt) {
    const Result<> taken = take_over(standing, links, Mandate::kAcceptDataLoss, *accepted);
    if (taken || taken.error().code != ErrorCode::kConflict || attempt == kAttempts ||
        !(accepted->repository || accepted->second_repository) || !links.records.known()->awaits_archive)
      return taken;
  }
}

}  // namespace tideline
