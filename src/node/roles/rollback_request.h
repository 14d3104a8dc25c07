#pragma once

#include "node/roles/given_up.h"
#include "repo/restore/restore.h"

namespace tideline {

struct RollbackRequest {
  repo::RestoreTarget target;
  Names lost;                     // These members leave the shard.
  bool accept_data_loss = false;  // Even if the archive lacks some of what is given up.
  bool dry_run = false;
  Names serving;  // The command saw these serve, so they must answer the leader too.
};

struct RollbackSummary {
  Lsn target;
  std::uint64_t pages = 0;  // That are taken back. A dry run gives only these two.
  History history;
  GivenUp given_up;
  std::optional<Lsn> archive_ends_early_at;
};

}  // namespace tideline
