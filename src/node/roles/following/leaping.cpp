#include "node/roles/following/leaping.h"

#include "base/logging.h"
#include "log/tightest_disk.h"
#include "node/common/time_limit.h"
#include "node/config/settings.h"
#include "node/duties/page_vetting.h"
#include "node/roles/page_sources.h"
#include "pages/gap_fill.h"
#include "repair/leap.h"
#include "repair/missed_log.h"
#include "replication/page_service.h"
#include "runtime/backoff.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr Duration kSlicePatience = 10s;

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
Result<std::vector<NodeReport>> find_successors(const FollowingNode& node, const LeaderLink& link) {
  const ShardRecord record = *node.links.records.known();
  const Canvass answers = node.links.peers->canvass(
      record.members, {.patience = node.config.failover_timeout / 10}, node.turn.stop);
  const auto could_lead = [&](const NodeReport& other) {
    return other.serving && other.sound && other.hears_primary && !other.lacks_pages &&
           other.history == link.primary().history &&
           std::ranges::count(link.last_report().behind, other.name) == 0 &&
           may_be_sync(record, link.leader().name, other.name);
  };
  std::vector<NodeReport> successors;
  std::ranges::copy_if(answers.reports, std::back_inserter(successors), could_lead);
  if (!link.last_report().lacks_pages && !successors.empty()) return successors;
  return fail(ErrorCode::kUnavailable, "no other standby that could lead is whole and current");
}

// Gives the standbys that could lead.
Result<std::vector<NodeReport>> require_fit_to_leap(const FollowingNode& node, const LeaderLink& link,
                                                    Lsn target, bool is_stuck) {
  TRY(node.storage.await_flush(node.config.failover_timeout));
  // With its gap it could not lead anyway, and its pages can wait for room.
  if (is_stuck) return std::vector<NodeReport>();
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
  return find_successors(node, link);
}

// Its source reads eight times what it sends, so best one that no commit waits for.
Member source_of_missed_log(const FollowingNode& node, const LeaderLink& link,
                            std::vector<NodeReport> standbys) {
  const ShardRecord record = *node.links.records.known();
  std::erase_if(standbys, [&](const NodeReport& other) {
    return other.start > node.storage.log().end() || record.member(other.name) == nullptr;
  });
  const auto best = std::ranges::min_element(
      standbys, {}, [&](const NodeReport& other) { return record.is_sync(other.name); });
  return best != standbys.end() ? *record.member(best->name) : link.leader();
}

void report_pages_alone(const Error& why) {
  report_info("catch_up.chosen", "it fills its gap by pages alone, since {}", why.message);
}

// Null if the gap must be filled by pages alone.
std::shared_ptr<MissedLog> reserve_at(const FollowingNode& node, const Member& source, Lsn target) {
  const auto ask = [&peers = *node.links.peers, source](ByteView request, const std::stop_token& stop) {
    return peers.call(source, Request::kMissedLog, request, now() + kSlicePatience, stop);
  };
  auto reserved = reserve_missed_log(node.storage.control(), node.storage.log(), target, ask,
                                     TimeLimit(node.config.failover_timeout / 4, node.turn.stop).token());
  if (reserved) return *std::move(reserved);
  report_pages_alone(reserved.error());
  return nullptr;
}

void fill_with_edits(const FollowingNode& node, PageCache& cache, std::span<const PageRange> changed,
                     MissedLog& missed, const std::stop_token& stop) {
  const Result<std::uint64_t> spared = take_missed_edits(cache, changed, missed, stop);
  if (!spared) {
    report_pages_alone(spared.error());
  } else if (*spared > 0) {
    report_info("gap.edits_taken", "the edits that it missed stand for {} MiB of those pages",
                *spared * kPageBytes / kMiB);
  }
  missed.release(TimeLimit(node.config.failover_timeout / 4, stop).token());
}

// Best those that no commit waits for.
std::vector<Member> standbys_to_fill_from(const FollowingNode& node, const LeaderLink& link,
                                          const std::stop_token& stop) {
  const ShardRecord record = *node.links.records.known();
  const Canvass answers =
      node.links.peers->canvass(record.members, {.patience = node.config.failover_timeout / 10}, stop);
  std::vector<Member> standbys = standbys_to_copy_from(record, answers.reports, link.primary());
  const auto is_sync = [&](const Member& member) { return record.is_sync(member.name); };
  if (!std::ranges::all_of(standbys, is_sync)) std::erase_if(standbys, is_sync);
  return standbys;
}

}  // namespace

Result<std::shared_ptr<MissedLog>> leap_if_far_behind(const FollowingNode& node, const LeaderLink& link,
                                                      const RepairChoice& choice) {
  const bool is_running = node.service.instance() != nullptr;
  const bool is_stuck = node.repairs.is_stuck.exchange(false) && node.storage.control().state().gap_from;
  const std::optional<Lsn> target =
      leap_target(choice.facts(), held_by_other_members(node, link.last_report()),
                  is_stuck     ? Leaper::kStuck
                  : is_running ? Leaper::kRunning
                               : Leaper::kStarting);
  if (!target || choice.resync_waits()) return nullptr;
  const Result<std::vector<NodeReport>> successors = require_fit_to_leap(node, link, *target, is_stuck);
  if (!successors) {
    report_info("catch_up.chosen", "it catches up before it serves, since {}", successors.error().message);
    return nullptr;
  }
  if (is_running) node.service.close_instance(NodeState::kCatchingUp, "skipping the log that it missed");
  const Lsn redo = node.storage.control().state().redo;
  std::shared_ptr<MissedLog> missed =
      reserve_at(node, source_of_missed_log(node, link, *successors), *target);
  TRY(leap(node.storage, *target));
  report_info("gap.opened", "it skips {} MiB of log, to {}, and serves while it makes up for that",
              target->bytes_since(redo) / kMiB, *target);
  return missed;
}

Task start_filling_gap(const FollowingNode& node, const LeaderLink& link, std::shared_ptr<MissedLog> missed,
                       const std::stop_token& stream_ended) {
  if (!node.storage.control().state().gap_from) return {};
  return start_task("gap-filler", [&node, &link, missed = std::move(missed),
                                   stream_ended](const std::stop_token& own) mutable {
    const EitherStop either(own, stream_ended);
    const std::stop_token stop = either.token();
    PageCache& cache = node.service.instance()->cache();
    const auto archived = [&node] {
      return node.config.repo.empty() ? Lsn::max()
                                      : std::max(node.storage.archived(), node.storage.in_second());
    };
    const auto try_edits = [&](std::span<const PageRange> changed) {
      if (const auto once = std::exchange(missed, nullptr))
        fill_with_edits(node, cache, changed, *once, stop);
    };
    std::string told;
    const auto primary = RemotePages::at(node.links.peers->self(), peer_route(node.config, link.leader()));
    const OnStop interrupt(stop, [&] { primary->interrupt(); });
    for (Backoff pause(10ms, 500ms); !stop.stop_requested(); sleep_for(pause.next(), stop)) {
      std::optional<PageSources> sources;
      const auto choose_source = [&]() -> PageSource& {
        sources.emplace(node.config, node.links.peers->self(), standbys_to_fill_from(node, link, stop),
                        link.leader(), link.primary(), stop);
        sources->trust_standbys();
        return sources->sources().pages;
      };
      const Result<std::uint64_t> copied = fill_gap(node.storage.control(), cache, *primary, archived, stop,
                                                    {.heard_saved = [&link] { return link.heard_saved(); },
                                                     .choose_source = choose_source,
                                                     .after_listing = try_edits});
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
