// Who owns which page.
//
// Pages come in extents, and extents in groups. A group's first page is its map: for each extent,
// an owner and a bit for each page in use. An extent with no bit set is free. The maps are the
// truth. Memory only says what may be handed out, and is rebuilt from them, a map at a time.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <unordered_map>

#include "pages/pages.h"
#include "runtime/latch.h"
#include "runtime/sync.h"
#include "tree/page_kind.h"

namespace tideline {

// A tree's serial number, or another that no tree has.
using Owner = std::uint32_t;

// Only a primary has one. Thread-safe. Maps come last in the latch order.
class Space {
 public:
  // The first extent of each group is never handed out. That of group 0 holds well-known pages.
  static constexpr std::uint32_t kExtentPages = 32;
  static constexpr std::uint32_t kGroupExtents = 1000;

  // A page that nobody else will be given, but that is still free in the log.
  class Claim {
   public:
    Claim(Space& space, Owner owner, PageNumber number, PagePin page, PagePin map);
    Claim(Claim&& other) noexcept;
    Claim& operator=(Claim&&) = delete;
    ~Claim();

    [[nodiscard]] PageNumber number() const { return number_; }
    // Its first edit must be Change::clear().
    [[nodiscard]] const PagePin& page() const { return page_; }
    [[nodiscard]] const PagePin& map() const { return map_; }
    // Marks the page as used. The same Change must make it reachable, or a crash would leak it.
    void record(Change& change, const WriteLatch& map);
    [[nodiscard]] PagePin take_page() { return std::move(page_); }

   private:
    Space* space_;  // Null once recorded.
    Owner owner_;
    PageNumber number_;
    PagePin page_;
    PagePin map_;
  };

  [[nodiscard]] static Result<> format(PageCache& cache);
  [[nodiscard]] static Result<std::unique_ptr<Space>> open(PageCache& cache);
  static constexpr PageId map_of(PageNumber page) {
    return page_id(page - page % (kGroupExtents * kExtentPages));
  }

  // Large values get extents of their own, so that their places make few and large holes.
  enum class Use : bool { kOther, kValue };
  // These three work on any node. Each reads the maps.
  [[nodiscard]] static Result<FreePages> free_pages(PageSource& source, std::uint64_t page_count);
  [[nodiscard]] static Result<std::map<Owner, std::uint64_t>> pages_by_owner(PageCache& cache);
  [[nodiscard]] static Result<bool> owns(PageCache& cache, Owner owner, PageNumber page);

  // Gives a free page of the owner's for that use, or else one in the lowest free extent. Hold no latch.
  [[nodiscard]] Result<Claim> reserve(Owner owner, Use use = Use::kOther);
  // Values fill the gaps in one sweep after another, and take new extents while the gaps are few. So those
  // with near numbers are neighbours in the log, and a copy of the pages reads them together. Values that are
  // written in place need more gaps, to lie side by side. open() chooses. See journal/values-in-order.md.
  void place_values_in_runs(bool in_runs) { pages_for_gap_ = in_runs ? 5 : 32; }
  // Does nothing if release_all() has already taken the page from this owner.
  void release(Change& change, const WriteLatch& map, Owner owner, PageNumber page);
  // Reads every map, and none of the pages. The owner must have no Claim. May be repeated.
  [[nodiscard]] Result<> release_all(Owner owner);

  // Free extents that may still take disk space.
  [[nodiscard]] std::size_t spare_extents();
  [[nodiscard]] std::size_t extents() const { return extents_.load(); }
  // Gives the disk space of the highest of them back, on every node. Says which pages still had any.
  [[nodiscard]] Result<std::vector<PageId>> vacate_spare_extent();
  // The same for the free pages in one extent that is in use, each in turn. Empty once it has been through
  // all, until another page is released. Not together with release_all().
  [[nodiscard]] Result<std::optional<std::vector<PageId>>> vacate_gaps();

  // Learns what is free in one more of the maps that existed at open(). False when none was left.
  [[nodiscard]] Result<bool> survey();
  // Reads every map.
  [[nodiscard]] Result<std::uint64_t> used_pages();
  [[nodiscard]] PageCache& cache() const { return cache_; }

 private:
  using Extent = std::uint32_t;
  using PageMask = std::uint32_t;

  struct Holding {
    std::map<Extent, PageMask> free;  // Never an empty mask, nor a whole extent but for a moment.
    std::uint64_t free_pages = 0;
    std::uint64_t extents = 0;
    Extent swept_to = 0;
  };

  Space(PageCache& cache, Extent extents);
  Result<PageNumber> choose(Owner owner, Use use, bool anywhere);
  std::optional<PageNumber> take_known(Owner owner, Use use, bool anywhere);
  std::optional<Extent> add_extent(Owner owner, Use use, bool anywhere);
  void set_use(Extent extent, Use use);
  Holding& holding_of(Owner owner, Use use) { return holdings_[owner][use == Use::kValue ? 1 : 0]; }
  [[nodiscard]] Use use_of(Extent extent) const {
    return Use{extent < for_values_.size() && for_values_[extent]};
  }
  Result<> grow();
  Result<std::vector<PageId>> vacate(Extent extent, PageMask pages);
  void offer(Owner owner, Extent extent, PageMask free);
  void give_back(Owner owner, PageNumber page);
  [[nodiscard]] bool surveyed(Extent extent) const;

  PageCache& cache_;
  const Extent extents_at_open_;
  std::uint64_t pages_for_gap_ = 0;
  Mutex grow_mutex_;  // Held across pins, so never taken under a latch.
  std::atomic<Extent> extents_;

  Latch memory_;  // Guards the rest. Taken under a map's latch, never the other way round.
  std::uint32_t surveyed_groups_ = 0;
  std::set<Extent> free_extents_;
  std::set<Extent> vacant_extents_;  // Free too, but taken last.
  std::vector<std::pair<Owner, Extent>> gaps_to_vacate_;
  bool has_new_gaps_ = true;
  std::vector<bool> for_values_;                                // By extent.
  std::unordered_map<Owner, std::array<Holding, 2>> holdings_;  // By use.
};

}  // namespace tideline
