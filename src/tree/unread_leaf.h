#pragma once

#include <functional>

#include "pages/stub.h"
#include "tree/tree.h"

namespace tideline {

// A leaf that is not in memory, as a primary's session reaches it through its stub. Whatever takes keys from
// a leaf also changes its parent (T1, T7), so this holds the parent's latch in place of the leaf's fences.
class UnreadLeaf {
 public:
  explicit UnreadLeaf(const Tree& tree) : tree_(tree) {}

  // False unless the key's leaf has a stub and no frame. `hint` is as for Tree::find(), and may be improved.
  [[nodiscard]] Result<bool> find(ByteView key, PageNumber& hint);

  // The others need that to be true.

  [[nodiscard]] bool covers(ByteView key) const;
  // Whether the leaf surely lacks the key, and has room for it.
  [[nodiscard]] bool takes(ByteView key, std::size_t value_bytes) const;
  // Needs takes(). Logs the insertion in one record with what `also` changes, whose latches the caller holds.
  // False, without a call of `also`, if the leaf has been read or changed meanwhile.
  [[nodiscard]] bool insert(ByteView key, ByteView value, const std::function<void(Change&)>& also);

  enum class Answer : std::uint8_t { kUnknown, kAbsent, kFound };
  // Knows most keys that are absent, and those that were inserted lately.
  [[nodiscard]] Answer look_up(ByteView key, Bytes& value) const;

 private:
  Result<bool> descend(ByteView key, PageNumber& hint);

  const Tree& tree_;
  ReadNode parent_;
  PageNumber leaf_ = 0;
  Stub stub_;
};

// For reading ahead: whether the leaf need not be read to look for this key, or to insert it. Only a hint.
// A key that is not `whole` stands for a new one.
[[nodiscard]] bool stub_spares_read(PageCache& cache, PageNumber leaf, ByteView key, bool whole);

// Call it after an insertion into a latched leaf, in the same Change. It asks for the leaf to keep a stub,
// and may write the leaf anew for that.
void prepare_for_stub(PageCache& cache, Change& change, const WriteLatch& leaf);

}  // namespace tideline
