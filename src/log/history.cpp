#include "log/history.h"

#include <algorithm>

namespace tideline {

Timeline History::newest() const { return entries_.empty() ? Timeline{} : entries_.back().timeline; }

Timeline History::timeline_from(Lsn start) const {
  const auto later = std::ranges::upper_bound(entries_, start, {}, &Entry::start);
  return later == entries_.begin() ? Timeline{} : std::prev(later)->timeline;
}

Timeline History::timeline_until(Lsn end) const {
  return end == Lsn() ? Timeline{} : timeline_from(Lsn(end.offset() - 1));
}

Lsn History::next_branch_after(Lsn position) const {
  const auto later = std::ranges::upper_bound(entries_, position, {}, &Entry::start);
  return later == entries_.end() ? Lsn::max() : later->start;
}

History History::branch(Timeline next, Lsn start) const {
  History branched = *this;
  std::erase_if(branched.entries_, [&](const Entry& entry) { return entry.start >= start; });
  branched.entries_.push_back({next, start});
  return branched;
}

Lsn History::fork_from(const History& other) const {
  const auto [ours, theirs] = std::ranges::mismatch(entries_, other.entries_);
  return std::min(ours == entries_.end() ? Lsn::max() : ours->start,
                  theirs == other.entries_.end() ? Lsn::max() : theirs->start);
}

Bytes History::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put_varint(entries_.size());
  for (const Entry& entry : entries_) {
    out.put_varint(entry.timeline.number).put(entry.timeline.id).put_varint(entry.start.offset());
  }
  return bytes;
}

Result<History> History::decode(ByteView bytes) {
  Decoder in(bytes);
  History history;
  for (std::uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    const Entry entry{{in.get_varint(), in.get<std::uint64_t>()}, Lsn(in.get_varint())};
    if (!history.entries_.empty() && entry.start <= history.entries_.back().start) {
      return fail(ErrorCode::kCorrupt, "the timeline history is damaged: it is out of order");
    }
    history.entries_.push_back(entry);
  }
  if (!in.finished()) return fail(ErrorCode::kCorrupt, "the timeline history is damaged: wrong length");
  return history;
}

}  // namespace tideline
