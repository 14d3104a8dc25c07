// Which calls add to a SERIALIZABLE transaction's reads, and which make one moot.
#include "txn/state.h"

namespace tideline::txn {
namespace {

// Right after a write has met a row's newest version, the row was that version at this position: it is no
// earlier than the version's commit, which the session now depends on, and no later than the meeting.
Lsn moment_of_meeting(const TransactionState& state, const Snapshot::View& view) {
  return std::max(view.position, state.reader.dependency);
}

Read read_of_version(const Snapshot::View& view, TreeId tree, ByteView key) {
  Read read = Read::of_key(tree, key, view.position, kAllColumns);
  read.is_strict = true;
  return read;
}

}  // namespace

void Transaction::note_version_read(const Snapshot& snapshot, TreeId tree, ByteView key) {
  if (state_->records(snapshot.view(), tree)) state_->reads->add(read_of_version(snapshot.view(), tree, key));
}

void TransactionState::note_key_read(const Snapshot::View& view, TreeId tree, ByteView key, Columns columns,
                                     Row& row, bool is_found) {
  // Its own version shows that it holds the row.
  if (is_found && lane.started() && row.header.writer == lane.id()) return;
  row.read = reads->add(Read::of_key(tree, key, view.position, columns));
  row.writes_at_read = reader.own.writes;
}

void TransactionState::note_key_met(const Snapshot::View& view, TreeId tree, ByteView key) {
  reads->add(Read::of_key(tree, key, moment_of_meeting(*this, view), kNoColumns));
}

void TransactionState::note_outcome(const Snapshot::View& view, TreeId tree, const Attempt& attempt, Row& row,
                                    Outcome outcome) {
  if (row.read == 0) return;
  // A write in between, as by a function in an assignment, may rest on the version that was read.
  if (outcome == Outcome::kChanged && attempt.key == row.key && attempt.writes == row.writes_at_read) {
    row.read = reads->read_again(row.read, tree, row.key, moment_of_meeting(*this, view));
    row.writes_at_read = reader.own.writes;
  } else if (outcome == Outcome::kChanged || outcome == Outcome::kGone) {
    // The statement has acted on two moments. An equal row under the same key would not make that good.
    reads->add(read_of_version(view, tree, attempt.key));
    row.read = 0;
  } else if (outcome == Outcome::kDone && attempt.mode >= RowLock::kNoKeyUpdate) {
    reads->note_hold(std::exchange(row.read, 0), tree, attempt.key);
  } else if (outcome == Outcome::kDone) {
    reads->note_key_lock(row.read, tree, attempt.key);
  }
}

void TransactionState::note_given_up(TreeId tree, ByteView key) {
  if (!is_catalog_tree(tree)) reads->add(Read::of_key(tree, key, database.cache.applied(), kAllColumns));
}

}  // namespace tideline::txn
