// The numbers of archived log that a promotion gave up. They wait in the shard's record, since any node may
// come to lead first.
#pragma once

#include "node/parts/links.h"
#include "runtime/task.h"
#include "txn/database.h"

namespace tideline {

// On every start as primary, before a client is in. Also before sequences leap, since the old primary
// measured its leap from the archive.
[[nodiscard]] Result<> pass_promoted_numbers(const ShardRecord& record, txn::Database& database);

// After that: takes them out of the record once no failover can undo the move.
[[nodiscard]] Task start_forgetting_promoted_numbers(Links& links, Log& log);

}  // namespace tideline
