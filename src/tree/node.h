// One page of a tree.
//
//   header | slots -> ... gaps and cells in any order ...
//
// The first two slots are the fences: the node holds the keys from `low` up to, but not including,
// `high`. An empty `high` is no bound. Bytes moved are bytes logged, so cells stay where they are,
// new ones fill gaps, and a leaf's slots are unordered and found by hash. An inner node's slots are
// in key order; its values are children, and its first key is empty and stands for `low`.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "pages/access.h"
#include "tree/page_kind.h"

namespace tideline {

// With this limit the largest cell fits between the largest fences.
inline constexpr std::size_t kMaxInlineBytes = 2048;

// A point among the keys: a key itself, or just before it. Just before the empty key is taken to
// be past every key.
struct Target {
  ByteView key;
  bool just_before = false;
};

struct NodeHeader {
  PageKind kind = PageKind::kNode;
  std::uint8_t level = 0;  // 0 is a leaf.
  std::uint16_t count = 0;
  std::uint32_t tree_serial = 0;
};

struct Slot {
  std::uint16_t offset;
  std::uint16_t size;
  // Spares most visits to the cell. In a leaf it is a hash of the key; in an inner node, the two bytes
  // after the prefix that the fences, and so all keys between them, share.
  std::uint16_t digest;
};

inline constexpr std::size_t kFenceSlots = 2;
inline constexpr std::size_t kEmptyNodeBytes = sizeof(NodeHeader) + kFenceSlots * sizeof(Slot);

// What an entry takes of a node: its slot, and a cell of the key's length, the key and the value.
constexpr std::size_t entry_bytes(std::size_t key_bytes, std::size_t value_bytes) {
  return sizeof(Slot) + sizeof(std::uint16_t) + key_bytes + value_bytes;
}

// The room to ask for before replacing a value. A node with room for just this growth would be
// compacted, and so logged whole, for each of the next few, and then split anyway.
constexpr std::size_t room_to_replace(std::size_t old_bytes, std::size_t new_bytes) {
  const std::size_t growth = new_bytes - std::min(new_bytes, old_bytes);
  return std::max(growth, std::min<std::size_t>(8 * growth, 512));
}

inline constexpr std::size_t kMaxEntries = kPageBodyBytes / entry_bytes(0, 0);
static_assert(kEmptyNodeBytes + 2 * kMaxKeyBytes + entry_bytes(kMaxKeyBytes, kMaxInlineBytes) <=
              kPageBodyBytes);

// With room for only three children, every split could split the parent too, and height would be linear.
static_assert(kEmptyNodeBytes + 2 * kMaxKeyBytes + entry_bytes(0, sizeof(PageNumber)) +
                  3 * entry_bytes(kMaxKeyBytes, sizeof(PageNumber)) <=
              kPageBodyBytes);

using EntryOrder = std::array<std::uint16_t, kMaxEntries>;
using NodeImage = std::array<char, kPageBodyBytes>;

// Of a key in a leaf's slot. Part of the page format.
[[nodiscard]] std::uint16_t leaf_digest(ByteView key);

// A view of a page body. Only belongs_to() is safe on a page that might be anything.
class TreeNode {
 public:
  explicit TreeNode(const char* body) : body_(body) {}

  [[nodiscard]] bool belongs_to(TreeId tree) const {
    return kind_of(body_) == PageKind::kNode && header().tree_serial == serial_of(tree);
  }
  [[nodiscard]] NodeHeader header() const { return load<NodeHeader>(body_); }
  [[nodiscard]] unsigned level() const { return header().level; }
  [[nodiscard]] std::size_t count() const { return header().count; }
  [[nodiscard]] ByteView low() const { return cell(0); }
  [[nodiscard]] ByteView high() const { return cell(1); }
  [[nodiscard]] bool covers(const Target& target) const;

  [[nodiscard]] ByteView key(std::size_t index) const {
    const char* start = body_ + slot(kFenceSlots + index).offset;
    return {start + sizeof(std::uint16_t), load<std::uint16_t>(start)};
  }
  [[nodiscard]] ByteView value(std::size_t index) const {
    ByteView bytes = cell(kFenceSlots + index);
    bytes.remove_prefix(sizeof(std::uint16_t) + load<std::uint16_t>(bytes.data()));
    return bytes;
  }
  [[nodiscard]] std::size_t used_bytes() const;
  [[nodiscard]] bool has_room(std::size_t bytes) const { return used_bytes() + bytes <= kPageBodyBytes; }
  [[nodiscard]] std::size_t entries_bytes() const {
    return used_bytes() - kEmptyNodeBytes - low().size() - high().size();
  }
  [[nodiscard]] bool underfull() const { return entries_bytes() < kPageBodyBytes / 4; }
  // The entries from `from` up to `until` (empty for no bound), in key order.
  std::span<const std::uint16_t> sorted(EntryOrder& order, ByteView from = {}, ByteView until = {}) const;

  // These start loading parts into the processor's cache. The first reads nothing, so it needs no latch.
  void warm_ends() const;
  void warm_slots() const;

  // Leaves only.
  [[nodiscard]] std::optional<std::size_t> find(ByteView key) const;
  // Whether it has keys, and none begins with its low fence, which is then what is left of an erased one.
  [[nodiscard]] bool has_stale_low() const;
  // A leaf of just these entries, with this upper fence, and with all its free bytes in one gap of zeros.
  [[nodiscard]] NodeImage packed(std::span<const std::uint16_t> entries, ByteView high) const;

  // Inner nodes only. The node must cover the target.
  [[nodiscard]] std::size_t child_index(Target target) const;
  [[nodiscard]] PageNumber child(std::size_t index) const { return load<PageNumber>(value(index).data()); }

  // The layout, for this folder.
  static constexpr std::size_t slot_offset(std::size_t slot) {
    return sizeof(NodeHeader) + slot * sizeof(Slot);
  }
  [[nodiscard]] Slot slot(std::size_t number) const { return load<Slot>(body_ + slot_offset(number)); }
  [[nodiscard]] ByteView cell(std::size_t number) const {
    const Slot place = slot(number);
    return {body_ + place.offset, place.size};
  }
  [[nodiscard]] const char* body() const { return body_; }
  [[nodiscard]] std::size_t lowest_cell() const;

 protected:
  [[nodiscard]] std::uint16_t digest_of(ByteView key) const;

 private:
  const char* body_;
};

// Edits a latched page through a Change, or an image in memory. Whatever grows needs has_room()
// first. Arguments must not point into the node. What a cell leaves behind is zeroed, so that no backup holds
// it.
class NodeEditor : public TreeNode {
 public:
  NodeEditor(Change& change, const WriteLatch& page)
      : TreeNode(page.body()), change_(&change), page_(&page) {}
  explicit NodeEditor(NodeImage& image) : TreeNode(image.data()), image_(image.data()) {}

  // Makes a zeroed body an empty node without bounds.
  void start(TreeId tree, unsigned level);
  void set_low(ByteView key) { set_fence(0, key); }
  void set_high(ByteView key) { set_fence(1, key); }

  void append(ByteView key, ByteView value) { insert(count(), key, value); }
  // Looks for the room itself, and is quick when called again and again. False if there is none.
  [[nodiscard]] bool try_append(ByteView key, ByteView value);
  void insert(std::size_t index, ByteView key, ByteView value);
  void replace(std::size_t index, ByteView value);
  // In a leaf, the last entry takes over the index.
  void erase(std::size_t index);
  // Keeps just these entries, in this order.
  void keep(std::span<const std::uint16_t> entries);
  // Zeroes what those two leave behind between the slots and the cells.
  void wipe_gap();

 private:
  using Parts = std::initializer_list<ByteView>;
  static constexpr std::size_t kNoSlot = ~std::size_t{0};

  void put(std::size_t offset, ByteView bytes);
  void wipe(std::size_t from, std::size_t to);
  void put_cell(std::size_t offset, Parts parts);
  void set_count(std::size_t count);
  void set_fence(std::size_t number, ByteView fence);
  void rewrite(std::size_t number, Parts parts);
  // Where a cell can go: instead of that of slot `replaced`, or with a new slot.
  std::size_t place(std::size_t size, std::size_t replaced);
  [[nodiscard]] std::optional<std::size_t> find_gap(std::size_t size, std::size_t replaced) const;
  [[nodiscard]] std::optional<std::size_t> find_plain_gap(std::size_t size) const;
  [[nodiscard]] bool is_unused(std::size_t from, std::size_t to) const;
  void compact(std::size_t size, std::size_t replaced);

  Change* change_ = nullptr;
  const WriteLatch* page_ = nullptr;
  char* image_ = nullptr;
  std::size_t lowest_cell_ = 0;  // Known only during a run of try_append().
};

}  // namespace tideline
