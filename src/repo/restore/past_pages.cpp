#include "repo/restore/past_pages.h"

#include "log/each_record.h"
#include "pages/edit.h"
#include "repo/archive/archive_reader.h"
#include "repo/backup/backup_pages.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kThreads = 8;

// Null for a page that is not wanted.
char* place_of(PageId id, std::span<const PageId> pages, ByteSpan into) {
  const auto found = std::ranges::lower_bound(pages, id);
  return found == pages.end() || *found != id ? nullptr : &into[(found - pages.begin()) * kPageBytes];
}

class ReplayedPages final : public PastPages {
 public:
  ReplayedPages(std::shared_ptr<Repository> repository, PastMoment moment, PastOptions options)
      : repository_(std::move(repository)), moment_(std::move(moment)), options_(std::move(options)) {}

  Result<> count_pages(const std::stop_token& stop) {
    BackupPages backup(*repository_, stop);
    for (const std::string& id : moment_.backups) TRY(backup.add(id));
    page_count_ = backed_up_ = backup.base({}).page_count;
    return each_edit(
        stop, [&](const Edit& edit, Lsn) { page_count_ = std::max(page_count_, number_of(edit.page) + 1); });
  }

  std::uint64_t page_count() const override { return page_count_; }
  std::uint64_t backed_up_pages() const override { return backed_up_; }

  Result<> read(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) override {
    std::ranges::fill(into.first(pages.size() * kPageBytes), 0);
    TRY(read_backup(pages, into, stop));
    TRY(each_edit(stop, [&](const Edit& edit, Lsn position) {
      char* const page = place_of(edit.page, pages, into);
      if (page == nullptr || page_position(page) >= position) return;
      (void)overwrite_body(page, edit);  // The last edit's checksum covers all of them.
      stamp_page(page, edit, position);
    }));
    for (std::size_t i = 0; i < pages.size(); ++i) {
      char* const page = &into[i * kPageBytes];
      if (compute_body_crc(page) != stated_body_crc(page))
        return fail(ErrorCode::kCorrupt, "page {} of the backup does not fit the log", number_of(pages[i]));
      seal_page(pages[i], page);
    }
    return {};
  }

  Result<> fill(const Fill& fill, const std::stop_token& stop) override {
    const std::uint64_t step = std::max<std::uint64_t>(options_.memory_bytes / kPageBytes, 1);
    Blob memory;
    for (std::uint64_t first = 0; first < page_count_; first += step) {
      std::vector<PageId> pages;
      for (std::uint64_t page = first; page < std::min(first + step, page_count_); ++page) {
        if (fill.is_wanted(PageId{page})) pages.push_back(PageId{page});
      }
      memory.resize(pages.size() * kPageBytes);
      TRY(read(pages, memory.span(), stop));
      std::vector<PageBuffer> buffers;
      for (std::size_t i = 0; i < pages.size(); ++i)
        buffers.push_back({pages[i], memory.data() + i * kPageBytes});
      TRY(fill.take(buffers));
    }
    return fill.on_trees_done ? fill.on_trees_done() : Result<>();
  }

 private:
  Result<> read_backup(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) const {
    BackupPages backup(*repository_, stop);
    for (const std::string& id : moment_.backups) TRY(backup.add(id));
    const BulkReplay::Base base = backup.base(moment_.replay_start);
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

  Result<> each_edit(const std::stop_token& stop, const std::function<void(const Edit&, Lsn)>& visit) const {
    const auto log = read_archive(repository_, moment_.archive_history, stop);
    return for_each_record(*log, moment_.replay_start, moment_.target, [&](const Record& record) {
      return for_each_edit(record.edits, [&](const Edit& edit) { visit(edit, record.end); });
    });
  }

  const std::shared_ptr<Repository> repository_;
  const PastMoment moment_;
  const PastOptions options_;
  std::uint64_t page_count_ = 0;
  std::uint64_t backed_up_ = 0;
};

}  // namespace

Result<std::unique_ptr<PastPages>> PastPages::open(std::shared_ptr<Repository> repository, PastMoment moment,
                                                   const PastOptions& options, const std::stop_token& stop) {
  auto past = std::make_unique<ReplayedPages>(std::move(repository), std::move(moment), options);
  TRY(past->count_pages(stop));
  return past;
}

}  // namespace tideline::repo
