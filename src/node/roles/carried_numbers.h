// The numbers that a rolled-back shard had given out. `rollback` leaves them in the folder of the node that
// must lead next, however its pages were taken back.
#pragma once

#include "log/log.h"
#include "sql/catalog/given_numbers.h"

namespace tideline {

// `timeline` is the one that the rollback begins.
[[nodiscard]] Result<> leave_given_numbers(const Path& data_dir, Timeline timeline,
                                           const sql::GivenNumbers& given);

// On every start as primary, before it lets a client in or hands out a page.
[[nodiscard]] Result<> pass_given_numbers(const Path& data_dir, Log& log, txn::Database& database,
                                          const std::stop_token& stop);

}  // namespace tideline
