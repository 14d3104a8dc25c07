#include "node/roles/archived_log.h"

#include "node/time_limit.h"
#include "repo/claim.h"

namespace tideline {
namespace {

constexpr Duration kLongestRead = 1min;

Result<ArchivedLog> read_within(Duration limit, repo::Repository& repository, const ShardRecord& record,
                                const History& known, const std::stop_token& stop) {
  const TimeLimit over(limit, stop);
  auto index = repo::own_archive(repository, record.timeline, known, over.token());
  const Result<Lsn> end = index ? index->end() : fail(index.error());
  if (end) return ArchivedLog{index->history(), *end};
  if (over.token().stop_requested() && !stop.stop_requested())
    return fail(ErrorCode::kTimeout, "{} does not answer", repository.url());
  return fail(end.error());
}

}  // namespace

Result<ArchivedLog> account_for_archive(repo::Repository* repository, const ShardRecord& record,
                                        const History& known, Reports reports, const Losses& losses,
                                        const std::stop_token& stop) {
  if (repository == nullptr || losses.repository) return ArchivedLog();
  Result<ArchivedLog> archive = read_within(kLongestRead, *repository, record, known, stop);
  for (const NodeReport& report : reports) {
    if (!archive || report.archived <= archive->end) continue;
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
                                             const std::stop_token& stop) {
  if (!links.repository) return std::nullopt;
  auto archive = read_within(links.config.failover_timeout, *links.repository, record, known, stop);
  return archive ? std::optional(*std::move(archive)) : std::nullopt;
}

}  // namespace tideline
