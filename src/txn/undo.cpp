#include "txn/undo.h"

namespace tideline::txn {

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
    TRY(finish());
  }
}

Result<> RowRemover::finish() {
  leaf_ = 0;
  if (!untidy_) return {};
  const Result<> done = tidy();
  untidy_ = !done && done.error().code != ErrorCode::kNotFound;
  return done;
}

// A merge can give the leaf its neighbour's fence.
Result<> RowRemover::tidy() {
  const Tree tree(space_.cache(), tree_);
  TRY(tree.shrink(space_, removed_key_));
  TRY(tree.move_stale_boundary(low_fence_));
  return tree.move_stale_boundary(removed_key_);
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
