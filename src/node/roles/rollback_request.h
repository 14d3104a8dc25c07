#pragma once

#include "node/roles/given_up.h"
#include "repo/restore/restore.h"

namespace tideline {

struct RollbackRequest {
  repo::RestoreTarget target;
  Names lost;                     // These members leave the shard.
  bool accept_data_loss = false;  // Even if the archive lacks some of what is given up.
  bool dry_run = false;
  // The command saw these run, so they must answer the leader too, and it saw the others stopped. Empty if
  // the caller has seen to it that no member serves out of reach.
  Names running;
  // What a dry run gave before the command looked. It shows whether one has started since.
  std::optional<Bytes> permissions;
};

struct RollbackSummary {
  Lsn target;
  std::uint64_t pages = 0;  // That are taken back.
  Bytes permissions;        // See RollbackRequest. A dry run gives only these three.
  History history;
  GivenUp given_up;
  std::optional<Lsn> archive_ends_early_at;
};

}  // namespace tideline
