// The statements that change the catalog.
#pragma once

#include <functional>
#include <string>

#include "sql/exec/runtime.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

// Gives the command tag. Throws 0A000 for any statement that it does not know.
[[nodiscard]] std::string run_ddl(Runtime& runtime, const Node& statement);

void truncate_tables(Runtime& runtime, const PgQuery__TruncateStmt& statement);

// For a statement that spans several transactions of its session. The last is left open.
struct TransactionControl {
  std::function<void()> commit_and_begin;
  std::function<void()> roll_back_and_begin;
};
// The words of a statement with CONCURRENTLY, which must run outside a transaction block; else empty.
[[nodiscard]] std::string_view concurrent_command(const Node& statement);
[[nodiscard]] std::string run_concurrent_ddl(Runtime& runtime, const Node& statement,
                                             const TransactionControl& control);
// ANALYZE too. Only VACUUM FULL uses `control`.
void vacuum(Runtime& runtime, const PgQuery__VacuumStmt& statement, const TransactionControl& control);

// These change nothing that is stored.
void set_constraints(Runtime& runtime, const PgQuery__ConstraintsSetStmt& statement);
void lock_tables(Runtime& runtime, const PgQuery__LockStmt& statement);

// The name and value of a SET, as text. No value stands for DEFAULT.
[[nodiscard]] std::optional<std::string> setting_value(const PgQuery__VariableSetStmt& statement);
// For a role's or a routine's. A bad value must fail now, and not at each login or call on any node.
void check_stored_setting(const Runtime& runtime, std::string_view name, std::string_view value);

// Makes the catalog belong to this shard, with this superuser, and gives one of 0.4.0 or earlier its upgrade
// mark. False if nothing was left to do.
bool adopt_catalog(txn::Transaction& transaction, const Catalog& catalog, const std::string& superuser,
                   const std::string& verifier, const std::string& shard_id, bool is_from_other_site);

}  // namespace tideline::sql
