#include "node/roles/roles.h"

#include <set>

#include "base/logging.h"
#include "log/data_folder.h"
#include "node/common/waiting.h"
#include "node/config/repo_settings.h"
#include "node/duties/mending.h"
#include "node/duties/page_vetting.h"
#include "node/parts/missing_volume.h"
#include "node/roles/follower.h"
#include "node/roles/handover.h"
#include "node/roles/identity.h"
#include "node/roles/leader.h"
#include "node/roles/members_mark.h"
#include "node/roles/peer_service.h"
#include "node/roles/rollback.h"
#include "node/roles/sites/archive_fill.h"
#include "node/roles/sites/archive_follower.h"
#include "node/roles/sites/site_fence.h"
#include "node/watches/health_watch.h"
#include "repair/damaged_pages.h"
#include "repo/restore/restore.h"
#include "runtime/backoff.h"

namespace tideline {
namespace {

constexpr Duration kRetryAfterError = 500ms;

void close_if_rolled_back(const ShardRecord& record, Standing& standing, Service& service) {
  if (service.instance() != nullptr && predates_rollback(record, standing.report()))
    service.close_instance(NodeState::kRewinding, "the shard was rolled back");
}

bool is_promotion(const Turn& turn) { return turn.order && turn.order->losses().takeover; }

// Carries out what the machine of shard/role.h decides, for one turn.
class Driver {
 public:
  Driver(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
         const Turn& turn)
      : config_(links.config),
        storage_(storage),
        standing_(standing),
        links_(links),
        service_(service),
        repairs_(repairs),
        turn_(turn),
        machine_(links.config.name, turn.leader, turn.order ? turn.order->mandate() : Mandate::kNone,
                 links.config.failover_timeout, turn.order ? turn.order->losses().members : Names()) {}

  void run() {
    for (role::Event event = role::Began{};;) {
      // A claim that ends the turn cuts a probe short, so its answers mean nothing. An order must be
      // answered.
      const auto* failed = std::get_if<role::Failed>(&event);
      if (turn_.stop.stop_requested() && !turn_.order) return;
      if (turn_.stop.stop_requested() && failed != nullptr) return turn_.order->answer(fail(failed->why));
      role::Action action = machine_.step(std::move(event), now());
      if (const auto reason = machine_.take_reason()) explain(*reason);
      if (const auto* end = std::get_if<role::End>(&action)) return turn_.order->answer(fail(end->why));
      Result<role::Event> outcome =
          std::visit([this](const auto& next) { return this->perform(next); }, action);
      event = outcome ? *std::move(outcome) : role::Failed{outcome.error()};
    }
  }

 private:
  Result<role::Event> perform(role::Follow /*follow*/) {
    return follow(storage_, standing_, links_, service_, repairs_, turn_);
  }

  Result<role::Event> perform(const role::AskLeader& ask) {
    const ShardRecord record = *links_.records.known();
    const Member* leader = record.member(turn_.leader);
    if (leader == nullptr) return role::LeaderAnswered{fail(ErrorCode::kNotFound, "the leader is no member")};
    return role::LeaderAnswered{links_.peers->ask(*leader, {.patience = ask.deadline - now()}, turn_.stop)};
  }

  Result<role::Event> perform(const role::AskMembers& ask) {
    const Duration patience = ask.deadline - now();
    const ShardRecord record = *links_.records.known();
    close_if_rolled_back(record, standing_, service_);  // Its fence may have come before the record.
    TRY(confirm_own_address(links_, record, turn_.stop));
    // With an empty sync set it would need nobody to win, and a copy that won would shut the member out.
    const bool needs_nobody =
        record.sync_set.empty() && record.timeline != Timeline() && record.members.size() > 1;
    if (!links_.address_confirmed && needs_nobody && ask.mandate == Mandate::kNone)
      return fail(ErrorCode::kUnavailable,
                  "waiting for another node, to confirm that this one is at its address");
    return role::MembersAnswered{
        record, probe_members(standing_, links_, record, ask.mandate, patience, turn_.stop, ask.except)};
  }

  Result<role::Event> perform(role::ReadRecord /*read*/) {
    ShardRecord record = TRY(links_.records.refresh(turn_.stop));
    if (is_promotion(turn_)) {
      const NodeReport own = standing_.report();
      TRY(end_following(record, own.name, own.history, own.end, *turn_.order->losses().takeover));
    }
    if (links_.is_member(record) && record.follows.empty()) return role::RecordRead{std::move(record)};
    standing_.end_turn();
    if (!record.follows.empty()) return fail(only_follows());
    return fail(ErrorCode::kDenied, "{} was removed from the shard", config_.name);
  }

  Result<role::Event> perform(const role::Stand& stand) {
    TRY(storage_.await_flush(stand.flushed_by - now()));
    if (!standing_.view().serving())
      TRY(require_pages_fit_to_lead(storage_, stand.record, config_.name,
                                    turn_.order ? turn_.order->mandate() : Mandate::kNone));
    if (turn_.order && turn_.order->mandate() == Mandate::kHandOver) TRY(confirm_offer(stand.record));
    return fail(stand_for_election(stand).error());
  }

  // After the record was read, so a primary that changes its mind later can still spoil the claim.
  Result<> confirm_offer(const ShardRecord& record) {
    const auto report = links_.peers->ask(*record.member(record.primary),
                                          {.patience = handover_patience(config_)}, turn_.stop);
    // A silent one may have withdrawn it. If it has failed, an ordinary election follows.
    if (!report && report.error().code == ErrorCode::kTimeout) return fail(report.error());
    if (!report || std::ranges::count(report->withdrawn, config_.name) == 0) return {};
    return fail(ErrorCode::kDenied, "{} no longer hands over to {}", record.primary, config_.name);
  }

  Result<role::Event> perform(const role::Rest& rest) {
    sleep_for(rest.until - now(), turn_.stop);
    return role::Rested{};
  }

  static Result<role::Event> perform(const role::End& end) { return fail(end.why); }

  // Once the claim is made, this returns only when the node has lost or been deposed.
  Result<> stand_for_election(const role::Stand& stand) {
    Order* const order = turn_.order.get();
    const std::optional<WhichRepo> fenced = TRY(look_for_fence(standing_, links_, stand.record));
    standing_.set_activity(Standing::Activity::kCampaigning);
    auto victory = campaign(storage_, standing_, links_, service_, stand.record, stand.reports,
                            order != nullptr ? order->mandate() : Mandate::kNone,
                            order != nullptr ? order->losses() : Losses(), turn_.stop);
    if (victory) victory->fenced = fenced;
    const Result<> outcome =
        victory ? Leader(storage_, standing_, links_, service_, repairs_, *std::move(victory))
                      .run(stand.why, order)
                : fail(victory.error());
    standing_.set_activity(Standing::Activity::kIdle);
    if (outcome.error().code == ErrorCode::kStopped) return outcome;
    report_info("election.ended", "{}", outcome.error().message);
    // Its own claim began a new turn, so without this a failure that repeats would claim without pause.
    const Standing::View view = standing_.view();
    if (view.leader == config_.name && order == nullptr) {
      (void)standing_.wait([&](const Standing::View& later) { return later.leader != view.leader; },
                           now() + config_.failover_timeout * 3 / 4, {});
    }
    return outcome;
  }

  // Reasons alternate while a node waits, so each is logged once a turn.
  void explain(const std::string& reason) {
    standing_.set_reason(reason, explained_.size() < kMostExplanations && explained_.insert(reason).second);
  }

  static constexpr std::size_t kMostExplanations = 100;

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
  Repairs& repairs_;
  const Turn& turn_;
  role::Machine machine_;
  std::set<std::string> explained_;
};

std::string way_to_repair(const Links& links) {
  return tideline::way_to_repair(links.config.name, links.records.known()->members.size());
}

// Opens the log in every state, since even an unusable node reports and hands out what it has.
Result<> get_ready(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                   Mending& mending, const std::stop_token& stop) {
  const Result<> opened = storage.open_log();
  const ControlState state = storage.control().state();
  // The shard was promoted while this node filled.
  if (repo::is_unfinished_restore(state) &&
      !FolderFill::of(links.config.data_dir, *links.records.known()).source.empty())
    repairs.resync_wanted = ResyncCause::kLogGone;
  const bool resync_wanted = repairs.resync_wanted != ResyncCause::kNone;
  if (!resync_wanted && state.condition == Condition::kUnusable) {
    if (service.instance() != nullptr) service.close_instance(NodeState::kCatchingUp, state.unusable_because);
    const Mending::Outcome outcome = mending.try_to_begin(stop);
    if (outcome == Mending::Outcome::kNotInSight) {
      service.close_instance(NodeState::kUnusable,
                             fmt::format("{}; {}", state.unusable_because, way_to_repair(links)));
    }
    if (outcome != Mending::Outcome::kBegun)
      return fail(ErrorCode::kCorrupt, "{} is unusable: {}", links.config.name, state.unusable_because);
    standing.set_state(NodeState::kRewinding, state.unusable_because);
  }
  if (!opened && !resync_wanted && state.condition != Condition::kResyncing) {
    if (opened.error().code == ErrorCode::kCorrupt) {
      service.give_up_on(opened.error());
    } else {
      standing.set_reason(opened.error().message);
    }
    return opened;
  }
  if (!standing.informed()) {
    close_if_rolled_back(*links.records.known(), standing, service);  // etcd may be out of reach.
    if (const auto read = links.records.refresh(standing.stopping()); !read) {
      standing.set_reason(read.error().message);
      return fail(read.error());
    }
    standing.end_turn();  // It began before the claimed timeline was known.
  }
  if (!links.is_member(*links.records.known())) {
    const std::string reason =
        fmt::format("shard {} has no member {} at {}; see `tideline node add`", links.config.shard,
                    links.config.name, links.config.peer_address.to_string());
    service.close_instance(NodeState::kCatchingUp, reason);
    return fail(ErrorCode::kDenied, "{}", reason);
  }
  if (const Result<> unfenced = require_unfenced(*links.records.known()); !unfenced) {
    service.close_instance(NodeState::kCatchingUp, unfenced.error().message);
    return unfenced;
  }
  close_if_rolled_back(*links.records.known(), standing, service);
  return {};
}

// A single node has nobody to fetch a page from, but its operator may have put a file back before this start.
void look_again_at_damage(Storage& storage, const Links& links) {
  Control& control = storage.control();
  if (control.state().condition != Condition::kUnusable || links.records.known()->members.size() > 1) return;
  if (storage.open_log() && retract_damage(control).value_or(false))
    report_warning("pages.mending", "the page that was damaged is whole again, so this node goes on");
}

// Only a request makes a sound node resync, and its mark is what outlives a crash of that request.
void resume_asked_resync(Storage& storage, Repairs& repairs) {
  const ControlState state = storage.control().state();
  if (state.resync_mark && state.condition == Condition::kSound && storage.open_log())
    repairs.resync_wanted = ResyncCause::kAsked;
}

// Nothing is stored, so the node goes on by itself once they are there.
Result<> check_volumes(Storage& storage, Standing& standing, const Links& links, const Repairs& repairs) {
  if (repairs.resync_wanted != ResyncCause::kNone) return {};
  Result<> found = require_volumes(storage.control());
  const bool missing = !found && found.error().code == ErrorCode::kNotFound;
  if (missing) {
    standing.set_state(NodeState::kUnusable,
                       fmt::format("{}. Otherwise {}", found.error().message, way_to_repair(links)));
  } else if (standing.view().state == NodeState::kUnusable) {
    standing.set_state(NodeState::kCatchingUp, "its files are there");
  }
  if (!found && !missing) standing.set_reason(found.error().message);
  return found;
}

// Anywhere but at the head of a new shard, a restored folder would be rolled forward, or overwritten.
bool is_restored_elsewhere(const ControlState& state, const ShardRecord& record, const Config& config) {
  const bool restored =
      state.shard_id.empty() && state.condition == Condition::kSound && !state.history.entries().empty();
  return restored &&
         (record.claimed != Timeline() || record.primary != config.name || !record.follows.empty());
}

// A folder that knows its shard answers its peers without etcd, which lets them recover etcd.
Result<> join_shard(Storage& storage, Standing& standing, Links& links, const Repairs& repairs) {
  if (!links.records.known()) TRY(links.records.refresh(standing.stopping()));
  const ShardRecord record = *links.records.known();
  const ControlState found = storage.control().state();
  const bool seeds_clone = is_restored_elsewhere(found, record, links.config);
  if (seeds_clone && repairs.resync_wanted != ResyncCause::kAsked) {
    return fail(
        ErrorCode::kDenied,
        "{0} was restored to {1}, and shard {2} would replace that state with its own. To keep it, make it "
        "the first node of a new shard, or run `tideline rollback`, and restart {3}. To rejoin this one, "
        "run `tideline resync {3}`, which fetches only what differs",
        links.config.data_dir.string(), found.consistency_point, record.name, links.config.name);
  }
  // The others wait for the first node. If it answered, they would start the shard empty.
  if (repo::is_unfinished_restore(found) && record.timeline == Timeline() && record.follows.empty()) {
    return fail(ErrorCode::kDenied,
                "the restore into {} did not finish. Stop {}, and run the same restore again; or empty that "
                "folder, to start the shard without data",
                links.config.data_dir.string(), links.config.name);
  }
  standing.remember(record);
  const std::string& shard_id = record.id;
  // The slots that a restore names are lost only to a new shard.
  if (seeds_clone) TRY(remove_file(links.config.data_dir / data_folder::kGivenNumbers));
  if (found.shard_id.empty()) {
    TRY(storage.control().update([&](ControlState& state) {
      state.shard_id = shard_id;
      if (seeds_clone) state.condition = Condition::kResyncing;  // Its free pages are blank (I1).
      if (seeds_clone && state.is_read_only()) state.origin.reset();
    }));
  }
  return links.join(shard_id, standing.self().incarnation);
}

}  // namespace

void run_roles(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs) {
  const std::stop_token stopping = standing.stopping();
  for (Backoff pause(10ms, kRetryAfterError); !links.joined;) {
    const Result<> joined = join_shard(storage, standing, links, repairs);
    if (joined) break;
    standing.set_reason(joined.error().message);
    if (!sleep_for(pause.next(), stopping)) return;
  }
  // So that the first report is whole. get_ready() handles a failure.
  if (require_log_volume(storage.control())) (void)storage.open_log();
  standing.recall_members_mark(read_members_mark(*links.records.known(), links.config));
  links.report_is_whole.keep(true);
  const std::unique_ptr<PeerService> answers = serve_members(storage, standing, links, service);
  const HealthWatch health(links.config, storage, standing, links.records, *links.peers, *links.others);

  Mending mending(storage, links, repairs);
  bool has_volumes = false;
  bool may_have_staged = true;
  while (const std::optional<Turn> turn = standing.begin_turn()) {
    if (turn->reserved_for) {
      turn->reserved_for(*turn);
      may_have_staged = true;
      continue;
    }
    Result<> ready = has_volumes ? Result<>() : check_volumes(storage, standing, links, repairs);
    if (ready && !has_volumes) {
      resume_asked_resync(storage, repairs);
      look_again_at_damage(storage, links);
    }
    has_volumes = ready.has_value();
    if (ready && may_have_staged) ready = settle_rollback(storage, standing, links, repairs);
    may_have_staged = may_have_staged && !ready;
    if (ready && links.records.follows() && !is_promotion(*turn)) {
      if (turn->order) turn->order->answer(fail(only_follows()));
      follow_archive(storage, standing, links, service, repairs, *turn);
      continue;
    }
    if (ready) ready = get_ready(storage, standing, links, service, repairs, mending, turn->stop);
    if (ready) {
      Driver(storage, standing, links, service, repairs, *turn).run();
    } else if (turn->order) {
      turn->order->answer(ready);
    } else {
      sleep_for(kRetryAfterError, turn->stop);
    }
  }
  service.close_instance(NodeState::kCatchingUp, "the node is stopping");
}

}  // namespace tideline
