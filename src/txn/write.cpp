// Inserting, updating, erasing and locking rows.
#include <algorithm>

#include "tree/large.h"
#include "tree/unread_leaf.h"
#include "txn/history.h"
#include "txn/state.h"
#include "txn/undo.h"
#include "txn/unread_rows.h"

namespace tideline::txn {
namespace {

// After so many, the row is locked before it is handed back, so that a slow writer cannot starve.
constexpr unsigned kMaxLostRaces = 3;

Result<> check_key(ByteView key) {
  if (key.size() <= kMaxKeyBytes) return {};
  return fail(ErrorCode::kTooLarge, "a key of {} bytes exceeds the limit of {}", key.size(), kMaxKeyBytes);
}

// A key's latched leaf, at a moment when its row is absent, committed or this transaction's.
struct Newest {
  WriteNode leaf;
  std::optional<std::size_t> index;
  RowHeader header;
  ByteView stored;
  bool held = false;  // The exception: another open transaction's, for a caller that does not wait.

  [[nodiscard]] bool exists() const { return index && !header.has(RowHeader::kErased); }
};

// A row that is only locked exists whatever becomes of its holder, which an insertion need not await.
enum class Locks : bool { kAwait, kIgnore };
enum class Holder : bool { kAwait, kReport };

// One write to one tree.
class RowWriter {
 public:
  RowWriter(TransactionState& state, const Snapshot& snapshot, TreeId tree)
      : state_(state),
        reader_(state.reader),
        view_(snapshot.view()),
        history_(reader_, view_),
        tree_(state.database.cache, tree),
        start_(state.savepoint()) {}
  RowWriter(const RowWriter&) = delete;
  RowWriter& operator=(const RowWriter&) = delete;
  ~RowWriter() { state_.database.waits.leave_queue(state_.waiter); }

  // Runs `body`, which gives `done` if it wrote, between what every write needs before and after.
  template <class T, class Body>
  Result<T> run(NewVersion& version, T done, Body body) {
    if (view_.may_be_overtaken)
      return fail(ErrorCode::kReadOnly, "cannot write in a transaction on a standby");
    // A lock adds no data, and a deletion may need one first.
    TRY(state_.prepare_write(
        tree_.id(), version.operation == Operation::kErase || (version.flags & RowHeader::kLockOnly) != 0));
    primary_ = state_.database.primary.load();
    auto result = [&]() -> Result<T> {
      TRY(store_if_large(version));
      const T outcome = TRY(body());
      state_.database.waits.leave_queue(state_.waiter);
      if (outcome == done) {
        TRY(give_up_replaced_pages());
      } else if ((version.flags & RowHeader::kLarge) != 0) {
        TRY(state_.undo_since(start_));
      }
      return outcome;
    }();
    if (!result && reader_.own.writes != start_.writes) state_.spoil_since(start_);
    return result;
  }

  Result<Insertion> insert(ByteView key, const NewVersion& version, Row* existing, Holder holder);
  Result<bool> get_newest(ByteView key, Row& row);
  Result<bool> erase_key(ByteView key, const NewVersion& version);
  // A lock in a shared mode writes no version.
  Result<Outcome> replace(Row& row, const NewVersion& version, RowLock mode, Holder if_held);
  Result<Outcome> share_keys(Row& row, const NewVersion& version, Holder if_held);

 private:
  Result<> store_if_large(NewVersion& version);
  Result<> give_up_replaced_pages();
  Result<Newest> latch_newest(ByteView key, PageNumber hint, Locks locks = Locks::kAwait,
                              Holder if_held = Holder::kAwait);
  // Releases the latch.
  Result<> report_existing(Newest& newest, ByteView key, Row* existing);
  Result<> look_past_locks(RowHeader header, Row* existing);
  // Releases the latch. Empty if room had to be made first, so that the caller must look again.
  Result<std::optional<RowHeader>> put(Newest& newest, ByteView key, const NewVersion& version);
  // The same for a lock of a row that the transaction holds already. It writes only if this one is stronger.
  Result<std::optional<RowHeader>> lock_own(Newest& newest, ByteView key, NewVersion lock);
  Result<Outcome> catch_up(Row& row, Bytes stored, Aftermath after, Holder if_held);
  // Releases the latch.
  Result<> hand_back(Newest& newest, Row& row);
  [[nodiscard]] std::optional<RowHolder> sharer_in_the_way(ByteView key, RowLock wanted) const {
    return primary_->shared_rows.in_the_way(*primary_->lanes, tree_.id(), key, wanted, reader_.own.id);
  }
  void hold_shared(ByteView key, RowLock mode) {
    primary_->shared_rows.add(tree_.id(), key, mode, reader_.own.id, state_.shared_rows);
  }
  Result<> wait_apart(ByteView key, const RowHolder& holder);

  TransactionState& state_;
  VersionReader& reader_;
  const Snapshot::View& view_;
  RowHistory history_;
  Tree tree_;
  Savepoint start_;
  Primary* primary_ = nullptr;
  Bytes replaced_reference_;
  std::vector<PageNumber> shared_pages_;  // Sorted.
};

Result<> RowWriter::store_if_large(NewVersion& version) {
  if (!version.value || version.value->size() <= kMaxInlineValueBytes) return {};
  if (version.value->size() > kMaxValueBytes) {
    return fail(ErrorCode::kTooLarge, "a row of {} bytes exceeds the limit of {}", version.value->size(),
                kMaxValueBytes);
  }
  const auto record = [this](Space::Claim& claim) -> Result<> {
    TRY(state_.prepare_write(tree_.id(), false));
    return state_.append(SpaceRecord::of(RecordType::kFreeIfAborted, tree_.id(), claim.number()), &claim);
  };
  LargeWriter writer(*primary_->space, serial_of(tree_.id()), record);
  if (tree_.id() == state_.noted_tree) {
    state_.notes.begin_large_value(version.value->size());
    writer.log_whole([this](std::size_t bytes) { return state_.notes.payload_for_page(bytes); });
  }
  TRY(writer.write(*version.value, version.replaces, state_.large_reference));
  shared_pages_ = writer.take_shared_pages();
  version.value = state_.large_reference;
  version.flags |= RowHeader::kLarge;
  return {};
}

Result<> RowWriter::give_up_replaced_pages() {
  if (replaced_reference_.empty()) return {};
  TRY(list_large_value(tree_.cache(), replaced_reference_, state_.large_pages));
  for (const PageNumber page : state_.large_pages) {
    if (std::ranges::binary_search(shared_pages_, page)) continue;
    TRY(state_.append(SpaceRecord::of(RecordType::kFreeIfCommitted, tree_.id(), page)));
  }
  return {};
}

Result<Newest> RowWriter::latch_newest(ByteView key, PageNumber hint, Locks locks, Holder if_held) {
  while (true) {
    Newest newest{.leaf = TRY(tree_.find<true>({key}, hint))};
    hint = newest.leaf.number();
    newest.index = newest.leaf.node().find(key);
    if (!newest.index) return newest;
    newest.stored = newest.leaf.node().value(*newest.index);
    newest.header = header_of(newest.stored);
    const TransactionId writer = newest.header.writer;
    if (writer < view_.decided || writer == reader_.own.id) return newest;
    if (locks == Locks::kIgnore && newest.header.has(RowHeader::kLockOnly)) return newest;

    const RowHolder holder(primary_->lanes->of(writer), writer);
    if (holder.lane->active.load() == writer) {
      newest.held = if_held == Holder::kReport;
      if (newest.held) return newest;
      newest.leaf.latch.release();
      TRY(state_.database.waits.wait_for_row(state_.waiter, tree_.id(), key, holder));
      continue;
    }
    const std::optional<Lsn> fate = reader_.known_fate(writer);
    if (fate && *fate != RecentCommits::kAborted) {
      reader_.depend_on(*fate);
      return newest;
    }
    newest.leaf.latch.release();
    if (fate) {
      RowRemover remover(*primary_->space);
      TRY(remover.undo(tree_.id(), key, writer, 0));
    } else {
      reader_.remember_fate(writer, TRY(reader_.commit_of(view_, newest.header)));
    }
  }
}

Result<std::optional<RowHeader>> RowWriter::put(Newest& newest, ByteView key, const NewVersion& version) {
  LaneWriter& lane = state_.lane;
  VersionDraft& draft = state_.draft;
  draft.compose(lane, primary_->waypoints, {tree_.id(), key, newest.stored, reader_.own.writes + 1}, version);
  const bool leaf_is_full = draft.leaf_room > 0 && !newest.leaf.node().has_room(draft.leaf_room);
  if (leaf_is_full || !lane.has_room(draft.record.size())) {
    newest.leaf.latch.release();
    TRY(leaf_is_full ? tree_.make_room(*primary_->space, key, draft.leaf_room)
                     : lane.make_room(draft.record.size()));
    return std::nullopt;
  }
  if (version.operation && newest.exists() && newest.header.has(RowHeader::kLarge))
    replaced_reference_ = value_of(newest.stored);

  const WriteLatch versions(lane.last_page());
  Change change(tree_.cache());
  NodeEditor leaf(change, newest.leaf.latch);
  newest.index ? leaf.replace(*newest.index, draft.stored) : leaf.append(key, draft.stored);
  if (!newest.index) prepare_for_stub(tree_.cache(), change, newest.leaf.latch);
  lane.append(change, versions, draft.record);
  draft.add_waypoint(primary_->waypoints, tree_.cache());
  change.commit();
  newest.leaf.latch.release();
  ++reader_.own.writes;
  if (version.operation) state_.summary.add(tree_.id(), *version.operation, key);
  return header_of(draft.stored);
}

Result<std::optional<RowHeader>> RowWriter::lock_own(Newest& newest, ByteView key, NewVersion lock) {
  if ((lock.flags & RowHeader::kKeysLocked) == 0 ||
      newest.header.has(RowHeader::kKeysLocked | RowHeader::kFirst))
    return newest.header;
  if (newest.header.is_change()) lock.flags = RowHeader::kLocksOwnChange | RowHeader::kKeysLocked;
  return put(newest, key, lock);
}

Result<> RowWriter::hand_back(Newest& newest, Row& row) {
  row.stored = newest.stored;
  row.leaf = newest.leaf.number();
  newest.leaf.latch.release();
  return reader_.fill(view_, row.stored, row);
}

Result<Insertion> RowWriter::insert(ByteView key, const NewVersion& version, Row* existing, Holder holder) {
  PageNumber hint = state_.hints.of(tree_.id(), key);
  if (TRY(insert_unread(state_, tree_.id(), key, version, hint))) return Insertion::kDone;
  for (std::optional<RowHeader> checked_erasure;;) {
    Newest newest = TRY(latch_newest(key, hint, Locks::kIgnore, holder));
    if (newest.held) return Insertion::kHeld;
    hint = newest.leaf.number();
    if (!newest.exists()) {
      if (state_.isolation == Isolation::kRepeatableRead && newest.index &&
          newest.header != checked_erasure) {
        newest.leaf.latch.release();
        // A key shows one row. Ours would hide the erased one from the snapshot in this tree, but not in
        // the table's other trees, so an index and a scan would disagree.
        if (TRY(history_.snapshot_still_sees_row(newest.header))) {
          return fail(ErrorCode::kConflict,
                      "could not serialize access due to concurrent removal of the same key");
        }
        checked_erasure = newest.header;
        continue;
      }
      if (!TRY(put(newest, key, version))) continue;
      state_.hints.remember(tree_.id(), key, hint);
      return Insertion::kDone;
    }
    TRY(report_existing(newest, key, existing));
    return Insertion::kTaken;
  }
}

Result<bool> RowWriter::get_newest(ByteView key, Row& row) {
  Newest newest = TRY(latch_newest(key, 0, Locks::kIgnore));
  if (!newest.exists()) return false;
  TRY(report_existing(newest, key, &row));
  return true;
}

Result<> RowWriter::report_existing(Newest& newest, ByteView key, Row* existing) {
  if (existing != nullptr) {
    existing->key = existing->key_storage.assign(key);
    existing->keys_only = false;
    existing->read = 0;
    existing->may_be_locked = newest.header.has(RowHeader::kLockOnly) &&
                              primary_->lanes->of(newest.header.writer).active.load() == newest.header.writer;
    TRY(hand_back(newest, *existing));
  }
  newest.leaf.latch.release();
  return look_past_locks(newest.header, existing);
}

// A duplicate is the last real change, which is committed or our own.
Result<> RowWriter::look_past_locks(RowHeader header, Row* existing) {
  header = TRY(history_.last_change(header));
  const bool own = header.writer == reader_.own.id;
  const Lsn commit = own || header.writer < view_.decided ? Lsn() : TRY(reader_.commit_of(view_, header));
  reader_.depend_on(commit);
  if (existing == nullptr) return {};
  existing->rename_version(header);
  existing->committed_since_snapshot = commit > view_.position;
  existing->written_since_snapshot =
      own && TRY(reader_.record_of(view_, header)).write_number > view_.own_writes;
  return {};
}

Result<bool> RowWriter::erase_key(ByteView key, const NewVersion& version) {
  for (PageNumber hint = state_.hints.of(tree_.id(), key);;) {
    Newest newest = TRY(latch_newest(key, hint));
    hint = newest.leaf.number();
    state_.hints.remember(tree_.id(), key, hint);
    if (!newest.exists()) return false;
    if (TRY(put(newest, key, version))) return true;
  }
}

// Brings the row up to its newest version, under whatever key that is.
Result<Outcome> RowWriter::catch_up(Row& row, Bytes stored, Aftermath after, Holder if_held) {
  while (after.move && !after.changed_by_us) {
    if (after.move->to == kAnotherTree)
      return fail(ErrorCode::kConflict,
                  "tuple to be locked was already moved to another partition due to concurrent update");
    state_.database.waits.leave_queue(state_.waiter);
    row.key = row.key_storage = after.move->to;
    Newest newest = TRY(latch_newest(row.key, 0, Locks::kAwait, if_held));
    if (newest.held) return Outcome::kHeld;
    stored = newest.stored;
    newest.leaf.latch.release();
    const auto arrival = TRY(history_.find_arrival(newest.header, *after.move));
    if (!arrival) return Outcome::kGone;
    after = TRY(history_.trace_back(stored, *arrival));
  }
  if (after.changed_by_us) return Outcome::kOwnWrite;
  if (after.erased) return Outcome::kGone;
  row.stored = std::move(stored);
  TRY(reader_.fill(view_, row.stored, row));
  return Outcome::kChanged;
}

// Not in the row's own queue, where it could stand before or behind one that its holder does not block.
Result<> RowWriter::wait_apart(ByteView key, const RowHolder& holder) {
  Waits& waits = state_.database.waits;
  waits.leave_queue(state_.waiter);
  TRY(waits.wait_for_row(state_.waiter, tree_.id(), Bytes(key).append(bytes_of(holder.id)), holder));
  waits.leave_queue(state_.waiter);
  return {};
}

Result<Outcome> RowWriter::share_keys(Row& row, const NewVersion& version, Holder if_held) {
  if (row.header.writer == reader_.own.id && TRY(is_newest_unread(tree_, row))) return Outcome::kDone;
  while (true) {
    Newest newest = TRY(latch_newest(row.key, row.leaf, Locks::kAwait, Holder::kReport));
    const RowHeader header = newest.header;
    if (newest.held && header.bars_key_sharers()) {
      const RowHolder holder(primary_->lanes->of(header.writer), header.writer);
      newest.leaf.latch.release();
      if (if_held == Holder::kReport) return Outcome::kHeld;
      TRY(wait_apart(row.key, holder));
      continue;
    }
    const bool own = header.writer == reader_.own.id;
    // The lock comes before the look at the row's past, which a hot row would otherwise outrun.
    if (newest.exists() && !own) hold_shared(row.key, RowLock::kKeyShare);
    newest.leaf.latch.release();
    if (newest.index && !own && !TRY(history_.keys_changed(header, row.header))) return Outcome::kDone;
    return replace(row, version, RowLock::kKeyShare, if_held);
  }
}

Result<Outcome> RowWriter::replace(Row& row, const NewVersion& version, RowLock mode, Holder if_held) {
  const auto unless_repeatable = [&]() -> Result<> {
    if (state_.isolation == Isolation::kReadCommitted) return {};
    return fail(ErrorCode::kConflict, "could not serialize access due to concurrent update");
  };
  // REPEATABLE READ does not wait for a row that it could not write afterwards.
  Holder holder = state_.isolation == Isolation::kReadCommitted ? if_held : Holder::kReport;
  for (RowHeader expected = row.header;;) {
    Newest newest = TRY(latch_newest(row.key, row.leaf, Locks::kAwait, holder));
    row.leaf = newest.leaf.number();
    if (newest.held) {
      newest.leaf.latch.release();
      if (TRY(history_.changed_beneath_holder(newest.header, expected))) TRY(unless_repeatable());
      if (if_held == Holder::kReport) return Outcome::kHeld;
      holder = Holder::kAwait;
      continue;
    }
    if (!newest.index) {
      TRY(unless_repeatable());
      return Outcome::kGone;
    }
    const bool own = newest.header.writer == reader_.own.id;
    if (newest.header == expected) {
      if (const auto sharer = sharer_in_the_way(row.key, mode)) [[unlikely]] {
        newest.leaf.latch.release();
        if (if_held == Holder::kReport) return Outcome::kHeld;
        TRY(wait_apart(row.key, *sharer));
        continue;
      }
      if (mode < RowLock::kNoKeyUpdate) {
        if (!own) hold_shared(row.key, mode);
        return Outcome::kDone;
      }
      const bool locking = !version.operation;
      const auto header =
          TRY(locking && own ? lock_own(newest, row.key, version) : put(newest, row.key, version));
      if (!header) continue;
      if (locking) row.rename_version(*header);
      return Outcome::kDone;
    }

    if (!history_.plainly_updated(newest.header, expected)) {
      Bytes stored(newest.stored);
      newest.leaf.latch.release();
      const Aftermath after = TRY(history_.trace_back(stored, expected));
      if (!after.changed) {
        expected = newest.header;
        continue;
      }
      if (!after.changed_by_us) TRY(unless_repeatable());
      return catch_up(row, std::move(stored), after, if_held);
    }
    TRY(unless_repeatable());
    TRY(hand_back(newest, row));
    return Outcome::kChanged;
  }
}

Result<Outcome> replace_once(TransactionState& state, const Snapshot& snapshot, TreeId tree, Row& row,
                             NewVersion version, RowLock mode, Holder if_held = Holder::kAwait) {
  if (mode == RowLock::kUpdate && version.operation != Operation::kErase)
    version.flags |= RowHeader::kKeysLocked;
  std::optional<TransactionState::Attempt> attempt;
  if (state.records(snapshot.view(), tree)) attempt = {Bytes(row.key), state.reader.own.writes, mode};
  RowWriter writer(state, snapshot, tree);
  Result<Outcome> outcome = writer.run(version, Outcome::kDone, [&] {
    return mode == RowLock::kKeyShare ? writer.share_keys(row, version, if_held)
                                      : writer.replace(row, version, mode, if_held);
  });
  if (attempt && outcome) state.note_outcome(snapshot.view(), tree, *attempt, row, *outcome);
  return outcome;
}

constexpr NewVersion kLock{.flags = RowHeader::kLockOnly};

Result<Outcome> replace_row(TransactionState& state, const Snapshot& snapshot, TreeId tree, Row& row,
                            const NewVersion& version, RowLock mode) {
  Outcome outcome = TRY(replace_once(state, snapshot, tree, row, version, mode));
  state.lost_races = outcome == Outcome::kChanged ? state.lost_races + 1 : 0;
  if (state.lost_races < kMaxLostRaces) return outcome;
  while (outcome == Outcome::kChanged) outcome = TRY(replace_once(state, snapshot, tree, row, kLock, mode));
  return outcome == Outcome::kDone ? Outcome::kChanged : outcome;
}

Result<Insertion> insert_row(TransactionState& state, const Snapshot& snapshot, TreeId tree, ByteView key,
                             ByteView value, Row* existing, Holder holder) {
  TRY(check_key(key));
  NewVersion version{.operation = Operation::kInsert, .value = value};
  RowWriter writer(state, snapshot, tree);
  const Insertion insertion = TRY(
      writer.run(version, Insertion::kDone, [&] { return writer.insert(key, version, existing, holder); }));
  if (insertion == Insertion::kTaken && state.records(snapshot.view(), tree))
    state.note_key_met(snapshot.view(), tree, key);
  return insertion;
}

}  // namespace

Result<bool> Transaction::insert(const Snapshot& snapshot, TreeId tree, ByteView key, ByteView value,
                                 Row* existing) {
  return TRY(insert_row(*state_, snapshot, tree, key, value, existing, Holder::kAwait)) == Insertion::kDone;
}

Result<Insertion> Transaction::try_insert(const Snapshot& snapshot, TreeId tree, ByteView key, ByteView value,
                                          Row* existing) {
  return insert_row(*state_, snapshot, tree, key, value, existing, Holder::kReport);
}

Result<bool> Transaction::get_newest(const Snapshot& snapshot, TreeId tree, ByteView key, Row& row) {
  NewVersion none;
  RowWriter writer(*state_, snapshot, tree);
  const bool is_found = TRY(writer.run(none, true, [&] { return writer.get_newest(key, row); }));
  if (state_->records(snapshot.view(), tree))
    state_->note_key_met(snapshot.view(), tree, is_found ? row.key : key);
  return is_found;
}

Result<Outcome> Transaction::update(const Snapshot& snapshot, TreeId tree, Row& row, ByteView value,
                                    RowLock mode) {
  const LargeValue* replaces = row.holds_large_value() ? &row.large : nullptr;
  return replace_row(*state_, snapshot, tree, row, {Operation::kUpdate, 0, value, replaces}, mode);
}

Result<Outcome> Transaction::lock(const Snapshot& snapshot, TreeId tree, Row& row, RowLock mode) {
  return replace_row(*state_, snapshot, tree, row, kLock, mode);
}

Result<Outcome> Transaction::try_lock(const Snapshot& snapshot, TreeId tree, Row& row, RowLock mode) {
  return replace_once(*state_, snapshot, tree, row, kLock, mode, Holder::kReport);
}

Result<Outcome> Transaction::erase(const Snapshot& snapshot, TreeId tree, Row& row,
                                   std::optional<ByteView> moved_to) {
  if (moved_to) TRY(check_key(*moved_to));
  const auto flags = static_cast<std::uint8_t>(RowHeader::kErased | (moved_to ? RowHeader::kMoved : 0));
  return replace_row(*state_, snapshot, tree, row, {Operation::kErase, flags, moved_to}, RowLock::kUpdate);
}

Result<bool> Transaction::erase_key(const Snapshot& snapshot, TreeId tree, ByteView key) {
  NewVersion version{.operation = Operation::kErase, .flags = RowHeader::kErased};
  RowWriter writer(*state_, snapshot, tree);
  return writer.run(version, true, [&] { return writer.erase_key(key, version); });
}

}  // namespace tideline::txn
