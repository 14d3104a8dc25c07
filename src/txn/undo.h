// Putting rows back as they were. Readers never need this done: it only lets the next writer in,
// and lets a transaction's status be forgotten.
#pragma once

#include "tree/tree.h"
#include "txn/versions.h"

namespace tideline::txn {

// Removes rows, and merges each leaf that it leaves underfull once it has moved on from it.
class RowRemover {
 public:
  explicit RowRemover(Space& space) : space_(space) {}

  // Undoes the writes of `writer` to this row that came after its write number `keep`. Gives the
  // header that the row is left with, if any. `known` may be the record at `known_at`.
  [[nodiscard]] Result<std::optional<RowHeader>> undo(TreeId tree, ByteView key, TransactionId writer,
                                                      std::uint64_t keep, const RowRecord* known = nullptr,
                                                      VersionRef known_at = {});
  // Removes the row if its header satisfies `wanted`; otherwise gives that header, if any.
  template <class Wanted>
  [[nodiscard]] Result<std::optional<RowHeader>> remove_if(TreeId tree, ByteView key, Wanted wanted) {
    const WriteNode leaf = TRY(find(tree, key));
    const auto index = leaf.latch ? leaf.node().find(key) : std::nullopt;
    if (!index) return std::nullopt;
    const RowHeader header = header_of(leaf.node().value(*index));
    if (!wanted(header)) return header;
    remove(leaf, *index, key);
    return std::nullopt;
  }
  // Call at the end, and before a tree is destroyed.
  [[nodiscard]] Result<> finish();

 private:
  // Without a latch if the tree is gone.
  Result<WriteNode> find(TreeId tree, ByteView key);
  void remove(const WriteNode& leaf, std::size_t index, ByteView key);

  Space& space_;
  TreeId tree_{};
  PageNumber leaf_ = 0;
  bool underfull_ = false;
  Bytes removed_key_;  // One of that leaf's.
  Bytes record_;
  Bytes stored_;
};

}  // namespace tideline::txn
