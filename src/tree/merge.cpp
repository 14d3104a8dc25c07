// Shrinking a tree. Each step is one Change, and leaves a whole tree behind.
#include "runtime/fault.h"
#include "tree/tree.h"

namespace tideline {
namespace {

bool worth_merging(TreeNode left, TreeNode right) {
  // The two fences that meet are dropped, but in an inner node one becomes a key.
  const std::size_t dropped = kEmptyNodeBytes + left.high().size() * (left.level() == 0 ? 2 : 1);
  const std::size_t together = left.used_bytes() + right.used_bytes() - dropped;
  // Otherwise leave room, or the next few insertions would split it again.
  const bool one_is_useless = std::min(left.count(), right.count()) <= (left.level() == 0 ? 0U : 1U);
  return together <= (one_is_useless ? kPageBodyBytes : kPageBodyBytes * 3 / 4);
}

NodeImage merged(const WriteLatch& survivor, TreeNode other, bool survivor_is_left) {
  auto image = load<NodeImage>(survivor.body());
  NodeEditor both(image);
  survivor_is_left ? both.set_high(other.high()) : both.set_low(other.low());
  for (std::size_t index = 0; index < other.count(); ++index) {
    both.append(other.level() > 0 && index == 0 ? other.low() : other.key(index), other.value(index));
  }
  return image;
}

}  // namespace

Result<> Tree::shrink(Space& space, ByteView key) const {
  constexpr int kMostSplits = 8;  // Each halves a neighbour, but writers may fill that again.
  for (int splits = 0;; ++splits) {
    TRY(merge_upwards(space, key));
    if (splits == kMostSplits) return {};
    if (!TRY(make_room_for_fence(space, key))) return {};
  }
}

// An empty leaf's fences are what is left of erased keys. To merge it away, a neighbour must take one.
Result<bool> Tree::make_room_for_fence(Space& space, ByteView key) const {
  for (unsigned level = 0;; ++level) {
    ReadNode found = TRY(find<false>({key}, 0, level));
    if (!found.latch) return false;
    const TreeNode node = found.node();
    if (node.count() <= (level == 0 ? 0U : 1U)) continue;
    if (level == 0) return false;

    const auto fence = [&](std::size_t index) {
      return index == 0 ? node.low() : index < node.count() ? node.key(index) : node.high();
    };
    const std::size_t empty = node.child_index({key});
    const bool leftwards = empty + 1 == node.count();
    const std::size_t taken = fence(leftwards ? empty + 1 : empty).size();
    const std::size_t dropped = fence(leftwards ? empty : empty + 1).size();
    const std::size_t growth =
        level == 1 ? taken - std::min(taken, dropped) : entry_bytes(taken, sizeof(PageNumber));
    const Bytes neighbour(fence(leftwards ? empty - 1 : empty + 1));
    found.latch.release();
    TRY(split(space, neighbour, growth, level - 1));
    return true;
  }
}

Result<> Tree::merge_upwards(Space& space, ByteView key) const {
  // A merge higher up gives the nodes below it new neighbours.
  for (unsigned level = 0;;) {
    if (TRY(merge(space, key, level))) {
      TRY(fault_point("tree.merge.after_step"));
      level = 0;
      continue;
    }
    const ReadNode parent = TRY(find<false>({key}, 0, ++level));
    if (!parent.latch || !parent.node().underfull()) return {};
  }
}

Result<bool> Tree::merge(Space& space, ByteView key, unsigned level) const {
  {
    const ReadNode found = TRY(find<false>({key}, 0, level));
    if (!found.latch || !found.node().underfull()) return false;
  }
  for (const bool leftwards : {true, false}) {
    ReadNode parent = TRY(find<false>({key}, 0, level + 1));
    if (!parent.latch) return false;
    if (parent.number() == root_of(id_) && parent.node().count() == 1) {
      return pull_root_up(space, std::move(parent));
    }
    if (TRY(merge_children(space, std::move(parent), key, leftwards))) return true;
  }
  return false;
}

Result<bool> Tree::merge_children(Space& space, ReadNode parent, ByteView key, bool leftwards) const {
  const std::size_t second = parent.node().child_index({key}) + (leftwards ? 0 : 1);
  if (second == 0 || second == parent.node().count()) return false;
  const std::array pages = {parent.node().child(second - 1), parent.node().child(second)};
  parent.latch.release();
  TRY(fault_point("tree.merge.before_read"));
  const PagePin left_pin = TRY(cache_.pin(page_id(pages[0])));
  const PagePin right_pin = TRY(cache_.pin(page_id(pages[1])));
  const PagePin left_map = TRY(cache_.pin(Space::map_of(pages[0])));
  const PagePin right_map = TRY(cache_.pin(Space::map_of(pages[1])));

  const WriteLatch above(parent.pin);
  const TreeNode parent_node(above.body());
  const bool still_there = parent_node.belongs_to(id_) && parent_node.level() > 0 &&
                           second < parent_node.count() && parent_node.child(second - 1) == pages[0] &&
                           parent_node.child(second) == pages[1];
  if (!still_there) return false;
  const WriteLatch left(left_pin);
  const WriteLatch right(right_pin);
  const TreeNode left_node(left.body());
  const TreeNode right_node(right.body());
  if (!worth_merging(left_node, right_node)) return false;

  // The emptier leaf moves, as that logs less.
  const bool keep_left = left_node.level() > 0 || left_node.used_bytes() >= right_node.used_bytes();
  const WriteLatch& survivor = keep_left ? left : right;
  const WriteLatch& emptied = keep_left ? right : left;
  const NodeImage image = merged(survivor, TreeNode(emptied.body()), keep_left);

  const WriteLatch map(keep_left ? right_map : left_map);
  Change change(cache_);
  change.write(survivor, 0, view_of(image));
  change.set(emptied, 0, PageKind::kBlank);
  NodeEditor pointers(change, above);
  pointers.replace(second - 1, bytes_of(pages[keep_left ? 0 : 1]));
  pointers.erase(second);
  space.release(change, map, serial_of(id_), pages[keep_left ? 1 : 0]);
  change.commit();
  return true;
}

Result<bool> Tree::pull_root_up(Space& space, ReadNode root) const {
  const PageNumber child_page = root.node().child(0);
  const Lsn seen = root.latch.position();
  root.latch.release();
  const PagePin child_pin = TRY(cache_.pin(page_id(child_page)));
  const PagePin map_pin = TRY(cache_.pin(Space::map_of(child_page)));

  const WriteLatch top(root.pin);
  if (top.position() != seen) return false;
  const WriteLatch child(child_pin);
  const WriteLatch map(map_pin);
  Change change(cache_);
  change.write(top, 0, {child.body(), kPageBodyBytes});
  change.set(child, 0, PageKind::kBlank);
  space.release(change, map, serial_of(id_), child_page);
  change.commit();
  return true;
}

}  // namespace tideline
