#include "pages/files.h"

#include <algorithm>

#include "base/memory.h"
#include "log/data_folder.h"
#include "log/kept_log.h"
#include "pages/edit.h"
#include "pages/peek.h"
#include "pages/vacant.h"
#include "runtime/bad_sectors.h"
#include "runtime/fault.h"
#include "runtime/holes.h"
#include "runtime/task_local.h"
#include "runtime/wait_times.h"

namespace tideline {
namespace {

constexpr std::uint64_t kSegmentPages = PageFiles::kSegmentPages;
constexpr std::size_t kMaxTransferPages = 32;

constexpr std::uint64_t kMostSkippedPages = 3;

// Takes the pages that a read passes over. No two share a place, as a file system may verify what it reads.
struct Skipped {
  static constexpr std::size_t kBytes = kMiB;
  AlignedBuffer buffer{kBytes, AlignedBuffer::Pages::kSmall};
};

// Growth is by an eighth, so that small nodes stay small and large ones allocate rarely. One step takes
// at most a sixteenth of a small disk's reserve, since the rest of that is for deleting data.
std::uint64_t with_slack(std::uint64_t page_count, std::uint64_t disk_bytes) {
  const std::uint64_t slack =
      std::clamp<std::uint64_t>(std::min(page_count / 8, disk_bytes / 128 / kPageBytes), 128, 8192);
  return std::min(kMaxPageCount, (page_count + slack) / 128 * 128);
}

Path segment_path(const Path& folder, std::uint64_t index) {
  return folder / fmt::format("{:06}.pages", index);
}

// False, and the page is spoilt, unless the record fills it.
bool build_from(const Record& record, PageBuffer into) {
  bool whole = false;
  const auto build = [&](const Edit& edit) {
    if (edit.page == into.id && edit.clears) whole = apply_edit(into.page, true, edit, record.end);
  };
  if (!for_each_edit(record.edits, build) || !whole) return false;
  seal_page(into.id, into.page);
  return true;
}

// No edit but one that clears it makes this come out right.
void make_damaged(char* page) {
  std::memset(page, 0xFF, kPageBytes);
  store(page, Lsn());
}

}  // namespace

Result<> peek_at_pages(const Path& data_dir, std::span<const PageBuffer> pages) {
  Path opened;
  std::optional<File> file;
  for (const auto& [id, page] : pages) {
    const Path path = segment_path(data_dir / data_folder::kPages, number_of(id) / kSegmentPages);
    if (path != opened) {
      if (!path_exists(path)) break;
      file = TRY(File::open(path, {.urgency = Urgency::kCatchingUp, .direct = true}));
      opened = path;
    }
    TRY(file->read_at(number_of(id) % kSegmentPages * kPageBytes, {page, kPageBytes}));
  }
  return {};
}

PageFiles::PageFiles(Path folder, std::unique_ptr<PositionFile> positions, Urgency urgency)
    : folder_(std::move(folder)),
      urgency_(urgency),
      positions_(std::move(positions)),
      segments_(kMaxPageCount / kSegmentPages) {}

Result<std::unique_ptr<PageFiles>> PageFiles::open(Control& control, std::uint64_t synced_page_count,
                                                   Urgency urgency) {
  TRY(drop_resync_mark(control));
  return open(control.data_dir(), synced_page_count, urgency, &control);
}

Result<std::unique_ptr<PageFiles>> PageFiles::open(const Path& data_dir, std::uint64_t synced_page_count,
                                                   Urgency urgency, Control* control) {
  TRY(make_directories(data_dir / data_folder::kPages));
  auto positions = TRY(PositionFile::open(data_dir, control));
  std::unique_ptr<PageFiles> files(
      new PageFiles(data_dir / data_folder::kPages, std::move(positions), urgency));
  if (control != nullptr) files->kept_ = &control->kept();
  if (const ControlState state = control != nullptr ? control->state() : ControlState();
      state.lacks_pages()) {
    files->absent_ = std::make_unique<AbsentPages>(*files, state.origin.value_or(Origin()));
    files->lacks_pages_ = true;
  }
  files->held_ = TRY(HeldFolder::hold(files->folder_));
  // Whatever follows a short file is unsynced growth that survived a crash in part; replay redoes it.
  for (std::uint64_t index = 0;
       index < files->segments_.size() && files->page_count_ == index * kSegmentPages; ++index) {
    auto file =
        File::open(segment_path(files->folder_, index), {.write = true, .urgency = urgency, .direct = true});
    if (!file && file.error().code == ErrorCode::kNotFound) break;
    if (!file) return fail(file.error());
    const std::uint64_t pages = std::min(kSegmentPages, (TRY(file->size()) + kPageBytes - 1) / kPageBytes);
    files->page_count_ = index * kSegmentPages + pages;
    files->segments_[index] = std::make_unique<Segment>(*std::move(file));
  }
  if (files->page_count_ < synced_page_count) {
    return fail(ErrorCode::kCorrupt, "{} holds {} pages, but held {}: a page file is missing or cut short",
                files->folder_.string(), files->page_count(), synced_page_count);
  }
  files->page_count_at_open_ = files->page_count_;
  TRY(files->positions_->take_space(files->page_count()));
  TRY(files->positions_->shrink(files->page_count()));
  return files;
}

// A position is recorded after its page is written, and looked up before the page is read. It takes both the
// zeros and the version to make a vacant page, so neither a lost write nor a stale version passes for one.
Result<std::vector<PageVersion>> PageFiles::read_with_versions(std::span<const PageBuffer> pages) {
  if (lacks_pages_) TRY(absent_->fetch(pages));
  const std::uint64_t limit = page_count();
  std::vector<PageVersion> versions(pages.size());
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (number_of(pages[i].id) < limit) TRY(positions_->read(pages[i].id, {&versions[i], 1}));
  }
  if (std::ranges::none_of(versions, &PageVersion::logged)) {
    TRY(transfer(pages, false));
  } else {
    TRY(read_partly_logged(pages, versions));
  }
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const auto [id, page] = pages[i];
    if (versions[i].hole && page_position(page) == Lsn() && page_is_intact(id, page))
      make_vacant(id, page, versions[i].position);
  }
  return versions;
}

Result<> PageFiles::read_partly_logged(std::span<const PageBuffer> pages, std::span<PageVersion> versions) {
  if (kept_ == nullptr)
    return fail(ErrorCode::kInvalid, "large values cannot be read without the control file");
  std::vector<PageBuffer> in_place;
  std::vector<std::size_t> logged;
  std::vector<Lsn> ends;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (versions[i].logged) {
      logged.push_back(i);
      ends.push_back(versions[i].position);
    } else {
      in_place.push_back(pages[i]);
    }
  }
  if (!in_place.empty()) TRY(transfer(in_place, false));
  std::vector<bool> built(logged.size());
  {
    const Waiting waiting(Wait::kRead);
    TRY(kept_->read(ends, urgency_, [&](std::size_t i, const Record& record) {
      built[i] = build_from(record, pages[logged[i]]);
    }));
  }
  for (std::size_t i = 0; i < logged.size(); ++i) {
    if (built[i]) continue;
    const std::span<const PageBuffer> page = pages.subspan(logged[i], 1);
    make_damaged(page[0].page);
    // Its record may have gone because the page was replaced under the read.
    if (TRY(version_of(page[0].id)) != versions[logged[i]])
      versions[logged[i]] = TRY(read_with_versions(page))[0];
  }
  return {};
}

Result<> PageFiles::read_as_stored(std::span<const PageBuffer> pages) {
  TRY(read_with_versions(pages));
  return {};
}

// A page that is past an exact version is no better than one that is behind it: a rewind may have replaced
// it.
Result<> PageFiles::read(std::span<const PageBuffer> pages) {
  const std::uint64_t limit = page_count();
  const std::vector<PageVersion> versions = TRY(read_with_versions(pages));
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const auto [id, page] = pages[i];
    const Lsn position = page_position(page);
    if (versions[i].exact ? position != versions[i].position : position < versions[i].position) {
      break_seal(page);
    } else if (!versions[i].exact && number_of(id) < limit && page_is_intact(id, page)) {
      TRY(positions_->learn(id, position));
    }
  }
  return {};
}

Result<> PageFiles::write(std::span<const PageBuffer> pages) {
  if (pages.empty()) return {};
  TRY(grow(number_of(std::ranges::max(pages, {}, &PageBuffer::id).id) + 1));
  TRY(fault_point("pages.write"));
  // The place of a logged or absent page holds no version of it, so replay could not mend a write there that
  // tore.
  bool must_not_tear = promise_places(pages);
  std::optional<AbsentPages::Turn> turn;
  if (lacks_pages_) {
    turn.emplace(*absent_, pages);
    for (const PageBuffer& page : pages) must_not_tear = must_not_tear || TRY(absent_->is_absent(page.id));
  }
  std::vector<PageBuffer> filled;
  filled.reserve(pages.size());
  for (std::size_t first = 0, end = 0; first < pages.size(); first = end) {
    const auto joins = [&](std::size_t at) {
      return at < pages.size() && pages[at].id == pages[first].id + (at - first) &&
             (at == first || number_of(pages[at].id) % kSegmentPages != 0) &&
             is_empty_page(pages[at].id, pages[at].page);
    };
    while (joins(end)) ++end;
    if (end > first && TRY(store_as_hole(pages.subspan(first, end - first)))) continue;
    end = std::max(end, first + 1);
    std::ranges::copy(pages.subspan(first, end - first), std::back_inserter(filled));
  }
  TRY(write_in_place(filled));
  if (must_not_tear) sync_places(filled);
  TRY(fault_point("pages.before_versions"));
  for (const auto [id, page] : filled) TRY(positions_->record_written(id, page_position(page)));
  return {};
}

Result<> PageFiles::write_in_place(std::span<const PageBuffer> pages) {
  Result<> written = transfer(pages, true);
  // After the write, so that a sync that clears the flag has this write behind it.
  for (const PageBuffer& page : pages) segment_of(page.id).unsynced = true;
  return written;
}

void PageFiles::sync_places(std::span<const PageBuffer> pages) const {
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const Segment& segment = segment_of(pages[i].id);
    if (i > 0 && &segment == &segment_of(pages[i - 1].id)) continue;
    if (const Result<> synced = segment.file.sync(); !synced) panic(synced.error().message);
  }
}

Result<> PageFiles::affirm(PageId page, Lsn position) {
  // Its record may have been fetched anew, into a folder that has never kept any.
  if (TRY(version_of(page)).logged) TRY(kept_->begin_keeping());
  return positions_->record(page, position);
}

Result<PageVersion> PageFiles::version_of(PageId page) {
  PageVersion version;
  if (number_of(page) < page_count()) TRY(positions_->read(page, {&version, 1}));
  return version;
}

Result<> PageFiles::read_versions(PageId first, std::span<PageVersion> versions) {
  const AbsentPages* const lacking = absent();
  TRY(positions_->read(first, versions));
  for (std::size_t i = 0; lacking != nullptr && i < versions.size(); ++i) {
    if (lacking->is_absent(first + i, versions[i])) versions[i] = {lacking->position(), true};
  }
  return {};
}

std::uint64_t PageFiles::occupied_bytes() const {
  std::uint64_t bytes = 0;
  for (std::uint64_t index = 0; index * kSegmentPages < page_count(); ++index)
    bytes += tideline::occupied_bytes(segments_[index]->file);
  return bytes;
}

Result<> PageFiles::transfer(std::span<const PageBuffer> pages, bool writing) {
  const std::uint64_t limit = page_count();
  // Reading a few pages in vain is cheaper than another request.
  std::size_t may_skip = writing ? 0 : Skipped::kBytes;
  std::vector<iovec> parts;
  parts.reserve(2 * pages.size());  // Transfers point into it.
  std::vector<Transfer> transfers;
  std::uint64_t end = 0;  // Of the last transfer.
  for (const PageBuffer& page : pages) {
    if (number_of(page.id) >= limit) {
      clear_page(page.page);
      continue;
    }
    const File* file = &segments_[number_of(page.id) / kSegmentPages]->file;
    const std::uint64_t offset = number_of(page.id) % kSegmentPages * kPageBytes;
    const bool joins = !transfers.empty() && transfers.back().file == file && offset >= end &&
                       offset - end <= std::min(kMostSkippedPages * kPageBytes, may_skip) &&
                       offset - transfers.back().offset < kMaxTransferPages * kPageBytes;
    if (joins && offset > end) {
      may_skip -= offset - end;
      parts.push_back({task_local<Skipped>().buffer.data() + may_skip, offset - end});
    }
    parts.push_back({page.page, kPageBytes});
    if (!joins) transfers.push_back({file, offset, {&parts.back(), 1}});
    transfers.back().parts = {transfers.back().parts.data(), parts.data() + parts.size()};
    end = offset + kPageBytes;
  }
  if (writing) return write_all(transfers);
  const Waiting waiting(Wait::kRead);
  if (Result<> read = read_all(transfers); read || read.error().code != ErrorCode::kIo) return read;
  for (const auto [id, page] : pages) {
    if (number_of(id) >= limit) continue;
    clear_page(page);
    TRY(read_past_bad_blocks(segments_[number_of(id) / kSegmentPages]->file,
                             number_of(id) % kSegmentPages * kPageBytes, {page, kPageBytes}));
  }
  return {};
}

Result<> PageFiles::grow(std::uint64_t page_count, Growth growth) {
  if (page_count <= page_count_) return {};
  if (page_count > kMaxPageCount) return fail(ErrorCode::kDiskFull, "a node holds at most 32 TiB of pages");
  const std::lock_guard lock(grow_mutex_);
  while (page_count_ < page_count) {
    const std::uint64_t index = page_count_ / kSegmentPages;
    const bool sparse = growth != Growth::kAllocated;
    const std::uint64_t goal = std::min(
        growth == Growth::kSparse ? page_count : with_slack(page_count, TRY(disk_space(folder_)).total_bytes),
        (index + 1) * kSegmentPages);
    TRY(fault_point("pages.grow"));
    TRY(positions_->grow(goal));
    if (!segments_[index]) {
      File file = TRY(
          File::open(segment_path(folder_, index), {.create = true, .urgency = urgency_, .direct = true}));
      TRY(file.truncate(0));  // Whatever has this name is left over.
      TRY(file.sync());
      segments_[index] = std::make_unique<Segment>(std::move(file));
      folder_unsynced_ = true;
    }
    Segment& segment = *segments_[index];
    const std::uint64_t offset = page_count_ % kSegmentPages * kPageBytes;
    const std::uint64_t bytes = (goal - page_count_) * kPageBytes;
    TRY(sparse ? segment.file.truncate(offset + bytes) : segment.file.allocate(offset, bytes));
    segment.unsynced = true;
    note_growth({PageId{page_count_.load()}, goal - page_count_}, sparse);
    page_count_ = goal;
  }
  return {};
}

Result<> PageFiles::shrink(std::uint64_t page_count) {
  if (page_count >= page_count_) return {};
  page_count_ = page_count;
  TRY(positions_->shrink(page_count));
  for (std::uint64_t index = segments_.size(); index-- > page_count / kSegmentPages;) {
    if (!segments_[index]) continue;
    TRY(segments_[index]->file.truncate((page_count - std::min(page_count, index * kSegmentPages)) *
                                        kPageBytes));
    TRY(segments_[index]->file.sync());
  }
  return {};
}

Result<std::uint64_t> PageFiles::sync() {
  const std::lock_guard lock(sync_mutex_);
  const std::uint64_t count = page_count();
  for (std::uint64_t index = 0; index * kSegmentPages < count; ++index) {
    if (segments_[index]->unsynced.exchange(false)) TRY(segments_[index]->file.sync());
  }
  TRY(positions_->sync());
  forget_kept_promises();
  if (folder_unsynced_.exchange(false)) TRY(sync_directory(folder_));
  return count;
}

}  // namespace tideline
