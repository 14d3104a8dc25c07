// Histories that the archive holds beside the present one: what a rollback or a forced failover gave up.
#pragma once

#include "repo/restore/log_search.h"

namespace tideline::repo {

struct AbandonedHistory {
  std::string timeline;  // As --timeline takes it.
  Lsn fork;
  // Of its commits past the fork. The first is max() if there are none.
  WallTime first_time = WallTime::max();
  WallTime last_time;
  LogSearch log;

  [[nodiscard]] std::string describe() const;
};

// Those with archived log that `present` lacks, newest first.
[[nodiscard]] Result<std::vector<AbandonedHistory>> abandoned_histories(Repository& repository,
                                                                        const ArchiveIndex& present,
                                                                        const std::stop_token& stop);

}  // namespace tideline::repo
