#include "node/watches/health_watch.h"

#include "base/logging.h"
#include "node/watches/disk_trial.h"
#include "node/watches/packet_trial.h"

namespace tideline {
namespace {

// In failover timeouts.
constexpr int kConvalescence = 60;  // Doubled for each time that the node gave way within kForgetting.
constexpr int kForgetting = 3600;
constexpr int kMostDoublings = 6;
constexpr int kGaveWayNews = 15;
constexpr int kProbation = 5;
constexpr int kSettling = 3;  // Twice the chart's window.
constexpr int kLongestTrialGap = 30;

constexpr Duration kLongestProcessorTrial = 3s;

bool is_disk(Resource resource) { return resource == Resource::kLogDisk || resource == Resource::kPageDisk; }

}  // namespace

HealthWatch::HealthWatch(const Config& config, Storage& storage, Standing& standing, RecordCache& records,
                         Peers& peers, PeerWatch& others)
    : config_(config),
      storage_(storage),
      standing_(standing),
      records_(records),
      peers_(peers),
      others_(others),
      watcher_(start_task("health-watch", [this](const std::stop_token& stop) { watch(stop); })),
      reliever_(start_task("health-relief", [this](const std::stop_token& stop) { relieve(stop); })) {}

void HealthWatch::watch(const std::stop_token& stop) {
  const Duration timeout = config_.failover_timeout;
  Gauges gauges(storage_, timeout / Chart::kSlicesInTimeout);
  Chart chart(timeout);
  bool on_probation = true;
  Duration patience = timeout;  // Of the last claim.
  Lsn unsaved;
  Instant unsaved_since = now();
  for (Spell well; !stop.stop_requested();) {
    const ShardRecord record = *records_.known();
    const std::vector<Member>& members = record.members;
    if (record.electing()) patience = patience_for(record, timeout);
    others_.watch(members, gauges.busy());
    Slice slice = gauges.measure(stop);
    slice.of(Resource::kNetwork).delay = others_.take_network_delay();
    slice.held_back = standing_.steering().limit.has_value();
    chart.add(slice);
    std::vector<Vitals> peers;
    const bool follows = standing_.view().state == NodeState::kStandby;
    for (const NodeReport& report : others_.reports()) {
      peers.push_back(report.vitals);
      if (follows && report.leading)
        load_trial_.observe(report.vitals.load,
                            std::ranges::find(members, config_.name, &Member::name) - members.begin());
    }
    std::optional<Symptom> symptom = chart.judge(peers);
    if (const Lsn before = std::exchange(unsaved, unsaved_from()); before != unsaved) unsaved_since = now();
    const bool stuck = unsaved != Lsn() && now() > unsaved_since + timeout;
    standing_.set_saving_stalled(unsaved != Lsn() ? now() - unsaved_since : Duration());
    stuck_at_ = stuck ? unsaved : Lsn();
    if (stuck && choked_at_.load() == unsaved)
      symptom = Symptom{.resource = Resource::kNetwork, .delay = now() - unsaved_since, .hung = true};
    publish(chart, symptom);

    const bool primary = standing_.view().state == NodeState::kPrimary;
    leads_since_ = primary ? std::min(leads_since_.load(), now()) : kNever;
    const bool proved = well.observe(primary && !symptom) > std::min<Duration>(timeout, 1s) * kProbation;
    on_probation = !primary || (on_probation && !proved);
    inherited_ = on_probation && ((primary && inherited_) || std::ranges::any_of(peers, &Vitals::gave_way));
    if ((symptom || stuck) && primary) verdict_.ring();
    // A claim must not be held by a node that cannot get on with it. Beside peers that have nothing to write,
    // a disk that is as slow as theirs seems to hang too.
    const bool hung = symptom && symptom->hung && symptom->delay >= patience;
    if ((hung && !primary) || standing_.campaign_overdue()) standing_.give_up_claim();
  }
}

Lsn HealthWatch::unsaved_from() {
  if (standing_.view().state != NodeState::kPrimary) return {};
  const auto log = storage_.borrow_log();
  if (!log) return {};
  const Lsn flushed = log->flushed().get();
  const Lsn saved = log->saved().get();
  return saved < flushed ? saved : Lsn();
}

void HealthWatch::publish(const Chart& chart, const std::optional<Symptom>& symptom) {
  const Duration timeout = config_.failover_timeout;
  const Instant gave_way_at = gave_way_at_;
  Vitals vitals{.delays = chart.delays(),
                .symptom = symptom,
                .gave_way = gave_way_at != Instant() && now() < gave_way_at + timeout * kGaveWayNews,
                .too_weak = load_trial_.too_weak(),
                .load = chart.load()};
  if (vitals.gave_way)
    well_enough_at_ =
        std::max(well_enough_at_,
                 gave_way_at + timeout * (kConvalescence << std::min(times_given_way_ - 1, kMostDoublings)));
  if (vitals.limping()) well_enough_at_ = std::max(well_enough_at_, now() + timeout * kGaveWayNews);
  vitals.convalescent = now() < well_enough_at_;
  const Vitals before = standing_.set_vitals(vitals);
  if (vitals.limping() != before.limping()) verdict_.ring();
}

// All logging is here, since it may wait for the very disk.
void HealthWatch::relieve(const std::stop_token& stop) {
  std::string held_by;
  for (bool limped = false; !stop.stop_requested();) {
    if (!verdict_.sleep(1h, stop)) continue;
    if (const Lsn stuck_at = stuck_at_; stuck_at != Lsn() && stuck_at != choked_at_.load() &&
                                        !standing_.vitals().hung() &&
                                        drops_large_packets(peers_, records_.known()->members, stop)) {
      choked_at_ = stuck_at;
      report_warning("health.large_packets",
                     "its link drops large packets and passes small ones; check the MTU");
    }
    const Vitals vitals = standing_.vitals();
    const bool leads = vitals.symptom && standing_.view().state == NodeState::kPrimary;
    const Result<> outcome = leads ? give_way(*vitals.symptom, stop) : Result<>();
    if (vitals.limping() && !limped) report_warning("health.limping", "{}", vitals.symptom->describe());
    if (!vitals.limping() && limped) report_info("health.well", "it keeps up with the other nodes again");
    limped = vitals.limping();
    const std::string why = outcome ? "" : outcome.error().message;
    if (!why.empty() && why != held_by && limped)
      report_warning("health.staying", "it stays the primary: {}", why);
    held_by = limped ? why : "";
  }
}

Result<> HealthWatch::give_way(const Symptom& symptom, const std::stop_token& stop) {
  const Duration timeout = config_.failover_timeout;
  // For a disk, the trial tells overload apart better.
  if (symptom.overloaded && !is_disk(symptom.resource)) return fail(ErrorCode::kDenied, "it is overloaded");
  // What the chart has from its time as a standby did not keep an operator or an election from choosing it.
  if (now() - timeout * (symptom.hung ? 1 : kSettling) < leads_since_.load())
    return fail(ErrorCode::kDenied, "it has only just taken over");
  if (inherited_ && !symptom.hung)
    return fail(ErrorCode::kDenied, "the last primary was slow too, so the load is the likely cause");
  if (!records_.error().empty())
    return fail(ErrorCode::kUnavailable, "roles cannot change while etcd is away");
  const ShardRecord record = *records_.known();
  const NodeReport own = standing_.report();
  if (!own.leading) return {};
  const Member successor = *record.member(TRY(choose_relief(record, symptom, own.behind, others_.reports())));
  // Waiting for a processor makes every resource seem slow.
  if (!symptom.hung && own.vitals.delays.of(Resource::kProcessor) > Duration())
    TRY(try_processor_of(successor, own.vitals.load, stop));
  if (is_disk(symptom.resource)) TRY(try_disk_of(successor, symptom, stop));
  if (TRY(records_.refresh(stop)).paused) return fail(ErrorCode::kDenied, "automatic failover is paused");
  if (!standing_.report().leading) return {};

  if (gave_way_at_.exchange(now()) + timeout * kForgetting < now()) times_given_way_ = 0;
  ++times_given_way_;
  standing_.announce_giving_way(
      fmt::format("it gave way to {}, because {}", successor.name, symptom.describe()));
  standing_.set_withdrawn(successor.name, false);
  // The successor holds an ordinary election. Sessions are not drained, as that would take this node long.
  const auto taken =
      peers_.call(successor, Request::kTakeOver, bytes_of(own.promised), now() + timeout, stop);
  if (!taken && taken.error().code != ErrorCode::kTimeout) return fail(taken.error().context(successor.name));
  if (!taken) standing_.resign(own.promised);
  report_warning("health.gave_way", "{} {}, because {}", taken ? "handed over to" : "resigned in favour of",
                 successor.name, symptom.describe());
  return {};
}

Result<> HealthWatch::try_processor_of(const Member& successor, const Load& load,
                                       const std::stop_token& stop) {
  if (now() >= next_processor_trial_) {
    const auto answer =
        peers_.call(successor, Request::kTryProcessor, {}, now() + kLongestProcessorTrial, stop);
    if (answer && has_processor_to_spare(Decoder(*answer).get<double>(), load.cores)) return {};
    next_processor_trial_ = now() + config_.failover_timeout * 2;
  }
  return fail(ErrorCode::kDenied, "the processor of {} would do no better", successor.name);
}

Result<> HealthWatch::try_disk_of(const Member& successor, const Symptom& symptom,
                                  const std::stop_token& stop) {
  const Duration timeout = config_.failover_timeout;
  const auto no_better = [&] {
    return fail(ErrorCode::kDenied, "the disk of {} would do no better", successor.name);
  };
  if (now() < next_trial_) return no_better();
  // Under a lasting overload, trials grow rare.
  const bool lasting = now() < next_trial_ + timeout * kLongestTrialGap;
  trial_gap_ = lasting ? std::min(trial_gap_ * 2, timeout * kLongestTrialGap) : timeout;
  // Standbys flush the same log, but read few pages. So a page disk is compared with theirs under one trial.
  const bool races = symptom.resource == Resource::kPageDisk && !symptom.hung;
  if (races) try_own_disk(symptom);
  const Instant began = now();
  Bytes trial;
  Encoder(trial).put(symptom.resource).put(trial_for(symptom));
  const auto answer = peers_.call(successor, Request::kTryDisk, trial, now() + 3 * kTrialTime, stop);
  next_trial_ = now() + trial_gap_;
  if (!answer) return no_better();
  const Duration head_start = std::min<Duration>((now() - began) * (kTimesPeers - 1), kTrialTime);
  if (races && own_trial_passed_.sleep(head_start, stop)) return no_better();
  return {};
}

// A trial that is still under way has lost the next race too.
void HealthWatch::try_own_disk(const Symptom& symptom) {
  (void)own_trial_passed_.sleep({}, {});
  if (trying_own_disk_.exchange(true)) return;
  own_trial_ = start_task("disk-trial", [this, symptom](const std::stop_token&) {
    if (try_disk(folder_on(symptom.resource, config_.data_dir), trial_for(symptom), kTrialTime))
      own_trial_passed_.ring();
    trying_own_disk_ = false;
  });
}

}  // namespace tideline
