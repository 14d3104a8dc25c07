// What src/node does with the decisions, a step at a time.
#include <algorithm>

#include "shard/simulated_shard.h"

namespace tideline::model {

Seat Shard::seat_of(const SimulatedNode& node) const {
  return {
      node.name,
      Incarnation{keeps(Omission::kRecordingIncarnations) && !goes_by_names_ ? node.memory.incarnation : 1}};
}

Lsn Shard::flushed_by(const Tenure& tenure, const Seat& seat) const {
  const auto found = tenure.standbys.find(seat.name);
  return found != tenure.standbys.end() && found->second.incarnation == seat.incarnation
             ? found->second.flushed
             : Lsn();
}

void Shard::begin_bequest(SimulatedNode& node, Timeline timeline, Lsn trusted_from) const {
  node.machines.front() = {{seat_of(node).incarnation, {timeline, end_of(node.disk.log)}}, trusted_from};
}

void Shard::note_flush(SimulatedNode& node) const {
  Bequest& left = node.machines.front().left;
  if (left.from == seat_of(node).incarnation && keeps(Omission::kBequeathingTheLastFlush))
    left.flushed.end = end_of(node.disk.log);
}

void Shard::inherit(SimulatedNode& node) {
  const auto& [left, trusted_from] = node.machines.front();
  if (left.flushed.end >= trusted_from) node.memory.inherited = left;
}

NodeReport Shard::report(const SimulatedNode& node) const {
  return {.name = node.name,
          .incarnation = seat_of(node).incarnation,
          .promised = node.memory.allegiance.promised(),
          .history = node.disk.history,
          .end = end_of(node.disk.log),
          .ceiling = node.disk.ceiling,
          .owed = keeps(Omission::kReportingOwedLog) ? node.disk.owed : Lsn(),
          .trusted = node.memory.allegiance.trusted(),
          .sound = !node.disk.unusable,
          .leading = node.memory.tenure || node.memory.campaign,
          .bequest = node.memory.inherited};
}

void Shard::stop_turn(SimulatedNode& node) {
  node.memory.campaign.reset();
  node.memory.tenure.reset();
  node.memory.stream.reset();
  node.memory.allegiance.disconnected();
}

void Shard::promise(SimulatedNode& node, Timeline timeline) {
  Allegiance& allegiance = node.memory.allegiance;
  if (timeline == allegiance.promised() || !allegiance.promise(timeline)) return;
  if (keeps(Omission::kStoppingAtAFence) || !node.memory.stream) stop_turn(node);
}

void Shard::learn(SimulatedNode& node, const ShardRecord& record) {
  promise(node, record.claimed);
  node.memory.allegiance.read_from_etcd(record.claimed);
  if (!node.memory.record || record.revision > node.memory.record->revision) node.memory.record = record;
}

void Shard::read_etcd(SimulatedNode& node) {
  if (node.cut_off) return;
  send(node, [this, record = etcd_](SimulatedNode& reader) { learn(reader, record); });
}

void Shard::claim(SimulatedNode& node, bool rehearse) {
  if (!node.memory.record || node.disk.unusable || node.cut_off) return;
  const ShardRecord& record = *node.memory.record;
  std::vector<NodeReport> probed;
  for (const SimulatedNode& other : nodes_) {
    const bool silent = other.disk.unusable && !keeps(Omission::kReportingInEveryState);
    const bool asked = other.name == node.name ? &other == &node : other.has_address;
    if (asked && other.up && !other.cut_off && !silent) probed.push_back(report(other));
  }
  if (rehearse) {
    const Candidacy candidacy = consider_claim(record, node.name, probed, Mandate::kNone);
    if (report(node).leading || candidacy.verdict != Candidacy::Verdict::kClaim || candidacy.rank > 0) return;
  }
  stop_turn(node);
  ShardRecord next = with_claim(record, node.name, probed, ++next_id_);
  if (may_abandon_timeline(record, probed))
    next.breaks.add({.kind = Break::Kind::kAbandonment, .timeline = next.claimed});
  send_swap(node, next, [this](SimulatedNode& self, const ShardRecord& claim) {
    learn(self, claim);
    if (self.memory.allegiance.promised() != claim.claimed || shipped_.contains(claim.claimed.id)) return;
    stop_turn(self);
    self.memory.campaign = {claim, {report(self)}};
    fence_others(self);
  });
}

void Shard::fence_others(SimulatedNode& node) {
  const Timeline timeline = node.memory.campaign->claim.claimed;
  for (SimulatedNode& other : nodes_) {
    if (other.name == node.name || !other.has_address || other.cut_off) continue;
    send(other, [this, timeline, &node](SimulatedNode& fenced) {
      promise(fenced, timeline);
      if (fenced.disk.unusable && !keeps(Omission::kReportingInEveryState)) return;
      send(node, [timeline, answer = report(fenced)](SimulatedNode& self) {
        std::optional<Campaign>& campaign = self.memory.campaign;
        if (!campaign || campaign->claim.claimed != timeline) return;
        if (answer.promised != timeline) return campaign.reset();
        if (report_of(campaign->reports, answer.name) == nullptr) campaign->reports.push_back(answer);
      });
    });
  }
}

bool Shard::adopt(SimulatedNode& node, const History& history, bool may_rewind) {
  const Lsn fork = std::min(node.disk.history.fork_from(history), end_of(node.disk.log));
  if (node.disk.unusable || (!may_rewind && !can_adopt(report(node), history))) return false;
  node.disk.log.resize(fork.offset());
  node.disk.ceiling = std::min(node.disk.ceiling, fork);
  node.disk.history = history;
  return true;
}

void Shard::conclude(SimulatedNode& node) {
  if (!node.memory.campaign) return;
  const ShardRecord& claim = node.memory.campaign->claim;
  const bool abandons = claim.breaks.last_cut().began(claim.claimed) &&
                        may_abandon_timeline(claim, node.memory.campaign->reports);
  if (!still_needed(claim, node.memory.campaign->reports).empty() && !abandons) {
    if (calm_) node.memory.campaign.reset();
    return;
  }
  const Campaign campaign = *std::exchange(node.memory.campaign, std::nullopt);
  const NodeReport& best = keeps(Omission::kRankingByTimeline)
                               ? best_log(campaign.claim, campaign.reports, node.name)
                               : *std::ranges::max_element(campaign.reports, {}, &NodeReport::end);
  Records& log = node.disk.log;
  if (best.name != node.name) {
    if (!adopt(node, best.history, false)) return;
    // The owner may have restarted or followed another since. A record verifies under one history only.
    const SimulatedNode& owner = named(best.name);
    while (end_of(log) < tip_of(campaign.claim, best).end) {
      const std::uint64_t expected = best.history.timeline_from(end_of(log)).id;
      if (!owner.up || owner.disk.log.size() <= log.size() || owner.disk.log[log.size()] != expected) return;
      log.push_back(expected);
    }
  }
  const Timeline timeline = campaign.claim.claimed;
  node.disk.history = node.disk.history.branch(timeline, end_of(log));
  log.push_back(timeline.id);
  shipped_[timeline.id] = log;
  node.disk.owed = {};
  node.memory.tenure = {.timeline = timeline, .started = end_of(log)};
  if (starts_alone(campaign.claim, node.name, campaign.reports, Mandate::kNone))
    node.memory.tenure->first_set.emplace();
}

void Shard::connect(SimulatedNode& node) {
  const std::size_t index = below(nodes_.size());
  SimulatedNode& primary = nodes_[index];
  if (primary.name == node.name || !primary.up || !primary.memory.tenure) return;
  const Tenure& tenure = *primary.memory.tenure;
  if (node.memory.stream && node.memory.stream->timeline == tenure.timeline) return;
  send(node, [this, stream = Stream{++next_id_, index, tenure.timeline}, history = primary.disk.history,
              log_end = end_of(shipped_[tenure.timeline.id]), recorded = tenure.sync.has_value()](
                 SimulatedNode& self) { greet(self, stream, history, log_end, recorded); });
}

void Shard::greet(SimulatedNode& node, const Stream& stream, const History& history, Lsn log_end,
                  bool recorded) {
  Allegiance& allegiance = node.memory.allegiance;
  if (!keeps(Omission::kReadingEtcdBeforeFollowing)) allegiance.read_from_etcd({});
  if (keeps(Omission::kPromisingByFollowing)) promise(node, stream.timeline);
  const Timeline asked = keeps(Omission::kPromisingByFollowing)
                             ? stream.timeline
                             : std::min(stream.timeline, allegiance.promised());
  if (!allegiance.may_follow(asked)) return;
  stop_turn(node);
  const bool rebuilt = node.disk.log.empty() || node.disk.owed != Lsn();
  if (!adopt(node, history, recorded)) return;
  if (rebuilt) node.disk.owed = log_end;
  node.memory.stream = stream;
  begin_bequest(node, stream.timeline, log_end);
  allegiance.connected(keeps(Omission::kFlushingBeforeTrust) ? log_end : Lsn());
  acknowledge(node);
}

void Shard::receive(SimulatedNode& node) {
  if (!node.memory.stream) return;
  const Records& shipped = shipped_[node.memory.stream->timeline.id];
  Records& log = node.disk.log;
  const std::size_t end = calm_ || below(2) == 0 ? shipped.size() : std::min(shipped.size(), log.size() + 1);
  while (log.size() < end) log.push_back(shipped[log.size()]);
  acknowledge(node);
}

void Shard::acknowledge(SimulatedNode& node) {
  const Stream stream = *node.memory.stream;
  note_flush(node);
  node.memory.allegiance.flushed(end_of(node.disk.log));
  if (node.memory.allegiance.trusted()) node.disk.owed = {};
  if (node.memory.allegiance.trusted() && keeps(Omission::kFlushingBeforeTrust) &&
      keeps(Omission::kDistrustAfterRestart))
    found_again(node);
  SimulatedNode& primary = nodes_[stream.primary];
  const std::uint64_t probe = primary.memory.tenure ? primary.memory.tenure->probe : 0;
  send(primary, [this, stream, probe, seat = seat_of(node), flushed = end_of(node.disk.log),
                 owed = node.disk.owed](SimulatedNode& self) {
    std::optional<Tenure>& tenure = self.memory.tenure;
    if (!tenure || tenure->timeline != stream.timeline) return;
    Standby& standby = tenure->standbys[seat.name];
    if (stream.id < standby.stream) return;
    if (stream.id > standby.stream) standby = {stream.id, seat.incarnation, owed};
    standby.flushed = std::max(standby.flushed, flushed);
    raise_saved(self);
    const bool confirms = probe == tenure->probe && std::ranges::count(counted(*tenure), seat) > 0;
    if (tenure->read_began_under && confirms) answer_read(*tenure);
  });
}

// Its pages become the primary's. Without the step, it starts a new log at some archived position.
void Shard::resync(SimulatedNode& node) {
  if (!node.memory.stream) return;
  stop_turn(node);
  node.disk.ceiling = {};
  if (keeps(Omission::kKeepingLogInAResync)) return;
  node.memory.allegiance.giving_up_log();
  node.disk.log.resize(below(node.disk.log.size() + 1));
}

// A record is shipped before it is flushed, so a crash can leave it on a standby alone.
void Shard::write(SimulatedNode& node) {
  if (!node.memory.tenure || !node.memory.tenure->sync || node.memory.tenure->sync->recorded().empty())
    return;
  Records& shipped = shipped_[node.memory.tenure->timeline.id];
  shipped.push_back(node.memory.tenure->timeline.id);
  if (calm_ || below(4) != 0) node.disk.log = shipped;
  note_flush(node);
  if (!calm_ && below(8) == 0) node.disk.ceiling = end_of(node.disk.log);
  raise_saved(node);
}

void Shard::read(SimulatedNode& node) {
  if (!node.memory.tenure || !node.memory.tenure->sync) return;
  node.memory.tenure->read_began_under = etcd_.timeline.number;
  node.memory.tenure->probe = ++next_id_;
  if (!keeps(Omission::kConfirmingReads)) answer_read(*node.memory.tenure);
}

// I11.
void Shard::answer_read(Tenure& tenure) {
  if (*tenure.read_began_under > tenure.timeline.number) violate("a deposed primary answered a read");
  tenure.read_began_under.reset();
}

Seats Shard::counted(const Tenure& tenure) const {
  if (!tenure.sync)
    return keeps(Omission::kRecordingBeforeSaving) ? Seats{} : tenure.first_set.value_or(Seats{});
  if (!keeps(Omission::kRecordingBeforeCounting)) return tenure.sync->wanted();
  if (!keeps(Omission::kCountingBothSetsInDoubt) && tenure.sync->in_doubt()) return tenure.sync->recorded();
  return tenure.sync->counted();
}

void Shard::raise_saved(SimulatedNode& node) {
  Tenure& tenure = *node.memory.tenure;
  Lsn best;
  for (const Seat& seat : counted(tenure)) best = std::max(best, flushed_by(tenure, seat));
  const Lsn saved = std::min(best, end_of(node.disk.log));
  if (saved < tenure.started || saved <= tenure.saved) return;
  tenure.saved = saved;
  check_saved(node, saved);
}

void Shard::record_timeline(SimulatedNode& node) {
  if (!node.memory.tenure || node.memory.tenure->sync) return;
  Tenure& tenure = *node.memory.tenure;
  ShardRecord record = *node.memory.record;
  if (!tenure.first_set) {
    std::vector<StandbyFitness> holders;
    for (const auto& [name, standby] : tenure.standbys) {
      if (standby.flushed >= tenure.started)
        holders.push_back({name, Fitness::kFitToJoin, standby.incarnation});
    }
    const Seats chosen = choose_sync_set(record, node.name, {}, holders);
    if (chosen.empty()) return;
    tenure.first_set = chosen;
  }
  if (record.timeline == tenure.timeline) {
    tenure.sync.emplace(record.sync_seats());
    if (record.sync_set.empty()) tenure.saved = tenure.started;
    begin_bequest(node, tenure.timeline, {});
    node.memory.allegiance.became_primary();
    found_again(node);
    return raise_saved(node);
  }
  if (!record_leadership(record, tenure.timeline, seat_of(node), *tenure.first_set)) return;
  note_closed(record, node.disk.history);
  send_swap(node, record, [this](SimulatedNode& self, const ShardRecord& recorded) {
    learn(self, recorded);
    record_timeline(self);
  });
}

void Shard::change_sync_set(SimulatedNode& node) {
  if (!node.memory.tenure || !node.memory.tenure->sync) return;
  Tenure& tenure = *node.memory.tenure;
  SyncSet& sync = *tenure.sync;
  ShardRecord record = *node.memory.record;
  if (sync.in_doubt() && record.revision != tenure.swapped_revision) return sync.settle(record.sync_seats());

  if (sync.steady() || calm_ || below(4) == 0) {
    std::vector<StandbyFitness> standbys;
    for (const auto& [name, standby] : tenure.standbys) {
      const bool fit = standby.flushed >= std::max(tenure.started, standby.owed) &&
                       (calm_ ? !named(name).disk.unusable : below(2) == 0);
      standbys.push_back({name, fit ? Fitness::kFitToJoin : Fitness::kLost, standby.incarnation});
    }
    sync.aim_for(choose_sync_set(record, node.name, sync.recorded(), standbys));
  }
  const auto holds_all = [&](const Seat& seat) { return flushed_by(tenure, seat) >= tenure.saved; };
  const bool may_swap =
      std::ranges::any_of(sync.wanted(), holds_all) || !keeps(Omission::kWaitingBeforeDropping);
  if (sync.steady() || (!sync.in_doubt() && !may_swap)) return;
  if (!record_leadership(record, tenure.timeline, seat_of(node), sync.wanted())) return;
  sync.begin_swap();
  tenure.swapped_revision = record.revision;
  send_swap(node, record, [this](SimulatedNode& self, const ShardRecord& swapped) { learn(self, swapped); });
}

}  // namespace tideline::model
