#include "sql/exec/scan.h"

#include <algorithm>

#include "sql/exec/write_batch.h"

namespace tideline::sql {
namespace {

// Reading so many takes several times as long as starting helper threads does.
constexpr std::uint32_t kEntriesPerOffer = 8192;
constexpr std::size_t kFirstWindow = 8;
constexpr std::size_t kLargestWindow = 64;
constexpr std::size_t kCursorBytes = 16 * kKiB;  // Its copy of a leaf, and the order of that.

}  // namespace

void read_seen_row(Execution& execution, const Table& table, ByteView key, txn::Fetch fetch, txn::Row& row) {
  if (!must(execution.transaction().get(execution.snapshot, table.tree, key, row, fetch)))
    throw SqlError(sqlstate::kInternalError, "a row of \"{}\" vanished from a snapshot", table.name);
}

void release_large_buffers(txn::Row& row) {
  if (row.large.bytes.capacity() <= 64 * kKiB) return;
  Bytes().swap(row.large.bytes);
  row.large.pages.clear();
}

TableScan::TableScan(Slots& slots, const TableSlots& source, AccessPath path, ExprPtr filter)
    : Operator(slots),
      source_(source),
      path_(std::move(path)),
      filter_(std::move(filter)),
      decoder_(*path_.table, source.wanted),
      secondary_(path_.is_secondary()),
      tree_(path_.tree()),
      row_fetch_(decoder_.fetch()),
      entry_fetch_(secondary_ ? txn::Fetch::kValues : row_fetch_),
      ranges_(slots, path_, [this](txn::KeyRange range) { return first_key(range); }) {
  if (!path_.searches.empty()) search_ = std::make_unique<InvertedSearch>(slots, path_);
  if (path_.index_only) entry_decoder_.emplace(table(), *path_.index, source.wanted);
}

OperatorPtr TableScan::copy(Copying& copying) const {
  const bool drives = copying.driver == this;
  if (!is_shareable(filter_) || (!drives && !path_.all_values(is_shareable))) return nullptr;
  auto scan = std::make_unique<TableScan>(copying.slots, source_, path_, filter_);
  if (drives) copying.driver_copy = scan.get();
  if (drives || !pruner_) return scan;
  for (const AccessPath& key : pruner_->pruning().keys) {
    if (!key.all_values(is_shareable)) return nullptr;
  }
  scan->read_partitions(pruner_->pruning());
  return scan;
}

void TableScan::open_cursor(txn::KeyRange range) {
  if (cursor_memory_.bytes() == 0) cursor_memory_.resize(kCursorBytes);
  cursor_ = execution().transaction().scan(execution().snapshot, tree_, range, path_.direction, entry_fetch_,
                                           used_of_entry());
}

bool TableScan::hands_over(ByteView next_key) {
  const bool taken = taker_ && !has_more_ranges_ && path_.direction == Direction::kForward &&
                     taker_(tree_, {next_key, ranges_.until()});
  if (taken) later_leaves_ = {};
  return taken;
}

TreeId TableScan::tree_in(const Table& leaf) const {
  return secondary_ ? leaf.indexes[path_.index - path_.table->indexes.data()].tree : leaf.tree;
}

void TableScan::turn_to(const Table& leaf) {
  decoder_.turn_to(leaf, source_.wanted);
  tree_ = tree_in(leaf);
}

bool TableScan::open_next_leaf() {
  if (later_leaves_.empty()) return false;
  tick();
  turn_to(*later_leaves_.front());
  later_leaves_ = later_leaves_.subspan(1);
  open_table();
  return true;
}

void TableScan::open() {
  keys_ahead_.clear();
  next_ahead_ = entries_read_ = 0;
  met_versions_on_disk_ = false;
  key_pending_ = has_more_ranges_ = false;
  if (confined_) {
    open_cursor(*confined_);
    return cursor_->expect_to_read_all();
  }
  cursor_.reset();
  if (!pruner_) return open_table();
  if (search_) search_->close();  // There may be no leaf to open it for.
  later_leaves_ = pruner_->select(path_.table);
  open_next_leaf();
}

void TableScan::open_table() {
  if (search_) return search_->open(tree_, table().tree);
  ranges_.open();
  has_more_ranges_ = open_next_range() && !path_.has_one_range();
}

std::optional<Bytes> TableScan::first_key(txn::KeyRange range) {
  txn::Cursor cursor = execution().transaction().scan(execution().snapshot, tree_, range, Direction::kForward,
                                                      txn::Fetch::kKeys);
  const txn::Row* entry = must(cursor.next());
  return entry != nullptr ? std::optional<Bytes>(entry->key) : std::nullopt;
}

bool TableScan::open_next_range() {
  if (!ranges_.next()) return false;
  key_pending_ = path_.whole_keys;
  if (!key_pending_) open_cursor({ranges_.from(), ranges_.until()});
  return true;
}

txn::Row* TableScan::next_entry() {
  do {
    if (cursor_) {
      txn::Row* entry = must(cursor_->next());
      if (entry != nullptr && (++entries_read_ % kEntriesPerOffer != 0 || !hands_over(entry->key)))
        return entry;
      met_versions_on_disk_ = cursor_->met_versions_on_disk();
      cursor_.reset();
    } else if (std::exchange(key_pending_, false)) {
      tick();
      if (must(execution().transaction().get(execution().snapshot, tree_, ranges_.from(), entry_,
                                             entry_fetch_, used_of_entry())))
        return &entry_;
    }
  } while (has_more_ranges_ && (has_more_ranges_ = open_next_range()));
  return nullptr;
}

std::optional<ByteView> TableScan::next_row_key() {
  if (search_) return search_->next();
  const txn::Row* entry = next_entry();
  return entry != nullptr ? std::optional(row_key_of(*path_.index, *entry)) : std::nullopt;
}

// The window grows, so that a scan that stops early has read little in vain.
void TableScan::read_entries_ahead() {
  const std::size_t window = std::clamp(4 * keys_ahead_.size(), kFirstWindow, kLargestWindow);
  keys_ahead_.clear();
  rows_ahead_.reset();
  ahead_arena_.reset();
  next_ahead_ = 0;
  while (keys_ahead_.size() < window) {
    const std::optional<ByteView> key = next_row_key();
    if (!key) break;
    keys_ahead_.push_back(ahead_arena_.copy(*key));
  }
  if (keys_ahead_.size() > 1)
    rows_ahead_ = must(execution().transaction().get_many(execution().snapshot, table().tree, keys_ahead_,
                                                          row_fetch_, decoder_.used()));
}

bool TableScan::read_row_of_entry() {
  if (next_ahead_ == keys_ahead_.size()) read_entries_ahead();
  if (keys_ahead_.empty()) return false;
  const ByteView key = keys_ahead_[next_ahead_++];
  if (rows_ahead_) {
    row_ = must(rows_ahead_->next());
    if (row_ != nullptr && row_->key == key) return true;
  } else {
    row_ = &fetched_;
    if (must(execution().transaction().get(execution().snapshot, table().tree, key, fetched_, row_fetch_,
                                           decoder_.used())))
      return true;
  }
  throw damaged_index(*path_.index);
}

inline bool TableScan::read_row() {
  if (!(secondary_ && !path_.index_only ? read_row_of_entry() : (row_ = next_entry()) != nullptr))
    return false;
  execution().charge_buffer(charged_, row_->large.bytes.size());
  arena_.reset();
  Value* values = slots().from(source_.first);
  if (entry_decoder_) {
    entry_decoder_->decode(*row_, values, arena_);
  } else {
    decoder_.decode(*row_, values, arena_);
  }
  return true;
}

bool TableScan::next() {
  do {
    while (read_row()) {
      tick();
      if (path_.is_sample) slots()[source_.leaf_slot()] = Value::integer(table().oid);
      if (source_.key) slots()[*source_.key] = Value::bytes(row_->key);  // The filter may read it, as ctid.
      if (!slots().passes(filter_)) continue;
      if (source_.version) slots()[*source_.version] = Value::bytes(bytes_of(row_->header));
      return true;
    }
  } while (open_next_leaf());
  return false;
}

void TableScan::close() noexcept {
  cursor_.reset();
  rows_ahead_.reset();
  cursor_memory_.release();
  ranges_.close();
  if (search_) search_->close();
  if (pruner_) pruner_->close();
  release_large_buffers(entry_);
  release_large_buffers(fetched_);
}

}  // namespace tideline::sql
