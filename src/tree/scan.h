#pragma once

#include <optional>
#include <vector>

#include "tree/tree.h"

namespace tideline {

// Walks a range of keys by copying a leaf at a time, so it holds nothing between calls. An entry
// that is in the tree throughout is seen exactly once, whatever splits and merges meanwhile.
class LeafScan {
 public:
  // From `from` up to, but not including, `until`.
  LeafScan(Tree tree, ByteView from, std::optional<ByteView> until, Direction direction);

  // Moves to the next leaf, which may have no entry in the range. False at the end.
  [[nodiscard]] Result<bool> advance();

  [[nodiscard]] TreeNode leaf() const { return TreeNode(image_.data()); }
  [[nodiscard]] PageNumber leaf_number() const { return number_; }
  [[nodiscard]] Lsn leaf_position() const { return position_; }
  // Those in the range, in the order of the scan.
  [[nodiscard]] std::span<const std::uint16_t> entries() const { return {order_.data(), entry_count_}; }

 private:
  [[nodiscard]] Target target() const;
  Result<> read_ahead();

  Tree tree_;
  Bytes from_;   // What is left of the range.
  Bytes until_;  // Empty for no bound.
  bool forward_;
  bool finished_;

  std::vector<PageId> upcoming_;  // Hints, the next one last.
  std::size_t window_ = 2;

  PageNumber number_ = 0;
  Lsn position_;
  std::size_t entry_count_ = 0;
  EntryOrder order_;
  NodeImage image_;
};

}  // namespace tideline
