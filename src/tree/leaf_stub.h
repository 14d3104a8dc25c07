// The stub of a leaf. It allows an insertion, and proves most new keys absent.
//
// An insertion writes the count, a slot, and a cell just below the lowest. If the *gap* between slots and
// cells is zeros, both checksums of the page follow from those bytes and the two words at the gap's edges.
// The stub also has a filter of all keys, with those of tombstones and of uncommitted rows.
#pragma once

#include "pages/stub.h"
#include "tree/node.h"

namespace tideline {

// For PageOptions.
[[nodiscard]] const StubRules& leaf_stub_rules();

// A view of a stub that those rules have made.
class LeafStub {
 public:
  explicit LeafStub(const Stub& stub) : stub_(stub) {}

  [[nodiscard]] bool belongs_to(TreeId tree) const;
  // False only if the leaf surely lacks the key.
  [[nodiscard]] bool may_hold(ByteView key) const;
  [[nodiscard]] bool has_room(std::size_t entry_bytes) const;

  struct Insertion {
    Edit edit;
    bool leaves_use;  // Whether the stub is worth keeping afterwards.
  };
  // Needs has_room(). Gives the edit, whose runs lie in `runs`, and advances `stub` by it.
  [[nodiscard]] static Insertion insert(PageId leaf, Stub& stub, ByteView key, ByteView value, Bytes& runs);
  // The key's value, if the leaf's pending edits, as copied, show its whole entry.
  [[nodiscard]] std::optional<ByteView> find_in(ByteView pending_edits, ByteView key) const;

 private:
  const Stub& stub_;
};

// Whether most of the leaf's room lies between its cells, where a stub cannot use it.
[[nodiscard]] bool wastes_stub(TreeNode leaf);

}  // namespace tideline
