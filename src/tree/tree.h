// A B+tree whose readers hold one latch at a time. README.md argues why that is enough.
#pragma once

#include "pages/pages.h"
#include "tree/node.h"
#include "tree/space.h"

namespace tideline {

template <bool kExclusive>
struct LatchedNode {
  PagePin pin;
  PageLatch<kExclusive> latch;

  [[nodiscard]] TreeNode node() const { return TreeNode(latch.body()); }
  [[nodiscard]] PageNumber number() const { return static_cast<PageNumber>(pin.id()); }
};

using ReadNode = LatchedNode<false>;
using WriteNode = LatchedNode<true>;

// A handle that holds nothing. Call it without latches. Callers edit leaves with a NodeEditor.
class Tree {
 public:
  Tree(PageCache& cache, TreeId id) : cache_(cache), id_(id) {}

  // Writes an empty root.
  static void format(Change& change, const WriteLatch& root, TreeId id);

  // The node at `level` that covers the target; without a latch if the tree is not that tall.
  // `hint` is any page that once was in the tree, or 0. kNotFound once the tree is destroyed.
  template <bool kExclusive>
  [[nodiscard]] Result<LatchedNode<kExclusive>> find(Target target, PageNumber hint = 0,
                                                     unsigned level = 0) const;

  // A hint for find(), without reading the leaf. Zero if the root is the leaf, or on any failure.
  [[nodiscard]] PageNumber guess_leaf(ByteView key) const;

  // Splits the leaf of `key` unless it has `bytes` to spare. Look again afterwards: one split may
  // not be enough, and others may have used the room.
  [[nodiscard]] Result<> make_room(Space& space, ByteView key, std::size_t bytes) const;
  // Merges the leaf of `key` with its neighbours while it is underfull and they fit together. An empty one
  // always goes, but that may take a new page, and so fail with kDiskFull.
  [[nodiscard]] Result<> shrink(Space& space, ByteView key) const;
  // If the leaf of `key` has a stale low fence, moves that up to its first key, so that no backup holds it.
  [[nodiscard]] Result<> move_stale_boundary(ByteView key) const;
  // By the space map. Ask this first if the tree may be gone: a free page can hold anything, even its root.
  [[nodiscard]] Result<bool> exists() const;
  // Frees all that the tree's serial number owns. Nobody may be using the tree. May be repeated.
  [[nodiscard]] Result<> destroy(Space& space) const;

  [[nodiscard]] TreeId id() const { return id_; }
  [[nodiscard]] PageCache& cache() const { return cache_; }

 private:
  [[nodiscard]] bool is_at(TreeNode node, Target target, unsigned level) const {
    return node.belongs_to(id_) && node.level() == level && node.covers(target);
  }
  Result<> split(Space& space, ByteView key, std::size_t bytes, unsigned level) const;
  // Gives the bytes that the parent must find first, or 0.
  Result<std::size_t> split_child(Space& space, ReadNode parent, ByteView key, std::size_t bytes) const;
  Result<> push_root_down(Space& space, unsigned level) const;

  Result<> merge_upwards(Space& space, ByteView key) const;
  // False unless the leaf of `key` is empty and has a neighbour.
  Result<bool> make_room_for_fence(Space& space, ByteView key) const;
  Result<bool> merge(Space& space, ByteView key, unsigned level) const;
  Result<bool> merge_children(Space& space, ReadNode parent, ByteView key, bool leftwards) const;
  Result<bool> pull_root_up(Space& space, ReadNode root) const;
  // False if another has changed the same nodes meanwhile.
  Result<bool> try_to_move_boundary(ByteView key) const;

  PageCache& cache_;
  TreeId id_;
};

}  // namespace tideline
