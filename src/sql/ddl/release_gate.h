// Release 0.4.0 would skip triggers and write no row notes. So it must be gone before the first such object.
#pragma once

#include <string_view>

#include "base/result.h"
#include "sql/types/type.h"

namespace tideline::txn {
class Transaction;
}

namespace tideline::sql {

struct Catalog;
class Engine;
class Runtime;

// For a statement that writes, before it makes a kind of object that 0.4.0 lacks. Throws 55000 unless every
// member is known to run this release. Afterwards a node of 0.4.0 can neither serve nor lead.
// No rollback undoes that, so test the rights first.
void require_upgraded_shard(Runtime& runtime, std::string_view command);
// The same outside a session. True if it has changed the catalog.
[[nodiscard]] Result<bool> mark_shard_upgraded(Engine& engine, txn::Transaction& transaction,
                                               const Catalog& catalog);

// 0.4.0 panics at the number of any other type, even in a view's record.
[[nodiscard]] bool is_known_to_last_release(TypeId type);
// Whether 0.4.0 has no columns or keys of it.
[[nodiscard]] inline bool is_newly_storable(TypeId type) {
  return is_array(type) || !is_known_to_last_release(type);
}

}  // namespace tideline::sql
