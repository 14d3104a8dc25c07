#include "tree/scan.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr std::size_t kMaxReadAheadPages = 128;

}  // namespace

// NOLINTNEXTLINE(*-member-init): zeroing the image would cost as much as a short scan.
LeafScan::LeafScan(Tree tree, ByteView from, std::optional<ByteView> until, Direction direction)
    : tree_(tree),
      from_(from),
      until_(until.value_or(ByteView())),
      forward_(direction == Direction::kForward),
      finished_(until && *until <= from) {}

Target LeafScan::target() const { return forward_ ? Target{from_} : Target{until_, true}; }

Result<bool> LeafScan::advance() {
  entry_count_ = 0;
  if (finished_) return false;
  if (number_ != 0 && upcoming_.empty()) TRY(read_ahead());
  {
    const auto hint = static_cast<PageNumber>(upcoming_.empty() ? PageId{} : upcoming_.back());
    const ReadNode found = TRY(tree_.find<false>(target(), hint));
    number_ = found.number();
    position_ = found.latch.position();
    std::memcpy(image_.data(), found.latch.body(), image_.size());
    if (number_ == hint) {
      upcoming_.pop_back();
    } else {
      upcoming_.clear();
    }
  }

  const TreeNode node = leaf();
  entry_count_ = node.sorted(order_, from_, until_).size();
  if (forward_) {
    finished_ = node.high().empty() || (!until_.empty() && until_ <= node.high());
    from_ = node.high();
  } else {
    std::reverse(order_.data(), order_.data() + entry_count_);
    finished_ = node.low() <= from_;
    until_ = node.low();
  }
  return true;
}

// The window doubles, so that a scan that stops early has read little in vain.
Result<> LeafScan::read_ahead() {
  window_ = std::min(2 * window_, kMaxReadAheadPages);
  {
    const ReadNode parent = TRY(tree_.find<false>(target(), 0, 1));
    if (!parent.latch) return {};
    const TreeNode node = parent.node();
    for (std::size_t index = node.child_index(target()); upcoming_.size() < window_;) {
      upcoming_.push_back(page_id(node.child(index)));
      if (forward_) {
        if (++index == node.count() || (!until_.empty() && until_ <= node.key(index))) break;
      } else if (node.key(index--) <= from_) {
        break;
      }
    }
  }
  tree_.cache().prefetch(upcoming_);
  std::ranges::reverse(upcoming_);
  return {};
}

}  // namespace tideline
