#include "txn/sweeper.h"

#include <algorithm>

namespace tideline::txn {

RowSweeper::RowSweeper(Space& space, RecentCommits& recent)
    : cache_(space.cache()), remover_(space), reader_(cache_) {
  reader_.recent = &recent;
}

Result<> RowSweeper::add(TransactionId writer, bool committed, const RecordBatch::Entry& entry) {
  if (committed && type_of(entry.record) != RecordType::kRowToTidy) return {};
  chores_.push_back({TRY(RowRecord::decode(entry.record)), entry.at, writer, committed});
  return {};
}

Result<> RowSweeper::sweep(Lsn horizon, TransactionId settled, TransactionId ended) {
  // Any order will do: each chore acts only on a version of its own writer.
  const auto place = [](const Chore& chore) { return std::pair(chore.row.tree, chore.row.key); };
  if (!std::ranges::is_sorted(chores_, {}, place)) std::ranges::sort(chores_, {}, place);
  TRY(forget_dropped_trees());
  if (Transaction::prefetching_pays()) read_leaves_ahead();

  uncovered_.clear();
  for (std::span<const Chore> rest = chores_; !rest.empty();) {
    const Chore& chore = rest.front();
    if (!chore.committed)
      keep_if_tombstone(
          chore, TRY(remover_.undo(chore.row.tree, chore.row.key, chore.writer, 0, &chore.row, chore.at)));
    rest = rest.subspan(chore.committed ? TRY(remove_tombstones(rest, ended)) : 1);
  }
  for (const Uncovered& found : uncovered_) {
    const RowRecord& row = found.chore->row;
    if (found.tombstone.writer >= settled && TRY(reader_.commit_of({}, found.tombstone)) > horizon) continue;
    TRY(remover_.edit_leaf(row.tree, row.key, [&](NodeEditor& leaf) {
      const auto index = leaf.find(row.key);
      if (index && header_of(leaf.value(*index)) == found.tombstone) leaf.erase(*index);
    }));
  }
  return {};
}

// Chores are repeated after a restart, when a dropped tree's pages may hold anything, even what they once
// did.
Result<> RowSweeper::forget_dropped_trees() {
  for (auto first = chores_.begin(); first != chores_.end();) {
    const TreeId tree = first->row.tree;
    const auto last =
        std::find_if(first, chores_.end(), [&](const Chore& chore) { return chore.row.tree != tree; });
    first = TRY(Tree(cache_, tree).exists()) ? last : chores_.erase(first, last);
  }
  return {};
}

// After a long snapshot the leaves have left the cache. One read at a time might never catch up.
void RowSweeper::read_leaves_ahead() {
  std::vector<PageId> leaves;
  for (const Chore& chore : chores_) {
    const PageNumber leaf = Tree(cache_, chore.row.tree).guess_leaf(chore.row.key);
    if (leaf != 0 && (leaves.empty() || leaves.back() != page_id(leaf))) leaves.push_back(page_id(leaf));
  }
  cache_.prefetch(leaves);
}

Result<std::size_t> RowSweeper::remove_tombstones(std::span<const Chore> chores, TransactionId ended) {
  const RowRecord& first = chores.front().row;
  std::size_t done = 0;
  TRY(remover_.edit_leaf(first.tree, first.key, [&](NodeEditor& leaf) {
    for (const Chore& chore : chores) {
      if (!chore.committed || chore.row.tree != first.tree || !leaf.covers({chore.row.key})) break;
      ++done;
      const auto index = leaf.find(chore.row.key);
      if (!index) continue;
      const RowHeader header = header_of(leaf.value(*index));
      if (header.writer == chore.writer && header.has(RowHeader::kErased)) {
        leaf.erase(*index);
      } else {
        keep_if_tombstone(chore, header);
      }
    }
    // Their own chores will come much later, and would each read this leaf again.
    for (std::size_t index = ended == TransactionId{} ? 0 : leaf.count(); index-- > 0;) {
      const RowHeader header = header_of(leaf.value(index));
      if (header.has(RowHeader::kErased) && header.writer < ended) leaf.erase(index);
    }
  }));
  return std::max<std::size_t>(done, 1);  // None if the tree is gone.
}

// An undone insertion brings back a tombstone, whose own turn may have come while it was covered.
void RowSweeper::keep_if_tombstone(const Chore& chore, const std::optional<RowHeader>& left) {
  if (left && left->has(RowHeader::kErased)) uncovered_.push_back({&chore, *left});
}

}  // namespace tideline::txn
