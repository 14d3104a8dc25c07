#pragma once

#include "log/each_record.h"
#include "repair/rewind.h"
#include "txn/summary.h"

namespace tideline {

// What a node's own log says past a fork.
struct DivergedLog {
  Discarded discarded;
  std::vector<PageId> pages;  // Changed by the records up to `ceiling`; sorted.

  static Result<DivergedLog> scan(Log& log, Lsn fork, Lsn ceiling);
};

// Adds the pages that records edit to a list, whose memory follows the pages and not the edits.
class EditedPages {
 public:
  explicit EditedPages(std::vector<PageId>& pages) : pages_(pages) {}
  [[nodiscard]] Result<> add(const Record& record);

 private:
  std::vector<PageId>& pages_;
  std::size_t distinct_ = 0;
};

// The shard's catalog will name the trees, and it knows nothing of those that were created past the fork.
void hide_created_tree(const Discarded& discarded, txn::CommitSummary::Write& write);

// Lists `record` if it is a commit. Records must come in order, from the fork on.
[[nodiscard]] Result<> add_commit(Discarded& discarded, const Record& record);
// Saved log has no bound, so a list of its commits drops the older half once it is very long.
void limit_commits(Discarded& discarded);

// Writes them and begins to list their rows, unless an earlier attempt did, when the pages were still the
// node's own.
[[nodiscard]] Result<> keep_discarded(DataFolder& folder, Discarded discarded);
// The same for all of the folder's log past `fork`, which `log` gives. See list_saved_rows().
[[nodiscard]] Result<> keep_saved_discarded(DataFolder& folder, LogSource& log, Lsn look_from, Lsn fork,
                                            PageSource& at_fork, std::uint64_t memory_bytes);
[[nodiscard]] Result<> write_discarded(const Path& data_dir, const Discarded& discarded);

}  // namespace tideline
