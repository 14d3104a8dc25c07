#include "repo/backup/spoiled_backups.h"

#include "repo/backup/backup_pages.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kThreads = 4;
constexpr std::uint64_t kDigestsAtOnce = 1024;

// Says which change the slice lacks. Empty if it lacks none.
Result<std::string> lack_in_slice(const BackupPlan& plan, const BulkReplay::Base& pages, std::uint64_t slice,
                                  PageSource& live) {
  const PageId first{slice * plan.slice_pages};
  // An incremental leaves a page out only if that has not changed since its parent began.
  std::vector<Lsn> held(std::min(plan.slice_pages, plan.page_count - number_of(first)),
                        plan.parent.empty() ? Lsn() : plan.since);
  TRY(pages.read({first, plan.slice_pages}, [&](const PageBuffer& page) {
    held[number_of(page.id) - number_of(first)] = page_position(page.page);
  }));
  for (std::uint64_t index = 0; index < held.size();) {
    const auto digests = live.digest({first + index, std::min(kDigestsAtOnce, held.size() - index)});
    // Damage of the node must not pass for damage of the backup.
    if (!digests) return fail(ErrorCode::kUnavailable, "{}", digests.error().message);
    for (const PageSource::Digest& page : *digests) {
      // A page that was free is left out, or stored as a blank.
      if (held[index] != Lsn() && held[index] < page.position && page.position <= plan.start.position)
        return fmt::format("page {} lacks the change at {}", number_of(first + index), page.position);
      ++index;
    }
  }
  return "";
}

}  // namespace

Result<bool> mark_if_spoiled(Repository& repository, const BackupInfo& backup, PageSource& live,
                             const std::stop_token& stop) {
  const BackupFolder folder(repository, backup.id, stop);
  const BackupPlan plan = TRY(folder.manifest()).plan;
  BackupPages pages(repository, stop);
  TRY(pages.add(backup.id));
  const BulkReplay::Base base = pages.base(plan.start.position);
  Mutex mutex;
  std::string lack;
  const Result<> read =
      parallel_for("backup-vet", kThreads, plan.slice_count(), [&](std::size_t slice) -> Result<> {
        if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
        std::string found = TRY(lack_in_slice(plan, base, slice, live));
        if (found.empty()) return {};
        const MutexLock lock(mutex);
        lack = std::move(found);
        return fail(ErrorCode::kStopped, "one is enough");
      });
  if (lack.empty()) {
    TRY(read);
    return false;
  }
  TRY(repository.put(folder.key(BackupFolder::kSpoiled), lack, stop));
  return true;
}

}  // namespace tideline::repo
