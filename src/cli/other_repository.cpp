#include "cli/other_repository.h"

#include <ranges>

#include "cli/output.h"
#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "repo/archive/claim.h"
#include "repo/archive/named_end.h"
#include "repo/restore/pin.h"
#include "repo/upkeep/mirror.h"
#include "shard/losses.h"

namespace tideline::cli {
namespace {

constexpr Duration kPatienceForOther = 15s;
constexpr Duration kLongestUpload = 5s;
constexpr Duration kLookGap = 200ms;

Result<ArchivedLog> log_in(repo::Repository& repository, const std::stop_token& stop) {
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open_timeline(repository, 0, stop));
  const Lsn end = TRY(archive.end());
  return ArchivedLog{archive.history(), end};
}

// What the other repository shows. If its log cannot be read, its names may still be.
struct OtherLog {
  std::string url;
  Result<ArchivedLog> log;
  repo::NamedEnd named;
  Lsn last_namesake;  // Of the target, if that is a restore point.
};

Result<Lsn> last_namesake_in(repo::Repository& repository, const repo::RestoreTarget& target,
                             const std::stop_token& stop) {
  Result<repo::LogSearch> search = repo::LogSearch::open(repository, target.timeline, stop);
  if (!search && search.error().code == ErrorCode::kNotFound) return Lsn();  // It lacks that timeline.
  const auto points = TRY(TRY(std::move(search)).restore_points(target.name));
  return points.empty() ? Lsn() : points.rbegin()->first;
}

OtherLog look_into(const Config& config, repo::Repository& own, const repo::RestoreTarget& target) {
  const TimeLimit limit(kPatienceForOther, interruption());
  const auto opened = repo::Repository::open(repository_options(config));
  if (!opened) return {config.repo, fail(opened.error())};
  repo::Repository& other = **opened;
  const Result<std::string> shard_id = other.read_shard_id(limit.token());
  if (shard_id && own.read_shard_id(limit.token()).value_or(*shard_id) != *shard_id) return {};
  OtherLog found{config.repo};
  found.log = [&]() -> Result<ArchivedLog> {
    TRY(other.connect(limit.token()));
    const Result<> paired = repo::require_paired(other, own.url(), limit.token());
    if (!paired && paired.error().code == ErrorCode::kConflict)
      return fail(ErrorCode::kConflict, "it goes with another address, so this may be a copy");
    if (target.name) found.last_namesake = TRY(last_namesake_in(other, target, limit.token()));
    return log_in(other, limit.token());
  }();
  if (!found.log && shard_id)
    found.named = repo::named_end(other.store(), limit.token()).value_or(found.named);
  return found;
}

Result<OtherLog> look_into_pinned(Config config, repo::Repository& own, const repo::RestoreTarget& target) {
  TRY(own.connect(interruption()));
  for (const repo::Pin& pin : TRY(repo::list_pins(own, interruption()))) {
    if (pin.is_for_other() && pin.holder.empty())
      return OtherLog{"the other repository",
                      fail(ErrorCode::kCorrupt, "the pin with its address is damaged")};
    config.repo = pin.url_of_other();
    if (config.repo == own.url()) {  // These settings would lead back to this one.
      return OtherLog{"its twin " + config.repo, fail(ErrorCode::kUnavailable, "it is at another service")};
    }
    if (!config.repo.empty()) return look_into(config, own, target);
  }
  return OtherLog();
}

std::unexpected<Error> goes_further(const std::string& other, Lsn reached, const std::string& own,
                                    Lsn target) {
  return fail(ErrorCode::kConflict,
              "{0} has the log up to {1}, but {2} only up to {3}. Restore from the former, or take what the "
              "latter has with --to-lsn {3}",
              other, reached, own, target);
}

// After an accepted loss, two timelines can have one number. Nothing then says which is the later.
bool may_supersede(Timeline theirs, Timeline own) { return theirs != own && theirs.number >= own.number; }

// What that log shows of a timeline that was asked for. Empty if it is no part of its history.
ArchivedLog part_for(const repo::TimelineChoice& choice, const ArchivedLog& log) {
  if (choice.number == 0) return log;
  Lsn end = log.end;
  for (const auto& [timeline, start] : std::views::reverse(log.history.entries())) {
    const std::uint32_t id_prefix = repo::id_prefix_of(timeline);
    if (timeline.number == choice.number && choice.id_prefix.value_or(id_prefix) == id_prefix)
      return {repo::history_of(timeline, log.history), end};
    end = std::min(end, start);
  }
  return {};
}

// Each has its own archiver, so under load either may be a chunk behind.
Result<> await_log(repo::Repository& repository, Lsn end, Duration patience) {
  const Instant deadline = now() + patience;
  while (TRY(log_in(repository, interruption())).end < end && now() < deadline &&
         sleep_for(kLookGap, interruption())) {
  }
  return {};
}

}  // namespace

Result<> claim_second(const Config& config, const std::string& shard_id, const History& history,
                      const std::stop_token& stop) {
  if (config.second_repo.empty()) return {};
  TRY(keep_owners(config.for_second()));
  const auto second = TRY(repo::Repository::open(repository_options(config.for_second(), shard_id)));
  TRY(repo::require_paired(*second, config.repo, stop));
  return repo::claim(*second, history, stop);
}

Result<repo::RestorePlan> plan_beside(const Config& own, const std::optional<Config>& other,
                                      repo::Repository& repository, const TargetFlags& flags,
                                      repo::Planning planning) {
  const repo::RestoreTarget target = TRY(flags.target());
  const auto [url, read, named, last_namesake] =
      other ? look_into(*other, repository, target) : TRY(look_into_pinned(own, repository, target));
  const ArchivedLog theirs = part_for(target.timeline, read.value_or(ArchivedLog()));
  const bool to_end = !target.lsn && !target.time && !target.name && !target.before_commit;
  const bool names_count =
      to_end && (target.timeline.number == 0 || target.timeline.number == named.timeline.number);
  if (const Lsn end = std::max(theirs.end, names_count ? named.position : Lsn()); to_end && end != Lsn())
    TRY(await_log(repository, end, upkeep_interval(own) + kLongestUpload));
  repo::RestorePlan plan = TRY(repo::plan_restore(repository, target, {}, planning));
  if (plan.later_log_expired) return plan;
  if (last_namesake > plan.target) {
    return fail(
        ErrorCode::kConflict,
        "{} shows that the name was used again, at {}. Choose that position there, or {} here, with --to-lsn",
        url, last_namesake, plan.target);
  }
  const Timeline newest = plan.archive_history.newest();
  if (names_count && named.timeline == newest && named.position > plan.target)
    return goes_further(url, named.position, repository.url(), plan.target);
  if (names_count && may_supersede(named.timeline, newest)) {
    return fail(
        ErrorCode::kConflict,
        "{} has log of timeline {}, and {} has not heard of that. Restore from the former, or take what "
        "the latter has with --to-lsn {} --without-other-repository",
        url, named.timeline.number, repository.url(), plan.target);
  }
  // One whose names end on an earlier timeline of this history has nothing to add, but only if the restore
  // passes the last fork. Otherwise it may have log before that fork which this one lacks.
  const std::vector<History::Entry>& entries = plan.archive_history.entries();
  const bool is_ancestor = std::ranges::count(entries, named.timeline, &History::Entry::timeline) > 0;
  const bool names_suffice = named.timeline == newest || (is_ancestor && plan.target > entries.back().start);
  if (!read && (!names_suffice || target.name)) {
    const std::string doubt = fmt::format(
        "{} may know of later commits or of a rollback, and cannot be read: {}", url, read.error().message);
    if (!flags.other_is_lost) {
      return fail(ErrorCode::kUnavailable,
                  "{}. Mend that, or to restore without what it may have, add --without-other-repository",
                  doubt);
    }
    plan.warnings.push_back(doubt);
  }
  if (theirs.end == Lsn()) return plan;

  const Lsn fork = theirs.history.fork_from(plan.archive_history);
  if (may_supersede(theirs.history.newest(), newest) && fork < plan.target) {
    return fail(ErrorCode::kConflict,
                "{} shows that the shard has given up its log from {} on, and {} has not heard of that. "
                "Restore from the former, or add --timeline {} for what was given up",
                url, fork, repository.url(), repo::name_of(newest));
  }
  const Lsn reached =
      theirs.history.newest().number < newest.number ? std::min(theirs.end, fork) : theirs.end;
  if (!to_end || reached <= plan.target) return plan;
  return goes_further(url, reached, repository.url(), plan.target);
}

}  // namespace tideline::cli
