#include "node/archiving/second_inspection.h"

#include <algorithm>

#include "node/archiving/link_order.h"
#include "node/archiving/repository_watch.h"
#include "repo/archive/refill.h"
#include "repo/upkeep/object_copy.h"

namespace tideline {
namespace {

SecondInspection::Report report_on(const repo::Inspection& seen) {
  SecondInspection::Report report;
  report.broken_backups = std::ranges::count_if(seen.overview.backups, [&](const repo::BackupInfo& backup) {
    return backup.damaged || seen.why_broken(backup);
  });
  if (!seen.losses.empty()) {
    report.problem = seen.losses.describe().front();
  } else if (!seen.findings.empty()) {
    report.problem =
        fmt::format("a verification failed at \"{}\"; mend that, and run `tideline backup verify --second`",
                    seen.findings.back().check.describe());
  }
  return report;
}

}  // namespace

SecondInspection::SecondInspection(Links& links, History history)
    : links_(links),
      history_(std::move(history)),
      task_(start_task("second-inspect", [this](const std::stop_token& stop) { run(stop); })) {}

SecondInspection::Report SecondInspection::report() const {
  const MutexLock lock(mutex_);
  return report_;
}

void SecondInspection::run(const std::stop_token& stop) {
  repo::Inspector inspector;
  for (bool failed_before = false; sleep_for(RepositoryWatch::gap_between_looks(links_.config), stop);) {
    const auto seen =
        inspector.look(*links_.repo.second(), Lsn(), RepositoryWatch::kListingsForEachLook, stop);
    {
      const MutexLock lock(mutex_);
      // One failure may only be a meeting with expiry.
      if (std::exchange(failed_before, !seen) && !seen) report_.problem = seen.error().message;
      if (seen) report_ = report_on(*seen);
    }
    if (seen && !seen->losses.empty() && !seen->overview.conflict) put_back(*seen, stop);
    if (seen || !repo::is_about_contents(seen.error())) continue;
    if (const auto archive = repo::ArchiveIndex::open(*links_.repo.second(), history_, stop))
      (void)repo::put_histories_back(*links_.repo.second(), *archive, stop);
  }
}

// What the first lacks too stays a loss, and the next look reports it.
void SecondInspection::put_back(const repo::Inspection& seen, const std::stop_token& stop) const {
  repo::Repository& first = *links_.repo.repository();
  if (!links_.repo.second()->connect_to_write(stop)) return;
  const repo::ObjectCopy copy(first, *links_.repo.second(), leftover_for_copies(*links_.others), stop);
  auto source = repo::ArchiveIndex::open(first, seen.overview.history, stop);
  auto target = repo::ArchiveIndex::open(*links_.repo.second(), seen.overview.history, stop);
  if (source && target) {
    Lsn floor = seen.log_needed_from;
    for (const repo::ArchiveIndex::Stream& stream : target->streams())
      floor = std::min(floor, stream.name.first);
    // It may have begun with a node's log that the first had expired, and that no backup needs.
    floor = std::clamp(source->expired_before().value_or(floor), floor, seen.log_needed_from);
    // The inspection leaves out what a lost chunk held before the oldest backup, but a verification does not.
    const Lsn kept_from = std::max(floor, target->expired_before().value_or(Lsn::max()));
    std::vector<repo::Gap> gaps =
        target->gaps(kept_from, std::min(seen.log_needed_from, seen.overview.archive_end))
            .value_or(std::vector<repo::Gap>());
    gaps.insert(gaps.end(), seen.losses.gaps.begin(), seen.losses.gaps.end());
    for (const repo::Gap& gap : gaps) {
      if (!gap.cold) (void)copy.copy_log(*source, *target, floor, gap);
    }
  }
  for (const auto& [id, why] : seen.losses.backups) (void)copy.copy_lost_pieces(id);
}

}  // namespace tideline
