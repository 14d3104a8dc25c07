// Inserting a row whose leaf is not in memory, without reading that.
#pragma once

#include "tree/tree.h"
#include "txn/state.h"

namespace tideline::txn {

// Writes what an insertion into the latched leaf would. False, with nothing written, unless the leaf's stub
// proves that it has no version of the key. Also false if the leaf covers `companion`, a later key for which
// it would be read anyway. `hint` is as for Tree::find(), and may be improved. Call it after prepare_write().
[[nodiscard]] Result<bool> insert_unread(TransactionState& state, TreeId tree, ByteView key,
                                         const NewVersion& version, PageNumber& hint,
                                         std::optional<ByteView> companion = {});

// Whether the leaf's stub shows that this is still the row's newest version.
[[nodiscard]] Result<bool> is_newest_unread(const Tree& tree, Row& row);

}  // namespace tideline::txn
