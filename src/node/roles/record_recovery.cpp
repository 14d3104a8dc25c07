#include "node/roles/record_recovery.h"

#include <ranges>

#include "base/logging.h"
#include "node/roles/archived_log.h"
#include "node/roles/loss_notes.h"
#include "node/roles/rival_check.h"
#include "shard/notice.h"
#include "shard/rivals.h"
#include "shard/sync_set.h"

namespace tideline {
namespace {

constexpr Duration kPatience = 5s;

Result<std::vector<NodeReport>> ask_everyone(Standing& standing, Links& links, const ShardRecord& record,
                                             const Question& question) {
  Canvass answers = links.peers->canvass(record.members, question, standing.stopping());
  // A node that was removed may have the newest copy, but has no part in the new record.
  if (links.is_member(record)) answers.reports.push_back(standing.report());
  TRY(account_for_members(unheard_members(record, answers.reports), {}));
  return std::move(answers.reports);
}

// The epochs of the last changes of members, by who recalls them.
using Recollections = std::map<std::string, std::uint64_t>;

std::uint64_t last_announced(const Notices& notices) {
  for (const std::uint64_t notice : std::views::reverse(notices)) {
    if (notice == epoch_of(notice)) return notice;
  }
  return 0;
}

// The command may do without the repository only if nothing is missing.
bool goes_without_repository(Links& links, const Losses& losses, const std::stop_token& stop) {
  const auto& repository = links.repo.repository();
  if (!repository || losses.repository || !losses.members.empty()) return false;
  const Result<> seen = links.repo.look(WhichRepo::kFirst).greet(*repository, stop);
  return !seen && !failed_for(ErrorCause::kUnfinishedLook, seen);
}

Result<ArchivedLog> read_archives_unless_away(Links& links, const ShardRecord& record, const History& known,
                                              const std::stop_token& stop) {
  const Glances seen = glance_at_archives(links, record, known, GlanceTime::kWhileItAnswers, stop);
  if (!seen.unfinished) return seen.proven;
  return fail(ErrorCode::kUnavailable,
              "the archive may hold saved writes, and {}. Retry, or if it is gone for good, pass "
              "--without-repository or --without-second-repository",
              seen.unfinished->message);
}

Result<Notices> read_repositorys_notices(Links& links, const Losses& losses, const std::stop_token& stop) {
  const auto& repository = links.repo.repository();
  if (!repository || losses.repository) return Notices();
  Result<Notices> notices = read_all_notices(links.repo, links.records.term(), stop);
  if (notices) return notices;
  return fail(ErrorCode::kUnavailable,
              "the repository may know of later members, and cannot be read: {}. Bring it back, or if it is "
              "gone for good, pass --without-repository",
              notices.error().message);
}

Recollections recollections_of(Reports reports, const Losses& losses, const Notices& in_repository) {
  Recollections all{{"the repository", last_announced(in_repository)}};
  for (const auto& [name, mark] : losses.marks_of_emptied) all["the machine of " + name] = mark;
  for (const NodeReport& node : reports)
    all["the machine of " + node.name] = std::max(node.members_mark, last_announced(node.notices));
  return all;
}

// Otherwise writes may have been saved by members that `known` lacks, or by one of them alone.
Result<> require_no_forgotten_change(const ShardRecord& known, const Recollections& recollections) {
  for (const auto& [witness, epoch] : recollections) {
    if (epoch <= known.generation) continue;
    return fail(ErrorCode::kConflict,
                "{} recalls a change of members, or a rollback, that none of these nodes has, so later "
                "writes may be lost. Nothing was changed; start the newest folders, and name the later "
                "members in admin_seeds, or add --accept-data-loss",
                witness);
  }
  return {};
}

// A node that has started without etcd has promised nothing, so the stored record counts too.
Result<> require_no_forgotten_loss(Timeline noted, const ShardRecord& known, Reports reports) {
  const auto recalls = [&](const NodeReport& node) { return node.promised.number >= noted.number; };
  if (known.claimed.number >= noted.number || std::ranges::any_of(reports, recalls)) return {};
  return fail(
      ErrorCode::kConflict,
      "the repository recalls an accepted loss that none of these nodes knows of, so the writes since may be "
      "lost. Nothing was changed; start the newest folders, or add --accept-data-loss");
}

// The revision to replace, unless etcd's record is as new as anything that the members have seen.
Result<std::int64_t> revision_to_replace(Links& links, const ShardRecord& known, Reports reports) {
  const auto present = links.records.read_unchecked();
  if (!present)
    return present.error().code == ErrorCode::kNotFound ? Result<std::int64_t>(0) : fail(present.error());
  if (present->id != known.id) {
    return fail(ErrorCode::kExists, "etcd holds another shard named {}; these nodes do not belong to it",
                known.name);
  }
  const bool stale =
      known.generation > present->generation || std::ranges::any_of(reports, [&](const NodeReport& each) {
        return outdates(each, *present) || each.promised > present->claimed;
      });
  if (!stale)
    return fail(ErrorCode::kInvalid, "etcd's record of shard {} is current; nothing to recover", known.name);
  return present->revision;
}

// A try whose answer was lost may have counted, and the nodes then elect at once.
Result<ShardRecord> store(Links& links, const ShardRecord& record, const std::stop_token& stop) {
  Result<ShardRecord> swapped = links.records.swap(record, stop);
  if (swapped) return swapped;
  Result<ShardRecord> present = links.records.refresh(stop);
  const bool follows =
      present && present->generation > record.generation && present->members == record.members &&
      (present->claimed == record.claimed || present->claimed.number > record.claimed.number);
  return follows ? present : swapped;
}

void leave_out(ShardRecord& record, const Names& names) {
  std::erase_if(record.members,
                [&](const Member& member) { return std::ranges::count(names, member.name) > 0; });
  std::erase_if(record.barred, [&](const std::string& name) { return record.member(name) == nullptr; });
  std::erase_if(record.newcomers, [&](const std::string& name) { return record.member(name) == nullptr; });
  // Or nobody could lead.
  if (record.members.size() < record.barred.size() + 2) record.barred.clear();
  if (record.members.size() < record.newcomers.size() + 2 && !record.growing) record.newcomers.clear();
}

// No write was saved under such a record. But one that a promotion has replaced must not come back.
Result<ShardRecord> recover_following(Standing& standing, Links& links, const ShardRecord& known,
                                      ShardRecord record) {
  const std::vector<NodeReport> reports = TRY(ask_everyone(standing, links, record, {.patience = kPatience}));
  TRY(check_against_members(known, reports));
  record.revision = TRY(revision_to_replace(links, known, reports));
  if (record.member(record.primary) == nullptr) record.primary = record.members.front().name;
  record.begin_epoch();
  return store(links, record, standing.stopping());
}

}  // namespace

Result<ShardRecord> recover_shard_record(Standing& standing, Links& links, const Losses& losses,
                                         bool accept_data_loss) {
  if (!links.joined) {
    return fail(ErrorCode::kUnavailable, "{} has no copy of the shard record; ask another node",
                links.config.name);
  }
  TRY(links.await_own_report());
  const ShardRecord known = *links.records.known();
  if (std::ranges::count(losses.members, links.config.name) > 0)
    return fail(ErrorCode::kInvalid, "{} is running; it cannot be left out", links.config.name);
  TRY(require_second_copy(losses, accept_data_loss));
  ShardRecord record = known;
  leave_out(record, losses.members);
  if (record.members.empty())
    return fail(ErrorCode::kInvalid, "that would leave no member; restore the shard");
  if (!known.follows.empty()) return recover_following(standing, links, known, std::move(record));
  record.timeline = {};  // Nobody knows any more which timeline was recorded, so all count.

  // The archive is read before the members are asked, since a primary may still be adding to both.
  const bool is_away = goes_without_repository(links, losses, standing.stopping());
  const std::array own{standing.report()};
  const ArchivedLog archive =
      losses.members.empty() && !losses.repository && !losses.second_repository
          ? TRY(read_archives_unless_away(links, known, own[0].history, standing.stopping()))
          : TRY(account_for_archives(links.repo, known, own[0].history, own, losses, standing.stopping()))
                .log;
  const Notices notices =
      is_away ? Notices() : TRY(read_repositorys_notices(links, losses, standing.stopping()));
  const Timeline noted_loss = is_away ? Timeline() : TRY(last_noted_loss(links, losses, standing.stopping()));
  std::vector<NodeReport> probed = TRY(ask_everyone(standing, links, record, {.patience = kPatience}));
  record.revision = TRY(revision_to_replace(links, known, probed));
  for (const NodeReport& report : probed) {
    if (report.record_generation <= known.generation) continue;
    return fail(ErrorCode::kConflict, "{} has a newer list of members than {}; retry", report.name,
                links.config.name);
  }
  // The best log would be one that the rollback gives up.
  const NodeReport* leader = report_of(probed, known.primary);
  if (leader != nullptr && known.breaks.last_rollback().began(known.timeline) &&
      predates_rollback(known, *leader) && !accept_data_loss) {
    return fail(ErrorCode::kConflict,
                "{} has yet to finish a rollback. Retry once it has, or add --accept-data-loss to undo that",
                leader->name);
  }
  record.awaits_archive = archive.is_ahead_of(record, probed);
  record.lost_repository = record.awaits_archive && losses.repository;
  record.lost_second_repository = record.awaits_archive && losses.second_repository;
  if (record.awaits_archive && !accept_data_loss) {
    return fail(
        ErrorCode::kConflict,
        "the archive holds saved writes up to {} that none of these nodes has, so a member is missing or "
        "has an old disk, and later writes may be lost. Nothing was changed; bring it back, or add "
        "--accept-data-loss",
        archive.end);
  }
  const bool leaves_out = record.members.size() < known.members.size();
  const Recollections recollections = recollections_of(probed, losses, notices);
  Result<> whole = require_no_forgotten_change(known, recollections);
  if (whole) whole = require_no_forgotten_loss(noted_loss, known, probed);
  if (whole) whole = require_kept_logs(known, probed, losses.members);
  if (whole) whole = require_one_history(known, probed, best_log(record, probed, known.primary));
  if (whole && leaves_out) whole = require_no_sole_holder(known, probed, archive.history);
  if (!accept_data_loss) TRY(whole);
  if (!accept_data_loss && is_away && may_have_forgotten_members(known, probed)) {
    return fail(
        ErrorCode::kUnavailable,
        "the repository is away, and nothing else shows that no restarted node has forgotten a change "
        "of members, with the writes since. Nothing was changed; bring it back. If it is gone for "
        "good, or no machine was put back to older disks, pass --without-repository");
  }
  probed.push_back(archive.as_report());
  record.claimed = std::max(record.claimed, noted_loss);
  for (const NodeReport& report : probed) record.claimed = std::max(record.claimed, report.promised);
  record = with_claim(record, "", probed, random_id());

  standing.promise(record.claimed, "");
  const Question fence{
      .request = Request::kFence, .payload = encode(Fence{record.claimed, ""}), .patience = kPatience};
  const std::vector<NodeReport> reports = TRY(ask_everyone(standing, links, record, fence));
  const NodeReport& best = best_log(record, reports, known.primary);
  record.timeline = tip_of(record, best).timeline;
  record.primary = best.name;
  record.sync_set.clear();
  record.forget_departed();
  record.incarnations.clear();
  record.closed_at.reset();
  record.marked = known.marked && !known.stopped_at;  // After a clean stop, the node may have moved.
  record.stopped_at.reset();
  for (const NodeReport& report : reports) {
    if (report.promised != record.claimed)
      return fail(ErrorCode::kConflict, "{} has a newer promise; retry", report.name);
    record.generation = std::max(record.generation, report.led_generation);
    if (report.name == best.name) continue;
    // The best log's other copy may be gone, so the others cannot vouch for it.
    record.sync_set.push_back(report.name);
    record.incarnations[report.name] = kAbsent;
  }
  // Only a growing shard's primary can read how far it saved alone, so it must be the one to lead.
  record.growing = known.growing && report_of(reports, known.primary) != nullptr;
  if (record.growing) {
    record.primary = known.primary;
    record.sync_set.clear();
    record.incarnations = {{known.primary, kAbsent}};
  }
  // No election goes by a record that is older than these.
  for (const std::uint64_t epoch : std::views::values(recollections))
    record.generation = std::max(record.generation, epoch);
  record.generation = std::max(record.generation, newest_of(notices));
  record.begin_epoch();
  if (leaves_out) record.generation += kRecoveryLeap;
  std::ranges::sort(record.sync_set);
  if (losses.members.size() > 1 || record.awaits_archive || !whole)
    record_loss(links, record, noted_loss, losses, standing.stopping());
  // An empty folder answers no peer until etcd has a record, so it has counted as lost until here.
  record.members = known.members;
  record.revoked = known.revoked;
  if (std::ranges::any_of(reports, [&](const NodeReport& node) { return !known.is_barred(node.name); }))
    record.barred = known.barred;
  Names gone = losses.members;
  for (const std::string& name : losses.emptied) std::erase(gone, name);
  leave_out(record, gone);
  report_warning("etcd.recovered", "writing the shard record anew; {} has the best log, up to {}", best.name,
                 best.end);
  return store(links, record, standing.stopping());
}

}  // namespace tideline
