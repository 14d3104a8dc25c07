// Growing a tree. Each step is one Change, and leaves a whole tree behind.
#include <algorithm>

#include "runtime/fault.h"
#include "tree/tree.h"

namespace tideline {
namespace {

struct Cut {
  std::size_t kept = 0;  // So many of the lowest entries stay; the others go to a new node.
  ByteView separator;
};

// The shortest key above `left` that is not above `right`. It is no longer than the cell of either,
// so each half has room for its new fence.
ByteView separator_between(ByteView left, ByteView right) {
  return right.substr(0, std::ranges::mismatch(left, right).in2 - right.begin() + 1);
}

std::size_t balanced_cut(TreeNode node, std::span<const std::uint16_t> order) {
  const std::size_t half = node.entries_bytes() / 2;
  std::size_t kept = 0;
  for (std::size_t bytes = 0; kept < order.size() && bytes < half; ++kept) {
    bytes += entry_bytes(node.key(order[kept]).size(), node.value(order[kept]).size());
  }
  // An inner node's middle key goes up, to neither half.
  return node.level() > 0 ? kept - 1 : kept;
}

// Whether keys seem to arrive in rising order, so that those below `rank` will stay as they are.
bool is_appending(TreeNode node, std::span<const std::uint16_t> order, std::size_t rank) {
  constexpr std::size_t kRun = 3;
  if (node.high().empty() && rank >= order.size() * 7 / 8) return true;
  if (node.level() > 0 || rank < kRun) return false;
  for (std::size_t back = 1; back <= kRun; ++back) {
    if (order[rank - back] != order.size() - back) return false;
  }
  return true;
}

Cut choose_cut(TreeNode node, std::span<const std::uint16_t> order, ByteView key) {
  const std::size_t rank =
      std::ranges::lower_bound(order, key, {}, [&](std::uint16_t index) { return node.key(index); }) -
      order.begin();
  if (order.size() == 1) {
    const ByteView only = node.key(0);
    return {rank, separator_between(std::min(only, key), std::max(only, key))};
  }
  std::size_t kept = balanced_cut(node, order);
  if (rank > kept && is_appending(node, order, rank)) kept = rank - 1;
  kept = std::clamp<std::size_t>(kept, 1, order.size() - 1);
  const ByteView first_moved = node.key(order[kept]);
  if (node.level() > 0) return {kept, first_moved};
  return {kept, separator_between(node.key(order[kept - 1]), first_moved)};
}

}  // namespace

Result<> Tree::make_room(Space& space, ByteView key, std::size_t bytes) const {
  return split(space, key, bytes, 0);
}

Result<> Tree::split(Space& space, ByteView key, std::size_t bytes, unsigned level) const {
  while (true) {
    ReadNode parent = TRY(find<false>({key}, 0, level + 1));
    if (!parent.latch) {
      TRY(push_root_down(space, level));
      return fault_point("tree.split.after_root");
    }
    const std::size_t parent_needs = TRY(split_child(space, std::move(parent), key, bytes));
    if (parent_needs == 0) return {};
    TRY(split(space, key, parent_needs, level + 1));
  }
}

Result<std::size_t> Tree::split_child(Space& space, ReadNode parent, ByteView key, std::size_t bytes) const {
  const unsigned level = parent.node().level() - 1;
  const PageNumber left_page = parent.node().child(parent.node().child_index({key}));
  parent.latch.release();
  const PagePin left_pin = TRY(cache_.pin(page_id(left_page)));
  {
    // All who append to a full leaf come here at once. Only the first should stop the parent's readers.
    const ReadLatch left(left_pin);
    if (const TreeNode node(left.body()); !is_at(node, {key}, level) || node.has_room(bytes)) return 0;
  }
  Space::Claim claim = TRY(space.reserve(serial_of(id_)));

  const WriteLatch above(parent.pin);
  const TreeNode parent_node(above.body());
  if (!is_at(parent_node, {key}, level + 1)) return 0;
  const std::size_t index = parent_node.child_index({key});
  if (parent_node.child(index) != left_page) return 0;
  const WriteLatch left(left_pin);
  const TreeNode full(left.body());
  if (full.has_room(bytes)) return 0;

  EntryOrder storage;
  const auto order = full.sorted(storage);
  const Cut cut = choose_cut(full, order, key);
  const std::size_t pointer_bytes = entry_bytes(cut.separator.size(), sizeof(PageNumber));
  if (!parent_node.has_room(pointer_bytes)) return pointer_bytes;

  NodeImage right_image{};
  NodeEditor upper(right_image);
  upper.start(id_, level);
  upper.set_low(cut.separator);
  upper.set_high(full.high());
  for (const std::uint16_t moved : order.subspan(cut.kept)) {
    upper.append(level > 0 && upper.count() == 0 ? ByteView() : full.key(moved), full.value(moved));
  }
  // To log the half that stays costs no more than to wipe the other, and a stub can then use all its room.
  const bool anew = level == 0 && cut.kept <= order.size() * 5 / 8;
  NodeImage left_image =
      anew ? full.packed(order.first(cut.kept), cut.separator) : load<NodeImage>(left.body());
  if (!anew) {
    NodeEditor lower(left_image);
    lower.keep(order.first(cut.kept));
    lower.set_high(cut.separator);
  }

  const WriteLatch right(claim.page());
  Change change(cache_);
  if (anew) change.clear(left);
  change.write(left, 0, view_of(left_image));
  change.clear(right);
  change.write(right, 0, view_of(right_image));
  NodeEditor(change, above).insert(index + 1, upper.low(), bytes_of(claim.number()));
  const WriteLatch map(claim.map());
  claim.record(change, map);
  change.commit();
  return 0;
}

// The root keeps its page, so it hands its contents to a new only child.
Result<> Tree::push_root_down(Space& space, unsigned level) const {
  const PagePin root_pin = TRY(cache_.pin(page_id(root_of(id_))));
  Space::Claim claim = TRY(space.reserve(serial_of(id_)));
  const WriteLatch root(root_pin);
  if (!is_at(TreeNode(root.body()), {}, level)) return {};

  const WriteLatch child(claim.page());
  const WriteLatch map(claim.map());
  Change change(cache_);
  change.clear(child);
  change.write(child, 0, {root.body(), kPageBodyBytes});
  change.clear(root);
  NodeEditor taller(change, root);
  taller.start(id_, level + 1);
  taller.append({}, bytes_of(claim.number()));
  claim.record(change, map);
  change.commit();
  return {};
}

}  // namespace tideline
