#include "shard/election.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "log/record.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr std::uint64_t kReplayStepBytes = 256 * kMiB;
constexpr std::uint64_t kFetchStepBytes = 4 * kMiB;

// The start record of the recorded timeline is saved, and every recorded holder has flushed it. One
// that lacks it has therefore lost its log. So has one that is being rebuilt, unless another log has what it
// owes, and so has every node if no log reaches to where the primary stopped.
bool kept_its_log(const ShardRecord& record, const NodeReport& report, Reports reports) {
  if (record.timeline == Timeline{}) return true;  // Nothing is saved yet.
  const bool loss_accepted = record.cut_is_pending();
  const Lsn owed = loss_accepted ? Lsn() : std::max(report.owed, record.stopped_at.value_or(Lsn()));
  return tip_of(record, report).timeline >= record.timeline &&
         owed <= tip_of(record, best_log(record, reports, {})).end;
}

bool reaches(const History& history, Lsn end, const LogTip& tip) {
  return tip.end == Lsn() || (end >= tip.end && history.timeline_until(tip.end) == tip.timeline);
}

// Whether the recorded process has died, and left all that it acknowledged to this one.
bool holds_bequest(const ShardRecord& record, const NodeReport& report) {
  const auto& [from, flushed] = report.bequest;
  return from != Incarnation::kNone && from == record.seat(report.name).incarnation &&
         flushed.timeline == record.timeline && report.owed <= report.end &&
         reaches(report.history, report.end, flushed);
}

// Fencing any other incarnation does not stop the one that the primary counts, unless it has replaced that.
bool is_recorded_or_heir(const ShardRecord& record, const NodeReport* report) {
  if (report == nullptr || !report->trusted) return false;
  const Incarnation recorded = record.seat(report->name).incarnation;
  // `recover-etcd` and `rollback` name a primary before it has led.
  if (recorded == Incarnation::kNone && report->name == record.primary) return true;
  const auto& [timeline, lineage] = report->inheritance;
  return recorded == report->incarnation ||
         (timeline == record.timeline && std::ranges::count(lineage, recorded) > 0);
}

bool vouches_alone(const ShardRecord& record, const NodeReport* report) {
  return is_recorded_or_heir(record, report) || vouches_only_by_bequest(record, report);
}

// Whether it can flush log of that history without copying pages first.
bool can_follow(const NodeReport& node, const History& history) {
  return (node.sound || node.has_gap) && node.ceiling <= node.history.fork_from(history);
}

// A node that was rebuilt has left older log to the archive.
bool needs_archive(const NodeReport& node, const NodeReport& best) {
  return &best != &node && std::min(node.end, node.history.fork_from(best.history)) < best.start;
}

// Whether `node` could take over the best log, and has another node to save writes with.
bool could_lead(const ShardRecord& record, const NodeReport& node, Reports reports) {
  const NodeReport& best = best_log(record, reports, node.name);
  if (record.is_barred(node.name) || !can_adopt(node, best.history)) return false;
  if (predates_rollback(record, node)) return false;
  const bool archived = best.archived >= best.start || (best.archived == Lsn() && best.knows_archive);
  if (needs_archive(node, best) && !archived) return false;
  if (record.sync_set.empty() && node.name == record.primary) return true;
  return std::ranges::any_of(
      reports, [&](const NodeReport& other) { return may_be_sync(record, node.name, other.name); });
}

// A node that depends on the repository comes last, after one with a full disk, one that limps and one that
// lacks pages. Writes wait until the winner has fetched and replayed the best log, so next is what it lacks,
// in coarse steps, then a warm cache, and a machine that can carry the load. Among equals it is the member
// that clients try first: a little log is fetched sooner than each of them logs in to one more node.
std::size_t rank_of(const ShardRecord& record, const NodeReport& self, Reports reports) {
  const LogTip goal = tip_of(record, best_log(record, reports, self.name));
  const auto handicap = [&](const NodeReport& node) {
    const LogTip tip = tip_of(record, node);
    return std::tuple(needs_archive(node, best_log(record, reports, node.name)), node.short_of_room,
                      node.vitals.symptom.has_value(), node.lacks_pages,
                      goal.end.bytes_since(node.replayed) / kReplayStepBytes, !node.serving,
                      node.vitals.too_weak, node.vitals.convalescent,
                      goal.timeline.number - tip.timeline.number,
                      goal.end.bytes_since(tip.end) / kFetchStepBytes, node.name != record.primary,
                      std::ranges::find(record.members, node.name, &Member::name) - record.members.begin());
  };
  const auto ahead = static_cast<std::size_t>(std::ranges::count_if(reports, [&](const NodeReport& other) {
    return handicap(other) < handicap(self) && !other.hears_primary && could_lead(record, other, reports);
  }));
  // The nodes ahead may have been waiting for this one to appear, and have yet to look again.
  const bool last_resort = ahead > 0 && needs_archive(self, best_log(record, reports, self.name));
  return last_resort ? ahead + record.members.size() : ahead;
}

Candidacy wait_because(std::string reason) { return {.reason = std::move(reason)}; }

}  // namespace

const NodeReport* report_of(Reports reports, std::string_view name) {
  const auto found = std::ranges::find(reports, name, &NodeReport::name);
  return found == reports.end() ? nullptr : &*found;
}

LogTip tip_of(const ShardRecord& record, const NodeReport& report) {
  Lsn end = report.end;
  // Before the first election, a restored folder's timelines are not this shard's, and all count.
  if (record.timeline != Timeline{}) {
    for (const History::Entry& entry : report.history.entries()) {
      if (entry.timeline.number >= record.timeline.number && entry.timeline != record.timeline)
        end = std::min(end, entry.start);
    }
  }
  return {report.history.timeline_until(end), end};
}

bool vouches_only_by_bequest(const ShardRecord& record, const NodeReport* report) {
  return report != nullptr && holds_bequest(record, *report) && !is_recorded_or_heir(record, report);
}

Names still_needed(const ShardRecord& record, Reports reports, const Names& lost) {
  const auto is_awaited = [&](const std::string& name) {
    return report_of(reports, name) == nullptr && std::ranges::count(lost, name) == 0;
  };
  const NodeReport* primary = report_of(reports, record.primary);
  if (vouches_alone(record, primary)) return {};
  const bool primary_kept = primary != nullptr && kept_its_log(record, *primary, reports);
  if (record.sync_set.empty()) return primary_kept ? Names{} : Names{record.primary};

  Names needed;
  for (const std::string& name : record.sync_set) {
    const NodeReport* standby = report_of(reports, name);
    if (vouches_alone(record, standby)) continue;
    if (is_awaited(name)) {
      needed.push_back(name);
    } else if (is_awaited(record.primary)) {
      needed.push_back(record.primary);
    } else if (!primary_kept && record.seat(name).incarnation == kAbsent) {
      needed.push_back(record.primary);
    } else if (!primary_kept && (standby == nullptr || !kept_its_log(record, *standby, reports))) {
      needed.insert(needed.end(), {name, record.primary});
    }
  }
  std::ranges::sort(needed);
  needed.erase(std::unique(needed.begin(), needed.end()), needed.end());
  return needed;
}

bool may_abandon_timeline(const ShardRecord& record, Reports reports) {
  const auto heard = [&](const Member& member) { return report_of(reports, member.name) != nullptr; };
  if (!record.closed_at || !std::ranges::all_of(record.members, heard)) return false;
  const NodeReport& best = best_log(record, reports, {});
  return !still_needed(record, reports).empty() &&
         reaches(best.history, tip_of(record, best).end, *record.closed_at);
}

const NodeReport& best_log(const ShardRecord& record, Reports reports, std::string_view preferred) {
  CHECK(!reports.empty());
  return *std::ranges::max_element(reports, {}, [&](const NodeReport& node) {
    // Without the primary's, a timeline that was never recorded could rank first.
    const LogTip tip = tip_of(record, node);
    return std::tuple(record.closed_at && reaches(node.history, tip.end, *record.closed_at), tip,
                      node.name == preferred, !node.vitals.limping());
  });
}

bool can_adopt(const NodeReport& node, const History& history) {
  return node.sound && can_follow(node, history);
}

bool predates_rollback(const ShardRecord& record, const NodeReport& node) {
  return record.breaks.last_rollback().is_missed_by(node.history);
}

Timeline last_written(const NodeReport& report) {
  Timeline last;
  for (const auto& [timeline, start] : report.history.entries()) {
    const Lsn end = std::min(report.end, report.history.next_branch_after(start));
    if (end > start + record_bytes(sizeof(WallTime), 0)) last = timeline;
  }
  return last;
}

bool has_forgotten_timeline(const NodeReport& report, const History& history, const ShardRecord& record) {
  const Timeline written = last_written(report);
  return (report.sound || report.has_gap) && written.number > record.last_cut() &&
         std::ranges::count(history.entries(), written, &History::Entry::timeline) == 0;
}

bool outdates(const NodeReport& report, const ShardRecord& record) {
  // Before the first election, a restored folder's timelines are not this shard's.
  const bool later_log =
      record.timeline != Timeline{} && (report.history.newest().number > record.claimed.number ||
                                        last_written(report).number > record.timeline.number);
  return later_log || report.newest_generation() > record.generation;
}

ShardRecord with_claim(ShardRecord record, const std::string& claimant, Reports reports, std::uint64_t id) {
  std::uint64_t newest = record.claimed.number;
  for (const NodeReport& report : reports) newest = std::max(newest, report.history.newest().number);
  record.claimed = {newest + 1, id};
  record.claimant = claimant;
  return record;
}

Duration patience_for(const ShardRecord& claim, Duration failover_timeout) {
  constexpr std::uint64_t kMostDoublings = 10;
  return failover_timeout * (1 << std::min(claim.claimed.number - claim.timeline.number - 1, kMostDoublings));
}

Result<> record_leadership(ShardRecord& record, Timeline timeline, const Seat& primary,
                           const Seats& sync_set) {
  if (record.claimed != timeline) {
    return fail(ErrorCode::kConflict, "{} claimed timeline {}", record.claimant, record.claimed.number);
  }
  for (const Seat& seat : sync_set) {
    if (record.member(seat.name) == nullptr)
      return fail(ErrorCode::kNotFound, "{} was removed from the shard", seat.name);
  }
  record.growing = record.growing && sync_set.empty() && record.primary == primary.name;
  if (!sync_set.empty()) record.closed_at.reset();
  record.begin_epoch();
  record.timeline = timeline;
  record.primary = primary.name;
  record.awaits_archive = record.lost_repository = record.lost_second_repository = false;
  record.stopped_at.reset();
  record.marked = false;
  record.sync_set = names_of(sync_set);
  std::erase_if(record.incarnations, [](const auto& named) { return named.second == kAbsent; });
  record.incarnations[primary.name] = primary.incarnation;
  for (const Seat& seat : sync_set) record.incarnations[seat.name] = seat.incarnation;
  return {};
}

void note_closed(ShardRecord& record, const History& history) {
  const Lsn start = history.entries().back().start;
  if (!record.sync_set.empty() || record.growing || record.members.size() == 1) return;
  if (!record.closed_at || !reaches(history, start, *record.closed_at))
    record.closed_at = {history.timeline_until(start), start};
}

bool starts_alone(const ShardRecord& record, const std::string& self, Reports reports, Mandate mandate) {
  if (record.sync_set.empty() || record.awaits_archive || mandate == Mandate::kAcceptDataLoss) return true;
  const History& history = best_log(record, reports, self).history;
  return std::ranges::none_of(reports, [&](const NodeReport& other) {
    return may_be_sync(record, self, other.name) &&
           (other.copying || (can_follow(other, history) && !predates_rollback(record, other)));
  });
}

bool stands_in_the_way(const ShardRecord& record, const std::string& self, Reports reports) {
  return !record.paused && std::ranges::any_of(reports, [&](const NodeReport& other) {
    return other.name != self && other.reaches_etcd && other.record_generation >= record.generation &&
           consider_claim(record, other.name, reports, Mandate::kTakeOver).verdict ==
               Candidacy::Verdict::kClaim;
  });
}

Result<std::string> choose_relief(const ShardRecord& record, const Symptom& symptom, const Names& behind,
                                  Reports reports) {
  if (record.paused) return fail(ErrorCode::kDenied, "automatic failover is paused");
  const auto well = [&](const NodeReport& node) { return node.serving && spared_by(symptom, node.vitals); };
  std::vector<const NodeReport*> able;
  for (const Member& member : record.members) {
    const NodeReport* node = report_of(reports, member.name);
    if (node == nullptr || !well(*node) || node->has_gap || record.is_barred(member.name)) continue;
    const bool has_partner = std::ranges::any_of(reports, [&](const NodeReport& other) {
      return well(other) && may_be_sync(record, member.name, other.name);
    });
    const bool current = std::ranges::count(behind, member.name) == 0;
    if (has_partner && current && (symptom.hung || !(node->vitals.convalescent || node->short_of_room)))
      able.push_back(node);
  }
  if (able.empty())
    return fail(ErrorCode::kUnavailable, "no two standbys that are well and current could carry on");
  return (*std::ranges::min_element(able, {},
                                    [](const NodeReport* node) {
                                      return std::tuple(node->short_of_room, node->lacks_pages,
                                                        node->vitals.convalescent, node->vitals.too_weak);
                                    }))
      ->name;
}

Candidacy consider_claim(const ShardRecord& record, const std::string& self, Reports reports, Mandate mandate,
                         const Names& lost) {
  const NodeReport* own = report_of(reports, self);
  CHECK(own != nullptr);
  if (mandate == Mandate::kNone) {
    const NodeReport* claimant = report_of(reports, record.claimant);
    if (claimant != nullptr && claimant != own && claimant->leading)
      return {.verdict = Candidacy::Verdict::kFollow};
    for (const NodeReport& report : reports) {
      if (report.hears_primary && report.promised == record.claimed && record.is_sync(report.name)) {
        return wait_because(fmt::format("the sync standby {} still hears {}", report.name, record.claimant));
      }
    }
    if (record.paused && self != record.primary && self != record.claimant) {
      return wait_because("automatic failover is paused; run `tideline resume` or `tideline failover`");
    }
  }
  const bool is_first_election = record.timeline == Timeline{};
  if (is_first_election && mandate != Mandate::kAcceptDataLoss) {
    const NodeReport* first = report_of(reports, record.primary);
    // A standby's copy of the record may be from before the first election ended.
    if (first == nullptr)
      return wait_because(
          fmt::format("waiting for {} to start the shard, or for etcd to show that it did", record.primary));
    // No write waits yet, so a short stall must not decide which machine a new shard starts on.
    if (first != own && mandate == Mandate::kNone && could_lead(record, *first, reports))
      return wait_because(
          fmt::format("waiting for {} to start the shard; if it cannot, run `tideline failover --to {}`",
                      first->name, self));
  }
  if (const Names needed = still_needed(record, reports, lost);
      !needed.empty() && mandate != Mandate::kAcceptDataLoss && !may_abandon_timeline(record, reports)) {
    if (record.breaks.last_rollback().began(record.timeline) && record.sync_set.empty()) {
      return wait_because(fmt::format("the shard was rolled back; waiting for {} to {}", record.primary,
                                      record.breaks.last_restore().began(record.timeline)
                                          ? "start on the folder that was restored for that"
                                          : "put its pages back"));
    }
    if (needed == Names{self} && own->owed > own->end && record.sync_set.empty()) {
      return wait_because(
          fmt::format("its log once reached {}, but is damaged at {}. To go on from there, run `tideline "
                      "failover --accept-data-loss`",
                      own->owed, own->end));
    }
    const bool dispensable = needed.size() == 1 && still_needed(record, reports, needed).empty();
    return wait_because(fmt::format(
        "waiting for the log of {}, which may hold saved writes; if it is lost for good, run `tideline "
        "failover {}`",
        fmt::join(needed, " and "), dispensable ? "--without " + needed.front() : "--accept-data-loss"));
  }
  // Only its own machine can tell whether it is back on an older folder.
  if (record.growing && self != record.primary && mandate != Mandate::kAcceptDataLoss &&
      !is_recorded_or_heir(record, report_of(reports, record.primary))) {
    return wait_because(
        fmt::format("waiting for {} to lead, since it saved writes alone; if it cannot, run `tideline "
                    "failover --accept-data-loss`",
                    record.primary));
  }
  if (record.is_barred(self) && mandate != Mandate::kAcceptDataLoss)
    return wait_because(
        fmt::format("it is barred from leading; to lift that, run `tideline node unbar {}`", self));
  if (own->has_gap)
    return wait_because("this node lacks pages that changed while it was away, so another must lead");
  if (!can_adopt(*own, best_log(record, reports, self).history) ||
      (predates_rollback(record, *own) && mandate != Mandate::kAcceptDataLoss)) {
    return wait_because("this node must be rewound or resynced before it can lead");
  }
  if (mandate != Mandate::kAcceptDataLoss && !could_lead(record, *own, reports)) {
    return wait_because(
        "waiting for another node to lead, or to save writes with; in another zone, if there is one. If all "
        "such are lost for good, run `tideline failover --accept-data-loss` and remove them");
  }
  const bool unrivalled =
      mandate != Mandate::kNone || record.paused || (is_first_election && self == record.primary);
  return {.verdict = Candidacy::Verdict::kClaim, .rank = unrivalled ? 0 : rank_of(record, *own, reports)};
}

}  // namespace tideline
