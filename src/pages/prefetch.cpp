// PageCache::prefetch(), of pages/pages.h.
#include <boost/container/small_vector.hpp>

#include "pages/edit.h"
#include "pages/parts.h"

namespace tideline {

void PageCache::prefetch(std::span<const PageId> pages) {
  FrameTable& table = parts_->table;
  table.warm(pages);
  boost::container::small_vector<PageId, 64> wanted;
  const std::size_t limit = prefetch_limit();
  for (const PageId id : pages) {
    if (wanted.size() >= limit || number_of(id) >= kMaxPageCount) break;
    if (const PagePin present = table.search(id); present && present.frame().loaded()) {
      present.frame().touch();
    } else if (const auto at = std::ranges::lower_bound(wanted, id); at == wanted.end() || *at != id) {
      wanted.insert(at, id);
    }
  }
  if (wanted.empty()) return;
  // Many sessions may be here at once, and must not pin the whole cache between them. To go on without the
  // pages would mean reading them one by one, and under locks.
  std::optional<Allowance::Loan> room;
  if (wanted.size() > 1) {  // One is no more than pin() would take.
    const Waiting waiting(Wait::kRead);
    // The allowance is a share of all frames, so a page counts for more while fewer are usable.
    room.emplace(parts_->prefetch_pins, wanted.size() * table.capacity() / table.usable());
  }
  boost::container::small_vector<PagePin, 64> absent;
  for (const PageId id : wanted) {
    auto pinned = table.find_or_add(id, room ? FrameTable::Need::kAhead : FrameTable::Need::kNow);
    if (!pinned) break;
    absent.push_back(*std::move(pinned));
  }
  (void)parts_->loader.load({absent.data(), absent.size()});  // pin() reports what went wrong.
}

}  // namespace tideline
