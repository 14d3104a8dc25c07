// Lets the keys in a table's new tree be read without its definition: see txn/successor.h.
#pragma once

#include "sql/catalog/rows.h"
#include "txn/successor.h"

namespace tideline::sql {

// Also notes the old tree in the table's history.
[[nodiscard]] TreeId create_successor(txn::Transaction& transaction, const Table& before, const Table& after);
// Such as "(7, abc)". Empty without a primary key.
[[nodiscard]] std::string describe_key(const txn::Successor& tree, ByteView key,
                                       const FormatContext& context);

}  // namespace tideline::sql
