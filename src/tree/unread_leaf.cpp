#include "tree/unread_leaf.h"

#include "pages/stubs.h"
#include "tree/leaf_stub.h"

namespace tideline {
namespace {

constexpr std::size_t kBusyBytes = kPageBytes / 8;

struct InsertedRuns {
  Bytes bytes;
};

}  // namespace

Result<bool> UnreadLeaf::find(ByteView key, PageNumber& hint) {
  PageCache& cache = tree_.cache();
  Stubs& stubs = cache.stubs();
  if (stubs.empty() || !cache.writable()) return false;
  // A hint is seldom wrong, and spares the descent where the leaf is in memory.
  if (hint != 0 && !stubs.may_serve(page_id(hint))) return false;
  if (!TRY(descend(key, hint))) return false;
  while (stubs.are_checked()) {
    const std::pair checked(leaf_, stub_.position);
    parent_.latch.release();
    TRY(stubs.check(cache, page_id(leaf_), stub_));
    if (!TRY(descend(key, hint))) return false;
    if (checked == std::pair(leaf_, stub_.position)) break;
  }
  return true;
}

Result<bool> UnreadLeaf::descend(ByteView key, PageNumber& hint) {
  parent_ = TRY(tree_.find<false>({key}, 0, 1));
  if (!parent_.latch) return false;
  hint = leaf_ = parent_.node().child(parent_.node().child_index({key}));
  if (tree_.cache().stubs().find(page_id(leaf_), stub_) && LeafStub(stub_).belongs_to(tree_.id()))
    return true;
  parent_.latch.release();
  return false;
}

bool UnreadLeaf::covers(ByteView key) const {
  const TreeNode parent = parent_.node();
  return parent.covers({key}) && parent.child(parent.child_index({key})) == leaf_;
}

bool UnreadLeaf::takes(ByteView key, std::size_t value_bytes) const {
  const LeafStub leaf(stub_);
  return leaf.has_room(entry_bytes(key.size(), value_bytes)) && !leaf.may_hold(key) &&
         tree_.cache().stubs().takes_edits();
}

bool UnreadLeaf::insert(ByteView key, ByteView value, const std::function<void(Change&)>& also) {
  Stubs& stubs = tree_.cache().stubs();
  stubs.want(page_id(leaf_));
  const auto [edit, leaves_use] =
      LeafStub::insert(page_id(leaf_), stub_, key, value, task_local<InsertedRuns>().bytes);
  return stubs.commit(tree_.cache(), edit, stub_, leaves_use, also);
}

UnreadLeaf::Answer UnreadLeaf::look_up(ByteView key, Bytes& value) const {
  Stubs& stubs = tree_.cache().stubs();
  const LeafStub leaf(stub_);
  const bool may_hold = leaf.may_hold(key);
  Bytes edits;
  if (!stubs.is_current(page_id(leaf_), stub_, may_hold ? &edits : nullptr)) return Answer::kUnknown;
  if (may_hold) {
    const std::optional<ByteView> found = leaf.find_in(edits, key);
    if (!found) return Answer::kUnknown;
    value = *found;
  }
  stubs.count_read();
  return may_hold ? Answer::kFound : Answer::kAbsent;
}

bool stub_spares_read(PageCache& cache, PageNumber leaf, ByteView key, bool whole) {
  Stubs& stubs = cache.stubs();
  Stub stub;
  return !stubs.empty() && stubs.find(page_id(leaf), stub) && stubs.takes_edits() &&
         (!whole || !LeafStub(stub).may_hold(key));
}

void prepare_for_stub(PageCache& cache, Change& change, const WriteLatch& leaf) {
  Stubs& stubs = cache.stubs();
  stubs.want(leaf.id());
  if (!stubs.expects(leaf.id())) return;
  // An insertion is no reason to keep the frame, since the next will not need it. Reads still are, and so are
  // many insertions in a row, or a busy account would often wait for the disk while it is locked.
  Frame& frame = leaf.frame();
  if (frame.dirty() && frame.changed.bytes() > kBusyBytes) return;
  frame.referenced.store(false, std::memory_order_relaxed);
  if (frame.heat.load(std::memory_order_relaxed) != 0) return;
  NodeEditor node(change, leaf);
  if (!wastes_stub(node) || !stubs.take_turn_to_rewrite()) return node.wipe_gap();
  EntryOrder order;
  const NodeImage image = node.packed(node.sorted(order), node.high());
  change.clear(leaf);
  change.write(leaf, 0, view_of(image));
}

}  // namespace tideline
