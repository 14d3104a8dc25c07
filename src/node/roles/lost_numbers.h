// The numbers that sequences gave in log whose loss an operator has accepted. A node that returns with such
// log keeps them in a file from before it cuts that, until a primary has moved its sequences past them.
#pragma once

#include "node/parts/service.h"

namespace tideline {

// The leaps of earlier losses, up to the timeline `last_served`, that a log with `history` may lack.
[[nodiscard]] std::uint64_t count_lost_leaps(const History& history, const Breaks& breaks,
                                             std::uint64_t last_served);

// Does nothing unless the log past `fork` was given up in that way.
[[nodiscard]] Result<> keep_lost_numbers(Storage& storage, const ShardRecord& record, Lsn fork);

// False if asking again may help.
[[nodiscard]] bool hand_over_lost_numbers(Links& links, const Member& primary, const std::stop_token& stop);

// The primary's part. It succeeds once the move is saved.
[[nodiscard]] Result<> pass_lost_numbers(Service& service, ByteView numbers, const std::stop_token& stop);

// For a new primary, before a client is in. Sequences leap if `claim` has a loss that they have yet to leap
// for, and pass the numbers that this node itself still keeps.
[[nodiscard]] Result<> leave_lost_numbers_behind(Storage& storage, txn::Database& database,
                                                 const ShardRecord& claim);

// After that. Until a standby has the move, a failover can undo it, and this node must hand them over again.
void forget_lost_numbers_once_saved(Storage& storage, const std::stop_token& stop);

}  // namespace tideline
