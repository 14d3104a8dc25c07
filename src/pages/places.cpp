// How PageFiles, of pages/files.h, takes and gives back the disk space of pages within its files.
#include <algorithm>

#include "pages/files.h"
#include "runtime/fault.h"
#include "runtime/holes.h"

namespace tideline {
namespace {

// Taking space holds up the file's other users, so it is rare. Logged pages are reused for others an extent
// at a time.
constexpr std::uint64_t kRefillPages = 512;
constexpr std::uint64_t kLoggedRefillPages = 32;

}  // namespace

bool PageFiles::set_spare(PageId page, bool spare) {
  Segment& segment = segment_of(page);
  std::atomic<std::uint64_t>& word = segment.spare[number_of(page) % kSegmentPages / 64];
  const std::uint64_t bit = std::uint64_t{1} << number_of(page) % 64;
  const std::uint64_t before = spare ? word.fetch_or(bit) : word.fetch_and(~bit);
  return (before & bit) != 0;
}

// By the word, since a restore adds terabytes at once.
void PageFiles::note_growth(PageRange added, bool sparse) {
  for (std::uint64_t page = number_of(added.first), end = page + added.count; page < end;) {
    if (page % 64 != 0 || page + 64 > end) {
      set_spare(PageId{page++}, !sparse);
      continue;
    }
    segment_of(added.first).spare[page % kSegmentPages / 64] = sparse ? 0 : ~std::uint64_t{0};
    page += 64;
  }
  refilled_.erase(number_of(added.first) / kRefillPages);
}

Result<bool> PageFiles::punch(PageRange range) {
  Segment& segment = segment_of(range.first);
  const auto punched =
      punch_hole(segment.file, number_of(range.first) % kSegmentPages * kPageBytes, range.count * kPageBytes);
  segment.unsynced = true;
  for (std::uint64_t i = 0; i < range.count; ++i) set_spare(range.first + i, false);
  return punched;
}

Result<bool> PageFiles::store_as_hole(std::span<const PageBuffer> run) {
  if (!TRY(punch({run.front().id, run.size()}))) return false;
  for (const auto [id, page] : run) {
    const Lsn position = page_position(page);
    TRY(position == Lsn() ? positions_->record_written(id, position) : positions_->record_hole(id, position));
  }
  const std::lock_guard lock(grow_mutex_);
  for (const PageBuffer& page : run) refilled_.erase(number_of(page.id) / kRefillPages);
  return true;
}

Result<> PageFiles::refill(PageId page, std::uint64_t stretch_pages) {
  const PageId first{number_of(page) / stretch_pages * stretch_pages};
  std::vector<PageVersion> versions(std::min(stretch_pages, page_count_ - number_of(first)));
  TRY(positions_->read(first, versions));
  TRY(take_places({first, versions.size()}));
  for (std::size_t i = 0; i < versions.size(); ++i) {
    if (versions[i].logged || versions[i].hole || versions[i].position == Lsn()) set_spare(first + i, true);
  }
  return {};
}

Result<> PageFiles::take_places(PageRange range) const {
  return segment_of(range.first)
      .file.allocate(number_of(range.first) % kSegmentPages * kPageBytes, range.count * kPageBytes);
}

// No version tells whether a blank page has a place. That is known only of those that this run has added.
bool PageFiles::may_lack_place(PageId page, const PageVersion& version) const {
  return version.hole || version.logged || number_of(page) >= page_count_ ||
         (version.position == Lsn() && (number_of(page) < page_count_at_open_ ||
                                        !segment_of(page).is_spare(number_of(page) % kSegmentPages))) ||
         (lacks_pages_ && absent_->is_absent(page, version));
}

Result<> PageFiles::take_room(PageId page) {
  TRY(grow(number_of(page) + 1));
  const PageVersion version = TRY(version_of(page));
  if (!may_lack_place(page, version)) return {};
  const std::lock_guard lock(grow_mutex_);
  if (version.logged) {
    if (!set_spare(page, false)) TRY(refill(page, kLoggedRefillPages));
    promised_[page] = version.position;
  } else if (version.position == Lsn() && number_of(page) >= page_count_at_open_ && !lacks_pages_) {
    TRY(refill(page, kLoggedRefillPages));  // Its neighbours are likely to be logged.
  } else if (!refilled_.contains(number_of(page) / kRefillPages)) {
    TRY(refill(page, kRefillPages));
    refilled_.insert(number_of(page) / kRefillPages);
  }
  return {};
}

Result<> PageFiles::expect_logged(PageId page) {
  TRY(grow(number_of(page) + 1, Growth::kSparseWithSlack));
  const PageVersion version = TRY(version_of(page));
  // An earlier run may have left a blank page without a place, and take_room() trusts this bit.
  if (!version.hole && !version.logged && version.position != Lsn()) set_spare(page, true);
  return {};
}

bool PageFiles::promise_places(std::span<const PageBuffer> pages) {
  bool any_logged = false;
  for (const PageBuffer& page : pages) {
    const PageVersion version = version_of(page.id).value_or(PageVersion());  // Lost versions take no change.
    if (!version.logged) continue;
    any_logged = true;
    const std::lock_guard lock(grow_mutex_);
    promised_[page.id] = version.position;
  }
  return any_logged;
}

// An earlier run may have left such places, and only the file's size tells of them.
Result<bool> PageFiles::has_unknown_spare_places(PageRange file, std::uint64_t tolerated) {
  const Segment& segment = segment_of(file.first);
  const std::uint64_t occupied = std::min(file.count, tideline::occupied_bytes(segment.file) / kPageBytes);
  std::uint64_t known = 0;
  for (std::uint64_t at = 0; at < file.count;) {
    std::vector<PageVersion> versions(std::min(kRefillPages, file.count - at));
    TRY(positions_->read(file.first + at, versions));
    for (const PageVersion& version : versions)
      known += segment.is_spare(at++) || (!version.logged && !version.hole) ? 1 : 0;
  }
  return occupied > known + tolerated;
}

Result<std::vector<PageRange>> PageFiles::choose_spare_places(std::uint64_t file_index) {
  // A hole costs the same whatever its size, so small ones are left while they add up to little.
  constexpr std::uint64_t kWorthAHole = 128;
  constexpr std::uint64_t kToleratedOneIn = 16;
  const PageRange file{PageId{file_index * kSegmentPages},
                       std::min(kSegmentPages, page_count() - file_index * kSegmentPages)};
  Segment& segment = segment_of(file.first);
  if (!positions_->take_newly_logged(file.first, file.count)) return {};
  const std::vector<bool> logged = TRY(positions_->durably_logged(file.first, file.count));
  const std::uint64_t tolerated = std::ranges::count(logged, true) / kToleratedOneIn + kWorthAHole;
  const bool all = !std::exchange(segment.surveyed, true) && TRY(has_unknown_spare_places(file, tolerated));

  std::vector<std::pair<std::uint64_t, PageRange>> runs;  // With the pages that each would free.
  std::uint64_t left = 0;
  for (std::uint64_t first = 0, end = 0; first < file.count; first = end + 1) {
    std::uint64_t gain = 0;
    for (end = first; end < file.count && logged[end]; ++end) gain += all || segment.is_spare(end) ? 1 : 0;
    if (gain > 0) runs.emplace_back(gain, PageRange{file.first + first, end - first});
    left += gain;
  }
  std::ranges::stable_sort(runs, std::greater(), [](const auto& run) { return run.first; });
  std::vector<PageRange> chosen;
  for (const auto& [gain, range] : runs) {
    if (gain < kWorthAHole && left <= tolerated) break;
    chosen.push_back(range);
    left -= gain;
  }
  return chosen;
}

Result<> PageFiles::give_back_places(PageRange range) {
  TRY(fault_point("pages.give_back_places"));
  // Whoever writes one of these pages later waits for the mutex. Whoever began earlier holds a promise, or
  // has changed the version.
  const std::lock_guard lock(grow_mutex_);
  std::vector<bool> unneeded = TRY(positions_->durably_logged(range.first, range.count));
  for (auto at = promised_.lower_bound(range.first);
       at != promised_.end() && at->first < range.first + range.count; ++at)
    unneeded[number_of(at->first) - number_of(range.first)] = false;
  for (std::uint64_t first = 0, end = 0; first < range.count; first = end + 1) {
    for (end = first; end < range.count && unneeded[end];) ++end;
    if (end > first) TRY(punch({range.first + first, end - first}));
  }
  return {};
}

void PageFiles::forget_kept_promises() {
  const std::lock_guard lock(grow_mutex_);
  std::erase_if(promised_, [&](const auto& promise) {
    const PageVersion version = version_of(promise.first).value_or(PageVersion());
    return !version.logged || version.position != promise.second;
  });
}

}  // namespace tideline
