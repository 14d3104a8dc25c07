#include "node/roles/following/admission.h"

#include "base/logging.h"
#include "node/common/waiting.h"
#include "node/duties/page_vetting.h"
#include "node/peers/standbys.h"
#include "node/roles/copies.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/rollback_fence.h"
#include "pages/replay_target.h"
#include "runtime/backoff.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr Duration kCurrentWithin = 750ms;  // A node serves once it is no further behind than this.
constexpr Duration kLagSampleGap = 20ms;
constexpr Duration kNoticeTime = 30ms;
constexpr Duration kNamingTime = 2s;
constexpr Duration kLongestProof = 5s;
constexpr Duration kLongestVettingGap = 10s;

}  // namespace

void Admission::begin() {
  if (choice_.resync_waits()) {
    node_.service.shut_clients_out(NodeState::kCatchingUp,
                                   link_.following() + ", to catch up before its resync");
  } else if (node_.standing.view().serving()) {
    node_.standing.set_reason(link_.following());
    serving_ = true;
  } else {
    node_.service.shut_clients_out(NodeState::kCatchingUp, link_.following());
  }
}

Result<> Admission::await_serving(const std::stop_token& stop) {
  return await_passing_of_lost_numbers(stop) && !serving_ ? catch_up(stop) : Result<>();
}

// Also for a standby that goes on serving, since it had not yet replayed what it has cut.
bool Admission::await_passing_of_lost_numbers(const std::stop_token& stop) {
  for (Backoff pause(5ms, kDamageCheckGap); !hand_over_lost_numbers(node_.links, link_.leader(), stop);) {
    if (node_.service.instance()->failure() || !sleep_for(pause.next(), stop)) return false;
  }
  return true;
}

// The node must reach all that was saved when it connected, which covers whatever it showed
// before a restart, and that must include this timeline's start.
Result<> Admission::catch_up(const std::stop_token& stop) {
  Instance& instance = *node_.service.instance();
  const Watermark& replayed = instance.replayer().replayed();
  const PrimaryGreeting& primary = link_.receiver().greeting();
  // Until the primary has noticed this stream, it may clean up what a first query here would need.
  sleep_for(kNoticeTime, stop);
  const Lsn least =
      std::max({primary.saved, link_.receiver().primary().saved, primary.history.entries().back().start + 1});
  await_unrivalled_primary(stop);
  // A page that must come from the primary does not keep this thread from following the next one.
  const auto heed_stop = std::make_shared<const std::function<Result<>()>>(
      [&] { return stop.stop_requested() ? fail(ErrorCode::kStopped, "the stream has ended") : Result<>(); });
  Reading::of_this_task().check_interrupt = heed_stop;
  PositionTrail saved(kCurrentWithin);
  bool is_vetted = !needs_vetting(node_.storage);
  while (!stop.stop_requested() && !instance.failure()) {
    saved.note(now(), link_.receiver().primary().saved);
    if (!replayed.wait(std::max(least, saved.since(now() - kCurrentWithin)), now() + kLagSampleGap, stop))
      continue;
    if (choice_.resync_waits()) return choice_.make_room_for_resync(stop);
    const Lsn reached = replayed.get();
    if (instance.replayer().consistent() && TRY(instance.ready_for_clients())) {
      serving_ = is_vetted;
      // Under a heavy load, replay may never be idle enough to see this itself.
      ReplayTarget(instance.cache()).note_caught_up();
      serve_copies(node_.standing, node_.links, node_.service);
      if (!is_vetted) {
        is_vetted = await_vetting(stop);
        continue;  // That may have taken long, so it must be current anew.
      }
      if (await_sync_set(stop))
        open_standby(node_.standing, node_.links, node_.service, link_.leader(), node_.turn.timeline,
                     link_.following(), stop);
      break;
    }
    (void)replayed.wait(reached + 1, now() + kLagSampleGap, stop);
  }
  return {};
}

// Until then the node saves writes, but answers no query, takes no backup and is no switchover's choice.
bool Admission::await_vetting(const std::stop_token& stop) {
  Instance& instance = *node_.service.instance();
  const auto say = [&](std::string_view what) {
    node_.standing.set_reason(
        fmt::format("{}, and comparing its pages once after the upgrade: {}", link_.following(), what),
        false);
  };
  const auto show = [&](int percent) { say(fmt::format("{}% done", percent)); };
  std::string reported;
  for (Backoff pause(kDamageCheckGap, kLongestVettingGap); !instance.failure();) {
    const Result<std::optional<PageVerdict>> wrong = vet_pages(node_.links, instance, show, stop);
    if (!wrong) {
      say(wrong.error().message);
    } else if (const std::optional<PageVerdict>& verdict = *wrong) {
      if (std::exchange(reported, verdict->finding) != verdict->finding)
        report_error("pages.differ", "{}", reported);
      if (verdict->may_be_fetched) instance.note_damage(verdict->pages);
      say(fmt::format("{}. If the primary is right, run `tideline resync {}`", reported, node_.config.name));
    } else {
      return true;
    }
    if (instance.failure() || !sleep_for(pause.next(), stop)) break;
  }
  return false;
}

// After a disk is restored, this machine's member of etcd may name a deposed primary, which lacks commits
// that this node has shown. Such a primary cannot record this node's new process. So serve only once the
// record has it.
void Admission::await_unrivalled_primary(const std::stop_token& stop) {
  if (!node_.config.etcd_peers.contains(node_.config.name)) return;
  const auto may_serve = [this] {
    return node_.links.records.known()->seat(node_.config.name) == node_.standing.self();
  };
  const Instant named_by = now() + kNamingTime;
  for (Backoff pause(5ms, kDamageCheckGap); !may_serve() && !node_.service.instance()->failure();) {
    node_.standing.set_reason(link_.following() + ", which has yet to show that it still leads", false);
    if (!sleep_for(pause.next(), stop)) return;
    link_.ask_leader(stop);
    (void)node_.links.records.refresh(stop);
    // etcd may take no writes.
    if (now() > named_by && !may_serve() &&
        node_.links.peers->call(link_.leader(), Request::kRuleOutRivals, {}, now() + kLongestProof, stop))
      return;
  }
}

bool Admission::is_needed_in_sync_set(const ShardRecord& record) const {
  if (record.growing || record.is_newcomer(node_.config.name)) return true;
  if (record.timeline != node_.turn.timeline || !may_be_sync(record, record.primary, node_.config.name))
    return false;
  return std::ranges::any_of(record.sync_set, [&](const std::string& seated) {
    return !record.is_barred(seated) && !may_be_sync(record, record.primary, seated);
  });
}

// No client may come in while writes are saved on one disk, or in one zone if this is another. The primary
// must hear before this that the node could serve, since it seats a far one only then.
bool Admission::await_sync_set(const std::stop_token& stop) {
  for (Backoff pause(5ms, kDamageCheckGap); is_needed_in_sync_set(*node_.links.records.known());) {
    const char* const lack =
        node_.links.records.known()->is_newcomer(node_.config.name)
            ? ", which waits for an older standby, or a single node's repository, to witness this new member"
            : ", which has yet to record a synchronous standby in etcd";
    node_.standing.set_reason(link_.following() + lack, false);
    if (node_.service.instance()->failure() || !sleep_for(pause.next(), stop)) return false;
    (void)node_.links.records.refresh(stop);
  }
  return true;
}

}  // namespace tideline
