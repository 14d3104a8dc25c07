#include "node/roles/archived_log.h"

#include <ranges>

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "repo/archive/claim.h"
#include "repo/restore/end_witnesses.h"

namespace tideline {
namespace {

// Listing the backups may take too long for a glance.
enum class Witnesses : bool { kPulses, kAll };

Result<repo::EndWitnesses> read_witnesses(repo::Repository& repository, Witnesses wanted,
                                          const std::stop_token& stop) {
  if (wanted == Witnesses::kAll) return repo::EndWitnesses::read(repository, stop);
  repo::LastPulses last = TRY(repo::read_last_pulses(repository, stop));
  return repo::EndWitnesses{.pulses = std::move(last.intact), .damaged_pulses = std::move(last.damaged)};
}

ArchivedLog vouched_for(const repo::EndWitnesses& witnesses, const repo::ArchiveIndex& index, Lsn end) {
  for (const repo::Pulse& pulse : std::views::reverse(witnesses.pulses)) {
    if (!repo::EndWitnesses{.pulses = {pulse}}.confirm_newest(index, end))
      return {pulse.history, pulse.archived};
  }
  return {index.history(), end};
}

Result<Glance> read(repo::Repository& repository, const ShardRecord& record, const History& known,
                    Witnesses wanted, const std::stop_token& stop) {
  const repo::EndWitnesses witnesses = TRY(read_witnesses(repository, wanted, stop));
  repo::ArchiveIndex index =
      TRY(repo::own_archive(repository, {record.timeline, known, record.last_cut()}, stop));
  const Lsn end = TRY(index.end());
  const Result<> whole = witnesses.confirm_newest(index, end);
  if (wanted == Witnesses::kAll) TRY(whole);
  const Result<> intact = whole ? witnesses.confirm_intact(index, end, true) : whole;
  return Glance{{index.history(), end},
                intact ? std::nullopt : std::optional(intact.error()),
                vouched_for(witnesses, index, end)};
}

Result<Glance> read_unless_silent(WholeLook& look, repo::Repository& repository, const ShardRecord& record,
                                  const History& known, Witnesses wanted, const std::stop_token& stop) {
  Glance seen;
  TRY(look.take(repository, stop, [&]() -> Result<> {
    seen = TRY(read(repository, record, known, wanted, stop));
    return {};
  }));
  return seen;
}

auto unreadable(std::string_view what, const Error& error, std::string_view flag) {
  return fail(ErrorCode::kUnavailable,
              "{} may hold saved writes, and cannot be read: {}. Bring it back, or if it is gone for good, "
              "pass {}",
              what, error.message, flag);
}

}  // namespace

std::optional<ArchivedLog> carried_on(const ArchivedLog& first, ArchivedLog second,
                                      const ShardRecord& record) {
  // The first may have heard of a newer timeline, and yet lack the log before it.
  if (second.history.newest().number < first.history.newest().number)
    second = {first.history, std::min(second.end, second.history.fork_from(first.history))};
  // The second may not have heard yet that its history was given up. That happens when the election that
  // accepts the loss records its timeline.
  const Break loss = record.last_loss() <= record.timeline.number ? record.breaks.last_loss() : Break();
  if (second.end <= first.end || loss.is_missed_by(second.history) ||
      predates_rollback(record, second.as_report()) || second.history.fork_from(first.history) < first.end)
    return std::nullopt;
  return second;
}

Result<ArchivedLog> account_for_archive(repo::Repository* repository, const ShardRecord& record,
                                        const History& known, Reports reports, const Losses& losses,
                                        const std::stop_token& stop) {
  if (repository == nullptr || losses.repository) return ArchivedLog();
  WholeLook look;
  const Result<Glance> seen = read_unless_silent(look, *repository, record, known, Witnesses::kAll, stop);
  // A damaged pulse stops no such command: its only other way on would give up the log that is there too.
  Result<ArchivedLog> archive = seen ? Result<ArchivedLog>(seen->archive) : fail(seen.error());
  for (const NodeReport& report : reports) {
    if (!archive || report.archived <= archive->end) continue;
    // Such a node speaks of the history that was given up.
    if (predates_rollback(record, report) && !predates_rollback(record, archive->as_report())) continue;
    archive = fail(ErrorCode::kCorrupt, "{} is an old copy: it ends at {}, but {} knows that {} was archived",
                   repository->url(), archive->end, report.name, report.archived);
  }
  if (archive || stop.stop_requested()) return archive;
  return unreadable("the archive", archive.error(), "--without-repository");
}

Result<FurthestArchive> account_for_archives(const RepositoryLink& link, const ShardRecord& record,
                                             const History& known, Reports reports, const Losses& losses,
                                             const std::stop_token& stop) {
  FurthestArchive first{
      TRY(account_for_archive(link.repository().get(), record, known, reports, losses, stop)),
      link.repository()};
  if (!link.second() || losses.second_repository) return first;
  const Result<Glance> seen = read_unless_silent(link.look(WhichRepo::kSecond), *link.second(), record, known,
                                                 Witnesses::kPulses, stop);
  if (!seen) return unreadable("the second repository", seen.error(), "--without-second-repository");
  const std::optional<ArchivedLog> further = carried_on(first.log, seen->archive, record);
  return further ? FurthestArchive{*further, link.second()} : std::move(first);
}

Glances glance_at_archives(Links& links, const ShardRecord& record, const History& known, GlanceTime time,
                           const std::stop_token& stop) {
  std::optional<TimeLimit> brief;
  if (time == GlanceTime::kBrief) brief.emplace(links.config.failover_timeout, stop);
  Glances seen;
  if (!links.repo.repository()) return seen;
  std::array<Result<Glance>, 2> both;
  const std::size_t count = links.repo.second() ? 2 : 1;
  (void)parallel_for("glance", count, count, [&](std::size_t index) -> Result<> {
    const WhichRepo which = index == 0 ? WhichRepo::kFirst : WhichRepo::kSecond;
    both.at(index) = read_unless_silent(links.repo.look(which), *links.repo.one(which), record, known,
                                        Witnesses::kPulses, brief ? brief->token() : stop);
    return {};
  });
  for (const Result<Glance>& one : both) {
    if (!brief && failed_for(ErrorCause::kUnfinishedLook, one)) seen.unfinished = one.error();
  }
  if (both[0]) seen.first = *both[0];
  const ArchivedLog second = both[1].value_or(Glance()).proven;
  if (seen.first) seen.proven = seen.first->proven;
  seen.proven = carried_on(seen.proven, second, record).value_or(seen.proven);
  return seen;
}

}  // namespace tideline
