// Taking an erased key out of the fences. It is one Change, and leaves a whole tree behind.
#include <algorithm>
#include <vector>

#include "log/record.h"
#include "tree/tree.h"

namespace tideline {
namespace {

// The nodes that a boundary touches, in the order of their latches: the one in which it parts two children,
// and then the left and the right node of each level.
using Seam = std::vector<PagePin>;

// The shortest start of the leaf's first key that lies above its low fence, and so is no longer than that.
Bytes next_boundary(TreeNode leaf) {
  ByteView first = leaf.key(0);
  for (std::size_t index = 1; index < leaf.count(); ++index) first = std::min(first, leaf.key(index));
  return Bytes(first.substr(0, std::ranges::mismatch(leaf.low(), first).in2 - first.begin() + 1));
}

// An inner node that a split leaves has two children or more, so 2^32 pages make about as many levels.
constexpr unsigned kMostLevels = 35;
static_assert(2 * kMostLevels + 1 <= Change::kMaxPages);

// A fence that shrinks stays in its place, and only an inner node's slots change with it. The top node may be
// compacted.
bool fits_a_record(std::span<const WriteLatch> seam, std::size_t fence_bytes) {
  constexpr std::size_t kEditOverhead = 128;
  std::size_t bytes = kPageBytes + kEditOverhead;
  for (const WriteLatch& latch : seam.subspan(1))
    bytes += fence_bytes + TreeNode(latch.body()).count() * sizeof(Slot) + kEditOverhead;
  return bytes <= kMaxRecordBytes;
}

// Empty if the tree changed meanwhile, and none if one Change cannot hold its nodes.
Result<std::optional<Seam>> pin_seam(const Tree& tree, ByteView boundary) {
  Seam seam;
  for (unsigned level = 0; level <= kMostLevels; ++level) {
    ReadNode right = TRY(tree.find<false>({boundary}, 0, level));
    if (!right.latch) return Seam();
    const bool is_top = right.node().low() != boundary;
    right.latch.release();
    seam.push_back(std::move(right.pin));
    if (is_top) {
      std::ranges::reverse(seam);
      return level == 0 ? Seam() : std::move(seam);
    }
    ReadNode left = TRY(tree.find<false>({boundary, true}, 0, level));
    if (!left.latch) return Seam();
    left.latch.release();
    seam.push_back(std::move(left.pin));
  }
  return std::nullopt;
}

}  // namespace

Result<> Tree::move_stale_boundary(ByteView key) const {
  constexpr int kMostAttempts = 100;  // Only a damaged tree takes so many.
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    if (TRY(try_to_move_boundary(key))) break;
  }
  return {};
}

Result<bool> Tree::try_to_move_boundary(ByteView key) const {
  Bytes boundary;
  {
    const ReadNode leaf = TRY(find<false>({key}));
    if (!leaf.node().has_stale_low()) return true;
    boundary = leaf.node().low();
  }
  const std::optional<Seam> pinned = TRY(pin_seam(*this, boundary));
  if (!pinned) return true;
  const Seam& seam = *pinned;
  if (seam.empty()) return false;

  std::vector<WriteLatch> latches;
  latches.reserve(seam.size());
  const TreeNode top(latches.emplace_back(seam[0]).body());
  if (!is_at(top, {boundary}, seam.size() / 2)) return false;
  const std::size_t parting = top.child_index({boundary});
  if (parting == 0 || top.key(parting) != boundary) return false;
  for (std::size_t place = 1; place < seam.size(); ++place) {
    const bool is_left = place % 2 == 1;
    const TreeNode parent(latches[place <= 2 ? 0 : place - 2].body());
    if (page_id(parent.child(parent.child_index({boundary, is_left}))) != seam[place].id()) return false;
    latches.emplace_back(seam[place]);
  }
  const TreeNode leaf(latches.back().body());
  if (!leaf.has_stale_low() || !fits_a_record(latches, boundary.size())) return true;

  const Bytes moved = next_boundary(leaf);
  const PageNumber right_child = top.child(parting);
  Change change(cache_);
  NodeEditor pointers(change, latches[0]);
  pointers.erase(parting);
  pointers.insert(parting, moved, bytes_of(right_child));
  for (std::size_t place = 1; place < seam.size(); place += 2) {
    NodeEditor(change, latches[place]).set_high(moved);
    NodeEditor(change, latches[place + 1]).set_low(moved);
  }
  change.commit();
  return true;
}

}  // namespace tideline
