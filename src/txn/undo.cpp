#include "txn/undo.h"

namespace tideline::txn {

Result<WriteNode> RowRemover::find(TreeId tree, ByteView key) {
  while (true) {
    auto leaf = Tree(space_.cache(), tree).find<true>({key}, tree == tree_ ? leaf_ : 0);
    if (!leaf && leaf.error().code == ErrorCode::kNotFound) return WriteNode{};
    if (!leaf) return leaf;
    if (!underfull_ || (tree == tree_ && leaf->number() == leaf_)) {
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
  if (!std::exchange(underfull_, false)) return {};
  return Tree(space_.cache(), tree_).shrink(space_, removed_key_);
}

Result<std::optional<RowHeader>> RowRemover::undo(TreeId tree, ByteView key, TransactionId writer,
                                                  std::uint64_t keep, const RowRecord* known,
                                                  VersionRef known_at) {
  RowRecord record = known != nullptr ? *known : RowRecord();
  while (true) {
    WriteNode leaf = TRY(find(tree, key));
    const auto index = leaf.latch ? leaf.node().find(key) : std::nullopt;
    if (!index) return std::nullopt;
    const ByteView present = leaf.node().value(*index);
    const RowHeader header = header_of(present);
    if (header.writer != writer) return header;

    if (header.undo != known_at) {
      leaf.latch.release();
      TRY(copy_record(space_.cache(), header.undo, record_));
      record = TRY(RowRecord::decode(record_));
      known_at = header.undo;
      continue;
    }
    if (record.write_number <= keep) return header;
    if (!record.previous) {
      erase_from(leaf, key, [&](NodeEditor& editor) { editor.erase(*index); });
      return std::nullopt;
    }

    stored_ = present;
    TRY(record.previous->restore(stored_));
    if (stored_.size() > present.size() && !leaf.node().has_room(stored_.size() - present.size())) {
      const std::size_t growth = stored_.size() - present.size();
      leaf.latch.release();
      TRY(Tree(space_.cache(), tree).make_room(space_, key, growth));
      continue;
    }
    Change change(space_.cache());
    NodeEditor(change, leaf.latch).replace(*index, stored_);
    change.commit();
    if (record.previous->header.writer != writer) return record.previous->header;
  }
}

}  // namespace tideline::txn
