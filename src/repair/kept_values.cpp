#include "repair/kept_values.h"

#include "base/logging.h"
#include "log/data_folder.h"
#include "pages/edit.h"
#include "pages/room.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

Result<> keep_named(std::vector<Lsn>& ends, PageFiles& files, const std::stop_token& stop) {
  std::vector<Lsn> named;
  const auto note = [&](std::span<const Lsn> versions) {
    std::ranges::copy_if(versions, std::back_inserter(named),
                         [&](Lsn version) { return std::ranges::binary_search(ends, version); });
  };
  TRY(files.positions().list_logged(note, stop));
  std::ranges::sort(named);
  std::erase_if(ends, [&](Lsn end) { return !std::ranges::binary_search(named, end); });
  return {};
}

}  // namespace

Result<> take_kept_values(Control& control, PageFiles& files, std::uint64_t page_count,
                          const AskAboutKept& ask, CopyProgress& progress, const std::stop_token& stop) {
  const Path pages = control.data_dir() / data_folder::kPages;
  const bool crowded =
      !require_room(pages, page_count * kPageBytes / 2 * 3) || !fault_point("resync.has_room");
  // A disk of its own is not sized for the data.
  if (!crowded ||
      &TRY(File::open(pages)).device() != &TRY(File::open(control.data_dir() / data_folder::kLog)).device())
    return {};

  const auto ask_source = [&](ByteView request) -> Result<Bytes> {
    Result<Bytes> answer = ask(request);
    if (answer || answer.error().code == ErrorCode::kUnsupported)
      return std::move(answer).value_or(Bytes());  // 0.5.0 offers none.
    return fail(ErrorCode::kUnavailable, "reading from the source: {}", answer.error().message);
  };
  const bool sound = control.state().condition == Condition::kSound;
  const auto narrow = [&](std::vector<Lsn>& ends) {
    return sound ? keep_named(ends, files, stop) : Result<>();
  };
  return fetch_kept(control, ask_source, narrow, [&](std::span<const Record> records) -> Result<> {
    std::map<PageId, Lsn> versions;
    for (const Record& record : records) {
      TRY(for_each_edit(record.edits, [&](const Edit& edit) {
        if (!sound && edit.clears && number_of(edit.page) < page_count) versions[edit.page] = record.end;
      }));
      progress.bytes_copied += record.end.bytes_since(record.start);
    }
    if (!versions.empty())
      TRY(files.grow(number_of(versions.rbegin()->first) + 1, PageFiles::Growth::kSparse));
    for (const auto& [page, end] : versions)
      (void)files.positions().record_logged(page, end);  // Or it is copied.
    const Result<std::uint64_t> synced = files.sync();
    if (!synced && synced.error().code != ErrorCode::kDiskFull) panic(synced.error().message);
    TRY(synced);
    return fault_point("resync.values_taken");
  });
}

}  // namespace tideline
