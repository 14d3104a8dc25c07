#include "cli/other_repository.h"

#include <ranges>

#include "cli/output.h"
#include "cli/restore.h"
#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "repo/archive/claim.h"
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

// Empty if it goes with another repository, as that of a copy's original does.
Result<ArchivedLog> log_in_other(const Config& other, const std::string& own_url) {
  const TimeLimit limit(kPatienceForOther, interruption());
  const auto repository = TRY(repo::Repository::open(repository_options(other)));
  TRY(repository->connect(limit.token()));
  if (const Result<> paired = repo::require_paired(*repository, own_url, limit.token());
      !paired && paired.error().code == ErrorCode::kConflict)
    return ArchivedLog();
  return log_in(*repository, limit.token());
}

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

Result<repo::RestorePlan> plan_beside(const Config& other, repo::Repository& repository,
                                      const repo::RestoreTarget& target, repo::Planning planning) {
  const Result<ArchivedLog> read = log_in_other(other, repository.url());
  const ArchivedLog theirs = part_for(target.timeline, read.value_or(ArchivedLog()));
  const bool to_end = !target.lsn && !target.time && !target.name && !target.before_commit;
  if (to_end && theirs.end != Lsn())
    TRY(await_log(repository, theirs.end, upkeep_interval(other) + kLongestUpload));
  repo::RestorePlan plan = TRY(repo::plan_restore(repository, target, {}, planning));
  if (!read) {
    plan.warnings.push_back(
        fmt::format("{} may know of later commits or of a rollback, and cannot be read: {}", other.repo,
                    read.error().message));
  }
  if (theirs.end == Lsn() || plan.later_log_expired) return plan;

  const Lsn fork = theirs.history.fork_from(plan.archive_history);
  const Timeline own = plan.archive_history.newest();
  if (theirs.history.newest().number > own.number && fork < plan.target) {
    return fail(ErrorCode::kConflict,
                "{} shows that the shard has given up its log from {} on, and {} has not heard of that. "
                "Restore from the former, or add --timeline {} for what was given up",
                other.repo, fork, repository.url(), own.number);
  }
  const Lsn reached = theirs.history.newest().number < own.number ? std::min(theirs.end, fork) : theirs.end;
  if (!to_end || reached <= plan.target) return plan;
  return fail(ErrorCode::kConflict,
              "{0} has the log up to {1}, but {2} only up to {3}. Restore from the former, or take what the "
              "latter has with --to-lsn {3}",
              other.repo, reached, repository.url(), plan.target);
}

}  // namespace tideline::cli
