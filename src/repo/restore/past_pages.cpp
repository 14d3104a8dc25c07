#include "repo/restore/past_pages.h"

#include "log/each_record.h"
#include "pages/edit.h"
#include "repo/archive/archive_reader.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kThreads = 8;

// Null for a page that is not wanted.
char* place_of(PageId id, std::span<const PageId> pages, ByteSpan into) {
  const auto found = std::ranges::lower_bound(pages, id);
  return found == pages.end() || *found != id ? nullptr : &into[(found - pages.begin()) * kPageBytes];
}

}  // namespace

Result<PastPages> PastPages::open(std::shared_ptr<Repository> repository, const RestorePlan& plan,
                                  const std::stop_token& stop) {
  PastPages past(std::move(repository), plan, stop);
  for (const BackupInfo& backup : plan.backups) TRY(past.backup_.add(backup.id));
  return past;
}

Result<> PastPages::read(std::span<const PageId> pages, ByteSpan into) const {
  std::ranges::fill(into.first(pages.size() * kPageBytes), 0);
  TRY(read_backup(pages, into));
  TRY(replay(pages, into));
  for (std::size_t i = 0; i < pages.size(); ++i) {
    char* const page = &into[i * kPageBytes];
    if (compute_body_crc(page) != stated_body_crc(page))
      return fail(ErrorCode::kCorrupt, "page {} of the backup does not fit the log", number_of(pages[i]));
    seal_page(pages[i], page);
  }
  return {};
}

Result<> PastPages::read_backup(std::span<const PageId> pages, ByteSpan into) const {
  const BulkReplay::Base base = backup_.base(plan_.replay_start);
  std::vector<PageId> slices;
  for (const PageId page : pages) {
    const PageId first{number_of(page) / base.slice_pages * base.slice_pages};
    if (slices.empty() || slices.back() != first) slices.push_back(first);
  }
  return parallel_for("past-pages", kThreads, slices.size(), [&](std::size_t index) {
    return base.read({slices[index], base.slice_pages}, [&](const PageBuffer& stored) {
      if (char* page = place_of(stored.id, pages, into)) std::memcpy(page, stored.page, kPageBytes);
    });
  });
}

Result<> PastPages::replay(std::span<const PageId> pages, ByteSpan into) const {
  const auto log = read_archive(repository_, plan_.archive_history, stop_);
  return for_each_record(*log, plan_.replay_start, plan_.target, [&](const Record& record) {
    return for_each_edit(record.edits, [&](const Edit& edit) {
      char* const page = place_of(edit.page, pages, into);
      if (page == nullptr || page_position(page) >= record.end) return;
      (void)overwrite_body(page, edit);  // The last edit's checksum covers all of them.
      stamp_page(page, edit, record.end);
    });
  });
}

}  // namespace tideline::repo
