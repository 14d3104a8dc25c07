// Point reads and cursors.
#include "tree/scan.h"
#include "txn/state.h"

namespace tideline::txn {

Result<bool> Transaction::get(const Snapshot& snapshot, TreeId tree, ByteView key, Row& row, Fetch fetch,
                              PageNumber leaf_hint) {
  TransactionState& state = *state_;
  const Snapshot::View& view = snapshot.view();
  auto leaf =
      Tree(state.database.cache, tree).find<false>({key}, leaf_hint != 0 ? leaf_hint : state.hints.of(tree));
  if (!leaf) return state.reader.explain(view, leaf.error());
  const auto index = leaf->node().find(key);
  if (index) {
    // In this order, as the key may lie in the row's old value.
    row.key = row.key_storage.assign(key);
    row.stored = leaf->node().value(*index);
  }
  const Lsn position = leaf->latch.position();
  leaf->latch.release();
  state.hints.note(tree, leaf->number());

  TRY(state.reader.confirm(view, position));
  if (!index || !TRY(state.reader.rewind(view, row.stored))) return false;
  row.leaf = leaf->number();
  row.keys_only = fetch == Fetch::kKeys;
  row.committed_since_snapshot = row.written_since_snapshot = false;
  TRY(state.reader.fill(view, row.stored, row));
  return true;
}

void Transaction::read_ahead(TreeId tree, std::span<const ByteView> keys, std::vector<PageId>& leaves) {
  leaves.clear();
  for (const ByteView key : keys) {
    const auto parent = Tree(state_->database.cache, tree).find<false>({key}, 0, 1);
    if (!parent || !parent->latch) break;  // get() will report what is wrong.
    leaves.push_back(page_id(parent->node().child(parent->node().child_index({key}))));
  }
  state_->database.cache.prefetch(leaves);
}

void Transaction::prefetch(TreeId tree, ByteView key) {
  (void)Tree(state_->database.cache, tree).find<false>({key});
}

bool Transaction::prefetching_pays() { return now() < last_cache_miss + 1s; }

Result<std::optional<Bytes>> Transaction::key_after(TreeId tree, ByteView key, std::size_t leaves) {
  const ReadNode parent = TRY(Tree(state_->database.cache, tree).find<false>({key}, 0, 1));
  if (!parent.latch) return std::nullopt;
  const Node node = parent.node();
  const std::size_t index = node.child_index({key}) + leaves;
  const ByteView found = index < node.count() ? node.key(index) : node.high();
  return found.empty() ? std::nullopt : std::optional<Bytes>(found);
}

struct Cursor::State {
  State(TransactionState& its_owner, const Snapshot::View& its_view, TreeId tree, KeyRange range,
        Direction direction)
      : owner(its_owner),
        view(its_view),
        leaves(Tree(owner.database.cache, tree), range.from, range.until, direction) {}

  Result<bool> advance() {
    TRY(owner.database.waits.check_interrupt(owner.waiter));
    const auto more = leaves.advance();
    if (!more) return owner.reader.explain(view, more.error());
    if (!*more) return false;
    TRY(owner.reader.confirm(view, leaves.leaf_position()));
    unread = leaves.entries();
    return true;
  }

  TransactionState& owner;
  Snapshot::View view;
  std::span<const std::uint16_t> unread;
  Row row;
  LeafScan leaves;
};

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cursor::Cursor(Cursor&& other) noexcept = default;
Cursor& Cursor::operator=(Cursor&& other) noexcept = default;
Cursor::~Cursor() = default;

Result<Row*> Cursor::next() {
  State& state = *state_;
  Row& row = state.row;
  while (true) {
    while (state.unread.empty()) {
      if (!TRY(state.advance())) return nullptr;
    }
    const std::size_t index = state.unread.front();
    state.unread = state.unread.subspan(1);
    ByteView stored = state.leaves.leaf().value(index);
    const RowHeader header = header_of(stored);
    if (header.writer >= state.view.settled) {
      row.stored = stored;
      if (!TRY(state.owner.reader.rewind(state.view, row.stored))) continue;
      stored = row.stored;
    } else if (header.has(RowHeader::kErased)) {
      continue;
    }
    row.key = state.leaves.leaf().key(index);
    row.leaf = state.leaves.leaf_number();
    TRY(state.owner.reader.fill(state.view, stored, row));
    return &row;
  }
}

Cursor Transaction::scan(const Snapshot& snapshot, TreeId tree, KeyRange range, Direction direction,
                         Fetch fetch) {
  auto cursor = std::make_unique<Cursor::State>(*state_, snapshot.view(), tree, range, direction);
  cursor->row.keys_only = fetch == Fetch::kKeys;
  return Cursor(std::move(cursor));
}

}  // namespace tideline::txn
