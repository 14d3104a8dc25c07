#include "repo/restore/incremental_check.h"

#include <algorithm>

#include "log/record.h"
#include "pages/edit.h"
#include "repo/archive/archive_reader.h"
#include "repo/backup/backup_pages.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMaxThreads = 16;

// By page; zero for those that the backup lacks.
Result<std::vector<Lsn>> positions_in(Repository& repository, const std::string& id,
                                      const std::stop_token& stop) {
  BackupPages pages(repository, stop);
  TRY(pages.add(id));
  const BulkReplay::Base base = pages.base({});
  std::vector<Lsn> positions(base.page_count + base.slice_pages);
  const auto note = [&](const PageBuffer& held) { positions[number_of(held.id)] = page_position(held.page); };
  const std::size_t threads = std::min(cpu_count(), kMaxThreads);
  TRY(parallel_for("verify", threads, positions.size() / base.slice_pages, [&](std::size_t slice) {
    return base.read({PageId{slice * base.slice_pages}, base.slice_pages}, note);
  }));
  return positions;
}

}  // namespace

Result<> check_against_log(const std::shared_ptr<Repository>& repository, const std::string& id,
                           const BackupPlan& plan, const History& history, const std::stop_token& stop) {
  const std::vector<Lsn> held = TRY(positions_in(*repository, id, stop));
  const auto archive = read_archive(repository, history, stop);
  Bytes records(std::max<std::size_t>(kMaxRecordBytes, 4 * kMiB), '\0');
  for (Lsn from = plan.since; from < plan.start.position;) {
    const std::size_t size = TRY(archive->read(from, plan.start.position, records));
    if (size == 0) return fail(ErrorCode::kCorrupt, "the log ends at {}, before backup {} begins", from, id);
    for (RecordCursor cursor({records.data(), size}, from); const auto record = cursor.next();) {
      std::optional<std::uint64_t> missed;
      TRY(for_each_edit(record->edits, [&](const Edit& edit) {
        const std::uint64_t page = number_of(edit.page);
        if (page >= held.size() || held[page] < record->end) missed = page;
      }));
      if (!missed) continue;
      return fail(ErrorCode::kCorrupt,
                  "{}/{} lacks the change to page {} at {}; take a full backup, and until then restore with "
                  "--backup {}",
                  kBackupsFolder, id, *missed, record->end, plan.parent);
    }
    from = from + size;
  }
  return {};
}

}  // namespace tideline::repo
