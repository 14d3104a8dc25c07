// Changing how a row is stored, without a new version: see X10 in README.md.
#include "tree/tree.h"
#include "txn/meta.h"
#include "txn/state.h"

namespace tideline::txn {

Result<bool> Transaction::is_settled(const RowHeader& version) const {
  return version.writer < TRY(read_meta(state_->database.cache)).meta.settled;
}

Result<bool> Transaction::overwrite_settled(TreeId tree, const Row& row, ByteView value) {
  CHECK(value.size() <= row.value.size());
  if (row.header.has(RowHeader::kLarge) || !TRY(is_settled(row.header))) return false;
  TransactionState& state = *state_;
  TRY(state.prepare_write(tree, false));
  // A later shortcut would carry the old bytes into a version page.
  TRY(state.primary())->waypoints.forget(tree, row.key);
  state.draft.stored.assign(bytes_of(row.header)).append(value);

  PageCache& cache = state.database.cache;
  const WriteNode leaf = TRY(Tree(cache, tree).find<true>({row.key}, state.hints.of(tree, row.key)));
  state.hints.remember(tree, row.key, leaf.number());
  const auto index = leaf.node().find(row.key);
  if (!index || header_of(leaf.node().value(*index)) != row.header) return false;
  Change change(cache);
  NodeEditor(change, leaf.latch).replace(*index, state.draft.stored);
  change.commit();
  return true;
}

}  // namespace tideline::txn
