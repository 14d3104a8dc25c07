// Reading many rows. A cursor takes one row at a time back to its snapshot for as long as the versions
// are in memory. Once one is not, it gathers the rows ahead and takes them back together.
#include "tree/scan.h"
#include "txn/past_rows.h"
#include "txn/state.h"

namespace tideline::txn {

struct Cursor::State {
  State(TransactionState& its_owner, const Snapshot::View& its_view, Fetch fetch)
      : owner(its_owner), view(its_view), gathered(owner, view) {
    row.keys_only = fetch == Fetch::kKeys;
  }

  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    if (reads && leaves && last_key) reads->cut_short(read, direction, *last_key);
  }

  Result<bool> next_leaf() {
    if (!leaves) return false;
    TRY(owner.database.waits.check_interrupt(owner.waiter));
    const auto more = leaves->advance();
    if (!more) return owner.reader.explain(view, more.error());
    if (!*more) return false;
    TRY(owner.reader.confirm(view, leaves->leaf_position()));
    unread = leaves->entries();
    return true;
  }

  // The window grows, so that a scan that stops early has read little in vain.
  Result<> gather() {
    gathered.reset(window_bytes);
    window_bytes = std::min(4 * window_bytes, PastRows::kMaxBytes);
    do {
      const TreeNode leaf = leaves->leaf();
      for (const std::uint16_t index : std::exchange(unread, {}))
        gathered.add(leaf.key(index), leaf.value(index), leaves->leaf_number());
    } while (!gathered.full() && TRY(next_leaf()));
    has_gathered = true;
    return gathered.recall();
  }

  // These two give whether `row` is now one that the snapshot sees.
  Result<bool> take_gathered() {
    PastRows::Entry entry = gathered.take();
    if (entry.stored.empty()) return false;
    if (!entry.recalled) {
      row.stored = entry.stored;
      if (TRY(owner.reader.recall(view, row.stored)) == Recalled::kAbsent) return false;
      entry.stored = row.stored;
    }
    return show(entry.key, entry.stored, entry.leaf);
  }

  Result<bool> take_from_leaf() {
    const std::size_t index = unread.front();
    ByteView stored = leaves->leaf().value(index);
    const RowHeader header = header_of(stored);
    Recalled outcome = header.has(RowHeader::kErased) ? Recalled::kAbsent : Recalled::kVisible;
    if (header.writer >= view.decided) {
      row.stored = stored;
      outcome = TRY(owner.reader.recall(view, row.stored, VersionReader::Reads::kNone));
      if (outcome == Recalled::kNeedsDisk) {
        TRY(gather());
        return false;
      }
      stored = row.stored;
    }
    unread = unread.subspan(1);
    if (outcome == Recalled::kAbsent) return false;
    return show(leaves->leaf().key(index), stored, leaves->leaf_number());
  }

  Result<bool> show(ByteView key, ByteView stored, PageNumber leaf) {
    row.key = key;
    row.leaf = leaf;
    TRY(owner.reader.fill(view, stored, row));
    if (reads) [[unlikely]] {
      last_key = key;
      row.read = read;
      row.writes_at_read = owner.reader.own.writes;
    }
    return true;
  }

  TransactionState& owner;
  Snapshot::View view;
  Row row;
  PastRows gathered;  // These come before the rest.
  std::size_t window_bytes = kPageBytes;
  bool has_gathered = false;
  std::span<const std::uint16_t> unread;
  std::optional<LeafScan> leaves;

  std::shared_ptr<ReadSet> reads;  // Null unless it records.
  std::uint64_t read = 0;
  Direction direction = Direction::kForward;
  std::optional<ByteView> last_key;  // Only while it stands on a row.
};

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cursor::Cursor(Cursor&& other) noexcept = default;
Cursor& Cursor::operator=(Cursor&& other) noexcept = default;
Cursor::~Cursor() = default;

Result<Row*> Cursor::next() {
  state_->last_key.reset();
  for (State& state = *state_;;) {
    if (!state.gathered.empty()) {
      if (TRY(state.take_gathered())) return &state.row;
    } else if (!state.unread.empty()) {
      if (TRY(state.take_from_leaf())) return &state.row;
    } else if (!TRY(state.next_leaf())) {
      return nullptr;
    }
  }
}

void Cursor::expect_to_read_all() { state_->window_bytes = PastRows::kMaxBytes; }
bool Cursor::met_versions_on_disk() const { return state_->has_gathered; }

Cursor Transaction::scan(const Snapshot& snapshot, TreeId tree, KeyRange range, Direction direction,
                         Fetch fetch, Columns used) {
  auto cursor = std::make_unique<Cursor::State>(*state_, snapshot.view(), fetch);
  cursor->leaves.emplace(Tree(state_->database.cache, tree), range.from, range.until, direction);
  if (state_->records(snapshot.view(), tree)) {
    cursor->reads = state_->reads;
    cursor->direction = direction;
    cursor->read = cursor->reads->add(
        Read::of_range(tree, range, snapshot.position(), fetch == Fetch::kKeys ? kNoColumns : used));
  }
  return Cursor(std::move(cursor));
}

Result<Cursor> Transaction::get_many(const Snapshot& snapshot, TreeId tree, std::span<const ByteView> keys,
                                     Fetch fetch, Columns used) {
  TransactionState& state = *state_;
  std::vector<PageId> leaves;
  leaves.reserve(keys.size());
  for (const ByteView key : keys) leaves.push_back(page_id(Tree(state.database.cache, tree).guess_leaf(key)));
  if (!keys.empty() && leaves.front() != PageId{}) state.database.cache.prefetch(leaves);

  auto cursor = std::make_unique<Cursor::State>(state, snapshot.view(), fetch);
  if (state.records(snapshot.view(), tree)) {
    cursor->reads = state.reads;
    cursor->read =
        state.reads->add_keys(tree, keys, snapshot.position(), fetch == Fetch::kKeys ? kNoColumns : used);
  }
  Row& newest = cursor->row;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const auto hint = static_cast<PageNumber>(leaves[index]);
    if (TRY(state.copy_newest(cursor->view, tree, keys[index], hint, newest)))
      cursor->gathered.add(keys[index], newest.stored, newest.leaf);
  }
  TRY(cursor->gathered.recall());
  return Cursor(std::move(cursor));
}

}  // namespace tideline::txn
