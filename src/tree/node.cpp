#include "tree/node.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <numeric>

#include "base/cache_lines.h"

namespace tideline {
namespace {

constexpr std::size_t kMaxSlackBytes = 16;

// The first eight bytes, padded with zeros, as a number that orders as they do.
[[gnu::always_inline]] inline std::uint64_t head_of(ByteView key) {
  const std::size_t size = key.size();
  // A short key is covered by pieces that may overlap.
  const auto piece = [&]<class Word>(Word, std::size_t at) {
    return std::uint64_t{load<Word>(key.data() + at)} << 8 * at;
  };
  if (size >= 8) return std::byteswap(load<std::uint64_t>(key.data()));
  if (size >= 4) return std::byteswap(piece(std::uint32_t{}, 0) | piece(std::uint32_t{}, size - 4));
  if (size >= 2) return std::byteswap(piece(std::uint16_t{}, 0) | piece(std::uint16_t{}, size - 2));
  return size == 0 ? 0 : std::byteswap(piece(std::uint8_t{}, 0));
}

// Most keys differ early, and then this saves a call.
[[gnu::always_inline]] inline bool before(ByteView left, ByteView right) {
  const std::uint64_t left_head = head_of(left);
  const std::uint64_t right_head = head_of(right);
  return left_head != right_head ? left_head < right_head : left < right;
}

std::uint16_t hash_of(ByteView key) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  std::uint64_t hash = key.size();
  for (std::size_t at = 0; at < key.size(); at += sizeof hash) {
    hash = (hash ^ hash >> 32 ^ head_of(key.substr(at))) * kGoldenRatio;
  }
  return static_cast<std::uint16_t>(hash >> 48);
}

std::size_t total_size(std::initializer_list<ByteView> parts) {
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  return size;
}

// Every insertion goes over all of a leaf's slots several times, under its latch. So eight go at once.
using Eight = std::uint16_t __attribute__((vector_size(16)));
constexpr std::size_t kGroupSlots = 8;

// One field of eight slots, in no particular order. They fill three vectors, and as a slot has three
// fields, each lane holds the field in just one of those.
template <std::size_t kFieldOffset>
Eight field_of_group(const char* slots) {
  constexpr Eight kFieldInFirst = {0, 1, 2, 0, 1, 2, 0, 1};
  constexpr std::uint16_t kField = kFieldOffset / sizeof(std::uint16_t);
  static_assert(kGroupSlots * sizeof(Slot) == 3 * sizeof(Eight));
  const auto part = [&](std::uint16_t number) {
    const auto holds_field = (kFieldInFirst + static_cast<std::uint16_t>(8 * number)) % 3 == kField;
    return load<Eight>(slots + number * sizeof(Eight)) & std::bit_cast<Eight>(holds_field);
  };
  return part(0) | part(1) | part(2);
}

// The offsets at which used and unused bytes meet. Marking both ends of each used stretch cancels
// the marks between neighbours, so finding gaps needs neither a sort nor a stored free list.
class Boundaries {
 public:
  void flip(std::size_t offset) { words_[offset / 64] ^= std::uint64_t{1} << offset % 64; }

  // Takes the highest that is left.
  std::optional<std::size_t> take() {
    while (words_left_ > 0 && words_[words_left_ - 1] == 0) --words_left_;
    if (words_left_ == 0) return std::nullopt;
    const std::size_t offset = words_left_ * 64 - 1 - std::countl_zero(words_[words_left_ - 1]);
    flip(offset);
    return offset;
  }

 private:
  std::array<std::uint64_t, kPageBodyBytes / 64 + 1> words_{};
  std::size_t words_left_ = words_.size();
};

}  // namespace

std::uint16_t leaf_digest(ByteView key) { return hash_of(key); }

std::uint16_t TreeNode::digest_of(ByteView key) const {
  if (level() == 0) return hash_of(key);
  const ByteView lower = low();
  const std::size_t shared = std::ranges::mismatch(lower, high()).in1 - lower.begin();
  return static_cast<std::uint16_t>(head_of(key.substr(std::min(shared, key.size()))) >> 48);
}

bool TreeNode::covers(const Target& target) const {
  const ByteView upper = high();
  if (!target.just_before) return !before(target.key, low()) && (upper.empty() || before(target.key, upper));
  if (target.key.empty()) return upper.empty();
  return before(low(), target.key) && (upper.empty() || !before(upper, target.key));
}

std::size_t TreeNode::used_bytes() const {
  const std::size_t slots = kFenceSlots + count();
  Eight sums{};
  std::size_t number = 0;
  for (; number + kGroupSlots <= slots; number += kGroupSlots)
    sums += field_of_group<offsetof(Slot, size)>(body_ + slot_offset(number));
  std::size_t used = slot_offset(slots);
  for (std::size_t lane = 0; lane < kGroupSlots; ++lane) used += sums[lane];
  for (; number < slots; ++number) used += slot(number).size;
  return used;
}

std::span<const std::uint16_t> TreeNode::sorted(EntryOrder& order, ByteView from, ByteView until) const {
  if (from <= low()) from = {};
  if (!high().empty() && high() <= until) until = {};
  const std::uint64_t first_head = head_of(from);
  const std::uint64_t last_head = until.empty() ? UINT64_MAX : head_of(until);
  std::size_t size = 0;
  for (std::size_t index = 0, entries = count(); index < entries; ++index) {
    const ByteView each = key(index);
    const std::uint64_t head = head_of(each);
    if (head < first_head || head > last_head || (head == first_head && each < from) ||
        (head == last_head && !until.empty() && each >= until))
      continue;
    order[size++] = static_cast<std::uint16_t>(index);
  }
  // A split leaves its halves in order, so only what came later needs sorting.
  const std::span chosen(order.data(), size);
  const auto by_key = [this](std::uint16_t left, std::uint16_t right) {
    return before(key(left), key(right));
  };
  for (auto next = std::ranges::is_sorted_until(chosen, by_key); next != chosen.end(); ++next) {
    const std::uint16_t entry = *next;
    const auto place = std::upper_bound(chosen.begin(), next, entry, by_key);
    std::move_backward(place, next, next + 1);
    *place = entry;
  }
  return chosen;
}

// The header, the first slots and, as a rule, the fences.
void TreeNode::warm_ends() const {
  warm_lines({body_, 4 * kCacheLineBytes});
  warm_line(body_ + kPageBodyBytes - 1);
}

void TreeNode::warm_slots() const {
  warm_lines({body_, slot_offset(kFenceSlots + count())});
  warm_line(low().data());
  warm_line(high().data());
}

std::optional<std::size_t> TreeNode::find(ByteView wanted) const {
  const std::uint16_t hash = hash_of(wanted);
  const auto matches_in = [&](std::size_t first) {
    const char* const group = body_ + slot_offset(kFenceSlots + first);
    return std::bit_cast<Eight>((load<Eight>(group) == hash) | (load<Eight>(group + sizeof(Eight)) == hash) |
                                (load<Eight>(group + 2 * sizeof(Eight)) == hash));
  };
  // An offset or a size that equals the hash, or what lies past the last slot, costs only a closer look.
  static_assert(slot_offset(kFenceSlots + kMaxEntries + kGroupSlots) <= kPageBodyBytes);
  for (std::size_t first = 0, entries = count(); first < entries; first += kGroupSlots) {
    const auto matches = std::bit_cast<std::array<std::uint64_t, 2>>(matches_in(first));
    if ((matches[0] | matches[1]) == 0) continue;
    for (std::size_t index = first; index < std::min(first + kGroupSlots, entries); ++index) {
      if (slot(kFenceSlots + index).digest == hash && key(index) == wanted) return index;
    }
  }
  return std::nullopt;
}

bool TreeNode::has_stale_low() const {
  const ByteView fence = low();
  for (std::size_t index = 0, entries = count(); index < entries; ++index) {
    if (key(index).starts_with(fence)) return false;
  }
  return count() > 0;
}

NodeImage TreeNode::packed(std::span<const std::uint16_t> entries, ByteView high) const {
  NodeImage image{};
  store(image.data(),
        NodeHeader{.count = static_cast<std::uint16_t>(entries.size()), .tree_serial = header().tree_serial});
  std::size_t lowest = kPageBodyBytes;
  std::size_t slots = 0;
  const auto add = [&](ByteView bytes, std::uint16_t digest) {
    lowest -= bytes.size();
    store_raw(image.data() + lowest, bytes);
    store(image.data() + slot_offset(slots++), Slot{static_cast<std::uint16_t>(bytes.empty() ? 0 : lowest),
                                                    static_cast<std::uint16_t>(bytes.size()), digest});
  };
  add(low(), 0);
  add(high, 0);
  for (const std::uint16_t index : entries) add(cell(kFenceSlots + index), slot(kFenceSlots + index).digest);
  CHECK(slot_offset(slots) <= lowest);
  return image;
}

std::size_t TreeNode::child_index(Target target) const {
  std::size_t first = 0;
  std::size_t past = count();
  if (target.just_before && target.key.empty()) return past - 1;
  const std::uint16_t wanted = digest_of(target.key);
  while (past - first > 1) {
    const std::size_t middle = (first + past) / 2;
    if (const std::uint16_t digest = slot(kFenceSlots + middle).digest; digest != wanted) {
      (digest < wanted ? first : past) = middle;
      continue;
    }
    const bool reached =
        target.just_before ? before(key(middle), target.key) : !before(target.key, key(middle));
    (reached ? first : past) = middle;
  }
  return first;
}

void NodeEditor::put(std::size_t offset, ByteView bytes) {
  if (bytes.empty()) return;
  if (image_ != nullptr) {
    std::memmove(image_ + offset, bytes.data(), bytes.size());
  } else {
    change_->write(*page_, offset, bytes);
  }
}

void NodeEditor::wipe(std::size_t from, std::size_t to) {
  static constexpr NodeImage kZeros{};
  if (from < to) put(from, {kZeros.data(), to - from});
}

void NodeEditor::put_cell(std::size_t offset, Parts parts) {
  std::array<char, entry_bytes(kMaxKeyBytes, kMaxInlineBytes)> whole;  // NOLINT(*-member-init)
  CHECK(total_size(parts) <= whole.size());
  char* end = whole.data();
  for (const ByteView part : parts) end = store_raw(end, part);
  put(offset, {whole.data(), end});
}

void NodeEditor::set_count(std::size_t count) {
  put(offsetof(NodeHeader, count), bytes_of(static_cast<std::uint16_t>(count)));
}

void NodeEditor::start(TreeId tree, unsigned level) {
  put(0, bytes_of(NodeHeader{.level = static_cast<std::uint8_t>(level), .tree_serial = serial_of(tree)}));
}

void NodeEditor::set_fence(std::size_t number, ByteView fence) {
  rewrite(number, {fence});
  for (std::size_t index = 0; level() > 0 && index < count(); ++index) {
    put(slot_offset(kFenceSlots + index) + offsetof(Slot, digest), bytes_of(digest_of(key(index))));
  }
}

void NodeEditor::insert(std::size_t index, ByteView key, ByteView value) {
  const auto key_size = static_cast<std::uint16_t>(key.size());
  const Parts parts = {bytes_of(key_size), key, value};
  const std::size_t size = total_size(parts);
  const Slot added{static_cast<std::uint16_t>(place(size, kNoSlot)), static_cast<std::uint16_t>(size),
                   digest_of(key)};
  const std::size_t at = slot_offset(kFenceSlots + index);
  const std::size_t entries = count();
  set_count(entries + 1);
  put(at + sizeof(Slot), {body() + at, (entries - index) * sizeof(Slot)});
  put(at, bytes_of(added));
  put_cell(added.offset, parts);
}

std::size_t TreeNode::lowest_cell() const {
  const std::size_t slots = kFenceSlots + count();
  std::size_t lowest = kPageBodyBytes;
  for (std::size_t fence = 0; fence < kFenceSlots; ++fence) {
    if (slot(fence).size != 0) lowest = std::min<std::size_t>(lowest, slot(fence).offset);
  }
  Eight least = ~Eight{};
  std::size_t number = kFenceSlots;
  for (; number + kGroupSlots <= slots; number += kGroupSlots) {
    const Eight offsets = field_of_group<offsetof(Slot, offset)>(body() + slot_offset(number));
    least = offsets < least ? offsets : least;
  }
  for (std::size_t lane = 0; lane < kGroupSlots; ++lane) lowest = std::min<std::size_t>(lowest, least[lane]);
  for (; number < slots; ++number) lowest = std::min<std::size_t>(lowest, slot(number).offset);
  return lowest;
}

bool NodeEditor::try_append(ByteView key, ByteView value) {
  if (lowest_cell_ == 0) lowest_cell_ = lowest_cell();
  const std::size_t entries = count();
  const std::size_t at = slot_offset(kFenceSlots + entries);
  const std::size_t bytes = entry_bytes(key.size(), value.size());
  if (at + bytes > lowest_cell_) {
    if (!has_room(bytes)) return false;
    append(key, value);
    return true;
  }
  const auto key_size = static_cast<std::uint16_t>(key.size());
  const auto size = static_cast<std::uint16_t>(bytes - sizeof(Slot));
  lowest_cell_ -= size;
  set_count(entries + 1);
  put(at, bytes_of(Slot{static_cast<std::uint16_t>(lowest_cell_), size, digest_of(key)}));
  put_cell(lowest_cell_, {bytes_of(key_size), key, value});
  return true;
}

void NodeEditor::replace(std::size_t index, ByteView value) {
  const ByteView old = this->value(index);
  if (value.size() == old.size()) {
    put(old.data() - body(), value);
    return;
  }
  std::array<char, sizeof(std::uint16_t) + kMaxKeyBytes> sized_key;  // NOLINT(*-member-init)
  char* end = std::copy(cell(kFenceSlots + index).data(), old.data(), sized_key.data());
  rewrite(kFenceSlots + index, {{sized_key.data(), end}, value});
}

void NodeEditor::rewrite(std::size_t number, Parts parts) {
  const std::size_t size = total_size(parts);
  Slot changed = slot(number);
  const std::size_t old_start = changed.offset;
  std::size_t old_end = old_start + changed.size;
  if (size > changed.size) {
    lowest_cell_ = 0;
    const auto gap = find_gap(size, number);
    if (!gap) old_end = old_start;  // Compacting wipes it.
    changed.offset = static_cast<std::uint16_t>(gap ? *gap : place(size, number));
  }
  wipe(old_start, std::min<std::size_t>(old_end, changed.offset));
  wipe(std::max(old_start, changed.offset + size), old_end);
  changed.size = static_cast<std::uint16_t>(size);
  put(slot_offset(number), bytes_of(changed));
  put_cell(changed.offset, parts);
}

void NodeEditor::erase(std::size_t index) {
  const Slot gone = slot(kFenceSlots + index);
  wipe(gone.offset, gone.offset + gone.size);
  const std::size_t last = count() - 1;
  const std::size_t moved = level() == 0 ? std::min<std::size_t>(last - index, 1) : last - index;
  set_count(last);
  put(slot_offset(kFenceSlots + index),
      {body() + slot_offset(kFenceSlots + last + 1 - moved), moved * sizeof(Slot)});
}

void NodeEditor::keep(std::span<const std::uint16_t> entries) {
  std::array<Slot, kMaxEntries> slots;  // NOLINT(*-member-init)
  std::ranges::transform(entries, slots.begin(),
                         [this](std::uint16_t index) { return slot(kFenceSlots + index); });
  std::bitset<kMaxEntries> kept;
  for (const std::uint16_t index : entries) kept.set(index);
  for (std::size_t index = 0; index < count(); ++index) {
    if (const Slot gone = slot(kFenceSlots + index); !kept[index]) wipe(gone.offset, gone.offset + gone.size);
  }
  set_count(entries.size());
  put(slot_offset(kFenceSlots), bytes_of(slots).substr(0, entries.size() * sizeof(Slot)));
}

void NodeEditor::wipe_gap() {
  const std::size_t start = slot_offset(kFenceSlots + count());
  if (load<std::uint32_t>(body() + start) != 0)
    wipe(start, lowest_cell());  // They are next to the last slot.
}

std::size_t NodeEditor::place(std::size_t size, std::size_t replaced) {
  lowest_cell_ = 0;
  if (const auto offset = find_gap(size, replaced)) return *offset;
  compact(size, replaced);
  const auto offset = find_gap(size, replaced);
  CHECK(offset.has_value());
  return *offset;
}

bool NodeEditor::is_unused(std::size_t from, std::size_t to) const {
  const std::size_t slots = kFenceSlots + count();
  Eight overlaps{};
  std::size_t number = 0;
  for (; number + kGroupSlots <= slots; number += kGroupSlots) {
    // Read from two bytes further on, the sizes fall into the same lanes as their offsets.
    const char* const group = body() + slot_offset(number);
    const Eight offsets = field_of_group<0>(group);
    const Eight ends = offsets + field_of_group<0>(group + offsetof(Slot, size));
    overlaps |= std::bit_cast<Eight>((offsets < static_cast<std::uint16_t>(to)) &
                                     (ends > static_cast<std::uint16_t>(from)));
  }
  for (; number < slots; ++number) {
    if (const Slot used = slot(number); used.offset < to && used.offset + used.size > from) return false;
  }
  return std::bit_cast<std::array<std::uint64_t, 2>>(overlaps) == std::array<std::uint64_t, 2>{};
}

// The two usual places for a new cell, which need no list of the gaps.
std::optional<std::size_t> NodeEditor::find_plain_gap(std::size_t size) const {
  const std::size_t slots = kFenceSlots + count();
  const std::size_t lowest = lowest_cell();
  if (count() == 0 || lowest < slot_offset(slots + 1)) return std::nullopt;
  // The rest of the gap that the last one went into.
  if (const std::size_t newest = slot(slots - 1).offset;
      newest > lowest + size && is_unused(newest - size, newest))
    return newest - size;
  // Until something is erased or shrinks, the cells have no gaps between them.
  if (lowest >= slot_offset(slots + 1) + size && used_bytes() - slot_offset(slots) == kPageBodyBytes - lowest)
    return lowest - size;
  return std::nullopt;
}

std::optional<std::size_t> NodeEditor::find_gap(std::size_t size, std::size_t replaced) const {
  const std::size_t slots = kFenceSlots + count();
  const std::size_t floor = slot_offset(replaced == kNoSlot ? slots + 1 : slots);
  if (const auto offset = replaced == kNoSlot ? find_plain_gap(size) : std::nullopt) return offset;
  Boundaries boundaries;
  for (std::size_t number = 0; number < slots; ++number) {
    const Slot used = slot(number);
    if (number == replaced || used.size == 0) continue;
    if (used.offset < floor) return std::nullopt;
    boundaries.flip(used.offset);
    boundaries.flip(used.offset + used.size);
  }
  boundaries.flip(floor);
  boundaries.flip(kPageBodyBytes);

  // Staying put logs least. Failing that, the highest gap leaves the slots room to grow.
  const std::size_t present = replaced == kNoSlot ? 0 : slot(replaced).offset;
  std::optional<std::size_t> highest;
  while (const auto end = boundaries.take()) {
    if (highest && (replaced == kNoSlot || *end <= present)) break;
    const std::size_t start = boundaries.take().value_or(*end);
    if (*end - start < size) continue;
    if (start <= present && present < *end) {
      // More than a sliver is worth keeping beside the next cell, which a pass in key order grows next.
      return present + size <= *end && *end - present - size <= kMaxSlackBytes ? present : *end - size;
    }
    if (!highest) highest = *end - size;
  }
  return highest;
}

void NodeEditor::compact(std::size_t size, std::size_t replaced) {
  std::array<std::uint16_t, kFenceSlots + kMaxEntries> order;  // NOLINT(*-member-init)
  const std::span numbers(order.data(), kFenceSlots + count());
  std::iota(numbers.begin(), numbers.end(), 0);
  std::ranges::sort(numbers, std::greater(), [this](std::uint16_t number) { return slot(number).offset; });

  // Where one cell has grown others will, so each gets a share of what is left.
  const std::size_t spare =
      replaced == kNoSlot ? 0 : kPageBodyBytes - used_bytes() + slot(replaced).size - size;
  const std::size_t slack = std::min(spare / numbers.size(), kMaxSlackBytes);

  NodeImage image{};
  store_raw(image.data(), {body(), slot_offset(numbers.size())});
  std::size_t top = kPageBodyBytes;
  for (const std::uint16_t number : numbers) {
    Slot moved = slot(number);
    if (number == replaced) continue;
    top -= moved.size + slack;
    store_raw(image.data() + top, cell(number));
    moved.offset = static_cast<std::uint16_t>(top);
    store(image.data() + slot_offset(number), moved);
  }
  put(0, view_of(image));
}

}  // namespace tideline
