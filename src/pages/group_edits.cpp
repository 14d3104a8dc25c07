#include "pages/group_edits.h"

#include <bit>

#include "base/cache_lines.h"

namespace tideline {
namespace {

constexpr std::size_t kUsualEntryBytes = 2 * kCacheLineBytes;
constexpr std::size_t kMostWarmedBytes = 2 * kKiB;  // The processor foresees the rest.

}  // namespace

template <class Visit>
bool GroupEdits::walk(ByteView entries, std::uint32_t group, Visit visit) {
  for (Decoder in(entries); !in.finished();) {
    const ByteView from = in.rest();
    const Entry entry = Entry::decode(in, group);
    if (!in.ok()) return false;
    if (!entry.dead) visit(entry, from.substr(0, from.size() - in.rest().size()));
  }
  return true;
}

std::optional<GroupEdits::Piece> GroupEdits::Piece::decode(Decoder& in) {
  const Piece piece{in.get<std::uint32_t>(), in.get<GroupPages>(), in.get_raw(in.get<std::uint32_t>())};
  return in.ok() && piece.group < kMaxPageCount / kGroupPages ? std::optional(piece) : std::nullopt;
}

GroupPages GroupEdits::Piece::pages() const {
  GroupPages found = 0;
  walk(entries, group, [&](const Entry& entry, ByteView) { found |= bit_of(entry.edit.page); });
  return found;
}

Bytes GroupEdits::Piece::of_remark(ByteView remark) {
  Bytes entry;
  Encoder(entry)
      .put(kDead)
      .put_varint(0)
      .put_varint(0)
      .put(std::uint32_t{0})
      .put_varint(remark.size())
      .put_raw(remark);
  Bytes piece;
  Encoder(piece)
      .put(std::uint32_t{0})
      .put(GroupPages{0})
      .put(static_cast<std::uint32_t>(entry.size()))
      .put_raw(entry);
  return piece;
}

std::optional<ByteView> GroupEdits::Piece::remark_in(ByteView piece) {
  Decoder whole(piece);
  Decoder in(decode(whole).value_or(Piece{}).entries);
  const Entry entry = Entry::decode(in, 0);
  return in.ok() && entry.dead && whole.finished() ? std::optional(entry.edit.runs) : std::nullopt;
}

// By little, since what is unused is taken from other pages' edits. By more where copying is the greater
// cost.
void GroupEdits::make_room(std::size_t bytes) {
  if (const std::size_t needed = entries_.size() + bytes; needed > entries_.capacity())
    entries_.reserve(needed + needed / (needed < kPageBytes ? 8 : 4));
}

void GroupEdits::append(const Edit& edit, Lsn position) {
  CHECK(!edit.clears);
  const std::size_t slot = slot_of(edit.page);
  const auto link = static_cast<std::uint32_t>(entries_.size() + 1);
  std::array<char, 32> header;
  char* end = header.data();
  const auto put = [&](char byte) { *end++ = byte; };
  put(static_cast<char>(slot));
  encode_varint(last_[slot] == 0 ? 0 : link - last_[slot], put);
  encode_varint(position.offset(), put);
  end = store_raw(end, tideline::bytes_of(edit.body_crc));
  encode_varint(edit.runs.size(), put);

  const std::size_t size = end - header.data() + edit.runs.size();
  make_room(size);
  entries_.insert(entries_.end(), header.data(), end);
  entries_.insert(entries_.end(), edit.runs.begin(), edit.runs.end());
  last_[slot] = link;
  page_bytes_[slot] = static_cast<std::uint16_t>(std::min<std::size_t>(page_bytes_[slot] + size, UINT16_MAX));
  if (born_ == Lsn()) born_ = position;
  newest_ = std::max(newest_, position);
  pages_ |= bit_of(edit.page);
}

std::uint32_t GroupEdits::warm_entry(PageId page, std::uint32_t link) const {
  if (link == 0) {
    link = last_[slot_of(page)];
  } else {
    Decoder in(view_of(entries_).substr(link));
    const auto back = static_cast<std::uint32_t>(in.get_varint());
    link = back == 0 ? 0 : link - back;
  }
  if (link != 0) warm_lines(view_of(entries_).substr(link - 1, kUsualEntryBytes));
  return link;
}

void GroupEdits::warm_end() const {
  const std::size_t room = entries_.capacity() - entries_.size();
  warm_lines(room < kUsualEntryBytes ? view_of(entries_).substr(0, kMostWarmedBytes)
                                     : ByteView(entries_.data() + entries_.size(), kUsualEntryBytes));
}

bool GroupEdits::append_all(ByteView entries) {
  return walk(entries, group_, [this](const Entry& entry, ByteView) { append(entry.edit, entry.position); });
}

void GroupEdits::forget(GroupPages pages) {
  forgotten_ |= pages;
  for (GroupPages left = pages & pages_; left != 0; left &= left - 1) {
    const int slot = std::countr_zero(left);
    for (std::uint32_t link = std::exchange(last_[slot], 0); link != 0;) {
      Decoder in(view_of(entries_).substr(link - 1));
      const std::uint32_t back = Entry::decode(in, group_).back;
      entries_[link - 1] = static_cast<char>(kDead | slot);
      link = back == 0 ? 0 : link - back;
    }
    dead_ += std::exchange(page_bytes_[slot], 0);
  }
  pages_ &= ~pages;
  if (pages_ == 0 || dead_ > entries_.size() / 4) compact();
}

void GroupEdits::compact() {
  const std::vector<char> old = std::exchange(entries_, {});
  last_ = {};
  page_bytes_ = {};
  if (pages_ == 0) {
    born_ = {};
    spilled_ = dead_ = respilled_ = 0;
    return;
  }
  entries_.reserve(old.size() - std::exchange(dead_, 0));
  append_all(view_of(old).substr(0, spilled_));
  const ByteView unspilled = view_of(old).substr(std::exchange(spilled_, entries_.size()));
  append_all(unspilled);
}

void GroupEdits::spill(bool everything, Bytes& out) {
  const ByteView entries = view_of(entries_).substr(everything ? 0 : spilled_);
  Encoder(out).put(group_).put(everything ? ~GroupPages{0} : forgotten_).put(std::uint32_t{0});
  const std::size_t begin = out.size();
  if (dead_ == 0) {
    out.append(entries);
  } else {
    walk(entries, group_, [&](const Entry&, ByteView bytes) { out.append(bytes); });
  }
  store(&out[begin - sizeof(std::uint32_t)], static_cast<std::uint32_t>(out.size() - begin));
  if (everything) respilled_ += spilled_;
  spilled_ = entries_.size();
  forgotten_ = 0;
}

// From the newest back, so that what a later piece forgets is never stored, and memory is taken once.
bool GroupEdits::inherit(std::span<const Piece> pieces) {
  boost::container::small_vector<Entry, 256> newest_first;
  GroupPages forgotten = 0;
  std::size_t bytes = 0;
  for (const Piece& piece : pieces | std::views::reverse) {
    if (forgotten == ~GroupPages{0}) break;
    const auto later = std::ssize(newest_first);
    const auto add = [&](const Entry& entry, ByteView stored) {
      if ((forgotten & bit_of(entry.edit.page)) != 0) return;
      newest_first.push_back(entry);
      bytes += stored.size();
    };
    if (!walk(piece.entries, group_, add)) return false;
    std::reverse(newest_first.begin() + later, newest_first.end());
    forgotten |= piece.forgotten;
  }
  forget(forgotten);
  make_room(bytes);
  for (const Entry& entry : newest_first | std::views::reverse) append(entry.edit, entry.position);
  spilled_ = entries_.size();
  forgotten_ = 0;
  return true;
}

void GroupEdits::continue_with(const GroupEdits& later) {
  append_all(view_of(later.entries_).substr(0, later.spilled_));
  spilled_ = entries_.size();
  append_all(view_of(later.entries_).substr(later.spilled_));
  forgotten_ = later.forgotten_;
}

bool GroupEdits::overdue() const { return respilled_ > std::popcount(pages_) * kPageBytes; }

}  // namespace tideline
