#include "node/roles/archived_log.h"

#include "node/common/time_limit.h"
#include "repo/archive/claim.h"
#include "repo/restore/end_witnesses.h"
#include "repo/store/notices.h"

namespace tideline {
namespace {

constexpr Duration kLongestRead = 1min;

// Listing the backups may take too long for a glance.
enum class Witnesses : bool { kPulses, kAll };

Result<ArchivedLog> read(repo::Repository& repository, const ShardRecord& record, const History& known,
                         Witnesses wanted, const std::stop_token& stop) {
  TRY(repository.connect(stop));
  const repo::EndWitnesses witnesses =
      wanted == Witnesses::kAll ? TRY(repo::EndWitnesses::read(repository, stop))
                                : repo::EndWitnesses{.pulses = TRY(repo::read_pulses(repository, stop))};
  repo::ArchiveIndex index =
      TRY(repo::own_archive(repository, {record.timeline, known, record.lossy_timeline}, stop));
  const Lsn end = TRY(index.end());
  TRY(witnesses.confirm_newest(index, end));
  return ArchivedLog{index.history(), end,
                     wanted == Witnesses::kPulses ? TRY(repo::newest_notice(repository, stop)) : 0};
}

Result<ArchivedLog> read_within(Duration limit, repo::Repository& repository, const ShardRecord& record,
                                const History& known, Witnesses wanted, const std::stop_token& stop) {
  const TimeLimit over(limit, stop);
  Result<ArchivedLog> archive = read(repository, record, known, wanted, over.token());
  if (!archive && over.token().stop_requested() && !stop.stop_requested())
    return fail(ErrorCode::kTimeout, "{} does not answer", repository.url());
  return archive;
}

}  // namespace

Result<ArchivedLog> account_for_archive(repo::Repository* repository, const ShardRecord& record,
                                        const History& known, Reports reports, const Losses& losses,
                                        const std::stop_token& stop) {
  if (repository == nullptr || losses.repository) return ArchivedLog();
  Result<ArchivedLog> archive = read_within(kLongestRead, *repository, record, known, Witnesses::kAll, stop);
  for (const NodeReport& report : reports) {
    if (!archive || report.archived <= archive->end) continue;
    // Such a node speaks of the history that was given up.
    if (predates_rollback(record, report) && !predates_rollback(record, archive->as_report())) continue;
    archive = fail(ErrorCode::kCorrupt, "{} is an old copy: it ends at {}, but {} knows that {} was archived",
                   repository->url(), archive->end, report.name, report.archived);
  }
  if (archive || stop.stop_requested()) return archive;
  return fail(
      ErrorCode::kUnavailable,
      "the archive may hold saved writes, and cannot be read: {}. Bring it back, or if it is gone for "
      "good, pass --without-repository",
      archive.error().message);
}

std::optional<ArchivedLog> glance_at_archive(Links& links, const ShardRecord& record, const History& known,
                                             Duration patience, const std::stop_token& stop) {
  if (!links.repo.repository()) return std::nullopt;
  auto archive = read_within(patience, *links.repo.repository(), record, known, Witnesses::kPulses, stop);
  return archive ? std::optional(*std::move(archive)) : std::nullopt;
}

}  // namespace tideline
