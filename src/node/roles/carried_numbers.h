// The numbers that a rolled-back shard had given out, and the slots that it had made. `rollback` leaves them
// in the folder of the node that must lead next, however its pages were taken back.
#pragma once

#include "changes/slot_keeper.h"
#include "log/log.h"
#include "node/roles/given_up.h"

namespace tideline {

// `timeline` is the one that the rollback begins.
[[nodiscard]] Result<> leave_given_numbers(const Path& data_dir, Timeline timeline, const GivenUp& given_up);

// For a restored folder: the slots that the repository's shard has now, which may be younger than the target.
[[nodiscard]] Result<> leave_slot_names(const Path& data_dir, const History& restored, Lsn target,
                                        const std::shared_ptr<repo::Repository>& repository,
                                        GivenUpReader::Progress progress);

// On every start as primary, before it lets a client in or hands out a page.
[[nodiscard]] Result<> pass_given_numbers(const Path& data_dir, Log& log, txn::Database& database,
                                          changes::SlotKeeper& slots, const std::stop_token& stop);

}  // namespace tideline
