#pragma once

#include <functional>

#include "log/record.h"
#include "repair/rewind.h"

namespace tideline {

// What a node's own log says past a fork.
struct DivergedLog {
  Discarded discarded;
  std::vector<PageId> pages;  // Changed by the records up to `ceiling`; sorted.

  static Result<DivergedLog> scan(Log& log, Lsn fork, Lsn ceiling);
};

[[nodiscard]] Result<> for_each_record(LogSource& log, Lsn from, Lsn end,
                                       const std::function<Result<>(const Record&)>& visit);

// Lists `record` if it is a commit. Records must come in order, from the fork on.
[[nodiscard]] Result<> add_commit(Discarded& discarded, const Record& record);

// Writes them and begins to list their rows, unless an earlier attempt did, when the pages were still the
// node's own.
[[nodiscard]] Result<> keep_discarded(DataFolder& folder, Discarded discarded);
[[nodiscard]] Result<> write_discarded(const Path& data_dir, const Discarded& discarded);

}  // namespace tideline
