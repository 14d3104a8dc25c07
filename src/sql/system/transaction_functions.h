#pragma once

#include "txn/row.h"

namespace tideline::sql {

class FunctionTable;

// The first byte of a message's note, which no row's has. Then come its position, its sized prefix, and its
// content.
inline constexpr std::uint8_t kMessageNote = 16;
inline constexpr std::uint8_t kLoneMessageNote = 32;  // It is sent outside any transaction.

// As clients see it. The stream of changes has the lower 32 bits.
[[nodiscard]] std::uint64_t xid8_of(txn::TransactionId id);

void add_transaction_functions(FunctionTable& table);

}  // namespace tideline::sql
