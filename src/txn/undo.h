// Putting rows back as they were. Readers never need this done: it only lets the next writer in,
// and lets a transaction's status be forgotten.
#pragma once

#include <deque>
#include <set>
#include <utility>

#include "tree/tree.h"
#include "txn/versions.h"

namespace tideline::txn {

// Removes rows. Once it has moved on from a leaf, it merges that if it is underfull, and moves a stale fence.
class RowRemover {
 public:
  explicit RowRemover(Space& space) : space_(space) {}

  // Undoes the writes of `writer` to this row that came after its write number `keep`. Gives the
  // header that the row is left with, if any. `known` may be the record at `known_at`.
  [[nodiscard]] Result<std::optional<RowHeader>> undo(TreeId tree, ByteView key, TransactionId writer,
                                                      std::uint64_t keep, const RowRecord* known = nullptr,
                                                      VersionRef known_at = {});
  // Lets `edit(NodeEditor&)` erase entries of the key's leaf, in one log record. Does nothing if the tree
  // is gone.
  template <class Edit>
  [[nodiscard]] Result<> edit_leaf(TreeId tree, ByteView key, Edit edit) {
    const WriteNode leaf = TRY(find(tree, key));
    if (leaf.latch) erase_from(leaf, key, edit);
    return {};
  }
  // Tidies the last leaf, or postpones that if a page cannot be had. Call it before a tree is destroyed.
  [[nodiscard]] Result<> leave_leaf();
  // Tidies the last leaf, and gives the failure for which one was postponed meanwhile. Without one, it tidies
  // those that were postponed earlier. After a failure, the next call tries again.
  [[nodiscard]] Result<> finish();
  [[nodiscard]] std::set<TreeId> postponed_trees() const;
  // Those with a leaf that was not postponed, since too many were already.
  [[nodiscard]] std::set<TreeId> take_forgotten_trees() { return std::exchange(forgotten_trees_, {}); }

 private:
  struct UntidyLeaf {
    TreeId tree;
    Bytes removed_key;
    Bytes low_fence;
    bool operator==(const UntidyLeaf&) const = default;
  };

  // Without a latch if the tree is gone.
  Result<WriteNode> find(TreeId tree, ByteView key);
  Result<> tidy(TreeId id, ByteView removed_key, ByteView low_fence);
  Result<> tidy_last_leaf();
  // Undoes in a copy what undo() will, so that the leaf changes once. Leaves it empty if the row is to go.
  Result<> take_back(Bytes& stored, std::uint64_t keep, const RowRecord* known, VersionRef known_at);
  template <class Edit>
  void erase_from(const WriteNode& leaf, ByteView key, Edit edit) {
    const std::size_t entries = leaf.node().count();
    Change change(space_.cache());
    NodeEditor editor(change, leaf.latch);
    edit(editor);
    if (editor.count() != entries) change.commit();
    untidy_ = editor.underfull() || editor.has_stale_low();
    if (!untidy_) return;
    removed_key_ = key;
    low_fence_ = editor.low();
  }

  Space& space_;
  TreeId tree_{};
  PageNumber leaf_ = 0;
  bool untidy_ = false;
  Bytes removed_key_;  // One of that leaf's.
  Bytes low_fence_;    // That leaf's. A split may part it from that key.
  std::deque<UntidyLeaf> postponed_;
  std::set<TreeId> forgotten_trees_;
  Result<> unreported_;  // Why one was postponed since the last finish().
  Bytes record_;
  Bytes stored_;
};

}  // namespace tideline::txn
