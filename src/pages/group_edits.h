// The pending edits of a group: neighbouring pages that one transfer reads or writes.
//
//   entry = dead << 7 | page in the group (1), distance back to that page's previous entry or 0 (varint),
//           position (varint), checksum (4), runs (sized)
#pragma once

#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <ranges>
#include <vector>

#include "pages/edit.h"

namespace tideline {

inline constexpr std::uint64_t kGroupPages = 32;
using GroupPages = std::uint32_t;  // A bit for each.

constexpr std::uint64_t group_of(PageId page) { return number_of(page) / kGroupPages; }

// The groups fall into this many classes, which take turns to be spilled whole, and are read back one by one.
inline constexpr std::size_t kGroupClasses = 1024;
constexpr std::size_t class_of(std::uint64_t group) { return group * 0x9E3779B97F4A7C15 >> 54; }
static_assert(kGroupClasses == 1U << (64 - 54));
// How many turns after the `first` a class has its own.
constexpr std::uint64_t classes_between(std::uint64_t first, std::size_t group_class) {
  return (group_class + kGroupClasses - first % kGroupClasses) % kGroupClasses;
}

template <class Visit>
void for_each_page(std::uint64_t group, GroupPages pages, Visit visit) {
  for (; pages != 0; pages &= pages - 1) visit(PageId{group * kGroupPages + std::countr_zero(pages)});
}

// Entries lie in one buffer in the order in which they came, so that a spill takes just its end.
// Not thread-safe.
class GroupEdits {
 public:
  // What a group gained and lost between two spills.
  struct Piece {
    std::uint32_t group;
    GroupPages forgotten;  // The entries of these pages in earlier pieces no longer count.
    ByteView entries;

    static std::optional<Piece> decode(Decoder& in);
    [[nodiscard]] GroupPages pages() const;
    // A piece that changes nothing, and carries these bytes in a dead entry.
    [[nodiscard]] static Bytes of_remark(ByteView remark);
    [[nodiscard]] static std::optional<ByteView> remark_in(ByteView piece);
  };

  explicit GroupEdits(std::uint64_t group) : group_(static_cast<std::uint32_t>(group)) {}

  void append(const Edit& edit, Lsn position);
  void forget(GroupPages pages);

  // Calls `visit` with each edit of the page, and its position, oldest first.
  template <class Visit>
  void for_each(PageId page, Visit visit) const {
    boost::container::small_vector<Entry, 16> chain;
    for (std::uint32_t link = last_[slot_of(page)]; link != 0;) {
      Decoder in(view_of(entries_).substr(link - 1));
      chain.push_back(Entry::decode(in, group_));
      link = chain.back().back == 0 ? 0 : link - chain.back().back;
    }
    for (const Entry& entry : chain | std::views::reverse) visit(entry.edit, entry.position);
  }

  // Appends a piece with what is new since the last one, or with everything.
  void spill(bool everything, Bytes& out);
  // Takes pieces that were spilled before, oldest first. False if one is malformed.
  [[nodiscard]] bool inherit(std::span<const Piece> pieces);
  // These two follow that. The first is forget(), for pages whose news is in another's care.
  void forget_spilled(GroupPages pages) { forget(pages), forgotten_ = 0; }
  // Appends the edits that came meanwhile. The next spill then takes what `later` had for it.
  void continue_with(const GroupEdits& later);

  [[nodiscard]] static std::size_t slot_of(PageId page) { return number_of(page) % kGroupPages; }
  [[nodiscard]] static GroupPages bit_of(PageId page) { return GroupPages{1} << slot_of(page); }
  [[nodiscard]] GroupPages pages() const { return pages_; }
  [[nodiscard]] std::size_t bytes_of(PageId page) const { return page_bytes_[slot_of(page)]; }
  [[nodiscard]] std::size_t memory() const { return sizeof(*this) + kOverheadBytes + entries_.capacity(); }
  [[nodiscard]] bool has_news() const { return spilled_ < entries_.size() || forgotten_ != 0; }
  // Whether spilling it again and again has cost as much as writing its pages would.
  [[nodiscard]] bool overdue() const;
  // No entry is past this.
  [[nodiscard]] Lsn newest() const { return newest_; }
  // The position of the page's last entry. It must have one.
  [[nodiscard]] Lsn newest_of(PageId page) const {
    Decoder in(view_of(entries_).substr(last_[slot_of(page)] - 1));
    return Entry::decode(in, group_).position;
  }
  // About when it began to fill.
  [[nodiscard]] Lsn born() const { return born_; }
  void start_anew() { born_ = newest_, respilled_ = 0; }
  // Reads nothing of the group, which may be gone.
  static void warm(const GroupEdits* group) {
    for (std::size_t at = 0; at < sizeof(GroupEdits); at += 64)
      __builtin_prefetch(reinterpret_cast<const char*>(group) + at, 1);
  }
  // Starts loading an entry of the page: the newest if `link` is 0, and else the one before that link's.
  // Gives its link, or 0 if there is none.
  [[nodiscard]] std::uint32_t warm_entry(PageId page, std::uint32_t link) const;
  // What the next append() writes. If that is going to move the entries, it reads them all.
  void warm_end() const;

 private:
  static constexpr std::size_t kOverheadBytes = 56;  // The allocator's, and a slot in a table.
  static constexpr std::uint8_t kDead = 0x80;

  struct Entry {
    Edit edit;
    Lsn position;
    std::uint32_t back;
    bool dead;

    static Entry decode(Decoder& in, std::uint32_t group);
  };

  // Calls `visit` with each live entry and its bytes. False if they are malformed.
  template <class Visit>
  static bool walk(ByteView entries, std::uint32_t group, Visit visit);
  bool append_all(ByteView entries);
  void make_room(std::size_t bytes);
  void compact();

  std::vector<char> entries_;
  Lsn born_;
  Lsn newest_;
  std::uint32_t group_;
  GroupPages pages_ = 0;
  GroupPages forgotten_ = 0;   // Since the last spill.
  std::uint32_t spilled_ = 0;  // Of entries_.
  std::uint32_t dead_ = 0;     // Likewise.
  std::uint32_t respilled_ = 0;
  std::array<std::uint32_t, kGroupPages> last_{};        // One more than where a page's last entry starts.
  std::array<std::uint16_t, kGroupPages> page_bytes_{};  // They stop at the largest value.
};

inline GroupEdits::Entry GroupEdits::Entry::decode(Decoder& in, std::uint32_t group) {
  const auto first = in.get<std::uint8_t>();
  const auto back = static_cast<std::uint32_t>(in.get_varint());
  const Lsn position(in.get_varint());
  const auto body_crc = in.get<std::uint32_t>();
  const PageId page{group * kGroupPages + first % kGroupPages};
  return {{page, body_crc, false, in.get_sized()}, position, back, (first & kDead) != 0};
}

}  // namespace tideline
