#include "repair/pages_past.h"

#include "base/checksum.h"
#include "base/memory.h"
#include "log/data_folder.h"
#include "pages/files.h"
#include "repair/diverged_log.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr Format kListFormat{"TLREWIND", 1};
constexpr std::uint64_t kVersionBatchPages = 8192;
constexpr std::size_t kReadBatchPages = 512;
constexpr std::size_t kThreads = 8;

Path list_of(const Control& control) { return control.data_dir() / data_folder::kRewindList; }

// Adds those of `pages` that the files do not hold as their versions say.
Result<> add_overwritten(PageFiles& files, std::span<const PageId> pages, std::vector<PageId>& found,
                         const std::stop_token& stop) {
  if (pages.empty()) return {};
  const AlignedBuffer buffer(kReadBatchPages * kPageBytes);
  for (std::vector<PageBuffer> reads; !pages.empty(); pages = pages.subspan(reads.size())) {
    if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the rewind was stopped");
    reads.clear();
    for (const PageId page : pages.first(std::min(pages.size(), kReadBatchPages)))
      reads.push_back({page, buffer.data() + reads.size() * kPageBytes});
    TRY(files.read(reads));
    for (const auto [id, page] : reads) {
      if (!page_is_intact(id, page)) found.push_back(id);
    }
  }
  return {};
}

// With a gap, a crash may have left a copy on disk that neither its version nor the log tells of.
Result<std::vector<PageId>> versions_past(PageFiles& files, Lsn fork, bool has_gap,
                                          const std::stop_token& stop) {
  const std::uint64_t count = files.page_count();
  std::vector<std::vector<PageId>> batches((count + kVersionBatchPages - 1) / kVersionBatchPages);
  TRY(parallel_for("pages-past", kThreads, batches.size(), [&](std::size_t batch) -> Result<> {
    const PageId first{batch * kVersionBatchPages};
    std::vector<PageVersion> versions(std::min(kVersionBatchPages, count - number_of(first)));
    TRY(files.read_versions(first, versions));
    std::vector<PageId> in_doubt;
    for (std::size_t i = 0; i < versions.size(); ++i) {
      if (!versions[i].exact || versions[i].position > fork) {
        batches[batch].push_back(first + i);
      } else if (has_gap && !versions[i].logged) {
        in_doubt.push_back(first + i);
      }
    }
    return add_overwritten(files, in_doubt, batches[batch], stop);
  }));
  std::vector<PageId> pages;
  for (const std::vector<PageId>& batch : batches) pages.insert(pages.end(), batch.begin(), batch.end());
  return pages;
}

}  // namespace

Result<> add_edited_pages(LogSource& log, Lsn from, Lsn to, std::vector<PageId>& pages) {
  EditedPages edited(pages);
  TRY(for_each_record(log, from, to, [&](const Record& record) { return edited.add(record); }));
  sort_and_deduplicate(pages);
  return {};
}

// Versions are synced before the redo pointer moves, and the log names every page that was written since.
Result<std::vector<PageId>> stored_pages_past(Control& control, Log& log, Lsn fork,
                                              const std::stop_token& stop) {
  const ControlState state = control.state();
  std::vector<PageId> pages;
  if (state.redo > fork) {
    const auto files = TRY(PageFiles::open(control, state.page_count, Urgency::kCatchingUp));
    pages = TRY(versions_past(*files, fork, state.gap_from.has_value(), stop));
  }
  const Lsn written_until = std::min(log.end(), std::max(state.ceiling, state.consistency_point));
  if (!log.flushed().wait(written_until)) return fail(ErrorCode::kStopped, "the log is closing");
  TRY(add_edited_pages(log, std::max(state.redo, fork), written_until, pages));
  return pages;
}

Result<> store_rewind_list(const Control& control, Lsn fork, std::span<const PageId> pages) {
  Bytes payload;
  Encoder out(payload);
  out.put(fork);
  for (const PageId page : pages) out.put(page);
  return replace_file(list_of(control), kListFormat.seal(payload));
}

Result<> add_rewind_list(const Control& control, Lsn fork, std::vector<PageId>& pages) {
  const Bytes sealed = TRY(read_file(list_of(control)));
  Decoder in(kListFormat.open(sealed).value_or(ByteView()));
  if (in.get<Lsn>() != fork || !in.ok())
    return fail(ErrorCode::kNotFound, "the list of the pages that it was taking back is lost");
  while (in.rest().size() >= sizeof(PageId)) pages.push_back(in.get<PageId>());
  return {};
}

void remove_rewind_list(const Control& control) { (void)remove_file(list_of(control)); }

}  // namespace tideline
