// Writes many rows of one leaf under one latch and in one log record. It writes just what the calls
// for single rows would, and leaves them whatever is not plain: waits, conflicts and large values.
#include "tree/unread_leaf.h"
#include "txn/unread_rows.h"

namespace tideline::txn {
namespace {

// With so many writes to a leaf, editing a copy and logging its difference is cheaper.
constexpr std::size_t kWritesWorthACopy = 6;
constexpr std::size_t kSlotsWorthAGuess = 3;
constexpr std::size_t kWritesOfScatteredLeaf = 16;
constexpr std::size_t kAbsent = kMaxEntries;

bool is_insertion(const BatchWrite& write) {
  return write.action == BatchWrite::kInsert || write.action == BatchWrite::kLoad;
}

ByteView greatest_key(TreeNode node) {
  ByteView greatest;
  for (std::size_t index = 0; index < node.count(); ++index) greatest = std::max(greatest, node.key(index));
  return greatest;
}

class BatchWriter {
 public:
  BatchWriter(TransactionState& state, const Snapshot::View& view, TreeId tree,
              std::span<const BatchWrite> writes)
      : state_(state), view_(view), tree_(state.database.cache, tree), writes_(writes) {}

  Result<std::size_t> run() {
    while (done_ < writes_.size()) {
      TRY(state_.prepare_write(tree_.id(), writes_[done_].action == BatchWrite::kErase));
      const std::size_t first = done_;
      PageNumber hint = state_.hints.of(tree_.id(), writes_[done_].key);
      if (TRY(write_unread(hint))) continue;
      const Obstacle obstacle = TRY(write_leaf(hint));
      if (obstacle == Obstacle::kOtherLeaf && done_ - first < kWritesOfScatteredLeaf) read_leaves_ahead();
      if (obstacle == Obstacle::kNotPlain) break;
      if (obstacle == Obstacle::kLaneIsFull) TRY(state_.lane.make_room(state_.draft.record.size()));
      if (obstacle == Obstacle::kLeafIsFull) {
        TRY(tree_.make_room(*TRY(state_.primary())->space, writes_[done_].key, state_.draft.leaf_room));
      }
    }
    return done_;
  }

 private:
  enum class Obstacle : std::uint8_t { kNone, kOtherLeaf, kLeafIsFull, kLaneIsFull, kNotPlain };

  // With random keys each write would otherwise wait for a read of its own.
  void read_leaves_ahead() {
    if (done_ < read_ahead_ || !Transaction::prefetching_pays()) return;
    std::vector<PageId> leaves;
    PageNumber last = 0;
    std::size_t before = 0;  // So many writes in a row had that leaf.
    for (read_ahead_ = done_; read_ahead_ < writes_.size() && leaves.size() < tree_.cache().prefetch_limit();
         ++read_ahead_) {
      const BatchWrite& write = writes_[read_ahead_];
      const PageNumber leaf = tree_.guess_leaf(write.key);
      before = std::exchange(last, leaf) == leaf ? before + 1 : 0;
      if (leaf == 0 || (!leaves.empty() && leaves.back() == page_id(leaf))) continue;
      if (write.action != BatchWrite::kInsert || before >= kWritesWorthACopy ||
          !stub_spares_read(tree_.cache(), leaf, write.key, true))
        leaves.push_back(page_id(leaf));
    }
    tree_.cache().prefetch(leaves);
  }

  // A leaf that gets many rows is read, since one record for all of them is far shorter.
  Result<bool> write_unread(PageNumber& hint) {
    const BatchWrite& write = writes_[done_];
    if (write.action != BatchWrite::kInsert || !is_plain(write, {})) return false;
    const std::size_t later = done_ + kWritesWorthACopy;
    const bool written = TRY(
        insert_unread(state_, tree_.id(), write.key, {.operation = Operation::kInsert, .value = write.value},
                      hint, later < writes_.size() ? std::optional(writes_[later].key) : std::nullopt));
    if (written) ++done_;
    return written;
  }

  Result<Obstacle> write_leaf(PageNumber hint) {
    const WriteNode leaf = TRY(tree_.find<true>({writes_[done_].key}, hint));
    state_.hints.remember(tree_.id(), writes_[done_].key, leaf.number());
    const WriteLatch versions = state_.lane.has_room(0) ? WriteLatch(state_.lane.last_page()) : WriteLatch();
    const std::size_t first = done_;
    const bool copied = done_ + kWritesWorthACopy < writes_.size() &&
                        leaf.node().covers({writes_[done_ + kWritesWorthACopy].key});
    if (copied) std::memcpy(image_.data(), leaf.latch.body(), image_.size());
    Change change(tree_.cache());
    NodeEditor node = copied ? NodeEditor(image_) : NodeEditor(change, leaf.latch);
    records_.clear();
    greatest_key_.reset();
    if (copied && is_insertion(writes_[done_])) greatest_key_ = greatest_key(leaf.node());

    Obstacle obstacle = Obstacle::kNone;
    while (done_ < writes_.size() && (obstacle = write(node, writes_[done_])) == Obstacle::kNone) ++done_;
    if (done_ == first) return obstacle;
    if (copied) change.write(leaf.latch, 0, view_of(image_));
    // Not where rows come in bulk: such leaves fill up, and need no stub.
    if (!copied && writes_[first].action == BatchWrite::kInsert)
      prepare_for_stub(tree_.cache(), change, leaf.latch);
    if (!records_.empty()) state_.lane.append(change, versions, records_);
    change.commit();
    return obstacle;
  }

  // Keys often come in order: past all of the leaf's, or each in a slot just after the last.
  std::size_t find(TreeNode node, ByteView key) {
    if (greatest_key_ && *greatest_key_ < key) {
      greatest_key_ = key;
      return kAbsent;
    }
    for (const std::size_t end = std::min(next_index_ + kSlotsWorthAGuess, node.count()); next_index_ < end;
         ++next_index_) {
      if (node.key(next_index_) == key) return next_index_++;
    }
    const auto index = node.find(key);
    if (index) next_index_ = *index + 1;
    return index.value_or(kAbsent);
  }

  // Whether the version is this transaction's, or is known without a wait or a read to be committed.
  bool is_free(const RowHeader& header) {
    if (header.writer < view_.decided || header.writer == state_.reader.own.id) return true;
    const std::optional<Lsn> fate = state_.reader.known_fate(header.writer);
    if (!fate || *fate == RecentCommits::kAborted) return false;
    state_.reader.depend_on(*fate);
    return true;
  }

  bool is_plain(const BatchWrite& write, ByteView stored) {
    if (write.key.size() > kMaxKeyBytes || write.value.size() > kMaxInlineValueBytes) return false;
    const bool inserts = is_insertion(write);
    if (stored.empty()) return inserts;
    const RowHeader present = header_of(stored);
    if (write.action == BatchWrite::kLoad || present.has(RowHeader::kLarge) || !is_free(present))
      return false;
    const bool snapshot_may_see_row = state_.isolation == Isolation::kRepeatableRead &&
                                      present.writer >= view_.decided &&
                                      present.writer != state_.reader.own.id;
    if (inserts && snapshot_may_see_row) return false;
    Primary& primary = *state_.database.primary.load();
    const RowLock mode = write.action == BatchWrite::kErase ? RowLock::kUpdate : RowLock::kNoKeyUpdate;
    if (!inserts &&
        primary.shared_rows.in_the_way(*primary.lanes, tree_.id(), write.key, mode, state_.reader.own.id))
      return false;
    return present.has(RowHeader::kErased) == inserts && (!write.replaces || *write.replaces == present);
  }

  Obstacle write(NodeEditor& node, const BatchWrite& write) {
    if (!node.covers({write.key})) return Obstacle::kOtherLeaf;
    const std::size_t index = find(node, write.key);
    const ByteView present = index != kAbsent ? node.value(index) : ByteView();
    if (!is_plain(write, present)) return Obstacle::kNotPlain;
    if (write.action == BatchWrite::kLoad) return load_row(node, write);

    const auto operation = static_cast<Operation>(write.action);
    NewVersion version{.operation = operation, .value = write.value};
    if (operation == Operation::kErase) version = {operation, RowHeader::kErased};
    VersionDraft& draft = state_.draft;
    Waypoints& waypoints = state_.database.primary.load()->waypoints;
    draft.compose(state_.lane, waypoints,
                  {tree_.id(), write.key, present, state_.reader.own.writes + 1, records_.size()}, version);
    if (!state_.lane.has_room(records_.size() + draft.record.size())) return Obstacle::kLaneIsFull;
    if (index != kAbsent) {
      if (draft.leaf_room > 0 && !node.has_room(draft.leaf_room)) return Obstacle::kLeafIsFull;
      node.replace(index, draft.stored);
    } else if (!node.try_append(write.key, draft.stored)) {
      return Obstacle::kLeafIsFull;
    }
    records_ += draft.record;
    draft.add_waypoint(waypoints, tree_.cache());
    ++state_.reader.own.writes;
    state_.summary.add(tree_.id(), operation, write.key);
    return Obstacle::kNone;
  }

  // A loaded row has no writer, so every snapshot that can reach the tree takes it for settled.
  Obstacle load_row(NodeEditor& node, const BatchWrite& write) {
    VersionDraft& draft = state_.draft;
    draft.stored.assign(bytes_of(RowHeader())).append(write.value);
    draft.leaf_room = entry_bytes(write.key.size(), draft.stored.size());
    return node.try_append(write.key, draft.stored) ? Obstacle::kNone : Obstacle::kLeafIsFull;
  }

  TransactionState& state_;
  const Snapshot::View& view_;
  Tree tree_;
  std::span<const BatchWrite> writes_;
  std::size_t done_ = 0;
  std::size_t read_ahead_ = 0;  // The leaves of the writes before this one have been asked for.

  // For the leaf at hand.
  Bytes records_;
  std::optional<ByteView> greatest_key_;
  std::size_t next_index_ = 0;
  NodeImage image_{};
};

}  // namespace

Result<std::size_t> Transaction::write_batch(const Snapshot& snapshot, TreeId tree,
                                             std::span<const BatchWrite> writes) {
  if (snapshot.view().may_be_overtaken) return 0;
  const Savepoint start = state_->savepoint();
  auto done = BatchWriter(*state_, snapshot.view(), tree, writes).run();
  if (!done && state_->reader.own.writes != start.writes) state_->spoil_since(start);
  return done;
}

}  // namespace tideline::txn
