// A backup takes processor time, disk and network from the node that it reads, so it is best left to a
// standby that no commit waits for.
#pragma once

#include "node/parts/links.h"
#include "node/parts/storage.h"
#include "repo/backup/backup.h"
#include "shard/record.h"

namespace tideline {

// Best first: those outside the sync set, then its members if another can save writes meanwhile.
[[nodiscard]] std::vector<Member> standbys_for_backups(const ShardRecord& record);

// Those that can share the work with `runner`, and still leave one synchronous standby undisturbed.
[[nodiscard]] Names backup_helpers(const ShardRecord& record, const std::string& runner);
[[nodiscard]] Result<Bytes> ask_for_help(Links& links, const std::string& helper, ByteView share,
                                         const std::stop_token& stop);

// Has the first of them that is willing back up all that is saved now, and waits until its run has ended.
[[nodiscard]] Result<repo::BackupProgress> back_up_on_standby(Storage& storage, Links& links,
                                                              repo::BackupRequest request,
                                                              const std::stop_token& stop);

// Makes each copy of the repository stale that was taken until now. It fails unless the primary can do that
// soon.
[[nodiscard]] Result<> outdate_copies(Links& links, const std::stop_token& stop);

}  // namespace tideline
