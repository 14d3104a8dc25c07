#include "repo/backup/backup_pages.h"

#include <algorithm>
#include <ranges>

#include "repo/backup/piece_order.h"
#include "runtime/fault.h"
#include "runtime/task_local.h"

namespace tideline::repo {
namespace {

bool is_sound(const PageBuffer& page, const Piece& piece) {
  return page_is_intact(page.id, page.page) && page_position(page.page) <= piece.mark;
}

}  // namespace

const Piece* BackupPages::Link::piece_of(std::uint64_t slice) const {
  const auto piece = std::ranges::lower_bound(pieces, slice, {}, &Piece::slice);
  return piece == pieces.end() || piece->slice != slice ? nullptr : &*piece;
}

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
  for (const Link& link : std::views::reverse(links_)) {
    const Piece* piece = link.piece_of(slice);
    if (piece == nullptr) continue;
    TRY(fault_point("restore.piece"));
    const std::string key = link.folder.key(*piece);
    TRY(repository_.get(key, contents, scratch, stop_));
    if (!unpack(contents, *piece, taken, take))
      return fail(ErrorCode::kCorrupt, "{} is damaged: it holds a bad page", key);
    if (std::ranges::count(taken, false) == 0) break;
  }
  return {};
}

Result<> BackupPages::read_some(std::vector<PageId> pages, const Choice& choice, FetchCache& cache,
                                const std::stop_token& stop) const {
  for (const Link& link : std::views::reverse(links_)) {
    const Piece* piece = pages.empty() ? nullptr : link.piece_of(number_of(pages.front()) / slice_pages_);
    if (piece == nullptr) continue;
    TRY(fault_point("restore.piece"));
    const std::string key = link.folder.key(*piece);
    const auto fetch = [&]() -> Result<OpenPiece> {
      return OpenPiece::of(TRY(StoredObject::open(repository_, key, stop)), slice_pages_);
    };
    const auto open = TRY(cache.get<OpenPiece>(key, fetch, stop));
    const auto slot_of = [&](PageId id) { return open->slots[number_of(id) % slice_pages_]; };
    std::vector<PageId> here;
    std::erase_if(pages, [&](PageId id) {
      if (slot_of(id) == OpenPiece::kLacking) return false;
      if (slot_of(id) < open->first_value || !choice.skips_value(id)) here.push_back(id);
      return true;
    });
    std::ranges::sort(here, {}, slot_of);
    std::vector<ByteRange> ranges;
    ranges.reserve(here.size());
    for (const PageId id : here) ranges.push_back({slot_of(id) * kPageBytes, kPageBytes});
    const auto take = [&](std::size_t index, ByteView stored) {
      const PageBuffer page{here[index], choice.place_of(here[index])};
      store_raw(page.page, stored);
      return is_sound(page, *piece) ? Result<>() : open->object.damaged("it holds a bad page");
    };
    TRY(open->object.read(ranges, StoredObject::kRequestWorthBytes, take, stop));
  }
  for (const PageId id : pages) clear_page(choice.place_of(id));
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
    if (!is_sound(page, piece)) return false;
    taken[place] = true;
    take(page);
  }
  return places.finished();
}

}  // namespace tideline::repo
