// What a verification asks of runs, beyond that each object is intact. Each gives kCorrupt for a find.
#pragma once

#include "repo/restore/restore.h"

namespace tideline::repo {

// A run that is gone altogether is no find: log may never have had one.
[[nodiscard]] Result<> check_runs_have_parts(Repository& repository, const std::stop_token& stop);
// Fetches some of the pages that `plan` has restored into `data_dir` as a restore on demand would, and
// compares.
[[nodiscard]] Result<> check_pages_on_demand(const std::shared_ptr<Repository>& repository,
                                             const RestorePlan& plan, const Path& data_dir,
                                             const std::stop_token& stop);

}  // namespace tideline::repo
