#include "repo/backup/backup_pages.h"

#include <algorithm>
#include <ranges>

#include "repo/archive/archive_stretches.h"
#include "runtime/fault.h"
#include "runtime/task_local.h"

namespace tideline::repo {

Result<> BackupPages::add(const std::string& id) {
  const BackupFolder folder(repository_, id, stop_);
  const Outcome manifest = TRY(folder.manifest());
  if (!links_.empty() && manifest.plan.slice_pages != slice_pages_) {
    return fail(ErrorCode::kCorrupt, "{} does not fit the backup that it builds on", folder.path());
  }
  slice_pages_ = manifest.plan.slice_pages;
  page_count_ = std::max(page_count_, manifest.plan.page_count);
  links_.push_back({folder, TRY(folder.listed_pieces(manifest))});
  return {};
}

BulkReplay::Base BackupPages::base(Lsn position) const {
  return {page_count_, slice_pages_, position, std::bind_front(&BackupPages::read, this)};
}

Result<> BackupPages::read(PageRange range, const Take& take) const {
  const std::uint64_t first = number_of(range.first) / slice_pages_;
  for (std::uint64_t slice = first; slice < first + range.count / slice_pages_; ++slice)
    TRY(read_slice(slice, take));
  return {};
}

Result<> BackupPages::read_slice(std::uint64_t slice, const Take& take) const {
  if (slice * slice_pages_ >= page_count_) return {};
  std::vector<bool> taken(std::min(slice_pages_, page_count_ - slice * slice_pages_));
  auto& [contents, scratch] = task_local<ObjectBuffers>();
  for (const auto& [folder, pieces] : std::views::reverse(links_)) {
    const auto piece = std::ranges::lower_bound(pieces, slice, {}, &Piece::slice);
    if (piece == pieces.end() || piece->slice != slice) continue;
    TRY(fault_point("restore.piece"));
    const std::string key = folder.key(*piece);
    TRY(repository_.get(key, contents, scratch, stop_));
    if (!unpack(contents, *piece, taken, take))
      return fail(ErrorCode::kCorrupt, "{} is damaged: it holds a bad page", key);
    if (std::ranges::count(taken, false) == 0) break;
  }
  return {};
}

bool BackupPages::unpack(const Blob& contents, const Piece& piece, std::vector<bool>& taken,
                         const Take& take) const {
  const std::size_t count = contents.size() / Piece::kBytesPerPage;
  Decoder places(contents.view().substr(count * kPageBytes));
  for (std::size_t i = 0; i < count; ++i) {
    const auto place = places.get<Piece::PagePlace>();
    if (place >= taken.size()) return false;
    if (taken[place]) continue;
    const PageBuffer page{PageId{piece.slice * slice_pages_ + place}, contents.data() + i * kPageBytes};
    if (!page_is_intact(page.id, page.page) || page_position(page.page) > piece.mark) return false;
    taken[place] = true;
    take(page);
  }
  return places.finished();
}

}  // namespace tideline::repo
