#include "node/roles/follower.h"

#include "base/logging.h"
#include "node/archiving/archive_deputy.h"
#include "node/roles/following/leaping.h"
#include "node/roles/following/repair_run.h"
#include "node/roles/following/stream_limits.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

class Follower {
 public:
  explicit Follower(const FollowingNode& node) : node_(node) {}

  role::Parted run() {
    Result<> outcome = repairs_.prepare();
    if (outcome) outcome = leap_and_stream();
    if (outcome && by_pages_ && !link_.receiver().failure() && !node_.turn.stop.stop_requested())
      outcome = copy_and_stream();
    if (outcome && choice_.caught_up_for_resync() && !node_.turn.stop.stop_requested())
      outcome = resync_and_stream();
    link_.disconnect();                          // The receiver's threads use the instance.
    node_.storage.discarded_rows.await_pages();  // It may lead next.
    if (Result<> well = node_.service.check_instance(); !well) outcome = well;

    parting_.last_heard = link_.last_heard();
    parting_.why =
        outcome ? link_.lost().value_or(Error{ErrorCode::kStopped, "the turn ended"}) : outcome.error();
    if (link_.lost() && link_.lost()->code == ErrorCode::kNotFound) {
      report_warning("follow.log_gone", "resyncing, because {}", link_.lost()->message);
      node_.repairs.resync_wanted = ResyncCause::kLogGone;
    }
    return parting_;
  }

 private:
  Result<> leap_and_stream() { return stream(TRY(leap_if_far_behind(node_, link_, choice_))); }

  // What the copy itself takes is made up by log.
  Result<> copy_and_stream() {
    link_.disconnect();
    parting_.streamed = false;
    TRY(repairs_.repair(*std::exchange(by_pages_, std::nullopt)));
    TRY(repairs_.prepare());
    return stream();
  }

  Result<> resync_and_stream() {
    link_.disconnect();
    parting_.streamed = false;
    TRY(repairs_.prepare());
    return stream();
  }

  Result<> stream(std::shared_ptr<MissedLog> missed = nullptr) {
    TRY(fault_point("follow.before_stream"));
    admission_.begin();
    const RepairFacts at_start = choice_.facts();
    if (node_.service.instance() != nullptr) node_.storage.discarded_rows.await_pages();

    // The link is scarcest, so the log comes first.
    const EitherStop ended(node_.turn.stop);
    const OnStop fence(node_.turn.stop, [&] { link_.receiver().fence(); });
    Result<> outcome = link_.start_stream(
        ended, [this, redo = at_start.state.redo] { return limits_.report(redo); },
        [this, own_end = node_.storage.log().end()] { return limits_.horizon(own_end); },
        std::bind_front(&StreamLimits::disk_limit, &limits_, at_start.state.redo,
                        link_.primary().history.entries().back().start, at_start.state.gap_from.has_value(),
                        ended.source()));
    if (outcome) outcome = or_give_up(node_.service, node_.service.open_instance());
    parting_.streamed = outcome.has_value();
    if (outcome && std::exchange(cache_is_cold_, false) && worth_surveying(at_start))
      by_pages_ = choice_.weigh(at_start, ended.token());
    if (!outcome || by_pages_) {
      link_.end_stream();
      return outcome;
    }

    const Task filling = start_filling_gap(node_, link_, std::move(missed), ended.token());
    const auto archiving = offer_to_archive(node_.storage, node_.links, node_.links.repo);
    node_.service.clients->hold_logins({});
    outcome = admission_.await_serving(ended.token());
    if (outcome && admission_.serving()) wait_for_trouble(ended.token());

    // An election may follow. Clients that look for a primary would meanwhile go round all nodes, and
    // pay for a login on each.
    node_.service.clients->hold_logins(now() + node_.config.failover_timeout / 2);
    link_.end_stream();
    return outcome;
  }

  void wait_for_trouble(const std::stop_token& stop) {
    const Instance& instance = *node_.service.instance();
    while (!stop.stop_requested() && !instance.failure()) {
      (void)instance.replayer().replayed().wait(Lsn::max(), now() + kDamageCheckGap, stop);
      if (stop.stop_requested() || instance.failure()) return;
      link_.ask_leader(stop);
    }
  }

  const FollowingNode& node_;
  LeaderLink link_{node_};
  RepairChoice choice_{node_, link_};
  RepairRun repairs_{node_, link_, choice_};
  Admission admission_{node_, link_, choice_};
  StreamLimits limits_{node_, link_, admission_};
  bool cache_is_cold_ = node_.service.instance() == nullptr;  // A warm one is worth more than a copy saves.
  std::optional<RepairPlan> by_pages_;
  role::Parted parting_;
};

}  // namespace

role::Parted follow(Storage& storage, Standing& standing, Links& links, Service& service, Repairs& repairs,
                    const Turn& turn) {
  const FollowingNode node{links.config, storage, standing, links, service, repairs, turn};
  return Follower(node).run();
}

}  // namespace tideline
