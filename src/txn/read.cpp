// Reading single rows.
#include "base/cache_lines.h"
#include "tree/unread_leaf.h"
#include "txn/history.h"
#include "txn/state.h"

namespace tideline::txn {

Result<bool> TransactionState::copy_newest(const Snapshot::View& view, TreeId tree, ByteView key,
                                           PageNumber hint, Row& row) {
  const Tree handle(database.cache, tree);
  if (hint == 0) hint = hints.of(tree, key);
  if (UnreadLeaf unread(handle); !view.may_be_overtaken && TRY(unread.find(key, hint))) {
    Bytes stored;  // Apart from the row, as the key may lie in its old value.
    const UnreadLeaf::Answer answer = unread.look_up(key, stored);
    if (answer == UnreadLeaf::Answer::kAbsent) return false;
    if (answer == UnreadLeaf::Answer::kFound) {
      row.key = row.key_storage.assign(key);
      row.stored = stored;
      row.leaf = hint;
      return true;
    }
  }
  auto leaf = handle.find<false>({key}, hint);
  if (!leaf) return reader.explain(view, leaf.error());
  hints.remember(tree, key, leaf->number());
  const auto index = leaf->node().find(key);
  if (index) {
    // In this order, as the key may lie in the row's old value.
    row.key = row.key_storage.assign(key);
    row.stored = leaf->node().value(*index);
    row.leaf = leaf->number();
  }
  const Lsn position = leaf->latch.position();
  leaf->latch.release();
  TRY(reader.confirm(view, position));
  return index.has_value();
}

Result<bool> Transaction::get(const Snapshot& snapshot, TreeId tree, ByteView key, Row& row, Fetch fetch,
                              Columns used) {
  TransactionState& state = *state_;
  const Snapshot::View& view = snapshot.view();
  const auto look_up = [&](ByteView wanted) -> Result<bool> {
    if (!TRY(state.copy_newest(view, tree, wanted, 0, row)) ||
        TRY(state.reader.recall(view, row.stored)) == Recalled::kAbsent) {
      return false;
    }
    row.keys_only = fetch == Fetch::kKeys;
    row.committed_since_snapshot = row.written_since_snapshot = false;
    TRY(state.reader.fill(view, row.stored, row));
    return true;
  };
  row.read = 0;
  if (!state.records(view, tree)) [[likely]]
    return look_up(key);
  const Bytes kept(key);  // It may lie in the row.
  const bool is_found = TRY(look_up(kept));
  state.note_key_read(view, tree, kept, fetch == Fetch::kKeys ? kNoColumns : used, row, is_found);
  return is_found;
}

Result<bool> Transaction::was_moved_since(const Snapshot& snapshot, TreeId tree, const Row& seen) {
  Row newest;
  if (!TRY(state_->copy_newest(snapshot.view(), tree, seen.key, seen.leaf, newest))) return false;
  return TRY(RowHistory(state_->reader, snapshot.view()).trace_back(newest.stored, seen.header))
      .move.has_value();
}

Result<std::optional<std::uint64_t>> Transaction::updates_since(const Snapshot& snapshot, TreeId tree,
                                                                const Row& seen) {
  Row newest;
  if (!TRY(state_->copy_newest(snapshot.view(), tree, seen.key, seen.leaf, newest))) return std::nullopt;
  return RowHistory(state_->reader, snapshot.view()).count_updates(header_of(newest.stored), seen.header);
}

void Transaction::warm() const { warm_lines({reinterpret_cast<const char*>(state_.get()), sizeof *state_}); }

void Transaction::expect(TreeId tree, ByteView key, std::size_t known_bytes) {
  state_->hints.expect(tree, key, known_bytes);
}

void Transaction::read_expected() { state_->hints.read_expected(state_->database.cache); }

bool Transaction::prefetching_pays() { return now() < Reading::of_this_task().last_miss + 1s; }

Result<std::optional<Bytes>> Transaction::key_after(TreeId tree, ByteView key, std::size_t leaves) {
  for (Bytes reached(key);;) {
    const ReadNode parent = TRY(Tree(state_->database.cache, tree).find<false>({reached}, 0, 1));
    if (!parent.latch) return std::nullopt;
    const TreeNode node = parent.node();
    const std::size_t index = node.child_index({reached}) + leaves;
    if (index < node.count()) return Bytes(node.key(index));
    if (node.high().empty()) return std::nullopt;
    reached = node.high();
    leaves = index - node.count();
    if (leaves == 0) return reached;
  }
}

}  // namespace tideline::txn
