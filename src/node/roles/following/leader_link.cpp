#include "node/roles/following/leader_link.h"

#include "node/common/time_limit.h"
#include "node/peers/standbys.h"
#include "node/roles/page_sources.h"

namespace tideline {
namespace {

constexpr int kRoundTripsToStream = 6;
constexpr std::size_t kConduitsBetweenMachines = 8;  // A network may cap each connection; loopback does not.

}  // namespace

Result<> LeaderLink::locate() {
  if (node_.links.records.known()->member(node_.turn.leader) == nullptr) TRY(read_record());  // Just added.
  const ShardRecord record = *node_.links.records.known();
  const Member* leader = record.member(node_.turn.leader);
  if (leader == nullptr) return fail(ErrorCode::kNotFound, "{} is not a member", node_.turn.leader);
  leader_ = *leader;
  return {};
}

Result<> LeaderLink::connect() {
  const Duration patience = node_.config.failover_timeout;
  const Instant asked_at = now();
  const NodeReport report = TRY(node_.links.peers->ask(
      leader_, {.request = Request::kAwaitLeader, .patience = patience}, node_.turn.stop));
  if (!report.leading) return fail(ErrorCode::kUnavailable, "{} does not lead", leader_.name);
  const Duration handshakes = std::min(now() - asked_at, patience / 2) * kRoundTripsToStream;
  TRY(node_.links.repo.tally_keeper().hear_from(leader_, node_.turn.timeline, node_.turn.stop));
  last_heard_ = now();

  // The rest of the timeout is for asking the others.
  ReceiverOptions options{.silence_limit = patience * 3 / 4,
                          .zone = zone_of(*node_.links.records.known(), node_.config.name),
                          .server = node_.links.peer_server.get(),
                          .locate = [&links = node_.links](const std::string& name) {
                            return locate_stream(links.config, *links.records.known(), name);
                          }};
  if (node_.config.uses_tls()) options.conduits = kConduitsBetweenMachines;
  PeerIdentity self = node_.links.peers->self();
  self.name = stream_name(self.name, node_.config.peer_address);
  auto admitted =
      LogReceiver::connect(self, peer_route(node_.config, leader_), options, now() + patience + handshakes);
  if (!admitted && admitted.error().code == ErrorCode::kDenied) {
    node_.links.address_confirmed = false;
    if (node_.standing.view().serving())
      node_.service.shut_clients_out(NodeState::kCatchingUp, admitted.error().message);
  }
  receiver_ = TRY(std::move(admitted));
  const Timeline timeline = receiver_->greeting().history.newest();
  node_.standing.promise(timeline, leader_.name);
  if (timeline != node_.turn.timeline || !node_.standing.may_follow(timeline)) {
    return fail(ErrorCode::kConflict, "{} leads timeline {}, not {}", leader_.name, timeline.number,
                node_.turn.timeline.number);
  }
  TRY(require_known_history(receiver_->greeting().history));
  primary_ = primary_facts(node_.config, receiver_->greeting(), report);
  node_.links.address_confirmed = true;
  hear(report);
  node_.storage.heard_saved(receiver_->greeting().saved);
  heard_saved_ = receiver_->greeting().saved;
  return {};
}

// This log may be all that is left to show that etcd has gone back in time.
Result<> LeaderLink::require_known_history(const History& leaders) {
  const NodeReport own = node_.standing.report();
  if (node_.repairs.resync_wanted == ResyncCause::kAsked ||
      !has_forgotten_timeline(own, leaders, *node_.links.records.known()))
    return {};
  TRY(read_record());
  if (!has_forgotten_timeline(own, leaders, *node_.links.records.known())) return {};
  return fail(ErrorCode::kConflict,
              "{} has writes of timeline {}, which {} lacks, so etcd has gone back in time; run `tideline "
              "recover-etcd`, or give them up with `tideline resync {}`",
              node_.config.name, last_written(own).number, leader_.name, node_.config.name);
}

void LeaderLink::disconnect() {
  if (receiver_) lost_ = receiver_->failure();
  receiver_.reset();
}

Result<> LeaderLink::start_stream(const EitherStop& ended, std::function<StandbyReport()> report,
                                  std::function<Lsn()> horizon, std::function<Lsn()> disk_limit) {
  node_.storage.enter_timeline();
  node_.standing.hears_primary_until(now() + node_.config.failover_timeout);
  node_.standing.set_following(node_.storage.log().flushed(), primary_.log_end,
                               {node_.turn.timeline, receiver_->greeting().lineage});
  return receiver_->start(
      node_.storage.log(),
      {.report = std::move(report),
       .on_progress =
           [this](const PrimaryProgress& primary) {
             node_.standing.hears_primary_until(primary.last_heard + node_.config.failover_timeout);
             node_.standing.set_primary_clock(primary.clock);
             heard_saved_ = primary.saved;
             node_.storage.keep_for_shard(primary.retention_floor);
             node_.storage.set_archived(primary.archived,
                                        node_.links.repo.tally_keeper().seen_in(node_.turn.timeline));
           },
       .on_lost = [ended = ended.source()](const Error&) { ended.request_stop(); },
       .horizon = std::move(horizon),
       .disk_limit = std::move(disk_limit)});
}

void LeaderLink::end_stream() {
  receiver_->fence();
  node_.standing.set_activity(Standing::Activity::kIdle);
  last_heard_ = receiver_->primary().last_heard;
}

void LeaderLink::hear(const NodeReport& leader) {
  if (!leader.needs.empty()) node_.storage.set_needs(leader.needs);
  node_.standing.led_under(leader.record_generation);
  last_report_ = leader;
}

void LeaderLink::ask_leader(const std::stop_token& stop) {
  const auto report = node_.links.peers->ask(leader_, {.patience = kDamageCheckGap}, stop);
  if (!report || !report->leading) return;
  hear(*report);
  stuck_.relieve_if_stuck(*report, primary_.history.entries().back().start);
}

Result<> LeaderLink::read_record() {
  if (node_.links.records.refresh(TimeLimit(node_.config.failover_timeout / 4, node_.turn.stop).token()))
    return {};
  return read_record_without_clients();
}

Result<> LeaderLink::read_record_without_clients() {
  if (node_.standing.view().serving())
    node_.service.shut_clients_out(NodeState::kCatchingUp, "asking etcd whether the shard has gone back");
  TRY(node_.links.records.refresh(node_.turn.stop));
  return {};
}

std::string LeaderLink::following() const {
  return fmt::format("following {} on timeline {}", leader_.name, node_.turn.timeline.number);
}

}  // namespace tideline
