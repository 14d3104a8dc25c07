#include "txn/unread_rows.h"

#include "pages/stubs.h"
#include "tree/unread_leaf.h"

namespace tideline::txn {

// The row's header is its lock (X3). The stub's filter has the key from now on, so a rival reads the leaf,
// finds that header and waits.
Result<bool> insert_unread(TransactionState& state, TreeId tree, ByteView key, const NewVersion& version,
                           PageNumber& hint, std::optional<ByteView> companion) {
  const Tree handle(state.database.cache, tree);
  if (Stubs& stubs = handle.cache().stubs(); stubs.are_checked())
    stubs.turn_out(page_id(handle.guess_leaf(key)));
  LaneWriter& lane = state.lane;
  VersionDraft& draft = state.draft;
  while (true) {
    {
      UnreadLeaf leaf(handle);
      if (!TRY(leaf.find(key, hint)) || !leaf.takes(key, sizeof(RowHeader) + version.value->size()) ||
          (companion && leaf.covers(*companion)))
        return false;
      draft.compose(lane, state.database.primary.load()->waypoints,
                    {tree, key, {}, state.reader.own.writes + 1}, version);
      if (lane.has_room(draft.record.size())) {
        const WriteLatch versions(lane.last_page());
        const auto add_record = [&](Change& change) { lane.append(change, versions, draft.record); };
        if (!leaf.insert(key, draft.stored, std::cref(add_record))) return false;
        break;
      }
    }
    TRY(lane.make_room(draft.record.size()));
  }
  ++state.reader.own.writes;
  state.summary.add(tree, Operation::kInsert, key);
  state.hints.remember(tree, key, hint);
  return true;
}

Result<bool> is_newest_unread(const Tree& tree, Row& row) {
  UnreadLeaf leaf(tree);
  Bytes stored;
  return TRY(leaf.find(row.key, row.leaf)) && leaf.look_up(row.key, stored) == UnreadLeaf::Answer::kFound &&
         header_of(stored) == row.header;
}

}  // namespace tideline::txn
