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

Result<> make_logged(std::span<const Record> records, PageFiles& files, std::uint64_t page_count) {
  std::map<PageId, Lsn> versions;
  for (const Record& record : records) {
    TRY(for_each_edit(record.edits, [&](const Edit& edit) {
      if (edit.clears && number_of(edit.page) < page_count) versions[edit.page] = record.end;
    }));
  }
  if (versions.empty()) return {};
  TRY(files.grow(number_of(versions.rbegin()->first) + 1, PageFiles::Growth::kSparse));
  std::vector<PageRange> placed;  // Each within one file.
  for (const auto& [page, end] : versions) {
    const PageVersion before = TRY(files.version_of(page));
    const bool has_place = before.position != Lsn() && !files.may_lack_place(page, before);
    if (!files.positions().record_logged(page, end) || !has_place) continue;
    if (placed.empty() || placed.back().first + placed.back().count != page ||
        number_of(page) % PageFiles::kSegmentPages == 0)
      placed.push_back({page, 0});
    ++placed.back().count;
  }
  const Result<std::uint64_t> synced = files.sync();
  if (!synced && synced.error().code != ErrorCode::kDiskFull) panic(synced.error().message);
  TRY(synced);
  // Or the disk would hold those values twice.
  for (const PageRange range : placed) TRY(files.give_back_places(range));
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
    if (!answer) return fail(ErrorCode::kUnavailable, "reading from the source: {}", answer.error().message);
    progress.bytes_copied += answer->size();
    return answer;
  };
  const bool sound = control.state().condition == Condition::kSound;
  const auto narrow = [&](std::vector<Lsn>& ends) {
    return sound ? keep_named(ends, files, stop) : Result<>();
  };
  return fetch_kept(
      control, ask_source,
      {.narrow = narrow,
       .list_needed =
           [&](const RecordOwner::Visit& visit) { return files.positions().list_logged(visit, stop); },
       .adopt = [&](std::span<const Record> records) -> Result<> {
         if (!sound) TRY(make_logged(records, files, page_count));
         return fault_point("resync.values_taken");
       },
       .adopts_own = !sound},
      stop);
}

}  // namespace tideline
