// CREATE, ALTER and DROP SUBSCRIPTION.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

[[nodiscard]] bool is_about_subscription(const Node& statement);
// Gives the tag. What it does on the publisher cannot be rolled back, so it then calls `commit`, and fails
// `in_block`.
[[nodiscard]] std::string run_subscription_statement(Runtime& runtime, const Node& statement, bool in_block,
                                                     const std::function<void()>& commit);

}  // namespace tideline::sql
