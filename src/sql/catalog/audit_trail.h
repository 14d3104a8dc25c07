// The audit trail is a tree that no statement can name, so it is saved, archived and restored like any data.
#pragma once

#include <functional>

#include "sql/audit.h"
#include "sql/catalog/schema.h"
#include "txn/transaction.h"

namespace tideline::sql {

inline constexpr TreeId kAuditTree = txn::catalog_tree(12);

// The entry shares the fate of the transaction.
void add_to_trail(txn::Transaction& transaction, const AuditEntry& entry);
// For what has happened whatever becomes of the transaction. It mostly leaves the catalog's version, and so
// every plan, as it is.
void add_fact_to_trail(txn::Transaction& transaction, const AuditEntry& entry);
[[nodiscard]] bool is_in_trail(txn::Transaction& transaction, const AuditEntry& entry);
// In the order of their times, for as long as `visit` gives true.
void read_trail(txn::Transaction& transaction, WallTime since, const std::function<bool(AuditEntry)>& visit);

// Commits name their role by its oid, which must still have a name once the role is dropped.
void keep_name_of(txn::Transaction& transaction, const StoredRole& role);
[[nodiscard]] std::optional<std::string> former_role_name(txn::Transaction& transaction, Oid role);

}  // namespace tideline::sql
