#include "tree/tree.h"

#include "runtime/fault.h"

namespace tideline {
namespace {

void read_children_ahead(PageCache& cache, ReadLatch parent, std::size_t first) {
  std::array<PageId, 32> pages{};
  const TreeNode node(parent.body());
  const std::size_t count = std::min(pages.size(), node.count() - first);
  for (std::size_t i = 0; i < count; ++i) pages[i] = page_id(node.child(first + i));
  parent.release();
  cache.prefetch({pages.data(), count});
}

}  // namespace

void Tree::format(Change& change, const WriteLatch& root, TreeId id) {
  change.clear(root);
  NodeEditor(change, root).start(id, 0);
}

template <bool kExclusive>
Result<LatchedNode<kExclusive>> Tree::find(Target target, PageNumber hint, unsigned level) const {
  // The node that gave a pointer, as it was then. Without a latch between the two, the pointer may
  // be stale; but whatever makes it so also changes that node.
  struct Referrer {
    PageNumber page = 0;
    Lsn position;
    bool operator==(const Referrer&) const = default;
  };
  const PageNumber root = root_of(id_);
  Referrer referrer;
  Referrer misled_by;
  PageNumber page = hint != 0 ? hint : root;
  std::optional<unsigned> expected = hint != 0 ? std::optional(level) : std::nullopt;

  while (true) {
    PagePin pin = TRY(cache_.pin(page_id(page)));
    if (expected) TreeNode(page_body(pin.frame().page)).warm_ends();
    if (expected == level) {
      PageLatch<kExclusive> latch(pin);
      if (is_at(TreeNode(latch.body()), target, level)) {
        return LatchedNode<kExclusive>{std::move(pin), std::move(latch)};
      }
    } else {
      ReadLatch latch(pin);
      const TreeNode node(latch.body());
      if (!expected) {
        if (!node.belongs_to(id_)) {
          latch.release();
          // A restore leaves a free page as one that was never written.
          if (TRY(exists())) TRY(cache_.pin_written(page_id(root)));
          return fail(ErrorCode::kNotFound, "tree {} was dropped", serial_of(id_));
        }
        if (node.level() < level) return LatchedNode<kExclusive>{};
      }
      if (expected && node.belongs_to(id_)) node.warm_slots();
      if (!expected || is_at(node, target, *expected)) {
        referrer = {page, latch.position()};
        expected = std::max(node.level(), level + 1) - 1;
        if (node.level() == level) continue;
        const std::size_t index = node.child_index(target);
        page = node.child(index);
        // Going on from a leaf to the next one is what a pass in key order does.
        if (hint != 0 && index > 0 && node.child(index - 1) == hint && !cache_.holds(page_id(page))) {
          read_children_ahead(cache_, std::move(latch), index);
        }
        continue;
      }
    }
    if (referrer.page != 0 && referrer == misled_by) {
      return fail(ErrorCode::kCorrupt,
                  "page {} of tree {} points to page {}, which is not its child; resync this node",
                  referrer.page, serial_of(id_), page);
    }
    misled_by = referrer;
    page = root;
    expected.reset();
  }
}

template Result<ReadNode> Tree::find<false>(Target, PageNumber, unsigned) const;
template Result<WriteNode> Tree::find<true>(Target, PageNumber, unsigned) const;

PageNumber Tree::guess_leaf(ByteView key) const {
  const auto parent = find<false>({key}, 0, 1);
  return parent && parent->latch ? parent->node().child(parent->node().child_index({key})) : 0;
}

Result<bool> Tree::exists() const { return Space::owns(cache_, serial_of(id_), root_of(id_)); }

Result<> Tree::destroy(Space& space) const {
  // When this is repeated the root is free, and what it holds says nothing.
  if (TRY(exists())) {
    // The other pages stay as they are, but no descent reaches them any more.
    const PagePin pin = TRY(cache_.pin(page_id(root_of(id_))));
    const WriteLatch root(pin);
    if (TreeNode(root.body()).belongs_to(id_)) {
      Change change(cache_);
      change.set(root, 0, PageKind::kBlank);
      change.commit();
    }
  }
  TRY(fault_point("tree.destroy.after_root"));
  return space.release_all(serial_of(id_));
}

}  // namespace tideline
