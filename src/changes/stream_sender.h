// The CopyBoth phase of START_REPLICATION: changes and keepalives go out, and confirmations come in.
#pragma once

#include "changes/replication_command.h"
#include "changes/saved_log.h"
#include "changes/slot_lease.h"

namespace tideline::changes {

// Returns when the client has ended the copy. Throws sql::SqlError.
void send_stream(sql::Runtime& session, SlotLease& lease, SavedLog& log, const StartReplication& command,
                 StreamAccount account = {});

// SavedLog::read(), or why the slot cannot be served.
[[nodiscard]] ByteView read_for_slot(SavedLog& log, Lsn from, Lsn limit = Lsn::max());

}  // namespace tideline::changes
