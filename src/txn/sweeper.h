// Clean-up's work on rows: removes tombstones, undoes aborted writes, and merges the leaves left underfull.
#pragma once

#include <vector>

#include "txn/reader.h"
#include "txn/undo.h"

namespace tideline::txn {

// Gathers the work of one version page, so that its leaves are read together and each is logged once.
class RowSweeper {
 public:
  RowSweeper(Space& space, RecentCommits& recent);

  // The record must last until sweep().
  [[nodiscard]] Result<> add(TransactionId writer, bool committed, const RecordBatch::Entry& entry);
  [[nodiscard]] bool empty() const { return chores_.empty(); }
  void clear() { chores_.clear(); }
  [[nodiscard]] std::size_t size() const { return chores_.size(); }
  // `horizon` must have been logged. A leaf that is visited also loses the tombstones of all writers below
  // `ended`, which must have committed behind the horizon.
  [[nodiscard]] Result<> sweep(Lsn horizon, TransactionId settled, TransactionId ended);
  [[nodiscard]] RowRemover& remover() { return remover_; }

 private:
  struct Chore {
    RowRecord row;
    VersionRef at;
    TransactionId writer;
    bool committed;
  };
  struct Uncovered {
    const Chore* chore;
    RowHeader tombstone;
  };

  Result<> forget_dropped_trees();
  void read_leaves_ahead();
  // Gives how many of these chores it did: the first, and those after it that share its leaf.
  Result<std::size_t> remove_tombstones(std::span<const Chore> chores, TransactionId ended);
  void keep_if_tombstone(const Chore& chore, const std::optional<RowHeader>& left);

  PageCache& cache_;
  RowRemover remover_;
  VersionReader reader_;
  std::vector<Chore> chores_;
  std::vector<Uncovered> uncovered_;
};

}  // namespace tideline::txn
