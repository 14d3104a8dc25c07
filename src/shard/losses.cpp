#include "shard/losses.h"

#include <fmt/format.h>

#include <algorithm>

#include "shard/sync_set.h"

namespace tideline {

Names unheard_members(const ShardRecord& record, Reports reports) {
  Names unheard;
  for (const Member& member : record.members) {
    if (report_of(reports, member.name) == nullptr) unheard.push_back(member.name);
  }
  std::ranges::sort(unheard);
  return unheard;
}

std::string way_past_witnesses(const Names& silent) {
  return fmt::format("if {} is lost for good, run `tideline failover --without {}`{}",
                     silent.size() == 1 ? "its disk" : "the disk of one", silent.front(),
                     silent.size() == 1 ? "" : ", or the same for another");
}

std::string way_past_doubt(const Names& unheard) {
  if (unheard.size() == 1) return way_past_witnesses(unheard);
  return "start one of them, or if they are lost for good, run `tideline failover --accept-data-loss`";
}

std::string way_to_repair(const std::string& node, std::size_t members) {
  if (members > 1) return fmt::format("repair it with `tideline resync {}`", node);
  return fmt::format(
      "stop it, move its folder away, `tideline restore` in its place, and run `tideline rollback {} "
      "--accept-data-loss`",
      node);
}

Result<> account_for_members(Names unheard, const Losses& losses) {
  std::erase_if(unheard,
                [&](const std::string& name) { return std::ranges::count(losses.members, name) > 0; });
  if (unheard.empty()) return {};
  return fail(
      ErrorCode::kUnavailable,
      "{} {} not answer, and may be running or hold saved writes. Bring back what you can. For what is "
      "stopped and gone for good, pass --without {}",
      fmt::join(unheard, " and "), unheard.size() == 1 ? "does" : "do", fmt::join(unheard, " --without "));
}

Result<> require_second_copy(const Losses& losses, bool accept_data_loss) {
  if (losses.members.size() <= 1 || accept_data_loss) return {};
  return fail(ErrorCode::kConflict,
              "the last saved writes may exist only on {}. Nothing was changed; bring back all but one of "
              "them, or add --accept-data-loss",
              fmt::join(losses.members, ", "));
}

Result<> require_kept_logs(const ShardRecord& known, Reports reports, const Names& lost) {
  const auto is_unfilled = [](const NodeReport& node) { return node.end == Lsn() || node.end < node.owed; };
  if (known.timeline == Timeline() || std::ranges::none_of(reports, is_unfilled)) return {};
  const Names needed = still_needed(known, reports, lost);
  if (needed.empty() || may_abandon_timeline(known, reports)) return {};
  return fail(ErrorCode::kConflict,
              "the last saved writes may exist only in the former log of {}. Nothing was changed; bring that "
              "back, or add --accept-data-loss",
              fmt::join(needed, " or "));
}

Result<> require_one_history(const ShardRecord& known, Reports reports, const NodeReport& best) {
  if (known.cut_is_pending()) return {};
  // Only a primary goes past what is saved. A node on an earlier timeline may have been one.
  const auto witness = std::ranges::find_if(reports, [&](const NodeReport& node) {
    const Lsn saved = std::min(std::max(node.replayed, node.owed), node.end);
    return node.name != known.primary && node.history.newest() == known.timeline &&
           saved > node.history.fork_from(best.history);
  });
  if (witness == reports.end()) return {};
  return fail(ErrorCode::kConflict,
              "{0} has saved writes that {1} lacks, and {1} has led since. Nothing was changed. To keep "
              "those of {0}, stop {1} and pass --without {1}; to keep those of {1}, add --accept-data-loss",
              witness->name, best.name);
}

Result<> require_no_sole_holder(const ShardRecord& known, Reports reports, const History& archived) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::kConflict, "{}. Nothing was changed; bring back {}, or add --accept-data-loss",
                why, fmt::join(unheard_members(known, reports), " and "));
  };
  const Timeline last = archived.newest().number > known.timeline.number ? archived.newest() : known.timeline;
  const auto reaches_last = [&](const NodeReport& node) {
    return node.history.newest() == last || node.history.newest().number > last.number;
  };
  if (std::ranges::none_of(reports, reaches_last))
    return refuse(
        "none of these nodes has the shard's last timeline, so a failover or a rollback would be undone");
  const auto is_absent = [](const Seat& seat) { return seat.incarnation == kAbsent; };
  if (std::ranges::all_of(known.sync_seats(), is_absent) && report_of(reports, known.primary) == nullptr)
    return refuse(
        fmt::format("{} had no synchronous standby, so the last writes may be there alone", known.primary));
  return {};
}

bool has_leapt_past(std::uint64_t generation, std::uint64_t earlier) {
  return generation > earlier + kRecoveryLeap / 2;
}

bool supersedes(const NodeReport& report, const ShardRecord& record) {
  const std::uint64_t generation = report.newest_generation();
  return has_leapt_past(generation, record.generation) ||
         (generation > record.generation && report.history.newest().number > record.claimed.number);
}

bool ArchivedLog::is_ahead_of(const ShardRecord& record, Reports reports) const {
  const LogTip tip{history.timeline_until(end), end};
  return std::ranges::all_of(reports, [&](const NodeReport& report) {
    return std::min(report.end, report.history.fork_from(history)) < end && tip_of(record, report) < tip;
  });
}

Result<> require_all_archived(const ShardRecord& record, const ArchivedLog& archive) {
  if (archive.history.newest().number > record.claimed.number) {
    return fail(ErrorCode::kConflict,
                "the archive has a later timeline than etcd knows of; start the nodes on their old folders, "
                "and run `tideline recover-etcd`");
  }
  if (record.stopped_at && *record.stopped_at <= archive.end) return {};
  const std::string doubt =
      record.stopped_at
          ? fmt::format("{} saved its log up to {}", record.primary, *record.stopped_at)
          : fmt::format("{} did not record a clean stop, so it may have saved more", record.primary);
  return fail(
      ErrorCode::kConflict,
      "the archive ends at {}, but {}. Nothing was changed. Start the nodes, run `tideline resync` for "
      "one whose old folder is gone, and once `tideline status` shows all log archived, stop them again, the "
      "primary last. To give up "
      "the later commits without a copy, add --accept-data-loss",
      archive.end, doubt);
}

}  // namespace tideline
