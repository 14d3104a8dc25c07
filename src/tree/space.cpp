#include "tree/space.h"

#include <bit>
#include <limits>

#include "base/memory.h"
#include "pages/vacant.h"
#include "runtime/fault.h"
#include "tree/space_map.h"

namespace tideline {
namespace {

using namespace space_map;

static_assert(sizeof(MapHeader) + Space::kGroupExtents * sizeof(MapEntry) <= kPageBodyBytes);
static_assert(Space::kExtentPages == std::numeric_limits<std::uint32_t>::digits);

constexpr std::uint32_t kWholeExtent = ~0U;
constexpr std::uint32_t kMaxExtents = std::numeric_limits<PageNumber>::max() / Space::kExtentPages - 1;

constexpr std::uint32_t extent_of(PageNumber page) { return page / Space::kExtentPages; }
constexpr std::uint32_t bit_of(PageNumber page) { return 1U << (page % Space::kExtentPages); }
constexpr PageNumber first_page(std::uint32_t extent) { return extent * Space::kExtentPages; }

Result<> start_map(PageCache& cache, std::uint32_t extent, const MapHeader& header) {
  return start_page(cache, page_id(first_page(extent)), bytes_of(header));
}

}  // namespace

Space::Claim::Claim(Space& space, Owner owner, PageNumber number, PagePin page, PagePin map)
    : space_(&space), owner_(owner), number_(number), page_(std::move(page)), map_(std::move(map)) {}

Space::Claim::Claim(Claim&& other) noexcept
    : space_(std::exchange(other.space_, nullptr)),
      owner_(other.owner_),
      number_(other.number_),
      page_(std::move(other.page_)),
      map_(std::move(other.map_)) {}

Space::Claim::~Claim() {
  if (space_ != nullptr) space_->give_back(owner_, number_);
}

void Space::Claim::record(Change& change, const WriteLatch& map) {
  const MapEntry entry = entry_of(map.body(), extent_of(number_));
  CHECK(entry.used == 0 || (entry.owner == owner_ && (entry.used & bit_of(number_)) == 0));
  change.set(map, entry_offset(extent_of(number_)), MapEntry{owner_, entry.used | bit_of(number_)});
  space_ = nullptr;
}

Result<> Space::format(PageCache& cache) { return start_map(cache, 0, {.extents = 1}); }

Result<std::unique_ptr<Space>> Space::open(PageCache& cache) {
  const PagePin pin = TRY(cache.pin_written(map_of(0)));
  const auto header = load<MapHeader>(ReadLatch(pin).body());
  if (header.kind != PageKind::kSpaceMap) return fail(ErrorCode::kCorrupt, "page 0 is not a space map");
  std::unique_ptr<Space> space(new Space(cache, header.extents));
  space->place_values_in_runs(!cache.logs_values());
  return space;
}

Result<FreePages> Space::free_pages(PageSource& source, std::uint64_t page_count) {
  constexpr std::size_t kMapsAtOnce = 128;
  FreePages free{std::vector<bool>(page_count)};
  const AlignedBuffer buffer(kMapsAtOnce * kPageBytes);
  for (std::uint64_t next = 0; next < page_count;) {
    std::vector<PageId> maps;
    for (; next < page_count && maps.size() < kMapsAtOnce; next += first_page(kGroupExtents))
      maps.push_back(PageId{next});
    free.position = std::max(free.position, TRY(source.read(maps, buffer.span())));
    for (std::size_t index = 0; index < maps.size(); ++index) {
      const char* map = page_body(buffer.data() + index * kPageBytes);
      if (kind_of(map) != PageKind::kSpaceMap) continue;
      const std::uint64_t end = std::min(page_count, number_of(maps[index]) + first_page(kGroupExtents));
      for (std::uint64_t page = number_of(maps[index]) + kExtentPages; page < end; ++page) {
        free.by_number[page] = (entry_of(map, extent_of(page)).used & bit_of(page)) == 0;
      }
    }
  }
  return free;
}

Result<std::map<Owner, std::uint64_t>> Space::pages_by_owner(PageCache& cache) {
  std::map<Owner, std::uint64_t> pages;
  for (Extent first = 0, extents = 1; first < extents; first += kGroupExtents) {
    const PagePin pin = TRY(cache.pin_written(page_id(first_page(first))));
    const ReadLatch map(pin);
    if (kind_of(map.body()) != PageKind::kSpaceMap) continue;
    if (first == 0) extents = load<MapHeader>(map.body()).extents;
    for (Extent extent = first; extent < first + kGroupExtents; ++extent) {
      if (const MapEntry entry = entry_of(map.body(), extent); entry.used != 0)
        pages[entry.owner] += std::popcount(entry.used);
    }
  }
  return pages;
}

Result<bool> Space::owns(PageCache& cache, Owner owner, PageNumber page) {
  if (page < kExtentPages) return true;
  const PagePin pin = TRY(cache.pin_written(map_of(page)));
  const MapEntry entry = entry_of(ReadLatch(pin).body(), extent_of(page));
  return entry.owner == owner && (entry.used & bit_of(page)) != 0;
}

Space::Space(PageCache& cache, Extent extents)
    : cache_(cache), extents_at_open_(extents), extents_(extents) {}

Result<Space::Claim> Space::reserve(Owner owner, Use use) {
  for (bool anywhere = false;; anywhere = true) {
    auto claim = [&]() -> Result<Claim> {
      const PageNumber number = TRY(choose(owner, use, anywhere));
      const PageId id = page_id(number);
      auto map = cache_.pin_written(map_of(number));
      auto page = !map                 ? fail(map.error())
                  : use == Use::kValue ? cache_.pin_new_value(id)
                                       : cache_.pin_new(id);
      if (page) return Claim(*this, owner, number, std::move(*page), std::move(*map));
      give_back(owner, number);
      return fail(page.error());
    }();
    if (claim || claim.error().code != ErrorCode::kDiskFull || anywhere) return claim;
  }
}

Result<PageNumber> Space::choose(Owner owner, Use use, bool anywhere) {
  for (bool looked = false;; looked = true) {
    if (const auto page = take_known(owner, use, anywhere)) return *page;
    const std::lock_guard growing(grow_mutex_);
    if (const auto page = take_known(owner, use, anywhere)) return *page;
    // One map a call, so that no writer waits for a survey of the whole database.
    if (!looked && TRY(survey())) continue;
    TRY(grow());
  }
}

void Space::set_use(Extent extent, Use use) {
  if (extent >= for_values_.size()) for_values_.resize(extent + 1);
  for_values_[extent] = use == Use::kValue;
}

// An extent changes its use where the gaps of the other use would otherwise go to waste.
std::optional<Space::Extent> Space::add_extent(Owner owner, Use use, bool anywhere) {
  Holding& other = holding_of(owner, use == Use::kValue ? Use::kOther : Use::kValue);
  std::set<Extent>& unowned = free_extents_.empty() ? vacant_extents_ : free_extents_;
  const bool wasted = other.free_pages > kExtentPages && 3 * other.free_pages >= other.extents * kExtentPages;
  std::pair<Extent, PageMask> added;
  if (!other.free.empty() && (anywhere || wasted)) {
    added = *other.free.rbegin();
    other.free.erase(added.first);
    other.free_pages -= std::popcount(added.second);
    --other.extents;
  } else if (!unowned.empty()) {
    added = {unowned.extract(unowned.begin()).value(), kWholeExtent};
  } else {
    return std::nullopt;
  }
  set_use(added.first, use);
  Holding& holding = holding_of(owner, use);
  holding.free.insert(added);
  holding.free_pages += std::popcount(added.second);
  ++holding.extents;
  return added.first;
}

std::optional<PageNumber> Space::take_known(Owner owner, Use use, bool anywhere) {
  const std::lock_guard lock(memory_);
  Holding& holding = holding_of(owner, use);
  auto chosen = holding.free.begin();
  if (use == Use::kValue && !anywhere) {
    const auto next = holding.free.lower_bound(holding.swept_to);
    const bool goes_on = next != holding.free.end() && next->first == holding.swept_to;
    const bool few_gaps = pages_for_gap_ * holding.free_pages < holding.extents * kExtentPages;
    chosen = !goes_on && few_gaps ? holding.free.end() : next != holding.free.end() ? next : chosen;
  }
  if (chosen == holding.free.end()) {
    const std::optional<Extent> added = add_extent(owner, use, anywhere);
    if (!added) return std::nullopt;
    chosen = holding.free.find(*added);
  }
  auto& [extent, free] = *chosen;
  holding.swept_to = extent;
  const PageNumber page = first_page(extent) + std::countr_zero(free);
  free &= ~bit_of(page);
  --holding.free_pages;
  if (free == 0) holding.free.erase(chosen);
  return page;
}

Result<> Space::grow() {
  Extent extent = extents_.load();
  if (extent >= kMaxExtents)
    return fail(ErrorCode::kDiskFull, "the database has reached its limit of 32 TiB");
  if (extent % kGroupExtents == 0) TRY(start_map(cache_, extent++, {}));
  TRY(fault_point("space.grow"));

  const PagePin pin = TRY(cache_.pin_written(map_of(0)));
  const WriteLatch map(pin);
  Change change(cache_);
  change.set(map, 0, MapHeader{.extents = extent + 1});
  change.commit();
  extents_.store(extent + 1);
  const std::lock_guard lock(memory_);
  free_extents_.insert(extent);
  return {};
}

void Space::offer(Owner owner, Extent extent, PageMask free) {
  Holding& holding = holding_of(owner, use_of(extent));
  PageMask& mask = holding.free[extent];
  holding.free_pages += std::popcount(free & ~mask);
  if ((mask |= free) != kWholeExtent) return;
  holding.free.erase(extent);
  holding.free_pages -= kExtentPages;
  --holding.extents;
  free_extents_.insert(extent);
}

void Space::give_back(Owner owner, PageNumber page) {
  const std::lock_guard lock(memory_);
  offer(owner, extent_of(page), bit_of(page));
}

bool Space::surveyed(Extent extent) const {
  return extent >= extents_at_open_ || extent / kGroupExtents < surveyed_groups_;
}

void Space::release(Change& change, const WriteLatch& map, Owner owner, PageNumber page) {
  const Extent extent = extent_of(page);
  const MapEntry entry = entry_of(map.body(), extent);
  if (entry.owner != owner || (entry.used & bit_of(page)) == 0) return;
  change.set(map, entry_offset(extent), MapEntry{owner, entry.used & ~bit_of(page)});
  // Whoever takes it next needs this map's latch, and so logs later.
  const std::lock_guard lock(memory_);
  if (surveyed(extent)) offer(owner, extent, bit_of(page));
  has_new_gaps_ = true;
}

Result<> Space::release_all(Owner owner) {
  for (Extent first = 0; first < extents_.load(); first += kGroupExtents) {
    const PagePin pin = TRY(cache_.pin_written(page_id(first_page(first))));
    const WriteLatch map(pin);
    Change change(cache_);
    bool changed = false;
    for (Extent extent = first; extent < first + kGroupExtents; ++extent) {
      const MapEntry entry = entry_of(map.body(), extent);
      if (entry.owner != owner || entry.used == 0) continue;
      changed = true;
      change.set(map, entry_offset(extent), MapEntry{});
      const std::lock_guard lock(memory_);
      if (surveyed(extent)) offer(owner, extent, kWholeExtent);
    }
    if (changed) change.commit();
  }
  const std::lock_guard lock(memory_);
  holdings_.erase(owner);
  return {};
}

std::size_t Space::spare_extents() {
  const std::lock_guard lock(memory_);
  return free_extents_.size();
}

// The caller has taken the pages out of what may be handed out.
Result<std::vector<PageId>> Space::vacate(Extent extent, PageMask pages) {
  {
    // Whoever released them holds this latch until that is logged.
    const PagePin map = TRY(cache_.pin_written(map_of(first_page(extent))));
    CHECK((entry_of(ReadLatch(map).body(), extent).used & pages) == 0);
  }
  std::vector<PageId> vacated;
  for (; pages != 0; pages &= pages - 1) {
    const PageId page = page_id(first_page(extent) + std::countr_zero(pages));
    if (TRY(vacate_page(cache_, page))) vacated.push_back(page);
  }
  return vacated;
}

Result<std::vector<PageId>> Space::vacate_spare_extent() {
  std::unique_lock lock(memory_);
  if (free_extents_.empty()) return {};
  const Extent extent = free_extents_.extract(std::prev(free_extents_.end())).value();
  lock.unlock();
  auto vacated = vacate(extent, kWholeExtent);
  lock.lock();
  (vacated ? vacant_extents_ : free_extents_).insert(extent);
  return vacated;
}

Result<std::optional<std::vector<PageId>>> Space::vacate_gaps() {
  std::unique_lock lock(memory_);
  if (gaps_to_vacate_.empty() && std::exchange(has_new_gaps_, false)) {
    for (const auto& [owner, by_use] : holdings_) {
      for (const Holding& holding : by_use) {
        for (const auto& [extent, free] : holding.free) gaps_to_vacate_.emplace_back(owner, extent);
      }
    }
  }
  if (gaps_to_vacate_.empty()) return std::nullopt;
  const auto [owner, extent] = gaps_to_vacate_.back();
  gaps_to_vacate_.pop_back();
  Holding* const holding = holdings_.contains(owner) ? &holding_of(owner, use_of(extent)) : nullptr;
  if (holding == nullptr || !holding->free.contains(extent)) return std::vector<PageId>();
  const PageMask pages = holding->free.extract(extent).mapped();
  holding->free_pages -= std::popcount(pages);
  lock.unlock();
  auto vacated = vacate(extent, pages);
  lock.lock();
  offer(owner, extent, pages);
  return TRY(std::move(vacated));
}

Result<bool> Space::survey() {
  std::unique_lock lock(memory_);
  const std::uint32_t group = surveyed_groups_;
  lock.unlock();
  const Extent first = group * kGroupExtents;
  if (first >= extents_at_open_) return false;

  const std::vector<bool> logged =
      TRY(cache_.logged_among({page_id(first_page(first)), first_page(kGroupExtents)}));
  const PagePin pin = TRY(cache_.pin_written(page_id(first_page(first))));
  const ReadLatch map(pin);
  lock.lock();
  if (surveyed_groups_ != group) return true;
  for (Extent extent = first + 1; extent < std::min(first + kGroupExtents, extents_at_open_); ++extent) {
    const MapEntry entry = entry_of(map.body(), extent);
    if (entry.used == 0) {
      free_extents_.insert(extent);
      continue;
    }
    const auto pages = logged.begin() + first_page(extent - first);
    set_use(extent, Use{std::find(pages, pages + kExtentPages, true) != pages + kExtentPages});
    ++holding_of(entry.owner, use_of(extent)).extents;
    if (entry.used != kWholeExtent) offer(entry.owner, extent, ~entry.used);
  }
  ++surveyed_groups_;
  has_new_gaps_ = true;
  return true;
}

Result<std::uint64_t> Space::used_pages() {
  std::uint64_t used = 0;
  for (Extent first = 0; first < extents_.load(); first += kGroupExtents) {
    const PagePin pin = TRY(cache_.pin_written(page_id(first_page(first))));
    const ReadLatch map(pin);
    for (Extent extent = first; extent < first + kGroupExtents; ++extent) {
      used += std::popcount(entry_of(map.body(), extent).used);
    }
  }
  return used;
}

}  // namespace tideline
