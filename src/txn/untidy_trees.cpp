#include "txn/untidy_trees.h"

#include <algorithm>

#include "txn/meta.h"

namespace tideline::txn {
namespace {

// Unused entries are zero. Earlier releases neither read nor write this part of the meta page.
using StoredTrees = std::array<TreeId, 880>;
static_assert(kUntidyTreesOffset + sizeof(StoredTrees) <= kPageBodyBytes);

constexpr int kLeavesAtOnce = 64;

}  // namespace

Result<> UntidyTrees::note() {
  if (!noted_) {
    const PagePin pin = TRY(cache_.pin(kMetaPage));
    const auto stored = load<StoredTrees>(ReadLatch(pin).body() + kUntidyTreesOffset);
    for (const TreeId tree : noted_.emplace(stored.begin(), std::ranges::find(stored, TreeId{})))
      to_search_[tree].clear();
  }
  for (const TreeId tree : remover_.take_forgotten_trees()) to_search_[tree].clear();
  std::set<TreeId> untidy = remover_.postponed_trees();
  for (const auto& [tree, reached] : to_search_) untidy.insert(tree);
  if (noted_ == untidy) return {};

  StoredTrees stored{};
  std::copy_n(untidy.begin(), std::min(untidy.size(), stored.size()), stored.begin());
  const PagePin pin = TRY(cache_.pin(kMetaPage));
  const WriteLatch page(pin);
  Change change(cache_);
  change.set(page, kUntidyTreesOffset, stored);
  change.commit();
  noted_ = std::move(untidy);
  return {};
}

Result<bool> UntidyTrees::search() {
  if (to_search_.empty() || !remover_.postponed_trees().empty()) return false;
  auto& [id, reached] = *to_search_.begin();
  const Tree tree(cache_, id);
  bool has_more = TRY(tree.exists());
  for (int leaves = 0; has_more && leaves < kLeavesAtOnce; ++leaves) {
    reached = TRY(tidy_leaf(tree, reached));
    has_more = !reached.empty();
  }
  if (!has_more) to_search_.erase(to_search_.begin());
  return true;
}

Result<Bytes> UntidyTrees::tidy_leaf(const Tree& tree, ByteView key) {
  Result<ReadNode> leaf = tree.find<false>({key});
  if (!leaf && leaf.error().code == ErrorCode::kNotFound) return Bytes();  // It is being dropped.
  if (!leaf) return fail(leaf.error());
  Bytes next(leaf->node().high());
  if (leaf->node().count() > 0 && !leaf->node().has_stale_low()) return next;
  leaf->latch.release();
  TRY(cache_.log().await_buffer_room());
  TRY(cache_.log().admit_clean_up());
  TRY(remover_.edit_leaf(tree.id(), key, [](NodeEditor& /*unchanged*/) {}));
  TRY(remover_.leave_leaf());
  return next;
}

}  // namespace tideline::txn
