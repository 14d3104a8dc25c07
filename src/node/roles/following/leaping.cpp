#include "node/roles/following/leaping.h"

#include "base/logging.h"
#include "log/tightest_disk.h"
#include "node/config/settings.h"
#include "node/duties/page_vetting.h"
#include "pages/gap_fill.h"
#include "repair/leap.h"
#include "replication/page_service.h"
#include "runtime/backoff.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

Lsn held_by_other_members(const FollowingNode& node, const NodeReport& leader) {
  Lsn held = Lsn::max();
  for (const ShardRecord record = *node.links.records.known(); const Member& member : record.members) {
    const auto need = leader.needs.find(member.name);
    if (member.name != node.config.name)
      held = std::min(held, need != leader.needs.end() ? need->second : Lsn());
  }
  for (const auto& [name, from] : leader.needs) {
    if (name != node.config.name) held = std::min(held, from);
  }
  return held;
}

// A node with a gap cannot lead, so the shard must survive the loss of its primary without it, and that
// of the primary's zone.
Result<> require_successor(const FollowingNode& node, const LeaderLink& link) {
  const ShardRecord record = *node.links.records.known();
  const Canvass answers = node.links.peers->canvass(
      record.members, {.patience = node.config.failover_timeout / 10}, node.turn.stop);
  const auto could_lead = [&](const NodeReport& other) {
    return other.serving && other.sound && other.hears_primary && !other.lacks_pages &&
           other.history == link.primary().history &&
           std::ranges::count(link.last_report().behind, other.name) == 0 &&
           may_be_sync(record, link.leader().name, other.name);
  };
  if (!link.last_report().lacks_pages && std::ranges::any_of(answers.reports, could_lead)) return {};
  return fail(ErrorCode::kUnavailable, "no other standby that could lead is whole and current");
}

Result<> require_fit_to_leap(const FollowingNode& node, const LeaderLink& link, Lsn target) {
  if (node.links.records.known()->level < FeatureLevel::kRelease7 || needs_vetting(node.storage))
    return fail(ErrorCode::kUnsupported, "the upgrade has not finished");
  const ReservedDisk disk = TRY(tightest_disk(node.config.data_dir, LogOptions().reserve_bytes));
  const auto primarys_pages = [&]() -> Result<std::uint64_t> {
    const auto pages = RemotePages::at(node.links.peers->self(), peer_route(node.config, link.leader()));
    const OnStop interrupt(node.turn.stop, [&] { pages->interrupt(); });
    return TRY(pages->begin({})).page_count;
  };
  TRY(require_room_to_leap(node.storage.control(), target,
                           disk.free_bytes - std::min(disk.free_bytes, disk.reserve_bytes), primarys_pages));
  TRY(node.storage.await_flush(node.config.failover_timeout));
  return require_successor(node, link);
}

}  // namespace

Result<> leap_if_far_behind(const FollowingNode& node, const LeaderLink& link, const RepairChoice& choice) {
  const RepairFacts facts = choice.facts();
  const Cache cache = node.service.instance() != nullptr ? Cache::kOpen : Cache::kClosed;
  const std::optional<Lsn> target = leap_target(facts, held_by_other_members(node, link.last_report()), cache);
  if (!target || choice.resync_waits()) return {};
  if (const Result<> fit = require_fit_to_leap(node, link, *target); !fit) {
    report_info("catch_up.chosen", "it catches up before it serves, since {}", fit.error().message);
    return {};
  }
  if (cache == Cache::kOpen) node.service.close_instance(NodeState::kCatchingUp, "skipping the log that it missed");
  TRY(leap(node.storage, *target));
  report_info("gap.opened",
              "it skips {} MiB of log, to {}, and takes the pages that changed from the primary",
              target->bytes_since(facts.state.redo) / kMiB, *target);
  return {};
}

Task start_filling_gap(const FollowingNode& node, const LeaderLink& link,
                       const std::stop_token& stream_ended) {
  if (!node.storage.control().state().gap_from) return {};
  return start_task("gap-filler", [&node, &link, stream_ended](const std::stop_token& own) {
    const EitherStop either(own, stream_ended);
    const std::stop_token stop = either.token();
    PageCache& cache = node.service.instance()->cache();
    const auto archived = [&node] {
      return node.config.repo.empty() ? Lsn::max()
                                      : std::max(node.storage.archived(), node.storage.in_second());
    };
    std::string told;
    const auto primary = RemotePages::at(node.links.peers->self(), peer_route(node.config, link.leader()));
    const OnStop interrupt(stop, [&] { primary->interrupt(); });
    for (Backoff pause(10ms, 500ms); !stop.stop_requested(); sleep_for(pause.next(), stop)) {
      const Result<std::uint64_t> copied = fill_gap(node.storage.control(), cache, *primary, archived, stop);
      if (copied) {
        report_info("gap.closed", "this node is whole again, after copying {} MiB of pages", *copied / kMiB);
        return node.service.note_whole(*copied);
      }
      if (!stop.stop_requested() && std::exchange(told, copied.error().message) != copied.error().message)
        report_warning("gap.failed", "{}", told);
    }
  });
}

}  // namespace tideline
