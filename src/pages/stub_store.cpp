#include "pages/stub_store.h"

#include <mutex>
#include <shared_mutex>

#include "base/cache_lines.h"
#include "pages/glance.h"

namespace tideline {
namespace {

// In a pass, so many pages leave their frames for each string. A scan of everything then ends no group's use.
constexpr std::size_t kTicksForAString = 8;
constexpr std::size_t kStampsForAFrame = 4;  // A group each, up to data of 128 times the cache.
constexpr std::size_t kGrowthBytes = 128;
constexpr std::size_t kOverheadBytes = 80;  // The allocator's, and unused slots of the table.

}  // namespace

StubStore::StubStore(std::size_t frames, std::size_t limit_bytes)
    : frames_(frames),
      stamps_(std::bit_ceil(std::max(frames * kStampsForAFrame, kPageBytes)), AlignedBuffer::Pages::kSmall),
      limit_(limit_bytes) {}

std::size_t StubStore::Group::memory() const {
  return bytes.empty() ? 0 : sizeof(Group) + kOverheadBytes + bytes.capacity();
}

std::size_t StubStore::Group::count() const {
  std::size_t count = 0;
  for (std::size_t slot = 0; slot < kGroupPages; ++slot) count += starts[slot] != starts[slot + 1] ? 1 : 0;
  return count;
}

std::size_t StubStore::get(PageId page, ByteSpan into) const {
  const Stripe& stripe = stripes_[stripe_of(group_of(page))];
  const std::shared_lock lock(stripe.latch);
  const auto found = stripe.groups.find(group_of(page));
  if (found == stripe.groups.end()) return 0;
  const Group& group = found->second;
  const std::size_t slot = GroupEdits::slot_of(page);
  const std::size_t size = group.starts[slot + 1] - group.starts[slot];
  CHECK(size <= into.size());
  std::copy_n(group.bytes.data() + group.starts[slot], size, into.data());
  return size;
}

void StubStore::warm(std::span<const PageId> pages) const {
  if (empty()) return;
  boost::container::small_vector<PageId, 32> wanted;
  for (const PageId page : pages) {
    if (wants(page)) wanted.push_back(page);
  }
  const auto stripe_for = [this](PageId page) -> const Stripe& {
    return stripes_[stripe_of(group_of(page))];
  };
  const auto latch_for = [&](PageId page) -> Latch& { return stripe_for(page).latch; };
  glance_at({wanted.data(), wanted.size()}, latch_for, [&](std::span<const PageId> latched) {
    boost::container::static_vector<std::pair<const Group*, std::size_t>, kGlancedAtOnce> places;
    for (const PageId page : latched) {
      const auto& groups = stripe_for(page).groups;
      const auto found = groups.find(group_of(page));
      if (found == groups.end()) continue;
      warm_lines({reinterpret_cast<const char*>(&found->second), sizeof(Group)});
      places.emplace_back(&found->second, GroupEdits::slot_of(page));
    }
    for (const auto& [group, slot] : places) {
      const std::size_t start = group->starts[slot];
      warm_lines(view_of(group->bytes).substr(start, group->starts[slot + 1] - start));
    }
  });
}

void StubStore::put(PageId page, ByteView string) {
  const std::size_t index = stripe_of(group_of(page));
  Stripe& stripe = stripes_[index];
  const std::lock_guard lock(stripe.latch);
  auto found = stripe.groups.find(group_of(page));
  if (found == stripe.groups.end()) {
    if (string.empty() || index >= open_.load()) return;
    found = stripe.groups.try_emplace(group_of(page)).first;
  }
  Group& group = found->second;
  const std::size_t slot = GroupEdits::slot_of(page);
  const std::size_t start = group.starts[slot];
  const std::size_t had = group.starts[slot + 1] - start;
  if (string.size() != had) {
    const std::size_t memory_before = group.memory();
    const std::size_t size = group.bytes.size() - had + string.size();
    const auto at = group.bytes.begin() + static_cast<std::ptrdiff_t>(start);
    group.bytes.erase(at, at + static_cast<std::ptrdiff_t>(had));
    if (group.bytes.capacity() > size + 4 * kGrowthBytes) group.bytes.shrink_to_fit();
    if (group.bytes.capacity() < size) group.bytes.reserve((size / kGrowthBytes + 1) * kGrowthBytes);
    group.bytes.insert(group.bytes.begin() + static_cast<std::ptrdiff_t>(start), string.size(), 0);
    for (std::uint16_t& later : std::span(group.starts).subspan(slot + 1)) later += string.size() - had;
    if (group.memory() != memory_before) memory_ += group.memory() - memory_before;
    if (had == 0) ++count_;
    if (string.empty()) --count_;
  }
  store_raw(group.bytes.data() + start, string);
  if (group.bytes.empty()) stripe.groups.erase(found);
}

void StubStore::drop_unwanted(std::size_t stripe) {
  const std::lock_guard lock(stripes_[stripe].latch);
  auto& groups = stripes_[stripe].groups;
  boost::unordered::erase_if(groups, [&](const auto& entry) {
    if (stripe < open_.load() && is_wanted(entry.first)) return false;
    memory_ -= entry.second.memory();
    count_ -= entry.second.count();
    return true;
  });
  if (groups.empty()) groups.rehash(0);
}

void StubStore::turn_clock() {
  if (empty() && open_.load(std::memory_order_relaxed) == kStripes) return;
  const std::size_t limit = limit_.load(std::memory_order_relaxed);
  const std::size_t step = kTicksForAString * std::max(count(), frames_) / kStripes;
  if (ticks_.fetch_add(1, std::memory_order_relaxed) < step && memory() <= limit) return;
  const std::unique_lock lock(clock_latch_, std::try_to_lock);
  if (!lock) return;
  while (memory() > limit && open_ > 0) drop_unwanted(--open_);
  if (ticks_ <= step) return;
  ticks_ = 0;
  drop_unwanted(hand_);
  hand_ = (hand_ + 1) % kStripes;
  if (hand_ == 0) pass_ = pass_after(pass_);
  // A stripe fills slowly, so to open many at once would only have them closed again.
  constexpr std::size_t kStepsToOpenOne = 8;
  const bool has_room = memory() + memory() / std::max<std::size_t>(open_, 1) < limit - limit / 16;
  if (open_ < kStripes && has_room && (hand_ % kStepsToOpenOne == 0 || memory() < limit / 2)) ++open_;
}

}  // namespace tideline
