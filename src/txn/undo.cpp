#include "txn/undo.h"

#include <algorithm>

namespace tideline::txn {
namespace {

constexpr std::size_t kMostPostponed = 4096;

// That can last, as when a restore on demand cannot fetch it.
bool is_for_lack_of_a_page(const Error& error) {
  return error.code == ErrorCode::kIo || error.code == ErrorCode::kCorrupt ||
         error.code == ErrorCode::kDiskFull;
}

// That is no failure of clean-up, which must go on to what frees pages. The leaf only waits.
bool lacks_room(const Result<>& done) { return !done && done.error().code == ErrorCode::kDiskFull; }

}  // namespace

Result<WriteNode> RowRemover::find(TreeId tree, ByteView key) {
  while (true) {
    auto leaf = Tree(space_.cache(), tree).find<true>({key}, tree == tree_ ? leaf_ : 0);
    if (!leaf && leaf.error().code == ErrorCode::kNotFound) return WriteNode{};
    if (!leaf) return leaf;
    if (!untidy_ || (tree == tree_ && leaf->node().low() == low_fence_)) {
      tree_ = tree;
      leaf_ = leaf->number();
      return leaf;
    }
    leaf->latch.release();
    TRY(leave_leaf());
  }
}

Result<> RowRemover::leave_leaf() {
  const Result<> done = tidy_last_leaf();
  if (done || !is_for_lack_of_a_page(done.error())) return done;
  untidy_ = false;
  if (!lacks_room(done)) unreported_ = done;
  UntidyLeaf leaf{tree_, removed_key_, low_fence_};
  if (postponed_.size() == kMostPostponed) {
    forgotten_trees_.insert(tree_);
  } else if (std::ranges::count(postponed_, leaf) == 0) {
    postponed_.push_back(std::move(leaf));
  }
  return {};
}

std::set<TreeId> RowRemover::postponed_trees() const {
  std::set<TreeId> trees;
  for (const UntidyLeaf& leaf : postponed_) trees.insert(leaf.tree);
  return trees;
}

Result<> RowRemover::finish() {
  const Result<> last = tidy_last_leaf();
  TRY(lacks_room(last) ? leave_leaf() : last);
  TRY(std::exchange(unreported_, {}));
  for (; !postponed_.empty(); postponed_.pop_back()) {
    // To the end first, so that one that keeps failing does not hold the others up.
    std::ranges::rotate(postponed_, postponed_.begin() + 1);
    const UntidyLeaf& leaf = postponed_.back();
    if (!TRY(Tree(space_.cache(), leaf.tree).exists())) continue;
    const Result<> done = tidy(leaf.tree, leaf.removed_key, leaf.low_fence);
    if (!done) return lacks_room(done) ? Result<>() : done;
  }
  return {};
}

Result<> RowRemover::tidy_last_leaf() {
  leaf_ = 0;
  if (untidy_) TRY(tidy(tree_, removed_key_, low_fence_));
  untidy_ = false;
  return {};
}

// A merge can give the leaf its neighbour's fence.
Result<> RowRemover::tidy(TreeId id, ByteView removed_key, ByteView low_fence) {
  const Tree tree(space_.cache(), id);
  Result<> done = tree.shrink(space_, removed_key);
  if (done) done = tree.move_stale_boundary(low_fence);
  if (done) done = tree.move_stale_boundary(removed_key);
  return done || done.error().code == ErrorCode::kNotFound ? Result<>() : done;
}

Result<> RowRemover::take_back(Bytes& stored, std::uint64_t keep, const RowRecord* known,
                               VersionRef known_at) {
  const TransactionId writer = header_of(stored).writer;
  for (RowHeader version = header_of(stored); version.writer == writer; version = header_of(stored)) {
    const bool is_known = known != nullptr && version.undo == known_at;
    if (!is_known) TRY(copy_record(space_.cache(), version.undo, record_));
    const RowRecord record = is_known ? *known : TRY(RowRecord::decode(record_));
    if (record.write_number <= keep) break;
    if (!record.previous) {
      stored.clear();
      break;
    }
    const std::optional<Shortcut> shortcut = is_known || keep > 0 ? std::nullopt : Shortcut::after(record_);
    const bool skips = shortcut && shortcut->position == Shortcut::kWithinOneHold;
    TRY((skips ? shortcut->version : *record.previous).restore(stored));
  }
  return {};
}

Result<std::optional<RowHeader>> RowRemover::undo(TreeId tree, ByteView key, TransactionId writer,
                                                  std::uint64_t keep, const RowRecord* known,
                                                  VersionRef known_at) {
  for (std::optional<RowHeader> taken_back;;) {
    WriteNode leaf = TRY(find(tree, key));
    if (!leaf.latch) return std::nullopt;
    const auto index = leaf.node().find(key);
    if (!index) {
      // Whoever erased it may not have come to tidy the leaf.
      erase_from(leaf, key, [](NodeEditor&) {});
      return std::nullopt;
    }
    const ByteView present = leaf.node().value(*index);
    const RowHeader header = header_of(present);
    if (header.writer != writer) return header;

    if (std::exchange(taken_back, header) != header) {
      stored_ = present;
      const bool reads_pages = known == nullptr || header.undo != known_at ||
                               known->previous_header().value_or(RowHeader()).writer == writer;
      if (reads_pages) leaf.latch.release();
      TRY(take_back(stored_, keep, known, known_at));
      if (!stored_.empty() && header_of(stored_) == header) return header;
      if (reads_pages) continue;
    }
    if (stored_.empty()) {
      erase_from(leaf, key, [&](NodeEditor& editor) { editor.erase(*index); });
      return std::nullopt;
    }
    if (stored_.size() > present.size() && !leaf.node().has_room(stored_.size() - present.size())) {
      const std::size_t growth = stored_.size() - present.size();
      leaf.latch.release();
      TRY(Tree(space_.cache(), tree).make_room(space_, key, growth));
      continue;
    }
    Change change(space_.cache());
    NodeEditor(change, leaf.latch).replace(*index, stored_);
    change.commit();
    return header_of(stored_);
  }
}

}  // namespace tideline::txn
