#include "txn/commit_line.h"

#include <algorithm>

namespace tideline::txn {

CommitLine::Place::Place(std::optional<std::vector<Read>> its_reads, bool is_of_catalog)
    : reads(std::move(its_reads)), changes_catalog(is_of_catalog) {
  if (!reads) return;
  furthest_.reserve(reads->size());
  for (const Read* before = nullptr; const Read& read : *reads) {
    const bool continues = before != nullptr && before->tree == read.tree;
    furthest_.push_back(continues ? std::max<ByteView>(furthest_.back(), read.until) : ByteView(read.until));
    before = &read;
  }
}

bool CommitLine::Place::covers(TreeId tree, ByteView key) const {
  if (!reads) return false;
  const auto start = [](const Read& read) { return std::pair(read.tree, ByteView(read.from)); };
  const auto count = static_cast<std::size_t>(
      std::ranges::upper_bound(*reads, std::pair(tree, key), {}, start) - reads->begin());
  return count > 0 && (*reads)[count - 1].tree == tree && key < furthest_[count - 1];
}

CommitLine::Places CommitLine::enter(Lane& lane, const std::shared_ptr<Place>& own) {
  if (!own) {
    // A checker lengthens the line and then looks at tickets. So one of the two sees the other.
    lane.ticket.store(kFirstTicket);
    if (length_.load() == 0) return {};
  }
  const MutexLock lock(mutex_);
  lane.ticket.store(++last_ticket_);
  Places earlier = places_;
  if (own) {
    places_.push_back(own);
    length_.store(places_.size());
  }
  return earlier;
}

void CommitLine::leave(Place& place) {
  place.has_left.store(true);
  const MutexLock lock(mutex_);
  std::erase_if(places_, [&](const auto& each) { return each.get() == &place; });
  length_.store(places_.size());
}

}  // namespace tideline::txn
